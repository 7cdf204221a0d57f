// Both recoveries, at every step of a split.
#include "simulation/cluster/log_damage.h"
#include "unit/recovery/master_recovery_fixture.h"

namespace nyala::client {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;
using testing::SizeIs;

// The table starts with the ranges [0, 100) and [100, 200), and every server has all replicas.
class SplitRecoveryTest : public MasterRecoveryTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr Duration kStepDuration = 1ms;

  SplitRecoveryTest() : MasterRecoveryTest(3) {}

  void CreateRows(uint32_t replication_factor = 3) {
    TableDefinition definition = DefineUnreplicatedTable();
    definition.replication_factor = replication_factor;
    CreateTable(definition, MakePairs(0, 200));
    world().RunFor(1s);
  }

  // The second round splits both children of the first.
  void RunSplitsUntilStep() {
    client().core().SplitTablets(client().table(), {{int64_t{25}}, {int64_t{50}}, {int64_t{75}}},
                                 1s, [](const absl::Status& /*status*/) {});
    world().RunFor(GetParam() * kStepDuration);
  }

  static std::string GetAddress(int index) { return absl::StrCat("tserver", index % 3, ":7051"); }

  // Replaces the disks of all servers but `survivor_index`, and returns their addresses.
  Names LoseOtherServers(int survivor_index) {
    Names addresses = {GetAddress(survivor_index + 1), GetAddress(survivor_index + 2)};
    for (const std::string& address : addresses) RestartWithEmptyDisk(address);
    return addresses;
  }

  void QuarantineServers(const Names& addresses) {
    for (const std::string& address : addresses) GetNode(address).Crash(CrashKind::kKill);
    for (const std::string& address : addresses) {
      simulation::QuarantineManually(GetNode(address).disk(), world().random());
      GetNode(address).Start();
    }
  }

  std::vector<TabletRecoveryResult> RecoverTablets(const Names& addresses) {
    world().RunFor(5s);
    std::vector<TabletRecoveryResult> results = DeclareLost(addresses).value();
    for (const TabletRecoveryResult& result : results) EXPECT_EQ(result.refusal, "");
    return results;
  }

  // Through a new client, and through one with the locations from before the recovery.
  void ExpectUsableTable() {
    EXPECT_EQ(ScanByName("events").value(), MakePairs(0, 200));
    ASSERT_THAT(client().Write(Operation::kUpdate, MakePairs(0, 200, 1)), IsOk());
    ASSERT_THAT(client().SplitTablets({10, 25, 50, 75}), IsOk());
    EXPECT_THAT(client().ListTablets(), SizeIs(6));
    world().RunFor(1min);
    EXPECT_THAT(client().CheckCluster().problems, testing::IsEmpty());
    world().RunFor(11min);  // The parents are deleted.
    EXPECT_EQ(ScanByName("events").value(), MakePairs(0, 200, 1));
    EXPECT_EQ(client().ScanSorted().value(), MakePairs(0, 200, 1));
  }
};

INSTANTIATE_TEST_SUITE_P(Steps, SplitRecoveryTest, testing::Range(0, 48, 3));

TEST_P(SplitRecoveryTest, CatalogIsRecoveredFromACopyBeforeTheSplit) {
  CreateRows();
  const DiskImage backup = BackUpMaster();
  RunSplitsUntilStep();
  EXPECT_THAT(RecoverFromBackup(backup), Not(Contains(HasSubstr("tablets"))));
  ExpectUsableTable();
}

// The writer learns of the children from their parent, and the recovered master, which hears no
// tablet server from then on, still lists that parent.
TEST_F(SplitRecoveryTest, ChildrenOfALaterSplitAreNotTakenForLostOnes) {
  CreateRows();
  RecoverFromBackup(BackUpMaster());
  const auto count_applied_splits = [&] {
    return GetNode(GetAddress(0)).metrics().GetMetric("splits_applied_total").value();
  };
  TestClient& other = OpenOtherClient();
  other.core().SplitTablets(other.table(), {{int64_t{50}}}, 60s, [](const absl::Status&) {});
  ASSERT_TRUE(world().RunUntil([&] { return count_applied_splits() != 0; }, 10s));
  for (int index = 0; index < 3; ++index) {
    world().network().SetLinkImpairment(GetNode(GetAddress(index)).name(), "master0",
                                        {.delay = 1s});
  }
  ASSERT_THAT(client().Write(Operation::kUpdate, MakePairs(0, 100, 1)), IsOk());

  SetRepliesBlocked(client(), true);
  const auto write = client().StartWrite(Operation::kUpdate, MakeRows(MakePairs(0, 100, 2)));
  ASSERT_THAT(client().ListTablets(), SizeIs(2));
  SetRepliesBlocked(client(), false);
  EXPECT_THAT(write.Await(world()), IsOk());
}

TEST_P(SplitRecoveryTest, CatalogIsRecoveredFromACopyDuringTheSplit) {
  CreateRows();
  RunSplitsUntilStep();
  const DiskImage backup = GetNode(master_addresses()[0]).disk().SaveImage();
  world().RunFor(GetParam() % 2 == 0 ? 0min : 11min);
  EXPECT_THAT(RecoverFromBackup(backup), Not(Contains(HasSubstr("tablets"))));
  ExpectUsableTable();
}

TEST_P(SplitRecoveryTest, TabletsAreRecoveredFromOneSurvivor) {
  CreateRows();
  RunSplitsUntilStep();
  RecoverTablets(LoseOtherServers(GetParam()));
  ExpectUsableTable();
}

// At some steps, the quarantined parents have the split's entry, but no server has the children.
TEST_P(SplitRecoveryTest, RowsInQuarantineArePreferredToThoseOfALaggingSurvivor) {
  CreateRows();
  ASSERT_THAT(client().Write(Operation::kUpdate, MakePairs(0, 200, 7)), IsOk());
  GetNode(GetAddress(0)).Crash(CrashKind::kKill);
  ASSERT_THAT(client().Write(Operation::kUpdate, MakePairs(0, 200)), IsOk());
  RunSplitsUntilStep();
  const Names lost_addresses = {GetAddress(1), GetAddress(2)};
  for (const std::string& address : lost_addresses) {
    simulation::SimulatedNode& node = GetNode(address);
    node.Crash(CrashKind::kPowerLoss);
    node.Start();  // The disk accepts no call without a process.
    ASSERT_THAT(node.disk().Rename("/data/current", "/data/discarded-1"), IsOk());
    node.Crash(CrashKind::kKill);
    node.Start();
  }
  GetNode(GetAddress(0)).Start();
  world().RunFor(5s);
  RecoverTablets(lost_addresses);
  ExpectUsableTable();
}

TEST_P(SplitRecoveryTest, CatalogAndTabletsAreRecoveredFromQuarantine) {
  CreateRows();
  const DiskImage backup = BackUpMaster();
  RunSplitsUntilStep();
  StartMastersOnBackup(backup);
  const Names addresses = {GetAddress(0), GetAddress(1), GetAddress(2)};
  QuarantineServers(addresses);
  RecoverMasters(addresses);
  RecoverTablets(addresses);
  ExpectUsableTable();
}

TEST_P(SplitRecoveryTest, SplitThatALaggingSurvivorLacksIsRecoveredFromQuarantine) {
  CreateRows();
  const DiskImage backup = BackUpMaster();
  GetNode(GetAddress(0)).Crash(CrashKind::kKill);
  ASSERT_THAT(client().Write(Operation::kUpdate, MakePairs(0, 200)), IsOk());
  RunSplitsUntilStep();
  StartMastersOnBackup(backup);
  RestartWithEmptyDisk(GetAddress(1));
  QuarantineServers({GetAddress(2)});
  GetNode(GetAddress(0)).Start();
  RecoverMasters({GetAddress(1), GetAddress(2)});
  RecoverTablets({GetAddress(1), GetAddress(2)});
  ExpectUsableTable();
}

TEST_F(MasterRecoveryTest, ChildrenInTheQuarantineOfALaterMemberKeepAllRows) {
  TableDefinition definition = DefineHashTable(0);
  definition.hash_columns.clear();
  CreateTable(definition, MakePairs(0, 200));
  const DiskImage backup = BackUpMaster();
  Names lost_addresses = LocateId(0).voter_addresses;
  simulation::SimulatedNode& survivor = GetNode(lost_addresses.back());
  lost_addresses.pop_back();
  survivor.Crash(CrashKind::kKill);
  ASSERT_THAT(client().SplitTablets({100}), IsOk());
  world().RunFor(2 * kRepairDelay + 30s);
  Names new_addresses = OpenOtherClient().ListTablets().front().voter_addresses;
  for (const std::string& address : lost_addresses) {
    std::erase(new_addresses, address);
    GetNode(address).Crash(CrashKind::kKill);
  }
  simulation::SimulatedNode& new_node = GetNode(new_addresses.at(0));
  StartMastersOnBackup(backup);
  new_node.Crash(CrashKind::kKill);
  simulation::QuarantineManually(new_node.disk(), world().random());
  new_node.Start();
  survivor.Start();
  lost_addresses.push_back(new_addresses.at(0));
  RecoverMasters(lost_addresses);
  world().RunFor(5s);
  ASSERT_THAT(DeclareLost(lost_addresses), IsOk());
  EXPECT_EQ(ScanByName("events").value(), MakePairs(0, 200));
}

TEST_F(SplitRecoveryTest, QuarantinedChildrenOfADeletedParentAreRecovered) {
  CreateRows();
  const DiskImage backup = BackUpMaster();
  ASSERT_THAT(client().SplitTablets({25, 50, 75}), IsOk());
  world().RunFor(12min);
  StartMastersOnBackup(backup);
  const Names addresses = {GetAddress(0), GetAddress(1), GetAddress(2)};
  QuarantineServers(addresses);
  EXPECT_THAT(RecoverMasters(addresses), Not(Contains(HasSubstr("has lost all rows"))));
  RecoverTablets(addresses);
  ExpectUsableTable();
}

TEST_P(SplitRecoveryTest, CatalogAndTabletsAreRecoveredFromOneSurvivor) {
  CreateRows();
  const DiskImage backup = BackUpMaster();
  RunSplitsUntilStep();
  const Names lost_addresses = LoseOtherServers(GetParam());
  RecoverFromBackup(backup, lost_addresses);
  RecoverTablets(lost_addresses);
  ExpectUsableTable();
}

TEST_F(SplitRecoveryTest, DescendantsAreDerivedFromASurvivorThatMissedTheSplits) {
  CreateRows();
  GetNode(GetAddress(0)).Crash(CrashKind::kKill);
  ASSERT_THAT(client().SplitTablets({25, 50, 75}), IsOk());
  const WriteResult lost_write = client().Write(Operation::kUpdate, MakePairs(0, 100, 7));
  const Names lost_addresses = LoseOtherServers(0);
  GetNode(GetAddress(0)).Start();
  const std::vector<TabletRecoveryResult> results = RecoverTablets(lost_addresses);
  EXPECT_THAT(results, SizeIs(5));
  for (const TabletRecoveryResult& result : results) {
    EXPECT_LT(result.last_timestamp, lost_write.timestamp);
  }
  ExpectUsableTable();
}

TEST_F(SplitRecoveryTest, ParentServesAgainIfEveryTraceOfItsSplitIsLost) {
  CreateRows();
  const DiskImage backup = BackUpMaster();
  GetNode(GetAddress(0)).Crash(CrashKind::kKill);
  ASSERT_THAT(client().SplitTablets({25, 50, 75}), IsOk());
  ASSERT_THAT(client().Write(Operation::kUpdate, MakePairs(0, 100, 7)), IsOk());
  const Names lost_addresses = LoseOtherServers(0);
  GetNode(GetAddress(0)).Start();
  RecoverFromBackup(backup, lost_addresses);
  RecoverTablets(lost_addresses);
  ExpectUsableTable();
}

TEST_F(SplitRecoveryTest, RemainingParentDoesNotRestoreADroppedRange) {
  CreateRows();
  const DiskImage backup = BackUpMaster();
  ASSERT_THAT(client().SplitTablets({50}), IsOk());
  ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(0, 100)}}), IsOk());
  world().RunFor(300ms);
  EXPECT_THAT(RecoverFromBackup(backup), Contains(HasSubstr("0 added and 1 dropped ranges")));
  EXPECT_EQ(ScanByName("events").value(), MakePairs(100, 200));
}

TEST_F(SplitRecoveryTest, TableThatTheCopyLacksIsAssembledFromItsChildren) {
  const DiskImage backup = BackUpMaster();
  CreateRows();
  ASSERT_THAT(client().SplitTablets({25, 50, 150}), IsOk());
  world().RunFor(11min);
  RecoverFromBackup(backup);
  EXPECT_EQ(ScanByName("recovered_1").value(), MakePairs(0, 200));
}

TEST_F(SplitRecoveryTest, LostChildIsReplacedByAnEmptyTabletWithItsBounds) {
  CreateRows(/*replication_factor=*/1);
  const DiskImage backup = BackUpMaster();
  ASSERT_THAT(client().SplitTablets({20, 40, 60, 80}), IsOk());
  world().RunFor(11min);  // The children are balanced.
  const std::string lost_address = LocateId(50).leader_address;
  Pairs expected = MakePairs(0, 200);
  std::erase_if(expected, [&](const Pair& row) {
    return LocateId(row.first).leader_address == lost_address;
  });
  ASSERT_LT(expected.at(0).first, 100);
  GetNode(lost_address).Crash(CrashKind::kKill);
  EXPECT_THAT(RecoverFromBackup(backup, {lost_address, "table-1"}),
              Contains(HasSubstr("has lost all rows")));
  EXPECT_EQ(ScanByName("events").value(), expected);

  ASSERT_THAT(client().Write(Operation::kUpsert, MakePairs(0, 200, 1)), IsOk());
  EXPECT_THAT(RecoverFromBackup(backup), Not(Contains(HasSubstr("has lost all rows"))));
  EXPECT_EQ(ScanByName("events").value(), MakePairs(0, 200, 1));
}

}  // namespace
}  // namespace nyala::client
