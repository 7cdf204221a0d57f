// Decides, for all groups of a server, when to stop waiting for the voter beyond a majority and to
// ask witnesses instead. It affects only latency. See docs/witnesses.md.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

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

  // Applies to the open waits too. It is clamped to fixed bounds. `round_interval` is that of the
  // server's write rounds, if it has them. It is added, and witnesses are then asked sparingly.
  void SetTimeout(Duration timeout, Duration round_interval = {});

  // `is_degraded` says whether a server's answers are known to be late.
  void SetDegradationCheck(std::function<bool(ServerId)> is_degraded) {
    is_degraded_ = std::move(is_degraded);
  }
  bool IsDegraded(ServerId server_id) const { return is_degraded_ && is_degraded_(server_id); }

  // The server, which may be this one, has recently missed the timeout. A degraded server is
  // overdue whatever it answers.
  bool IsOverdue(ServerId server_id) const {
    return (!marks_.empty() && marks_.contains(server_id)) || IsDegraded(server_id);
  }
  void MarkOverdue(ServerId server_id, MonotonicTime now) { marks_[server_id] = {now}; }

  // Whether groups wait for the server: it is not overdue or, with write rounds, has answered in
  // time since it last missed the timeout. See journal/decisions/witness-calls.md.
  bool IsAwaited(ServerId server_id) const;

  // The server has answered within the timeout. That ends IsOverdue() if it has missed none for
  // several timeouts.
  void RecordTimelyAnswer(ServerId server_id, MonotonicTime now);

  // A group has a majority, and expects one more voter. Returns a wait ID, which is never zero.
  uint64_t BeginWait(TabletId tablet_id, MonotonicTime now);
  void EndWait(uint64_t wait_id);
  std::vector<TabletId> ListWaitingTablets() const;

  // When the oldest wait expires, if there is one.
  std::optional<MonotonicTime> GetDeadline() const;
  std::optional<ExpiredWait> TakeExpiredWait(MonotonicTime now);

 private:
  static constexpr Duration kMinTimeout = 5ms;

  struct Wait {
    MonotonicTime start_time;
    TabletId tablet_id;
    bool has_ended = false;
  };

  struct OverdueMark {
    MonotonicTime time;
    bool has_timely_answer = false;  // Since `time`.
  };

  std::function<bool(ServerId)> is_degraded_;
  std::deque<Wait> waits_;  // The first one has not ended.
  uint64_t first_wait_id_ = 1;
  Duration timeout_ = kMinTimeout;
  bool has_rounds_ = false;
  absl::flat_hash_map<ServerId, OverdueMark> marks_;
};

}  // namespace nyala::raft
