#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "proto/tserver_read.pb.h"
#include "replication/proto_conversion.h"
#include "replication/replicas/hosted_replica.h"
#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"

namespace nyala::master {
namespace {

using simulation::CrashKind;
using ::testing::HasSubstr;

// Names the first `lost_count` tablet servers as lost.
absl::StatusOr<proto::RecoverTabletsResponse> RecoverTablets(TestCluster& cluster, int lost_count,
                                                             bool is_dry_run = false) {
  proto::RecoverTabletsRequest request;
  for (int index = 0; index < lost_count; ++index) {
    request.add_lost_addresses(cluster.tservers[index].GetAddress());
  }
  request.set_is_dry_run(is_dry_run);
  return cluster.CallLeader<proto::RecoverTabletsResponse>(proto::METHOD_RECOVER_TABLETS, request);
}

void CrashServers(TestCluster& cluster, int count) {
  for (int index = 0; index < count; ++index) {
    cluster.tservers[index].node.Crash(CrashKind::kPowerLoss);
  }
  cluster.world.RunFor(5s);
}

void CreateTableAndWipeTwoServers(TestCluster& cluster) {
  cluster.InitializeCluster();
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("a", 4)).ok());
  cluster.tservers[0].RestartWithEmptyDisk();
  cluster.tservers[1].RestartWithEmptyDisk();
  cluster.world.RunFor(5s);
}

TEST(RecoveryTest, TabletsStayUnavailableUntilRecoveredAndOldMembersAreFenced) {
  TestCluster cluster(5);
  cluster.InitializeCluster();
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("a", 40)).ok());
  EXPECT_THAT(RecoverTablets(cluster, 2).status().ToString(), HasSubstr("is live"));
  const ServerId old_id = cluster.tservers[0].GetHost().GetServerId();
  CrashServers(cluster, 2);
  const int unavailable_count = RecoverTablets(cluster, 2, /*is_dry_run=*/true)->tablets_size();
  ASSERT_GT(unavailable_count, 0);
  cluster.world.RunFor(2min);
  EXPECT_EQ(cluster.GetClusterStatus().unavailable_count(), unavailable_count);

  const proto::RecoverTabletsResponse response = RecoverTablets(cluster, 2).value();
  EXPECT_EQ(response.tablets_size(), unavailable_count);
  for (const auto& tablet : response.tablets()) EXPECT_EQ(tablet.refusal(), "");
  EXPECT_TRUE(cluster.PollUntil([&] { return cluster.HasHealthyTablets(40); }, 10s));
  // The masters have removed the records of both servers by now.
  cluster.world.RunFor(5s);
  EXPECT_EQ(RecoverTablets(cluster, 2, /*is_dry_run=*/true).value().tablets_size(), 0);
  // A repetition rebuilds nothing, and reports the same.
  EXPECT_EQ(RecoverTablets(cluster, 2).value().SerializeAsString(), response.SerializeAsString());
  EXPECT_EQ(cluster.SumMetric("forced_recoveries_total"), unavailable_count);
  EXPECT_EQ(cluster.SumMetric("master_recovered_tablets_total"), unavailable_count);

  cluster.WaitForLeaderMaster().node.Crash(CrashKind::kPowerLoss);
  cluster.tservers[0].node.Start();
  cluster.tservers[1].node.Start();
  cluster.world.RunFor(5s);
  EXPECT_NE(cluster.tservers[0].GetHost().GetServerId(), old_id);
  EXPECT_TRUE(cluster.tservers[0].GetHost().HasQuarantinedData());
  cluster.world.RunFor(1min);
  // It may hold the writes that the recovery gave up.
  EXPECT_TRUE(cluster.tservers[0].GetHost().HasQuarantinedData());
  EXPECT_TRUE(cluster.HasHealthyTablets(40));
}

TEST(RecoveryTest, RecoveryThatAPowerLossUndoesCanBeRepeated) {
  TestCluster cluster(3);
  ASSERT_NO_FATAL_FAILURE(CreateTableAndWipeTwoServers(cluster));

  // The survivor keeps sending reports, but syncs nothing.
  simulation::SimulatedNode& survivor = cluster.tservers[2].node;
  survivor.SetDiskHanging(true);
  proto::RecoverTabletsRequest request;
  for (const int index : {0, 1}) request.add_lost_addresses(cluster.tservers[index].GetAddress());
  ASSERT_FALSE(cluster
                   .CallServer<proto::RecoverTabletsResponse>(
                       cluster.WaitForLeaderMaster(), proto::METHOD_RECOVER_TABLETS, request, 2s)
                   .ok());
  ASSERT_EQ(cluster.SumMetric("forced_recoveries_total"), 4);
  survivor.Crash(CrashKind::kPowerLoss);
  survivor.SetDiskHanging(false);
  survivor.Start();
  cluster.world.RunFor(5s);

  EXPECT_EQ(RecoverTablets(cluster, 2).value().tablets_size(), 4);
  EXPECT_TRUE(cluster.PollUntil([&] { return cluster.HasHealthyTablets(4); }, 10s));
}

TEST(RecoveryTest, ServersThatReturnedWithEmptyDisksAreNamedByTheirAddresses) {
  TestCluster cluster(3);
  ASSERT_NO_FATAL_FAILURE(CreateTableAndWipeTwoServers(cluster));
  EXPECT_EQ(RecoverTablets(cluster, 2)->tablets_size(), 4);
  EXPECT_TRUE(cluster.PollUntil([&] { return cluster.HasHealthyTablets(4); }, 10s));
}

TEST(RecoveryTest, TabletThatLosesItsMajorityInAnUncommittedJointConfigurationIsRecovered) {
  TestCluster cluster(4);
  cluster.InitializeCluster();
  cluster.tservers[0].node.Crash(CrashKind::kKill);
  cluster.world.RunFor(10s);
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("a", 1)).ok());
  cluster.tservers[0].node.Start();
  cluster.world.RunFor(2s);
  replication::Host& host = cluster.tservers[3].GetHost();
  auto& leader =
      dynamic_cast<replication::HostedReplica&>(*host.FindReplica(host.ListTablets()[0]));
  leader.GetGroupForInput().Campaign();
  cluster.WaitUntil([&] { return leader.IsReadyLeader(); });

  // The old half keeps servers 2 and 3, and the new half only server 3.
  proto::ReplaceReplicaRequest::Replacement replacement;
  replacement.set_old_server_id(cluster.tservers[2].GetHost().GetServerId().value());
  *replacement.mutable_new_server() = replication::MakeServerAddress(
      cluster.tservers[0].GetHost().GetServerId(), cluster.tservers[0].GetAddress());
  cluster.WaitUntil(
      [&] { return leader.GetAppliedEntry().index == leader.group().log().last_index(); });
  ASSERT_TRUE(leader.ReplaceReplica(replacement).ok());
  cluster.WaitUntil([&] { return leader.group().GetActiveConfiguration().IsJoint(); });
  CrashServers(cluster, 2);
  for (const int index : {0, 1}) cluster.tservers[index].RestartWithEmptyDisk();
  cluster.world.RunFor(5s);
  EXPECT_EQ(RecoverTablets(cluster, 2).value().tablets_size(), 1);
  EXPECT_TRUE(cluster.PollUntil([&] { return cluster.HasHealthyTablets(1); }, 10s));
}

TEST(RecoveryTest, OnlyTheLongestOfTwoSurvivingLogsFoundsAGroupAcrossAFailover) {
  TestCluster cluster(5);
  cluster.InitializeCluster();
  const proto::TableInfo table = cluster.CreateTable(MakeCreateRequest("a", 10, 1, 5)).value();
  cluster.tservers[3].node.Crash(CrashKind::kKill);
  proto::AlterTableRequest alteration;
  alteration.set_table_id(table.table_id());
  alteration.set_schema_alteration(EncodeColumnAddition("note"));
  ASSERT_TRUE(cluster.AlterTable(alteration).ok());
  CrashServers(cluster, 3);
  EXPECT_THAT(RecoverTablets(cluster, 3, true)->tablets(0).refusal(), HasSubstr("does not answer"));
  // Without a link, the two survivors cannot exchange entries.
  cluster.world.network().SetLinkBlocked("tserver3", "tserver4", true);
  cluster.world.network().SetLinkBlocked("tserver4", "tserver3", true);
  cluster.tservers[3].node.Start();
  cluster.world.RunFor(5s);

  cluster.on_catalog_command = [&, has_crashed = false](TestServer& leader) mutable {
    if (!std::exchange(has_crashed, true)) leader.node.Crash(CrashKind::kPowerLoss);
  };
  const proto::RecoverTabletsResponse response = RecoverTablets(cluster, 3).value();
  ASSERT_EQ(response.tablets_size(), 10);
  for (const auto& tablet : response.tablets()) EXPECT_EQ(tablet.survivor_address(), "tserver4:1");
  cluster.world.RunFor(5s);
  EXPECT_EQ(cluster.CountLeaderships(cluster.tservers[4]), 10);
  EXPECT_EQ(cluster.CountLeaderships(cluster.tservers[3]), 0);
}

TEST(RecoveryTest, SurvivorThatMissedAlterationsGetsTheCurrentSchema) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  const proto::TableInfo table = cluster.CreateTable(MakeCreateRequest("a", 1)).value();
  TestServer& survivor = cluster.tservers[2];
  survivor.node.Crash(CrashKind::kKill);
  for (const char* column_name : {"first", "second"}) {
    proto::AlterTableRequest alteration;
    alteration.set_table_id(table.table_id());
    alteration.set_schema_alteration(EncodeColumnAddition(column_name));
    ASSERT_TRUE(cluster.AlterTable(alteration).ok());
  }
  CrashServers(cluster, 2);
  survivor.node.Start();
  cluster.world.RunFor(5s);
  const uint64_t tablet_id = RecoverTablets(cluster, 2)->tablets(0).tablet_id();
  cluster.world.RunFor(5s);

  proto::GetRequest request;
  request.add_reads()->set_tablet_id(tablet_id);
  request.mutable_reads(0)->set_schema_version(3);
  const auto response =
      cluster.CallServer<proto::GetResponse>(survivor, proto::METHOD_GET, request);
  EXPECT_FALSE(response.value().results(0).has_error());
  EXPECT_EQ(cluster.GetTable("a").value().version(), 3);
  EXPECT_EQ(cluster.DropTable("a"), absl::OkStatus());
}

TEST(RecoveryTest, TableWithoutASurvivorCanBeDropped) {
  TestCluster cluster(4);
  cluster.InitializeCluster();
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("a", 4, 1, 1)).ok());
  CrashServers(cluster, 1);
  EXPECT_TRUE(absl::IsUnavailable(cluster.DropTable("a", 1)));
  EXPECT_THAT(RecoverTablets(cluster, 1)->tablets(0).refusal(), HasSubstr("no replica was found"));
  EXPECT_EQ(cluster.DropTable("a", 1), absl::OkStatus());
}

TEST(RecoveryTest, DiscardedDataIsKeptWhileATabletIsUnhealthy) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  TestServer& restored = cluster.tservers[0];
  const auto image = restored.node.disk().SaveImage();
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("a", 4)).ok());
  cluster.world.RunFor(2min);
  CrashServers(cluster, 2);
  restored.node.disk().RestoreImage(image);
  restored.node.Start();
  cluster.world.RunFor(5min);
  EXPECT_TRUE(restored.GetHost().HasQuarantinedData());
  cluster.tservers[1].node.Start();
  cluster.world.RunFor(1min);
  EXPECT_TRUE(cluster.HasHealthyTablets(4));
  EXPECT_FALSE(restored.GetHost().HasQuarantinedData());
}

}  // namespace
}  // namespace nyala::master
