#include <gtest/gtest.h>

#include "proto/tserver_read.pb.h"
#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"

namespace nyala::master {
namespace {

using simulation::CrashKind;

// The error of a read from the tablet's leader; UNSPECIFIED if the read succeeds.
proto::TabletError::Code ReadTablet(TestCluster& cluster, uint64_t tablet_id,
                                    uint32_t schema_version) {
  const TestServer* leader = cluster.FindLeader(TabletId(tablet_id));
  if (leader == nullptr) return proto::TabletError::REPLICA_NOT_FOUND;
  proto::GetRequest request;
  request.add_reads()->set_tablet_id(tablet_id);
  request.mutable_reads(0)->set_schema_version(schema_version);
  const auto response = cluster.CallServer<proto::GetResponse>(*leader, proto::METHOD_GET, request);
  return response.value().results(0).error().code();
}

bool IsSealedOrDeleted(proto::TabletError::Code code) {
  return code == proto::TabletError::TABLET_DROPPED ||
         code == proto::TabletError::REPLICA_NOT_FOUND;
}

// The leader loses power `delay` after the `command_number`-th command commits.
class DdlFailoverTest : public ::testing::TestWithParam<std::tuple<int, Duration>> {
 protected:
  DdlFailoverTest() { cluster_.InitializeCluster(); }

  void ScheduleFailover() {
    cluster_.world.RunFor(100ms);
    cluster_.on_catalog_command = [this, count = 0](TestServer& leader) mutable {
      if (++count != std::get<0>(GetParam())) return;
      const Runtime& runtime = leader.node.runtime();
      runtime.executor.ScheduleTimer(runtime.clock.GetMonotonicTime() + std::get<1>(GetParam()),
                                     [&leader] { leader.node.Crash(CrashKind::kPowerLoss); });
    };
  }

  TestCluster cluster_{4, 1, {.batch_tablet_count = 4}};
};

TEST_P(DdlFailoverTest, CreationHappensOnce) {
  ScheduleFailover();
  const absl::StatusOr<proto::TableInfo> table = cluster_.CreateTable(MakeCreateRequest("a", 4, 3));
  ASSERT_TRUE(table.ok()) << table.status();
  const std::vector<proto::TabletLocation> locations = cluster_.ListLocations(*table);
  ASSERT_EQ(locations.size(), 12);
  for (const proto::TabletLocation& location : locations) {
    EXPECT_EQ(ReadTablet(cluster_, location.tablet_id(), 1), proto::TabletError::UNSPECIFIED);
  }
  EXPECT_TRUE(cluster_.PollUntil([&] { return cluster_.HasHealthyTablets(12); }));
}

TEST_P(DdlFailoverTest, AlterationHappensOnceInEveryTablet) {
  const proto::TableInfo table = cluster_.CreateTable(MakeCreateRequest("a", 3, 2)).value();
  const std::vector<proto::TabletLocation> old_locations = cluster_.ListLocations(table);
  ScheduleFailover();
  proto::AlterTableRequest request;
  request.set_table_id(table.table_id());
  request.set_new_name("b");
  request.set_schema_alteration(EncodeColumnAddition("note"));
  *request.add_drop_ranges() = MakeTimeRange(0, 10);
  *request.add_add_ranges() = MakeTimeRange(0, 5);
  const absl::StatusOr<proto::TableInfo> altered = cluster_.AlterTable(request);
  ASSERT_TRUE(altered.ok()) << altered.status();
  EXPECT_EQ(altered->version(), 2);

  for (size_t index = 0; index < old_locations.size(); index += 2) {
    EXPECT_TRUE(IsSealedOrDeleted(ReadTablet(cluster_, old_locations[index].tablet_id(), 1)));
  }
  for (const proto::TabletLocation& location : cluster_.ListLocations(table)) {
    EXPECT_EQ(ReadTablet(cluster_, location.tablet_id(), 2), proto::TabletError::UNSPECIFIED);
  }
  EXPECT_TRUE(absl::IsNotFound(cluster_.GetTable("a").status()));
  EXPECT_TRUE(cluster_.PollUntil([&] { return cluster_.HasHealthyTablets(6); }));
}

TEST_P(DdlFailoverTest, DropSealsAndDeletesEveryTablet) {
  const proto::TableInfo table = cluster_.CreateTable(MakeCreateRequest("a", 6)).value();
  const std::vector<proto::TabletLocation> locations = cluster_.ListLocations(table);
  ScheduleFailover();
  ASSERT_EQ(cluster_.DropTable("a"), absl::OkStatus());
  for (const proto::TabletLocation& location : locations) {
    EXPECT_TRUE(IsSealedOrDeleted(ReadTablet(cluster_, location.tablet_id(), 1)));
  }
  EXPECT_TRUE(cluster_.PollUntil([&] { return cluster_.HasHealthyTablets(0); }));
}

INSTANTIATE_TEST_SUITE_P(EachStep, DdlFailoverTest,
                         ::testing::Combine(::testing::Range(1, 6),
                                            ::testing::Values<Duration>(0ms, 2ms, 5ms)));

TEST(DdlTest, RetryGetsTheFirstOutcome) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  proto::CreateTableRequest first = MakeCreateRequest("a", 2);
  first.set_request_id(1);
  proto::CreateTableRequest second = first;
  second.set_request_id(2);
  const uint64_t table_id = cluster.CreateTable(first).value().table_id();
  EXPECT_TRUE(absl::IsAlreadyExists(cluster.CreateTable(second).status()));
  EXPECT_EQ(cluster.DropTable("a", 3), absl::OkStatus());

  cluster.WaitForLeaderMaster().node.Crash(CrashKind::kPowerLoss);
  EXPECT_EQ(cluster.CreateTable(first).value().table_id(), table_id);
  EXPECT_TRUE(absl::IsAlreadyExists(cluster.CreateTable(second).status()));
  EXPECT_TRUE(absl::IsNotFound(cluster.GetTable("a").status()));
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("a", 2)).ok());
  EXPECT_EQ(cluster.DropTable("a", 3), absl::OkStatus());
  EXPECT_TRUE(cluster.GetTable("a").ok());
}

TEST(DdlTest, CreationSurvivesTheLossOfTwoServersAndLeavesNoGarbage) {
  TestCluster cluster(6);
  cluster.InitializeCluster();
  cluster.world.RunFor(100ms);
  cluster.on_catalog_command = [&](TestServer&) {
    cluster.tservers[0].node.Crash(CrashKind::kPowerLoss);
    cluster.tservers[1].node.Crash(CrashKind::kPowerLoss);
  };
  const absl::StatusOr<proto::TableInfo> table = cluster.CreateTable(MakeCreateRequest("a", 60));
  cluster.on_catalog_command = nullptr;
  ASSERT_TRUE(table.ok()) << table.status();
  EXPECT_GT(cluster.SumMetric("master_abandoned_tablets_total"), 0);
  for (const proto::TabletLocation& location : cluster.ListLocations(*table)) {
    EXPECT_EQ(ReadTablet(cluster, location.tablet_id(), 1), proto::TabletError::UNSPECIFIED);
  }
  cluster.tservers[0].node.Start();
  EXPECT_TRUE(cluster.PollUntil([&] { return cluster.HasHealthyTablets(60); }));
}

// A member without a replica cannot vote, so two of three replicas do not survive another loss.
TEST(DdlTest, TableIsInvisibleUntilEveryMemberHasItsReplica) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  cluster.tservers[0].node.Pause();
  proto::CreateTableRequest request = MakeCreateRequest("a", 6);
  request.set_request_id(1);
  EXPECT_TRUE(absl::IsUnavailable(cluster.CreateTable(request).status()));
  EXPECT_TRUE(absl::IsNotFound(cluster.GetTable("a").status()));
  cluster.tservers[0].node.Resume();
  ASSERT_TRUE(cluster.CreateTable(request).ok());
  cluster.tservers[1].RestartWithEmptyDisk();
  EXPECT_TRUE(cluster.PollUntil([&] { return cluster.HasHealthyTablets(6); }));
}

TEST(DdlTest, NameIsNotReusedUntilAnUnavailableTabletIsSealed) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("a", 2)).ok());
  cluster.tservers[0].node.Pause();
  cluster.tservers[1].node.Pause();
  EXPECT_TRUE(absl::IsUnavailable(cluster.DropTable("a", 1)));
  EXPECT_TRUE(absl::IsUnavailable(cluster.CreateTable(MakeCreateRequest("a", 2, 1, 1)).status()));
  cluster.tservers[0].node.Resume();
  EXPECT_EQ(cluster.DropTable("a", 1), absl::OkStatus());
  // The server that missed the drop deletes its replicas when it returns.
  cluster.world.RunFor(1min);
  cluster.tservers[1].node.Resume();
  EXPECT_TRUE(cluster.PollUntil([&] { return cluster.HasHealthyTablets(0); }));
}

TEST(DdlTest, DeposedLeaderNeverReportsAnExistingTableAsMissing) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  TestServer& old_leader = cluster.WaitForLeaderMaster();
  old_leader.node.Pause(/*freeze_clock=*/true);
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("a", 2)).ok());
  for (const TestServer& other : cluster.masters) {
    if (&other == &old_leader) continue;
    cluster.world.network().SetLinkBlocked(other.node.name(), old_leader.node.name(), true);
  }
  old_leader.node.Resume();
  proto::GetTableRequest request;
  request.set_name("a");
  const auto response =
      cluster.CallServer<proto::GetTableResponse>(old_leader, proto::METHOD_GET_TABLE, request);
  EXPECT_FALSE(absl::IsNotFound(response.status()));
  cluster.world.RunFor(10s);
  EXPECT_TRUE(cluster.HasHealthyTablets(2));
}

TEST(DdlTest, RangeThatIsAddedAfterAFenceHasAHigherTimestamp) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  const proto::TableInfo table = cluster.CreateTable(MakeCreateRequest("a", 2)).value();
  proto::GetTableRequest fence;
  fence.set_name("a");
  fence.set_fence_timestamp(table.timestamp() + Duration(5s).count());
  ASSERT_TRUE(cluster.CallLeader<proto::GetTableResponse>(proto::METHOD_GET_TABLE, fence).ok());
  cluster.WaitForLeaderMaster().node.Crash(CrashKind::kPowerLoss);
  proto::AlterTableRequest request;
  request.set_table_id(table.table_id());
  *request.add_add_ranges() = MakeTimeRange(10, 20);
  EXPECT_GT(cluster.AlterTable(request).value().timestamp(), fence.fence_timestamp());
}

absl::StatusOr<proto::TableInfo> DropFirstRange(TestCluster& cluster,
                                                const proto::TableInfo& table) {
  proto::AlterTableRequest request;
  request.set_table_id(table.table_id());
  *request.add_drop_ranges() = MakeTimeRange(0, 10);
  return cluster.AlterTable(request);
}

TEST(DdlTest, EveryClockHasPassedTheDropOfARangeWhenItReturns) {
  TestCluster cluster(9);
  cluster.tservers[8].node.clock().SetWallSkew(400ms);
  cluster.InitializeCluster();
  const proto::TableInfo table = cluster.CreateTable(MakeCreateRequest("a", 1, 2)).value();
  cluster.world.RunFor(2s);
  const Timestamp drop_timestamp = DropFirstRange(cluster, table).value().timestamp();
  for (const TestServer& server : cluster.tservers) {
    EXPECT_GE(server.GetHost().GetHybridClock().GetTimestamp(), drop_timestamp);
  }
}

TEST(DdlTest, DropOfARangeWaitsForSilentServersOnlyIfTheyAreAMajority) {
  for (const uint32_t replication_factor : {1, 3}) {
    TestCluster cluster(3);
    cluster.InitializeCluster();
    const proto::TableInfo table = cluster.CreateTable(MakeCreateRequest("a", 1, 2)).value();
    ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("b", 6, 1, replication_factor)).ok());
    cluster.tservers[0].node.Crash(CrashKind::kKill);
    cluster.world.RunFor(5s);
    const Duration start_time = cluster.world.now();
    ASSERT_TRUE(DropFirstRange(cluster, table).ok());
    EXPECT_EQ(cluster.world.now() - start_time >= 1s, replication_factor == 1);
  }
}

TEST(DdlTest, AlterationOfColumnsOrOfTheNameWaitsForTheServersOfItsNewRange) {
  for (const bool is_rename : {false, true}) {
    TestCluster cluster(3);
    cluster.InitializeCluster();
    const proto::TableInfo table = cluster.CreateTable(MakeCreateRequest("a", 2, 2)).value();
    cluster.world.RunFor(5s);
    cluster.tservers[0].node.Crash(CrashKind::kKill);
    proto::AlterTableRequest request;
    request.set_table_id(table.table_id());
    request.set_request_id(1);
    *request.add_add_ranges() = MakeTimeRange(20, 30);
    if (is_rename) request.set_new_name("b");
    if (!is_rename) request.set_schema_alteration(EncodeColumnAddition("note"));
    const absl::Status status = cluster.AlterTable(request).status();
    EXPECT_FALSE(status.ok() || absl::IsFailedPrecondition(status)) << status;

    cluster.tservers[0].node.Start();
    const proto::TableInfo altered = cluster.AlterTable(request).value();
    EXPECT_EQ(altered.ranges_size(), table.ranges_size() + 1);
    EXPECT_EQ(altered.name(), is_rename ? "b" : "a");
    EXPECT_EQ(altered.schema() == table.schema(), is_rename);
  }
}

TEST(DdlTest, AlterationThatLacksServersForItsNewRangeHasNoEffectAndBlocksNoDrop) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  const proto::TableInfo table = cluster.CreateTable(MakeCreateRequest("a", 2, 2)).value();
  cluster.world.RunFor(5s);
  cluster.tservers[0].node.Crash(CrashKind::kKill);
  proto::AlterTableRequest drop;
  drop.set_table_id(table.table_id());
  *drop.add_drop_ranges() = MakeTimeRange(0, 10);
  proto::AlterTableRequest combined = drop;
  combined.set_request_id(1);
  *combined.add_add_ranges() = MakeTimeRange(20, 30);
  EXPECT_TRUE(absl::IsFailedPrecondition(cluster.AlterTable(combined).status()));
  EXPECT_GT(cluster.SumMetric("master_abandoned_tablets_total"), 0);
  EXPECT_EQ(cluster.GetTable("a").value().SerializeAsString(), table.SerializeAsString());
  EXPECT_EQ(cluster.GetClusterStatus().tablet_count(), 4);

  ASSERT_EQ(cluster.AlterTable(drop).status(), absl::OkStatus());
  cluster.tservers[0].node.Start();
  EXPECT_TRUE(cluster.PollUntil([&] { return cluster.HasHealthyTablets(2); }));
  EXPECT_TRUE(absl::IsFailedPrecondition(cluster.AlterTable(combined).status()));
}

}  // namespace
}  // namespace nyala::master
