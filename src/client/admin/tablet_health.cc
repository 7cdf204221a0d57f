#include "client/admin/tablet_health.h"

#include <algorithm>
#include <vector>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"

namespace nyala::client {
namespace {

constexpr std::string_view kLacksReplica = "lacks its replica";
constexpr std::string_view kIsLagging = "has not caught up with the leader";

}  // namespace

void ReplicaSurvey::AddServer(ServerId server_id, std::string address) {
  servers_[server_id].address = std::move(address);
}

void ReplicaSurvey::AddReplicas(ServerId server_id, const proto::GetServerStatusResponse& status) {
  ServerState& server = servers_[server_id];
  server.has_answered = true;
  server.is_active = status.is_active();
  for (const proto::ReplicaStatus& replica : status.replicas()) {
    if (!restarted_ids_.empty() && !restarted_ids_.contains(TabletId(replica.tablet_id())))
      continue;
    const auto [index, is_new] =
        tablet_indexes_.try_emplace(TabletId(replica.tablet_id()), tablets_.size());
    Tablet& tablet = is_new ? tablets_.emplace_back() : tablets_[index->second];
    if (tablet.FindReplica(server_id) != nullptr) continue;
    tablet.replicas.push_back({server_id, replica.term(), replica.added_index(),
                               replica.applied_index(), replica.is_corrupt()});
    if (replica.is_leader() &&
        (!tablet.leader_id || tablet.FindReplica(tablet.leader_id)->term < replica.term())) {
      SetLeader(tablet, server_id, replica);
    }
  }
}

absl::flat_hash_set<ServerId> ReplicaSurvey::RestartTablets(
    absl::flat_hash_set<TabletId> tablet_ids) {
  restarted_ids_ = std::move(tablet_ids);
  absl::flat_hash_set<ServerId> server_ids;
  for (const TabletId tablet_id : restarted_ids_) {
    const auto index = tablet_indexes_.find(tablet_id);
    if (index == tablet_indexes_.end()) continue;
    Tablet& tablet = tablets_[index->second];
    for (const Replica& replica : tablet.replicas) server_ids.insert(replica.server_id);
    for (const Voter& voter : tablet.voters) server_ids.insert(voter.server_id);
    tablet.replicas.clear();
    tablet.leader_id = {};
  }
  return server_ids;
}

void ReplicaSurvey::SetLeader(Tablet& tablet, ServerId server_id,
                              const proto::ReplicaStatus& status) {
  tablet.leader_id = server_id;
  tablet.has_pending_change = status.has_pending_change();
  tablet.voters.clear();
  for (const proto::Member& member : status.committed_configuration().members()) {
    tablet.has_pending_change |= member.role() != proto::Member::VOTER;
    if (member.role() == proto::Member::LEARNER || member.role() == proto::Member::INCOMING) {
      continue;
    }
    tablet.voters.push_back(
        {ServerId(member.server_id()), member.added_index(),
         std::ranges::count(status.lagging_server_ids(), member.server_id()) != 0});
  }
}

const ReplicaSurvey::Replica* ReplicaSurvey::Tablet::FindReplica(ServerId server_id) const {
  const auto replica = std::ranges::find(replicas, server_id, &Replica::server_id);
  return replica == replicas.end() ? nullptr : &*replica;
}

std::string ReplicaSurvey::GetAddress(ServerId server_id) const {
  const auto server = servers_.find(server_id);
  if (server != servers_.end()) return server->second.address;
  return absl::StrCat("server ", absl::Hex(server_id.value(), absl::kZeroPad16));
}

std::string_view ReplicaSurvey::FindVoterProblem(const Voter& voter, const Tablet& tablet) const {
  const auto server = servers_.find(voter.server_id);
  if (server == servers_.end() || !server->second.has_answered) return "does not answer";
  if (!server->second.is_active) return "has not passed its rejoin check";
  const Replica* replica = tablet.FindReplica(voter.server_id);
  if (replica == nullptr || replica->added_index != voter.added_index) return kLacksReplica;
  return "";
}

std::string ReplicaSurvey::ListSurvivors(const Tablet& tablet) const {
  if (tablet.replicas.empty()) return "no live server has a replica";
  auto replicas = tablet.replicas;
  std::ranges::sort(replicas, {}, &Replica::server_id);
  return "live replicas: " +
         absl::StrJoin(replicas, ", ", [this](std::string* text, const Replica& replica) {
           absl::StrAppend(text, GetAddress(replica.server_id), " (term ", replica.term,
                           ", applied index ", replica.applied_index, ")");
         });
}

TabletHealth ReplicaSurvey::AssessTablet(TabletId tablet_id, size_t replication_factor) const {
  using State = TabletHealth::State;
  const auto index = tablet_indexes_.find(tablet_id);
  const Tablet unreported;
  const Tablet& tablet = index == tablet_indexes_.end() ? unreported : tablets_[index->second];
  if (!tablet.leader_id) {
    return {.state = State::kUnavailable,
            .reason = "no leader; " + ListSurvivors(tablet),
            .may_be_transient = 2 * tablet.replicas.size() > replication_factor};
  }

  const uint64_t leader_term = tablet.FindReplica(tablet.leader_id)->term;
  TabletHealth health{.live_voters = {tablet.leader_id}};
  std::vector<std::string> reasons;
  // A corrupt replica still votes and logs.
  bool has_intact_voter = !tablet.FindReplica(tablet.leader_id)->is_corrupt;
  for (const Voter& voter : tablet.voters) {
    std::string_view problem = FindVoterProblem(voter, tablet);
    const bool is_corrupt = problem.empty() && tablet.FindReplica(voter.server_id)->is_corrupt;
    has_intact_voter |= problem.empty() && !is_corrupt;
    if (problem.empty() && voter.server_id != tablet.leader_id) {
      health.live_voters.push_back(voter.server_id);
      if (tablet.FindReplica(voter.server_id)->term != leader_term || voter.is_lagging) {
        problem = kIsLagging;
      }
    }
    if (is_corrupt) problem = "has a corrupt replica";
    health.may_be_transient |= problem == kLacksReplica || problem == kIsLagging;
    if (!problem.empty()) {
      reasons.push_back(absl::StrCat(GetAddress(voter.server_id), " ", std::string(problem)));
    }
  }
  const size_t voter_count = tablet.voters.size();
  if (voter_count != replication_factor) {
    reasons.push_back(absl::StrCat(voter_count, " voters instead of ", replication_factor));
  }
  if (tablet.has_pending_change) health.state = State::kMoving;
  if (!reasons.empty()) health.state = State::kUnderReplicated;
  if (tablet.has_pending_change) reasons.emplace_back("a membership change is pending");
  if (2 * health.live_voters.size() <= voter_count) {
    health.state = State::kUnavailable;
    reasons.push_back("no majority; " + ListSurvivors(tablet));
  } else if (!has_intact_voter) {
    health.state = State::kUnavailable;
    reasons.emplace_back("no live replica is intact");
  }
  health.reason = absl::StrJoin(reasons, "; ");
  return health;
}

}  // namespace nyala::client
