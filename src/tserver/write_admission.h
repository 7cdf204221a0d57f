// Decides when a write request may start. See journal/write-admission.md.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>

#include "absl/functional/any_invocable.h"
#include "proto/common.pb.h"
#include "tserver/server_context.h"

namespace nyala::tserver {

// While the memtables or the bytes in flight are over budget, requests wait in a bounded queue,
// since their bytes have already arrived. The rest are refused, with delays that make them return
// no faster than the server admits. Used on the loop only.
class WriteAdmission {
 public:
  // Gets null if the request is admitted.
  using Callback = absl::AnyInvocable<void(const proto::TabletError* refusal)>;

  explicit WriteAdmission(ServerContext& context);

  // Admits a request if it need not wait.
  bool TryAdmit(uint64_t byte_count);

  // `on_done` runs inside this call if the queue is full.
  void WaitForAdmission(uint64_t byte_count, Callback on_done);

  // Each admitted WriteCall counts itself here.
  const std::shared_ptr<uint64_t>& bytes_in_flight() const { return bytes_in_flight_; }

 private:
  struct Waiter {
    uint64_t byte_count = 0;
    MonotonicTime deadline;
    Callback on_done;
  };

  // Null if there is room.
  const char* FindExhaustedResource() const;
  void ProcessQueue();
  void RecordAdmission(uint64_t byte_count);
  void Refuse(uint64_t byte_count, Callback& on_done);

  ServerContext& context_;
  const uint64_t budget_bytes_;  // Applies separately to the queue and to the bytes in flight.
  std::shared_ptr<uint64_t> bytes_in_flight_ = std::make_shared<uint64_t>(0);
  std::deque<Waiter> queue_;
  uint64_t queued_bytes_ = 0;
  Timer poll_timer_;

  double recent_bytes_ = 0;  // Admitted, with exponential decay up to `decay_time_`.
  MonotonicTime decay_time_;
  MonotonicTime next_retry_time_;
  Metric& delayed_counter_;
  Metric& refused_counter_;
};

}  // namespace nyala::tserver
