#include "client/write/table_writer.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "client/rows/value_format.h"

namespace nyala::client {
namespace {

constexpr Duration kStallCheckInterval = 20ms;

void RejectRowWithoutRange(WriteOperation& operation, uint32_t row_index) {
  const EncodedRows& rows = *operation.encoded_rows();
  if (rows.GetRow(row_index).empty()) return operation.RecordInvalid(row_index);
  operation.RecordRejected(row_index, RowError::Code::kNoRange,
                           absl::StrCat("no range of the table holds the primary key ",
                                        rows.FormatPrimaryKey(row_index)));
}

// By the cached schema and feature level.
absl::Status CheckOperation(const WriteOperation& operation, const CoreContext& context) {
  absl::Status status = operation.encoded_rows()->status();
  if (operation.HasConditionsOrGroup()) {
    status.Update(CheckClusterLevel(context.feature_level(), kRelease06FeatureLevel,
                                    "conditional and atomic writes"));
  }
  return status;
}

}  // namespace

void TableWriter::Write(const WriteOperationRef& operation, Duration timeout,
                        WriteCallback on_done) {
  services_.tracker.AddWaiter(operation, timeout, std::move(on_done),
                              [this, operation] { return HandleTimeout(operation); });
  for (const TabletId tablet_id : operation->tablet_ids) {
    if (const auto entry = queues_.find(tablet_id); entry != queues_.end())
      entry->second->RecordRetry();
  }
  if (operation->order != 0) return;
  operation->order = services_.tracker.AssignOrder();
  operation->timeout = timeout;
  if (operation->on_stalled) ScheduleStallCheck();
  unbound_operations_.push_back(operation);
  BindOperations();
}

// Columns and values that do not fit the cached schema may fit the current one. The check of the
// schema also updates the feature level.
void TableWriter::BindOperations() {
  for (; !unbound_operations_.empty(); unbound_operations_.pop_front()) {
    const WriteOperationRef& operation = unbound_operations_.front();
    if (operation->is_finished()) continue;
    operation->UpdateEncoding(table_.description());
    const EncodedRows& rows = *operation->encoded_rows();
    const absl::Status status = CheckOperation(*operation, services_.context);
    if ((rows.HasInvalidRows() || !status.ok()) && !operation->is_schema_checked) {
      return CheckSchema();
    }
    if (status.ok()) {
      operation->BindRows();
      throttle_.SubmitOperation(operation);
    } else {
      services_.tracker.FinishWithError(operation, WriteOutcome::kNotApplied,
                                        AddTableName(rows.table(), status));
    }
  }
}

void TableWriter::CheckSchema() {
  if (std::exchange(is_checking_schema_, true)) return;
  CoreContext& context = services_.context;
  // Without a master, the valid rows of the first operation still have time to be written.
  const Duration timeout =
      std::clamp(unbound_operations_.front()->timeout / 2, context.options().min_retry_delay,
                 context.options().schema_check_timeout);
  table_.FenceDescription(
      0, context.scheduler().ComputeDeadline(timeout),
      [this, last_order = services_.tracker.last_order()](const absl::Status& status) {
        is_checking_schema_ = false;
        HandleSchemaCheck(last_order, status);
        BindOperations();
      });
}

// Without a master, the cached schema decides on values. An operation whose columns do not fit it
// waits on, unless that would hold up one whose columns do.
void TableWriter::HandleSchemaCheck(uint64_t last_order, const absl::Status& status) {
  for (const WriteOperationRef& operation : unbound_operations_) {
    if (!operation->is_finished()) operation->UpdateEncoding(table_.description());
  }
  const auto has_known_columns = [&](const WriteOperationRef& operation) {
    return !operation->is_finished() && CheckOperation(*operation, services_.context).ok();
  };
  const bool may_wait =
      IsTransient(status) && std::ranges::none_of(unbound_operations_, has_known_columns);
  for (const WriteOperationRef& operation : unbound_operations_) {
    if (may_wait || operation->order > last_order || operation->is_finished()) continue;
    operation->is_schema_checked = true;
    if (status.ok() || has_known_columns(operation)) continue;
    const absl::Status cause(status.code(),
                             absl::StrCat(CheckOperation(*operation, services_.context).message(),
                                          " in the cached schema, and ", status.message()));
    services_.tracker.FinishWithError(operation, WriteOutcome::kNotApplied,
                                      AddTableName(*table_.description(), cause));
  }
}

void TableWriter::RouteOperation(const WriteOperationRef& operation) {
  if (routing_generation_ != table_.generation()) RouteUnroutedRuns();
  for (size_t row_index = 0; row_index < operation->row_count(); ++row_index) {
    RouteRow(operation, static_cast<uint32_t>(row_index));
  }
  services_.tracker.FinishIfResolved(operation);
  StartLookup();
}

void TableWriter::RouteRow(const WriteOperationRef& operation, uint32_t row_index) {
  const EncodedRows& rows = operation->bound_rows();
  const size_t row_size = rows.GetRow(row_index).size();
  if (row_size == 0) return operation->RecordInvalid(row_index);
  const std::string_view partition_key = ComputePartitionKey(rows, row_index);
  const std::string_view primary_key = rows.GetPrimaryKey(row_index);
  const TabletRef* tablet = table_.FindTablet(partition_key, primary_key);
  if (tablet == nullptr || IsBlocked(partition_key, primary_key)) {
    if (unrouted_runs_.empty() || unrouted_runs_.back().operation != operation) {
      unrouted_runs_.emplace_back().operation = operation;
    }
    unrouted_runs_.back().row_indexes.push_back(row_index);
    return;
  }
  std::unique_ptr<TabletWriteQueue>& queue = queues_[(*tablet)->id];
  if (!queue)
    queue = std::make_unique<TabletWriteQueue>(
        services_, static_cast<TabletWriteQueue::Owner&>(*this), table_, *tablet);
  queue->AddRow(operation, row_index, row_size);
  OnQueueReady(*queue);
}

const TabletRef* TableWriter::FindTablet(const EncodedRows& rows, uint32_t row_index) {
  return table_.FindTablet(ComputePartitionKey(rows, row_index), rows.GetPrimaryKey(row_index));
}

std::string_view TableWriter::ComputePartitionKey(const EncodedRows& rows, uint32_t row_index) {
  partition_key_ = rows.GetHashedKey(row_index);
  table_.bucket_layout().AssignBucket(partition_key_);
  return partition_key_;
}

// A dropped range is blocked in all buckets, because it may be added again with another bucket
// count.
bool TableWriter::IsBlocked(std::string_view partition_key, std::string_view primary_key) const {
  for (const schema::TabletBounds& bounds : blocked_bounds_) {
    if (bounds.partition.Contains(partition_key) && bounds.primary_keys.Contains(primary_key)) {
      return true;
    }
  }
  if (blocked_ranges_.empty()) return false;
  return std::ranges::any_of(blocked_ranges_, [&](const schema::KeyRange& range) {
    return range.Contains(partition_key.substr(schema::kBucketBytes));
  });
}

void TableWriter::RouteUnroutedRuns() {
  routing_generation_ = table_.generation();
  blocked_ranges_.clear();
  blocked_bounds_.clear();
  for (const auto& [tablet_id, queue] : queues_) {
    if (queue->IsIdle()) continue;
    if (queue->tablet().is_dropped) {
      blocked_ranges_.push_back(queue->tablet().bounds.GetRange());
    } else if (queue->tablet().is_split) {
      blocked_bounds_.push_back(queue->tablet().bounds);
    }
  }
  for (const RowRun& run : std::exchange(unrouted_runs_, {})) {
    if (run.operation->is_finished()) continue;
    for (const uint32_t row_index : run.row_indexes) RouteRow(run.operation, row_index);
    services_.tracker.FinishIfResolved(run.operation);
  }
}

void TableWriter::StartLookup() {
  if (is_looking_up_) return;
  for (const RowRun& run : unrouted_runs_) {
    if (run.operation->is_finished()) continue;
    const EncodedRows& rows = run.operation->bound_rows();
    std::optional<std::string> lowest_key;
    for (const uint32_t row_index : run.row_indexes) {
      const std::string_view key = ComputePartitionKey(rows, row_index);
      if ((!lowest_key || key < *lowest_key) && !IsBlocked(key, rows.GetPrimaryKey(row_index))) {
        lowest_key = key;
      }
    }
    if (!lowest_key) continue;
    is_looking_up_ = true;
    table_.LookUpTablets(*std::move(lowest_key),
                         [this, last_order = services_.tracker.last_order()](const auto& coverage) {
                           HandleLookup(last_order, coverage);
                         });
    return;
  }
}

// The lookup says nothing about the absence of a range to an operation above `last_order`.
void TableWriter::HandleLookup(uint64_t last_order,
                               const absl::StatusOr<LookupCoverage>& coverage) {
  is_looking_up_ = false;
  RouteUnroutedRuns();
  bool needs_description = false;
  for (RowRun& run : unrouted_runs_) {
    WriteOperation& operation = *run.operation;
    if (operation.order > last_order || IsTransient(coverage.status())) continue;
    const EncodedRows& rows = operation.bound_rows();
    const auto reject_row = [&](uint32_t row_index) {
      if (!coverage.ok()) {
        operation.RecordFailed(row_index, coverage.status());
        return true;
      }
      if (!table_.IsAbsent(ComputePartitionKey(rows, row_index), *coverage)) return false;
      // In a newer schema, the range columns may have the names of other columns of the row.
      needs_description = table_.IsDescriptionOutdated();
      if (needs_description) return false;
      operation.UpdateEncoding(table_.description());
      RejectRowWithoutRange(operation, row_index);
      return true;
    };
    auto& indexes = run.row_indexes;
    indexes.erase(std::remove_if(indexes.begin(), indexes.end(), reject_row), indexes.end());
    services_.tracker.FinishIfResolved(run.operation);
  }
  std::erase_if(unrouted_runs_, [](const RowRun& run) { return run.row_indexes.empty(); });
  if (needs_description) table_.RefreshDescription([](const absl::Status& /*status*/) {});
  StartLookup();
}

void TableWriter::OnQueueReady(TabletWriteQueue& queue) {
  if (std::exchange(queue.is_scheduled, true)) return;
  ready_queues_.push_back(&queue);
  if (std::exchange(is_advance_scheduled_, true)) return;
  services_.context.scheduler().RunAfterIo([this] { AdvanceQueues(); });
}

void TableWriter::OnTabletRetired(TabletWriteQueue& /*queue*/, RowRuns runs) {
  services_.context.runtime().metrics.CountEvent("batches_routed_again_total");
  unrouted_runs_.insert(unrouted_runs_.begin(), std::make_move_iterator(runs.begin()),
                        std::make_move_iterator(runs.end()));
}

void TableWriter::OnBatchApplied(TabletWriteQueue& queue, const AppliedBatch& batch) {
  throttle_.RecordAppliedBatch(queue.tablet().id, batch);
}

// The only place that destroys a queue. The rows of one loop iteration share their batches.
void TableWriter::AdvanceQueues() {
  if (!timestamp_waiter_ids_.empty() && services_.context.HasRecentTimestamp()) {
    for (const TabletId tablet_id : std::exchange(timestamp_waiter_ids_, {})) {
      if (const auto entry = queues_.find(tablet_id); entry != queues_.end())
        OnQueueReady(*entry->second);
    }
  }
  is_advance_scheduled_ = false;
  bool has_removed_retired_tablet = false;
  for (TabletWriteQueue* queue : std::exchange(ready_queues_, {})) {
    queue->is_scheduled = false;
    const bool was_awaiting_timestamp = queue->IsAwaitingTimestamp();
    const bool had_batch = queue->HasBatch();
    queue->Advance();
    if (!had_batch) throttle_.UpdateUnsentBytes(*queue);
    if (!was_awaiting_timestamp && queue->IsAwaitingTimestamp()) {
      timestamp_waiter_ids_.push_back(queue->tablet().id);
    }
    if (!queue->IsIdle()) continue;
    has_removed_retired_tablet |= queue->tablet().IsRetired();
    queues_.erase(TabletId(queue->tablet().id));
  }
  if (has_removed_retired_tablet) {
    RouteUnroutedRuns();
    StartLookup();
  }
  if (queues_.empty()) timestamp_waiter_ids_.clear();
  services_.batches.Flush();
  throttle_.ProcessDelayedWrites();
}

void TableWriter::ScheduleStallCheck() {
  if (std::exchange(is_stall_check_scheduled_, true)) return;
  TaskScheduler& scheduler = services_.context.scheduler();
  scheduler.ScheduleTimer(scheduler.GetTime() + kStallCheckInterval, [this] {
    is_stall_check_scheduled_ = false;
    ReportStalledOperations();
    if (!queues_.empty() || !unrouted_runs_.empty() || !unbound_operations_.empty()) {
      ScheduleStallCheck();
    }
  });
}

// A tablet whose leader is merely slow or overloaded does not count: that must block the caller.
void TableWriter::ReportStalledOperations() {
  absl::flat_hash_map<WriteOperation*, size_t> row_counts;
  const auto count_rows = [&](const RowRun& run) {
    WriteOperation& operation = *run.operation;
    if (!operation.on_stalled) return;
    const size_t row_count = row_counts[&operation] += run.row_indexes.size();
    if (row_count != operation.unresolved_row_count()) return;
    std::exchange(operation.on_stalled,
                  nullptr)(operation.byte_count() * row_count / operation.row_count());
  };
  for (const auto& [tablet_id, queue] : queues_) {
    if (!IsHealthy(queue->tablet().leader)) queue->VisitRuns(count_rows);
  }
}

// An operation that has had no effect is withdrawn for good. The unsent rows of any other are
// still sent, but only later rows with the same keys stay behind them: see WithdrawnRows.
absl::Status TableWriter::HandleTimeout(const WriteOperationRef& operation) {
  std::vector<TabletWriteQueue*> queues;
  bool may_be_applied = operation->may_have_applied_rows();
  std::string cause;
  for (const TabletId tablet_id : operation->tablet_ids) {
    const auto entry = queues_.find(tablet_id);
    if (entry == queues_.end()) continue;
    queues.push_back(entry->second.get());
    const bool may_apply_rows = entry->second->MayApplyRows(*operation);
    if (cause.empty() || may_apply_rows) cause = entry->second->DescribeDelay();
    may_be_applied |= may_apply_rows;
    if (may_be_applied && !cause.empty()) break;
  }
  if (operation->is_throttled) cause = throttle_.delay_cause();
  if (cause.empty()) cause = table_.DescribeMasterDelay();
  if (may_be_applied) {
    return absl::DeadlineExceededError(
        absl::StrCat("the write timed out, and may or may not be applied: ", cause));
  }
  services_.context.runtime().metrics.CountEvent("writes_withdrawn_total");
  services_.tracker.FinishWithError(
      operation, WriteOutcome::kNotApplied,
      absl::UnavailableError(absl::StrCat("the write timed out, and is not applied: ", cause)));
  for (TabletWriteQueue* queue : queues) queue->WithdrawRows(*operation);
  BindOperations();
  return absl::OkStatus();
}

}  // namespace nyala::client
