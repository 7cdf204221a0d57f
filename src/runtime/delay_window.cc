#include "runtime/delay_window.h"

#include <algorithm>
#include <utility>

namespace nyala {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kMinTargetDelay = 1500us;
// The jitter of a long path grows with its length.
constexpr int kRoundTripsPerTargetDelay = 8;
constexpr uint32_t kSamplesPerRound = 4;
// Added in each round, which evens out the windows of the transfers that share a link.
constexpr uint64_t kIncrementBytes = 2 * kKiB;
// A delay that a shrinking window does not reduce for this long is that of a new path.
constexpr Duration kPathChangeTimeout = 10s;

}  // namespace

void DelayWindow::RecordRoundTrip(MonotonicTime send_time, MonotonicTime now) {
  const Duration round_trip = std::max<Duration>(now - send_time, 1us);
  base_round_trip_ = std::min(base_round_trip_, round_trip);
  if (send_time < round_start_time_) return;
  round_min_round_trip_ = std::min(round_min_round_trip_, round_trip);
  if (++round_sample_count_ < kSamplesPerRound && !is_slow_start_) return;
  FinishRound(std::exchange(round_min_round_trip_, Duration::max()), now);
  round_start_time_ = now;
  round_sample_count_ = 0;
  was_blocked_ = false;
}

void DelayWindow::FinishRound(Duration round_trip, MonotonicTime now) {
  const Duration target_delay =
      std::max(kMinTargetDelay, base_round_trip_ / kRoundTripsPerTargetDelay);
  const Duration delay = round_trip - base_round_trip_;
  if (delay <= 2 * target_delay) {
    excess_start_time_.reset();
  } else if (!excess_start_time_ || now - round_start_time_ > kPathChangeTimeout / 2) {
    excess_start_time_ = now;
  } else if (now - *excess_start_time_ > kPathChangeTimeout) {
    base_round_trip_ = round_trip;
  }

  if (delay > target_delay / 2) is_slow_start_ = false;
  // Half of the change that would bring the delay to the target.
  const double ratio = (1 + Seconds(base_round_trip_ + target_delay) / round_trip) / 2;
  const double factor = is_slow_start_ ? 2 : std::min(ratio, 2.0);
  const uint64_t byte_count =
      static_cast<uint64_t>(static_cast<double>(byte_count_) * factor) + kIncrementBytes;
  if (was_blocked_ || byte_count < byte_count_) {
    byte_count_ = std::max(std::min(byte_count, max_bytes_), kMinBytes);
  }
}

}  // namespace nyala
