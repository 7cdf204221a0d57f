#include "simulation/cluster/membership_faults.h"

#include "absl/strings/str_cat.h"
#include "tserver/tablet_server.h"

namespace nyala::simulation {
namespace {

constexpr Duration kResendInterval = 500ms;

}  // namespace

MembershipFaults::MembershipFaults(FaultEnvironment& environment)
    : environment_(environment),
      node_(environment.context().world().AddNode("operator")),
      rpc_client_(node_.Own(rpc::RpcClient::Create(node_.runtime(), {.silence_timeout = 10s}))) {
  SendRequestedStates();
}

std::vector<Fault> MembershipFaults::ListFaults() {
  return {
      {"replica_move", 12, [this] { return MoveReplicas(); }},
      {"leadership_transfer", 6, [this] { return TransferLeaderships(); }},
      {"master_removal", 3, [this] { return RemoveAndAddMaster(); }},
      {"duplicate_address", 2, [this] { return StartServerWithDuplicateAddress(); }},
      {"drain", 2, [this] { return SetServerMode(proto::SERVER_MODE_DRAINING); }},
      {"maintenance", 2, [this] { return SetServerMode(proto::SERVER_MODE_MAINTENANCE); }},
  };
}

std::string MembershipFaults::MoveReplicas() {
  SeededRandom& random = environment_.random();
  const SimulatedServer& server = *random.ChooseElement(environment_.cluster().tservers());
  proto::ReplaceReplicaRequest request;
  for (const proto::ReplicaStatus& status : ChooseLeaders(server)) {
    const SimulatedServer& target = *random.ChooseElement(environment_.cluster().tservers());
    // No master moves a tablet that is still being created.
    if (target.GetHost() == nullptr ||
        !environment_.cluster().HasAppliedCommand(TabletId(status.tablet_id()))) {
      continue;
    }
    const proto::Configuration& configuration = status.committed_configuration();
    proto::ReplaceReplicaRequest::Replacement& replacement = *request.add_replacements();
    replacement.set_tablet_id(status.tablet_id());
    replacement.set_expected_configuration_index(configuration.index());
    replacement.set_old_server_id(random.ChooseElement(configuration.members()).server_id());
    replacement.mutable_new_server()->set_server_id(target.GetHost()->GetServerId().value());
    replacement.mutable_new_server()->set_address(target.address);
  }
  if (request.replacements().empty()) return "";
  if (random.GenerateBool(90)) {
    SendRequest<proto::ReplaceReplicaResponse>(server, proto::METHOD_REPLACE_REPLICA, request);
  } else {
    SendStaleReplacements(server, request);
  }
  return absl::StrCat(request.replacements_size(), " tablets of ", server.node.name());
}

void MembershipFaults::SendStaleReplacements(const SimulatedServer& server,
                                             proto::ReplaceReplicaRequest request) {
  // An index below a committed configuration never becomes current again. Index 1 is a no-op's.
  for (auto& replacement : *request.mutable_replacements()) {
    const LogIndex index = replacement.expected_configuration_index();
    replacement.set_expected_configuration_index(index == 0 ? 1 : index - 1);
  }
  rpc_client_.Call<proto::ReplaceReplicaResponse>(
      {.address = server.address}, proto::METHOD_REPLACE_REPLICA, request, {},
      [this, count = request.replacements_size()](
          const absl::StatusOr<rpc::Reply<proto::ReplaceReplicaResponse>>& reply) {
        if (reply.ok() && reply->message.refusals_size() != count) {
          environment_.context().ReportFailure("a leader accepted a stale configuration index");
        }
      });
}

std::string MembershipFaults::TransferLeaderships() {
  const SimulatedServer& server = environment_.ChooseServer();
  proto::TransferLeadershipRequest request;
  for (const proto::ReplicaStatus& status : ChooseLeaders(server)) {
    proto::TransferLeadershipRequest::Transfer& transfer = *request.add_transfers();
    transfer.set_tablet_id(status.tablet_id());
    transfer.set_new_leader_id(environment_.random()
                                   .ChooseElement(status.committed_configuration().members())
                                   .server_id());
  }
  if (request.transfers().empty()) return "";
  SendRequest<proto::TransferLeadershipResponse>(server, proto::METHOD_TRANSFER_LEADERSHIP,
                                                 request);
  return absl::StrCat(request.transfers_size(), " tablets of ", server.node.name());
}

std::string MembershipFaults::SetServerMode(proto::ServerMode mode) {
  const SimulatedServer& server =
      *environment_.random().ChooseElement(environment_.cluster().tservers());
  proto::ServerMode& requested_mode = server_modes_[server.address] = mode;
  return server.node.name() + environment_.ScheduleRecovery([&requested_mode] {
    requested_mode = proto::SERVER_MODE_NORMAL;
  });
}

// An empty tablet server advertises the address of another. Neither may give up its data.
std::string MembershipFaults::StartServerWithDuplicateAddress() {
  SimulationContext& context = environment_.context();
  const SimulatedCluster& cluster = environment_.cluster();
  const SimulatedServer& holder = *environment_.random().ChooseElement(cluster.tservers());
  SimulatedNode& node = context.world().AddNode(absl::StrCat("duplicate", context.GenerateToken()));
  tserver::TabletServerOptions options = cluster.scenario().tserver;
  options.listen_address = node.name() + ":7050";
  options.host.advertised_address = holder.address;
  options.host.data_directory = kDataDirectory;
  options.master_addresses = cluster.GetMasterAddresses();
  auto server = tserver::TabletServer::Start(node.runtime(), std::move(options));
  context.ReportFailure(server.status());
  if (server.ok()) node.Own(*std::move(server));
  return holder.node.name() + environment_.ScheduleRecovery([&context, &node] {
    node.Crash(CrashKind::kKill);
    if (node.metrics().GetMetric("data_directories_discarded_total").value() != 0) {
      context.ReportFailure(node.name() + " has quarantined its data directory");
    }
  });
}

// A group of two masters survives no loss of data, so a run has either this fault or such losses.
std::string MembershipFaults::RemoveAndAddMaster() {
  const std::vector<SimulatedServer*>& masters = environment_.cluster().masters();
  if (masters.size() < 3 || !environment_.ReserveMasters(MasterFaultKind::kRemoval)) return "";
  const SimulatedServer& master = *masters.front();
  master_change_.set_remove_address(master.address);
  return master.node.name() + environment_.ScheduleRecovery([this, &master] {
    master_change_.set_add_address(master.address);
  });
}

// The requests are repeated for ever, because a delayed request may undo a later one.
void MembershipFaults::SendRequestedStates() {
  for (const auto& [address, mode] : server_modes_) {
    proto::SetServerModeRequest request;
    request.set_address(address);
    request.set_mode(mode);
    for (const SimulatedServer* master : environment_.cluster().masters()) {
      SendRequest<proto::SetServerModeResponse>(*master, proto::METHOD_SET_SERVER_MODE, request);
    }
  }
  if (master_change_.change_case() != proto::ChangeMastersRequest::CHANGE_NOT_SET) {
    for (const SimulatedServer* master : environment_.cluster().masters()) {
      SendRequest<proto::ChangeMastersResponse>(*master, proto::METHOD_CHANGE_MASTERS,
                                                master_change_);
    }
  }
  node_.executor().ScheduleTimer(node_.clock().GetMonotonicTime() + kResendInterval,
                                 [this] { SendRequestedStates(); });
}

std::vector<proto::ReplicaStatus> MembershipFaults::ChooseLeaders(const SimulatedServer& server) {
  std::vector<proto::ReplicaStatus> leaders;
  replication::Host* host = server.GetHost();
  if (host == nullptr) return leaders;
  for (const TabletId tablet_id : host->ListTablets()) {
    const replication::Replica& replica = *host->FindReplica(tablet_id);
    if (replica.IsReadyLeader() && environment_.random().GenerateBool(80)) {
      leaders.push_back(replica.GetStatus());
    }
  }
  return leaders;
}

}  // namespace nyala::simulation
