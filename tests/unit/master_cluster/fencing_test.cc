// Servers that must no longer count: superseded boots, and those that an operator has named as
// lost.
#include <gtest/gtest.h>

#include <map>

#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"

namespace nyala::master {
namespace {

using simulation::CrashKind;

TEST(FencingTest, SupersededBootOfAMasterConfirmsNoCatalogRead) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  cluster.world.RunFor(5s);
  TestServer& leader = cluster.WaitForLeaderMaster();
  TestServer& follower = cluster.masters[&leader == &cluster.masters[0] ? 1 : 0];
  TestServer& replacement = cluster.AddMaster();
  replacement.node.Crash(CrashKind::kKill);
  cluster.world.network().Partition({leader.node.name(), follower.node.name()});
  replacement.node.disk().RestoreImage(follower.node.disk().SaveImage());
  replacement.node.Start();
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("a", 1)).ok());

  cluster.world.network().SetLinkBlocked("client", leader.node.name(), false);
  cluster.world.network().SetLinkBlocked(leader.node.name(), "client", false);
  ASSERT_TRUE(leader.GetHost().FindReplica(kCatalogTabletId)->IsReadyLeader());
  const auto tables = cluster.CallServer<proto::ListTablesResponse>(
      leader, proto::METHOD_LIST_TABLES, proto::ListTablesRequest());
  EXPECT_TRUE(!tables.ok() || tables->has_error());
  const auto status = cluster.CallServer<proto::GetClusterStatusResponse>(
      leader, proto::METHOD_GET_CLUSTER_STATUS, proto::GetClusterStatusRequest());
  EXPECT_TRUE(status.ok() && !status->has_error());
}

TEST(FencingTest, EveryServerHasStoredTheBansWhenARecoveryReturns) {
  TestCluster cluster(7);
  cluster.InitializeCluster();
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("a", 1)).ok());
  cluster.world.RunFor(5s);
  proto::RecoverTabletsRequest request;
  std::map<ServerId, proto::BootHistory> histories;
  std::vector<TestServer*> others;
  others.reserve(cluster.masters.size());
  for (TestServer& server : cluster.masters) others.push_back(&server);
  for (TestServer& server : cluster.tservers) {
    if (server.GetHost().ListTablets().empty()) {
      others.push_back(&server);
      continue;
    }
    request.add_lost_addresses(server.GetAddress());
    histories[server.GetHost().GetServerId()] = server.GetHost().GetBootHistory();
    server.node.Pause();
  }
  cluster.world.RunFor(10s);
  ASSERT_TRUE(
      cluster.CallLeader<proto::RecoverTabletsResponse>(proto::METHOD_RECOVER_TABLETS, request)
          .ok());

  for (TestServer* server : others) server->node.Crash(CrashKind::kPowerLoss);
  // One runs at a time, so that it learns nothing from another.
  for (TestServer* server : others) {
    server->node.Start();
    cluster.world.RunFor(1s);
    for (const auto& [server_id, history] : histories) {
      EXPECT_EQ(server->GetHost().CheckBootHistory(server_id, history), proto::HISTORY_ROLLED_BACK)
          << server->GetAddress();
    }
    server->node.Crash(CrashKind::kKill);
  }
}

TEST(FencingTest, ServerThatMissedARecoveryBansTheNamedOnesAfterAHeartbeat) {
  TestCluster cluster(5);
  cluster.InitializeCluster();
  replication::Host& named = cluster.tservers[0].GetHost();
  const ServerId named_id = named.GetServerId();
  cluster.world.network().Partition({"tserver0", "tserver1"});
  cluster.world.RunFor(10s);
  proto::RecoverTabletsRequest request;
  request.add_lost_addresses(cluster.tservers[0].GetAddress());
  ASSERT_TRUE(
      cluster.CallLeader<proto::RecoverTabletsResponse>(proto::METHOD_RECOVER_TABLETS, request)
          .ok());
  const proto::BootHistory history = named.GetBootHistory();
  cluster.tservers[0].node.Crash(CrashKind::kKill);
  cluster.world.network().Heal();
  cluster.world.RunFor(10s);
  EXPECT_EQ(cluster.tservers[1].GetHost().CheckBootHistory(named_id, history),
            proto::HISTORY_ROLLED_BACK);
}

}  // namespace
}  // namespace nyala::master
