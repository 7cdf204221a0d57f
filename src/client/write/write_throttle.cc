#include "client/write/write_throttle.h"

#include <algorithm>

#include "absl/strings/str_cat.h"

namespace nyala::client {
namespace {

constexpr Duration kCheckInterval = 20ms;
constexpr int kCongestionTimeoutDivisor = 8;
constexpr Duration kMinCongestionDelay = 50ms;
// A tablet that has delayed no write for this long is no longer congested.
constexpr Duration kCongestionLifetime = 10s;
// A congested tablet keeps its limit through a failover of this length.
constexpr Duration kMaxFailoverDuration = 1s;
// A shorter queue drains by itself.
constexpr Duration kMinRejectedQueueDelay = 400ms;
// These writes survive a round of rejections, so that the tablets do not run out of rows.
constexpr Duration kMaxOverloadedDelay = 100ms;
// One of many clients gets few writes in that time, too few to share a batch.
constexpr Duration kMaxContendedDelay = 500ms;

Duration ComputeCongestionDelay(const WriteOperation& operation) {
  return std::max(operation.timeout / kCongestionTimeoutDivisor, kMinCongestionDelay);
}

// A Writer slows its caller instead.
bool IsRejectable(const WriteOperation& operation) {
  return !operation.is_finished() && !operation.on_stalled;
}

template <typename Visitor>
void VisitValidRows(const WriteOperation& operation, Visitor visit_row) {
  for (uint32_t row_index = 0; row_index < operation.row_count(); ++row_index) {
    if (!operation.bound_rows().GetRow(row_index).empty()) visit_row(row_index);
  }
}

}  // namespace

void WriteThrottle::SubmitOperation(const WriteOperationRef& operation) {
  const MonotonicTime now = services_.context.scheduler().GetTime();
  CheckQueues(now);
  if (congested_tablets_.empty() && delayed_writes_.empty()) return StartOperation(operation, now);
  DelayedWrite write = MeasureWrite(operation, now);
  const auto is_congested = [&](const auto& part) {
    return congested_tablets_.contains(part.first);
  };
  if (std::ranges::none_of(write.bytes_by_tablet, is_congested) &&
      !SharesKeyWithDelayedWrite(*operation)) {
    return StartOperation(operation, now);
  }
  operation->is_throttled = true;
  delayed_writes_.push_back(std::move(write));
  ProcessDelayedWrites();
  if (operation->is_throttled)
    services_.context.runtime().metrics.CountEvent("writes_delayed_total");
}

// Fewer rows would not help a tablet that is unavailable, and its writes must not delay others.
void WriteThrottle::CheckQueues(MonotonicTime now) {
  if (now < next_check_time_) return;
  next_check_time_ = now + kCheckInterval;
  absl::erase_if(congested_tablets_, [&](const auto& entry) {
    return now - entry.second.last_full_time > kCongestionLifetime;
  });
  max_batch_latency_ = {};
  has_contended_tablet_ = false;
  for (auto& [tablet_id, tablet] : congested_tablets_) {
    // The rows of a write that was measured before a split or a drop went to other queues.
    if (!queues_.contains(tablet_id)) {
      tablet.unsent_bytes = 0;
      tablet.batch_bytes = 0;
    }
    max_batch_latency_ = std::max(max_batch_latency_, tablet.last_batch_latency);
    has_contended_tablet_ |= tablet.window.is_contended();
  }
  for (const auto& [tablet_id, queue] : queues_) {
    const WriteOperation* operation = queue->FindFirstAwaitedOperation();
    if (queue->IsUnavailable()) {
      if (now - queue->last_progress_time() > kMaxFailoverDuration)
        congested_tablets_.erase(tablet_id);
    } else if (operation != nullptr &&
               now - operation->routing_time > ComputeCongestionDelay(*operation)) {
      congested_tablets_.try_emplace(
          tablet_id,
          CongestedTablet{CongestionWindow(operation->timeout, min_batch_latency_), now});
    }
    UpdateUnsentBytes(*queue);
    if (tablet_id == blocking_tablet_id_ && !delayed_writes_.empty()) {
      delay_cause_ =
          absl::StrCat("the earlier writes of this client exceed the table's throughput; ",
                       queue->DescribeDelay());
    }
  }
}

WriteThrottle::DelayedWrite WriteThrottle::MeasureWrite(const WriteOperationRef& operation,
                                                        MonotonicTime now) {
  const EncodedRows& rows = operation->bound_rows();
  absl::flat_hash_map<TabletId, uint64_t> byte_counts;
  VisitValidRows(*operation, [&](uint32_t row_index) {
    if (const TabletRef* tablet = owner_.FindTablet(rows, row_index)) {
      byte_counts[(*tablet)->id] += rows.GetRow(row_index).size();
    }
  });
  DelayedWrite write{operation, now, {byte_counts.begin(), byte_counts.end()}};
  std::ranges::sort(write.bytes_by_tablet);
  return write;
}

bool WriteThrottle::SharesKeyWithDelayedWrite(const WriteOperation& operation) {
  if (delayed_writes_.empty()) return false;
  const auto get_order = [](const DelayedWrite& write) { return write.operation->order; };
  const uint64_t first_order = get_order(delayed_writes_.front());
  if (last_order_by_key_hash_.size() > max_key_count_) {
    absl::erase_if(last_order_by_key_hash_,
                   [&](const auto& entry) { return entry.second < first_order; });
    max_key_count_ = 2 * last_order_by_key_hash_.size();
  }
  for (auto write = std::ranges::upper_bound(delayed_writes_, indexed_order_, {}, get_order);
       write != delayed_writes_.end(); ++write) {
    const WriteOperation& delayed = *write->operation;
    indexed_order_ = delayed.order;
    if (delayed.is_finished()) continue;
    VisitValidRows(delayed, [&](uint32_t row_index) {
      last_order_by_key_hash_[delayed.HashKey(row_index)] = delayed.order;
    });
  }
  bool shares_key = false;
  VisitValidRows(operation, [&](uint32_t row_index) {
    const auto entry = last_order_by_key_hash_.find(operation.HashKey(row_index));
    shares_key |= entry != last_order_by_key_hash_.end() && entry->second >= first_order;
  });
  return shares_key;
}

void WriteThrottle::RecordAppliedBatch(TabletId tablet_id, const AppliedBatch& batch) {
  min_batch_latency_ = std::min(min_batch_latency_, batch.latency);
  const auto entry = congested_tablets_.find(tablet_id);
  if (entry == congested_tablets_.end()) return;
  const MonotonicTime now = services_.context.scheduler().GetTime();
  entry->second.last_batch_latency = batch.latency;
  entry->second.window.RecordAppliedBatch(batch, overload_.IsOverloaded(now), pause_factor_, now);
  entry->second.batch_bytes = 0;
}

void WriteThrottle::UpdateUnsentBytes(const TabletWriteQueue& queue) {
  const auto entry = congested_tablets_.find(queue.tablet().id);
  if (entry == congested_tablets_.end()) return;
  entry->second.unsent_bytes = queue.CountUnsentBytes();
  entry->second.batch_bytes = queue.GetBatchBytes();
}

void WriteThrottle::ProcessDelayedWrites() {
  if (delayed_writes_.empty()) return;
  const MonotonicTime now = services_.context.scheduler().GetTime();
  const size_t pending_count = services_.tracker.waiter_count();
  const std::optional<MonotonicTime> max_arrival_time =
      overload_.RecordPendingCount(pending_count, now);
  if (max_arrival_time && !overload_.HasDrained(pending_count) &&
      now - delayed_writes_.front().arrival_time >= kMinRejectedQueueDelay) {
    RejectDelayedWrites(*max_arrival_time, now);
  }
  for (; !delayed_writes_.empty(); delayed_writes_.pop_front()) {
    const DelayedWrite& write = delayed_writes_.front();
    if (IsLate(write, now)) {
      overload_.StartOverload(write.operation->timeout, now);
      RejectDelayedWrites(now, now);
    }
    if (write.operation->is_finished()) continue;
    if (!HasCapacity(write, now)) {
      // One of many clients also waits below the capacity, to merge its writes.
      if (!has_contended_tablet_) overload_.RecordDelay(now);
      return ScheduleCheck(now);
    }
    for (const auto& [tablet_id, byte_count] : write.bytes_by_tablet) {
      const auto entry = congested_tablets_.find(tablet_id);
      if (entry == congested_tablets_.end()) continue;
      entry->second.unsent_bytes += byte_count;
      entry->second.window.RecordQueuedWrite(byte_count);
    }
    pause_factor_ = services_.context.runtime().random.AddJitter(1s) / 1.0s;
    StartOperation(write.operation, now);
  }
  last_order_by_key_hash_.clear();
}

bool WriteThrottle::HasCapacity(const DelayedWrite& write, MonotonicTime now) {
  bool has_capacity = true;
  for (const auto& [tablet_id, byte_count] : write.bytes_by_tablet) {
    const auto entry = congested_tablets_.find(tablet_id);
    if (entry == congested_tablets_.end()) continue;
    CongestedTablet& tablet = entry->second;
    tablet.window.SetTimeout(write.operation->timeout);
    if (tablet.window.HasCapacity(tablet.unsent_bytes, tablet.batch_bytes,
                                  overload_.IsOverloaded(now), now)) {
      continue;
    }
    tablet.last_full_time = now;
    blocking_tablet_id_ = tablet_id;
    has_capacity = false;
  }
  return has_capacity;
}

// A write waits for one batch, and is in the next.
bool WriteThrottle::IsLate(const DelayedWrite& write, MonotonicTime now) const {
  const Duration timeout = write.operation->timeout;
  const Duration batch_latency =
      std::min(max_batch_latency_ + kCheckInterval, timeout / CongestionWindow::kTimeoutDivisor);
  Duration max_delay = timeout - 2 * batch_latency;
  // Among many writers, the latency of a batch varies widely.
  if (has_contended_tablet_ && overload_.IsOverloaded(now)) max_delay /= 2;
  return IsRejectable(*write.operation) && now - write.arrival_time > max_delay;
}

void WriteThrottle::RejectDelayedWrites(MonotonicTime max_arrival_time, MonotonicTime now) {
  const Duration max_delay = has_contended_tablet_ ? kMaxContendedDelay : kMaxOverloadedDelay;
  const size_t pending_count = services_.tracker.waiter_count();
  size_t rejected_count = 0;
  for (const DelayedWrite& write : delayed_writes_) {
    if (write.arrival_time > max_arrival_time) break;
    const WriteOperationRef& operation = write.operation;
    if (!IsRejectable(*operation) || !overload_.CoversTimeout(operation->timeout) ||
        (now - write.arrival_time <= max_delay && !IsLate(write, now))) {
      continue;
    }
    ++rejected_count;
    services_.context.runtime().metrics.CountEvent("writes_rejected_for_overload_total");
    services_.tracker.FinishWithError(
        operation, WriteOutcome::kNotApplied,
        absl::UnavailableError(
            absl::StrCat("the write is rejected, and is not applied: ", delay_cause_)));
  }
  if (rejected_count > 0) overload_.RecordRejections(pending_count, rejected_count, now);
}

void WriteThrottle::StartOperation(const WriteOperationRef& operation, MonotonicTime now) {
  operation->is_throttled = false;
  operation->routing_time = now;
  owner_.RouteOperation(operation);
}

void WriteThrottle::ScheduleCheck(MonotonicTime now) {
  if (std::exchange(is_check_scheduled_, true)) return;
  services_.context.scheduler().ScheduleTimer(now + kCheckInterval, [this] {
    is_check_scheduled_ = false;
    CheckQueues(services_.context.scheduler().GetTime());
    ProcessDelayedWrites();
  });
}

}  // namespace nyala::client
