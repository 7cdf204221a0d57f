#include <gtest/gtest.h>

#include "proto/tserver_admin.pb.h"
#include "replication/proto_conversion.h"
#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"

namespace nyala::master {
namespace {

// The test creates the replica itself, so no witness can have seen the lost catalog commands.
void ExpectForgottenTabletQuarantinesTheCatalog(TestCluster& cluster,
                                                const proto::TableInfo& table) {
  TestServer& server = cluster.tservers[0];
  proto::CreateReplicasRequest request;
  request.set_boot_id(server.GetHost().GetBootId().value());
  request.set_table_id(2);
  request.set_schema(table.schema());
  request.set_partition_schema(table.partition_schema());
  request.set_history_retention_ms(table.history_retention_ms());
  *request.add_servers() =
      replication::MakeServerAddress(server.GetHost().GetServerId(), server.GetAddress());
  request.add_groups()->set_bucket_count(1);
  AppendVarint(*request.mutable_groups(0)->mutable_tablets(), /*tablet_id=*/3, 0, 1, 0);
  ASSERT_TRUE(
      cluster
          .CallServer<proto::CreateReplicasResponse>(server, proto::METHOD_CREATE_REPLICAS, request)
          .ok());
  cluster.world.RunFor(1s);

  EXPECT_FALSE(cluster.CreateTable(MakeCreateRequest("b", 1, 1, 1)).ok());
  EXPECT_GE(std::ranges::count_if(
                cluster.masters,
                [](const TestServer& master) { return master.GetHost().HasQuarantinedData(); }),
            2);
  EXPECT_NE(server.GetHost().FindReplica(TabletId(3)), nullptr);
}

TEST(CatalogRollbackTest, LeaderThatLacksAReportedTabletQuarantinesItsCatalog) {
  TestCluster cluster(1);
  cluster.InitializeCluster();
  const proto::TableInfo table = cluster.CreateTable(MakeCreateRequest("a", 1, 1, 1)).value();
  ExpectForgottenTabletQuarantinesTheCatalog(cluster, table);
}

TEST(CatalogRollbackTest, FastClockOfARestartedMasterMovesNoId) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  cluster.world.RunFor(5s);
  for (TestServer& server : cluster.tservers) server.node.Pause();
  for (TestServer& master : cluster.masters) {
    master.node.Crash(simulation::CrashKind::kKill);
    master.node.clock().SetWallSkew(1h);
    master.node.Start();
  }
  cluster.world.RunFor(1s);
  for (TestServer& server : cluster.tservers) server.node.Resume();
  const uint64_t table_id = cluster.CreateTable(MakeCreateRequest("a", 1)).value().table_id();
  const uint64_t time = cluster.tservers[0].node.runtime().clock.GetWallTimeNanos() / 1000;
  EXPECT_LE(table_id, time);
  EXPECT_GT(table_id, time - 60'000'000);
}

TEST(CatalogRollbackTest, TabletThatIsReportedAfterLaterDdlHasKeptItsId) {
  TestCluster cluster(1);
  cluster.InitializeCluster();
  const proto::TableInfo table = cluster.CreateTable(MakeCreateRequest("a", 1, 1, 1)).value();
  for (TestServer& master : cluster.masters) master.node.Crash(simulation::CrashKind::kKill);
  for (TestServer& master : cluster.masters) master.node.Start();
  const proto::TableInfo later = cluster.CreateTable(MakeCreateRequest("later", 1, 1, 1)).value();
  EXPECT_NE(later.table_id(), 2);
  EXPECT_NE(cluster.ListLocations(later).at(0).tablet_id(), 3);
  ExpectForgottenTabletQuarantinesTheCatalog(cluster, table);
}

}  // namespace
}  // namespace nyala::master
