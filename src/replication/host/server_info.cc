#include "replication/host/server_info.h"

#include <algorithm>
#include <utility>

#include "base/release.h"
#include "replication/log/server_state.h"

namespace nyala::replication {
namespace {

constexpr Duration kSampleInterval = 5s;
// A problem should not be reported for long after it has ended.
constexpr Duration kProblemSampleInterval = 1s;

// The master knows of unreachable voters from their heartbeats, or from `unreachable_peer_ids`.
bool HasLaggingVoter(const raft::Group& group, const Liveness& liveness) {
  return group.is_leader() &&
         std::ranges::any_of(group.GetActiveConfiguration().members, [&](const auto& member) {
           return member.can_vote() && !group.IsCaughtUp(member.id.server_id) &&
                  liveness.IsReachable(member.id.server_id);
         });
}

}  // namespace

proto::ServerInfo ServerInfoCollector::CollectInfo() {
  const HostEnvironment& environment = replicas_.dependencies().environment;
  if (environment.GetTime() >= next_sample_time_) SampleReplicas();
  proto::ServerInfo info;
  info.set_version(GetRelease().version);
  info.set_min_feature_level(GetRelease().feature_levels.min);
  info.set_max_feature_level(GetRelease().feature_levels.max);
  info.set_synced_feature_level(replicas_.dependencies().server_state.synced_feature_level());
  info.set_http_address(environment.options.http_address);
  info.set_machine_id(environment.options.machine_id);
  info.set_certificate_expiry_time(environment.runtime.network.GetCertificateExpiryTime());
  info.set_lagging_tablet_count(lagging_count_);
  info.set_corrupt_replica_count(corrupt_tablet_ids_.size());
  info.mutable_corrupt_tablet_ids()->Assign(corrupt_tablet_ids_.begin(), corrupt_tablet_ids_.end());
  for (const ServerId server_id : replicas_.dependencies().liveness.ListUnreachablePeers()) {
    info.add_unreachable_peer_ids(server_id.value());
  }
  info.set_copied_bytes(environment.runtime.metrics.GetMetric("copy_bytes_received_total").value());
  return info;
}

void ServerInfoCollector::SampleReplicas() {
  const ReplicaDependencies& dependencies = replicas_.dependencies();
  const absl::flat_hash_set<LagKey> previous_lags = std::exchange(sampled_lags_, {});
  lagging_count_ = 0;
  corrupt_tablet_ids_.clear();
  for (const auto& [tablet_id, replica] : replicas_.replicas()) {
    if (replica->GetStateMachine().IsRetired()) continue;
    if (replica->is_corrupt()) corrupt_tablet_ids_.push_back(tablet_id.value());
    const raft::Group& group = replica->group();
    if (!HasLaggingVoter(group, dependencies.liveness)) continue;
    const LagKey key(tablet_id, group.term(), group.applied_configuration().index);
    sampled_lags_.insert(key);
    if (previous_lags.contains(key)) ++lagging_count_;
  }
  next_sample_time_ =
      dependencies.environment.GetTime() + (sampled_lags_.empty() && corrupt_tablet_ids_.empty()
                                                ? kSampleInterval
                                                : kProblemSampleInterval);
}

}  // namespace nyala::replication
