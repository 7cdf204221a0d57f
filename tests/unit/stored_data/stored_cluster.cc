#include "unit/stored_data/stored_cluster.h"

#include <algorithm>
#include <fstream>
#include <iterator>

#include "master/master.h"
#include "tserver/tablet_server.h"

namespace nyala::client {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDataDirectory = "/data";
// Each simulation starts at the same wall time. A loaded cluster runs after the saved one ended.
constexpr Duration kLoadedClockSkew = 5min;

std::string GetAddress(const std::string& node_name) { return node_name + ":7051"; }

}  // namespace

simulation::DiskImage LoadDiskImage(const fs::path& directory) {
  simulation::DiskImage image;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    if (!entry.is_regular_file()) continue;
    std::ifstream file(entry.path(), std::ios::binary);
    image.files[kDataDirectory / entry.path().lexically_relative(directory)].assign(
        std::istreambuf_iterator<char>(file), {});
  }
  return image;
}

StoredCluster::StoredCluster() : world_(/*seed=*/1) {
  StartNodes(std::nullopt);
  EXPECT_THAT(client_->Run<absl::StatusOr<uint64_t>>(
                  [&](auto on_done) { client_->core().InitializeCluster(60s, on_done); }),
              IsOk());
  world_.RunFor(3s);
}

// Another seed, since a start must not draw the boot IDs and file IDs of the saved cluster.
StoredCluster::StoredCluster(const fs::path& directory) : world_(/*seed=*/2) {
  StartNodes(directory);
  world_.RunFor(3s);
}

void StoredCluster::StartNodes(const std::optional<fs::path>& directory) {
  const std::vector<std::string> masters = {GetAddress("master0"), GetAddress("master1"),
                                            GetAddress("master2")};
  for (const std::string name :
       {"master0", "master1", "master2", "tserver0", "tserver1", "tserver2"}) {
    simulation::SimulatedNode& node = world_.AddNode(name);
    if (directory) {
      node.Crash(simulation::CrashKind::kKill);
      node.disk().RestoreImage(LoadDiskImage(*directory / name));
      node.clock().SetWallSkew(kLoadedClockSkew);
      node.Start();
    }
    const replication::HostOptions host{.data_directory = kDataDirectory,
                                        .advertised_address = GetAddress(name),
                                        .log_file_bytes = 4 * kKiB};
    const auto add_server = [&](auto server) {
      NYALA_CHECK(server.ok(), name + " does not start: " + server.status().ToString());
      servers_.push_back({&node, &node.Own(*std::move(server)).GetHost()});
    };
    if (name.starts_with("master")) {
      add_server(master::Master::Start(
          node.runtime(),
          {.host = host, .listen_address = GetAddress(name), .master_addresses = masters}));
    } else {
      tserver::TabletServerOptions options{
          .host = host, .listen_address = GetAddress(name), .master_addresses = masters};
      options.storage.segment.block_row_count = 40;
      options.storage.min_tier_bytes = 1 * kKiB;
      add_server(tserver::TabletServer::Start(node.runtime(), options));
    }
  }
  simulation::SimulatedNode& node = world_.AddNode("client");
  client_ = std::make_unique<TestClient>(world_, node, CoreOptions{.master_addresses = masters});
  rpc_client_ = &node.Own(rpc::RpcClient::Create(node.runtime()));
}

void StoredCluster::SaveDirectories(const fs::path& directory) {
  for (const Server& server : servers_) {
    for (const auto& [path, bytes] : server.node->disk().SaveImage().files) {
      const fs::path target =
          directory / server.node->name() / fs::path(path).lexically_relative(kDataDirectory);
      fs::create_directories(target.parent_path());
      std::ofstream(target, std::ios::binary) << bytes;
    }
  }
}

void StoredCluster::CheckpointAllReplicas() {
  world_.RunFor(1s);
  for (const Server& server : servers_) {
    for (const TabletId tablet_id : server.host->ListTablets()) {
      server.host->FindReplica(tablet_id)->RequestCheckpoint();
    }
  }
  world_.RunFor(2s);
}

proto::WriteResponse::TabletResult StoredCluster::SendWrite(const proto::WriteRequest& request,
                                                            std::string rows) {
  const auto leader = std::ranges::find_if(servers_, [&](const Server& server) {
    const auto* replica = server.host->FindReplica(TabletId(request.writes(0).tablet_id()));
    return replica != nullptr && replica->IsReadyLeader();
  });
  NYALA_CHECK(leader != servers_.end(), "the tablet has no leader");
  proto::WriteResponse response;
  const auto status = client_->Run<absl::Status>([&](auto on_done) {
    rpc_client_->Call<proto::WriteResponse>(
        {.address = GetAddress(leader->node->name())}, proto::METHOD_WRITE, request,
        {SharedBuffer(std::move(rows))},
        [&response, on_done](const absl::StatusOr<rpc::Reply<proto::WriteResponse>>& reply) {
          if (reply.ok()) response.MergeFrom(reply->message);
          if (!reply.ok() || reply->is_last) on_done(reply.status());
        });
  });
  NYALA_CHECK(status.ok() && response.results_size() == 1, status.ToString());
  return response.results(0);
}

int64_t StoredCluster::SumMetric(std::string_view name) {
  int64_t sum = 0;
  for (const Server& server : servers_) sum += server.node->metrics().GetMetric(name).value();
  return sum;
}

}  // namespace nyala::client
