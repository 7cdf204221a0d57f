#include "client/write/congestion_window.h"

#include <algorithm>
#include <chrono>
#include <cmath>

namespace nyala::client {
namespace {

using Seconds = std::chrono::duration<double>;

// The target latency in an overload is this plus kLatencyGain minimum latencies. With less, the
// short stalls of one server leave the others idle. With more, the queues outlast the overload.
constexpr Duration kQueueingDelay = 600ms;
constexpr int kLatencyGain = 2;
// A client that has started in an overload has never seen a batch without a queue.
constexpr Duration kMaxContendedMinLatency = 100ms;
// Larger batches cost less per row, so the target is this part of the timeout until an overload.
constexpr int kTargetTimeoutDivisor = 8;
constexpr int kMaxGrowthFactor = 2;  // For each batch.
// The weight of a slow batch in the throughput.
constexpr double kSlowBatchWeight = 0.15;
constexpr double kContendedSlowBatchWeight = 0.5;
// In an overload, so many waiting writes share a batch to a contended tablet, whatever the window.
constexpr uint64_t kMinMergedWriteCount = 4;
// Bounds the pause beside clients that keep the latency above this one's target.
constexpr int kPauseDecayDivisor = 32;

Duration ToDuration(Seconds seconds) { return std::chrono::duration_cast<Duration>(seconds); }

}  // namespace

CongestionWindow::CongestionWindow(Duration timeout, Duration min_latency)
    : timeout_(timeout), min_latency_(std::min(min_latency, timeout / kTimeoutDivisor)) {}

Duration CongestionWindow::GetTargetLatency(bool is_overloaded) const {
  const Duration min_latency =
      is_contended_ ? std::min(min_latency_, kMaxContendedMinLatency) : min_latency_;
  Duration latency = kQueueingDelay + kLatencyGain * min_latency;
  if (!is_overloaded) latency = std::max(latency, timeout_ / kTargetTimeoutDivisor);
  return std::min(latency, timeout_ / kTimeoutDivisor);
}

uint64_t CongestionWindow::GetSizeBytes(bool is_overloaded) const {
  const Seconds latency = GetTargetLatency(is_overloaded);
  return 1 + static_cast<uint64_t>(bytes_per_second_ * latency.count());
}

bool CongestionWindow::HasCapacity(uint64_t unsent_bytes, uint64_t batch_bytes, bool is_overloaded,
                                   MonotonicTime now) const {
  const uint64_t size = GetSizeBytes(is_overloaded);
  if (!is_contended_) return unsent_bytes < size;
  if (batch_bytes > 0) {
    return pause_ == Duration::zero() && unsent_bytes + std::max(batch_bytes, size) < 2 * size;
  }
  // Half a write is left out, since their sizes vary.
  const uint64_t merged_bytes = last_write_bytes_ * kMinMergedWriteCount - last_write_bytes_ / 2;
  return now >= pause_end_time_ && unsent_bytes < std::max(size, is_overloaded ? merged_bytes : 0);
}

void CongestionWindow::RecordAppliedBatch(const AppliedBatch& batch, bool is_overloaded,
                                          double pause_factor, MonotonicTime now) {
  is_contended_ = batch.was_contended;
  min_latency_ = std::min(min_latency_, batch.latency);
  UpdatePause(batch, is_overloaded);
  pause_end_time_ = now + ToDuration(pause_ * pause_factor);
  UpdateThroughput(batch, is_overloaded);
  // Without contention, a window of one write means that the link or the disk has become slower.
  if (!is_contended_ && GetSizeBytes(is_overloaded) <= last_write_bytes_) {
    min_latency_ = batch.latency;
  }
}

void CongestionWindow::UpdateThroughput(const AppliedBatch& batch, bool is_overloaded) {
  const Seconds duration = std::max(
      {batch.latency, GetTargetLatency(/*is_overloaded=*/true) / kMaxGrowthFactor, Duration(1)});
  const double sample = static_cast<double>(batch.byte_count) / duration.count();
  if (sample > bytes_per_second_) {
    bytes_per_second_ = sample;
  } else if (batch.latency > GetTargetLatency(is_overloaded)) {
    bytes_per_second_ = std::lerp(bytes_per_second_, sample,
                                  is_contended_ ? kContendedSlowBatchWeight : kSlowBatchWeight);
  }
}

void CongestionWindow::UpdatePause(const AppliedBatch& batch, bool is_overloaded) {
  // The first batch may be late for a stall, after which a pause would only extend the outage.
  const bool is_first_batch = bytes_per_second_ == 0;
  const bool can_shrink = pause_ == Duration::zero() &&
                          batch.byte_count >= (kMinMergedWriteCount + 1) * last_write_bytes_;
  if (!is_contended_ || is_first_batch || can_shrink) {
    pause_ = {};
    return;
  }
  const Duration max_latency =
      (is_overloaded ? GetTargetLatency(is_overloaded) : timeout_ / kTimeoutDivisor) * 3 / 2;
  pause_ = std::max(pause_ - pause_ / kPauseDecayDivisor + (batch.latency - max_latency) / 2,
                    Duration::zero());
  if (batch.latency < max_latency) {
    pause_ = ToDuration(pause_ * (Seconds(batch.latency) / max_latency));
  }
}

}  // namespace nyala::client
