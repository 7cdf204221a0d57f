// Heartbeats, joining and the rejoin check, against the mock master.
#include <algorithm>
#include <set>

#include "proto/tserver_admin.pb.h"
#include "replication/replica_report.h"
#include "unit/tserver/tserver_fixture.h"

namespace nyala::tserver {
namespace {

using MasterReporterTest = TserverFixture;

std::vector<TabletId> ListReportedTablets(const proto::HeartbeatRequest& heartbeat) {
  return replication::ReplicaReportReader(heartbeat.replica_report()).tablet_ids();
}

TEST_F(MasterReporterTest, NewServerWaitsForAnInitializedMaster) {
  heartbeat_response_.set_cluster_id(0);
  StartServers();
  world_.RunFor(5s);
  EXPECT_FALSE(GetHost(0).IsActive());
  heartbeat_response_.set_cluster_id(kClusterId);
  world_.RunFor(200ms);
  EXPECT_EQ(GetHost(0).GetClusterId(), ClusterId(kClusterId));
  EXPECT_TRUE(heartbeats_["ts0:1"].back().is_active());
  EXPECT_TRUE(std::ranges::any_of(heartbeats_["ts0:1"], [](const auto& heartbeat) {
    return heartbeat.is_full_report() && heartbeat.cluster_id() == kClusterId;
  }));
}

TEST_F(MasterReporterTest, ReportsOnlyChangesAndDoesSoPromptly) {
  StartCluster();
  std::vector<proto::HeartbeatRequest>& heartbeats = heartbeats_["ts0:1"];
  heartbeats.clear();
  world_.RunFor(5s);
  EXPECT_NEAR(heartbeats.size(), 10, 1);
  for (const auto& heartbeat : heartbeats) EXPECT_EQ(heartbeat.replica_report(), "");

  heartbeats.clear();
  proto::DeleteReplicasRequest request;
  request.add_deletions()->set_tablet_id(kTabletId.value());
  StartCall<proto::DeleteReplicasResponse>(0, proto::METHOD_DELETE_REPLICAS, request);
  EXPECT_TRUE(world_.RunUntil(
      [&] { return !heartbeats.empty() && heartbeats.back().deleted_tablet_ids_size() == 1; },
      30ms));
}

TEST_F(MasterReporterTest, RepeatsOnlyTheChangesOfAFailedCall) {
  StartCluster();
  world_.network().Partition({"master"});
  GetHost(0).DeleteDroppedReplica(kTabletId);
  world_.RunFor(3s);
  world_.network().Heal();
  heartbeats_.clear();
  world_.RunFor(2s);
  const std::vector<proto::HeartbeatRequest>& heartbeats = heartbeats_["ts0:1"];
  EXPECT_TRUE(std::ranges::none_of(heartbeats, &proto::HeartbeatRequest::is_full_report));
  EXPECT_TRUE(std::ranges::any_of(heartbeats, &proto::HeartbeatRequest::deleted_tablet_ids_size));
}

TEST_F(MasterReporterTest, FullReportStaysWithinItsCreditAndResumesAfterAFailedCall) {
  options_.report_count_without_credit = 16;
  StartCluster();
  for (uint64_t tablet_id = 100; tablet_id < 199; ++tablet_id) {
    StartCall<proto::CreateReplicasResponse>(0, proto::METHOD_CREATE_REPLICAS,
                                             MakeCreateRequest(0, TabletId(tablet_id)));
  }
  world_.RunFor(10s);
  std::vector<proto::HeartbeatRequest>& heartbeats = heartbeats_["ts0:1"];
  heartbeats.clear();
  heartbeat_response_.set_needs_full_report(true);
  ASSERT_TRUE(world_.RunUntil([&] { return !heartbeats.empty(); }));
  heartbeat_response_.set_needs_full_report(false);
  heartbeats.clear();
  world_.RunFor(100ms);
  ASSERT_EQ(heartbeats.size(), 1);
  EXPECT_EQ(ListReportedTablets(heartbeats[0]).size(), 16);
  EXPECT_EQ(heartbeats[0].unreported_count(), 84);

  world_.network().Partition({"master"});
  world_.RunFor(3s);
  world_.network().Heal();
  heartbeat_response_.set_report_credit(40);
  world_.RunFor(3s);
  std::set<uint64_t> tablet_ids;
  for (const proto::HeartbeatRequest& heartbeat : heartbeats) {
    EXPECT_EQ(heartbeat.is_full_report(), tablet_ids.empty());
    EXPECT_LE(ListReportedTablets(heartbeat).size(), 40);
    for (const TabletId id : ListReportedTablets(heartbeat)) tablet_ids.insert(id.value());
    EXPECT_TRUE(heartbeat.is_full_report_unfinished() || tablet_ids.size() == 100);
  }
  EXPECT_FALSE(heartbeats.back().is_full_report_unfinished());
}

TEST_F(MasterReporterTest, FollowsTheListOfMasters) {
  StartCluster();
  simulation::SimulatedNode& node = world_.AddNode("added");
  int heartbeat_count = 0;
  node.Own(*rpc::RpcServer::Listen(node.runtime(), "added:1"))
      .RegisterMethod<proto::HeartbeatRequest>(
          proto::METHOD_HEARTBEAT,
          [&](const proto::HeartbeatRequest&, const rpc::ServerCallPtr& call) {
            ++heartbeat_count;
            call->Respond(heartbeat_response_);
          });
  heartbeat_response_.add_masters()->set_address("added:1");
  world_.RunFor(2s);
  EXPECT_GE(heartbeat_count, kServerCount);
  heartbeat_response_.mutable_masters()->RemoveLast();
  world_.RunFor(2s);
  heartbeat_count = 0;
  world_.RunFor(2s);
  EXPECT_EQ(heartbeat_count, 0);
}

TEST_F(MasterReporterTest, RestartedServersServeWithEveryMasterDown) {
  StartCluster();
  WriteRows(EncodeRow(Operation::kInsert, 1, 1));
  master_node_->Crash(simulation::CrashKind::kPowerLoss);
  RestartAllServers();
  EXPECT_EQ(GetRow(1), "1,none");
}

TEST_F(MasterReporterTest, RolledBackServerRejoinsAsANewServer) {
  StartCluster();
  const uint64_t old_server_id = GetHost(0).GetServerId().value();
  heartbeats_.clear();
  heartbeat_response_.set_is_rolled_back(true);
  ASSERT_TRUE(world_.RunUntil([&] { return heartbeats_.contains("ts0:1"); }));
  heartbeat_response_.set_is_rolled_back(false);
  world_.RunFor(5s);
  EXPECT_NE(heartbeats_["ts0:1"].back().server().server_id(), old_server_id);
  EXPECT_EQ(GetHost(0).FindReplica(kTabletId), nullptr);
}

TEST_F(MasterReporterTest, CreationForAnEarlierBootIsRefused) {
  StartCluster();
  const proto::CreateReplicasRequest request = MakeCreateRequest(0, TabletId(3));
  RestartAllServers();
  EXPECT_FALSE(WaitForCall(StartCall<proto::CreateReplicasResponse>(
                               0, proto::METHOD_CREATE_REPLICAS, request))
                   .status.ok());
  EXPECT_EQ(GetHost(0).FindReplica(TabletId(3)), nullptr);
}

}  // namespace
}  // namespace nyala::tserver
