// The timestamp of a range's drop.
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

class RangeDropTest : public SimulatedClusterFixture {
 protected:
  // With one replica, the tablets of the two ranges share no server.
  void CreateTwoTablets() {
    TableDefinition definition = DefineRangeTable();
    definition.hash_columns.clear();
    definition.hash_bucket_count = 0;
    definition.replication_factor = 1;
    CreateTable(definition);
    ASSERT_NE(LocateId(0).leader_address, LocateId(100).leader_address);
  }
};

TEST_F(RangeDropTest, DropFollowsAnEarlierWriteToAServerWhoseClockIsAhead) {
  CreateTwoTablets();
  GetNode(LocateId(100).leader_address).clock().SetWallSkew(400ms);
  const Timestamp timestamp = client().Write(Operation::kInsert, {{0, 1}, {100, 1}}).timestamp;
  ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(0, 100)}}), IsOk());
  EXPECT_THAT(client().ScanSorted({.timestamp = timestamp}),
              HasError(absl::StatusCode::kFailedPrecondition, "was dropped"));
}

TEST_F(RangeDropTest, DropFollowsAnEarlierWriteToAServerThatIsCutOffFromTheMasters) {
  CreateTwoTablets();
  simulation::SimulatedNode& fast_node = GetNode(LocateId(100).leader_address);
  fast_node.clock().SetWallSkew(400ms);
  for (const std::string& address : master_addresses()) {
    world().network().SetLinkBlocked(fast_node.name(), GetNode(address).name(), true);
    world().network().SetLinkBlocked(GetNode(address).name(), fast_node.name(), true);
  }
  world().RunFor(8s);
  const Timestamp timestamp = client().Write(Operation::kInsert, {{0, 1}, {100, 1}}).timestamp;
  ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(0, 100)}}), IsOk());
  EXPECT_THAT(client().ScanSorted({.timestamp = timestamp}),
              HasError(absl::StatusCode::kFailedPrecondition, "was dropped"));
}

TEST_F(RangeDropTest, DropNeedsNoTabletOfAnotherRange) {
  CreateTwoTablets();
  GetNode(LocateId(100).leader_address).Crash(simulation::CrashKind::kKill);
  EXPECT_THAT(client().AlterTable({.drop_ranges = {MakeRange(0, 100)}}), IsOk());
}

TEST_F(RangeDropTest, DropOfANewerRangeNeedsOnlyOneKeptTablet) {
  CreateTwoTablets();
  ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(200, 300)}}), IsOk());
  ASSERT_NE(LocateId(0).leader_address, LocateId(200).leader_address);
  GetNode(LocateId(0).leader_address).Crash(simulation::CrashKind::kKill);
  EXPECT_THAT(client().AlterTable({.drop_ranges = {MakeRange(200, 300)}}), IsOk());
}

TEST_F(RangeDropTest, DropOfANewerRangeNeedsNoKeptTablet) {
  CreateTwoTablets();
  GetNode(LocateId(0).leader_address).Crash(simulation::CrashKind::kKill);
  world().RunFor(5s);
  ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(100, 200)}}), IsOk());
  ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(100, 200)}}), IsOk());
  EXPECT_THAT(client().Write(Operation::kInsert, {{100, 1}}, 5s), IsOk());
}

TEST_F(RangeDropTest, DropFollowsAnEarlierWriteToAnIsolatedServerThatScannedAFutureTimestamp) {
  CreateTwoTablets();
  TestClient& scanner = OpenOtherClient();
  ASSERT_THAT(scanner.ScanSorted(), IsOk());
  const std::string fast_name = GetNode(LocateId(100).leader_address).name();
  const Timestamp first_timestamp = client().Write(Operation::kInsert, {{0, 1}}).timestamp;
  world().network().Partition({fast_name, scanner.name()});
  world().RunFor(5s);
  ASSERT_THAT(scanner.ScanSorted({.filters = {{"id", PredicateKind::kEqual, {100}}},
                                  .timestamp = first_timestamp + Duration(14s).count()}),
              IsOk());
  const WriteResult write = scanner.Write(Operation::kInsert, {{100, 1}});
  ASSERT_THAT(write, IsOk());
  ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(0, 100)}}), IsOk());
  world().network().Heal();
  EXPECT_THAT(client().ScanSorted({.timestamp = write.timestamp}),
              HasError(absl::StatusCode::kFailedPrecondition, "was dropped"));
  EXPECT_EQ(client().ScanSorted().value(), (Pairs{{100, 1}}));
}

// The replicas of two tablets share no server.
class ReplicatedRangeDropTest : public SimulatedClusterFixture {
 protected:
  ReplicatedRangeDropTest() : SimulatedClusterFixture(/*tserver_count=*/6) {}
};

TEST_F(ReplicatedRangeDropTest, DropFollowsAnEarlierWriteToIsolatedServersWithAWrongEstimate) {
  TableDefinition definition = DefineRangeTable();
  definition.hash_columns.clear();
  definition.hash_bucket_count = 0;
  CreateTable(definition, {{0, 1}});
  TestClient& writer = OpenOtherClient();
  ASSERT_THAT(writer.ScanSorted(), IsOk());
  std::vector<std::string> fast_names;
  for (const std::string& address : LocateId(100).voter_addresses) {
    if (std::ranges::count(LocateId(0).voter_addresses, address) == 0) {
      fast_names.push_back(GetNode(address).name());
    }
  }
  ASSERT_EQ(fast_names.size(), 3);
  const auto set_skew = [&](Duration skew) {
    for (const std::string& name : fast_names) GetNode(name).clock().SetWallSkew(skew);
  };
  fast_names.push_back(writer.name());
  world().network().Partition(fast_names);
  set_skew(1min);
  world().RunFor(10s);
  const WriteResult write = writer.Write(Operation::kInsert, {{100, 1}});
  ASSERT_THAT(write, IsOk());
  ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(0, 100)}}), IsOk());
  set_skew(0s);
  world().RunFor(1min);

  ScanOptions scan{.filters = {{"id", PredicateKind::kEqual, {0}}}};
  EXPECT_EQ(client().ScanSorted(scan).value(), Pairs());
  scan.timestamp = write.timestamp;
  const auto is_refused = HasError(absl::StatusCode::kFailedPrecondition, "was dropped");
  EXPECT_THAT(client().ScanSorted(scan), is_refused);

  world().network().Heal();
  world().RunFor(10s);
  EXPECT_THAT(writer.ScanSorted(scan), is_refused);
  scan.timestamp = client().Write(Operation::kInsert, {{101, 1}}).timestamp;
  EXPECT_THAT(client().ScanSorted(scan), IsOk());
}

TEST_F(ReplicatedRangeDropTest, DropFollowsAnEarlierWriteToAnotherTableWithAWrongEstimate) {
  TableDefinition definition = DefineRangeTable();
  definition.hash_columns.clear();
  definition.hash_bucket_count = 0;
  CreateTable(definition, {{0, 1}});
  // Both tables then have one tablet, on servers of their own.
  ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(100, 200)}}), IsOk());
  TestClient& writer = AddClient();
  definition.name = "other";
  definition.range_bounds = MakeRange(0, 100);
  definition.range_splits.clear();
  ASSERT_THAT(writer.CreateTable(definition), IsOk());
  ASSERT_THAT(writer.Write(Operation::kInsert, {{0, 1}}), IsOk());
  std::vector<std::string> fast_names = {writer.name()};
  const TabletLocation other_tablet = writer.ListTablets().at(0);
  for (const std::string& address : other_tablet.voter_addresses) {
    ASSERT_THAT(LocateId(0).voter_addresses, testing::Not(testing::Contains(address)));
    fast_names.push_back(GetNode(address).name());
  }
  world().network().Partition(fast_names);
  for (const std::string& name : fast_names) GetNode(name).clock().SetWallSkew(20s);
  world().RunFor(10s);
  const WriteResult write = writer.Write(Operation::kInsert, {{1, 1}});
  ASSERT_THAT(write, IsOk());
  ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(0, 100)}}), IsOk());
  world().RunFor(1min);
  const auto is_refused = HasError(absl::StatusCode::kFailedPrecondition, "was dropped");
  EXPECT_THAT(client().ScanSorted({.timestamp = write.timestamp}), is_refused);

  world().network().Heal();
  world().RunFor(10s);
  EXPECT_THAT(client().ScanSorted({.timestamp = write.timestamp}), is_refused);
  const Timestamp timestamp = writer.Write(Operation::kInsert, {{2, 1}}).timestamp;
  EXPECT_THAT(client().ScanSorted({.timestamp = timestamp}), IsOk());
}

TEST_F(RangeDropTest, DropAdvancesNoClockWhileEveryTabletHasALiveMajority) {
  CreateTable(DefineRangeTable());
  GetNode(LocateId(100).leader_address).Crash(simulation::CrashKind::kKill);
  ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(0, 100)}}), IsOk());
  EXPECT_LT(Duration(client().Write(Operation::kInsert, {{100, 1}}).timestamp),
            simulation::SimulatedClock::kInitialWallTime + world().now() + 1s);
}

}  // namespace
}  // namespace nyala::client
