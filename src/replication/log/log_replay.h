// Rebuilds the state of a server and its replicas from the records of the shared log.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/status/status.h"
#include "base/coding.h"
#include "proto/replica_storage.pb.h"
#include "raft/environment.h"
#include "replication/common_state.h"
#include "replication/log/child_tombstones.h"
#include "wal/write_ahead_log.h"

namespace nyala::replication {

using WitnessRecordMap = absl::btree_map<ServerId, proto::WitnessRecord>;
using VotingStateMap = absl::btree_map<TabletId, proto::VotingState>;

// An update without boot IDs keeps those of the same boot.
void MergeWitnessRecord(const proto::WitnessRecord& update, WitnessRecordMap& records);

struct RecoveredServer {
  std::optional<proto::HostRecord::Identity> identity;
  Timestamp clock = 0;  // Above every stored timestamp and fence.
  Timestamp clock_bound = 0;
  absl::btree_map<ServerId, std::string> addresses;
  WitnessRecordMap announced_positions;
  proto::WitnessConfiguration witness_configuration;
  WitnessRecordMap witness_records;
  std::optional<std::string> shared_state;
  bool is_shared_state_outdated = false;  // A checkpoint may rely on one that damage has destroyed.
  absl::btree_map<uint64_t, CommonStateRef> common_states;
  VotingStateMap damaged_replicas;
  ChildTombstones child_tombstones;
  std::optional<proto::ClockGapList> clock_gaps;
  std::optional<proto::LogSummary> summary;  // The last one.
};

// The memory that a replay holds for `entry` until it is applied: the payload, its allocation, and
// a slot in a vector that grows by doubling.
inline uint64_t EstimateReplayBytes(const raft::Entry& entry) {
  return entry.stored_size + 32 + 2 * sizeof(raft::Entry);
}

// Ordered as logs are in an election.
struct EntryId {
  uint64_t term = 0;
  LogIndex index = 0;

  auto operator<=>(const EntryId&) const = default;
};

struct RecoveredReplica {
  std::optional<proto::Checkpoint> checkpoint;
  wal::RecordLocation checkpoint_location;
  raft::HardState hard_state;
  LogIndex commit_index = 0;
  LogIndex first_index = 0;  // Of `entries`.
  std::vector<raft::Entry> entries;
  // The last entries up to the checkpoint's index that some member lacked, without the payloads of
  // commands, and the term of the entry before them.
  std::vector<raft::Entry> unreplicated_entries;
  Term unreplicated_base_term;

  // Whether it has a checkpoint, and its entries continue that.
  bool IsComplete() const {
    return checkpoint && (entries.empty() || first_index == checkpoint->index() + 1);
  }

  // Of an entry, or of the checkpoint's last entry. Empty if the replica lacks that.
  std::optional<uint64_t> FindTerm(LogIndex index) const;
  bool ContainsEntry(EntryId id) const { return FindTerm(id.index) == id.term; }
  std::optional<EntryId> FindLastEntryId() const;

  // The last index that it holds, and knows to be committed. Requires IsComplete().
  LogIndex GetCommitIndex() const;

  // Removes the entries from `index` on, or all if they do not reach it, and appends `entry`.
  void ReplaceEntriesFrom(LogIndex index, raft::Entry entry);
};

// The oldest records may belong to replicas whose earlier records were released. A later checkpoint
// always supersedes them.
class LogReplay {
 public:
  absl::Status AddRecord(wal::RecordLocation location, std::string_view record);

  // Gives DataLoss unless every replica has a checkpoint, and entries that continue it.
  absl::Status CheckComplete() const;

  // Whether no TermStart follows the first entry of some term, as in a log of release 0.3.0.
  bool LacksTermStart() const { return !missing_term_starts_.empty(); }

  RecoveredServer& server() { return server_; }
  std::map<TabletId, RecoveredReplica>& replicas() { return replicas_; }

 private:
  absl::Status AddServerRecord(ByteReader& reader);
  void AddCheckpoint(wal::RecordLocation location, ByteReader& reader);
  void AddEntry(wal::RecordLocation location, ByteReader& reader);

  RecoveredServer server_;
  std::map<TabletId, RecoveredReplica> replicas_;
  std::set<std::pair<TabletId, Term>> missing_term_starts_;
};

}  // namespace nyala::replication
