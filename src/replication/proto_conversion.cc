#include "replication/proto_conversion.h"

#include "base/check.h"

namespace nyala::replication {

proto::Configuration ToProto(const raft::Configuration& configuration) {
  proto::Configuration result;
  result.set_index(configuration.index);
  result.set_replaced_server_id(configuration.replaced_server_id.value());
  result.set_is_repair(configuration.is_repair);
  for (const raft::Member& member : configuration.members) {
    proto::Member& added = *result.add_members();
    added.set_server_id(member.id.server_id.value());
    added.set_added_index(member.id.added_index);
    added.set_role(static_cast<proto::Member::Role>(member.role));
  }
  return result;
}

absl::StatusOr<raft::Configuration> FromProto(const proto::Configuration& configuration) {
  raft::Configuration result{.index = configuration.index(),
                             .replaced_server_id = ServerId(configuration.replaced_server_id()),
                             .is_repair = configuration.is_repair()};
  for (const proto::Member& member : configuration.members()) {
    result.members.push_back({{ServerId(member.server_id()), member.added_index()},
                              static_cast<raft::Role>(member.role())});
  }
  if (!result.IsValid()) {
    return absl::InvalidArgumentError(absl::StrCat(
        "configuration ", result.index, " has no voter, a repeated server or too many members"));
  }
  return result;
}

proto::Checkpoint::Extent ToProto(const storage::ExtentLocation& location) {
  proto::Checkpoint::Extent extent;
  extent.set_file_id(location.file_id);
  extent.set_offset(location.offset);
  extent.set_size(location.size);
  extent.set_checksum(location.checksum);
  return extent;
}

storage::ExtentLocation FromProto(const proto::Checkpoint::Extent& extent) {
  return {extent.file_id(), extent.offset(), extent.size(), extent.checksum()};
}

absl::StatusOr<raft::SnapshotPosition> GetSnapshotPosition(const proto::Checkpoint& checkpoint) {
  NYALA_ASSIGN_OR_RETURN(raft::Configuration configuration, FromProto(checkpoint.configuration()));
  return raft::SnapshotPosition{checkpoint.index(), Term(checkpoint.index_term()),
                                std::move(configuration), checkpoint.index_timestamp()};
}

proto::ServerAddress MakeServerAddress(ServerId server_id, const std::string& address) {
  proto::ServerAddress result;
  result.set_server_id(server_id.value());
  result.set_address(address);
  return result;
}

proto::LogPosition MakeLogPosition(uint64_t boot_id, uint64_t offset) {
  proto::LogPosition position;
  position.set_boot_id(boot_id);
  position.set_offset(offset);
  return position;
}

}  // namespace nyala::replication
