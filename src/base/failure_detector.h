// Decides when the silence of one remote process is a failure. It does no I/O and reads no clock.
// See journal/decisions/adaptive-failure-detection.md.
#pragma once

#include <optional>

#include "base/units.h"

namespace nyala {

struct FailureDetectorOptions {
  Duration min_timeout = 30ms;
  Duration max_timeout = 1500ms;
};

// The owner says when a message is due, and when one arrives. The time between the two is a delay.
// The timeout is twice the longest recent delay, so it rises before a slow peer is suspected.
//
// One delay at most doubles the timeout, and one above `max_timeout` is an outage that changes
// nothing. Delays are forgotten within seconds, but kept longer each time that proves too early.
class FailureDetector {
 public:
  explicit FailureDetector(FailureDetectorOptions options = {}) : options_(options) {}

  // A message should arrive at `due_time`. An earlier expectation stays in effect.
  void ExpectMessage(MonotonicTime due_time);

  // The same for the reply to a request that was sent at `send_time`.
  void ExpectReply(MonotonicTime send_time) { ExpectMessage(send_time + min_round_trip_time_); }

  // Any sign of life. Ends the expectation, and records its delay.
  void OnMessageReceived(MonotonicTime now);

  // Ends the expectation without a delay.
  void CancelExpectation() { due_time_.reset(); }

  // This process did not run for `pause`, up to `now`, and its peer may not have either.
  void DiscountLocalPause(Duration pause, MonotonicTime now);

  void RecordRoundTrip(Duration round_trip_time, MonotonicTime now);

  std::optional<MonotonicTime> due_time() const { return due_time_; }

  // When the peer becomes suspect, or MonotonicTime::max() if no message is expected. It leaves one
  // round trip beyond the timeout, for the retransmission of a lost packet.
  MonotonicTime GetDeadline() const;

  Duration GetTimeout() const;
  Duration GetPeakDelay() const;

  // Both are zero before the first RecordRoundTrip(). The mean covers about the last 16 round trips
  // or the last second, whichever is shorter.
  Duration min_round_trip_time() const { return min_round_trip_time_; }
  Duration mean_round_trip_time() const { return mean_round_trip_time_; }

 private:
  static constexpr Duration kMinWindow = 2s;

  void AdvanceWindow(MonotonicTime now);
  void RecordDelay(Duration delay, MonotonicTime now);

  FailureDetectorOptions options_;
  std::optional<MonotonicTime> due_time_;

  // The peak covers the current window and the previous one.
  Duration window_ = kMinWindow;
  MonotonicTime window_start_time_;
  Duration peak_delay_{};
  Duration previous_peak_delay_{};
  std::optional<MonotonicTime> last_false_suspicion_time_;

  Duration min_round_trip_time_{};
  MonotonicTime min_round_trip_expiry_time_;
  Duration mean_round_trip_time_{};
  std::optional<MonotonicTime> last_round_trip_sample_time_;
};

}  // namespace nyala
