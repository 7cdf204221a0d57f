// Real masters and tablet servers on the simulated runtime, driven by raw RPCs.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "master/master.h"
#include "proto/master.pb.h"
#include "simulation/runtime/simulated_world.h"
#include "tserver/tablet_server.h"

namespace nyala::master {

struct TestServer {
  std::string GetAddress() const { return node.name() + ":" + std::to_string(port); }
  replication::Host& GetHost() const { return master ? master->GetHost() : tserver->GetHost(); }
  void RestartWithEmptyDisk();

  simulation::SimulatedNode& node;
  Master* master = nullptr;  // Valid while the node runs, like `tserver`.
  tserver::TabletServer* tserver = nullptr;
  // These take effect with the next start.
  int port = 1;
  std::string location;
  std::string machine_id;
};

class TestCluster final : private replication::HostObserver {
 public:
  // Starts three masters, which are not initialized yet.
  explicit TestCluster(size_t tserver_count, uint64_t seed = 1, MasterOptions options = {},
                       tserver::TabletServerOptions tserver_options = {});

  TestServer& AddMaster();
  TestServer& AddTabletServer();

  // Initializes the cluster, and waits until the leader has heard from every tablet server.
  void InitializeCluster();
  proto::InitializeClusterRequest MakeInitializeRequest() const;

  // Runs the simulation until the final response.
  template <typename Response>
  absl::StatusOr<Response> CallServer(const TestServer& server, proto::Method method,
                                      const google::protobuf::MessageLite& request,
                                      Duration timeout = 5s) {
    std::optional<absl::StatusOr<Response>> result;
    Response merged;
    rpc_client_->Call<Response>({.address = server.GetAddress(), .timeout = timeout}, method,
                                request, {}, [&](absl::StatusOr<rpc::Reply<Response>> reply) {
                                  if (!reply.ok()) {
                                    result = reply.status();
                                    return;
                                  }
                                  merged.MergeFrom(reply->message);
                                  if (reply->is_last) result = merged;
                                });
    WaitUntil([&] { return result.has_value(); });
    return *std::move(result);
  }

  // Ignores the responses.
  void StartCall(const TestServer& server, proto::Method method,
                 const google::protobuf::MessageLite& request) {
    rpc_client_->Call<proto::EncodedMessage>({.address = server.GetAddress(), .timeout = 5s},
                                             method, request, {}, [](const auto& /*reply*/) {});
  }

  // Tries the masters in turn until one answers as the leader or refuses.
  template <typename Response>
  absl::StatusOr<Response> CallLeader(proto::Method method,
                                      const google::protobuf::MessageLite& request,
                                      Duration timeout = 60s) {
    const Duration deadline = world.now() + timeout;
    for (size_t attempt = 0; world.now() < deadline; ++attempt) {
      absl::StatusOr<Response> response =
          CallServer<Response>(masters[attempt % masters.size()], method, request);
      if (response.ok() ? !response->has_error()
                        : !absl::IsUnavailable(response.status()) &&
                              !absl::IsDeadlineExceeded(response.status())) {
        return response;
      }
      world.RunFor(10ms);
    }
    return absl::UnavailableError("no master answered as the leader");
  }

  // These assign a request ID unless the request has one.
  absl::StatusOr<proto::TableInfo> CreateTable(proto::CreateTableRequest request);
  absl::StatusOr<proto::TableInfo> AlterTable(proto::AlterTableRequest request);
  absl::Status DropTable(const std::string& name, uint64_t request_id = 0);

  absl::StatusOr<proto::TableInfo> GetTable(const std::string& name);
  std::vector<proto::TabletLocation> ListLocations(const proto::TableInfo& table);
  proto::GetClusterStatusResponse GetClusterStatus();

  // Aborts after `timeout`.
  void WaitUntil(absl::FunctionRef<bool()> predicate, Duration timeout = 120s);
  // Like WaitUntil(), for a predicate that is too slow to evaluate after each event.
  [[nodiscard]] bool PollUntil(absl::FunctionRef<bool()> predicate, Duration timeout = 120s);

  // By the running servers' own state: there are exactly `tablet_count` tablets, each with a
  // leader, three running voters and no other replica.
  bool HasHealthyTablets(size_t tablet_count);
  bool HasHealthyMasters(size_t master_count);

  TestServer& WaitForLeaderMaster();
  TestServer* FindLeader(TabletId tablet_id);
  size_t CountLeaderships(const TestServer& server) const;
  int64_t SumMetric(std::string_view name) const;

  simulation::SimulatedWorld world;
  // Every server gets these with its next start.
  std::vector<std::string> master_addresses = {"master0:1", "master1:1", "master2:1"};
  std::deque<TestServer> masters;
  std::deque<TestServer> tservers;
  // Called just before the leader master applies a catalog command.
  std::function<void(TestServer&)> on_catalog_command;

 private:
  void OnLeaderElected(ServerId /*server_id*/, TabletId /*tablet_id*/, Term /*term*/) override {}
  void OnEntryApplied(ServerId server_id, TabletId tablet_id, LogIndex index,
                      const raft::Entry& entry) override;
  bool HasHealthyGroups(std::deque<TestServer>& servers, size_t group_count, int voter_count);

  MasterOptions options_;
  tserver::TabletServerOptions tserver_options_;
  rpc::RpcClient* rpc_client_ = nullptr;
  uint64_t last_request_id_ = 1000;
};

}  // namespace nyala::master
