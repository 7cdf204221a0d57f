#include "client/admin/tablet_health.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"

namespace nyala::client {

void ReplicaSurvey::AddServer(ServerId server_id, std::string address) {
  servers_[server_id].address = std::move(address);
}

void ReplicaSurvey::AddReplicas(ServerId server_id, const proto::GetServerStatusResponse& status) {
  ServerState& server = servers_[server_id];
  server.has_answered = true;
  server.is_active = status.is_active();
  for (const proto::ReplicaStatus& replica : status.replicas()) {
    replicas_[TabletId(replica.tablet_id())][server_id] = replica;
  }
}

std::string ReplicaSurvey::GetAddress(ServerId server_id) const {
  const auto server = servers_.find(server_id);
  if (server != servers_.end()) return server->second.address;
  return absl::StrCat("server ", absl::Hex(server_id.value(), absl::kZeroPad16));
}

std::string ReplicaSurvey::FindMemberProblem(const proto::Member& member,
                                             const Replicas& replicas) const {
  const auto server = servers_.find(ServerId(member.server_id()));
  if (server == servers_.end() || !server->second.has_answered) return "does not answer";
  if (!server->second.is_active) return "has not passed its rejoin check";
  const auto replica = replicas.find(server->first);
  if (replica == replicas.end() || replica->second.added_index() != member.added_index()) {
    return "lacks its replica";
  }
  return replica->second.is_corrupt() ? "has a corrupt replica" : "";
}

std::string ReplicaSurvey::ListSurvivors(const Replicas& replicas) const {
  if (replicas.empty()) return "no live server has a replica";
  return "live replicas: " +
         absl::StrJoin(replicas, ", ", [this](std::string* text, const auto& entry) {
           absl::StrAppend(text, GetAddress(entry.first), " (term ", entry.second.term(),
                           ", applied index ", entry.second.applied_index(), ")");
         });
}

TabletHealth ReplicaSurvey::AssessTablet(TabletId tablet_id, size_t replication_factor) const {
  using State = TabletHealth::State;
  const auto entry = replicas_.find(tablet_id);
  const Replicas no_replicas;
  const Replicas& replicas = entry == replicas_.end() ? no_replicas : entry->second;
  const auto leader = std::ranges::max_element(replicas, {}, [](const auto& replica) {
    return std::pair(replica.second.is_leader(), replica.second.term());
  });
  if (leader == replicas.end() || !leader->second.is_leader()) {
    return {State::kUnavailable, "no leader; " + ListSurvivors(replicas)};
  }

  const proto::ReplicaStatus& status = leader->second;
  TabletHealth health{.live_voters = {leader->first}};
  std::vector<std::string> reasons;
  bool has_pending_change = status.has_pending_change();
  size_t voter_count = 0;
  for (const proto::Member& member : status.committed_configuration().members()) {
    has_pending_change |= member.role() != proto::Member::VOTER;
    if (member.role() == proto::Member::LEARNER || member.role() == proto::Member::INCOMING)
      continue;
    ++voter_count;
    const ServerId server_id(member.server_id());
    std::string problem = FindMemberProblem(member, replicas);
    if (problem.empty() && server_id != leader->first) {
      health.live_voters.push_back(server_id);
      if (replicas.at(server_id).term() != status.term() ||
          std::ranges::count(status.lagging_server_ids(), member.server_id()) != 0) {
        problem = "has not caught up with the leader";
      }
    }
    if (!problem.empty()) reasons.push_back(absl::StrCat(GetAddress(server_id), " ", problem));
  }
  if (voter_count != replication_factor) {
    reasons.push_back(absl::StrCat(voter_count, " voters instead of ", replication_factor));
  }
  if (has_pending_change) reasons.emplace_back("a membership change is pending");
  if (!reasons.empty()) health.state = State::kUnderReplicated;
  if (2 * health.live_voters.size() <= voter_count) {
    health.state = State::kUnavailable;
    reasons.push_back("no majority; " + ListSurvivors(replicas));
  }
  health.reason = absl::StrJoin(reasons, "; ");
  return health;
}

}  // namespace nyala::client
