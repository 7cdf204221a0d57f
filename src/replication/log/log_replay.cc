#include "replication/log/log_replay.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "base/release.h"
#include "replication/entry_coding.h"
#include "replication/log/log_record.h"

namespace nyala::replication {
namespace {

void ReadMessage(ByteReader& reader, google::protobuf::MessageLite& message) {
  const std::string_view bytes = reader.remaining();
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) reader.MarkFailed();
}

// Keeps only the entries in [first_index, last_index].
void KeepEntries(RecoveredReplica& replica, LogIndex first_index, LogIndex last_index) {
  std::vector<raft::Entry>& entries = replica.entries;
  const auto get_position = [&](LogIndex index) {
    return static_cast<ptrdiff_t>(
        std::clamp(index, replica.first_index, replica.first_index + entries.size()) -
        replica.first_index);
  };
  entries.erase(entries.begin() + get_position(last_index + 1), entries.end());
  const ptrdiff_t dropped_count = get_position(first_index);
  entries.erase(entries.begin(), entries.begin() + dropped_count);
  entries.shrink_to_fit();
  replica.first_index += dropped_count;
}

// A lagging member then needs no copy, which a corrupt leader could not serve.
void UpdateUnreplicatedEntries(const proto::Checkpoint& checkpoint, RecoveredReplica& replica) {
  std::vector<raft::Entry> entries = std::exchange(replica.unreplicated_entries, {});
  if (checkpoint.unreplicated_entry_count() == 0) return;
  if (!replica.IsComplete()) entries.clear();
  LogIndex last_index =
      replica.IsComplete() ? replica.checkpoint->index() : replica.first_index - 1;
  for (const raft::Entry& entry : replica.entries) {
    if (last_index >= checkpoint.index()) break;
    ++last_index;
    raft::Entry& applied = entries.emplace_back(entry);
    applied.is_payload_released = applied.type == raft::EntryType::kCommand;
    if (applied.is_payload_released) applied.payload = {};
  }
  if (entries.empty() || last_index != checkpoint.index() ||
      entries.back().term.value() != checkpoint.index_term()) {
    return;
  }
  replica.unreplicated_base_term = Term(checkpoint.unreplicated_base_term());
  if (entries.size() != checkpoint.unreplicated_entry_count()) {
    // If the log has released the oldest entries, the first remaining one becomes the base.
    const auto count = std::min<size_t>(checkpoint.unreplicated_entry_count(), entries.size() - 1);
    const auto first = entries.end() - static_cast<ptrdiff_t>(count);
    replica.unreplicated_base_term = std::prev(first)->term;
    entries.erase(entries.begin(), first);
  }
  replica.unreplicated_entries = std::move(entries);
}

}  // namespace

void MergeWitnessRecord(const proto::WitnessRecord& update, WitnessRecordMap& records) {
  proto::WitnessRecord& record = records[ServerId(update.server_id())];
  if (record.has_position() && record.position().boot_id() == update.position().boot_id() &&
      update.earlier_boot_ids().empty()) {
    *record.mutable_position() = update.position();
  } else {
    record = update;
  }
}

std::optional<uint64_t> RecoveredReplica::FindTerm(LogIndex index) const {
  if (index - first_index < entries.size()) return entries[index - first_index].term.value();
  if (checkpoint && checkpoint->index() == index) return checkpoint->index_term();
  return std::nullopt;
}

std::optional<EntryId> RecoveredReplica::FindLastEntryId() const {
  if (!entries.empty()) {
    return EntryId{entries.back().term.value(), first_index + entries.size() - 1};
  }
  if (checkpoint) return EntryId{checkpoint->index_term(), checkpoint->index()};
  return std::nullopt;
}

LogIndex RecoveredReplica::GetCommitIndex() const {
  return std::clamp<LogIndex>(commit_index, checkpoint->index(),
                              checkpoint->index() + entries.size());
}

void RecoveredReplica::ReplaceEntriesFrom(LogIndex index, raft::Entry entry) {
  if (entries.empty() || index < first_index || index > first_index + entries.size()) {
    first_index = index;
  }
  entries.resize(index - first_index);
  entries.push_back(std::move(entry));
}

absl::Status LogReplay::AddRecord(wal::RecordLocation location, std::string_view record) {
  ByteReader reader(record);
  switch (reader.ReadFixed<RecordType>()) {
    case RecordType::kServer:
      NYALA_RETURN_IF_ERROR(AddServerRecord(reader));
      break;
    case RecordType::kCheckpoint:
      AddCheckpoint(location, reader);
      break;
    case RecordType::kHardState: {
      raft::HardState& hard_state = replicas_[TabletId(reader.ReadVarint())].hard_state;
      hard_state.term = Term(reader.ReadVarint());
      hard_state.has_voted = reader.ReadVarint() != 0;
      break;
    }
    case RecordType::kEntry:
      AddEntry(location, reader);
      break;
    case RecordType::kDeletion: {
      const TabletId tablet_id(reader.ReadVarint());
      replicas_.erase(tablet_id);
      server_.damaged_replicas.erase(tablet_id);
      break;
    }
    default:
      reader.MarkFailed();
  }
  if (reader.ok()) return absl::OkStatus();
  // The record passed its checksum, so the disk is not at fault.
  return absl::FailedPreconditionError(absl::StrFormat(
      "the log record at offset %d has an unknown format; was it written by a newer version?",
      location.offset));
}

absl::Status LogReplay::AddServerRecord(ByteReader& reader) {
  proto::HostRecord record;
  ReadMessage(reader, record);
  if (record.has_identity()) {
    if (record.identity().format_version() != kFormatVersion &&
        record.identity().format_version() != kFinalizedFormatVersion) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "the data has format version %d, but this program reads versions %d and %d",
          record.identity().format_version(), kFormatVersion, kFinalizedFormatVersion));
    }
    NYALA_RETURN_IF_ERROR(CheckFeatureLevel(record.identity().feature_level(), GetRelease()));
    server_.identity = record.identity();
    server_.damaged_replicas.clear();
  }
  for (const proto::VotingState& state : record.damaged_replicas()) {
    server_.damaged_replicas[TabletId(state.tablet_id())] = state;
  }
  if (const proto::TermStart& start = record.term_start(); record.has_term_start()) {
    missing_term_starts_.erase({TabletId(start.tablet_id()), Term(start.term())});
  }
  server_.child_tombstones.MergeRecord(record);
  if (record.has_clock_gaps()) server_.clock_gaps = record.clock_gaps();
  if (record.has_summary()) server_.summary = std::move(*record.mutable_summary());
  server_.clock_bound = std::max(server_.clock_bound, record.clock_bound());
  server_.clock = std::max(server_.clock, record.clock_bound());
  for (const proto::ServerAddress& address : record.addresses()) {
    server_.addresses[ServerId(address.server_id())] = address.address();
  }
  for (const proto::WitnessRecord& position : record.announced_positions()) {
    MergeWitnessRecord(position, server_.announced_positions);
  }
  if (record.has_witness_configuration()) {
    server_.witness_configuration = record.witness_configuration();
  }
  for (const proto::WitnessRecord& witness_record : record.witness_records()) {
    MergeWitnessRecord(witness_record, server_.witness_records);
  }
  for (std::string& bytes : *record.mutable_common_states()) {
    const auto state = std::make_shared<const CommonState>(std::move(bytes));
    server_.common_states[state->id] = state;
  }
  if (record.has_shared_state()) server_.shared_state = std::move(*record.mutable_shared_state());
  return absl::OkStatus();
}

void LogReplay::AddCheckpoint(wal::RecordLocation location, ByteReader& reader) {
  proto::Checkpoint checkpoint;
  ReadMessage(reader, checkpoint);
  RecoveredReplica& replica = replicas_[TabletId(checkpoint.tablet_id())];
  UpdateUnreplicatedEntries(checkpoint, replica);
  KeepEntries(replica, checkpoint.index() + 1, checkpoint.last_index());
  replica.hard_state = {Term(checkpoint.term()), checkpoint.has_voted()};
  replica.checkpoint_location = location;
  server_.clock = std::max(server_.clock, checkpoint.clock());
  replica.checkpoint = std::move(checkpoint);
}

void LogReplay::AddEntry(wal::RecordLocation location, ByteReader& reader) {
  const EntryRecord record = EntryRecord::Decode(reader);
  raft::Entry entry{.term = record.term,
                    .timestamp = record.timestamp,
                    .payload = SharedBuffer::CopyFrom(record.payload),
                    .stored_offset = location.offset,
                    .stored_size = location.size};
  DecodeEntryKind(record.kind, entry);
  if (!IsValidEntry(record.index, entry)) reader.MarkFailed();
  server_.clock = std::max(server_.clock, record.timestamp);

  RecoveredReplica& replica = replicas_[record.tablet_id];
  replica.commit_index = std::max(replica.commit_index, record.commit_index);
  const std::optional<uint64_t> previous_term = replica.FindTerm(record.index - 1);
  if (previous_term && Term(*previous_term) != entry.term) {
    missing_term_starts_.emplace(record.tablet_id, entry.term);
  }
  const std::vector<raft::Entry>& entries = replica.entries;
  const size_t position = record.index - replica.first_index;
  // An entry that was rewritten forward removes no later one: a crash may have ended the rewrite.
  if (position < entries.size() && entries[position].term == entry.term) return;
  replica.ReplaceEntriesFrom(record.index, std::move(entry));
}

absl::Status LogReplay::CheckComplete() const {
  for (const auto& [tablet_id, replica] : replicas_) {
    if (!server_.identity || !replica.IsComplete()) {
      return absl::DataLossError(
          absl::StrFormat("the log lacks earlier records of tablet %d", tablet_id.value()));
    }
  }
  return absl::OkStatus();
}

}  // namespace nyala::replication
