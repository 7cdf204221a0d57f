// The rows that wait for one tablet, behind its one batch in flight.
#pragma once

#include <memory>

#include "absl/functional/function_ref.h"
#include "base/callback_guard.h"
#include "client/routing/timestamp_dispatcher.h"
#include "client/write/congestion_window.h"
#include "client/write/withdrawn_rows.h"
#include "client/write/write_dispatcher.h"
#include "client/write/write_tracker.h"
#include "proto/tserver_write.pb.h"

namespace nyala::client {

struct WriteServices {
  CoreContext& context;
  WriteDispatcher& batches;
  TimestampDispatcher& timestamps;
  WriteTracker& tracker;
};

// A batch keeps its identity and its content for as long as an attempt may take effect. Only rows
// that are known not to be applied return to the queue, and leave it in a batch with a new
// identity.
class TabletWriteQueue {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;

    // The queue may be able to start a batch, or may be idle.
    virtual void OnQueueReady(TabletWriteQueue& queue) = 0;

    // The tablet was dropped or split. The queue is idle, and `runs` were not applied.
    virtual void OnTabletRetired(TabletWriteQueue& queue, RowRuns runs) = 0;

    virtual void OnBatchApplied(TabletWriteQueue& queue, const AppliedBatch& batch) = 0;
  };

  TabletWriteQueue(const WriteServices& services, Owner& owner, CachedTable& table,
                   TabletRef tablet);
  TabletWriteQueue(const TabletWriteQueue&) = delete;
  TabletWriteQueue& operator=(const TabletWriteQueue&) = delete;
  ~TabletWriteQueue();

  const Tablet& tablet() const { return *tablet_; }
  bool IsAwaitingTimestamp() const { return clock_call_ != nullptr; }
  bool IsIdle() const { return runs_.empty() && !batch_ && withdrawn_rows_.IsEmpty(); }
  bool HasBatch() const { return batch_ != nullptr; }
  uint64_t GetBatchBytes() const;  // Zero without a batch.
  // Whether the tablet lacks a healthy leader or disk space.
  bool IsUnavailable() const;
  // When a batch was last applied, or the queue was created.
  MonotonicTime last_progress_time() const { return last_progress_time_; }
  // Null if there is none. Rows that were withdrawn do not count.
  const WriteOperation* FindFirstAwaitedOperation() const;
  // Of the awaited rows behind the batch in progress.
  uint64_t CountUnsentBytes() const;

  // A caller awaits an operation again, whose rows may be withdrawn.
  void RecordRetry() { has_retry_ = true; }

  void AddRow(const WriteOperationRef& operation, uint32_t row_index, size_t byte_count) {
    if (runs_.empty() || runs_.back().operation != operation ||
        runs_.back().byte_count + byte_count > max_batch_bytes_) {
      StartRun(operation);
    }
    runs_.back().row_indexes.push_back(row_index);
    runs_.back().byte_count += byte_count;
  }

  // Starts the next batch, or whatever it needs first, unless one is in progress.
  void Advance();

  // Whether a row of `operation` is in an attempt that may take effect. Takes constant time,
  // amortized over the runs of the batch.
  bool MayApplyRows(const WriteOperation& operation) const;

  // Makes sure that no row of the finished `operation` is sent. Requires !MayApplyRows().
  void WithdrawRows(const WriteOperation& operation);

  // Includes those of the batch in progress, but no withdrawn rows.
  void VisitRuns(absl::FunctionRef<void(const RowRun&)> visitor) const;

  // Empty if nothing is in progress.
  std::string DescribeDelay() const;

  bool is_scheduled = false;  // For the owner.

 private:
  struct Batch;
  struct ClockCall;

  void StartRun(const WriteOperationRef& operation);
  void DropFinishedRuns();
  bool NeedsSchemaConfirmation(WriteOperation& operation);
  bool PrepareRun(RowRun& run);
  bool CanSkipClockCall() const;
  void StartClockCall();
  void SplitRun(size_t run_index);
  void WithdrawTimedOutRuns();
  size_t RestorePredecessors();
  void StartBatch();
  RowRuns TakeRuns();
  void RefreshSchema();
  bool HasRowsInBatch(const WriteOperation& operation) const;
  std::shared_ptr<Batch> DetachBatch();
  void RequeueRuns(RowRuns runs);
  void UpdateBatchLimit(uint64_t sent_bytes, uint64_t applied_bytes);
  void HandleApplied(const proto::WriteResponse::TabletResult& result);
  void HandleBatchFailure(const CallFailure& failure);
  void HandleRefusal(RowRuns runs, const CallFailure& failure);

  const WriteServices& services_;
  Owner& owner_;
  CachedTable& table_;
  const TabletRef tablet_;
  // Lowered while the tablet defers rows, because it looks up their keys in each batch again.
  uint64_t max_batch_bytes_;
  RowRuns runs_;
  WithdrawnRows withdrawn_rows_;
  bool has_retry_ = false;
  MonotonicTime last_progress_time_;
  std::shared_ptr<Batch> batch_;
  std::shared_ptr<ClockCall> clock_call_;
  bool needs_timestamp_ = false;
  bool has_new_timestamp_ = false;
  bool needs_schema_confirmation_ = false;
  // `outdated_version_` covers each alteration that returned before the operation with this order.
  uint64_t confirmed_order_ = 0;
  schema::SchemaVersion outdated_version_ = 0;    // The tablet has a higher one.
  std::unique_ptr<CallbackGuard> refresh_guard_;  // Set during a refresh of the schema.
};

}  // namespace nyala::client
