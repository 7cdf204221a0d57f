#include "rpc/large_request_gate.h"

#include <utility>

namespace nyala::rpc {

class LargeRequestGate::Reservation {
 public:
  Reservation(LargeRequestGate& gate, uint64_t byte_count, std::weak_ptr<Waiter> sender)
      : byte_count(byte_count),
        sender(std::move(sender)),
        gate_(gate),
        token_(gate.guard_.GetToken()) {}
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;
  ~Reservation() { ReleaseBytes(); }

  // Starts the time for receiving the request.
  void ReserveBytes(uint64_t& lane_bytes) {
    lane_bytes += byte_count;
    lane_bytes_ = &lane_bytes;
    sample_time = gate_.runtime_.clock.GetMonotonicTime();
    deadline = sample_time + gate_.options_.receive_timeout;
  }

  void ReleaseBytes() {
    if (token_.IsCancelled() || lane_bytes_ == nullptr) return;
    *std::exchange(lane_bytes_, nullptr) -= byte_count;
    gate_.ScheduleResumption();
  }

  bool IsReserved() const { return lane_bytes_ != nullptr; }
  bool IsInFastLane() const { return lane_bytes_ == &gate_.reserved_bytes_; }

  const uint64_t byte_count;
  std::weak_ptr<Waiter> sender;  // Empty once the request has arrived.
  MonotonicTime deadline;        // For receiving the request, and then that of its call.
  MonotonicTime sample_time;
  uint64_t arrived_bytes = 0;  // At `sample_time`.

 private:
  LargeRequestGate& gate_;
  const CancellationToken token_;
  uint64_t* lane_bytes_ = nullptr;  // The total that includes `byte_count`, if any.
};

LargeRequestGate::LargeRequestGate(const Runtime& runtime, Options options)
    : runtime_(runtime),
      options_(options),
      resume_timer_(runtime.executor),
      check_timer_(runtime.executor) {}

LargeRequestGate::~LargeRequestGate() { guard_.Cancel(); }

LargeRequestGate::ReservationRef LargeRequestGate::Reserve(uint64_t byte_count,
                                                           std::weak_ptr<Waiter> sender) {
  std::erase_if(reservations_, [](const auto& entry) { return entry.expired(); });
  auto reservation = std::make_shared<Reservation>(*this, byte_count, std::move(sender));
  reservation->ReserveBytes(reserved_bytes_);
  reservations_.push_back(reservation);
  return reservation;
}

void LargeRequestGate::MarkReceived(Reservation& reservation, MonotonicTime call_deadline) {
  reservation.sender.reset();
  reservation.deadline = call_deadline;
}

void LargeRequestGate::AddWaiter(std::weak_ptr<Waiter> waiter) {
  runtime_.metrics.CountEvent("rpc_delayed_large_requests_total");
  waiters_.push_back(std::move(waiter));
  if (check_timer_.is_pending()) return;
  check_timer_.Start(runtime_.clock.GetMonotonicTime() + options_.keepalive_interval,
                     [this] { CheckWaiters(); });
}

void LargeRequestGate::ScheduleResumption() {
  if (!HasWaiters() || resume_timer_.is_pending()) return;
  resume_timer_.Start(runtime_.clock.GetMonotonicTime(), [this] { ResumeWaiters(); });
}

void LargeRequestGate::ResumeWaiters() {
  while (!waiters_.empty() && reserved_bytes_ < options_.budget_bytes) {
    // The waiters behind a slow sender may all be slow too, and only a turn measures each.
    const bool takes_newest = std::exchange(is_newest_waiter_next_, false);
    const std::shared_ptr<Waiter> waiter =
        (takes_newest ? waiters_.back() : waiters_.front()).lock();
    takes_newest ? waiters_.pop_back() : waiters_.pop_front();
    if (waiter) waiter->ResumeReading();
  }
  is_newest_waiter_next_ = false;
  while (!slow_waiters_.empty() && CanAdmitSlowRequest()) {
    const SlowWaiter waiter = std::move(slow_waiters_.front());
    slow_waiters_.pop_front();
    if (const ReservationRef reservation = waiter.reservation.lock()) {
      reservation->ReserveBytes(slow_reserved_bytes_);
    }
    if (const std::shared_ptr<Waiter> sender = waiter.sender.lock()) sender->ResumeReading();
  }
}

// What has arrived of a request that waits in the slow lane counts against no budget. So a request
// moves only during its first quarter, and while all of those parts take at most two budgets.
void LargeRequestGate::MoveSlowRequests(MonotonicTime now) {
  uint64_t waiting_bytes = 0;
  for (const SlowWaiter& waiter : slow_waiters_) waiting_bytes += waiter.arrived_bytes;
  for (const std::weak_ptr<Reservation>& entry : reservations_) {
    const ReservationRef reservation = entry.lock();
    if (!reservation || !reservation->IsInFastLane()) continue;
    const std::shared_ptr<Waiter> sender = reservation->sender.lock();
    const Duration elapsed = now - reservation->sample_time;
    if (!sender || elapsed < options_.keepalive_interval / 2) continue;
    const uint64_t arrived_bytes = sender->GetArrivedBytes();
    const double bytes_per_second =
        static_cast<double>(arrived_bytes -
                            std::exchange(reservation->arrived_bytes, arrived_bytes)) /
        ToSeconds(elapsed);
    reservation->sample_time = now;
    if (bytes_per_second * ToSeconds(options_.receive_timeout) >=
            static_cast<double>(reservation->byte_count) ||
        4 * arrived_bytes > reservation->byte_count ||
        waiting_bytes + arrived_bytes > 2 * options_.budget_bytes) {
      continue;
    }
    runtime_.metrics.CountEvent("rpc_slow_large_requests_total");
    is_newest_waiter_next_ = true;
    waiting_bytes += arrived_bytes;
    sender->PauseReading();
    slow_waiters_.push_back({sender, reservation, arrived_bytes});
    reservation->ReleaseBytes();
  }
}

void LargeRequestGate::ReleaseExpiredReservations(MonotonicTime now) {
  for (std::weak_ptr<Reservation>& entry : reservations_) {
    const ReservationRef reservation = entry.lock();
    if (!reservation || !reservation->IsReserved() || now < reservation->deadline) continue;
    if (reservation->IsInFastLane()) {
      runtime_.metrics.CountEvent("rpc_slow_large_requests_total");
      is_newest_waiter_next_ |= !reservation->sender.expired();
    }
    reservation->ReleaseBytes();
    entry.reset();
  }
}

void LargeRequestGate::CheckWaiters() {
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  if (!waiters_.empty()) MoveSlowRequests(now);
  ReleaseExpiredReservations(now);
  for (const std::weak_ptr<Waiter>& entry : waiters_) {
    if (const std::shared_ptr<Waiter> waiter = entry.lock()) waiter->SendKeepalive();
  }
  for (const SlowWaiter& waiter : slow_waiters_) {
    if (const std::shared_ptr<Waiter> sender = waiter.sender.lock()) sender->SendKeepalive();
  }
  if (!HasWaiters()) return;
  check_timer_.Start(now + options_.keepalive_interval, [this] { CheckWaiters(); });
}

}  // namespace nyala::rpc
