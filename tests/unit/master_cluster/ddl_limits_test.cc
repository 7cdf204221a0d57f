#include <gtest/gtest.h>

#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "schema/schema_alteration.h"
#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"

namespace nyala::master {
namespace {

TEST(DdlLimitsTest, OversizedSchemaIsRefused) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  EXPECT_TRUE(absl::IsInvalidArgument(cluster.CreateTable(MakeWideCreateRequest(1, 64)).status()));
}

TEST(DdlLimitsTest, SchemaIsStoredOncePerServerThroughAlterationCopyAndRestart) {
  constexpr uint32_t kTabletCount = 100;
  TestCluster cluster(3);
  cluster.InitializeCluster();
  proto::AlterTableRequest request;
  request.set_table_id(
      cluster.CreateTable(MakeWideCreateRequest(kTabletCount, 16)).value().table_id());
  request.set_schema_alteration(EncodeColumnAddition("note"));
  ASSERT_EQ(cluster.AlterTable(request).status(), absl::OkStatus());
  cluster.tservers[0].RestartWithEmptyDisk();
  ASSERT_TRUE(cluster.PollUntil([&] { return cluster.HasHealthyTablets(kTabletCount); }));

  for (TestServer& server : cluster.tservers) {
    server.node.Crash(simulation::CrashKind::kPowerLoss);
    uint64_t stored_bytes = 0;
    for (const auto& [path, bytes] : server.node.disk().SaveImage().files)
      stored_bytes += bytes.size();
    EXPECT_LT(stored_bytes, kTabletCount * kMiB / 2);  // The schema has 1 MiB.
    server.node.Start();
  }
  request.set_schema_alteration(EncodeColumnAddition("other"));
  EXPECT_EQ(cluster.AlterTable(request).status(), absl::OkStatus());
}

TEST(DdlLimitsTest, TableThatExceedsTheServersMemoryIsRefused) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  const absl::Status status = cluster.CreateTable(MakeCreateRequest("a", 1'000'000)).status();
  EXPECT_TRUE(absl::IsResourceExhausted(status)) << status;
  EXPECT_TRUE(absl::StrContains(status.message(), "--memory-limit")) << status;
  EXPECT_EQ(cluster.GetClusterStatus().tablet_count(), 0);
}

TEST(DdlLimitsTest, DecodedColumnsCountAgainstTheServersMemory) {
  constexpr uint64_t kMemoryLimitBytes = 32 * kMiB;
  tserver::TabletServerOptions tserver_options;
  tserver_options.memory_limit_bytes = kMemoryLimitBytes;
  TestCluster cluster(3, /*seed=*/1, {}, tserver_options);
  cluster.InitializeCluster();
  proto::CreateTableRequest request = MakeCreateRequest("a", 1);
  schema::SchemaAlteration alteration;
  for (int index = 0; index < 900; ++index) {
    alteration.add_columns.push_back({absl::StrCat("c", index), {schema::TypeKind::kInt64}});
  }
  request.set_schema(
      alteration.ApplyTo(*schema::Schema::Decode(request.schema()).value()).value()->encoded());
  size_t table_count = 0;
  absl::Status status;
  for (; status.ok(); table_count += status.ok() ? 1 : 0) {
    request.set_name(absl::StrCat("table", table_count));
    status = cluster.CreateTable(request).status();
  }
  EXPECT_TRUE(absl::IsResourceExhausted(status)) << status;
  const uint64_t decoded_bytes = table_count * 900 * sizeof(schema::Column);
  EXPECT_LT(decoded_bytes, kMemoryLimitBytes / 2);
  EXPECT_GT(decoded_bytes, kMemoryLimitBytes / 8);
}

TEST(DdlLimitsTest, StuckCreationIsBoundedReportedAndCanBeDropped) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  cluster.tservers[0].node.Crash(simulation::CrashKind::kPowerLoss);
  proto::CreateTableRequest request = MakeCreateRequest("a", 100'000);
  request.set_request_id(1);
  EXPECT_FALSE(
      cluster.CallLeader<proto::CreateTableResponse>(proto::METHOD_CREATE_TABLE, request, 3s).ok());
  const proto::GetClusterStatusResponse status = cluster.GetClusterStatus();
  EXPECT_LE(status.tablet_count(), 2048);
  ASSERT_EQ(status.delayed_operations_size(), 1);
  EXPECT_TRUE(absl::StrContains(status.delayed_operations(0), "creation of table 'a'"));

  EXPECT_EQ(cluster.DropTable("a"), absl::OkStatus());
  EXPECT_TRUE(absl::IsNotFound(cluster.GetTable("a").status()));
  EXPECT_EQ(cluster.CreateTable(request).status(), absl::OkStatus());
  EXPECT_TRUE(cluster.PollUntil([&] { return cluster.HasHealthyTablets(0); }));
  EXPECT_EQ(cluster.GetClusterStatus().delayed_operations_size(), 0);
}

}  // namespace
}  // namespace nyala::master
