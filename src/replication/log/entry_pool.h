// Joins the intact entries of one tablet, from any number of damaged logs.
#pragma once

#include <map>
#include <utility>

#include "proto/quarantine.pb.h"
#include "replication/log/log_record.h"
#include "replication/log/log_replay.h"

namespace nyala::replication {

// Two logs with an equal entry are equal up to it, so an entry continues any log that has its
// predecessor. That has the same term, except before a no-op, which is the first entry of a term.
class EntryPool {
 public:
  // By index and term. `tablet_id` is not set.
  using EntryMap = std::map<std::pair<LogIndex, uint64_t>, proto::SalvagedEntry>;

  // Merges `entry` with what is known of it. Ignores an invalid one.
  void AddEntry(proto::SalvagedEntry entry);
  void AddRecord(const EntryRecord& record);
  void AddPreviousTerm(EntryId id, uint64_t previous_term);
  void AddEntries(const RecoveredReplica& replica);
  void RemoveEntriesThrough(LogIndex index);

  // Gives `replica`, which must be complete, the most recent log that these entries prove. Then
  // removes its uncommitted entries if the pool shows that a lost record has replaced them.
  void ExtendLog(RecoveredReplica& replica) const;

  const EntryMap& entries() const { return entries_; }

 private:
  void AppendProvenEntries(RecoveredReplica& replica) const;
  void RemoveReplacedEntries(RecoveredReplica& replica) const;

  EntryMap entries_;
};

using EntryPoolMap = std::map<TabletId, EntryPool>;

// `salvaged` must have a kind.
raft::Entry DecodeSalvagedEntry(const proto::SalvagedEntry& salvaged);

}  // namespace nyala::replication
