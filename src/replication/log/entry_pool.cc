#include "replication/log/entry_pool.h"

#include <algorithm>
#include <set>
#include <vector>

#include "replication/entry_coding.h"

namespace nyala::replication {
namespace {

std::optional<EntryId> FindPreviousId(const proto::SalvagedEntry& entry) {
  if (entry.has_previous_term()) return EntryId{entry.previous_term(), entry.index() - 1};
  raft::Entry decoded;
  DecodeEntryKind(entry.kind(), decoded);
  if (decoded.type == raft::EntryType::kNoOp) return std::nullopt;
  return EntryId{entry.term(), entry.index() - 1};
}

}  // namespace

raft::Entry DecodeSalvagedEntry(const proto::SalvagedEntry& salvaged) {
  raft::Entry entry{.term = Term(salvaged.term()),
                    .timestamp = salvaged.timestamp(),
                    .payload = SharedBuffer::CopyFrom(salvaged.payload())};
  DecodeEntryKind(salvaged.kind(), entry);
  return entry;
}

void EntryPool::AddEntry(proto::SalvagedEntry entry) {
  if (entry.has_kind() && !IsValidEntry(entry.index(), DecodeSalvagedEntry(entry))) return;
  entry.clear_tablet_id();
  proto::SalvagedEntry& known = entries_[{entry.index(), entry.term()}];
  entry.set_commit_index(std::max(entry.commit_index(), known.commit_index()));
  known.MergeFrom(entry);
}

void EntryPool::AddRecord(const EntryRecord& record) {
  proto::SalvagedEntry entry;
  entry.set_index(record.index);
  entry.set_term(record.term.value());
  entry.set_kind(record.kind);
  entry.set_timestamp(record.timestamp);
  entry.set_commit_index(std::min(record.commit_index, record.index));
  entry.set_payload(std::string(record.payload));
  AddEntry(std::move(entry));
}

void EntryPool::AddPreviousTerm(EntryId id, uint64_t previous_term) {
  proto::SalvagedEntry entry;
  entry.set_index(id.index);
  entry.set_term(id.term);
  entry.set_previous_term(previous_term);
  AddEntry(std::move(entry));
}

void EntryPool::AddEntries(const RecoveredReplica& replica) {
  LogIndex index = replica.first_index;
  for (const raft::Entry& entry : replica.entries) {
    AddRecord({TabletId(), index, replica.commit_index, entry.term, entry.timestamp,
               EncodeEntryKind(entry), entry.payload.view()});
    if (const auto previous_term = replica.FindTerm(index - 1)) {
      AddPreviousTerm({entry.term.value(), index}, *previous_term);
    }
    ++index;
  }
}

void EntryPool::RemoveEntriesThrough(LogIndex index) {
  entries_.erase(entries_.begin(), entries_.upper_bound({index, UINT64_MAX}));
}

void EntryPool::ExtendLog(RecoveredReplica& replica) const {
  AppendProvenEntries(replica);
  RemoveReplacedEntries(replica);
}

void EntryPool::AppendProvenEntries(RecoveredReplica& replica) const {
  std::map<EntryId, EntryId> previous_ids;  // Of the entries that continue the replica's log.
  for (auto next = entries_.upper_bound({replica.GetCommitIndex(), UINT64_MAX});
       next != entries_.end(); ++next) {
    const proto::SalvagedEntry& entry = next->second;
    const EntryId id{entry.term(), entry.index()};
    const std::optional<EntryId> previous_id = FindPreviousId(entry);
    if (entry.has_kind() && previous_id && !replica.ContainsEntry(id) &&
        (replica.ContainsEntry(*previous_id) || previous_ids.contains(*previous_id))) {
      previous_ids[id] = *previous_id;
    }
  }
  if (previous_ids.empty() || previous_ids.rbegin()->first < replica.FindLastEntryId()) return;
  std::vector<EntryId> ids;
  for (EntryId id = previous_ids.rbegin()->first; previous_ids.contains(id);
       id = previous_ids[id]) {
    ids.push_back(id);
  }
  replica.commit_index = replica.GetCommitIndex();
  std::ranges::reverse(ids);
  for (const EntryId id : ids) {
    const proto::SalvagedEntry& entry = entries_.at({id.index, id.term});
    replica.ReplaceEntriesFrom(id.index, DecodeSalvagedEntry(entry));
    replica.commit_index = std::max(replica.commit_index, entry.commit_index());
  }
}

void EntryPool::RemoveReplacedEntries(RecoveredReplica& replica) const {
  const EntryId last_id = replica.FindLastEntryId().value();
  const LogIndex commit_index = replica.GetCommitIndex();
  LogIndex kept_index = last_id.index;
  std::set<uint64_t> later_terms;
  for (const auto& [key, entry] : entries_) {
    if (entry.term() <= last_id.term || !later_terms.insert(entry.term()).second) continue;
    // This is the earliest known entry of a later term. Its log differs from the replica's at
    // `conflict_index`, and perhaps earlier unless the replica has its predecessor.
    const std::optional<EntryId> previous_id = FindPreviousId(entry);
    const bool has_predecessor = previous_id && replica.ContainsEntry(*previous_id);
    const LogIndex conflict_index = entry.index() - (previous_id && !has_predecessor ? 1 : 0);
    if (conflict_index <= commit_index || conflict_index > last_id.index) continue;
    kept_index = std::min(kept_index, has_predecessor ? previous_id->index : commit_index);
  }
  replica.entries.resize(kept_index - replica.checkpoint->index());
}

}  // namespace nyala::replication
