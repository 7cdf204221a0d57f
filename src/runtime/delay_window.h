// The number of bytes that a background transfer may have in flight. See journal/scheduler.md.
#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"

namespace nyala {

// Like LEDBAT (RFC 6817), it grows until round trips take a small, fixed delay longer than the
// shortest one. So it fills a path of any speed, and shrinks when other traffic starts to queue.
class DelayWindow {
 public:
  static constexpr uint64_t kMinBytes = 8 * kKiB;

  explicit DelayWindow(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  uint64_t byte_count() const { return byte_count_; }

  // The window grows only while it holds bytes back.
  void RecordBlockedSend() { was_blocked_ = true; }

  // Bytes that were sent at `send_time` have been acknowledged.
  void RecordRoundTrip(MonotonicTime send_time, MonotonicTime now);

 private:
  void FinishRound(Duration round_trip, MonotonicTime now);

  const uint64_t max_bytes_;
  uint64_t byte_count_ = 64 * kKiB;
  bool is_slow_start_ = true;
  Duration base_round_trip_ = Duration::max();

  // A round has several samples, all of bytes that were sent after the window last changed. Its
  // shortest one shows the standing queue, without the jitter.
  MonotonicTime round_start_time_;
  Duration round_min_round_trip_ = Duration::max();
  uint32_t round_sample_count_ = 0;
  bool was_blocked_ = false;

  // Since when every round has been far above the target.
  std::optional<MonotonicTime> excess_start_time_;
};

}  // namespace nyala
