#include "tserver/write/write_admission.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "runtime/scheduler.h"
#include "tserver/memory_budget.h"
#include "tserver/tablet.h"
#include "tserver/tablet_errors.h"

namespace nyala::tserver {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr uint64_t kSmallRequestDivisor = 256;  // Of the budget.
constexpr uint64_t kMaxSmallRequestBytes = 16 * kKiB;
// A small request overtakes the large ones that were issued at most this much earlier.
constexpr Duration kSmallRequestAdvance = 10s;
// The RPC server admits two budgets of large requests, and smaller ones must still find room.
constexpr uint64_t kQueueBudgetCount = 3;
// Of the memtables' size. Under even load, the tablets that a server leads hold a third.
constexpr uint64_t kLeaderReserveDivisor = 6;
// Large requests may have this many bytes in flight at a queueing delay of 1 s, and at any longer
// one.
constexpr double kMinBytesInFlight = 1 * kMiB;
constexpr Duration kMeasurementInterval = 50ms;
constexpr Duration kLeaderFlushInterval = 500ms;
constexpr Seconds kRateWindow = 1s;
constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 1s;

}  // namespace

WriteAdmission::WriteAdmission(ServerContext& context)
    : context_(context),
      budget_bytes_(GetWriteBudgetBytes(context.options)),
      timer_(context.runtime.executor),
      decay_time_(context.runtime.clock.GetMonotonicTime()),
      delayed_counter_(context.runtime.metrics.GetMetric("write_requests_delayed_total")),
      refused_counter_(context.runtime.metrics.GetMetric("write_requests_overloaded_total")) {
  bytes_in_flight_->on_released = [this] {
    if (queue_.empty()) return;
    const MonotonicTime now = context_.runtime.clock.GetMonotonicTime();
    if (!timer_.is_pending() || timer_.deadline() > now)
      timer_.Start(now, [this] { ProcessQueue(); });
  };
}

void WriteAdmission::WatchMemtables() {
  context_.storage->SetMemoryReleaseCallback(
      [&executor = context_.runtime.executor, bytes_in_flight = bytes_in_flight_] {
        executor.Post([bytes_in_flight] { bytes_in_flight->Release(0); });
      });
}

bool WriteAdmission::IsSmall(uint64_t byte_count) const {
  return byte_count <= std::min(budget_bytes_ / kSmallRequestDivisor, kMaxSmallRequestBytes);
}

Timestamp WriteAdmission::ComputeQueueKey(uint64_t byte_count, Timestamp issue_timestamp) const {
  const Timestamp advance = IsSmall(byte_count) ? kSmallRequestAdvance.count() : 0;
  return issue_timestamp - std::min(issue_timestamp, advance);
}

// The leaders of other tablets can commit without this server, so nothing slows their clients, and
// its followers take all memory that a flush frees. Its own tablets keep a share on top of that.
bool WriteAdmission::HasLeaderReserve() {
  const MonotonicTime now = context_.runtime.clock.GetMonotonicTime();
  if (now >= next_measurement_time_) {
    next_measurement_time_ = now + kMeasurementInterval;
    leader_memtable_bytes_ = 0;
    context_.tablets.VisitTablets([&](Tablet& tablet) {
      if (!tablet.replica().IsReadyLeader()) return;
      leader_memtable_bytes_ += tablet.store().GetStatistics().memtable_bytes;
    });
  }
  const uint64_t total_bytes = context_.storage->GetMemtableBytes();
  const uint64_t reserve_bytes = total_bytes / kLeaderReserveDivisor;
  if (leader_memtable_bytes_ > reserve_bytes / 2 && now >= next_flush_time_ &&
      context_.storage->IsOverMemoryReserve()) {
    next_flush_time_ = now + kLeaderFlushInterval;
    FlushLeaderMemtables();
  }
  return leader_memtable_bytes_ < reserve_bytes &&
         total_bytes < 2 * context_.options.storage.memtable_budget_bytes;
}

// The storage engine flushes the largest memtables, which may all be those of followers.
void WriteAdmission::FlushLeaderMemtables() {
  std::vector<std::pair<uint64_t, TabletId>> memtables;
  uint64_t total_bytes = 0;
  context_.tablets.VisitTablets([&](Tablet& tablet) {
    if (!tablet.replica().IsReadyLeader()) return;
    total_bytes +=
        memtables.emplace_back(tablet.store().GetStatistics().memtable_bytes, tablet.id()).first;
  });
  std::ranges::sort(memtables, std::greater());
  uint64_t flushed_bytes = 0;
  for (const auto& [byte_count, tablet_id] : memtables) {
    if (2 * flushed_bytes >= total_bytes) break;
    flushed_bytes += byte_count;
    context_.tablets.FindTablet(tablet_id)->replica().RequestCheckpoint();
  }
}

// Each write waits for the log syncs of all bytes in flight. On a saturated disk, more of those add
// no throughput, so large requests wait here, where small ones overtake them.
uint64_t WriteAdmission::ComputeLargeRequestLimit() const {
  const Seconds delay = context_.runtime.scheduler.GetLogQueueingDelay();
  const double limit = kMinBytesInFlight / std::clamp(delay.count(), 1e-6, 1.0);
  return std::min(budget_bytes_, static_cast<uint64_t>(limit));
}

// A request of any size is admitted below the budget, so that large ones do not starve. Small ones
// have a reserve, so that they do not wait behind bulk writes.
const char* WriteAdmission::FindExhaustedResource(uint64_t byte_count) {
  const bool is_small = IsSmall(byte_count);
  const storage::StorageEngine& storage = *context_.storage;
  if ((is_small ? storage.IsOverMemoryReserve() : storage.IsOverMemoryBudget()) &&
      !HasLeaderReserve()) {
    return "the memtables are full";
  }
  // A large request may overshoot the budget by its whole size.
  const uint64_t max_bytes =
      is_small ? 2 * budget_bytes_ + large_request_bytes_ : ComputeLargeRequestLimit();
  return bytes_in_flight_->byte_count >= max_bytes ? "too many bytes of writes are in flight"
                                                   : nullptr;
}

bool WriteAdmission::TryAdmit(uint64_t byte_count, Timestamp issue_timestamp) {
  if (!queue_.empty() && queue_.begin()->first <= ComputeQueueKey(byte_count, issue_timestamp)) {
    return false;
  }
  if (FindExhaustedResource(byte_count) != nullptr) return false;
  RecordAdmission(byte_count);
  return true;
}

void WriteAdmission::WaitForAdmission(uint64_t byte_count, Timestamp issue_timestamp,
                                      Callback on_done) {
  delayed_counter_.Add();
  const MonotonicTime now = context_.runtime.clock.GetMonotonicTime();
  queue_.emplace(ComputeQueueKey(byte_count, issue_timestamp),
                 Waiter{byte_count, now + context_.options.admission_timeout, std::move(on_done)});
  queued_bytes_ += byte_count;
  while (queued_bytes_ - queue_.rbegin()->second.byte_count >= kQueueBudgetCount * budget_bytes_) {
    Refuse(TakeWaiter(std::prev(queue_.end())));
  }
  ScheduleTimeoutCheck();
}

void WriteAdmission::ScheduleTimeoutCheck() {
  if (queue_.empty() || timer_.is_pending()) return;
  timer_.Start(next_timeout_check_, [this] { ProcessQueue(); });
}

void WriteAdmission::ProcessQueue() {
  const MonotonicTime now = context_.runtime.clock.GetMonotonicTime();
  if (now >= next_timeout_check_) {
    next_timeout_check_ = now + context_.options.admission_timeout / 10;
    for (auto next = queue_.begin(); next != queue_.end();) {
      const auto entry = next++;
      if (now >= entry->second.deadline) Refuse(TakeWaiter(entry));
    }
  }
  while (!queue_.empty() && FindExhaustedResource(queue_.begin()->second.byte_count) == nullptr) {
    Waiter waiter = TakeWaiter(queue_.begin());
    RecordAdmission(waiter.byte_count);
    waiter.on_done(nullptr);
  }
  ScheduleTimeoutCheck();
}

WriteAdmission::Waiter WriteAdmission::TakeWaiter(Queue::iterator entry) {
  queued_bytes_ -= entry->second.byte_count;
  return std::move(queue_.extract(entry).mapped());
}

void WriteAdmission::RecordAdmission(uint64_t byte_count) {
  const MonotonicTime now = context_.runtime.clock.GetMonotonicTime();
  recent_bytes_ *= std::exp((std::exchange(decay_time_, now) - now) / kRateWindow);
  if (!IsSmall(byte_count)) large_request_bytes_ = byte_count;
  leader_memtable_bytes_ += byte_count;
  recent_bytes_ += static_cast<double>(byte_count);
}

void WriteAdmission::Refuse(Waiter waiter) {
  refused_counter_.Add();
  RecordAdmission(0);
  const Seconds service_time = kRateWindow * static_cast<double>(waiter.byte_count) /
                               std::max(recent_bytes_, static_cast<double>(budget_bytes_));
  const MonotonicTime now = decay_time_;
  next_retry_time_ = std::min(std::max(next_retry_time_, now + kMinRetryDelay) +
                                  std::chrono::duration_cast<Duration>(service_time),
                              now + kMaxRetryDelay);
  const char* reason = FindExhaustedResource(waiter.byte_count);
  const proto::TabletError error = MakeOverloadedError(
      reason != nullptr ? reason : "too many writes are waiting", next_retry_time_ - now);
  waiter.on_done(&error);
}

}  // namespace nyala::tserver
