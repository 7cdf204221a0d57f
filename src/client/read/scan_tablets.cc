#include "client/read/scan_tablets.h"

#include <numeric>

#include "schema/partition_schema.h"

namespace nyala::client {

void ScanTablets::AddTablet(const RangeLocationsRef& range, uint32_t bucket) {
  if (ranges_.empty() || ranges_.back().locations != range) {
    ranges_.push_back({range, range->generation()});
  }
  slots_.push_back({static_cast<uint32_t>(ranges_.size() - 1), bucket});
}

TabletRef ScanTablets::GetTablet(size_t index) {
  if (ExceedsWindow() && ++unpacked_count_ >= window_size_) {
    unpacked_count_ = 0;
    for (const Range& range : ranges_) range.locations->PackIdleTablets();
  }
  const Range& range = ranges_[slots_[index].range_index];
  TabletRef tablet = range.locations->GetTablet(slots_[index].bucket);
  if (range.generation != range.locations->generation()) {
    tablet = std::make_shared<Tablet>(*tablet);
    tablet->is_dropped = true;
  }
  return tablet;
}

Server* ScanTablets::FindHealthyLeader(size_t index) const {
  const auto& [locations, generation] = ranges_[slots_[index].range_index];
  const uint32_t bucket = slots_[index].bucket;
  if (generation != locations->generation() || !locations->IsUsable(bucket)) return nullptr;
  Server* leader = locations->GetLeader(bucket);
  return IsHealthy(leader) ? leader : nullptr;
}

TabletId ScanTablets::GetTabletId(size_t index) const {
  return ranges_[slots_[index].range_index].locations->GetTabletId(slots_[index].bucket);
}

schema::KeyRange ScanTablets::GetPartition(size_t index) const {
  const Slot slot = slots_[index];
  return schema::MakePartition(slot.bucket, ranges_[slot.range_index].locations->range());
}

size_t ScanTablets::GetIndexByLeader(size_t rank) const {
  constexpr size_t kPrefetchDistance = 16;
  if (indexes_by_leader_.empty()) return rank;
  if (rank + 2 * kPrefetchDistance < size()) {
    __builtin_prefetch(&slots_[indexes_by_leader_[rank + 2 * kPrefetchDistance]]);
    const Slot slot = slots_[indexes_by_leader_[rank + kPrefetchDistance]];
    ranges_[slot.range_index].locations->PrefetchLocation(slot.bucket);
  }
  return indexes_by_leader_[rank];
}

// A counting sort.
void ScanTablets::GroupByLeader() {
  if (!ExceedsWindow()) return;
  const auto get_leader_number = [&](Slot slot) {
    return ranges_[slot.range_index].locations->GetLeaderNumber(slot.bucket);
  };
  std::vector<uint32_t> offsets;
  for (const Slot slot : slots_) {
    const uint32_t number = get_leader_number(slot);
    if (number >= offsets.size()) offsets.resize(number + 1);
    ++offsets[number];
  }
  std::inclusive_scan(offsets.begin(), offsets.end(), offsets.begin());
  indexes_by_leader_.resize(size());
  for (auto index = static_cast<uint32_t>(size()); index-- > 0;) {
    indexes_by_leader_[--offsets[get_leader_number(slots_[index])]] = index;
  }
}

}  // namespace nyala::client
