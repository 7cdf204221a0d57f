#include "replication/recovery/intact_replica_survey.h"

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>

#include "proto/replication.pb.h"

namespace nyala::replication {
namespace {

constexpr Duration kSurveyInterval = 5s;

struct TabletEvidence {
  std::optional<proto::Configuration> configuration;  // From an intact leader.
  std::set<uint64_t> intact_server_ids;
};

struct Survey {
  VotingStateMap replicas;
  std::map<TabletId, TabletEvidence> tablets;
  std::function<void()> on_intact;  // Null once it has been called.
};

void AddEvidence(const proto::GetServerStatusResponse& response,
                 const VotingStateMap& damaged_replicas, Survey& survey) {
  if (!response.is_active()) return;
  for (const proto::ReplicaStatus& status : response.replicas()) {
    const auto damaged = damaged_replicas.find(TabletId(status.tablet_id()));
    if (damaged == damaged_replicas.end() || status.is_corrupt() ||
        EntryId{status.last_term(), status.last_index()} <
            EntryId{damaged->second.last_term(), damaged->second.last_index()}) {
      continue;
    }
    TabletEvidence& evidence = survey.tablets[damaged->first];
    evidence.intact_server_ids.insert(response.server_id());
    if (status.is_leader()) evidence.configuration = status.committed_configuration();
  }
}

// One replica is no sufficient majority: it may have damage that no read has found yet.
bool HasIntactMajority(const TabletEvidence& evidence) {
  if (!evidence.configuration) return false;
  size_t voter_count = 0;
  size_t intact_count = 0;
  for (const proto::Member& member : evidence.configuration->members()) {
    if (member.role() == proto::Member::LEARNER) continue;
    ++voter_count;
    intact_count += evidence.intact_server_ids.count(member.server_id());
  }
  return intact_count >= 2 && 2 * intact_count > voter_count;
}

}  // namespace

void IntactReplicaSurvey::StartIfDue(VotingStateMap replicas, std::function<void()> on_intact) {
  if (!IsDue()) return;
  next_start_time_ = environment_.GetTime() + kSurveyInterval;
  const auto survey = std::make_shared<Survey>(
      Survey{.replicas = std::move(replicas), .on_intact = std::move(on_intact)});
  const auto on_reply = [survey](const auto& reply) {
    if (!reply.ok() || !survey->on_intact) return;
    const VotingStateMap& damaged_replicas = survey->replicas;
    AddEvidence(reply->message, damaged_replicas, *survey);
    if (std::ranges::all_of(damaged_replicas, [&](const auto& entry) {
          return HasIntactMajority(survey->tablets[entry.first]);
        })) {
      std::exchange(survey->on_intact, nullptr)();
    }
  };
  proto::GetServerStatusRequest request;
  request.set_include_replicas(true);
  // A replica that has lost its checkpoint does not know its members.
  for (const auto& [server_id, address] : server_state_.addresses()) {
    if (server_id == server_state_.server_id()) continue;
    environment_.rpc_client.Call<proto::GetServerStatusResponse>(
        {address, server_state_.cluster_id(), server_id, kSurveyInterval},
        proto::METHOD_GET_SERVER_STATUS, request, {}, on_reply);
  }
}

}  // namespace nyala::replication
