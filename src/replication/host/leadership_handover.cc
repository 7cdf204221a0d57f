#include "replication/host/leadership_handover.h"

#include <algorithm>
#include <vector>

#include "replication/replicas/replica_set.h"

namespace nyala::replication {
namespace {

constexpr Duration kTimeout = 1s;
constexpr Duration kPollInterval = 5ms;

void WaitForNewLeaders(HostContext& context, std::vector<TabletId> tablet_ids,
                       MonotonicTime deadline, Task on_done) {
  context.runtime.executor.ScheduleTimer(
      context.GetTime() + kPollInterval, [&context, tablet_ids = std::move(tablet_ids), deadline,
                                          on_done = std::move(on_done)]() mutable {
        const size_t handed_over_count = std::ranges::count_if(tablet_ids, [&](TabletId tablet_id) {
          const HostedReplica* replica = context.replicas->FindReplica(tablet_id);
          return replica == nullptr || (replica->GetLeaderId() && !replica->group().is_leader());
        });
        if (handed_over_count == tablet_ids.size() || context.GetTime() >= deadline) {
          context.runtime.logger.LogInfo("Handed over %d of %d leaderships", handed_over_count,
                                         tablet_ids.size());
          on_done();
        } else {
          WaitForNewLeaders(context, std::move(tablet_ids), deadline, std::move(on_done));
        }
      });
}

}  // namespace

void StartLeadershipHandover(HostContext& context, Task on_done) {
  std::vector<TabletId> led_tablet_ids;
  for (const auto& [tablet_id, replica] : context.replicas->replicas()) {
    const raft::Group& group = replica->group();
    if (group.is_leader() && group.GetActiveConfiguration().members.size() > 1) {
      led_tablet_ids.push_back(tablet_id);
    }
  }
  context.replicas->AvoidLeaderships();
  WaitForNewLeaders(context, std::move(led_tablet_ids), context.GetTime() + kTimeout,
                    std::move(on_done));
}

}  // namespace nyala::replication
