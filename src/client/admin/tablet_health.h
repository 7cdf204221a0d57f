// Judges a tablet by what its servers say about their replicas.
#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/container/inlined_vector.h"
#include "base/ids.h"
#include "proto/replication.pb.h"

namespace nyala::client {

using ServerIds = absl::InlinedVector<ServerId, 3>;

struct TabletHealth {
  enum class State { kHealthy, kMoving, kUnderReplicated, kUnavailable };

  State state = State::kHealthy;
  std::string reason;
  // Unless unavailable: the leader, and then the other voters that are live.
  ServerIds live_voters;
  // Whether an election or a membership change that is in progress could explain the state.
  bool may_be_transient = false;
};

// The replicas of all servers that have answered. A tablet takes about 200 bytes.
class ReplicaSurvey {
 public:
  void AddServer(ServerId server_id, std::string address);
  void AddReplicas(ServerId server_id, const proto::GetServerStatusResponse& status);

  // Forgets the replicas of `tablet_ids`, and returns their servers. AddReplicas() then ignores all
  // other tablets, since a new replica's state would not fit the earlier states of its peers.
  absl::flat_hash_set<ServerId> RestartTablets(absl::flat_hash_set<TabletId> tablet_ids);

  std::string GetAddress(ServerId server_id) const;

  TabletHealth AssessTablet(TabletId tablet_id, size_t replication_factor) const;

 private:
  struct ServerState {
    std::string address;
    bool has_answered = false;
    bool is_active = false;
  };
  struct Replica {
    ServerId server_id;
    uint64_t term = 0;
    LogIndex added_index = 0;
    LogIndex applied_index : 63 = 0;
    bool is_corrupt : 1 = false;
  };
  struct Voter {
    ServerId server_id;
    LogIndex added_index : 63 = 0;
    bool is_lagging : 1 = false;
  };
  struct Tablet {
    const Replica* FindReplica(ServerId server_id) const;

    absl::InlinedVector<Replica, 3> replicas;
    // The rest is from the leader with the highest term.
    ServerId leader_id;
    absl::InlinedVector<Voter, 3> voters;
    bool has_pending_change = false;
  };

  static void SetLeader(Tablet& tablet, ServerId server_id, const proto::ReplicaStatus& status);
  // Empty if the voter is live.
  std::string_view FindVoterProblem(const Voter& voter, const Tablet& tablet) const;
  std::string ListSurvivors(const Tablet& tablet) const;

  absl::flat_hash_map<ServerId, ServerState> servers_;
  absl::flat_hash_map<TabletId, size_t> tablet_indexes_;
  std::deque<Tablet> tablets_;
  absl::flat_hash_set<TabletId> restarted_ids_;
};

}  // namespace nyala::client
