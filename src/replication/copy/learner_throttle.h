// Slows the writes of a tablet whose learner does not gain on them. See journal/large-tablets.md.
#pragma once

#include <algorithm>
#include <optional>

#include "base/ids.h"
#include "base/units.h"

namespace nyala::replication {

// The voters commit without the learner, so nothing else would make a writer wait for it. The
// arguments describe one round of catch-up.
class LearnerThrottle {
 public:
  // Returns the index up to which the leader may append, or nullopt if there is no limit.
  std::optional<LogIndex> RecordRound(LogIndex sent_index, LogIndex last_index, MonotonicTime now) {
    if (IsExpired(now)) *this = {};
    last_round_time_ = now;
    if (!start_) start_ = {sent_index, last_index, now};
    if (!is_active_ && now - start_->time >= kObservationPeriod) {
      is_active_ = last_index > GetMaxIndex(sent_index);
      start_ = {sent_index, last_index, now};
    }
    return is_active_ ? std::optional(GetMaxIndex(sent_index)) : std::nullopt;
  }

  bool IsExpired(MonotonicTime now) const { return now - last_round_time_ > kObservationPeriod; }

 private:
  static constexpr Duration kObservationPeriod = 3s;

  struct Round {
    LogIndex sent_index;
    LogIndex last_index;
    MonotonicTime time;
  };

  // Two new entries for every three that the learner was sent.
  LogIndex GetMaxIndex(LogIndex sent_index) const {
    return start_->last_index +
           (std::max(sent_index, start_->sent_index) - start_->sent_index) * 2 / 3;
  }

  std::optional<Round> start_;
  MonotonicTime last_round_time_;
  bool is_active_ = false;
};

}  // namespace nyala::replication
