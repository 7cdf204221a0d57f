#include "client/write/write_tracker.h"

#include <algorithm>

#include "client/rows/value_format.h"

namespace nyala::client {
namespace {

constexpr Duration kFullDiskTimeout = 5s;

}  // namespace

void WriteTracker::FinishIfResolved(const WriteOperationRef& operation) {
  if (operation->is_finished() || operation->has_unresolved_rows()) return;
  operation->Finish(context_.observed_timestamp());
  ReportResult(operation);
}

void WriteTracker::FinishWithError(const WriteOperationRef& operation, WriteOutcome outcome,
                                   absl::Status status) {
  operation->FinishWithError(outcome, std::move(status));
  ReportResult(operation);
}

void WriteTracker::ReportResult(const WriteOperationRef& operation) {
  TaskScheduler& scheduler = context_.scheduler();
  for (const uint64_t waiter_id : operation->waiter_ids) {
    auto waiter = waiters_.extract(waiter_id);
    scheduler.CancelTimer(waiter.mapped().timer);
    scheduler.Post([on_done = std::move(waiter.mapped().on_done), operation]() mutable {
      WriteResult result = operation->result();
      if (result.outcome == WriteOutcome::kUnknown) result.operation = operation;
      on_done(std::move(result));
    });
  }
  operation->waiter_ids.clear();
  if (const auto entry = unresolved_.extract(operation->order)) {
    scheduler.CancelTimer(entry.mapped().expiry_timer);
    unresolved_bytes_ -= operation->byte_count();
  }
}

void WriteTracker::AddWaiter(const WriteOperationRef& operation, Duration timeout,
                             WriteCallback on_done, TimeoutHandler on_timeout) {
  const uint64_t waiter_id = ++last_waiter_id_;
  const TaskScheduler::TimerKey timer =
      ScheduleTimeout(operation, waiter_id, context_.scheduler().ComputeDeadline(timeout));
  waiters_.emplace(waiter_id, Waiter{timer, std::move(on_done), std::move(on_timeout)});
  operation->waiter_ids.push_back(waiter_id);
  if (operation->is_finished()) ReportResult(operation);
}

void WriteTracker::RecordFullDisk(const WriteOperationRef& operation) {
  const MonotonicTime now = context_.scheduler().GetTime();
  for (const uint64_t waiter_id : operation->waiter_ids) {
    Waiter& waiter = waiters_.at(waiter_id);
    if (!waiter.full_disk_deadline) waiter.full_disk_deadline = now + kFullDiskTimeout;
    if (now < *waiter.full_disk_deadline) continue;
    context_.scheduler().CancelTimer(waiter.timer);
    waiter.timer = ScheduleTimeout(operation, waiter_id, now);
  }
}

TaskScheduler::TimerKey WriteTracker::ScheduleTimeout(const WriteOperationRef& operation,
                                                      uint64_t waiter_id, MonotonicTime deadline) {
  return context_.scheduler().ScheduleTimer(deadline, [this, operation, waiter_id] {
    // The handler may erase its waiter.
    TimeoutHandler on_timeout = std::move(waiters_.at(waiter_id).on_timeout);
    absl::Status status = on_timeout();
    if (!operation->is_finished()) ReportTimeout(operation, waiter_id, std::move(status));
  });
}

void WriteTracker::ReportTimeout(const WriteOperationRef& operation, uint64_t waiter_id,
                                 absl::Status status) {
  context_.runtime().metrics.CountEvent("writes_timed_out_total");
  operation->on_stalled = nullptr;
  TaskScheduler& scheduler = context_.scheduler();
  WriteResult result = operation->MakeUnknownResult(std::move(status));
  result.operation = operation;
  result.can_retry = true;
  operation->waiter_ids.erase(std::ranges::find(operation->waiter_ids, waiter_id));
  scheduler.Post([on_done = std::move(waiters_.extract(waiter_id).mapped().on_done),
                  result = std::move(result)]() mutable { on_done(std::move(result)); });

  if (unresolved_.contains(operation->order)) return;
  const CoreOptions& options = context_.options();
  while (!unresolved_.empty() &&
         unresolved_bytes_ + operation->byte_count() > options.max_unresolved_bytes) {
    ExpireOperation(unresolved_.begin()->second.operation);
  }
  unresolved_bytes_ += operation->byte_count();
  unresolved_[operation->order] = {
      operation,
      scheduler.ScheduleTimer(scheduler.ComputeDeadline(options.unresolved_write_lifetime),
                              [this, operation] { ExpireOperation(operation); })};
}

// Takes a copy of the reference, because the caller's is erased.
void WriteTracker::ExpireOperation(WriteOperationRef operation) {  // NOLINT(*-value-param)
  context_.runtime().metrics.CountEvent("writes_expired_total");
  const absl::Status status = absl::DeadlineExceededError(
      "the write has expired and its outcome stays unknown; read the rows to find out");
  FinishWithError(operation, WriteOutcome::kUnknown,
                  AddTableName(operation->encoded_rows()->table(), status));
}

}  // namespace nyala::client
