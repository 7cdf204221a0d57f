#include "base/failure_detector.h"

#include <algorithm>

namespace nyala {
namespace {

constexpr int kTimeoutPerPeakDelay = 2;
constexpr int kWindowGrowthFactor = 4;
constexpr Duration kMaxWindow = 128s;
// After this long without a false suspicion, the window shrinks again.
constexpr Duration kFalseSuspicionLifetime = 5min;
constexpr Duration kMinRoundTripLifetime = 10s;
constexpr double kMinRoundTripWeight = 1.0 / 16;
constexpr std::chrono::duration<double> kMeanRoundTripPeriod = 1s;

}  // namespace

void FailureDetector::ExpectMessage(MonotonicTime due_time) {
  due_time_ = std::min(due_time_.value_or(due_time), due_time);
}

void FailureDetector::OnMessageReceived(MonotonicTime now) {
  if (now >= window_start_time_ + window_) AdvanceWindow(now);
  if (due_time_ && now > *due_time_) RecordDelay(now - *due_time_, now);
  due_time_.reset();
}

void FailureDetector::AdvanceWindow(MonotonicTime now) {
  previous_peak_delay_ = now < window_start_time_ + 2 * window_ ? peak_delay_ : Duration();
  peak_delay_ = {};
  window_start_time_ = now;
  if (last_false_suspicion_time_ && now - *last_false_suspicion_time_ > kFalseSuspicionLifetime) {
    last_false_suspicion_time_.reset();
  }
  if (!last_false_suspicion_time_) window_ = std::max(window_ / kWindowGrowthFactor, kMinWindow);
}

void FailureDetector::RecordDelay(Duration delay, MonotonicTime now) {
  if (delay > options_.max_timeout) return;
  const Duration timeout = GetTimeout();
  peak_delay_ = std::max(peak_delay_, std::min(delay, timeout));
  if (delay <= timeout + min_round_trip_time_) return;
  // False suspicions within one window are one episode, which a longer window would not prevent.
  if (last_false_suspicion_time_ && now - *last_false_suspicion_time_ > window_) {
    window_ = std::min(window_ * kWindowGrowthFactor, kMaxWindow);
  }
  last_false_suspicion_time_ = now;
}

void FailureDetector::DiscountLocalPause(Duration pause, MonotonicTime now) {
  if (due_time_ && *due_time_ < now) due_time_ = std::min(*due_time_ + pause, now);
}

void FailureDetector::RecordRoundTrip(Duration round_trip_time, MonotonicTime now) {
  // A sample that spans an outage must not dominate the mean, but a link may be this long.
  round_trip_time = std::clamp(round_trip_time, Duration(),
                               std::max(options_.max_timeout, 2 * min_round_trip_time_));
  const double weight =
      last_round_trip_sample_time_
          ? std::clamp((now - *last_round_trip_sample_time_) / kMeanRoundTripPeriod,
                       kMinRoundTripWeight, 1.0)
          : 1.0;
  mean_round_trip_time_ +=
      std::chrono::duration_cast<Duration>((round_trip_time - mean_round_trip_time_) * weight);
  if (!last_round_trip_sample_time_) min_round_trip_time_ = round_trip_time;
  last_round_trip_sample_time_ = now;
  if (round_trip_time <= min_round_trip_time_ || now >= min_round_trip_expiry_time_) {
    // The sample that replaces an expired minimum may be an outlier.
    min_round_trip_time_ = std::min(round_trip_time, min_round_trip_time_ + GetTimeout());
    min_round_trip_expiry_time_ = now + kMinRoundTripLifetime;
  }
}

MonotonicTime FailureDetector::GetDeadline() const {
  return due_time_ ? *due_time_ + GetTimeout() + min_round_trip_time_ : MonotonicTime::max();
}

Duration FailureDetector::GetTimeout() const {
  return std::max(options_.min_timeout,
                  std::min(kTimeoutPerPeakDelay * GetPeakDelay(), options_.max_timeout));
}

Duration FailureDetector::GetPeakDelay() const {
  return std::max(peak_delay_, previous_peak_delay_);
}

}  // namespace nyala
