// Sends fewer, fuller frames while small frames queue on their way. See
// journal/decisions/frame-pacing.md.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace nyala::replication {

// Measures how much longer a peer's frames take than its fastest recent one, without synchronized
// clocks. The distance to the peer does not count, and a step of its clock counts for two windows.
class QueueingDelayEstimator {
 public:
  // `clock_offset` is the frame's send time by the peer's clock, minus `now`.
  Duration MeasureDelay(Duration clock_offset, MonotonicTime now) {
    if (now >= window_end_time_) {
      previous_max_offset_ = now < window_end_time_ + kWindow ? max_offset_ : clock_offset;
      max_offset_ = clock_offset;
      window_end_time_ = now + kWindow;
    }
    max_offset_ = std::max(max_offset_, clock_offset);
    return std::max(max_offset_, previous_max_offset_) - clock_offset;
  }

 private:
  static constexpr Duration kWindow = 3s;

  MonotonicTime window_end_time_ = MonotonicTime::min();
  Duration max_offset_{};
  Duration previous_max_offset_{};
};

// Keeps moving averages over the frames from all peers.
class FramePacer {
 public:
  static constexpr Duration kMaxInterval = 20ms;

  void RecordFrame(Duration queueing_delay, size_t byte_count) {
    // With this bound, the late frames of a minority of the peers barely move the mean.
    const Duration max_delay = std::min(2 * mean_delay_ + kMinMeanDelay, kMaxSampleDelay);
    mean_delay_ += (std::min(queueing_delay, max_delay) - mean_delay_) / kFrameCount;
    mean_byte_count_ += (static_cast<double>(byte_count) - mean_byte_count_) / kFrameCount;
  }

  // The least time between two rounds of frames. It is zero unless frames queue, and are so small
  // that their number is the cost.
  Duration GetInterval() const {
    if (mean_delay_ < kMinMeanDelay || mean_byte_count_ > kMaxMeanByteCount) return {};
    return std::min((mean_delay_ - kMinMeanDelay / 2) * kIntervalPerDelay, kMaxInterval);
  }

 private:
  static constexpr int64_t kFrameCount = 1024;  // The time constant of the averages.
  static constexpr Duration kMaxSampleDelay = 50ms;
  static constexpr Duration kMinMeanDelay = 1ms;
  static constexpr int64_t kIntervalPerDelay = 8;
  static constexpr double kMaxMeanByteCount = 2048;

  Duration mean_delay_{};
  double mean_byte_count_ = 0;
};

}  // namespace nyala::replication
