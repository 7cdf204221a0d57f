#include "storage/maintenance/store_scheduler.h"

#include <algorithm>
#include <functional>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "runtime/scheduler.h"
#include "storage/encoding/integer_encoding.h"
#include "storage/segmented_store.h"

namespace nyala::storage {
namespace {

// The time that the host gets to start the requested snapshots, before more stores are chosen.
constexpr Duration kMemoryCheckInterval = 10ms;
// Lets the tablets of one scan share a job and a file.
constexpr Duration kCompactionBatchingDelay = 100ms;
// No store gets its result before the end of the job, which takes longer on a contended disk.
constexpr uint64_t kContendedJobSizeDivisor = 8;
// See IsOverSegmentLimit(). A leader's pacing stays far below it.
constexpr double kMaxBacklog = 3;
constexpr int kSpaceChecksPerMaintenance = 10;
// Smaller memtables hardly affect the level of the disk space.
constexpr uint64_t kMinSpaceFlushThresholdBytes = 1 * kMiB;

void SubtractBytes(SpaceBudget& budget, uint64_t byte_count) {
  budget.writable_bytes -= std::min(budget.writable_bytes, byte_count);
  budget.available_bytes -= std::min(budget.available_bytes, byte_count);
}

}  // namespace

std::unique_ptr<StorageEngine> StorageEngine::Create(
    const Runtime& runtime, const StorageOptions& options, ExtentStore& extent_store,
    absl::AnyInvocable<Timestamp()> get_server_timestamp) {
  NYALA_CHECK(options.segment.block_row_count <= kMaxSequenceLength &&
                  options.segment.block_bytes <= kMaxColumnBytes / 2,
              "block_row_count ", options.segment.block_row_count, " or block_bytes ",
              options.segment.block_bytes, " exceeds the limit of the segment format");
  NYALA_CHECK(options.compaction_step_bytes > 0, "compaction_step_bytes is 0");
  return std::make_unique<StoreScheduler>(runtime, options, extent_store,
                                          std::move(get_server_timestamp));
}

StoreScheduler::StoreScheduler(const Runtime& runtime, const StorageOptions& options,
                               ExtentStore& extent_store,
                               absl::AnyInvocable<Timestamp()> get_server_timestamp)
    : runtime_(runtime),
      extent_store_(extent_store),
      get_server_timestamp_(std::move(get_server_timestamp)),
      resources_(std::make_shared<SharedResources>(options)),
      memtable_budget_bytes_(options.memtable_budget_bytes),
      history_pins_(options.scan_pin_duration, runtime.clock.GetMonotonicTime()),
      flush_queue_(runtime, resources_, extent_store,
                   [this](FlushJob& job) { CompleteFlush(job); }),
      slow_flush_log_(runtime.logger, runtime.metrics.GetMetric("slow_flushes_total"),
                      "flush with full memtables"),
      scan_preparer_(runtime, resources_->options,
                     [this](uint64_t store_id) {
                       SegmentedStore* store = FindStore(store_id);
                       return store == nullptr ? std::nullopt
                                               : std::optional(store->StartScanPreparation());
                     }),
      delete_vector_updater_(
          runtime, resources_->options, extent_store,
          [this](uint64_t store_id) {
            SegmentedStore* store = FindStore(store_id);
            return store == nullptr ? std::nullopt : store->PlanDeleteVectorTask();
          },
          std::bind_front(&StoreScheduler::CompleteDeleteVectorTask, this)),
      pressure_timer_(runtime.executor),
      compaction_timer_(runtime.executor),
      maintenance_timer_(runtime.executor) {
  resources_->report_corruption = [this](uint64_t store_id, const absl::Status& cause) {
    runtime_.executor.Post([this, store_id, cause] { ReportCorruption(store_id, cause); });
  };
  UpdateFlushThreshold();
  ScheduleMaintenance(kSpaceChecksPerMaintenance);
}

absl::StatusOr<std::unique_ptr<TabletStore>> StoreScheduler::OpenTabletStore(
    schema::SchemaRef schema, const TabletStoreOptions& options, TabletStoreListener& listener,
    StoreSnapshot snapshot) {
  NYALA_ASSIGN_OR_RETURN(DurableState state,
                         DecodeSnapshot(snapshot, resources_->caches.next_cache_id));
  return std::make_unique<SegmentedStore>(*this, std::move(schema), options, listener,
                                          std::move(state));
}

uint64_t StoreScheduler::AddStore(SegmentedStore& store) {
  stores_[next_store_id_] = &store;
  return next_store_id_++;
}

void StoreScheduler::RemoveStore(const SegmentedStore& store) {
  unflushed_bytes_ -= store.unflushed_bytes();
  stores_.erase(store.id());
  blocked_merges_.erase(store.id());
  if (store.unflushed_bytes() > 0) resources_->on_memory_released();
}

SegmentedStore* StoreScheduler::FindStore(uint64_t store_id) const {
  const auto found = stores_.find(store_id);
  return found == stores_.end() ? nullptr : found->second;
}

void StoreScheduler::ReportCorruption(uint64_t store_id, const absl::Status& cause) {
  SegmentedStore* store = FindStore(store_id);
  if (store == nullptr || store->is_corrupt()) return;
  runtime_.metrics.CountEvent("storage_corrupt_tablets_total");
  store->ReportCorruption(cause);
}

void StoreScheduler::RequestCheckpointSoon(uint64_t store_id) {
  checkpoint_requests_.push_back(store_id);
  if (checkpoint_requests_.size() > 1) return;
  runtime_.executor.Post([this] {
    for (const uint64_t requested_id : std::exchange(checkpoint_requests_, {})) {
      if (SegmentedStore* store = FindStore(requested_id)) store->RequestCheckpoint();
    }
  });
}

void StoreScheduler::SetBudgetPercent(uint32_t percent) {
  memtable_budget_bytes_ = options().memtable_budget_bytes * percent / 100;
  UpdateFlushThreshold();
  resources_->on_memory_released();
  // Evicting a tenth of a large cache takes too long for the loop.
  runtime_.executor.RunOnWorker(
      WorkQueue::kRead,
      [resources = resources_, percent] {
        resources->caches.metadata.SetCapacityPercent(percent);
        resources->caches.pages.SetCapacityPercent(percent);
      },
      nullptr);
}

// Memtables count against the disk space with their uncompressed size, until they are flushed.
void StoreScheduler::UpdateFlushThreshold() {
  const uint64_t available_bytes = extent_store_.GetSpaceBudget().available_bytes;
  flush_threshold_bytes_ = std::min(memtable_budget_bytes_ / 3 * 2,
                                    std::max(available_bytes / 2, kMinSpaceFlushThresholdBytes));
  AddUnflushedBytes(0);
}

void StoreScheduler::ScheduleMemoryCheck(Duration delay) {
  pressure_timer_.Start(runtime_.clock.GetMonotonicTime() + delay,
                        [this] { FlushLargestStores(); });
}

// Flushing only the largest memtables lets the others grow, so that under even traffic a flushed
// memtable has nearly twice the mean size.
void StoreScheduler::FlushLargestStores() {
  const uint64_t threshold_bytes = flush_threshold_bytes_;
  if (unflushed_bytes_ <= threshold_bytes) return;
  runtime_.metrics.CountEvent("storage_memory_pressure_total");
  std::vector<const SegmentedStore*> candidates;
  for (const auto& [store_id, store] : stores_) {
    if (store->unflushed_bytes() > 0 && !store->is_flushing()) candidates.push_back(store);
  }
  std::ranges::stable_sort(candidates, std::greater(), &SegmentedStore::unflushed_bytes);
  uint64_t remaining_bytes = unflushed_bytes_;
  for (const SegmentedStore* store : candidates) {
    if (remaining_bytes <= threshold_bytes - threshold_bytes / 8) break;
    remaining_bytes -= store->unflushed_bytes();
    RequestCheckpointSoon(store->id());
  }
  ScheduleMemoryCheck(kMemoryCheckInterval);
}

// Writes wait for a flush only while the memtables exceed their budget.
void StoreScheduler::RecordFlushDuration(const FlushJob& job) {
  if (!IsOverMemoryBudget()) return;
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  slow_flush_log_.RecordOperation(now - job.submission_time, now, [&] {
    return absl::StrFormat("%d ms without a thread, %d KiB at a limit of %d MiB/s",
                           (job.start_time - job.submission_time) / 1ms,
                           job.file().appended_bytes() / kKiB,
                           runtime_.scheduler.GetBytesPerSecond(PacedResource::kDiskWrites) / kMiB);
  });
}

void StoreScheduler::CompleteFlush(FlushJob& job) {
  RecordFlushDuration(job);
  compaction_pacer_.RecordFlush(job.file().appended_bytes(), runtime_.clock.GetMonotonicTime());
  std::vector<SegmentRef> outputs;
  for (FlushTask& task : job.tasks()) {
    SegmentedStore* store = FindStore(task.store_id);
    if (store == nullptr) continue;
    outputs.clear();
    for (const auto& pending : task.outputs) {
      outputs.push_back(job.file().GetSegment(pending));
    }
    QueueForCompaction(task.store_id);
    store->CompleteFlush(outputs);
  }
  RefreshViews(job);
  StartCompactions();
}

std::shared_ptr<ReplaceableContents> StoreScheduler::RegisterView(
    std::shared_ptr<const TabletContents> contents, Timestamp timestamp) {
  return view_refresher_.AddView(std::move(contents), timestamp,
                                 runtime_.clock.GetMonotonicTime() + options().scan_pin_duration);
}

void StoreScheduler::RefreshViews(FlushJob& job) {
  std::vector<uint64_t> store_ids;
  for (const FlushTask& task : job.tasks()) store_ids.push_back(task.store_id);
  std::ranges::sort(store_ids);
  const int64_t view_count = view_refresher_.RefreshViews(
      store_ids, runtime_.clock.GetMonotonicTime(),
      [this](uint64_t store_id, const schema::Schema& schema, Timestamp timestamp) {
        SegmentedStore* store = FindStore(store_id);
        return store == nullptr ? nullptr : store->RecaptureContents(schema, timestamp);
      });
  runtime_.metrics.GetMetric("storage_refreshed_views_total").Add(view_count);
}

void StoreScheduler::CompleteDeleteVectorTask(uint64_t store_id, const absl::Status& read_status) {
  if (absl::IsDataLoss(read_status)) return ReportCorruption(store_id, read_status);
  SegmentedStore* store = FindStore(store_id);
  if (store == nullptr || !read_status.ok()) return;
  store->RecordDeleteVectors();
  RequestCompactionSoon(store_id);
}

void StoreScheduler::QueueForCompaction(uint64_t store_id) {
  delete_vector_updater_.QueueStore(store_id);
  if (queued_store_ids_.insert(store_id).second) compaction_queue_.push_back(store_id);
}

void StoreScheduler::RequestCompactionSoon(uint64_t store_id) {
  QueueForCompaction(store_id);
  if (compaction_timer_.is_pending()) return;
  compaction_timer_.Start(runtime_.clock.GetMonotonicTime() + kCompactionBatchingDelay,
                          [this] { StartCompactions(); });
}

void StoreScheduler::StartCompactions() {
  while (!compaction_queue_.empty() && !is_compaction_paused_ &&
         running_compactions_.size() < options().max_concurrent_compactions) {
    std::vector<CompactionTask> tasks;
    SpaceBudget budget = extent_store_.GetSpaceBudget();
    SubtractBytes(budget, CountReservedBytes());
    // Low space needs the merges of garbage, whatever the segment count.
    if (!budget.is_low) {
      std::stable_partition(
          compaction_queue_.begin(), compaction_queue_.end(),
          [this](uint64_t store_id) { return GetBacklog(store_id) >= kToleratedBacklog; });
    }
    const bool is_contended = runtime_.scheduler.GetDiskContention() != DiskContention::kNone;
    const uint64_t max_bytes =
        std::min(options().packed_file_bytes / (is_contended ? kContendedJobSizeDivisor : 1),
                 budget.writable_bytes / 8);
    uint64_t reserved_bytes = 0;
    uint64_t bytes = 0;
    do {
      SegmentedStore* store = FindStore(compaction_queue_.front());
      queued_store_ids_.erase(compaction_queue_.front());
      compaction_queue_.pop_front();
      if (auto task = store == nullptr ? std::nullopt : store->StartCompaction(budget)) {
        bytes += task->plan.GetInputBytes();
        reserved_bytes += task->plan.reserved_bytes;
        SubtractBytes(budget, task->plan.reserved_bytes);
        tasks.push_back(*std::move(task));
      }
    } while (!compaction_queue_.empty() && bytes < max_bytes && tasks.size() < kMaxTasksPerJob);
    if (tasks.empty()) continue;
    auto job = std::make_unique<CompactionJob>(resources_, extent_store_, std::move(tasks));
    running_compactions_.push_back({job.get(), reserved_bytes});
    RunCompactionStep(std::move(job));
  }
  runtime_.metrics.GetMetric("storage_running_compactions").Set(std::ssize(running_compactions_));
  UpdateCompactionShare();
  ReportPendingWrites();
}

void StoreScheduler::SetBlockedMergeBytes(uint64_t store_id, uint64_t byte_count) {
  if (byte_count == 0) {
    blocked_merges_.erase(store_id);
    return;
  }
  const MonotonicTime end_time = runtime_.clock.GetMonotonicTime() + options().maintenance_interval;
  blocked_merges_.try_emplace(store_id, BlockedMerge{0, end_time}).first->second.output_bytes =
      byte_count;
}

// A reservation that has ended is not renewed, because writes would stop again and again.
void StoreScheduler::ExtendReservations() {
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  for (auto& [store_id, merge] : blocked_merges_) {
    if (now < merge.reservation_end_time)
      merge.reservation_end_time = now + options().maintenance_interval;
  }
}

uint64_t StoreScheduler::CountReservedBytes() const {
  uint64_t byte_count = 0;
  for (const RunningCompaction& running : running_compactions_) {
    byte_count += running.reserved_bytes - std::min(running.reserved_bytes, running.written_bytes);
  }
  return byte_count;
}

// A merge that nearly fits waits for the space of sparse files, expiring history and the log. New
// rows would take that space, so it is reserved while other compactions make progress.
void StoreScheduler::ReportPendingWrites() {
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  const ExtentUsage usage = extent_store_.GetUsage();
  const uint64_t writable_bytes = extent_store_.GetSpaceBudget().writable_bytes;
  uint64_t merge_bytes = CountReservedBytes();
  for (const auto& [store_id, merge] : blocked_merges_) {
    const uint64_t missing_bytes =
        merge.output_bytes - std::min(merge.output_bytes, writable_bytes);
    if (now < merge.reservation_end_time &&
        missing_bytes <= usage.file_bytes - usage.referenced_bytes + merge.output_bytes / 2) {
      merge_bytes = std::max(merge_bytes, merge.output_bytes);
    }
  }
  extent_store_.SetPendingWrites({merge_bytes, flush_queue_.IsStalled()});
}

double StoreScheduler::GetBacklog(uint64_t store_id) const {
  const SegmentedStore* store = FindStore(store_id);
  if (store == nullptr) return 0;
  return static_cast<double>(store->live_segment_count()) / options().max_live_segment_count;
}

// The guaranteed share rises with the square of the backlog. It is whole once writes wait for
// compactions, through pacing or for lack of space.
void StoreScheduler::UpdateCompactionShare() {
  double backlog = extent_store_.GetSpaceBudget().is_low ? 1 : 0;
  for (const RunningCompaction& running : running_compactions_) {
    for (const CompactionTask& task : running.job->tasks()) {
      backlog = std::max(backlog, GetBacklog(task.store_id));
    }
  }
  is_over_segment_limit_ = backlog > kMaxBacklog;
  for (const uint64_t store_id : compaction_queue_) {
    backlog = std::max(backlog, GetBacklog(store_id));
  }
  backlog_ = backlog;
  runtime_.metrics.GetMetric("storage_compaction_backlog_percent")
      .Set(static_cast<int64_t>(100 * backlog));
  runtime_.scheduler.SetDiskUrgencyFactor(ComputeUrgencyFactor(backlog));
  runtime_.scheduler.SetMinWorkerLimit(SchedulingGroup::kCompaction,
                                       backlog * backlog * options().max_concurrent_compactions);
}

void StoreScheduler::RunCompactionStep(std::unique_ptr<CompactionJob> job) {
  const auto run = [running = job.get()] { return running->RunStep(); };
  ComputeOnWorker(runtime_.scheduler, SchedulingGroup::kCompaction, run,
                  [this, job = std::move(job)](const absl::StatusOr<bool>& is_complete) mutable {
                    const auto running =
                        std::ranges::find(running_compactions_, job.get(), &RunningCompaction::job);
                    const MonotonicTime next_step_time = compaction_pacer_.ChargeBytes(
                        job->GetWrittenBytes() - running->written_bytes, backlog_,
                        runtime_.scheduler.GetDiskContention(), runtime_.clock.GetMonotonicTime());
                    running->written_bytes = job->GetWrittenBytes();
                    if (is_complete.ok() && running->written_bytes > 0) ExtendReservations();
                    if (is_complete.ok() && !*is_complete) {
                      ReportPendingWrites();
                      return ContinueCompaction(std::move(job), next_step_time);
                    }
                    running_compactions_.erase(running);
                    CompleteCompaction(*job, is_complete.status());
                    // The next plans must see which files the inputs leave sparse.
                    job.reset();
                    StartCompactions();
                  });
}

void StoreScheduler::ContinueCompaction(std::unique_ptr<CompactionJob> job,
                                        MonotonicTime start_time) {
  if (start_time <= runtime_.clock.GetMonotonicTime()) return RunCompactionStep(std::move(job));
  runtime_.metrics.CountEvent("storage_compaction_pauses_total");
  runtime_.executor.ScheduleTimer(
      start_time, [this, job = std::move(job)]() mutable { RunCompactionStep(std::move(job)); });
}

void StoreScheduler::CompleteCompaction(const CompactionJob& job,
                                        const absl::Status& write_status) {
  Metrics& metrics = runtime_.metrics;
  metrics.GetMetric("storage_compaction_bytes_total")
      .Add(static_cast<int64_t>(job.GetWrittenBytes()));
  absl::Status failure = write_status;
  for (const CompactionTask& task : job.tasks()) {
    SegmentedStore* store = FindStore(task.store_id);
    if (store == nullptr) continue;
    if (!write_status.ok() || !task.read_status.ok()) {
      store->AbandonCompaction(task.plan);
      // New rows must not take the space of the output before the next attempt.
      if (!write_status.ok()) SetBlockedMergeBytes(task.store_id, task.plan.reserved_bytes);
      if (absl::IsDataLoss(task.read_status)) {
        ReportCorruption(task.store_id, task.read_status);
      } else {
        failure.Update(task.read_status);
      }
      continue;
    }
    std::vector<SegmentRef> merge_outputs;
    std::vector<SegmentRef> copies;
    merge_outputs.reserve(task.merge_outputs.size());
    copies.reserve(task.copies.size());
    for (const auto& pending : task.merge_outputs) {
      merge_outputs.push_back(job.GetSegment(pending));
    }
    for (size_t index = 0; index < task.copies.size(); ++index) {
      copies.push_back(job.GetSegment(task.copies[index]));
    }
    for (const SegmentRef& copy : copies) {
      metrics.CountEvent("storage_relocated_segments_total");
      metrics.GetMetric("storage_relocated_bytes_total").Add(static_cast<int64_t>(copy->GetSize()));
    }
    if (!task.plan.merged.empty()) metrics.CountEvent("storage_merges_total");
    store->CompleteCompaction(task.plan, merge_outputs, copies);
    QueueForCompaction(task.store_id);
  }
  if (!failure.ok()) {
    metrics.CountEvent("storage_compaction_failures_total");
    if (!is_compaction_failing_) {
      runtime_.logger.LogWarning("A compaction failed and will be retried: %s", failure.ToString());
    }
  }
  is_compaction_failing_ = !failure.ok();
  if (!write_status.ok()) is_compaction_paused_ = true;
}

void StoreScheduler::PerformMaintenance() {
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  history_pins_.ExpirePins(now);
  TabletStoreStatistics total;
  for (const auto& [store_id, store] : stores_) {
    store->PerformMaintenance();
    const TabletStoreStatistics statistics = store->GetStatistics();
    total.stored_bytes += statistics.stored_bytes;
    total.segment_count += statistics.segment_count;
  }
  is_compaction_paused_ = false;
  StartCompactions();

  const auto set_gauge = [this](std::string_view name, uint64_t value) {
    runtime_.metrics.GetMetric(name).Set(static_cast<int64_t>(value));
  };
  SegmentCaches& caches = resources_->caches;
  set_gauge("storage_segment_bytes", total.stored_bytes);
  set_gauge("storage_segments", total.segment_count);
  set_gauge("storage_memtable_bytes", GetMemtableBytes());
  set_gauge("storage_cache_bytes", caches.metadata.GetUsedBytes() + caches.pages.GetUsedBytes());
  ScheduleMaintenance(kSpaceChecksPerMaintenance);
}

// Writes may wait for the space that the maintenance frees, so low space ends the interval early.
void StoreScheduler::ScheduleMaintenance(int remaining_check_count) {
  const Duration delay = options().maintenance_interval / kSpaceChecksPerMaintenance;
  maintenance_timer_.Start(
      runtime_.clock.GetMonotonicTime() + delay, [this, remaining_check_count] {
        UpdateFlushThreshold();
        ReportPendingWrites();
        if (remaining_check_count == 1 || extent_store_.GetSpaceBudget().is_low)
          return PerformMaintenance();
        ScheduleMaintenance(remaining_check_count - 1);
      });
}

}  // namespace nyala::storage
