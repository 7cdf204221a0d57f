#include "replication/host/leadership_handover.h"

#include <algorithm>
#include <vector>

namespace nyala::replication {
namespace {

constexpr Duration kTimeout = 1s;
constexpr Duration kPollInterval = 5ms;

void WaitForNewLeaders(HostEnvironment& environment, ReplicaSet& replicas,
                       std::vector<TabletId> tablet_ids, MonotonicTime deadline, Task on_done) {
  environment.runtime.executor.ScheduleTimer(
      environment.GetTime() + kPollInterval,
      [&environment, &replicas, tablet_ids = std::move(tablet_ids), deadline,
       on_done = std::move(on_done)]() mutable {
        const size_t handed_over_count = std::ranges::count_if(tablet_ids, [&](TabletId tablet_id) {
          const HostedReplica* replica = replicas.FindReplica(tablet_id);
          return replica == nullptr || (replica->GetLeaderId() && !replica->group().is_leader());
        });
        if (handed_over_count == tablet_ids.size() || environment.GetTime() >= deadline) {
          environment.runtime.logger.LogInfo("Handed over %d of %d leaderships", handed_over_count,
                                             tablet_ids.size());
          on_done();
        } else {
          WaitForNewLeaders(environment, replicas, std::move(tablet_ids), deadline,
                            std::move(on_done));
        }
      });
}

}  // namespace

void StartLeadershipHandover(HostEnvironment& environment, ReplicaSet& replicas, Task on_done) {
  std::vector<TabletId> led_tablet_ids;
  for (const auto& [tablet_id, replica] : replicas.replicas()) {
    const raft::Group& group = replica->group();
    if (group.is_leader() && group.GetActiveConfiguration().members.size() > 1) {
      led_tablet_ids.push_back(tablet_id);
    }
  }
  replicas.AvoidLeaderships();
  WaitForNewLeaders(environment, replicas, std::move(led_tablet_ids),
                    environment.GetTime() + kTimeout, std::move(on_done));
}

}  // namespace nyala::replication
