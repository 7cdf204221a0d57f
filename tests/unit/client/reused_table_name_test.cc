// A table takes the former name of another one.
#include "gtest/gtest-spi.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using absl::StatusCode;

using ReusedTableNameTest = SimulatedClusterFixture;

TEST_F(ReusedTableNameTest, CreationThatTimesOutCompletesAfterAMasterFailover) {
  CreateTable(DefineHashTable(), {{1, 1}});
  TestClient& stale = OpenOtherClient();
  ASSERT_THAT(client().AlterTable({.new_name = "old_events"}), IsOk());
  const std::string leader_master = client().CheckCluster().status.leader_master;
  const std::vector<std::string> voters = LocateId(1).voter_addresses;
  for (const std::string& address : {voters[0], voters[1]}) GetNode(address).Pause();
  const auto table = client().Run<absl::StatusOr<TableHandleRef>>(
      [&](auto on_done) { client().core().CreateTable(DefineHashTable(), 10s, on_done); });
  EXPECT_THAT(table, HasError(StatusCode::kUnavailable, ""));
  GetNode(leader_master).Crash(simulation::CrashKind::kKill);
  world().RunFor(5s);
  EXPECT_THAT(AddClient().OpenTable(), HasError(StatusCode::kNotFound, ""));

  for (const std::string& address : {voters[0], voters[1]}) GetNode(address).Resume();
  world().RunFor(15s);
  EXPECT_THAT(AddClient().OpenTable(), IsOk());
  EXPECT_THAT(stale.Write(Operation::kUpsert, {{1, 2}}),
              HasError(StatusCode::kFailedPrecondition, "another table has taken the name"));
}

TEST_F(ReusedTableNameTest, RenameWithAnExpectedNameFencesTheOtherHandles) {
  CreateTable(DefineHashTable(), {{1, 1}});
  TestClient& stale = OpenOtherClient();
  ASSERT_THAT(client().AlterTable({.new_name = "loaded", .expected_name = "events"}), IsOk());
  EXPECT_THAT(stale.Write(Operation::kUpsert, {{1, 2}}),
              HasError(StatusCode::kFailedPrecondition, "is now called 'loaded'"));
  EXPECT_THAT(client().Write(Operation::kIncrement, {{1, 2}}), IsOk());
  EXPECT_EQ(client().GetAmount(1), 3);
}

TEST_F(ReusedTableNameTest, RenameThatWaitsForAnotherTableStopsNoRollingRange) {
  CreateTable(DefineHashTable(), {{1, 1}});
  ASSERT_THAT(client().AlterTable({.new_name = "old_events"}), IsOk());
  TableDefinition definition = DefineHashTable(1);
  definition.name = "rolling";
  definition.hash_columns.clear();
  definition.hash_bucket_count = 0;
  definition.replication_factor = 1;
  definition.columns[0].type.kind = TypeKind::kTimestamp;
  definition.range_columns = {"id"};
  definition.rolling_ranges = {10s, 1h, /*ahead_count=*/2};
  const std::vector<std::string> voters = LocateId(1).voter_addresses;
  for (const std::string& address : {voters[0], voters[1]}) GetNode(address).Pause();
  world().RunFor(5s);
  TestClient& owner = AddClient();
  ASSERT_THAT(owner.CreateTable(definition), IsOk());
  EXPECT_THAT(owner.AlterTable({.new_name = "events"}), HasError(StatusCode::kUnavailable, ""));
  world().RunFor(1min);
  const int64_t time = (simulation::SimulatedClock::kInitialWallTime + world().now()) / 1us;
  EXPECT_THAT(owner.Write(Operation::kInsert, {{time, 1}}), IsOk());
}

class RollingTableRenameTest : public SimulatedClusterFixture {
 protected:
  // `alteration` times out, because the table that had the name "events" is unavailable.
  void AlterDuringOutage(const TableAlteration& alteration,
                         std::optional<Duration> retention = 1h) {
    CreateTable(DefineHashTable(), {{1, 1}});
    ASSERT_THAT(client().AlterTable({.new_name = "old_events"}), IsOk());
    const std::vector<std::string> voters = LocateId(1).voter_addresses;
    for (const std::string& address : {voters[0], voters[1]}) GetNode(address).Pause();
    world().RunFor(5s);
    TableDefinition definition = DefineHashTable(2);
    definition.name = "rolling";
    definition.replication_factor = 1;
    definition.columns[0].type.kind = TypeKind::kTimestamp;
    definition.range_columns = {"id"};
    definition.rolling_ranges = {10s, retention, /*ahead_count=*/2};
    TestClient& owner = AddClient();
    ASSERT_THAT(owner.CreateTable(definition), IsOk());
    EXPECT_THAT(owner.AlterTable(alteration), HasError(StatusCode::kUnavailable, ""));
    GetNode(client().CheckCluster().status.leader_master).Crash(simulation::CrashKind::kKill);
    world().RunFor(1min);
    rows_ = {{(simulation::SimulatedClock::kInitialWallTime + world().now()) / 1us, 1}};
    EXPECT_THAT(owner.Write(Operation::kInsert, rows_), IsOk());

    for (const std::string& address : {voters[0], voters[1]}) GetNode(address).Resume();
    world().RunFor(15s);
  }

  Pairs rows_;
};

TEST_F(RollingTableRenameTest, RenameThatTimesOutCompletes) {
  AlterDuringOutage({.new_name = "events", .columns = {.add_columns = {MakeColumn("count")}}});
  TestClient& reader = AddClient();
  ASSERT_THAT(reader.OpenTable(), IsOk());
  EXPECT_EQ(reader.table().GetDescription()->schema->column_count(), 3);
  EXPECT_EQ(reader.ScanSorted().value(), rows_);
}

TEST_F(RollingTableRenameTest, RangesRollUntilTheRenameThatStopsThemTakesEffect) {
  AlterDuringOutage({.new_name = "events", .stops_rolling = true});
  EXPECT_THAT(AddClient().OpenTable(), IsOk());
}

TEST_F(RollingTableRenameTest, RenameThatAlsoAddsARangeAndTimesOutCompletes) {
  AlterDuringOutage({.new_name = "events", .rolling_ranges = RollingRanges{10s, 1h, 5}});
  TestClient& writer = AddClient();
  ASSERT_THAT(writer.OpenTable(), IsOk());
  const int64_t time = (simulation::SimulatedClock::kInitialWallTime + world().now() + 40s) / 1us;
  EXPECT_THAT(writer.Write(Operation::kInsert, {{time, 1}}), IsOk());
}

TEST_F(RollingTableRenameTest, RenameThatAddsAnExplicitRangeAndTimesOutCompletes) {
  AlterDuringOutage({.new_name = "events", .add_ranges = {MakeRange(0, 100)}}, /*retention=*/{});
  TestClient& writer = AddClient();
  ASSERT_THAT(writer.OpenTable(), IsOk());
  ASSERT_THAT(writer.Write(Operation::kInsert, {{50, 1}}), IsOk());
  EXPECT_EQ(writer.ScanSorted().value(), (Pairs{{50, 1}, rows_[0]}));
}

TEST_F(ReusedTableNameTest, TablesTakeEachOthersFormerNamesAtOnce) {
  const std::vector<std::string> names = {"first", "second"};
  std::vector<TestClient*> owners;
  for (const std::string& name : names) {
    TableDefinition definition = DefineHashTable();
    definition.name = name;
    owners.push_back(&AddClient());
    ASSERT_THAT(owners.back()->CreateTable(definition), IsOk());
    ASSERT_THAT(owners.back()->AlterTable({.new_name = "old_" + name}), IsOk());
  }
  const std::vector<Pending<absl::Status>> renames(2);
  for (size_t index = 0; index < 2; ++index) {
    owners[index]->core().AlterTable(owners[index]->table(), {.new_name = names[1 - index]}, 10s,
                                     renames[index].MakeCallback());
  }
  for (const auto& rename : renames) EXPECT_THAT(rename.Await(world()), IsOk());
}

}  // namespace
}  // namespace nyala::client
