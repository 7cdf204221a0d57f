// Slows the writes of a tablet whose learner does not gain on them. See
// journal/decisions/large-tablets.md.
#pragma once

#include <algorithm>
#include <optional>

#include "base/ids.h"
#include "base/units.h"

namespace nyala::replication {

// The voters commit without the learner, so nothing else would make a writer wait for it.
class LearnerThrottle {
 public:
  // After a round of catch-up, returns the index up to which the leader may append, or nullopt if
  // there is no limit.
  std::optional<LogIndex> RecordRound(LogIndex sent_index, LogIndex last_index, MonotonicTime now) {
    if (IsExpired(now)) *this = {};
    last_round_time_ = now;
    if (!start_) start_ = {sent_index, last_index, now};
    if (!is_active_ && now - start_->time >= kObservationPeriod) {
      is_active_ = last_index > GetMaxIndex(sent_index, kToleratedShare);
      start_ = {sent_index, last_index, now};
    }
    return is_active_ ? std::optional(GetMaxIndex(sent_index, kThrottledShare)) : std::nullopt;
  }

  // The progress of a repeated copy allows `entry_count` more entries. Returns the index up to
  // which the leader may append.
  LogIndex RecordCopyProgress(double entry_count, LogIndex last_index, MonotonicTime now) {
    if (IsExpired(now) || start_) *this = {};
    last_round_time_ = now;
    if (copy_start_index_ == 0) copy_start_index_ = last_index;
    allowed_entry_count_ += entry_count;
    return copy_start_index_ + static_cast<LogIndex>(allowed_entry_count_) + 1;
  }

  bool IsExpired(MonotonicTime now) const { return now - last_round_time_ > kObservationPeriod; }

 private:
  static constexpr Duration kObservationPeriod = 3s;
  // New entries for each one that the learner is sent.
  static constexpr double kToleratedShare = 2.0 / 3;
  static constexpr double kThrottledShare = 1.0 / 3;

  struct Round {
    LogIndex sent_index;
    LogIndex last_index;
    MonotonicTime time;
  };

  LogIndex GetMaxIndex(LogIndex sent_index, double share) const {
    const LogIndex sent_count = std::max(sent_index, start_->sent_index) - start_->sent_index;
    return start_->last_index + static_cast<LogIndex>(share * static_cast<double>(sent_count));
  }

  std::optional<Round> start_;
  MonotonicTime last_round_time_;
  bool is_active_ = false;
  LogIndex copy_start_index_ = 0;
  double allowed_entry_count_ = 0;
};

}  // namespace nyala::replication
