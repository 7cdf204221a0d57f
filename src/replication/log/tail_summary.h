// Summarizes the latest records with each sync, for damage that no LogSummary follows.
// See docs/formats/replication.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "proto/replica_storage.pb.h"
#include "replication/log/log_replay.h"

namespace nyala::replication {

// What a salvage needs to know of the records from `start_offset` to the end of a batch.
struct TailSummary {
  // The highest values in these records. An ignored truncation only makes a replica refuse more
  // votes.
  struct ReplicaState {
    uint64_t term = 0;
    EntryId last_entry_id;
  };

  std::string Encode() const;
  static std::optional<TailSummary> Decode(std::string_view bytes);

  // Returns a record with the clock bound and the positions.
  proto::HostRecord MakeServerRecord() const;

  wal::LogOffset start_offset = 0;
  Timestamp clock = 0;
  // Of the records that the other fields cannot replace: checkpoints, deletions and rare server
  // records. The summary is void if one of them is lost.
  std::vector<wal::LogOffset> required_offsets;
  absl::flat_hash_map<TabletId, ReplicaState> replicas;  // Those with an entry or a hard state.
  Timestamp clock_bound = 0;
  WitnessRecordMap announced_positions;
  WitnessRecordMap witness_records;
};

// Is told of each appended record. A summary that has outgrown its limits is archived with the next
// sync, and a new one continues from there.
class TailSummaryBuilder {
 public:
  // Covers only the records from `offset` on.
  void Restart(wal::LogOffset offset);

  // For an entry or a hard state.
  void AddReplicaState(TabletId tablet_id, Term term, EntryId last_entry_id);
  void AddCheckpoint(wal::LogOffset offset, const proto::Checkpoint& checkpoint);
  void AddDeletion(wal::LogOffset offset, TabletId tablet_id);
  void AddServerRecord(wal::LogOffset offset, const proto::HostRecord& record);
  // For a record that has only positions.
  void AddWitnessRecord(const proto::HostRecord& record);
  // For a server record that only repeats earlier ones.
  void AddRedundantRecord(const proto::HostRecord& record);

  // For the batch that ends at `end_offset`. The result is archived if it exceeds `max_bytes`.
  wal::Annotation EncodeSummary(wal::LogOffset end_offset, Timestamp clock, size_t max_bytes);

 private:
  TailSummary summary_;
};

}  // namespace nyala::replication
