// Conversions between Raft's types and their Protobuf forms.
#pragma once

#include "absl/status/statusor.h"
#include "proto/common.pb.h"
#include "proto/replica_storage.pb.h"
#include "raft/group.h"
#include "storage/extent_store.h"

namespace nyala::replication {

proto::Configuration ToProto(const raft::Configuration& configuration);
absl::StatusOr<raft::Configuration> FromProto(const proto::Configuration& configuration);

proto::Checkpoint::Extent ToProto(const storage::ExtentLocation& location);
storage::ExtentLocation FromProto(const proto::Checkpoint::Extent& extent);

absl::StatusOr<raft::SnapshotPosition> GetSnapshotPosition(const proto::Checkpoint& checkpoint);

proto::ServerAddress MakeServerAddress(ServerId server_id, const std::string& address);
proto::LogPosition MakeLogPosition(uint64_t boot_id, uint64_t offset);

}  // namespace nyala::replication
