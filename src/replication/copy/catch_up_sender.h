// Sends the entries that a leader could not send when it appended them, reading released payloads
// back from the log. Each peer has one queue of tablets, served as its flow control window allows.
#pragma once

#include <deque>
#include <vector>

#include "absl/container/btree_map.h"
#include "proto/replica_storage.pb.h"
#include "raft/log.h"
#include "replication/copy/learner_throttle.h"
#include "replication/replicas/replica_set.h"
#include "wal/write_ahead_log.h"

namespace nyala::replication {

class CatchUpSender {
 public:
  explicit CatchUpSender(ReplicaSet& replicas);

  // See raft::Environment::DeferSending().
  void AddTablet(ServerId server_id, TabletId tablet_id);

  // The peer's window has opened.
  void Resume(ServerId server_id);

  bool HasBacklog(ServerId server_id) const { return queues_.contains(server_id); }

  // The peer is down. Its groups start again when it is back.
  void Cancel(ServerId server_id);

 private:
  struct PeerQueue {
    std::deque<TabletId> tablet_ids;
    bool is_busy = false;  // A round is scheduled, or is reading.
    MonotonicTime next_round_time;
    MonotonicTime next_reordering_time;
    // The last round had no room for this tablet's whole backlog. It stays first until that time.
    TabletId unfinished_tablet_id;
    MonotonicTime turn_end_time;
  };

  struct Batch {
    TabletId tablet_id;
    Term term;
    LogIndex first_index = 0;
    std::vector<raft::Entry> entries;
    LogIndex first_retained_index = 0;  // Zero unless the group retains payloads for this round.
  };

  bool IsNeededForQuorum(ServerId server_id, TabletId tablet_id) const;
  bool PrioritizeQuorums(ServerId server_id, PeerQueue& queue);
  void StartRound(ServerId server_id);
  void PrepareForLogRead(PeerQueue& queue, std::vector<Batch>& batches);
  void RetryRound(ServerId server_id, std::vector<Batch> batches);
  void AbandonRound(ServerId server_id, std::vector<Batch> batches, const absl::Status& cause);
  void ThrottleWrites(ServerId server_id, HostedReplica& replica, LogIndex sent_index);
  void OnCopyProgress(ServerId sender_id, const proto::CopyProgress& progress);
  void FinishRound(ServerId server_id, std::vector<Batch> batches,
                   const std::vector<SharedBuffer>& records);

  HostEnvironment& environment_;
  SharedLog& log_;
  PeerTransport& transport_;
  ReplicaSet& replicas_;
  absl::btree_map<ServerId, PeerQueue> queues_;
  absl::btree_map<TabletId, LearnerThrottle> throttles_;  // A tablet has at most one learner.
};

}  // namespace nyala::replication
