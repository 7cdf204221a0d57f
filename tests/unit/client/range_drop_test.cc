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

}  // namespace
}  // namespace nyala::client
