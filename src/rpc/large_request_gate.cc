#include "rpc/large_request_gate.h"

#include <utility>

namespace nyala::rpc {

class LargeRequestGate::Reservation {
 public:
  Reservation(LargeRequestGate& gate, uint64_t byte_count, MonotonicTime deadline)
      : deadline(deadline), gate_(gate), token_(gate.guard_.GetToken()), byte_count_(byte_count) {}
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;
  ~Reservation() { ReleaseBytes(); }

  void ReleaseBytes() {
    if (!token_.IsCancelled()) gate_.ReleaseBytes(std::exchange(byte_count_, 0));
  }

  MonotonicTime deadline;  // For receiving the request, and then that of its call.

 private:
  LargeRequestGate& gate_;
  const CancellationToken token_;
  uint64_t byte_count_;
};

LargeRequestGate::LargeRequestGate(const Runtime& runtime, Options options)
    : runtime_(runtime),
      options_(options),
      resume_timer_(runtime.executor),
      check_timer_(runtime.executor) {}

LargeRequestGate::~LargeRequestGate() { guard_.Cancel(); }

LargeRequestGate::ReservationRef LargeRequestGate::Reserve(uint64_t byte_count) {
  std::erase_if(reservations_, [](const auto& entry) { return entry.expired(); });
  reserved_bytes_ += byte_count;
  auto reservation = std::make_shared<Reservation>(
      *this, byte_count, runtime_.clock.GetMonotonicTime() + options_.receive_timeout);
  reservations_.push_back(reservation);
  return reservation;
}

void LargeRequestGate::MarkReceived(Reservation& reservation, MonotonicTime call_deadline) {
  reservation.deadline = call_deadline;
}

void LargeRequestGate::AddWaiter(std::weak_ptr<Waiter> waiter) {
  runtime_.metrics.CountEvent("rpc_delayed_large_requests_total");
  waiters_.push_back(std::move(waiter));
  if (check_timer_.is_pending()) return;
  check_timer_.Start(runtime_.clock.GetMonotonicTime() + options_.keepalive_interval,
                     [this] { CheckWaiters(); });
}

void LargeRequestGate::ReleaseBytes(uint64_t byte_count) {
  reserved_bytes_ -= byte_count;
  if (waiters_.empty() || resume_timer_.is_pending()) return;
  resume_timer_.Start(runtime_.clock.GetMonotonicTime(), [this] { ResumeWaiters(); });
}

void LargeRequestGate::ResumeWaiters() {
  while (!waiters_.empty() && reserved_bytes_ < options_.budget_bytes) {
    const std::shared_ptr<Waiter> waiter = waiters_.front().lock();
    waiters_.pop_front();
    if (waiter) waiter->ResumeReading();
  }
}

void LargeRequestGate::CheckWaiters() {
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  for (std::weak_ptr<Reservation>& entry : reservations_) {
    const ReservationRef reservation = entry.lock();
    if (!reservation || now < reservation->deadline) continue;
    runtime_.metrics.CountEvent("rpc_slow_large_requests_total");
    reservation->ReleaseBytes();
    entry.reset();
  }
  for (const std::weak_ptr<Waiter>& entry : waiters_) {
    if (const std::shared_ptr<Waiter> waiter = entry.lock()) waiter->SendKeepalive();
  }
  if (waiters_.empty()) return;
  check_timer_.Start(now + options_.keepalive_interval, [this] { CheckWaiters(); });
}

}  // namespace nyala::rpc
