// Rolling ranges, bucket counts per range, and an altered history retention.
#include "gtest/gtest-spi.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using testing::SizeIs;

constexpr Duration kInterval = 10s;
constexpr Duration kRetention = 30s;

class RollingRangesTest : public SimulatedClusterFixture {
 protected:
  RollingRangesTest() : SimulatedClusterFixture(/*tserver_count=*/3) {}

  void CreateRollingTable() {
    TableDefinition definition = DefineHashTable(2);
    definition.columns[0].type.kind = TypeKind::kTimestamp;
    definition.range_columns = {"id"};
    definition.rolling_ranges = {kInterval, kRetention, /*ahead_count=*/2};
    CreateTable(definition);
  }

  int64_t GetTrueTime() {
    return (simulation::SimulatedClock::kInitialWallTime + world().now()) / 1us;
  }

  // Asserts that the ranges have no gap, and returns their outer bounds.
  Pair ReadBounds() {
    EXPECT_THAT(client().OpenTable(), IsOk());
    const TableDescriptionRef table = client().table().GetDescription();
    for (size_t index = 1; index < table->ranges.size(); ++index) {
      EXPECT_EQ(table->ranges[index - 1].upper, table->ranges[index].lower);
    }
    const auto decode = [&](const std::string& bound) {
      return std::get<int64_t>(
          table->partition_schema.DecodeRangeBound(*table->schema, bound)->at(0));
    };
    return {decode(table->ranges.at(0).lower), decode(table->ranges.back().upper)};
  }

  void ExpectCurrentRanges() {
    const auto [lower, upper] = ReadBounds();
    EXPECT_LE(lower, GetTrueTime() - kRetention / 1us);
    EXPECT_GT(lower, GetTrueTime() - (kRetention + kInterval + 3s) / 1us);
    EXPECT_GT(upper, GetTrueTime() + (2 * kInterval - 3s) / 1us);
    EXPECT_LE(upper, GetTrueTime() + 3 * kInterval / 1us);
  }
};

class GrowingRangesTest : public RollingRangesTest {
 protected:
  void ConfigureMaster(master::MasterOptions& options) const override { options.split_load = 1000; }

  uint32_t GetLastBucketCount() {
    EXPECT_THAT(client().OpenTable(), IsOk());
    const TableDescriptionRef table = client().table().GetDescription();
    return table->bucket_layout.GetBucketCount(table->ranges.back().lower);
  }
};

TEST_F(GrowingRangesTest, BucketCountFollowsTheLoadOfAscendingKeys) {
  CreateRollingTable();
  for (const Duration end_time = world().now() + 2 * kInterval; world().now() < end_time;) {
    ASSERT_THAT(client().Write(Operation::kInsert, MakePairs(GetTrueTime(), GetTrueTime() + 200)),
                IsOk());
    world().RunFor(50ms);
  }
  EXPECT_GE(GetLastBucketCount(), 4);
  EXPECT_LE(GetLastBucketCount(), 12);
  world().RunFor(3 * kInterval);
  EXPECT_EQ(GetLastBucketCount(), 2);
}

TEST_F(RollingRangesTest, LongLivedClientOutlastsAMasterOutage) {
  CreateRollingTable();
  TestClient& idle = OpenOtherClient();
  world().RunFor(4 * kInterval + kInterval / 2);
  CrashMasters();
  for (const Duration end_time = world().now() + 2 * kInterval; world().now() < end_time;) {
    ASSERT_THAT(idle.Write(Operation::kInsert, {{GetTrueTime(), 1}}, 1s), IsOk());
    world().RunFor(1s);
  }
}

// A known issue: a table has one operation at a time.
TEST_F(RollingRangesTest, AlterationThatLacksAMajorityDelaysNoLaterDdl) {
  TableDefinition definition = DefineHashTable(3);
  definition.replication_factor = 1;
  definition.range_columns = {"id"};
  CreateTable(definition);
  GetNode(LocateId(0).leader_address).Crash(simulation::CrashKind::kKill);
  ASSERT_THAT(client().AlterTable({.hash_bucket_count = 4}), IsOk());
  ASSERT_FALSE(client().AlterTable({.history_retention = 1h}).ok());
  const absl::Status later_status = client().AlterTable({.hash_bucket_count = 5});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(later_status.ok()), "later_status");
}

TEST_F(RollingRangesTest, UnavailableTabletOfAnotherTableDelaysNoShortRange) {
  TableDefinition definition = DefineHashTable(3);
  definition.name = "other";
  definition.replication_factor = 1;
  ASSERT_THAT(AddClient().CreateTable(definition), IsOk());
  GetNode("tserver0").Crash(simulation::CrashKind::kKill);
  world().RunFor(6s);
  definition.name = "events";
  definition.columns[0].type.kind = TypeKind::kTimestamp;
  definition.range_columns = {"id"};
  definition.rolling_ranges = {1s, 3s, /*ahead_count=*/1};
  CreateTable(definition);
  for (const Duration end_time = world().now() + 30s; world().now() < end_time;) {
    const auto [lower, upper] = ReadBounds();
    ASSERT_GT(upper, GetTrueTime());
    ASSERT_GT(lower, GetTrueTime() - 8s / 1us);
    world().RunFor(50ms);
  }
}

TEST_F(RollingRangesTest, RangesFollowTheTimeThroughMasterFailovers) {
  CreateRollingTable();
  for (const std::string& address : master_addresses()) {
    ExpectCurrentRanges();
    EXPECT_THAT(client().Write(Operation::kInsert, {{GetTrueTime(), 1}}), IsOk());
    GetNode(address).Crash(simulation::CrashKind::kKill);
    world().RunFor(20s);
    GetNode(address).Start();
    world().RunFor(5s);
  }
  ExpectCurrentRanges();
  EXPECT_THAT(*client().ScanSorted(), SizeIs(1));
}

TEST_F(RollingRangesTest, FastClocksOnAllMastersAndOneTabletServerDropNothingEarly) {
  CreateRollingTable();
  GetNode(client().ListTablets().at(0).leader_address).clock().SetWallSkew(24h);
  for (const std::string& address : master_addresses()) GetNode(address).clock().SetWallSkew(24h);
  world().RunFor(25s);
  ExpectCurrentRanges();
}

TEST_F(RollingRangesTest, SlowMasterClocksDelayOnlyTheDrops) {
  CreateRollingTable();
  for (const std::string& address : master_addresses()) GetNode(address).clock().SetWallSkew(-24h);
  const Pair initial_bounds = ReadBounds();
  world().RunFor(45s);
  EXPECT_EQ(ReadBounds().first, initial_bounds.first);
  EXPECT_GT(ReadBounds().second, GetTrueTime() + kInterval / 1us);
}

class ClockJumpTest : public RollingRangesTest {
 protected:
  void SetAllSkews(Duration skew) {
    for (const auto& node : world().nodes()) node->clock().SetWallSkew(skew);
  }

  void RestartServers(Duration downtime = 0s) {
    std::vector<std::string> names = master_addresses();
    names.insert(names.end(), {"tserver0", "tserver1", "tserver2"});
    for (const std::string& name : names) GetNode(name).Crash(simulation::CrashKind::kPowerLoss);
    world().RunFor(downtime);
    for (const std::string& name : names) GetNode(name).Start();
  }

  // The lowest range is the one that has expired last.
  Duration GetExpiryDelay() { return (GetTrueTime() - ReadLowestBound()) * 1us - kRetention; }

  int64_t ReadLowestBound() {
    EXPECT_THAT(client().OpenTable(), IsOk());
    const TableDescriptionRef table = client().table().GetDescription();
    return std::get<int64_t>(
        table->partition_schema.DecodeRangeBound(*table->schema, table->ranges.at(0).lower)->at(0));
  }

  std::vector<std::string> ListFindingKinds() {
    const auto health = client().Run<ClusterHealth>(
        [&](auto on_done) { client().core().CheckCluster({}, on_done); });
    std::vector<std::string> kinds;
    kinds.reserve(health.findings.size());
    for (const HealthFinding& finding : health.findings) kinds.push_back(finding.kind);
    return kinds;
  }
};

TEST_F(ClockJumpTest, JumpOfAllClocksDropsNoRangeEarlyAndStopsNoExpiry) {
  CreateRollingTable();
  SetAllSkews(60 * 24h);
  for (int count = 0; count < 12; ++count) {
    world().RunFor(5s);
    ASSERT_GE(GetExpiryDelay(), 0s);
    ASSERT_LT(GetExpiryDelay(), kInterval + 3s);
    if (count == 3) SetAllSkews(0s);
  }
}

TEST_F(ClockJumpTest, RestartsAndAlterationsAdoptNoJump) {
  CreateRollingTable();
  SetAllSkews(60 * 24h);
  for (int count = 0; count < 3; ++count) {
    RestartServers();
    world().RunFor(8s);
    ASSERT_THAT(client().AlterTable({.rolling_ranges = {{kInterval, kRetention + count * 1s}}}),
                IsOk());
    world().RunFor(2s);
    ASSERT_GE(GetExpiryDelay(), 0s);
  }
}

TEST_F(ClockJumpTest, SmallJumpIsAdoptedAtAnEighthOfTheElapsedTime) {
  CreateRollingTable();
  SetAllSkews(10min);
  world().RunFor(16s);
  EXPECT_GE(GetExpiryDelay(), -2s);
}

// This and the next are expected failures: see journal/decisions/expiry-clocks.md.
TEST_F(ClockJumpTest, KnownIssueSmallJumpThatLastsDropsARangeEarly) {
  CreateRollingTable();
  // A jump of over two intervals would leave a gap, which GetExpiryDelay() cannot tell from a drop.
  SetAllSkews(18s);
  world().RunFor(3min);
  ASSERT_GE(GetExpiryDelay(), -18s);
  const bool is_dropped_early = GetExpiryDelay() < 0s;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_dropped_early), "is_dropped_early");
}

TEST_F(ClockJumpTest, KnownIssueRetentionThatIsSetDuringAJumpDropsARangeEarly) {
  CreateRollingTable();
  ASSERT_THAT(client().AlterTable({.rolling_ranges = {{kInterval}}}), IsOk());
  SetAllSkews(2min);
  world().RunFor(5s);
  ASSERT_GE(GetExpiryDelay(), 0s);
  ASSERT_THAT(client().AlterTable({.rolling_ranges = {{kInterval, kRetention}}}), IsOk());
  world().RunFor(5s);
  // The adoption of a jump explains at most an eighth of those 10 s.
  const bool is_dropped_early = GetExpiryDelay() < -2s;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_dropped_early), "is_dropped_early");
}

TEST_F(ClockJumpTest, ExpiryCatchesUpAfterAShortDowntime) {
  CreateRollingTable();
  RestartServers(20s);
  world().RunFor(4min);
  ExpectCurrentRanges();
}

TEST_F(ClockJumpTest, LongDowntimeIsReportedUntilTheRetentionIsSetAgain) {
  CreateRollingTable();
  const int64_t lowest_bound = ReadLowestBound();
  RestartServers(2h);
  world().RunFor(8s);
  EXPECT_LE(ReadLowestBound(), lowest_bound + kInterval / 1us);
  EXPECT_THAT(ListFindingKinds(), testing::Contains("delayed_expiry"));
  ASSERT_THAT(client().AlterTable({.rolling_ranges = {{kInterval}}}), IsOk());
  ASSERT_THAT(client().AlterTable({.rolling_ranges = {{kInterval, kRetention}}}), IsOk());
  world().RunFor(3s);
  EXPECT_LT(GetExpiryDelay(), kInterval + 3s);
  EXPECT_THAT(ListFindingKinds(), testing::Not(testing::Contains("delayed_expiry")));
}

using BucketCountTest = SimulatedClusterFixture;

TEST_F(BucketCountTest, StaleClientsFindARangeWithAnotherCount) {
  CreateTable(DefineRangeTable(), MakePairs(0, 200));
  TestClient& writer = OpenOtherClient();
  TestClient& reader = OpenOtherClient({.lookup_tablet_count = 2});
  TestClient& scanner = OpenOtherClient({.lookup_tablet_count = 3});
  Range last_range{.lower = {300}, .hash_bucket_count = 1};
  ASSERT_THAT(client().AlterTable(
                  {.add_ranges = {MakeRange(200, 300), last_range}, .hash_bucket_count = 7}),
              IsOk());
  EXPECT_THAT(client().ListTablets(), SizeIs(2 + 2 + 7 + 1));

  EXPECT_THAT(writer.Write(Operation::kInsert, MakePairs(200, 400)), IsOk());
  for (int64_t id = 399; id >= 0; id -= 7) {
    EXPECT_EQ(reader.GetAmount(id), 0);
    EXPECT_EQ(*scanner.ScanSorted({.filters = {{"id", PredicateKind::kEqual, {id}}}}),
              MakePairs(id, id + 1));
  }
  EXPECT_EQ(*scanner.ScanSorted(), MakePairs(0, 400));
}

TEST_F(BucketCountTest, WritesKeepTheirOrderWhenARangeReturnsWithAnotherCount) {
  CreateTable(DefineRangeTable());
  TestClient& writer = OpenOtherClient({.lookup_tablet_count = 2});
  for (const uint32_t bucket_count : {5, 1, 3}) {
    ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(0, 100)},
                                     .add_ranges = {MakeRange(0, 100)},
                                     .hash_bucket_count = bucket_count}),
                IsOk());
    std::vector<Pending<WriteResult>> writes;
    for (int64_t amount = 0; amount <= 40; ++amount) {
      writes.push_back(writer.StartWrite(amount == 0 ? Operation::kInsert : Operation::kUpdate,
                                         MakeRows(MakePairs(0, 100, amount))));
      world().RunFor(100us);
    }
    for (const Pending<WriteResult>& write : writes) EXPECT_THAT(write.Await(world()), IsOk());
    EXPECT_EQ(*writer.ScanSorted(), MakePairs(0, 100, 40));
  }
}

using BucketAlterationTest = SimulatedClusterFixture;

TEST_F(BucketAlterationTest, TableWithoutRangeColumnsRefusesAnotherBucketCount) {
  CreateTable(DefineHashTable(8));
  EXPECT_THAT(client().AlterTable({.hash_bucket_count = 64}),
              HasError(absl::StatusCode::kInvalidArgument, "keeps its 8 hash buckets"));
  EXPECT_THAT(client().AlterTable({.hash_bucket_count = 8}), IsOk());
  EXPECT_EQ(client().table().GetDescription()->partition_schema.bucket_count(), 8);
}

}  // namespace
}  // namespace nyala::client
