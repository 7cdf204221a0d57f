// Changes the members of the master group, on the leader.
#pragma once

#include "master/master_context.h"
#include "rpc/rpc_server.h"

namespace nyala::master {

class MasterMembership {
 public:
  explicit MasterMembership(MasterContext& context) : context_(context) {}

  // Replaces a member at whose address a master with a new ID has joined the cluster, and records
  // changed witnesses.
  void RunStep();

  void HandleChangeMasters(const proto::ChangeMastersRequest& request, rpc::ServerCallPtr call);

 private:
  void WriteWitnessLists();
  void RenewIdentity(ServerId server_id, const std::string& address);
  // Each returns whether the change is complete.
  absl::StatusOr<bool> AddMaster(const std::string& address,
                                 const proto::GetServerStatusResponse& identity);
  absl::StatusOr<bool> RemoveMaster(const std::string& address);

  // Starts a change unless one is pending. Either ID may be zero.
  bool HaveServersHeardOf(LogIndex configuration_index);
  absl::Status ReplaceMember(ServerId old_id, ServerId new_id, const std::string& new_address);

  MasterContext& context_;
  Duration next_poll_time_{};
  LogIndex witness_write_index_ = 0;
  LogIndex observed_index_ = 0;  // Of the configuration that was first seen at `observed_time_`.
  Duration observed_time_{};
  absl::btree_set<ServerId> polled_ids_;
  CallbackGuard guard_;
};

}  // namespace nyala::master
