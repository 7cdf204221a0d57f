// Bounds the memory of large requests by leaving them in their sockets. See
// journal/decisions/overload.md.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "base/callback_guard.h"
#include "runtime/runtime.h"

namespace nyala::rpc {

// A large request reserves its size from its first bytes until its call is destroyed. While the
// budget is in use, connections with another one wait in FIFO order, and TCP stops their senders.
//
// While others wait, a request that arrives too slowly moves to a second lane with its own budget
// and queue. So slow senders wait for each other, and delay the others only until they are
// measured. Used on the loop only.
class LargeRequestGate {
 public:
  // Releases its bytes when it is destroyed, and may outlive the gate.
  class Reservation;
  using ReservationRef = std::shared_ptr<Reservation>;

  class Waiter {
   public:
    virtual ~Waiter() = default;

    // Called at each `keepalive_interval` of the wait.
    virtual void SendKeepalive() = 0;

    // Ends the wait. The waiter may call Reserve().
    virtual void ResumeReading() = 0;

    // Starts a wait in the slow lane, during which the waiter keeps its reservation.
    virtual void PauseReading() = 0;

    // Of the request that is arriving.
    virtual uint64_t GetArrivedBytes() const = 0;
  };

  struct Options {
    uint64_t budget_bytes = 0;
    Duration keepalive_interval{};
    // A request is slow if it would take longer to arrive. After this time in either lane, it stops
    // counting, so that a stopped sender cannot block the others.
    Duration receive_timeout{};
  };

  LargeRequestGate(const Runtime& runtime, Options options);
  LargeRequestGate(const LargeRequestGate&) = delete;
  LargeRequestGate& operator=(const LargeRequestGate&) = delete;
  ~LargeRequestGate();

  // A request of any size is admitted below the budget, so that the largest do not starve.
  bool CanAdmit() const { return waiters_.empty() && reserved_bytes_ < options_.budget_bytes; }

  ReservationRef Reserve(uint64_t byte_count, std::weak_ptr<Waiter> sender);
  // A call stops counting at `call_deadline`: it may depend on a request that waits at this gate.
  static void MarkReceived(Reservation& reservation, MonotonicTime call_deadline);

  void AddWaiter(std::weak_ptr<Waiter> waiter);

 private:
  struct SlowWaiter {
    std::weak_ptr<Waiter> sender;
    std::weak_ptr<Reservation> reservation;
    uint64_t arrived_bytes = 0;
  };

  void ScheduleResumption();
  void ResumeWaiters();
  bool HasWaiters() const { return !waiters_.empty() || !slow_waiters_.empty(); }
  bool CanAdmitSlowRequest() const { return slow_reserved_bytes_ <= options_.budget_bytes / 2; }
  void MoveSlowRequests(MonotonicTime now);
  void ReleaseExpiredReservations(MonotonicTime now);
  void CheckWaiters();

  const Runtime runtime_;
  const Options options_;
  CallbackGuard guard_;  // Reservations may outlive the gate.
  uint64_t reserved_bytes_ = 0;
  std::deque<std::weak_ptr<Waiter>> waiters_;
  bool is_newest_waiter_next_ = false;
  uint64_t slow_reserved_bytes_ = 0;
  std::deque<SlowWaiter> slow_waiters_;
  std::vector<std::weak_ptr<Reservation>> reservations_;
  Timer resume_timer_;
  Timer check_timer_;
};

}  // namespace nyala::rpc
