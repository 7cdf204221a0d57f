#include "client/write/tablet_write_queue.h"

#include <algorithm>
#include <limits>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_cat.h"
#include "proto/tserver_read.pb.h"

namespace nyala::client {
namespace {

using proto::TabletError;

// Of the bytes of a batch, withdrawn rows get this share even while other rows are waiting.
constexpr uint64_t kWithdrawnShareDivisor = 32;
constexpr uint64_t kBatchGrowthDivisor = 4;

bool IsRunFinished(const RowRun& run) { return run.operation->is_finished(); }

}  // namespace

struct TabletWriteQueue::Batch : WriteBatch {
  explicit Batch(TabletWriteQueue& queue)
      : WriteBatch(queue.table_, queue.tablet_), queue(&queue) {}

  bool IsAbandoned() const override { return queue == nullptr; }
  void OnFailure(const CallFailure& failure) override { queue->HandleBatchFailure(failure); }
  void OnApplied(const proto::WriteResponse::TabletResult& result) override {
    queue->HandleApplied(result);
  }
  void OnDiskFull() override {
    if (IsAbandoned()) return;
    has_met_full_disk = true;
    queue->VisitRuns(
        [this](const RowRun& run) { queue->services_.tracker.RecordFullDisk(run.operation); });
  }

  TabletWriteQueue* queue;
  const MonotonicTime start_time = queue->services_.context.scheduler().GetTime();
  bool has_met_full_disk = false;
  absl::flat_hash_set<const WriteOperation*> operations;  // Of `runs`, from the first timeout on.
};

struct TabletWriteQueue::ClockCall : TimestampCall {
  explicit ClockCall(TabletWriteQueue& queue)
      : TimestampCall(queue.table_, queue.tablet_), queue(&queue) {}

  bool IsAbandoned() const override { return queue == nullptr; }
  void OnFailure(const CallFailure& failure) override {
    queue->clock_call_.reset();
    queue->HandleRefusal(queue->TakeRuns(), failure);
  }
  void OnConfirmed(const proto::GetTimestampResponse::TabletResult& result) override {
    if (std::exchange(queue->needs_schema_confirmation_, false)) {
      queue->confirmed_order_ = last_order;
      if (result.schema_version() > queue->outdated_version_) {
        queue->outdated_version_ = result.schema_version() - 1;
      }
    }
    queue->clock_call_.reset();
    queue->has_new_timestamp_ = true;
    table.ConfirmRange(*tablet);
    queue->owner_.OnQueueReady(*queue);
  }

  TabletWriteQueue* queue;
  const uint64_t last_order = queue->services_.tracker.last_order();
};

TabletWriteQueue::TabletWriteQueue(const WriteServices& services, Owner& owner, CachedTable& table,
                                   TabletRef tablet)
    : services_(services),
      owner_(owner),
      table_(table),
      tablet_(std::move(tablet)),
      max_batch_bytes_(services.context.options().max_batch_bytes),
      last_progress_time_(services.context.scheduler().GetTime()) {}

TabletWriteQueue::~TabletWriteQueue() {
  if (batch_) batch_->queue = nullptr;
  if (clock_call_) clock_call_->queue = nullptr;
}

void TabletWriteQueue::StartRun(const WriteOperationRef& operation) {
  // Behind an unavailable tablet, operations time out or expire without leaving the queue.
  if (runs_.size() == runs_.capacity()) DropFinishedRuns();
  runs_.emplace_back().operation = operation;
  operation->tablet_ids.push_back(tablet_->id);
}

void TabletWriteQueue::DropFinishedRuns() {
  runs_.erase(std::remove_if(runs_.begin(), runs_.end(), IsRunFinished), runs_.end());
}

// The replicas of a dropped tablet are deleted. If one is on a silent server, nobody can say what
// has become of a batch that was sent to it, whereas a ClockCall has no effect.
bool TabletWriteQueue::CanSkipClockCall() const {
  return !needs_timestamp_ && !needs_schema_confirmation_ &&
         services_.context.HasRecentTimestamp() && table_.IsRangeConfirmed(*tablet_);
}

void TabletWriteQueue::Advance() {
  if (batch_) return;
  if (std::all_of(runs_.rbegin(), runs_.rend(), IsRunFinished)) {
    runs_ = withdrawn_rows_.TakeBytes(services_.context.options().max_timed_out_batch_bytes);
    if (runs_.empty()) return;
  }
  if (clock_call_ && CanSkipClockCall()) {
    std::exchange(clock_call_, nullptr)->queue = nullptr;  // Another tablet has answered first.
  }
  if (clock_call_ || refresh_guard_) return;
  if (tablet_->IsRetired()) {
    owner_.OnTabletRetired(*this, TakeRuns());
  } else if (table_.description()->schema->version() <= outdated_version_) {
    RefreshSchema();
  } else if (std::exchange(has_new_timestamp_, false) || CanSkipClockCall()) {
    needs_timestamp_ = false;
    StartBatch();
  } else {
    StartClockCall();
  }
}

void TabletWriteQueue::StartClockCall() {
  clock_call_ = std::make_shared<ClockCall>(*this);
  services_.timestamps.Dispatch(clock_call_);
}

void TabletWriteQueue::RefreshSchema() {
  refresh_guard_ = std::make_unique<CallbackGuard>();
  table_.AwaitNewerDescription(refresh_guard_->Wrap([this](const absl::Status& status) {
    refresh_guard_.reset();
    if (status.ok() || IsTransient(status)) return owner_.OnQueueReady(*this);
    HandleRefusal(TakeRuns(), {.status = status});
  }));
}

// The cached description may precede an alteration that returned before `operation` began. So it
// refuses rows only once the tablet, which has every such alteration, has shown that it does not.
bool TabletWriteQueue::NeedsSchemaConfirmation(WriteOperation& operation) {
  if (operation.is_finished() || operation.order <= confirmed_order_) return false;
  if (!operation.table_handle()->CheckName(*table_.description()).ok()) return true;
  operation.UpdateEncoding(table_.description());
  return operation.was_encoded_again() && operation.encoded_rows()->HasInvalidRows();
}

// Fixes the encoding of `run`, and rejects the rows that it cannot hold. Returns whether any
// remain.
bool TabletWriteQueue::PrepareRun(RowRun& run) {
  WriteOperation& operation = *run.operation;
  if (operation.is_finished()) return false;
  // An alteration and the reassignment of a name both raise the schema version, so no tablet
  // accepts a batch that passed this check with an outdated description.
  if (const absl::Status status = operation.CheckPreconditions(*table_.description());
      !status.ok()) {
    for (const uint32_t row_index : run.row_indexes) operation.RecordFailed(row_index, status);
    services_.tracker.FinishIfResolved(run.operation);
    return false;
  }
  operation.UpdateEncoding(table_.description());
  run.encoded_rows = operation.encoded_rows();
  if (!operation.was_encoded_again()) return true;
  run.byte_count = 0;
  const auto reject_invalid_row = [&](uint32_t row_index) {
    const size_t row_size = run.encoded_rows->GetRow(row_index).size();
    run.byte_count += row_size;
    if (row_size == 0) operation.RecordInvalid(row_index);
    return row_size == 0;
  };
  auto& indexes = run.row_indexes;
  indexes.erase(std::remove_if(indexes.begin(), indexes.end(), reject_invalid_row), indexes.end());
  services_.tracker.FinishIfResolved(run.operation);
  return !indexes.empty();
}

// Moves the rows that exceed a batch, and never the first one, to a run that follows.
void TabletWriteQueue::SplitRun(size_t run_index) {
  RowRun& run = runs_[run_index];
  auto* row = run.row_indexes.begin();
  uint64_t byte_count = run.encoded_rows->GetRow(*row++).size();
  for (; row != run.row_indexes.end(); ++row) {
    const size_t row_size = run.encoded_rows->GetRow(*row).size();
    if (byte_count + row_size > max_batch_bytes_) break;
    byte_count += row_size;
  }
  if (row == run.row_indexes.end()) return;
  RowRun rest{run.operation, {row, run.row_indexes.end()}, run.byte_count - byte_count};
  run.row_indexes.erase(row, run.row_indexes.end());
  run.byte_count = byte_count;
  runs_.insert(runs_.begin() + run_index + 1, std::move(rest));
}

// Only a prefix is withdrawn, so no queued row is earlier than a withdrawn one.
void TabletWriteQueue::WithdrawTimedOutRuns() {
  auto* end = runs_.begin();
  uint64_t byte_count = 0;
  for (; end != runs_.end() && !end->operation->is_awaited() && !end->was_withdrawn; ++end) {
    if (!IsRunFinished(*end)) byte_count += end->byte_count;
  }
  const uint64_t max_bytes = services_.context.options().max_timed_out_batch_bytes;
  if (byte_count <= max_bytes) return;
  services_.context.runtime().metrics.CountEvent("timed_out_backlogs_withdrawn_total");
  std::for_each(runs_.begin(), end, [&](const RowRun& run) { withdrawn_rows_.AddRun(run); });
  runs_.erase(runs_.begin(), end);
  if (runs_.empty()) runs_ = withdrawn_rows_.TakeBytes(max_bytes);
}

// Returns the number of runs at the front that no withdrawn row must precede.
size_t TabletWriteQueue::RestorePredecessors() {
  if (std::exchange(has_retry_, false)) RequeueRuns(withdrawn_rows_.TakeAwaitedRows());
  if (withdrawn_rows_.IsEmpty()) return runs_.size();
  RowRuns restored_runs;
  uint64_t byte_count = 0;
  size_t run_count = 0;
  for (; run_count < runs_.size() && byte_count < max_batch_bytes_; ++run_count) {
    std::ranges::move(withdrawn_rows_.TakePredecessors(runs_[run_count]),
                      std::back_inserter(restored_runs));
    if (!IsRunFinished(runs_[run_count])) byte_count += runs_[run_count].byte_count;
  }
  std::ranges::move(
      withdrawn_rows_.TakeBytes(std::min(byte_count, max_batch_bytes_) / kWithdrawnShareDivisor),
      std::back_inserter(restored_runs));
  run_count += restored_runs.size();
  RequeueRuns(std::move(restored_runs));
  return run_count;
}

RowRuns TabletWriteQueue::TakeRuns() {
  RequeueRuns(withdrawn_rows_.TakeBytes(std::numeric_limits<uint64_t>::max()));
  return std::exchange(runs_, {});
}

void TabletWriteQueue::StartBatch() {
  WithdrawTimedOutRuns();
  const size_t run_count = RestorePredecessors();
  auto batch = std::make_shared<Batch>(*this);
  size_t index = 0;
  for (; index < run_count; ++index) {
    if (NeedsSchemaConfirmation(*runs_[index].operation)) break;
    if (!PrepareRun(runs_[index])) continue;
    // A new encoding may have made the run larger than a batch.
    if (batch->byte_count + runs_[index].byte_count > max_batch_bytes_) {
      if (!batch->runs.empty()) break;
      SplitRun(index);
    }
    batch->byte_count += runs_[index].byte_count;
    batch->runs.push_back(std::move(runs_[index]));
  }
  runs_.erase(runs_.begin(), runs_.begin() + index);
  if (batch->runs.empty()) {
    needs_schema_confirmation_ = index < run_count;
    if (needs_schema_confirmation_) return StartClockCall();
    if (!IsIdle()) owner_.OnQueueReady(*this);
    return;
  }
  batch->schema_version = table_.description()->schema->version();
  services_.batches.IssueBatch(*batch);
  batch_ = batch;
  services_.batches.Dispatch(std::move(batch));
}

std::shared_ptr<TabletWriteQueue::Batch> TabletWriteQueue::DetachBatch() {
  batch_->queue = nullptr;
  services_.batches.ResolveBatch(*batch_);
  return std::move(batch_);
}

void TabletWriteQueue::RequeueRuns(RowRuns runs) {
  runs_.insert(runs_.begin(), std::make_move_iterator(runs.begin()),
               std::make_move_iterator(runs.end()));
}

void TabletWriteQueue::UpdateBatchLimit(uint64_t sent_bytes, uint64_t applied_bytes) {
  if (applied_bytes < sent_bytes) {
    max_batch_bytes_ = std::max<uint64_t>(applied_bytes, 1);
  } else {
    max_batch_bytes_ = std::min(max_batch_bytes_ + sent_bytes / kBatchGrowthDivisor + 1,
                                services_.context.options().max_batch_bytes);
  }
}

void TabletWriteQueue::HandleApplied(const proto::WriteResponse::TabletResult& result) {
  const std::shared_ptr<Batch> batch = DetachBatch();
  table_.ConfirmRange(*tablet_);
  std::vector<const proto::RowError*> errors;
  for (const proto::RowError& error : result.row_errors()) errors.push_back(&error);
  std::ranges::stable_sort(errors, {}, &proto::RowError::row_index);
  const auto is_same_row = [](const proto::RowError* left, const proto::RowError* right) {
    return left->row_index() == right->row_index();
  };
  errors.erase(std::unique(errors.begin(), errors.end(), is_same_row), errors.end());

  auto error = errors.begin();
  size_t run_start = 0;
  RowRuns deferred_runs;
  for (const RowRun& run : batch->runs) {
    const size_t run_end = run_start + run.row_indexes.size();
    size_t applied_count = run.row_indexes.size();
    RowRun deferred_run{run.operation};
    for (; error != errors.end() && (*error)->row_index() < run_end; ++error, --applied_count) {
      if (IsRunFinished(run)) continue;
      const uint32_t row_index = run.row_indexes[(*error)->row_index() - run_start];
      if ((*error)->code() == proto::RowError::DEFERRED) {
        deferred_run.row_indexes.push_back(row_index);
        deferred_run.byte_count += run.encoded_rows->GetRow(row_index).size();
      } else {
        run.operation->RecordRowError(*run.encoded_rows, row_index, **error);
      }
    }
    run_start = run_end;
    if (IsRunFinished(run)) continue;
    if (!deferred_run.row_indexes.empty()) deferred_runs.push_back(std::move(deferred_run));
    run.operation->RecordApplied(applied_count, result.timestamp());
    services_.tracker.FinishIfResolved(run.operation);
  }
  uint64_t applied_bytes = batch->byte_count;
  for (const RowRun& run : deferred_runs) applied_bytes -= run.byte_count;
  UpdateBatchLimit(batch->byte_count, applied_bytes);
  last_progress_time_ = services_.context.scheduler().GetTime();
  owner_.OnBatchApplied(*this, {.byte_count = applied_bytes,
                                .latency = last_progress_time_ - batch->start_time,
                                .was_contended = result.was_contended()});
  RequeueRuns(std::move(deferred_runs));
  owner_.OnQueueReady(*this);
}

void TabletWriteQueue::HandleBatchFailure(const CallFailure& failure) {
  const std::shared_ptr<Batch> batch = DetachBatch();
  Metrics& metrics = services_.context.runtime().metrics;
  if (batch->may_have_executed) {
    metrics.CountEvent("batches_with_lost_outcome_total");
    const absl::Status cause(
        failure.status.code(),
        absl::StrCat("the outcome of the write stays unknown: ", failure.status.message()));
    for (const RowRun& run : batch->runs) {
      if (IsRunFinished(run)) continue;
      run.operation->RecordUnknown(run.row_indexes.size(), cause);
      services_.tracker.FinishIfResolved(run.operation);
    }
  } else if (failure.code == TabletError::SCHEMA_OUTDATED) {
    metrics.CountEvent("batches_encoded_again_total");
    outdated_version_ = batch->schema_version;
    RequeueRuns(std::move(batch->runs));
  } else if (failure.code == TabletError::RETRY_RECORD_EXPIRED) {
    metrics.CountEvent("batches_issued_again_total");
    needs_timestamp_ = true;
    RequeueRuns(std::move(batch->runs));
  } else {
    return HandleRefusal(std::move(batch->runs), failure);
  }
  owner_.OnQueueReady(*this);
}

// `runs` were not applied, and precede those in the queue.
void TabletWriteQueue::HandleRefusal(RowRuns runs, const CallFailure& failure) {
  if (tablet_->IsRetired()) {
    RequeueRuns(std::move(runs));
  } else {
    for (const RowRun& run : runs) {
      if (IsRunFinished(run)) continue;
      for (const uint32_t index : run.row_indexes)
        run.operation->RecordFailed(index, failure.status);
      services_.tracker.FinishIfResolved(run.operation);
    }
  }
  owner_.OnQueueReady(*this);
}

bool TabletWriteQueue::HasRowsInBatch(const WriteOperation& operation) const {
  if (!batch_) return false;
  if (batch_->operations.empty()) {
    for (const RowRun& run : batch_->runs) batch_->operations.insert(run.operation.get());
  }
  return batch_->operations.contains(&operation);
}

bool TabletWriteQueue::MayApplyRows(const WriteOperation& operation) const {
  return batch_ && (batch_->is_in_flight() || batch_->may_have_executed) &&
         HasRowsInBatch(operation);
}

void TabletWriteQueue::WithdrawRows(const WriteOperation& operation) {
  if (HasRowsInBatch(operation)) RequeueRuns(std::move(DetachBatch()->runs));
  owner_.OnQueueReady(*this);
}

uint64_t TabletWriteQueue::GetBatchBytes() const { return batch_ ? batch_->byte_count : 0; }

bool TabletWriteQueue::IsUnavailable() const {
  return !IsHealthy(tablet_->leader) || (batch_ && batch_->has_met_full_disk);
}

const WriteOperation* TabletWriteQueue::FindFirstAwaitedOperation() const {
  for (const RowRuns* runs : {batch_ ? &batch_->runs : &runs_, &runs_}) {
    for (const RowRun& run : *runs) {
      if (run.operation->is_awaited() && !run.was_withdrawn) return run.operation.get();
    }
  }
  return nullptr;
}

uint64_t TabletWriteQueue::CountUnsentBytes() const {
  uint64_t byte_count = 0;
  for (const RowRun& run : runs_) byte_count += run.operation->is_awaited() ? run.byte_count : 0;
  return byte_count;
}

void TabletWriteQueue::VisitRuns(absl::FunctionRef<void(const RowRun&)> visitor) const {
  if (batch_) std::ranges::for_each(batch_->runs, visitor);
  std::ranges::for_each(runs_, visitor);
}

std::string TabletWriteQueue::DescribeDelay() const {
  if (batch_) return batch_->DescribeDelay();
  return clock_call_ ? clock_call_->DescribeDelay() : "";
}

}  // namespace nyala::client
