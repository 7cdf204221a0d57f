// The StorageEngine: decides when stores are flushed and compacted, and runs the compactions.
#pragma once

#include <deque>
#include <memory>
#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "runtime/slow_operation_log.h"
#include "storage/history_pins.h"
#include "storage/maintenance/compaction_job.h"
#include "storage/maintenance/compaction_pacer.h"
#include "storage/maintenance/delete_vector_updater.h"
#include "storage/maintenance/flush_queue.h"
#include "storage/maintenance/scan_preparer.h"
#include "storage/maintenance/view_refresher.h"
#include "storage/storage_engine.h"
#include "storage/tablet_contents.h"

namespace nyala::storage {

class SegmentedStore;

// Jobs and queues name a store by an ID that is never reused, since it may be destroyed any time.
class StoreScheduler final : public StorageEngine {
 public:
  StoreScheduler(const Runtime& runtime, const StorageOptions& options, ExtentStore& extent_store,
                 absl::AnyInvocable<Timestamp()> get_server_timestamp);

  absl::StatusOr<std::unique_ptr<TabletStore>> OpenTabletStore(schema::SchemaRef schema,
                                                               const TabletStoreOptions& options,
                                                               TabletStoreListener& listener,
                                                               StoreSnapshot snapshot) override;
  uint64_t GetMemtableBytes() const override {
    return unflushed_bytes_ + resources_->frozen_memtable_bytes;
  }
  bool IsFlushHung() const override { return flush_queue_.IsHung(); }
  bool IsOverMemoryBudget() const override { return GetMemtableBytes() > memtable_budget_bytes_; }
  bool IsOverMemoryReserve() const override {
    return GetMemtableBytes() > memtable_budget_bytes_ + memtable_budget_bytes_ / 4;
  }
  bool IsOverTwiceMemoryBudget() const override {
    return GetMemtableBytes() > 2 * options().memtable_budget_bytes;
  }
  bool IsOverSegmentLimit() const override { return is_over_segment_limit_; }
  void SetMemoryReleaseCallback(std::function<void()> callback) override {
    resources_->on_memory_released = std::move(callback);
  }
  void SetBudgetPercent(uint32_t percent) override;

  // The methods below are for stores. None of them calls a store.

  const Runtime& runtime() const { return runtime_; }
  const StorageOptions& options() const { return resources_->options; }
  const std::shared_ptr<SharedResources>& resources() const { return resources_; }
  ExtentStore& extent_store() const { return extent_store_; }
  const std::shared_ptr<const SegmentSet>& empty_segments() const { return empty_segments_; }
  ScanPreparer& scan_preparer() { return scan_preparer_; }
  HistoryPins& history_pins() { return history_pins_; }
  Timestamp GetServerTimestamp() { return get_server_timestamp_(); }

  uint64_t AddStore(SegmentedStore& store);
  void RemoveStore(const SegmentedStore& store);

  void AddUnflushedBytes(uint64_t bytes) {
    unflushed_bytes_ += bytes;
    if (unflushed_bytes_ > flush_threshold_bytes_ && !pressure_timer_.is_pending()) {
      ScheduleMemoryCheck(Duration(0));
    }
  }
  void RemoveUnflushedBytes(uint64_t bytes) { unflushed_bytes_ -= bytes; }

  // For a scan view that holds memtables, and whose timestamp has just been pinned.
  std::shared_ptr<ReplaceableContents> RegisterView(std::shared_ptr<const TabletContents> contents,
                                                    Timestamp timestamp);

  void RequestCheckpointSoon(uint64_t store_id);
  void SubmitFlush(FlushTask task) { flush_queue_.AddTask(std::move(task)); }
  bool HasRunningCompactions() const { return !running_compactions_.empty(); }
  bool IsFlushStalled(uint64_t store_id) const { return flush_queue_.IsStalled(store_id); }
  // The store is asked for a compaction, and for a DeleteVectorTask, when a job can start.
  void QueueForCompaction(uint64_t store_id);
  void RequestCompactionSoon(uint64_t store_id);  // Also starts the queued compactions.
  // See CompactionPlan::blocked_bytes.
  void SetBlockedMergeBytes(uint64_t store_id, uint64_t byte_count);

 private:
  struct RunningCompaction {
    const CompactionJob* job;
    uint64_t reserved_bytes;     // Of its plans.
    uint64_t written_bytes = 0;  // As of its last step.
  };

  struct BlockedMerge {
    uint64_t output_bytes = 0;
    MonotonicTime reservation_end_time;
  };

  SegmentedStore* FindStore(uint64_t store_id) const;
  void ReportCorruption(uint64_t store_id, const absl::Status& cause);

  void UpdateFlushThreshold();
  void ScheduleMemoryCheck(Duration delay);
  void FlushLargestStores();

  void RecordFlushDuration(const FlushJob& job);
  void CompleteFlush(FlushJob& job);
  void RefreshViews(FlushJob& job);
  void CompleteDeleteVectorTask(uint64_t store_id, const absl::Status& read_status);

  void StartCompactions();
  // The live segments of a store, as a fraction of `max_live_segment_count`.
  double GetBacklog(uint64_t store_id) const;
  void UpdateCompactionShare();
  uint64_t CountReservedBytes() const;
  void ExtendReservations();
  void ReportPendingWrites();
  void RunCompactionStep(std::unique_ptr<CompactionJob> job);
  void ContinueCompaction(std::unique_ptr<CompactionJob> job, MonotonicTime start_time);
  void CompleteCompaction(const CompactionJob& job, const absl::Status& write_status);

  void ScheduleMaintenance(int remaining_check_count);
  void PerformMaintenance();

  const Runtime runtime_;
  ExtentStore& extent_store_;
  absl::AnyInvocable<Timestamp()> get_server_timestamp_;
  const std::shared_ptr<SharedResources> resources_;
  const std::shared_ptr<const SegmentSet> empty_segments_ = std::make_shared<SegmentSet>();
  uint64_t memtable_budget_bytes_;
  uint64_t flush_threshold_bytes_ = 0;
  HistoryPins history_pins_;

  absl::btree_map<uint64_t, SegmentedStore*> stores_;
  uint64_t next_store_id_ = 1;
  uint64_t unflushed_bytes_ = 0;
  std::vector<uint64_t> checkpoint_requests_;

  FlushQueue flush_queue_;
  SlowOperationLog slow_flush_log_;
  ViewRefresher view_refresher_;
  ScanPreparer scan_preparer_;
  DeleteVectorUpdater delete_vector_updater_;

  std::deque<uint64_t> compaction_queue_;
  absl::btree_set<uint64_t> queued_store_ids_;
  std::vector<RunningCompaction> running_compactions_;
  absl::btree_map<uint64_t, BlockedMerge> blocked_merges_;  // By store ID.
  CompactionPacer compaction_pacer_;
  double backlog_ = 0;  // The highest GetBacklog(), or at least 1 while space is low.
  bool is_over_segment_limit_ = false;
  bool is_compaction_failing_ = false;
  bool is_compaction_paused_ = false;  // After a failed write, until the next maintenance.

  Timer pressure_timer_;
  Timer compaction_timer_;
  Timer maintenance_timer_;
};

}  // namespace nyala::storage
