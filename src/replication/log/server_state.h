// The durable facts about a server that belong to no replica: its identity and boot history, the
// bound of its clock and its peers' addresses.
#pragma once

#include <string>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "proto/replica_storage.pb.h"
#include "replication/host_environment.h"
#include "replication/log/log_replay.h"
#include "replication/log/shared_log.h"

namespace nyala::replication {

class ServerState {
 public:
  // Begins a new boot, as a new server if `recovered` has no identity. Stores nothing yet.
  ServerState(HostEnvironment& environment, SharedLog& log, RecoveredServer recovered,
              uint64_t directory_stamp);

  ServerId server_id() const { return ServerId(identity_.server_id()); }
  BootId boot_id() const { return BootId(identity_.boot_id()); }
  ClusterId cluster_id() const { return ClusterId(identity_.cluster_id()); }
  bool is_master() const { return identity_.is_master(); }

  void SetClusterId(ClusterId cluster_id);

  // Whether the log files were copied or restored since the server was last active. Such a copy may
  // lack writes that only one other server has, and that no witness has seen.
  bool is_data_copied() const { return identity_.directory_stamp() != directory_stamp_; }
  void AcceptCopiedData();

  // Logs all of the state, so that earlier records of it can be released.
  void AppendFullRecord();

  // Logs the delegate's shared state. It must precede the checkpoints that rely on it.
  void AppendSharedState();

  // See raft::Environment::StoreFence().
  bool StoreFence(Timestamp fence);

  // Empty if unknown.
  const std::string& GetAddress(ServerId server_id) const;
  proto::ServerAddress EncodeAddress(ServerId server_id) const;

  // Returns whether the address changed.
  bool SetAddress(ServerId server_id, const std::string& address);

  // Only the addresses of peers are durable.
  void AddPeer(ServerId server_id);
  void RemovePeer(ServerId server_id) { peer_ids_.erase(server_id); }

  proto::BootHistory GetBootHistory() const;

 private:
  void AppendAddress(ServerId server_id);

  HostEnvironment& environment_;
  SharedLog& log_;
  proto::HostRecord::Identity identity_;
  const uint64_t directory_stamp_;
  Timestamp appended_clock_bound_;
  Timestamp synced_clock_bound_;
  absl::btree_map<ServerId, std::string> addresses_;
  absl::btree_set<ServerId> peer_ids_;
};

}  // namespace nyala::replication
