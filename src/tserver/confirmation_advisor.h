// Decides whether clients should leave the confirmation of their gets to this leader. See
// journal/decisions/separate-clients.md.
#pragma once

#include <algorithm>
#include <bitset>
#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace nyala::tserver {

// A client that confirms its own get sends three requests. A leader needs a second round trip, but
// the gets of one loop iteration share its frames. That is cheaper only on a busy loop with many
// callers and few peers.
class ConfirmationAdvisor {
 public:
  void RecordGet(uint32_t caller_id) {
    ++get_count_;
    callers_.set(caller_id % callers_.size());
  }

  bool IsUpdateDue(MonotonicTime now) const { return now - period_start_time_ >= kPeriod; }

  // Starts the next period.
  void Update(double busy_percent, size_t peer_count, MonotonicTime now) {
    // Shared frames lower the load, so the advice ends at half of the limits.
    const int factor = prefers_leader_ ? 2 : 1;
    prefers_leader_ = factor * busy_percent >= kMinBusyPercent &&
                      callers_.count() >= kMinCallerCount &&
                      factor * get_count_ * kMaxGetInterval /
                              std::max<int64_t>(static_cast<int64_t>(peer_count), 1) >=
                          now - period_start_time_;
    period_start_time_ = now;
    get_count_ = 0;
    callers_.reset();
  }

  bool prefers_leader() const { return prefers_leader_; }

 private:
  static constexpr Duration kPeriod = 100ms;
  static constexpr double kMinBusyPercent = 50;
  static constexpr size_t kMinCallerCount = 8;
  static constexpr Duration kMaxGetInterval = 500us;  // The mean, for one peer.

  MonotonicTime period_start_time_;
  int64_t get_count_ = 0;
  std::bitset<64> callers_;  // By a hash, which undercounts many of them.
  bool prefers_leader_ = false;
};

}  // namespace nyala::tserver
