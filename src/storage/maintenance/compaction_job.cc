#include "storage/maintenance/compaction_job.h"

#include "base/check.h"

namespace nyala::storage {
namespace {

constexpr uint64_t kCopyChunkBytes = 256 * kKiB;
// A stripe is the unit because its size follows the memory limit.
constexpr uint64_t kPreloadedStripeCount = 16;

}  // namespace

CompactionJob::CompactionJob(std::shared_ptr<SharedResources> resources, ExtentStore& extent_store,
                             std::vector<CompactionTask> tasks)
    : resources_(std::move(resources)),
      tasks_(std::move(tasks)),
      live_file_(extent_store),
      history_file_(extent_store),
      live_writer_(resources_->options.GetSegmentOptions(), live_file_, resources_->caches),
      history_writer_(resources_->options.GetSegmentOptions(), history_file_, resources_->caches) {}

absl::StatusOr<bool> CompactionJob::RunStep() {
  remaining_bytes_ = static_cast<int64_t>(resources_->options.compaction_step_bytes);
  while (task_index_ < tasks_.size()) {
    CompactionTask& task = tasks_[task_index_];
    if (*task.is_cancelled || !task.read_status.ok()) {
      EndTask();
    } else if (task.copies.size() < task.plan.relocated.size()) {
      task.read_status = ContinueCopy(task);
    } else {
      task.read_status = ContinueMerge(task);
    }
    NYALA_RETURN_IF_ERROR(live_file_.status());
    NYALA_RETURN_IF_ERROR(history_file_.status());
    if (remaining_bytes_ <= 0) return false;
  }
  NYALA_RETURN_IF_ERROR(live_file_.Finish());
  NYALA_RETURN_IF_ERROR(history_file_.Finish());
  return true;
}

absl::Status CompactionJob::ContinueCopy(CompactionTask& task) {
  const Segment& segment = *task.plan.relocated[task.copies.size()];
  SegmentFile& file = segment.summary.kind == SegmentKind::kLive ? live_file_ : history_file_;
  if (copied_bytes_ == 0) copy_checksum_ = ChecksumBuilder();
  copy_buffer_.Resize(std::min(kCopyChunkBytes, segment.GetSize() - copied_bytes_));
  NYALA_RETURN_IF_ERROR(
      segment.extent->Read(copied_bytes_, copy_buffer_, GetSinglePassCacheMode(*segment.extent)));
  copy_checksum_.Append(AsStringView(copy_buffer_));
  file.Append(AsStringView(copy_buffer_));
  copied_bytes_ += copy_buffer_.size();
  remaining_bytes_ -= static_cast<int64_t>(copy_buffer_.size());
  if (copied_bytes_ < segment.GetSize()) return absl::OkStatus();

  if (copy_checksum_.GetChecksum() != segment.extent->location().checksum) {
    return SegmentReader(segment, resources_->caches)
        .MakeDataLossError("extent checksum mismatch", 0);
  }
  copied_bytes_ = 0;
  task.copies.push_back(file.EndSegment(segment.summary, segment.cache_id));
  return absl::OkStatus();
}

absl::Status CompactionJob::ContinueMerge(CompactionTask& task) {
  if (task.plan.merged.empty()) {
    EndTask();
    return absl::OkStatus();
  }
  if (!merger_) {
    live_writer_.StartSegment(SegmentKind::kLive, *task.schema);
    live_writer_.SetLayout(task.plan.layout);
    history_writer_.StartSegment(SegmentKind::kHistory, *task.schema);
    SegmentMerger::Settings settings{*task.schema, task.history_floor, task.plan.keeps_tombstones,
                                     task.keeps_history_tombstones, task.shares_defaults};
    settings.max_preloaded_bytes = kPreloadedStripeCount * resources_->options.segment.stripe_bytes;
    settings.dropped_tombstone_timestamp = task.plan.dropped_tombstone_timestamp;
    merger_.emplace(task.plan.merged, settings, resources_->caches, live_writer_, history_writer_);
  }
  const uint64_t previous_bytes = merger_->merged_bytes();
  NYALA_RETURN_IF_ERROR(merger_->MergeRows(remaining_bytes_));
  remaining_bytes_ -= static_cast<int64_t>(merger_->merged_bytes() - previous_bytes);
  if (merger_->is_complete()) {
    for (SegmentWriter* writer : {&live_writer_, &history_writer_}) {
      if (const auto output = writer->EndSegment()) task.merge_outputs.push_back(*output);
    }
    EndTask();
  }
  return absl::OkStatus();
}

void CompactionJob::EndTask() {
  live_file_.AbandonSegment();
  history_file_.AbandonSegment();
  merger_.reset();
  copied_bytes_ = 0;
  ++task_index_;
}

}  // namespace nyala::storage
