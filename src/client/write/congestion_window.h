// The number of unsent bytes that a client may queue for one congested tablet.
#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstdint>
#include <utility>

#include "base/units.h"

namespace nyala::client {

struct AppliedBatch {
  uint64_t byte_count = 0;     // Without deferred rows.
  Duration latency{};          // Of all attempts.
  bool was_contended = false;  // See proto::WriteResponse.
};

// As in BBR, the size is the recent peak throughput times a latency, so one slow batch does not
// shrink it. Larger batches cost less per row, so that latency is the longest that the timeout
// allows. Only in an overload is it lowered, to what keeps the tablet busy at its distance.
//
// With hundreds of clients, one write from each can still take most of the timeout. Each then
// pauses between its writes for the excess, which moves the queue from the server into the clients.
class CongestionWindow {
 public:
  // A write waits for one batch and is in the next, which takes up to twice this part of its
  // timeout.
  static constexpr int kTimeoutDivisor = 4;

  // `timeout` is that of the writes, and `min_latency` that of a batch without a queue.
  CongestionWindow(Duration timeout, Duration min_latency)
      : max_batch_latency_(timeout / kTimeoutDivisor),
        min_latency_(std::min(min_latency, max_batch_latency_)) {}

  // The next write has `timeout`. A window for a shorter one would hold it back for no gain.
  void SetTimeout(Duration timeout) { max_batch_latency_ = timeout / kTimeoutDivisor; }

  // At least 1. One write may exceed it.
  uint64_t GetSizeBytes(bool is_overloaded) const {
    Duration latency = max_batch_latency_;
    if (is_overloaded) latency = std::min(latency, kQueueingDelay + kLatencyGain * min_latency_);
    return 1 + static_cast<uint64_t>(peak_bytes_per_second_ * Seconds(latency).count());
  }

  bool IsPaused(bool has_batch, MonotonicTime now) const {
    return is_contended_ && (has_batch || now < pause_end_time_);
  }

  // Other writers make a batch so slow that a write has no time to wait for one before its own.
  bool is_contended() const { return is_contended_; }

  void RecordQueuedWrite(uint64_t byte_count) { last_write_bytes_ = byte_count; }

  // `pause_factor` scales the pause after this batch.
  void RecordAppliedBatch(const AppliedBatch& batch, double pause_factor, MonotonicTime now) {
    const uint64_t byte_count = batch.byte_count;
    const Duration latency = std::max(batch.latency, Duration(1));
    UpdatePause(batch);
    pause_end_time_ = now + std::chrono::duration_cast<Duration>(pause_ * pause_factor);
    // A window of one write means that the link or the disk has become slower.
    if (GetSizeBytes(/*is_overloaded=*/true) <= last_write_bytes_) {
      min_latency_ = latency;
    }
    min_latency_ = std::min(min_latency_, latency);
    if (backlog_batch_count_ == kBacklogBatchCount) return SampleThroughput(byte_count, now);
    ++backlog_batch_count_;
    peak_bytes_per_second_ = std::max(
        peak_bytes_per_second_, ComputeRate(byte_count, std::max(latency, kMinSampleDuration)));
    sample_start_time_ = now;
  }

 private:
  using Seconds = std::chrono::duration<double>;

  static constexpr int kBacklogBatchCount = 2;  // These hold the rows from before the window.
  static constexpr Duration kQueueingDelay = 350ms;
  static constexpr int kLatencyGain = 2;
  static constexpr Duration kMinSampleDuration = 500ms;
  static constexpr Seconds kPeakDecayDuration = 5s;

  static double ComputeRate(uint64_t byte_count, Seconds duration) {
    return static_cast<double>(byte_count) / duration.count();
  }

  // The first batch may be late for a stall, after which a pause would only extend the outage.
  void UpdatePause(const AppliedBatch& batch) {
    const Duration target_latency = max_batch_latency_ * 3 / 2;
    is_contended_ = batch.was_contended && backlog_batch_count_ > 0 &&
                    batch.latency + pause_ >= (is_contended_ ? max_batch_latency_ : target_latency);
    const Duration excess = batch.latency - target_latency;
    pause_ = is_contended_ ? std::max(pause_ + excess / 2, Duration()) : Duration();
  }

  void SampleThroughput(uint64_t byte_count, MonotonicTime now) {
    sample_bytes_ += byte_count;
    if (now - sample_start_time_ < kMinSampleDuration) return;
    const Seconds duration = now - std::exchange(sample_start_time_, now);
    peak_bytes_per_second_ =
        std::max(peak_bytes_per_second_ * std::exp(-duration / kPeakDecayDuration),
                 ComputeRate(std::exchange(sample_bytes_, 0), duration));
  }

  Duration max_batch_latency_;
  int backlog_batch_count_ = 0;
  uint64_t last_write_bytes_ = 0;
  Duration min_latency_;
  double peak_bytes_per_second_ = 0;
  MonotonicTime sample_start_time_;
  uint64_t sample_bytes_ = 0;
  bool is_contended_ = false;
  Duration pause_{};
  MonotonicTime pause_end_time_;
};

}  // namespace nyala::client
