// Lets a follower with a full disk take part in a quorum without storing the entries that it
// missed.
//
// Those were committed without the follower, so a majority of other replicas has them. The follower
// continues its log at the leader's applied entry, as after a copy, and stores every later entry.
// It keeps its *outdated* state until a copy replaces that, or until the replica is deleted. So no
// entry has fewer copies than before. See journal/bugs/full-follower-blocks-drop-and-repair.md.
#pragma once

#include "absl/container/btree_map.h"
#include "proto/replica_storage.pb.h"
#include "replication/replicas/replica_set.h"

namespace nyala::replication {

class BacklogSkipper {
 public:
  explicit BacklogSkipper(ReplicaSet& replicas);

  // Checks this server's leaders periodically while it gets frames from a peer with a full disk.
  void OnFrameReceived(ServerId sender_id);

 private:
  // For how long a follower has blocked its tablet without progress.
  struct Stall {
    ServerId server_id;
    LogIndex match_index = 0;
    int check_count = 0;
  };

  void CheckLeaders();
  void SendRequest(const HostedReplica& leader, const raft::Group::BlockingFollower& follower);
  void OnRequest(ServerId sender_id, const proto::SkipBacklogRequest& request);

  ReplicaSet& replicas_;
  const ReplicaDependencies& dependencies_;
  absl::btree_map<TabletId, Stall> stalls_;
  Timer timer_;
};

}  // namespace nyala::replication
