// Checks that each server keeps what it has acknowledged, and that no entry commits too early.
//
// Most durability rules are redundant: breaking one gives a wrong answer only together with a
// second fault within one sync or round trip. This checker tests the rule itself, after any
// restart, copy or split.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/status/status.h"
#include "raft/group.h"
#include "replication/host.h"
#include "replication/transport/message_coding.h"
#include "tserver/tablet_command.h"

namespace nyala::simulation {

class DurabilityChecker {
 public:
  // Called before `recipient` handles a message, which may be its own.
  absl::Status RecordMessage(replication::Host& recipient, ServerId sender_id,
                             const replication::MessageHeader& header,
                             const raft::Message& message);

  // The leader that first applies an entry must have committed it by Raft's rules.
  absl::Status RecordAppliedEntry(replication::Host& host, TabletId tablet_id, LogIndex index,
                                  const raft::Entry& entry);

  // The server may have forgotten what it has acknowledged, unless that was witnessed.
  void RecordRollback(ServerId server_id) { rolled_back_server_ids_.insert(server_id); }

  // Compares a server that has lost no data with what it has acknowledged and applied.
  absl::Status CheckServer(replication::Host& host) const;

 private:
  // The latest acknowledgements of one replica that have reached a recipient.
  struct Acknowledgements {
    Term vote_term;
    Term equal_vote_term;  // Of a vote for a candidate with the same log.
    Term witnessed_equal_vote_term;
    Term append_term;
    LogIndex match_index = 0;  // In `append_term`.
    std::pair<Term, LogIndex> witnessed_entry;
    Term fence_term;
    Timestamp fence = 0;  // The highest up to `fence_term`.
    Timestamp witnessed_fence = 0;
    Term witnessed_fence_term;
  };

  struct AppliedWrite {
    LogIndex index = 0;
    tserver::WriteIdentity identity;
  };

  struct TabletRecord {
    LogIndex commit_index = 0;
    bool has_command = false;
    bool is_forgotten_parent = false;
    std::optional<LogIndex> seal_index;
    std::map<WriterId, std::vector<AppliedWrite>> writes;         // In log order.
    std::map<std::pair<Term, uint64_t>, Timestamp> fences;        // By confirmation round.
    std::set<std::tuple<Term, ServerId, ServerId>> unequal_logs;  // Of a voter and a candidate.
    // By server and added index.
    absl::flat_hash_map<std::pair<ServerId, LogIndex>, Acknowledgements> replicas;
  };

  static absl::Status CheckCommit(TabletId tablet_id, const TabletRecord& tablet,
                                  const raft::Group& group);
  static absl::Status CheckReplica(const TabletRecord& tablet, const raft::Group& group,
                                   Timestamp clock);
  static absl::Status CheckTabletState(const TabletRecord& tablet, replication::Replica& replica);

  absl::flat_hash_map<TabletId, TabletRecord> tablets_;
  std::set<ServerId> rolled_back_server_ids_;
};

}  // namespace nyala::simulation
