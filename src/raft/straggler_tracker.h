// Decides, for all groups of a server, when waiting for the voter beyond a majority has become
// slower than asking witnesses. It affects only latency. See docs/witnesses.md.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "absl/container/flat_hash_map.h"
#include "base/ids.h"
#include "base/units.h"

namespace nyala::raft {

class StragglerTracker {
 public:
  struct ExpiredWait {
    TabletId tablet_id;
    uint64_t wait_id = 0;
  };

  // Groups do not wait for an overdue server, which may be this one.
  bool IsOverdue(ServerId server_id) const {
    return !overdue_servers_.empty() && overdue_servers_.contains(server_id);
  }
  void MarkOverdue(ServerId server_id) { overdue_servers_[server_id] = {}; }

  // The server has answered before the witnesses. Several such answers in a row end IsOverdue().
  void RecordTimelyAnswer(ServerId server_id, MonotonicTime now);

  // A group has a majority, and waits for one more voter. Returns a wait ID, which is never zero.
  uint64_t BeginWait(TabletId tablet_id, MonotonicTime now);
  void EndWait(uint64_t wait_id, MonotonicTime now);

  // When the oldest wait expires, if there is one.
  std::optional<MonotonicTime> GetDeadline() const;
  std::optional<ExpiredWait> TakeExpiredWait(MonotonicTime now);

  // A multiple of the recent waits' mean duration, within fixed bounds.
  Duration GetTimeout() const;

 private:
  struct Wait {
    MonotonicTime start_time;
    TabletId tablet_id;
    bool has_ended = false;
  };

  struct TimelyAnswers {
    uint32_t count = 0;
    MonotonicTime next_sample_time;
  };

  std::deque<Wait> waits_;  // The first one has not ended.
  uint64_t first_wait_id_ = 1;
  Duration mean_duration_{};
  MonotonicTime next_sample_time_;
  absl::flat_hash_map<ServerId, TimelyAnswers> overdue_servers_;
};

}  // namespace nyala::raft
