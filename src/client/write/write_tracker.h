// Reports the results of write operations, and bounds those that outlive their timeout.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "absl/container/flat_hash_map.h"
#include "client/core_context.h"
#include "client/write/write_operation.h"

namespace nyala::client {

class WriteTracker {
 public:
  explicit WriteTracker(CoreContext& context) : context_(context) {}
  WriteTracker(const WriteTracker&) = delete;
  WriteTracker& operator=(const WriteTracker&) = delete;

  uint64_t AssignOrder() { return ++last_order_; }
  uint64_t last_order() const { return last_order_; }
  size_t waiter_count() const { return waiters_.size(); }

  // Finishes `operation` if all of its rows are resolved.
  void FinishIfResolved(const WriteOperationRef& operation);
  void FinishWithError(const WriteOperationRef& operation, WriteOutcome outcome,
                       absl::Status status);

  // Gives `on_done` the result of `operation`. If `timeout` passes first, `on_timeout` runs. Unless
  // it finishes the operation, `on_done` gets kUnknown with the status that it returns, and the
  // operation continues until it expires.
  using TimeoutHandler = absl::AnyInvocable<absl::Status()>;
  void AddWaiter(const WriteOperationRef& operation, Duration timeout, WriteCallback on_done,
                 TimeoutHandler on_timeout);

  // Rows of `operation` wait for disk space. A flush or a leadership transfer may free it, but if
  // they still wait after 5 s, the timeouts of the operation's waiters end early.
  void RecordFullDisk(const WriteOperationRef& operation);

 private:
  struct Unresolved {
    WriteOperationRef operation;
    TaskScheduler::TimerKey expiry_timer;
  };

  struct Waiter {
    TaskScheduler::TimerKey timer;
    WriteCallback on_done;
    TimeoutHandler on_timeout;
    std::optional<MonotonicTime> full_disk_deadline;
  };

  TaskScheduler::TimerKey ScheduleTimeout(const WriteOperationRef& operation, uint64_t waiter_id,
                                          MonotonicTime deadline);
  void ReportResult(const WriteOperationRef& operation);
  void ReportTimeout(const WriteOperationRef& operation, uint64_t waiter_id, absl::Status status);
  void ExpireOperation(WriteOperationRef operation);

  CoreContext& context_;
  uint64_t last_order_ = 0;
  uint64_t last_waiter_id_ = 0;
  absl::flat_hash_map<uint64_t, Waiter> waiters_;
  std::map<uint64_t, Unresolved> unresolved_;  // By order: the operations that have timed out.
  uint64_t unresolved_bytes_ = 0;
};

}  // namespace nyala::client
