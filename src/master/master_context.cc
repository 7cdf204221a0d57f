#include "master/master_context.h"

#include "absl/strings/str_cat.h"

namespace nyala::master {

proto::TabletError MasterContext::MakeNotLeaderError() const {
  if (const replication::Replica* replica = FindCatalogReplica()) {
    return replica->MakeNotLeaderError();
  }
  proto::TabletError error;
  error.set_code(proto::TabletError::NOT_LEADER);
  error.set_message(host.GetClusterId()
                        ? "this master has not received the catalog yet"
                        : "this master belongs to no cluster; run 'nyala cluster init' once");
  return error;
}

proto::TabletError MasterContext::MakeOverloadedError() const {
  proto::TabletError error;
  error.set_code(proto::TabletError::OVERLOADED);
  error.set_message(absl::StrCat(options.max_waiting_request_count, " calls are already waiting"));
  error.set_retry_after_ms(static_cast<uint32_t>(options.tick_interval / 1ms));
  return error;
}

Configuration MasterContext::GetMasterConfiguration() const {
  const replication::Replica* replica = FindCatalogReplica();
  if (replica == nullptr) return {};
  return replication::FromProto(replica->GetStatus().committed_configuration())
      .value_or(Configuration());
}

std::vector<proto::ServerAddress> MasterContext::ListMasters() const {
  std::vector<proto::ServerAddress> masters;
  for (const Member& member : GetMasterConfiguration().members) {
    proto::ServerAddress& master = masters.emplace_back();
    master.set_server_id(member.id.server_id.value());
    master.set_address(host.GetServerAddress(member.id.server_id));
  }
  return masters;
}

proto::MasterList MasterContext::GetMasterList() const {
  proto::MasterList list;
  list.set_configuration_index(GetMasterConfiguration().index);
  for (const proto::ServerAddress& master : ListMasters()) {
    if (!master.address().empty()) list.add_member_addresses(master.address());
  }
  list.mutable_configured_addresses()->Assign(options.master_addresses.begin(),
                                              options.master_addresses.end());
  return list;
}

rpc::CallOptions MasterContext::MakeCommandOptions(const proto::ServerAddress& server,
                                                   Duration timeout) const {
  return {.address = server.address(),
          .cluster_id = host.GetClusterId(),
          .server_id = ServerId(server.server_id()),
          .timeout = timeout,
          .master_epoch = catalog.recovery_timestamp()};
}

proto::ServerAddress MasterContext::GetTabletServerAddress(ServerId server_id) const {
  proto::ServerAddress address;
  address.set_server_id(server_id.value());
  address.set_address(view.GetRoutingAddress(server_id));
  return address;
}

std::string MasterContext::GetServerName(ServerId server_id) const {
  const ServerView* server = view.FindServer(server_id);
  std::string name = server != nullptr ? server->address : host.GetServerAddress(server_id);
  if (name.empty()) name = host.GetFormerAddress(server_id);
  return name.empty() ? FormatServerId(server_id) : name;
}

LogIndex MasterContext::ProposeCommand(proto::CatalogCommand command) const {
  replication::Replica* replica = FindCatalogReplica();
  if (replica == nullptr) return 0;
  command.set_format_version(kCatalogFormatVersion);
  const absl::StatusOr<replication::Proposal> proposal =
      replica->Propose(SharedBuffer(command.SerializeAsString()));
  return proposal.ok() ? proposal->index : 0;
}

absl::Status MakeUnknownAddressError(const std::string& address) {
  return absl::NotFoundError(absl::StrCat("no tablet server has the address '", address,
                                          "'; 'nyala cluster check' lists the addresses"));
}

}  // namespace nyala::master
