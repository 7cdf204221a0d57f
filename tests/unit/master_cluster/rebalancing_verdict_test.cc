// The leader master's verdict tells a replica that is behind from one that has just been moved.
#include <gtest/gtest.h>

#include "diagnosis/health_summary.h"
#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"

namespace nyala::master {
namespace {

TEST(RebalancingVerdictTest, MovesToANewServerWithSlowDisksAreNoDegradation) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("events", 1000)).ok());
  cluster.world.RunFor(10s);
  const TestServer& added = cluster.AddTabletServer();
  for (TestServer& server : cluster.tservers) server.node.executor().SetMaxWorkDelay(100ms);
  ASSERT_TRUE(cluster.PollUntil([&] {
    const auto verdict = diagnosis::AssessCluster(cluster.GetClusterStatus());
    EXPECT_LE(verdict.GetState(), HealthState::kRebalancing) << verdict.ListFindings()[0].message;
    return HasFailure() || added.GetHost().ListTablets().size() >= 650;
  }));
}

TEST(RebalancingVerdictTest, LeadershipTransfersAreNoMoves) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("events", 30)).ok());
  cluster.world.RunFor(10s);
  for (TestServer& server : cluster.tservers) server.node.executor().SetMaxWorkDelay(100ms);
  proto::SetServerModeRequest request;
  request.set_address(cluster.tservers[0].GetAddress());
  request.set_mode(proto::SERVER_MODE_MAINTENANCE);
  cluster.StartCall(cluster.WaitForLeaderMaster(), proto::METHOD_SET_SERVER_MODE, request);
  for (const Duration end_time = cluster.world.now() + 3s; cluster.world.now() < end_time;) {
    ASSERT_EQ(cluster.GetClusterStatus().moving_count(), 0);
    cluster.world.RunFor(10ms);
  }
  EXPECT_EQ(cluster.CountLeaderships(cluster.tservers[0]), 0);
}

TEST(RebalancingVerdictTest, VoterThatStaysBehindIsReported) {
  TestCluster cluster(3, 1, {}, {.host = {.disk_stall_timeout = 1h}});
  cluster.InitializeCluster();
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("events", 6)).ok());
  cluster.world.RunFor(10s);
  // The voters on this server cannot acknowledge the first entry of the terms that follow.
  cluster.tservers[0].node.SetDiskHanging(true);
  cluster.tservers[1].node.Crash(simulation::CrashKind::kKill);
  cluster.tservers[1].node.Start();
  EXPECT_TRUE(
      cluster.PollUntil([&] { return cluster.GetClusterStatus().lagging_count() > 0; }, 10s));
  cluster.tservers[0].node.SetDiskHanging(false);
  EXPECT_TRUE(
      cluster.PollUntil([&] { return cluster.GetClusterStatus().lagging_count() == 0; }, 5s));
}

}  // namespace
}  // namespace nyala::master
