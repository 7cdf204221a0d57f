#include "storage/maintenance/join_job.h"

#include <algorithm>

#include "base/check.h"

namespace nyala::storage {
namespace {

// Replicas flush and compact at different times, so they share no bytes. They do have the same
// versions of each key, up to the last timestamp of the older one.
struct JoinInput {
  DurableState state;
  VersionFilter damaged_rows;
  VersionFilter used_rows;
};

absl::Status FindBlockDamage(SegmentReader& reader, const BlockEntry& block,
                             std::vector<VersionRange>& ranges) {
  NYALA_ASSIGN_OR_RETURN(const BlockDirectory directory, reader.ReadDirectory(block));
  ColumnVector keys(false);
  NYALA_RETURN_IF_ERROR(reader.ReadColumn(directory, kKeyColumn, keys));
  for (const PageEntry& page : directory.pages) {
    absl::Status status = reader.ReadVerified(page.bytes).status();
    if (status.ok()) continue;
    if (!absl::IsDataLoss(status) || page.row_count == block.row_count) return status;
    ranges.push_back({std::string(keys.GetEntry(page.first_row)),
                      std::string(keys.GetEntry(page.first_row + page.row_count - 1)),
                      block.max_timestamp});
  }
  return absl::OkStatus();
}

std::vector<VersionRange> MergeOverlappingRanges(std::vector<VersionRange> ranges) {
  std::ranges::sort(ranges, {}, &VersionRange::first_key);
  std::vector<VersionRange> merged;
  for (VersionRange& range : ranges) {
    if (merged.empty() || merged.back().last_key < range.first_key) {
      merged.push_back(std::move(range));
    } else {
      merged.back().last_key = std::max(merged.back().last_key, range.last_key);
      merged.back().max_timestamp = std::max(merged.back().max_timestamp, range.max_timestamp);
    }
  }
  return merged;
}

// Gives DataLoss for a damaged index, since that segment may have had any key.
absl::StatusOr<std::vector<VersionRange>> FindDamage(const SegmentSet& segments,
                                                     SegmentCaches& caches) {
  std::vector<VersionRange> ranges;
  for (const auto* list : {&segments.live, &segments.history}) {
    for (const SegmentRef& segment : *list) {
      SegmentReader reader = SegmentReader::CreateForSinglePass(*segment, caches);
      reader.TolerateDamagedChunks();
      NYALA_RETURN_IF_ERROR(reader.LoadIndex());
      for (const BlockEntry& block : reader.index().blocks) {
        const SegmentClip* clip = segment->summary.clip.get();
        if (clip != nullptr && !clip->OverlapsKeys(block.first_key, block.last_key)) continue;
        absl::Status status = FindBlockDamage(reader, block, ranges);
        if (status.ok()) continue;
        if (!absl::IsDataLoss(status)) return status;
        ranges.push_back({block.first_key, block.last_key, block.max_timestamp});
      }
    }
  }
  return MergeOverlappingRanges(std::move(ranges));
}

// The oldest live segment drops its tombstones. Without them, the rows of a replica that ends at
// `timestamp` would outlive their deletes.
bool HasTombstonesAfter(const DurableState& state, Timestamp timestamp) {
  const std::vector<SegmentRef>& live = state.segments.live;
  if (timestamp == state.last_timestamp ||
      (live.size() > 1 && live[1]->summary.min_timestamp <= timestamp)) {
    return true;
  }
  // The merge that drops a tombstone moves the deleted row to the history, unless it ended at or
  // before the history floor.
  return state.history_floor <= timestamp && timestamp < state.last_timestamp &&
         std::ranges::all_of(state.segments.history, [&](const SegmentRef& segment) {
           return segment->summary.max_timestamp <= timestamp;
         });
}

// Assigns each damaged range of the first input to another one.
absl::Status AssignRanges(std::vector<JoinInput>& inputs) {
  JoinInput& base = inputs[0];
  base.used_rows.excludes_ranges = true;
  for (VersionRange range : base.damaged_rows.ranges) {
    const auto source = std::ranges::find_if(inputs, [&](const JoinInput& input) {
      return input.state.last_timestamp >= range.max_timestamp &&
             HasTombstonesAfter(base.state, input.state.last_timestamp) &&
             !input.damaged_rows.MayKeepRows(range.first_key, range.last_key, range.max_timestamp);
    });
    if (source == inputs.end()) {
      return absl::DataLossError("no replica has all versions of a damaged key range");
    }
    range.max_timestamp = source->state.last_timestamp;
    source->used_rows.ranges.push_back(range);
    base.used_rows.ranges.push_back(range);
    base.state.history_floor = std::max(base.state.history_floor, source->state.history_floor);
  }
  return absl::OkStatus();
}

class JoinWriter {
 public:
  JoinWriter(const SegmentOptions& options, SharedResources& resources, ExtentStore& extent_store)
      : resources_(resources),
        live_file_(extent_store),
        history_file_(extent_store),
        live_writer_(options, live_file_, resources.caches),
        history_writer_(options, history_file_, resources.caches) {}

  absl::Status MergeSegments(std::span<const SegmentRef> segments,
                             const SegmentMerger::Settings& settings) {
    if (segments.empty()) return absl::OkStatus();
    live_writer_.StartSegment(SegmentKind::kLive, settings.schema);
    history_writer_.StartSegment(SegmentKind::kHistory, settings.schema);
    SegmentMerger merger(segments, settings, resources_.caches, live_writer_, history_writer_);
    while (!merger.is_complete()) {
      NYALA_RETURN_IF_ERROR(merger.MergeRows(resources_.options.compaction_step_bytes));
      NYALA_RETURN_IF_ERROR(live_file_.status());
      NYALA_RETURN_IF_ERROR(history_file_.status());
    }
    for (SegmentWriter* writer : {&live_writer_, &history_writer_}) {
      if (const auto output = writer->EndSegment()) outputs_.push_back(*output);
    }
    return absl::OkStatus();
  }

  absl::StatusOr<SegmentSet> FinishFiles() {
    NYALA_RETURN_IF_ERROR(live_file_.Finish());
    NYALA_RETURN_IF_ERROR(history_file_.Finish());
    SegmentSet segments;
    for (const SegmentFile::PendingSegment& output : outputs_) {
      const SegmentKind kind = output.summary.kind;
      segments.GetSegments(kind).push_back(
          (kind == SegmentKind::kLive ? live_file_ : history_file_).GetSegment(output));
    }
    return segments;
  }

 private:
  SharedResources& resources_;
  SegmentFile live_file_;
  SegmentFile history_file_;
  SegmentWriter live_writer_;
  SegmentWriter history_writer_;
  std::vector<SegmentFile::PendingSegment> outputs_;
};

}  // namespace

absl::StatusOr<StoreSnapshot> JoinSnapshots(const std::vector<StoreSnapshot>& snapshots,
                                            SegmentMerger::Settings settings,
                                            const SegmentOptions& segment_options,
                                            SharedResources& resources, ExtentStore& extent_store) {
  std::vector<JoinInput> inputs;
  for (const StoreSnapshot& snapshot : snapshots) {
    NYALA_ASSIGN_OR_RETURN(DurableState state,
                           DecodeSnapshot(snapshot, resources.caches.next_cache_id));
    auto ranges = FindDamage(state.segments, resources.caches);
    if (absl::IsDataLoss(ranges.status()) && !inputs.empty()) continue;
    NYALA_RETURN_IF_ERROR(ranges.status());
    inputs.push_back({std::move(state), {*std::move(ranges)}});
  }
  NYALA_RETURN_IF_ERROR(AssignRanges(inputs));
  settings.history_floor = inputs[0].state.history_floor;

  JoinWriter writer(segment_options, resources, extent_store);
  std::vector<SegmentRef> live_segments;
  std::vector<const VersionFilter*> live_filters;
  // The versions that the first input has of an assigned key are the newest.
  for (size_t index = inputs.size(); index-- > 0;) {
    const JoinInput& input = inputs[index];
    const VersionFilter* const filter = &input.used_rows;
    settings.filters = {&filter, 1};
    for (const SegmentRef& segment : input.state.segments.history) {
      NYALA_RETURN_IF_ERROR(writer.MergeSegments({&segment, 1}, settings));
    }
    std::ranges::copy(input.state.segments.live, std::back_inserter(live_segments));
    live_filters.resize(live_segments.size(), filter);
  }
  settings.filters = live_filters;
  NYALA_RETURN_IF_ERROR(writer.MergeSegments(live_segments, settings));
  NYALA_ASSIGN_OR_RETURN(const SegmentSet segments, writer.FinishFiles());
  return EncodeSnapshot(inputs[0].state.last_timestamp, settings.history_floor, segments);
}

}  // namespace nyala::storage
