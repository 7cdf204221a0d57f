#include "replication/replica_report.h"

#include "raft/configuration.h"

namespace nyala::replication {
namespace {

// The bits of a status's first byte, each of which announces some fields.
constexpr uint64_t kHasAddedIndex = 1;
constexpr uint64_t kIsLeader = 2;
constexpr uint64_t kHasFailedVoter = 4;
constexpr uint64_t kHasConfiguration = 8;

}  // namespace

void ReplicaReportWriter::AddStatus(const proto::ReplicaStatus& status) {
  AppendVarint(tablet_ids_, status.tablet_id() - last_tablet_id_);
  last_tablet_id_ = status.tablet_id();
  const proto::Configuration& configuration = status.committed_configuration();
  AppendVarint(statuses_, (status.added_index() != 0 ? kHasAddedIndex : 0) |
                              (status.is_leader() ? kIsLeader : 0) |
                              (status.failed_voter_id() != 0 ? kHasFailedVoter : 0) |
                              (configuration.index() != 0 ? kHasConfiguration : 0));
  if (status.added_index() != 0) AppendVarint(statuses_, status.added_index());
  if (status.is_leader()) AppendVarint(statuses_, status.term(), status.data_bytes());
  if (status.failed_voter_id() != 0) AppendServerId(status.failed_voter_id());
  if (configuration.index() == 0) return;
  AppendVarint(statuses_, configuration.index(), configuration.is_repair(),
               configuration.members_size());
  for (const proto::Member& member : configuration.members()) {
    AppendServerId(member.server_id());
    AppendVarint(statuses_, member.added_index() << 2 | member.role());
  }
  AppendServerId(configuration.replaced_server_id());
}

void ReplicaReportWriter::AppendServerId(uint64_t server_id) {
  const auto [entry, is_new] = server_indexes_.try_emplace(server_id, server_indexes_.size());
  AppendVarint(statuses_, entry->second);
  if (is_new) AppendFixed(statuses_, server_id);
}

std::string ReplicaReportWriter::Finish() const {
  std::string bytes;
  if (!tablet_ids_.empty()) AppendLengthPrefixed(bytes, tablet_ids_);
  return bytes + statuses_;
}

ReplicaReportReader::ReplicaReportReader(std::string_view bytes) : reader_(bytes) {
  if (bytes.empty()) return;
  ByteReader id_reader(reader_.ReadLengthPrefixed());
  for (uint64_t tablet_id = 0; !id_reader.empty();) {
    tablet_ids_.emplace_back(tablet_id += id_reader.ReadVarint());
  }
  if (!id_reader.ok()) reader_.MarkFailed();
}

const proto::ReplicaStatus* ReplicaReportReader::ReadStatus() {
  if (read_count_ == tablet_ids_.size()) return nullptr;
  const uint64_t flags = reader_.ReadVarint();
  status_.set_tablet_id(tablet_ids_[read_count_++].value());
  status_.set_added_index((flags & kHasAddedIndex) != 0 ? reader_.ReadVarint() : 0);
  status_.set_is_leader((flags & kIsLeader) != 0);
  status_.set_term(status_.is_leader() ? reader_.ReadVarint() : 0);
  status_.set_data_bytes(status_.is_leader() ? reader_.ReadVarint() : 0);
  status_.set_failed_voter_id((flags & kHasFailedVoter) != 0 ? ReadServerId() : 0);
  if (status_.committed_configuration().index() != 0) {
    status_.mutable_committed_configuration()->Clear();
  }
  if ((flags & kHasConfiguration) != 0) {
    ReadConfiguration(*status_.mutable_committed_configuration());
  }
  return reader_.ok() ? &status_ : nullptr;
}

void ReplicaReportReader::ReadConfiguration(proto::Configuration& configuration) {
  configuration.set_index(reader_.ReadVarint());
  configuration.set_is_repair(reader_.ReadVarint() != 0);
  const uint64_t member_count = reader_.ReadVarint();
  if (configuration.index() == 0 || member_count > raft::kMaxMemberCount) {
    return reader_.MarkFailed();
  }
  for (uint64_t index = 0; index < member_count; ++index) {
    proto::Member& member = *configuration.add_members();
    member.set_server_id(ReadServerId());
    const uint64_t index_and_role = reader_.ReadVarint();
    member.set_added_index(index_and_role >> 2);
    member.set_role(static_cast<proto::Member::Role>(index_and_role & 3));
  }
  configuration.set_replaced_server_id(ReadServerId());
}

uint64_t ReplicaReportReader::ReadServerId() {
  const uint64_t index = reader_.ReadVarint();
  if (index == server_ids_.size()) server_ids_.push_back(reader_.ReadFixed<uint64_t>());
  if (index < server_ids_.size()) return server_ids_[index];
  reader_.MarkFailed();
  return 0;
}

}  // namespace nyala::replication
