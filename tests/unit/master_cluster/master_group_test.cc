#include <gtest/gtest.h>

#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"

namespace nyala::master {
namespace {

using simulation::CrashKind;

absl::Status SendInitialization(TestCluster& cluster, const TestServer& master,
                                const proto::InitializeClusterRequest& request) {
  cluster.world.RunFor(100ms);  // The client notices a connection that a restart has closed.
  return cluster
      .CallServer<proto::InitializeClusterResponse>(master, proto::METHOD_INITIALIZE_CLUSTER,
                                                    request)
      .status();
}

bool ChangeMasters(TestCluster& cluster, const proto::ChangeMastersRequest& request) {
  return cluster.PollUntil([&] {
    return cluster.CallLeader<proto::ChangeMastersResponse>(proto::METHOD_CHANGE_MASTERS, request)
        .value()
        .is_complete();
  });
}

TEST(MasterGroupTest, EmptyMastersNeverStartACluster) {
  TestCluster cluster(3);
  cluster.world.RunFor(1min);
  for (const TestServer& master : cluster.masters) EXPECT_FALSE(master.GetHost().GetClusterId());
  EXPECT_FALSE(cluster.tservers[0].GetHost().GetClusterId());
}

TEST(MasterGroupTest, InterruptedInitializationCanBeRepeated) {
  TestCluster cluster(3);
  ASSERT_TRUE(
      SendInitialization(cluster, cluster.masters[0], cluster.MakeInitializeRequest()).ok());
  cluster.world.RunFor(10s);
  cluster.InitializeCluster();
  cluster.InitializeCluster();
  EXPECT_TRUE(cluster.PollUntil([&] { return cluster.HasHealthyMasters(3); }));
}

TEST(MasterGroupTest, MasterThatMissedTheInitializationGetsACopy) {
  TestCluster cluster(0);
  for (const int index : {0, 1}) {
    ASSERT_TRUE(
        SendInitialization(cluster, cluster.masters[index], cluster.MakeInitializeRequest()).ok());
  }
  EXPECT_TRUE(cluster.PollUntil([&] { return cluster.HasHealthyMasters(3); }));
}

TEST(MasterGroupTest, EachMasterInTurnReturnsEmptyAndIsAddedAgain) {
  TestCluster cluster(3, 1, {.checkpoint_interval_bytes = 1});
  cluster.InitializeCluster();
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("a", 8)).ok());
  for (TestServer& master : cluster.masters) {
    master.RestartWithEmptyDisk();
    cluster.world.RunFor(5s);
    ASSERT_TRUE(cluster.HasHealthyMasters(3));
  }
  EXPECT_EQ(cluster.ListLocations(cluster.GetTable("a").value()).size(), 8);
  EXPECT_TRUE(cluster.HasHealthyTablets(8));
}

TEST(MasterGroupTest, TwoEmptyMastersNeitherLeadNorStartASecondCluster) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("a", 8)).ok());
  cluster.masters[0].RestartWithEmptyDisk();
  cluster.masters[1].RestartWithEmptyDisk();
  cluster.world.RunFor(1min);
  EXPECT_EQ(cluster.FindLeader(kCatalogTabletId), nullptr);
  for (const TestServer& master : cluster.masters) {
    EXPECT_TRUE(absl::IsFailedPrecondition(
        SendInitialization(cluster, master, cluster.MakeInitializeRequest())));
  }
  EXPECT_TRUE(cluster.HasHealthyTablets(8));
}

TEST(MasterGroupTest, MastersOfANewClusterLeaveTheOldTabletServersAlone) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("a", 8)).ok());
  for (TestServer& master : cluster.masters) master.RestartWithEmptyDisk();
  for (const TestServer& master : cluster.masters) {
    ASSERT_TRUE(SendInitialization(cluster, master, cluster.MakeInitializeRequest()).ok());
  }
  cluster.world.RunFor(1min);
  EXPECT_EQ(cluster.GetClusterStatus().tservers_size(), 0);
  EXPECT_EQ(cluster.SumMetric("replicas_deleted_total"), 0);
}

// The image is not rolled back, so no witness objects to it.
TEST(MasterGroupTest, DiskOfAReplacedMasterRejoinsAsANewServer) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("a", 8)).ok());
  TestServer& master = cluster.masters[0];
  const ServerId old_id = master.GetHost().GetServerId();
  master.node.Crash(CrashKind::kKill);
  const simulation::DiskImage image = master.node.disk().SaveImage();
  master.RestartWithEmptyDisk();
  cluster.world.RunFor(10s);
  ASSERT_TRUE(cluster.HasHealthyMasters(3));

  master.node.Crash(CrashKind::kKill);
  master.node.disk().RestoreImage(image);
  master.node.Start();
  cluster.world.RunFor(10s);
  EXPECT_NE(master.GetHost().GetServerId(), old_id);
  EXPECT_TRUE(cluster.HasHealthyMasters(3));
}

TEST(MasterGroupTest, AllMastersAreReplacedAndTheRemovedOnesCannotFoundAGroup) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  const proto::InitializeClusterRequest initialization = cluster.MakeInitializeRequest();
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("a", 8)).ok());
  proto::ChangeMastersRequest request;
  for (int count = 0; count < 3; ++count) {
    request.set_add_address(cluster.AddMaster().GetAddress());
    ASSERT_TRUE(ChangeMasters(cluster, request));
  }
  for (int index = 0; index < 3; ++index) {
    request.set_remove_address(cluster.masters[index].GetAddress());
    ASSERT_TRUE(ChangeMasters(cluster, request));
  }
  ASSERT_TRUE(cluster.PollUntil([&] { return cluster.HasHealthyMasters(3); }));

  for (int index = 0; index < 3; ++index) {
    TestServer& removed = cluster.masters[index];
    removed.node.Crash(CrashKind::kKill);
    removed.node.Start();
    ASSERT_TRUE(SendInitialization(cluster, removed, initialization).ok());
    EXPECT_TRUE(removed.GetHost().ListTablets().empty());
    removed.node.Crash(CrashKind::kKill);
  }
  EXPECT_EQ(cluster.CreateTable(MakeCreateRequest("b", 8)).status(), absl::OkStatus());
}

TEST(MasterGroupTest, RefusesToAddAServerThatIsNotAMaster) {
  TestCluster cluster(1);
  cluster.InitializeCluster();
  for (const std::string& address : {cluster.tservers[0].GetAddress(), std::string("tserver0:2")}) {
    proto::ChangeMastersRequest request;
    request.set_add_address(address);
    EXPECT_TRUE(absl::IsFailedPrecondition(
        cluster.CallLeader<proto::ChangeMastersResponse>(proto::METHOD_CHANGE_MASTERS, request)
            .status()));
  }
}

}  // namespace
}  // namespace nyala::master
