// Decides when a write request may start. See journal/decisions/write-admission.md.
#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "absl/functional/any_invocable.h"
#include "proto/common.pb.h"
#include "tserver/server_context.h"
#include "tserver/write/bytes_in_flight.h"

namespace nyala::tserver {

// While the memtables or the bytes in flight are over budget, requests wait in a bounded queue,
// since their bytes have already arrived. The rest are refused, with delays that make them return
// no faster than the server admits. Used on the loop only.
class WriteAdmission {
 public:
  // Gets null if the request is admitted.
  using Callback = absl::AnyInvocable<void(const proto::TabletError* refusal)>;

  explicit WriteAdmission(ServerContext& context);
  ~WriteAdmission() { bytes_in_flight_->on_released = nullptr; }

  // Resumes the waiting requests whenever the storage engine releases memory.
  void WatchMemtables();

  // Admits a request if it need not wait.
  bool TryAdmit(uint64_t byte_count, Timestamp issue_timestamp);

  // The request with the lowest `issue_timestamp` goes first, so that a retry overtakes new writes
  // and no tablet starves. If the queue is full, the latest requests are refused inside this call.
  void WaitForAdmission(uint64_t byte_count, Timestamp issue_timestamp, Callback on_done);

  // Each admitted WriteCall counts itself here.
  const std::shared_ptr<BytesInFlight>& bytes_in_flight() const { return bytes_in_flight_; }

 private:
  struct Waiter {
    uint64_t byte_count = 0;
    MonotonicTime deadline;
    Callback on_done;
  };

  using Queue = std::multimap<Timestamp, Waiter>;

  bool IsSmall(uint64_t byte_count) const;
  Timestamp ComputeQueueKey(uint64_t byte_count, Timestamp issue_timestamp) const;
  uint64_t ComputeLargeRequestLimit() const;
  // Null if there is room.
  const char* FindExhaustedResource(uint64_t byte_count);
  bool HasLeaderReserve();
  void FlushLeaderMemtables();
  void ScheduleTimeoutCheck();
  void ProcessQueue();
  void RecordAdmission(uint64_t byte_count);
  Waiter TakeWaiter(Queue::iterator entry);
  void Refuse(Waiter waiter);

  ServerContext& context_;
  const uint64_t budget_bytes_;  // Of the bytes in flight.
  std::shared_ptr<BytesInFlight> bytes_in_flight_ = std::make_shared<BytesInFlight>();
  uint64_t large_request_bytes_ = 0;  // Of the last one that was admitted.
  // Of the tablets that this server leads: as last measured, plus the requests admitted since.
  uint64_t leader_memtable_bytes_ = 0;
  MonotonicTime next_measurement_time_;
  MonotonicTime next_flush_time_;
  Queue queue_;
  uint64_t queued_bytes_ = 0;
  Timer timer_;
  MonotonicTime next_timeout_check_;

  double recent_bytes_ = 0;  // Admitted, with exponential decay up to `decay_time_`.
  MonotonicTime decay_time_;
  MonotonicTime next_retry_time_;
  Metric& delayed_counter_;
  Metric& refused_counter_;
};

}  // namespace nyala::tserver
