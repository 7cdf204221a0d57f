#include "replication/replicas/failover_timer.h"

#include <utility>

namespace nyala::replication {

void FailoverTimer::StartMeasurement(std::vector<TabletId> tablet_ids) {
  if (tablet_ids.empty()) return;
  pending_tablet_ids_ = std::move(tablet_ids);
  tablet_count_ = pending_tablet_ids_.size();
  start_time_ = runtime_.clock.GetMonotonicTime();
}

void FailoverTimer::CheckCompletion(absl::FunctionRef<bool(TabletId)> has_leader) {
  if (pending_tablet_ids_.empty()) return;
  for (; !pending_tablet_ids_.empty(); pending_tablet_ids_.pop_back()) {
    if (!has_leader(pending_tablet_ids_.back())) return;
  }
  runtime_.logger.LogInfo("%d tablets have a leader again, %d ms after the suspicion",
                          tablet_count_, (runtime_.clock.GetMonotonicTime() - start_time_) / 1ms);
}

}  // namespace nyala::replication
