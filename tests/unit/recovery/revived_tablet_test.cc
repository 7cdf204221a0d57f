// Dropped tablets that a recovery of the masters revives. The expected failures are described in
// journal/bugs/old-quarantine-revives-dropped-range.md and drop-tombstone-blocks-revived-tablet.md.
#include "gtest/gtest-spi.h"
#include "simulation/cluster/log_damage.h"
#include "unit/recovery/master_recovery_fixture.h"

namespace nyala::client {
namespace {

using testing::Contains;
using testing::HasSubstr;

class RevivedTabletTest : public MasterRecoveryTest {
 protected:
  explicit RevivedTabletTest(int tserver_count = 4) : MasterRecoveryTest(tserver_count) {}

  // Tombstones exist only in memory.
  void ClearTombstones(const std::string& address) {
    GetNode(address).Crash(CrashKind::kKill);
    GetNode(address).Start();
    world().RunFor(5s);
  }

  // Returns the refusals.
  Names RebuildTablets(const Names& lost_addresses) {
    world().RunFor(5s);
    const std::vector<TabletRecoveryResult> results = DeclareLost(lost_addresses).value();
    Names refusals;
    for (const TabletRecoveryResult& result : results) {
      if (!result.refusal.empty()) refusals.push_back(result.refusal);
    }
    return refusals;
  }
};

// The survivor quarantines its data, is repaired, and takes part in the drop of the first range.
// Then the masters and both other servers lose their disks.
class OldQuarantineTest : public RevivedTabletTest {
 protected:
  OldQuarantineTest() : RevivedTabletTest(3) {}

  // Has one tablet for each of the ranges [0, 100) and [100, 200).
  void CreateRangeTable() {
    TableDefinition definition = DefineUnreplicatedTable();
    definition.replication_factor = 3;
    CreateTable(definition, MakePairs(0, 200));
  }

  void DropFirstRange() {
    ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(0, 100)}}), IsOk());
    world().RunFor(3s);
  }

  Findings DropRangeAndRecoverMasters(bool is_copy_after_repair = false) {
    CreateRangeTable();
    DiskImage backup = BackUpMaster();
    simulation::SimulatedNode& survivor = GetNode(addresses_[0]);
    survivor.Crash(CrashKind::kKill);
    simulation::QuarantineManually(survivor.disk(), world().random());
    survivor.Start();
    // The server would remove the quarantine one repair delay after the repair.
    world().RunFor(kRepairDelay / 2);
    EXPECT_THAT(client().CheckCluster().problems, testing::IsEmpty());
    if (is_copy_after_repair) backup = BackUpMaster();
    DropFirstRange();
    StartMastersOnBackup(backup);
    RestartWithEmptyDisk(addresses_[1]);
    RestartWithEmptyDisk(addresses_[2]);
    return RecoverMasters(addresses_);
  }

  const Names addresses_ = {"tserver0:7051", "tserver1:7051", "tserver2:7051"};
};

TEST_F(OldQuarantineTest, RangeStaysDroppedIfTheCopyFollowsTheRepair) {
  const Findings findings = DropRangeAndRecoverMasters(/*is_copy_after_repair=*/true);
  EXPECT_THAT(findings, Contains(HasSubstr("0 added and 1 dropped ranges")));
  EXPECT_THAT(findings, testing::Not(Contains(HasSubstr("only in quarantines"))));
  ASSERT_THAT(RebuildTablets(addresses_), testing::IsEmpty());
  EXPECT_EQ(ScanByName("events").value(), MakePairs(100, 200));
}

TEST_F(OldQuarantineTest, FindingWarnsOfTheRangeThatOnlyTheQuarantineHas) {
  EXPECT_THAT(DropRangeAndRecoverMasters(),
              Contains(HasSubstr("'events' has 1 ranges whose tablets exist only in quarantines")));
}

TEST_F(OldQuarantineTest, KnownIssueDroppedRangeReturnsWithItsRows) {
  DropRangeAndRecoverMasters();
  ClearTombstones(addresses_[0]);
  ASSERT_THAT(RebuildTablets(addresses_), testing::IsEmpty());
  const Pairs rows = ScanByName("events").value();
  ASSERT_THAT(rows, testing::IsSupersetOf(MakePairs(100, 200)));
  const bool has_dropped_rows = rows == MakePairs(0, 200);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_dropped_rows), "has_dropped_rows");

  DropFirstRange();
  EXPECT_EQ(ScanByName("events").value(), MakePairs(100, 200));
}

TEST_F(OldQuarantineTest, KnownIssueTombstoneOfTheDropBlocksTheImportUntilARestart) {
  DropRangeAndRecoverMasters();
  RebuildTablets(addresses_);
  const Names refusals = RebuildTablets(addresses_);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(refusals, testing::IsEmpty()), "changed during the import");
  const absl::Status drop_status = client().AlterTable({.drop_ranges = {MakeRange(0, 100)}});
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(drop_status, IsOk()), "has not finished the operation");

  ClearTombstones(addresses_[0]);
  EXPECT_THAT(RebuildTablets(addresses_), testing::IsEmpty());
}

// One voter misses the drop. Another voter and the fourth server are lost with the masters, so the
// repair needs the third voter, which has deleted its replica.
TEST_F(RevivedTabletTest, KnownIssueTombstoneOfTheDropBlocksTheRepairUntilARestart) {
  TableDefinition definition = DefineHashTable(0);
  definition.hash_columns.clear();
  CreateTable(definition, MakePairs(0, 100));
  const DiskImage backup = BackUpMaster();
  const Names voter_addresses = LocateId(0).voter_addresses;
  Names lost_addresses = {"tserver0:7051", "tserver1:7051", "tserver2:7051", "tserver3:7051"};
  std::erase(lost_addresses, voter_addresses[0]);
  std::erase(lost_addresses, voter_addresses[1]);
  GetNode(voter_addresses[0]).Crash(CrashKind::kKill);
  ASSERT_THAT(client().DropTable(), IsOk());
  world().RunFor(3s);
  StartMastersOnBackup(backup);
  RestartWithEmptyDisk(lost_addresses[0]);
  GetNode(lost_addresses[1]).Crash(CrashKind::kKill);
  GetNode(voter_addresses[0]).Start();
  ASSERT_THAT(RecoverMasters(lost_addresses), Contains(HasSubstr("drop it again")));
  ASSERT_THAT(RebuildTablets(lost_addresses), testing::IsEmpty());
  ASSERT_EQ(ScanByName("events").value(), MakePairs(0, 100));

  world().RunFor(5min);
  const uint64_t under_replicated_count = client().CheckCluster().under_replicated_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(under_replicated_count, 0), "under_replicated_count");

  ClearTombstones(voter_addresses[1]);
  world().RunFor(1min);
  EXPECT_EQ(client().CheckCluster().under_replicated_count, 0);
  EXPECT_EQ(OpenOtherClient().ListTablets().at(0).voter_addresses.size(), 3);
}

}  // namespace
}  // namespace nyala::client
