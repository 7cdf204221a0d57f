#include "master/catalog/tablet_layout.h"

#include <algorithm>
#include <string>
#include <string_view>

#include "base/check.h"
#include "schema/partition_schema.h"

namespace nyala::master {
namespace {

// The number of ranges that start before `upper`, which is unbounded if it is empty.
int CountRangesStartingBelow(const proto::TableInfo& info, std::string_view upper) {
  const auto& ranges = info.ranges();
  const auto end = std::partition_point(ranges.begin(), ranges.end(), [&](const auto& range) {
    return upper.empty() || range.lower() < upper;
  });
  return static_cast<int>(end - ranges.begin());
}

}  // namespace

TabletLayout::TabletLayout(const proto::TableInfo& info) {
  int range_index = 0;
  for (const proto::KeyRange& range : info.ranges()) {
    if (runs_.empty() || runs_.back().bucket_count != range.bucket_count()) {
      runs_.push_back({range_index, range_index, tablet_count_, range.bucket_count()});
    }
    runs_.back().end_range_index = ++range_index;
    tablet_count_ += range.bucket_count();
  }
}

bool TabletLayout::IsConsistent(size_t tablet_count) const {
  return tablet_count_ == tablet_count && std::ranges::count(runs_, 0U, &Run::bucket_count) == 0;
}

const TabletLayout::Run& TabletLayout::GetRun(int range_index) const {
  const auto run = std::ranges::upper_bound(runs_, range_index, {}, &Run::end_range_index);
  NYALA_CHECK(range_index >= 0 && run != runs_.end(), "invalid range_index ", range_index);
  return *run;
}

TabletPosition TabletLayout::GetPosition(size_t slot) const {
  const Run& run = *std::prev(std::ranges::upper_bound(runs_, slot, {}, &Run::first_slot));
  const size_t offset = slot - run.first_slot;
  return {slot, run.first_range_index + static_cast<int>(offset / run.bucket_count),
          static_cast<uint32_t>(offset % run.bucket_count)};
}

std::vector<int> TabletLayout::ListBucketStepRanges() const {
  std::vector<int> range_indexes(runs_.size());
  std::ranges::transform(runs_, range_indexes.begin(), &Run::first_range_index);
  return range_indexes;
}

TabletPage TabletLayout::ListOverlappingTablets(const proto::TableInfo& info,
                                                const schema::KeyRange& partition_keys,
                                                const schema::KeyRange& range_keys,
                                                size_t max_tablet_count) const {
  // A start that is shorter than a bucket number sorts before that number padded with zeros.
  std::string start = partition_keys.lower;
  start.resize(std::max(start.size(), schema::kBucketBytes));
  const std::string_view start_range_key = std::string_view(start).substr(schema::kBucketBytes);
  const int first_range_index = CountRangesBelow(info, range_keys.lower);
  const int end_range_index = CountRangesStartingBelow(info, range_keys.upper);
  int range_index = std::max(CountRangesBelow(info, start_range_key), first_range_index);
  uint32_t bucket = schema::PartitionSchema::GetBucket(start);

  // One tablet beyond `max_tablet_count` shows whether the page is the last.
  TabletPage page;
  std::vector<Run> runs = runs_;
  for (; !runs.empty() && page.tablets.size() <= max_tablet_count;
       ++bucket, range_index = first_range_index) {
    std::erase_if(runs, [&](const Run& run) {
      return run.bucket_count <= bucket || std::max(run.first_range_index, first_range_index) >=
                                               std::min(run.end_range_index, end_range_index);
    });
    for (const Run& run : runs) {
      range_index = std::max(range_index, run.first_range_index);
      const int end_index = std::min(run.end_range_index, end_range_index);
      for (; range_index < end_index && page.tablets.size() <= max_tablet_count; ++range_index) {
        page.tablets.push_back({run.GetFirstSlot(range_index) + bucket, range_index, bucket});
      }
    }
  }
  if (!partition_keys.upper.empty()) {
    std::erase_if(page.tablets, [&](const TabletPosition& tablet) {
      const schema::KeyRange range{info.ranges(tablet.range_index).lower()};
      return schema::MakePartition(tablet.bucket, range).lower >= partition_keys.upper;
    });
  }
  page.has_more = page.tablets.size() > max_tablet_count;
  if (page.has_more) page.tablets.pop_back();
  return page;
}

int CountRangesBelow(const proto::TableInfo& info, std::string_view range_key) {
  const auto& ranges = info.ranges();
  const auto end = std::partition_point(ranges.begin(), ranges.end(), [&](const auto& range) {
    return !range.upper().empty() && range.upper() <= range_key;
  });
  return static_cast<int>(end - ranges.begin());
}

void SetMissingBucketCounts(uint32_t bucket_count, proto::TableInfo& info) {
  for (proto::KeyRange& range : *info.mutable_ranges()) {
    if (range.bucket_count() == 0) range.set_bucket_count(bucket_count);
  }
}

}  // namespace nyala::master
