// Judges a tablet by what its servers say about their replicas.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/ids.h"
#include "proto/replication.pb.h"

namespace nyala::client {

struct TabletHealth {
  enum class State { kHealthy, kUnderReplicated, kUnavailable };

  State state = State::kHealthy;
  std::string reason;
  // Unless unavailable: the leader, and then the other voters that are live.
  std::vector<ServerId> live_voters;
};

// The replicas of all servers that have answered.
class ReplicaSurvey {
 public:
  void AddServer(ServerId server_id, std::string address);
  void AddReplicas(ServerId server_id, const proto::GetServerStatusResponse& status);

  std::string GetAddress(ServerId server_id) const;

  TabletHealth AssessTablet(TabletId tablet_id, size_t replication_factor) const;

 private:
  struct ServerState {
    std::string address;
    bool has_answered = false;
    bool is_active = false;
  };
  using Replicas = std::map<ServerId, proto::ReplicaStatus>;

  // Empty if the member is live.
  std::string FindMemberProblem(const proto::Member& member, const Replicas& replicas) const;
  std::string ListSurvivors(const Replicas& replicas) const;

  absl::flat_hash_map<ServerId, ServerState> servers_;
  absl::flat_hash_map<TabletId, Replicas> replicas_;
};

}  // namespace nyala::client
