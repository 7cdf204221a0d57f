#include "unit/master_cluster/test_cluster.h"

#include <map>

#include "base/check.h"
#include "rpc/location_page.h"

namespace nyala::master {
namespace {

template <typename Server>
Server* OwnServer(simulation::SimulatedNode& node, absl::StatusOr<std::unique_ptr<Server>> server) {
  NYALA_CHECK(server.ok(), server.status().ToString());
  return &node.Own(*std::move(server));
}

}  // namespace

void TestServer::RestartWithEmptyDisk() {
  node.Crash(simulation::CrashKind::kKill);
  node.disk().Wipe();
  node.Start();
}

TestCluster::TestCluster(size_t tserver_count, uint64_t seed, MasterOptions options,
                         tserver::TabletServerOptions tserver_options)
    : world(seed), options_(std::move(options)), tserver_options_(std::move(tserver_options)) {
  simulation::SimulatedNode& client = world.AddNode("client");
  rpc_client_ = &client.Own(rpc::RpcClient::Create(client.runtime()));
  for (size_t index = 0; index < master_addresses.size(); ++index) AddMaster();
  for (size_t index = 0; index < tserver_count; ++index) AddTabletServer();
}

TestServer& TestCluster::AddMaster() {
  TestServer& server =
      masters.emplace_back(TestServer{world.AddNode(absl::StrCat("master", masters.size()))});
  const auto start = [this, &server] {
    MasterOptions options = options_;
    options.host.data_directory = "/data";
    options.host.observer = this;
    if (!server.location.empty()) options.host.location = server.location;
    if (!server.machine_id.empty()) options.host.machine_id = server.machine_id;
    options.listen_address = server.GetAddress();
    options.master_addresses = master_addresses;
    server.master = nullptr;
    server.master = OwnServer(server.node, Master::Start(server.node.runtime(), options));
  };
  server.node.SetProgram(start);
  start();
  return server;
}

TestServer& TestCluster::AddTabletServer() {
  TestServer& server =
      tservers.emplace_back(TestServer{world.AddNode(absl::StrCat("tserver", tservers.size()))});
  const auto start = [this, &server] {
    tserver::TabletServerOptions options = tserver_options_;
    options.host.data_directory = "/data";
    if (!server.location.empty()) options.location = server.location;
    if (!server.machine_id.empty()) options.host.machine_id = server.machine_id;
    options.listen_address = server.GetAddress();
    options.master_addresses = master_addresses;
    server.tserver =
        OwnServer(server.node, tserver::TabletServer::Start(server.node.runtime(), options));
  };
  server.node.SetProgram(start);
  start();
  return server;
}

proto::InitializeClusterRequest TestCluster::MakeInitializeRequest() const {
  proto::InitializeClusterRequest request;
  for (const TestServer& server : masters) {
    proto::ServerAddress& address = *request.add_masters();
    address.set_server_id(server.GetHost().GetServerId().value());
    address.set_address(server.GetAddress());
  }
  return request;
}

void TestCluster::InitializeCluster() {
  for (const TestServer& server : masters) {
    const auto response = CallServer<proto::InitializeClusterResponse>(
        server, proto::METHOD_INITIALIZE_CLUSTER, MakeInitializeRequest());
    NYALA_CHECK(response.ok(), response.status().ToString());
  }
  NYALA_CHECK(PollUntil([&] {
    const proto::GetClusterStatusResponse status = GetClusterStatus();
    return std::cmp_equal(
        std::ranges::count_if(status.tservers(), [](const auto& entry) { return entry.is_live(); }),
        tservers.size());
  }));
}

absl::StatusOr<proto::TableInfo> TestCluster::CreateTable(proto::CreateTableRequest request) {
  if (request.request_id() == 0) request.set_request_id(++last_request_id_);
  NYALA_ASSIGN_OR_RETURN(const auto response, CallLeader<proto::CreateTableResponse>(
                                                  proto::METHOD_CREATE_TABLE, request));
  return response.table();
}

absl::StatusOr<proto::TableInfo> TestCluster::AlterTable(proto::AlterTableRequest request) {
  if (request.request_id() == 0) request.set_request_id(++last_request_id_);
  NYALA_ASSIGN_OR_RETURN(const auto response,
                         CallLeader<proto::AlterTableResponse>(proto::METHOD_ALTER_TABLE, request));
  return response.table();
}

absl::Status TestCluster::DropTable(const std::string& name, uint64_t request_id) {
  proto::DropTableRequest request;
  request.set_name(name);
  request.set_request_id(request_id == 0 ? ++last_request_id_ : request_id);
  return CallLeader<proto::DropTableResponse>(proto::METHOD_DROP_TABLE, request).status();
}

absl::StatusOr<proto::TableInfo> TestCluster::GetTable(const std::string& name) {
  proto::GetTableRequest request;
  request.set_name(name);
  NYALA_ASSIGN_OR_RETURN(const auto response,
                         CallLeader<proto::GetTableResponse>(proto::METHOD_GET_TABLE, request));
  return response.table();
}

std::vector<proto::TabletLocation> TestCluster::ListLocations(const proto::TableInfo& table) {
  std::vector<proto::TabletLocation> locations;
  proto::GetLocationsRequest request;
  request.set_table_id(table.table_id());
  request.set_supports_splits(true);
  while (true) {
    const auto response =
        CallLeader<proto::GetLocationsResponse>(proto::METHOD_GET_LOCATIONS, request);
    NYALA_CHECK(response.ok(), response.status().ToString());
    const auto page = rpc::DecodeLocations(*response);
    for (const rpc::IndexedLocation& location : page.value()) {
      locations.push_back(rpc::ExpandLocation(*response, location));
    }
    if (!response->has_more()) return locations;
    request.set_partition_start(locations.back().partition_end());
  }
}

proto::GetClusterStatusResponse TestCluster::GetClusterStatus() {
  const auto response = CallLeader<proto::GetClusterStatusResponse>(
      proto::METHOD_GET_CLUSTER_STATUS, proto::GetClusterStatusRequest());
  NYALA_CHECK(response.ok(), response.status().ToString());
  return *response;
}

void TestCluster::WaitUntil(absl::FunctionRef<bool()> predicate, Duration timeout) {
  NYALA_CHECK(world.RunUntil(predicate, timeout), "the condition did not become true");
}

bool TestCluster::PollUntil(absl::FunctionRef<bool()> predicate, Duration timeout) {
  for (const Duration deadline = world.now() + timeout; !predicate(); world.RunFor(50ms)) {
    if (world.now() >= deadline) return false;
  }
  return true;
}

bool TestCluster::HasHealthyGroups(std::deque<TestServer>& servers, size_t group_count,
                                   int voter_count) {
  std::map<TabletId, int> replica_counts;
  size_t settled_count = 0;
  for (const TestServer& server : servers) {
    if (!server.node.is_running() || server.node.is_paused()) continue;
    for (const TabletId tablet_id : server.GetHost().ListTablets()) {
      const proto::ReplicaStatus status = server.GetHost().FindReplica(tablet_id)->GetStatus();
      const auto& members = status.committed_configuration().members();
      if (members.size() != voter_count || std::ranges::any_of(members, [](const auto& member) {
            return member.role() != proto::Member::VOTER;
          })) {
        return false;
      }
      ++replica_counts[tablet_id];
      if (status.is_leader()) ++settled_count;
    }
  }
  return settled_count == group_count && replica_counts.size() == group_count &&
         std::ranges::all_of(replica_counts,
                             [&](const auto& entry) { return entry.second == voter_count; });
}

bool TestCluster::HasHealthyTablets(size_t tablet_count) {
  return HasHealthyGroups(tservers, tablet_count, 3);
}

bool TestCluster::HasHealthyMasters(size_t master_count) {
  return HasHealthyGroups(masters, 1, static_cast<int>(master_count));
}

TestServer& TestCluster::WaitForLeaderMaster() {
  WaitUntil([&] { return FindLeader(kCatalogTabletId) != nullptr; });
  return *FindLeader(kCatalogTabletId);
}

TestServer* TestCluster::FindLeader(TabletId tablet_id) {
  for (TestServer& server : tablet_id == kCatalogTabletId ? masters : tservers) {
    if (!server.node.is_running() || server.node.is_paused()) continue;
    if (server.master == nullptr && server.tserver == nullptr) continue;
    const replication::Replica* replica = server.GetHost().FindReplica(tablet_id);
    if (replica != nullptr && replica->IsReadyLeader()) return &server;
  }
  return nullptr;
}

size_t TestCluster::CountLeaderships(const TestServer& server) const {
  return std::ranges::count_if(server.GetHost().ListTablets(), [&](TabletId tablet_id) {
    return server.GetHost().FindReplica(tablet_id)->IsReadyLeader();
  });
}

int64_t TestCluster::SumMetric(std::string_view name) const {
  int64_t sum = 0;
  for (const auto& node : world.nodes()) sum += node->metrics().GetMetric(name).value();
  return sum;
}

void TestCluster::OnEntryApplied(ServerId server_id, TabletId /*tablet_id*/, LogIndex /*index*/,
                                 const raft::Entry& entry) {
  if (!on_catalog_command || entry.type != raft::EntryType::kCommand) return;
  TestServer* leader = FindLeader(kCatalogTabletId);
  if (leader != nullptr && leader->GetHost().GetServerId() == server_id) {
    on_catalog_command(*leader);
  }
}

}  // namespace nyala::master
