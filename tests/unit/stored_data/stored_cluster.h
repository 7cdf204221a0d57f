// A simulated cluster whose data directories are saved to, and loaded from, real files.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proto/tserver_write.pb.h"
#include "replication/host.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {

// Reads one server's subdirectory of those that StoredCluster::SaveDirectories() wrote.
simulation::DiskImage LoadDiskImage(const std::filesystem::path& directory);

// Three masters and three tablet servers. Their limits are small, so that their files are.
class StoredCluster {
 public:
  // Forms a new cluster.
  StoredCluster();
  // Starts on the data directories that SaveDirectories() wrote to `directory`.
  explicit StoredCluster(const std::filesystem::path& directory);

  // Writes one subdirectory per server, with what a kill at this moment would leave.
  void SaveDirectories(const std::filesystem::path& directory);

  void CheckpointAllReplicas();

  // Sends one tablet's write as it is, with the identity in `request`, to that tablet's leader.
  proto::WriteResponse::TabletResult SendWrite(const proto::WriteRequest& request,
                                               std::string rows);

  int64_t SumMetric(std::string_view name);
  simulation::SimulatedWorld& world() { return world_; }
  TestClient& client() { return *client_; }

 private:
  struct Server {
    simulation::SimulatedNode* node;
    replication::Host* host;
  };

  void StartNodes(const std::optional<std::filesystem::path>& directory);

  simulation::SimulatedWorld world_;
  std::vector<Server> servers_;
  std::unique_ptr<TestClient> client_;
  rpc::RpcClient* rpc_client_ = nullptr;
};

}  // namespace nyala::client
