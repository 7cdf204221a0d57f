#include "replication/log/tail_summary.h"

#include <algorithm>
#include <utility>

#include "base/coding.h"

namespace nyala::replication {
namespace {

// Bounds the work that each sync repeats for earlier batches.
constexpr size_t kMaxItemCount = 128;

using WitnessRecords = google::protobuf::RepeatedPtrField<proto::WitnessRecord>;

void MergeRecords(const WitnessRecords& updates, WitnessRecordMap& records) {
  for (const proto::WitnessRecord& update : updates) MergeWitnessRecord(update, records);
}

// A salvage merges `records` last, so none may be older than a logged record of its server.
void UpdateExistingRecords(const WitnessRecords& updates, WitnessRecordMap& records) {
  for (const proto::WitnessRecord& update : updates) {
    if (records.contains(ServerId(update.server_id()))) MergeWitnessRecord(update, records);
  }
}

void AppendRecords(std::string& bytes, const WitnessRecordMap& records) {
  AppendVarint(bytes, records.size());
  for (const auto& [server_id, record] : records) {
    AppendVarint(bytes, record.ByteSizeLong());
    record.AppendToString(&bytes);
  }
}

WitnessRecordMap ReadRecords(ByteReader& reader) {
  WitnessRecordMap records;
  for (size_t count = reader.ReadCount(); count > 0; --count) {
    proto::WitnessRecord record;
    if (!record.ParseFromString(std::string(reader.ReadLengthPrefixed()))) reader.MarkFailed();
    records[ServerId(record.server_id())] = record;
  }
  return records;
}

}  // namespace

std::string TailSummary::Encode() const {
  std::string bytes;
  AppendVarint(bytes, start_offset, clock, clock_bound, required_offsets.size());
  for (const wal::LogOffset offset : required_offsets) AppendVarint(bytes, offset - start_offset);
  AppendVarint(bytes, replicas.size());
  std::vector<std::pair<TabletId, ReplicaState>> sorted_replicas(replicas.begin(), replicas.end());
  std::ranges::sort(sorted_replicas, {}, &std::pair<TabletId, ReplicaState>::first);
  for (const auto& [tablet_id, state] : sorted_replicas) {
    AppendVarint(bytes, tablet_id.value(), state.term, state.last_entry_id.term,
                 state.last_entry_id.index);
  }
  AppendRecords(bytes, announced_positions);
  AppendRecords(bytes, witness_records);
  return bytes;
}

std::optional<TailSummary> TailSummary::Decode(std::string_view bytes) {
  ByteReader reader(bytes);
  TailSummary summary;
  summary.start_offset = reader.ReadVarint();
  summary.clock = reader.ReadVarint();
  summary.clock_bound = reader.ReadVarint();
  for (size_t count = reader.ReadCount(); count > 0; --count) {
    summary.required_offsets.push_back(summary.start_offset + reader.ReadVarint());
  }
  for (size_t count = reader.ReadCount(); count > 0; --count) {
    ReplicaState& state = summary.replicas[TabletId(reader.ReadVarint())];
    state.term = reader.ReadVarint();
    state.last_entry_id = {reader.ReadVarint(), reader.ReadVarint()};
  }
  summary.announced_positions = ReadRecords(reader);
  summary.witness_records = ReadRecords(reader);
  if (!reader.ok() || !reader.empty()) return std::nullopt;
  return summary;
}

proto::HostRecord TailSummary::MakeServerRecord() const {
  proto::HostRecord record;
  record.set_clock_bound(clock_bound);
  for (const auto& [id, position] : announced_positions)
    *record.add_announced_positions() = position;
  for (const auto& [id, position] : witness_records) *record.add_witness_records() = position;
  return record;
}

void TailSummaryBuilder::Restart(wal::LogOffset offset) {
  summary_ = {.start_offset = offset};
  summary_.replicas.reserve(kMaxItemCount + 1);
}

void TailSummaryBuilder::AddReplicaState(TabletId tablet_id, Term term, EntryId last_entry_id) {
  TailSummary::ReplicaState& state = summary_.replicas[tablet_id];
  state = {std::max(state.term, term.value()), std::max(state.last_entry_id, last_entry_id)};
}

void TailSummaryBuilder::AddCheckpoint(wal::LogOffset offset, const proto::Checkpoint& checkpoint) {
  // The checkpoint of a copy replaces all entries.
  const auto state = summary_.replicas.find(TabletId(checkpoint.tablet_id()));
  if (state != summary_.replicas.end() && checkpoint.last_index() == checkpoint.index()) {
    state->second = {checkpoint.term(), {checkpoint.index_term(), checkpoint.index()}};
  }
  summary_.required_offsets.push_back(offset);
}

void TailSummaryBuilder::AddDeletion(wal::LogOffset offset, TabletId tablet_id) {
  summary_.replicas.erase(tablet_id);
  summary_.required_offsets.push_back(offset);
}

void TailSummaryBuilder::AddServerRecord(wal::LogOffset offset, const proto::HostRecord& record) {
  if (record.has_term_start() || (record.has_clock_gaps() && !record.has_identity())) return;
  if (record.clock_bound() != 0 && !record.has_identity()) {
    summary_.clock_bound = record.clock_bound();
    return;
  }
  AddRedundantRecord(record);
  summary_.required_offsets.push_back(offset);
}

void TailSummaryBuilder::AddWitnessRecord(const proto::HostRecord& record) {
  MergeRecords(record.announced_positions(), summary_.announced_positions);
  MergeRecords(record.witness_records(), summary_.witness_records);
}

void TailSummaryBuilder::AddRedundantRecord(const proto::HostRecord& record) {
  UpdateExistingRecords(record.announced_positions(), summary_.announced_positions);
  UpdateExistingRecords(record.witness_records(), summary_.witness_records);
}

wal::Annotation TailSummaryBuilder::EncodeSummary(wal::LogOffset end_offset, Timestamp clock,
                                                  size_t max_bytes) {
  summary_.clock = clock;
  const size_t item_count = summary_.required_offsets.size() + summary_.replicas.size() +
                            summary_.announced_positions.size() + summary_.witness_records.size();
  wal::Annotation annotation{summary_.Encode()};
  annotation.is_archived = item_count > kMaxItemCount || annotation.contents.size() > max_bytes;
  if (annotation.is_archived) Restart(end_offset);
  return annotation;
}

}  // namespace nyala::replication
