#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "proto/quarantine.pb.h"
#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"

namespace nyala::master {
namespace {

using simulation::CrashKind;
using ::testing::Contains;
using ::testing::Each;
using ::testing::HasSubstr;
using ::testing::Property;
using Request = proto::RecoverCatalogRequest;

absl::StatusOr<proto::RecoverCatalogResponse> RunStep(TestCluster& cluster, Request::Step step) {
  cluster.world.RunFor(5s);
  Request request;
  request.set_step(step);
  for (const TestServer& server : cluster.tservers) request.add_lost_servers(server.GetAddress());
  return cluster.CallServer<proto::RecoverCatalogResponse>(
      cluster.masters[0], proto::METHOD_RECOVER_CATALOG, request, 1min);
}

// Leaves only master 0, on `backup`, and bans the tablet servers that do not answer.
proto::RecoverCatalogResponse RebuildFromBackup(TestCluster& cluster,
                                                const simulation::DiskImage& backup) {
  for (TestServer& master : cluster.masters) master.node.Crash(CrashKind::kKill);
  cluster.masters[0].node.disk().RestoreImage(backup);
  cluster.masters[0].node.Start();
  RunStep(cluster, Request::QUARANTINE).IgnoreError();  // The restart closes the connection.
  return RunStep(cluster, Request::FOUND).value();
}

size_t CountReplicas(TestCluster& cluster) {
  size_t replica_count = 0;
  for (const TestServer& server : cluster.tservers)
    replica_count += server.GetHost().ListTablets().size();
  return replica_count;
}

TEST(CatalogRecoveryTest, TabletsThatNobodyReportedAreNeverDeletedAndTheirIdsNeverReused) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  cluster.world.RunFor(1s);
  const auto backup = cluster.masters[0].node.disk().SaveImage();
  // The copy knows none of the new identities.
  for (TestServer& server : cluster.tservers) {
    server.RestartWithEmptyDisk();
    cluster.world.RunFor(10s);
  }
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("unknown", 4)).ok());
  cluster.world.RunFor(1s);
  for (TestServer& server : cluster.tservers) server.node.Crash(CrashKind::kKill);
  EXPECT_THAT(RebuildFromBackup(cluster, backup).findings(),
              Contains(HasSubstr("does not answer")).Times(3));

  for (TestServer& server : cluster.tservers) server.node.Start();
  cluster.world.RunFor(10s);
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("later", 8)).ok());
  cluster.masters[0].node.Crash(CrashKind::kPowerLoss);
  cluster.masters[0].node.Start();
  EXPECT_EQ(cluster.DropTable("later"), absl::OkStatus());
  cluster.world.RunFor(2min);
  EXPECT_EQ(CountReplicas(cluster), 4 * 3);
  const proto::GetClusterStatusResponse status = cluster.GetClusterStatus();
  EXPECT_THAT(status.tservers(), Each(Property(&proto::ServerStatus::omitted_replica_count, 4)));
}

TEST(CatalogRecoveryTest, AdoptedTableIsRepairedAlteredAndDroppedLikeAnyOther) {
  TestCluster cluster(4);
  cluster.InitializeCluster();
  const auto backup = cluster.masters[0].node.disk().SaveImage();
  const proto::TableInfo original = cluster.CreateTable(MakeCreateRequest("a", 4, 3)).value();
  EXPECT_THAT(RebuildFromBackup(cluster, backup).findings(),
              Contains(HasSubstr("'recovered_1' was created")));
  const proto::TableInfo adopted = cluster.GetTable("recovered_1").value();
  EXPECT_EQ(adopted.schema(), original.schema());
  EXPECT_EQ(adopted.partition_schema(), original.partition_schema());
  EXPECT_EQ(adopted.ranges_size(), 3);
  EXPECT_EQ(adopted.replication_factor(), 3);
  EXPECT_EQ(adopted.history_retention_ms(), original.history_retention_ms());

  cluster.tservers[0].RestartWithEmptyDisk();
  EXPECT_TRUE(cluster.PollUntil([&] { return cluster.HasHealthyTablets(12); }));
  proto::AlterTableRequest alteration;
  alteration.set_table_id(adopted.table_id());
  alteration.set_new_name("a");
  alteration.set_schema_alteration(EncodeColumnAddition("note"));
  EXPECT_TRUE(cluster.AlterTable(alteration).ok());
  EXPECT_EQ(cluster.DropTable("a"), absl::OkStatus());
  EXPECT_TRUE(cluster.PollUntil([&] { return CountReplicas(cluster) == 0; }));
}

TEST(CatalogRecoveryTest, SurvivorComparesCatalogIndexesOnlyWithinAnEpoch) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  for (TestServer& master : cluster.masters) master.node.Crash(CrashKind::kKill);
  const TestServer& survivor = cluster.tservers[0];
  const auto prepare_recovery = [&](Timestamp epoch, LogIndex catalog_index) {
    proto::CommandHeader header;
    header.set_master_epoch(epoch);
    proto::RecoverReplicasRequest request;
    EXPECT_TRUE(request.ParseFromString(header.SerializeAsString()));
    request.set_boot_id(survivor.GetHost().GetBootId().value());
    request.set_catalog_index(catalog_index);
    return cluster
        .CallServer<proto::RecoverReplicasResponse>(survivor, proto::METHOD_RECOVER_REPLICAS,
                                                    request)
        .status()
        .code();
  };
  EXPECT_EQ(prepare_recovery(1, 100), absl::StatusCode::kOk);
  EXPECT_EQ(prepare_recovery(2, 50), absl::StatusCode::kOk);
  EXPECT_EQ(prepare_recovery(2, 40), absl::StatusCode::kAborted);
  EXPECT_EQ(prepare_recovery(1, 200), absl::StatusCode::kFailedPrecondition);
}

TEST(CatalogRecoveryTest, MastersThatOnlyTheTabletServersKnowPreventARecovery) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  cluster.world.RunFor(1s);
  TestServer& server = cluster.masters.emplace_back(TestServer{cluster.world.AddNode("restored")});
  server.node.disk().RestoreImage(cluster.masters[0].node.disk().SaveImage());
  ASSERT_EQ(server.node.disk().Rename("/data/current", "/data/discarded-1"), absl::OkStatus());
  const MasterOptions options{.host = {.data_directory = "/data"},
                              .listen_address = server.GetAddress(),
                              .master_addresses = {server.GetAddress()}};
  server.master = &server.node.Own(Master::Start(server.node.runtime(), options).value());
  cluster.world.RunFor(5s);

  Request request;
  request.set_step(Request::FOUND);
  const auto response = cluster.CallServer<proto::RecoverCatalogResponse>(
      server, proto::METHOD_RECOVER_CATALOG, request, 1min);
  EXPECT_THAT(response.status().ToString(), HasSubstr("has a replica of the catalog too"));
}

}  // namespace
}  // namespace nyala::master
