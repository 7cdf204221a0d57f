#include "storage/history_retention.h"

#include <algorithm>

namespace nyala::storage {
namespace {

Timestamp SubtractRetention(Timestamp time, Duration retention) {
  return time - std::min<Timestamp>(time, retention.count());
}

}  // namespace

Timestamp HistoryRetention::ComputeExpiryTimestamp(Times times) const {
  const Timestamp known_time =
      may_lag_ ? std::min(times.server_timestamp, times.last_timestamp) : times.server_timestamp;
  return std::max(SubtractRetention(known_time, duration_), confirmed_expiry_timestamp_);
}

Timestamp HistoryRetention::ComputeFloor(Times times, Timestamp oldest_pin) const {
  // No version ends after `last_timestamp`, so a higher floor would only refuse scans.
  return std::max(floor_,
                  std::min({ComputeExpiryTimestamp(times), times.last_timestamp, oldest_pin}));
}

bool HistoryRetention::NeedsConfirmation(Times times, const SegmentSet& segments,
                                         bool may_have_superseded_rows) const {
  const Timestamp known_timestamp = std::max(ComputeExpiryTimestamp(times), floor_);
  if (is_confirmation_requested_ && known_timestamp < times.last_timestamp) return true;
  const Timestamp expected_timestamp = SubtractRetention(times.server_timestamp, duration_);
  const auto would_expire = [&](Timestamp end) {
    return end > known_timestamp && end <= expected_timestamp;
  };
  return (may_have_superseded_rows && would_expire(times.last_timestamp)) ||
         std::ranges::any_of(segments.history, [&](const SegmentRef& segment) {
           return would_expire(segment->summary.max_timestamp);
         });
}

void HistoryRetention::ConfirmDuration(Duration duration, Timestamp time) {
  is_confirmation_requested_ = false;
  confirmed_expiry_timestamp_ =
      std::max(confirmed_expiry_timestamp_, SubtractRetention(time, duration));
}

}  // namespace nyala::storage
