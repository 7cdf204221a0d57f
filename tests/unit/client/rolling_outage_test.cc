// Rolling ranges while tablets or tablet servers are unavailable.
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

constexpr Duration kInterval = 10s;
constexpr Duration kRetention = 30s;
constexpr size_t kMaxRangeCount = 7;  // Retained, current, ahead, and one that has just expired.

class RollingOutageTest : public SimulatedClusterFixture {
 protected:
  RollingOutageTest() : SimulatedClusterFixture(/*tserver_count=*/6) {}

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

  size_t CountRanges() { return OpenOtherClient().table().GetDescription()->ranges.size(); }

  // Kills a majority of the tablet of `time`.
  void KillMajority(int64_t time) {
    killed_addresses_ = LocateId(time).voter_addresses;
    killed_addresses_.pop_back();
    for (const std::string& address : killed_addresses_) {
      GetNode(address).Crash(simulation::CrashKind::kKill);
    }
  }

  void SetMastersBlocked(const TestClient& reader) {
    for (const char* name : {"master0", "master1", "master2"}) {
      world().network().SetLinkBlocked(reader.name(), name, true);
    }
  }

  void RestoreMajority() {
    for (const std::string& address : killed_addresses_) GetNode(address).Start();
    world().RunFor(15s);
  }

  void StartAlteration(const TableAlteration& alteration) {
    client().core().AlterTable(client().table(), alteration, 10min, alteration_.MakeCallback());
  }

  // Returns the row.
  Pair ExpectCurrentWriteAfterTheLead() {
    world().RunFor(kRetention + 3 * kInterval);
    const Pair row = {GetTrueTime(), 1};
    const WriteResult result = OpenOtherClient().Write(Operation::kInsert, {row}, 5s);
    EXPECT_THAT(result, IsOk());
    EXPECT_THAT(result.row_errors, testing::IsEmpty());
    return row;
  }

  std::vector<std::string> killed_addresses_;
  Pending<absl::Status> alteration_;
};

TEST_F(RollingOutageTest, UnavailableRangeExpiresLastAndStopsNoOther) {
  CreateRollingTable();
  KillMajority(GetTrueTime());
  ExpectCurrentWriteAfterTheLead();
  world().RunFor(2min);
  // Besides the current ones, at most those that existed at the failure remain.
  EXPECT_LE(CountRanges(), 2 * kMaxRangeCount);
  RestoreMajority();
  EXPECT_LE(CountRanges(), kMaxRangeCount);
}

TEST_F(RollingOutageTest, RangesAreAddedWhileAnAlterationWaitsForASchema) {
  CreateRollingTable();
  KillMajority(GetTrueTime());
  StartAlteration({.columns = {.add_columns = {MakeColumn("count")}}});
  const Pair row = ExpectCurrentWriteAfterTheLead();
  EXPECT_FALSE(alteration_.is_ready());
  RestoreMajority();
  EXPECT_THAT(alteration_.Await(world()), IsOk());
  EXPECT_LE(CountRanges(), kMaxRangeCount);
  EXPECT_EQ(client().ScanSorted().value(), Pairs{row});
}

TEST_F(RollingOutageTest, RangesAreAddedWhileACombinedAlterationWaitsForASeal) {
  CreateRollingTable();
  const int64_t lower = GetTrueTime() - GetTrueTime() % (kInterval / 1us);
  KillMajority(lower);
  StartAlteration({.new_name = "renamed",
                   .columns = {.add_columns = {MakeColumn("count")}},
                   .drop_ranges = {MakeRange(lower, lower + kInterval / 1us)}});
  const Pair row = ExpectCurrentWriteAfterTheLead();
  EXPECT_FALSE(alteration_.is_ready());
  EXPECT_EQ(OpenOtherClient().table().GetDescription()->schema->columns().size(), 2);
  RestoreMajority();
  EXPECT_THAT(alteration_.Await(world()), IsOk());
  EXPECT_EQ(client().table().GetDescription()->name, "renamed");
  EXPECT_EQ(client().table().GetDescription()->schema->columns().size(), 3);
  EXPECT_EQ(client().ScanSorted().value(), Pairs{row});
}

TEST_F(RollingOutageTest, RangesExpireWhileAnAlterationWaitsForASchema) {
  CreateRollingTable();
  KillMajority(GetTrueTime());
  StartAlteration({.columns = {.add_columns = {MakeColumn("count")}}});
  world().RunFor(2min);
  GetNode(client().CheckCluster().status.leader_master).Crash(simulation::CrashKind::kKill);
  const Pair row = ExpectCurrentWriteAfterTheLead();
  EXPECT_FALSE(alteration_.is_ready());
  EXPECT_LE(CountRanges(), 2 * kMaxRangeCount);
  RestoreMajority();
  EXPECT_THAT(alteration_.Await(world()), IsOk());
  EXPECT_EQ(client().ScanSorted().value(), Pairs{row});
}

TEST_F(RollingOutageTest, RangesExpireWhileADropWaitsForASeal) {
  CreateRollingTable();
  const int64_t lower = GetTrueTime() - GetTrueTime() % (kInterval / 1us);
  KillMajority(lower);
  StartAlteration({.drop_ranges = {MakeRange(lower, lower + kInterval / 1us)}});
  world().RunFor(2min);
  const Pair row = ExpectCurrentWriteAfterTheLead();
  EXPECT_FALSE(alteration_.is_ready());
  EXPECT_LE(CountRanges(), 2 * kMaxRangeCount);
  RestoreMajority();
  EXPECT_THAT(alteration_.Await(world()), IsOk());
  EXPECT_EQ(client().ScanSorted().value(), Pairs{row});
}

TEST_F(RollingOutageTest, UnfinishedAlterationThatRaisesTheRetentionLosesNoRange) {
  CreateRollingTable();
  const int64_t lower = GetTrueTime() - GetTrueTime() % (kInterval / 1us);
  KillMajority(lower);
  StartAlteration({.drop_ranges = {MakeRange(lower, lower + kInterval / 1us)},
                   .rolling_ranges = RollingRanges{kInterval, 1h, /*ahead_count=*/2}});
  const Pair row = ExpectCurrentWriteAfterTheLead();
  world().RunFor(2min);
  RestoreMajority();
  EXPECT_THAT(alteration_.Await(world()), IsOk());
  EXPECT_EQ(client().ScanSorted().value(), Pairs{row});
}

TEST_F(RollingOutageTest, RangesAreAddedWhileAnExpiryBesideAnAlterationWaitsToo) {
  TableDefinition definition = DefineHashTable(1);
  definition.replication_factor = 1;
  definition.columns[0].type.kind = TypeKind::kTimestamp;
  definition.range_columns = {"id"};
  definition.rolling_ranges = {kInterval, kRetention, /*ahead_count=*/2};
  CreateTable(definition);
  world().RunFor(kRetention + 2 * kInterval);
  // The oldest range expires at the next multiple of the interval.
  world().RunFor(kInterval + kInterval / 2 - world().now() % kInterval);
  const std::vector<TabletLocation> tablets = client().ListTablets();
  killed_addresses_ = {tablets.back().leader_address, tablets.front().leader_address};
  ASSERT_NE(killed_addresses_[0], killed_addresses_[1]);
  GetNode(killed_addresses_[0]).Crash(simulation::CrashKind::kKill);
  StartAlteration({.columns = {.add_columns = {MakeColumn("count")}}});
  world().RunFor(kInterval / 2 - 500ms);
  GetNode(killed_addresses_[1]).Crash(simulation::CrashKind::kKill);
  const Pair row = ExpectCurrentWriteAfterTheLead();
  RestoreMajority();
  EXPECT_THAT(alteration_.Await(world()), IsOk());
  EXPECT_LE(CountRanges(), kMaxRangeCount);
  EXPECT_EQ(client().ScanSorted().value(), Pairs{row});
}

TEST_F(RollingOutageTest, OlderRangesRecordAnAdditionIfTheLastOnesAreUnavailable) {
  TableDefinition definition = DefineHashTable(1);
  definition.replication_factor = 1;
  definition.columns[0].type.kind = TypeKind::kTimestamp;
  definition.range_columns = {"id"};
  definition.rolling_ranges = {24h, {}, /*ahead_count=*/5};
  CreateTable(definition);
  TestClient& reader = OpenOtherClient();
  const std::vector<TabletLocation> tablets = client().ListTablets();
  for (const TabletLocation& tablet : std::span(tablets).last(4)) {
    killed_addresses_.push_back(tablet.leader_address);
    GetNode(tablet.leader_address).Crash(simulation::CrashKind::kKill);
  }
  world().RunFor(3s);
  const int64_t lower = GetTrueTime() + 240h / 1us;
  ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(lower, lower + 1)}}), IsOk());
  ASSERT_THAT(client().Write(Operation::kInsert, {{lower, 1}}), IsOk());
  SetMastersBlocked(reader);
  RestoreMajority();
  EXPECT_THAT(reader.ScanSorted({.timeout = 10s}), HasError(absl::StatusCode::kUnavailable, ""));
}

TEST_F(RollingOutageTest, UnboundedScansNeedNoMaster) {
  CreateRollingTable();
  world().RunFor(kRetention + 3 * kInterval);
  const Pairs rows = {{GetTrueTime(), 1}};
  const Timestamp timestamp = client().Write(Operation::kInsert, rows).timestamp;
  TestClient& reader = OpenOtherClient();
  CrashMasters();
  ASSERT_THAT(reader.ScanSorted({.timeout = 10s}), IsOk());
  EXPECT_EQ(reader.ScanSorted({.timeout = 10s}).value(), rows);
  EXPECT_EQ(reader.ScanSorted({.timestamp = timestamp, .timeout = 10s}).value(), rows);
}

// The parameter is whether the last range is unavailable during the addition.
class UnknownRangeTest : public RollingOutageTest, public testing::WithParamInterface<bool> {};

TEST_P(UnknownRangeTest, ScanWithoutMastersFailsRatherThanOmitIt) {
  TableDefinition definition = DefineHashTable(1);
  definition.replication_factor = 1;
  definition.columns[0].type.kind = TypeKind::kTimestamp;
  definition.range_columns = {"id"};
  definition.rolling_ranges = {24h, {}, /*ahead_count=*/2};
  CreateTable(definition);
  TestClient& reader = OpenOtherClient();
  simulation::SimulatedNode& server = GetNode(client().ListTablets().back().leader_address);
  if (GetParam()) server.Crash(simulation::CrashKind::kKill);
  world().RunFor(3s);
  const int64_t lower = GetTrueTime() + 240h / 1us;
  ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(lower, lower + 1)}}), IsOk());
  ASSERT_THAT(client().Write(Operation::kInsert, {{lower, 1}}), IsOk());
  if (GetParam()) server.Start();
  world().RunFor(3s);
  CrashMasters();
  EXPECT_THAT(reader.ScanSorted({.timeout = 10s}), HasError(absl::StatusCode::kUnavailable, ""));
  ASSERT_THAT(client().ScanSorted({.timeout = 10s}), IsOk());
  EXPECT_EQ(client().ScanSorted({.timeout = 10s}).value(), (Pairs{{lower, 1}}));
}

INSTANTIATE_TEST_SUITE_P(All, UnknownRangeTest, testing::Bool());

class ContinuousDdlTest : public RollingOutageTest {
 protected:
  void RepeatCreation(const std::string& name) {
    TableDefinition definition = DefineHashTable(1);
    definition.name = name;
    client().core().CreateTable(definition, 1min, [this, name](const auto& /*table*/) {
      client().core().DropTable(
          name, 1min, [this, name](const absl::Status& /*status*/) { RepeatCreation(name); });
    });
  }

  void RepeatAlteration(uint32_t bucket_count) {
    client().core().AlterTable(
        client().table(), {.hash_bucket_count = bucket_count}, 1min,
        [this, bucket_count](const absl::Status& /*status*/) { RepeatAlteration(bucket_count); });
  }

  void CreateShortRanges() {
    TableDefinition definition = DefineHashTable(2);
    definition.columns[0].type.kind = TypeKind::kTimestamp;
    definition.range_columns = {"id"};
    definition.rolling_ranges = {1s, {}, /*ahead_count=*/1};
    CreateTable(definition);
  }

  void ExpectCurrentWrite() {
    world().RunFor(3s);
    EXPECT_THAT(OpenOtherClient().Write(Operation::kInsert, {{GetTrueTime(), 1}}), IsOk());
  }
};

TEST_F(ContinuousDdlTest, OtherTablesStopNoRollingRange) {
  CreateShortRanges();
  for (int index = 0; index < 32; ++index) RepeatCreation("staging_" + std::to_string(index));
  ExpectCurrentWrite();
}

TEST_F(ContinuousDdlTest, AlterationsOfTheTableStopNoRollingRange) {
  CreateShortRanges();
  for (uint32_t bucket_count = 2; bucket_count < 10; ++bucket_count) RepeatAlteration(bucket_count);
  ExpectCurrentWrite();
}

TEST_F(ContinuousDdlTest, OtherTablesStopNoSplit) {
  CreateTable(DefineHashTable(1), MakePairs(0, 100));
  for (int index = 0; index < 32; ++index) RepeatCreation("staging_" + std::to_string(index));
  world().RunFor(100ms);
  EXPECT_THAT(client().Run<absl::Status>([&](auto on_done) {
    client().core().SplitTablets(client().table(), {PrimaryKey{int64_t{50}}}, 3s, on_done);
  }),
              IsOk());
}

TEST_F(RollingOutageTest, RangesExpireAfterHalfOfTheServersWereRetired) {
  for (const char* address : {"tserver0:7051", "tserver1:7051", "tserver2:7051"}) {
    ASSERT_THAT(client().Run<absl::StatusOr<ServerModeProgress>>([&](auto on_done) {
      client().core().SetServerMode(address, ServerMode::kDraining, 10s, on_done);
    }),
                IsOk());
    world().RunFor(10s);
    GetNode(address).Crash(simulation::CrashKind::kKill);
  }
  CreateRollingTable();
  world().RunFor(25s);
  EXPECT_LE(CountRanges(), kMaxRangeCount);
}

TEST_F(RollingOutageTest, RangesExpireAfterHalfOfTheServersWereRepaired) {
  CreateRollingTable();
  for (const char* address : {"tserver0:7051", "tserver1:7051", "tserver2:7051"}) {
    GetNode(address).Crash(simulation::CrashKind::kKill);
    world().RunFor(kRepairDelay + 15s);
  }
  world().RunFor(20s);
  EXPECT_LE(CountRanges(), kMaxRangeCount);
}

}  // namespace
}  // namespace nyala::client
