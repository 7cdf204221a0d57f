// Masters as witnesses.
#include <gtest/gtest.h>

#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"

namespace nyala::master {
namespace {

using simulation::CrashKind;

bool ChangeMasters(TestCluster& cluster, const proto::ChangeMastersRequest& request) {
  return cluster.PollUntil([&] {
    const auto response =
        cluster.CallLeader<proto::ChangeMastersResponse>(proto::METHOD_CHANGE_MASTERS, request);
    return response.ok() && response->is_complete();
  });
}

TEST(MasterWitnessTest, RemovedMasterIsNoWitnessWhenItsRemovalReturns) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("a", 4)).ok());
  proto::ChangeMastersRequest request;
  for (int count = 0; count < 3; ++count) {
    request.set_add_address(cluster.AddMaster().GetAddress());
    cluster.world.RunFor(2s);
    ASSERT_TRUE(ChangeMasters(cluster, request));
  }
  for (const int index : {0, 1, 2}) {
    request.set_remove_address(cluster.masters[index].GetAddress());
    ASSERT_TRUE(ChangeMasters(cluster, request));
  }
  for (const int index : {0, 1, 2}) cluster.masters[index].node.Crash(CrashKind::kKill);
  cluster.world.RunFor(10s);
  for (const int index : {0, 1, 2}) {
    for (TestServer* server : {&cluster.masters[3 + index], &cluster.tservers[index]}) {
      EXPECT_EQ(server->node.metrics().GetMetric("silent_witnesses").value(), 0)
          << server->GetAddress();
    }
  }
}

TEST(MasterWitnessTest, StartWaitsForTheRemainingMastersButNotForRemovedOnes) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  proto::ChangeMastersRequest request;
  for (int count = 0; count < 2; ++count) {
    request.set_add_address(cluster.AddMaster().GetAddress());
    cluster.world.RunFor(2s);
    ASSERT_TRUE(ChangeMasters(cluster, request));
  }
  cluster.world.RunFor(15s);
  TestServer& restarted_master = cluster.masters[0];
  restarted_master.node.Crash(CrashKind::kKill);
  for (const int index : {3, 4}) {
    request.set_remove_address(cluster.masters[index].GetAddress());
    ASSERT_TRUE(ChangeMasters(cluster, request));
    cluster.masters[index].node.Crash(CrashKind::kKill);
  }
  cluster.masters[1].node.Crash(CrashKind::kKill);
  restarted_master.node.Start();
  const auto is_active = [&] { return restarted_master.GetHost().IsActive(); };
  EXPECT_FALSE(cluster.world.RunUntil(is_active, 10s));
  cluster.masters[1].node.Start();
  EXPECT_TRUE(cluster.world.RunUntil(is_active, 10s));
}

}  // namespace
}  // namespace nyala::master
