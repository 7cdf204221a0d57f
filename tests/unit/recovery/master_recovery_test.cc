// What clients see after the masters were rebuilt from an old copy of the catalog.
#include "gtest/gtest-spi.h"
#include "simulation/cluster/log_damage.h"
#include "unit/recovery/master_recovery_fixture.h"

namespace nyala::client {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

auto IsRefusalFor(const std::string& address) {
  return HasError(absl::StatusCode::kFailedPrecondition, "tablet server " + address);
}

// Every server has a replica of every tablet.
class ThreeServerRecoveryTest : public MasterRecoveryTest {
 protected:
  ThreeServerRecoveryTest() : MasterRecoveryTest(3) {}
};

TEST_F(MasterRecoveryTest, AutomaticSplitsOfTheCopyAreOffUntilTheyAreSetAgain) {
  CreateTable(DefineHashTable(2));
  const DiskImage backup = BackUpMaster();
  ASSERT_THAT(client().AlterTable({.auto_split = false}), IsOk());
  EXPECT_THAT(RecoverFromBackup(backup), Contains(HasSubstr("the copy has them for 'events'")));
  EXPECT_FALSE(OpenOtherClient().table().GetDescription()->auto_split);
  ASSERT_THAT(client().AlterTable({.auto_split = true}), IsOk());
  EXPECT_TRUE(OpenOtherClient().table().GetDescription()->auto_split);
}

TEST_F(MasterRecoveryTest, RetentionOfTheCopyDropsNothingUntilItIsSetAgain) {
  TableDefinition definition = DefineHashTable(2);
  definition.columns[0].type.kind = TypeKind::kTimestamp;
  definition.range_columns = {"id"};
  definition.rolling_ranges = {10s, 30s, /*ahead_count=*/2};
  CreateTable(definition);
  const auto get_time = [&] {
    return (simulation::SimulatedClock::kInitialWallTime + world().now()) / 1us;
  };
  const DiskImage backup = BackUpMaster();
  ASSERT_THAT(client().AlterTable({.rolling_ranges = RollingRanges{10s, 1h, 2}}), IsOk());
  const Pairs old_rows = {{get_time(), 1}};
  ASSERT_THAT(client().Write(Operation::kInsert, old_rows), IsOk());
  world().RunFor(1min);

  EXPECT_THAT(RecoverFromBackup(backup), Contains(HasSubstr("retention in the copy is 30s")));
  world().RunFor(1min);
  EXPECT_EQ(ScanByName("events").value(), old_rows);
  const Pairs new_rows = {{get_time(), 2}};
  EXPECT_THAT(client().Write(Operation::kInsert, new_rows), IsOk());
  ASSERT_THAT(client().AlterTable({.rolling_ranges = definition.rolling_ranges}), IsOk());
  world().RunFor(3s);
  EXPECT_EQ(ScanByName("events").value(), new_rows);
}

TEST_F(MasterRecoveryTest, ServerModesOfTheCopyEnd) {
  ASSERT_THAT(SetServerMode("tserver0:7051", ServerMode::kDraining), IsOk());
  ASSERT_THAT(SetServerMode("tserver1:7051", ServerMode::kMaintenance), IsOk());
  EXPECT_THAT(RecoverFromBackup(BackUpMaster()), Contains(HasSubstr("to normal mode")).Times(2));
  const auto status = client().Run<absl::StatusOr<ClusterStatus>>(
      [&](auto on_done) { client().core().GetClusterStatus(10s, on_done); });
  EXPECT_THAT(status.value().tservers,
              testing::Each(testing::Field(&TabletServerStatus::mode, ServerMode::kNormal)));
}

TEST_F(MasterRecoveryTest, AlteredBucketCountIsReported) {
  CreateTable(DefineRangeTable());
  const DiskImage backup = BackUpMaster();
  ASSERT_THAT(client().AlterTable({.hash_bucket_count = 3}), IsOk());
  ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(200, 300)}}), IsOk());
  EXPECT_THAT(RecoverFromBackup(backup), Contains(HasSubstr("has 3 hash buckets in its newest")));
}

TEST_F(ThreeServerRecoveryTest, StaleReplicasReviveNoRangeAndNoTable) {
  CreateTable(DefineRangeTable(), MakePairs(0, 200));
  CreateNamedTable("listed", MakePairs(0, 10));
  const DiskImage backup = BackUpMaster();
  CreateNamedTable("unlisted", MakePairs(0, 10));
  ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(200, 300)}}), IsOk());
  world().RunFor(1s);
  GetNode("tserver0").Crash(CrashKind::kKill);
  ASSERT_THAT(client().DropTable("listed"), IsOk());
  ASSERT_THAT(client().DropTable("unlisted"), IsOk());
  ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(100, 300)}}), IsOk());
  world().RunFor(3s);
  CrashMasters();
  GetNode("tserver0").Start();

  const Findings findings = RecoverFromBackup(backup);
  EXPECT_THAT(findings, Contains(HasSubstr("'listed' was dropped")));
  EXPECT_THAT(findings, Not(Contains(HasSubstr("was created"))));
  EXPECT_THAT(findings, Contains(HasSubstr("0 added and 1 dropped ranges")));
  EXPECT_EQ(ScanByName("events").value(), MakePairs(0, 100));
  // The new leader master may be transferring a leadership to the restarted server.
  if (client().CheckCluster().state == HealthState::kRebalancing) world().RunFor(500ms);
  EXPECT_THAT(client().CheckCluster().problems, testing::IsEmpty());
}

TEST_F(MasterRecoveryTest, StaleReplicaDoesNotDisplaceTheRangeThatReplacedIt) {
  TableDefinition definition = DefineRangeTable();
  definition.hash_columns.clear();
  definition.hash_bucket_count = 0;
  CreateTable(definition, MakePairs(0, 100));
  const DiskImage backup = BackUpMaster();
  simulation::SimulatedNode& stale_node = GetNode(LocateId(0).voter_addresses.at(0));
  stale_node.Crash(CrashKind::kKill);
  world().RunFor(3s);
  const Range range = MakeRange(0, 100);
  ASSERT_THAT(client().AlterTable({.drop_ranges = {range}, .add_ranges = {range}}), IsOk());
  ASSERT_THAT(client().Write(Operation::kInsert, MakePairs(5, 10, 1)), IsOk());
  world().RunFor(3s);
  CrashMasters();
  stale_node.Start();
  RecoverFromBackup(backup);
  EXPECT_EQ(ScanByName("events").value(), MakePairs(5, 10, 1));
}

TEST_F(ThreeServerRecoveryTest, UnfinishedReplacementLeavesTheRangeWithItsRows) {
  CreateTable(DefineRangeTable());
  const DiskImage backup = BackUpMaster();
  const Range range = MakeRange(200, 300);
  ASSERT_THAT(client().AlterTable({.add_ranges = {range}}), IsOk());
  TestClient& writer = OpenOtherClient();
  ASSERT_THAT(writer.Write(Operation::kInsert, MakePairs(200, 250)), IsOk());
  GetNode("tserver0").Pause();
  ASSERT_THAT(client().Run<absl::Status>([&](auto on_done) {
    client().core().AlterTable(client().table(), {.drop_ranges = {range}, .add_ranges = {range}},
                               500ms, on_done);
  }),
              Not(IsOk()));
  CrashMasters();
  GetNode("tserver0").Resume();

  EXPECT_THAT(RecoverFromBackup(backup), Contains(HasSubstr("2 tablets, 0 of them with rows")));
  ASSERT_THAT(writer.Write(Operation::kInsert, MakePairs(250, 300)), IsOk());
  EXPECT_EQ(ScanByName("events").value(), MakePairs(200, 300));
}

TEST_F(ThreeServerRecoveryTest, TabletsOfAnUnfinishedAdditionServeAtOnce) {
  CreateTable(DefineRangeTable());
  const DiskImage backup = BackUpMaster();
  GetNode("tserver0").Crash(CrashKind::kKill);
  ASSERT_THAT(client().Run<absl::Status>([&](auto on_done) {
    GetNode("tserver1").SetDiskHanging(true);
    client().core().AlterTable(client().table(), {.add_ranges = {MakeRange(200, 300)}}, 300ms,
                               on_done);
  }),
              Not(IsOk()));
  CrashMasters();
  GetNode("tserver1").SetDiskHanging(false);
  GetNode("tserver0").Start();
  EXPECT_THAT(RecoverFromBackup(backup), Contains(HasSubstr("1 added and 0 dropped ranges")));
  EXPECT_THAT(OpenOtherClient().Write(Operation::kInsert, MakePairs(200, 300), 5s), IsOk());
}

// Each range has one unreplicated bucket on each server. [200, 300) is added after the copy.
class LostBucketTest : public MasterRecoveryTest {
 protected:
  void SetUp() override {
    MasterRecoveryTest::SetUp();
    CreateTable(DefineUnreplicatedTable(4));
    backup_ = BackUpMaster();
    ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(200, 300)}}), IsOk());
    timestamp_ = client().Write(Operation::kInsert, MakePairs(0, 300)).timestamp;
    address_ = LocateId(200).leader_address;
    for (const auto& row : MakePairs(0, 300)) {
      (LocateId(row.first).leader_address == address_ ? lost_rows_ : other_rows_).push_back(row);
    }
  }

  DiskImage backup_;
  Timestamp timestamp_ = 0;
  std::string address_;
  Pairs lost_rows_;  // Those on `address_`.
  Pairs other_rows_;
};

TEST_F(LostBucketTest, RecoveryIsRefusedUntilTheServerAnswers) {
  GetNode(address_).Crash(CrashKind::kKill);
  StartMastersOnBackup(backup_);
  EXPECT_THAT(RunRecovery(), IsRefusalFor(address_));
  EXPECT_THAT(RunRecovery({"tserver9:7051"}), IsRefusalFor(address_));
  GetNode(address_).Start();
  EXPECT_THAT(RecoverMasters({address_}), Not(Contains(HasSubstr("banned"))));
  EXPECT_EQ(ScanByName("events").value(), MakePairs(0, 300));
}

TEST_F(LostBucketTest, WriteBehindAPartitionSurvivesTheRefusedRecovery) {
  TestClient& writer = OpenOtherClient();
  ASSERT_THAT(writer.Write(Operation::kUpsert, {{200, 1}}), IsOk());
  world().network().Partition({"tserver0", "tserver1", "tserver2", "tserver3", writer.name()});
  StartMastersOnBackup(backup_);
  EXPECT_THAT(RunRecovery(), IsRefusalFor(address_));
  ASSERT_THAT(writer.Write(Operation::kUpsert, {{200, 2}}), IsOk());
  world().network().Heal();
  world().RunFor(10s);
  RecoverMasters();
  EXPECT_EQ(OpenOtherClient().GetAmount(200), 2);
}

TEST_F(LostBucketTest, BucketsOfANamedServerBecomeEmptyAndTheOthersKeepTheirRows) {
  GetNode(address_).Crash(CrashKind::kKill);
  StartMastersOnBackup(backup_);
  EXPECT_THAT(RunRecovery({address_}),
              HasError(absl::StatusCode::kFailedPrecondition, "table-1 (table 'events')"));
  const Findings findings = RecoverMasters({address_, "table-1"});
  EXPECT_THAT(findings, Contains(HasSubstr("is banned for good")).Times(1));
  EXPECT_THAT(findings, Contains(HasSubstr("has lost all rows of 3 of its 12 tablets")));
  EXPECT_EQ(ScanByName("events").value(), other_rows_);
  ASSERT_THAT(client().Write(Operation::kInsert, lost_rows_), IsOk());
  EXPECT_EQ(ScanByName("events").value(), MakePairs(0, 300));
}

TEST_F(LostBucketTest, EarlierSnapshotOfAnUnalteredTableIsRefused) {
  const DiskImage backup = BackUpMaster();
  GetNode(address_).Crash(CrashKind::kKill);
  RecoverFromBackup(backup, {address_});
  EXPECT_THAT(ScanByName("events", {.timestamp = timestamp_}), Not(IsOk()));
  EXPECT_EQ(ScanByName("events").value(), other_rows_);
}

TEST_F(LostBucketTest, BanOutlivesTheRecoveredCatalog) {
  GetNode(address_).Crash(CrashKind::kKill);
  RecoverFromBackup(backup_, {address_, "table-1"});
  ASSERT_THAT(client().Write(Operation::kInsert, {{200, 7}}), IsOk());
  CrashMasters();
  for (const char* name : {"tserver0", "tserver1", "tserver2", "tserver3"}) {
    if (GetNode(name).is_running()) GetNode(name).Crash(CrashKind::kPowerLoss);
    GetNode(name).Start();
  }
  RecoverFromBackup(backup_);
  other_rows_.emplace_back(200, 7);
  std::ranges::sort(other_rows_);
  EXPECT_EQ(ScanByName("events").value(), other_rows_);
  world().RunFor(4 * kRepairDelay);
  EXPECT_THAT(GetNode(address_).disk().ListDirectory("/data").value(),
              Contains(HasSubstr("discarded-")));
}

TEST_F(LostBucketTest, LostBucketRevivesNoDroppedRange) {
  ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(0, 200)}}), IsOk());
  world().RunFor(10s);
  GetNode(address_).Crash(CrashKind::kKill);
  EXPECT_THAT(RecoverFromBackup(backup_, {address_, "table-1"}),
              Contains(HasSubstr("1 added and 2 dropped ranges")));
}

TEST_F(LostBucketTest, QuarantinedReplicaIsKeptForAForcedRecovery) {
  StartMastersOnBackup(BackUpMaster());
  GetNode(address_).Crash(CrashKind::kKill);
  simulation::QuarantineManually(GetNode(address_).disk(), world().random());
  GetNode(address_).Start();
  EXPECT_THAT(RunRecovery(), IsRefusalFor(address_));
  EXPECT_THAT(RecoverMasters({address_}), Contains(HasSubstr("3 tablets without a majority")));
  ASSERT_THAT(DeclareLost({address_}), IsOk());
  EXPECT_EQ(ScanByName("events").value(), MakePairs(0, 300));
}

TEST_F(LostBucketTest, QuarantinedReplicaThatMovedAfterTheCopyIsKept) {
  const DiskImage backup = BackUpMaster();
  ASSERT_THAT(SetServerMode(address_, ServerMode::kDraining), IsOk());
  world().RunFor(30s);
  const std::string target_address = LocateId(200).leader_address;
  ASSERT_NE(target_address, address_);
  StartMastersOnBackup(backup);
  GetNode(target_address).Crash(CrashKind::kKill);
  simulation::QuarantineManually(GetNode(target_address).disk(), world().random());
  GetNode(target_address).Start();
  RecoverMasters({target_address});
  ASSERT_THAT(DeclareLost({target_address}), IsOk());
  EXPECT_EQ(ScanByName("events").value(), MakePairs(0, 300));
}

TEST_F(MasterRecoveryTest, ServerThatOnlyItsWitnessesKnowIsAwaited) {
  const DiskImage backup = BackUpMaster();
  RestartWithEmptyDisk("tserver0");
  world().RunFor(10s);
  CreateTable(DefineUnreplicatedTable(4), MakePairs(0, 200));
  CrashMasters();
  for (const char* name : {"tserver0", "tserver1", "tserver2", "tserver3"}) {
    GetNode(name).Crash(CrashKind::kPowerLoss);
  }
  for (const char* name : {"tserver1", "tserver2", "tserver3"}) GetNode(name).Start();
  StartMastersOnBackup(backup);
  EXPECT_THAT(RunRecovery(), IsRefusalFor("tserver0:7051"));
  GetNode("tserver0").Start();
  RecoverMasters();
  EXPECT_EQ(ScanByName("recovered_1").value(), MakePairs(0, 200));
}

TEST_F(ThreeServerRecoveryTest, OmittedTabletNeitherServesAfterARestartNorReturnsInARecovery) {
  const Names addresses = {"tserver0:7051", "tserver1:7051", "tserver2:7051"};
  const DiskImage backup = BackUpMaster();
  // The copy knows none of the new identities, and all are silent during the recovery.
  for (const std::string& address : addresses) {
    RestartWithEmptyDisk(address);
    world().RunFor(10s);
  }
  CreateTable(DefineHashTable(2));
  TestClient& writer = OpenOtherClient();
  ASSERT_THAT(writer.Write(Operation::kUpsert, {{1, 1}}), IsOk());
  GetNode(writer.name()).Pause();
  for (const std::string& address : addresses) GetNode(address).Crash(CrashKind::kKill);
  RecoverFromBackup(backup, addresses);
  for (const std::string& address : addresses) GetNode(address).Start();
  world().RunFor(10s);

  CrashMasters();
  for (const std::string& address : addresses) GetNode(address).Crash(CrashKind::kPowerLoss);
  for (const std::string& address : addresses) GetNode(address).Start();
  world().RunFor(10s);
  GetNode(writer.name()).Resume();
  EXPECT_THAT(writer.Write(Operation::kUpsert, {{1, 2}}, 5s), Not(IsOk()));
  EXPECT_THAT(RecoverFromBackup(backup, addresses), Contains(HasSubstr("belong to no table")));
  EXPECT_TRUE(absl::IsNotFound(ScanByName("recovered_1").status()));
}

// An expected failure: see journal/bugs/lost-servers-acknowledge-writes.md.
TEST_F(ThreeServerRecoveryTest, KnownIssueNamedServersBehindAPartitionAcknowledgeAWrite) {
  const DiskImage backup = BackUpMaster();
  CreateTable(DefineHashTable(2));
  TestClient& writer = OpenOtherClient();
  ASSERT_THAT(writer.Write(Operation::kUpsert, {{1, 1}}), IsOk());
  world().network().Partition({"tserver0", "tserver1", "tserver2", writer.name()});
  RecoverFromBackup(backup, {"tserver0:7051", "tserver1:7051", "tserver2:7051"});
  const bool is_acknowledged = writer.Write(Operation::kUpsert, {{1, 2}}, 5s).status.ok();
  world().network().Heal();
  world().RunFor(10s);
  ASSERT_TRUE(absl::IsNotFound(ScanByName("recovered_1").status()));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_acknowledged), "is_acknowledged");
}

// The range [200, 300) is added after the copy, and is the only one on its server.
class UnfinishedAlterationTest : public MasterRecoveryTest {
 protected:
  void SetUp() override {
    MasterRecoveryTest::SetUp();
    CreateTable(DefineUnreplicatedTable());
    backup_ = BackUpMaster();
    ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(200, 300)}}), IsOk());
    ASSERT_THAT(client().Write(Operation::kInsert, MakePairs(190, 210)), IsOk());
    altered_address_ = LocateId(200).leader_address;
  }

  // Only the added range gets `alteration`. Then its server and the masters crash. Returns that
  // range's schema.
  schema::SchemaRef InterruptAlteration(const schema::SchemaAlteration& alteration) {
    const Names kept_addresses = {LocateId(0).leader_address, LocateId(100).leader_address};
    for (const std::string& address : kept_addresses) GetNode(address).Crash(CrashKind::kKill);
    EXPECT_THAT(client().AlterTable({.columns = alteration}), Not(IsOk()));
    schema::SchemaRef schema = OpenOtherClient().table().GetDescription()->schema;
    CrashMasters();
    GetNode(altered_address_).Crash(CrashKind::kKill);
    for (const std::string& address : kept_addresses) GetNode(address).Start();
    return schema;
  }

  void ExpectLostDropTakesNoEffect(const DiskImage& backup) {
    InterruptAlteration({.drop_columns = {"amount"}});
    RecoverFromBackup(backup, {altered_address_});
    ASSERT_THAT(OpenOtherClient().Write(Operation::kUpsert, {{190, 7}}), IsOk());
    GetNode(altered_address_).Start();
    world().RunFor(10s);
    EXPECT_EQ(OpenOtherClient().GetAmount(190), 7);
    RecoverFromBackup(backup);
    EXPECT_EQ(OpenOtherClient().GetAmount(190), 7);
  }

  DiskImage backup_;
  std::string altered_address_;
};

TEST_F(UnfinishedAlterationTest, RecoveryWaitsForTheAlteredTabletAndCompletesTheDrop) {
  ASSERT_THAT(client().AlterTable({.columns = {.add_columns = {MakeColumn("count")}}}), IsOk());
  InterruptAlteration({.drop_columns = {"count"}});
  StartMastersOnBackup(backup_);
  EXPECT_THAT(RunRecovery(), IsRefusalFor(altered_address_));
  GetNode(altered_address_).Start();
  RecoverMasters();
  EXPECT_FALSE(OpenOtherClient().table().GetDescription()->schema->FindColumnByName("count"));
  EXPECT_EQ(ScanByName("events").value(), MakePairs(190, 210));
}

TEST_F(UnfinishedAlterationTest, DropInANewRangeOfANamedServerNeverTakesEffect) {
  ExpectLostDropTakesNoEffect(backup_);
}

TEST_F(UnfinishedAlterationTest, DropInAKnownRangeOfANamedServerNeverTakesEffect) {
  ExpectLostDropTakesNoEffect(BackUpMaster());
}

TEST_F(UnfinishedAlterationTest, ForcedRecoveryFromQuarantineCompletesTheDropOnlyIfThatIsAccepted) {
  const DiskImage backup = BackUpMaster();
  InterruptAlteration({.drop_columns = {"amount"}});
  simulation::QuarantineManually(GetNode(altered_address_).disk(), world().random());
  GetNode(altered_address_).Start();
  RecoverFromBackup(backup, {altered_address_});
  ASSERT_THAT(OpenOtherClient().Write(Operation::kUpsert, {{190, 7}}), IsOk());
  for (const bool is_restarted : {false, false, true}) {
    if (is_restarted) {
      GetNode(altered_address_).Crash(CrashKind::kPowerLoss);
      GetNode(altered_address_).Start();
      world().RunFor(10s);
    }
    EXPECT_THAT(DeclareLost({altered_address_}).value().at(0).refusal,
                HasSubstr("drop of column 'amount'"));
    world().RunFor(10s);
    EXPECT_EQ(OpenOtherClient().GetAmount(190), 7);
  }

  EXPECT_EQ(DeclareLost({altered_address_}, /*accepts_loss=*/true).value().at(0).refusal, "");
  world().RunFor(10s);
  TestClient& reader = OpenOtherClient();
  EXPECT_EQ(reader.table().GetDescription()->schema->column_count(), 1);
  EXPECT_THAT(reader.GetRows({190, 200}), IsOk());
}

TEST_F(UnfinishedAlterationTest, SecondRecoveryAdoptsNoDropFromARefusedImport) {
  const DiskImage backup = BackUpMaster();
  InterruptAlteration({.drop_columns = {"amount"}});
  simulation::QuarantineManually(GetNode(altered_address_).disk(), world().random());
  GetNode(altered_address_).Start();
  RecoverFromBackup(backup, {altered_address_});
  ASSERT_THAT(OpenOtherClient().Write(Operation::kUpsert, {{190, 7}}), IsOk());
  ASSERT_NE(DeclareLost({altered_address_}).value().at(0).refusal, "");
  RecoverFromBackup(backup);
  ASSERT_EQ(OpenOtherClient().table().GetDescription()->schema->column_count(), 2);
  EXPECT_EQ(OpenOtherClient().GetAmount(190), 7);
  EXPECT_EQ(DeclareLost({altered_address_}, /*accepts_loss=*/true).value().at(0).refusal, "");
  world().RunFor(10s);
  EXPECT_THAT(OpenOtherClient().GetRows({190, 200}), IsOk());
}

TEST_F(MasterRecoveryTest, TableWhoseOnlyTabletWasJustRebuiltKeepsThreeReplicas) {
  const DiskImage backup = BackUpMaster();
  TableDefinition definition = DefineHashTable(0);
  definition.hash_columns.clear();
  CreateTable(definition, MakePairs(0, 10));
  world().RunFor(2s);
  Names lost_addresses = LocateId(0).voter_addresses;
  const std::string survivor_address = lost_addresses.back();
  lost_addresses.pop_back();
  Names spare_addresses;
  for (const auto& server : client().CheckCluster().status.tservers) {
    if (server.address == survivor_address) continue;
    if (std::ranges::count(lost_addresses, server.address) == 0)
      spare_addresses.push_back(server.address);
    GetNode(server.address).Crash(CrashKind::kKill);
  }
  world().RunFor(10s);
  ASSERT_EQ(DeclareLost(lost_addresses).value().at(0).refusal, "");
  CrashMasters();
  for (const std::string& address : spare_addresses) GetNode(address).Start();
  RecoverFromBackup(backup, lost_addresses);

  TestClient& reader = AddClient();
  ASSERT_THAT(reader.OpenTable("recovered_1"), IsOk());
  EXPECT_EQ(reader.table().GetDescription()->replication_factor, 3);
}

TEST_F(UnfinishedAlterationTest, RecoverySoonAfterAnotherReusesNoSchemaVersionOrColumnId) {
  RecoverFromBackup(backup_);
  schema::SchemaAlteration alteration;
  for (int index = 0; index < 500; ++index) {
    alteration.add_columns.push_back(MakeColumn(absl::StrCat("c", index)));
  }
  const schema::SchemaRef lost_schema = InterruptAlteration(alteration);
  ASSERT_EQ(lost_schema->columns().back().name, "c499");
  RecoverFromBackup(backup_, {altered_address_});
  TestClient& other = OpenOtherClient();
  ASSERT_THAT(other.AlterTable({.columns = {.add_columns = {MakeColumn("price")}}}), IsOk());
  const schema::SchemaRef new_schema = other.table().GetDescription()->schema;
  EXPECT_NE(new_schema->version(), lost_schema->version());
  EXPECT_FALSE(lost_schema->FindColumnById(new_schema->columns().back().id));
}

TEST_F(UnfinishedAlterationTest, ReassignmentOfANameReusesNoSchemaVersion) {
  const auto lost_schema = InterruptAlteration({.add_columns = {MakeColumn("count")}});
  RecoverFromBackup(backup_, {altered_address_});
  ASSERT_THAT(OpenOtherClient().AlterTable({.new_name = "renamed"}), IsOk());
  CreateNamedTable("events", {});
  TestClient& reader = AddClient();
  ASSERT_THAT(reader.OpenTable("renamed"), IsOk());
  EXPECT_GT(reader.table().GetDescription()->schema->version(), lost_schema->version());
}

// `client()` has seen an alteration that reached no tablet, and that the recovery has lost.
class LostAlterationTest : public MasterRecoveryTest {
 protected:
  void SetUp() override {
    MasterRecoveryTest::SetUp();
    CreateTable(DefineHashTable(2), {{1, 1}});
    const DiskImage backup = BackUpMaster();
    const auto servers = client().CheckCluster().status.tservers;
    for (const auto& server : servers) GetNode(server.address).Crash(CrashKind::kKill);
    const schema::SchemaAlteration columns{.drop_columns = {"amount"},
                                           .add_columns = {MakeColumn("price")}};
    ASSERT_THAT(client().AlterTable({.columns = columns}), Not(IsOk()));
    ASSERT_THAT(client().OpenTable(), IsOk());
    ASSERT_EQ(client().table().GetDescription()->schema->column(1).name, "price");
    StartMastersOnBackup(backup);
    for (const auto& server : servers) GetNode(server.address).Start();
    RecoverMasters();
  }
};

TEST_F(LostAlterationTest, QueuedWriteChangesNoOtherColumn) {
  const auto start_write = [&](Duration timeout) {
    RowBatchBuilder rows({"id", "price"});
    rows.AddRow({1, 777});
    auto write = client().StartWrite(Operation::kUpsert, rows.Finish(), timeout);
    world().RunFor(100ms);
    return write;
  };
  start_write(3s);
  const auto queued_write = start_write(10s);
  ASSERT_THAT(client().OpenTable(), IsOk());
  EXPECT_FALSE(queued_write.Await(world()).status.ok());
  EXPECT_EQ(ScanByName("events").value(), Pairs({{1, 1}}));
}

TEST_F(LostAlterationTest, ClientAdoptsTheRecoveredSchema) {
  const absl::Status first_status = client().GetRows({1}, 10s).status();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(first_status.ok()), "first_status");  // A known issue.
  EXPECT_THAT(client().GetRows({1}).status(), IsOk());
}

TEST_F(MasterRecoveryTest, TabletThatMovedToASilentServerIsKept) {
  TableDefinition definition = DefineHashTable(0);
  definition.hash_columns.clear();
  definition.replication_factor = 1;
  CreateTable(definition, MakePairs(0, 10));
  const DiskImage backup = BackUpMaster();
  const std::string old_address = LocateId(0).leader_address;
  ASSERT_THAT(SetServerMode(old_address, ServerMode::kDraining), IsOk());
  world().RunFor(20s);
  const std::string new_address = LocateId(0).leader_address;
  ASSERT_NE(new_address, old_address);
  GetNode(new_address).Crash(CrashKind::kKill);

  StartMastersOnBackup(backup);
  EXPECT_THAT(RunRecovery(), IsRefusalFor(new_address));
  GetNode(new_address).Start();
  RecoverMasters();
  EXPECT_EQ(ScanByName("events").value(), MakePairs(0, 10));
}

TEST_F(MasterRecoveryTest, SecondRecoveryFromTheSameCopyReusesNoIdOrVersion) {
  CreateTable(DefineRangeTable(), MakePairs(0, 10));
  const DiskImage backup = BackUpMaster();
  RecoverFromBackup(backup);
  for (const Duration retention : {25h, 26h, 27h}) {
    ASSERT_THAT(client().AlterTable({.history_retention = retention}), IsOk());
  }
  TestClient& dropped = *CreateNamedTable("temporary", {{1, 1}}).first;
  const uint64_t dropped_tablet_id = dropped.ListTablets().back().tablet_id;
  ASSERT_THAT(client().DropTable("temporary"), IsOk());
  world().RunFor(3s);
  RecoverFromBackup(backup);

  TestClient& other = OpenOtherClient();
  EXPECT_GT(other.table().GetDescription()->version, client().table().GetDescription()->version);
  TestClient& created = *CreateNamedTable("accounts", {}).first;
  EXPECT_GT(created.table().GetDescription()->id, dropped.table().GetDescription()->id);
  EXPECT_GT(created.ListTablets().front().tablet_id, dropped_tablet_id);
}

TEST_F(MasterRecoveryTest, ScanOverARangeThatWasAddedAndDroppedAfterTheCopyFails) {
  CreateTable(DefineRangeTable());
  const Timestamp hash_timestamp = CreateNamedTable("hashed", MakePairs(0, 10)).second;
  const DiskImage backup = BackUpMaster();
  ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(200, 300)}}), IsOk());
  const Timestamp timestamp = client().Write(Operation::kInsert, MakePairs(190, 210)).timestamp;
  ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(200, 300)}}), IsOk());
  // The replacements get the record of the drop with a snapshot.
  for (const char* name : {"tserver0", "tserver1", "tserver2", "tserver3"}) {
    RestartWithEmptyDisk(name);
    world().RunFor(20s);
  }
  EXPECT_THAT(RecoverFromBackup(backup), Contains(HasSubstr("added and dropped again")).Times(1));

  const auto is_refused = HasError(absl::StatusCode::kFailedPrecondition, "was dropped");
  EXPECT_THAT(ScanByName("events", {.timestamp = timestamp}), is_refused);
  EXPECT_THAT(ScanByName("events", {.change_start_timestamp = timestamp}), is_refused);
  EXPECT_EQ(ScanByName("events").value(), MakePairs(190, 200));
  EXPECT_EQ(ScanByName("hashed", {.timestamp = hash_timestamp}).value(), MakePairs(0, 10));
}

TEST_F(MasterRecoveryTest, UnalteredTableKeepsItsHistoryBesideADropAndOneLostServer) {
  CreateTable(DefineRangeTable());
  TestClient& other = AddClient();
  TableDefinition definition = DefineRangeTable();
  definition.name = "unaltered";
  ASSERT_THAT(other.CreateTable(definition), IsOk());
  const Timestamp timestamp = other.Write(Operation::kInsert, MakePairs(0, 10)).timestamp;
  const DiskImage backup = BackUpMaster();
  ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(200, 300)}}), IsOk());
  ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(200, 300)}}), IsOk());
  RestartWithEmptyDisk("tserver0");
  world().RunFor(20s);
  RecoverFromBackup(backup);
  EXPECT_EQ(ScanByName("unaltered", {.timestamp = timestamp}).value(), MakePairs(0, 10));
}

TEST_F(MasterRecoveryTest, NameThatPassedToAnotherTableAfterTheCopyIsRefused) {
  TestClient& staging = *CreateNamedTable("staging", {{1, 1}}).first;
  TestClient& left = *CreateNamedTable("left", {{2, 2}}).first;
  TestClient& right = *CreateNamedTable("right", {{3, 3}}).first;
  const DiskImage backup = BackUpMaster();
  ASSERT_THAT(left.AlterTable({.new_name = "temporary"}), IsOk());
  ASSERT_THAT(right.AlterTable({.new_name = "left"}), IsOk());
  ASSERT_THAT(left.AlterTable({.new_name = "right"}), IsOk());
  const Timestamp timestamp = CreateNamedTable("current", {{4, 4}}).second;
  ASSERT_THAT(client().DropTable("current"), IsOk());
  world().RunFor(3s);
  RecoverFromBackup(backup);

  const Timestamp later_timestamp = staging.Write(Operation::kUpsert, {{1, 5}}).timestamp;
  ASSERT_THAT(staging.AlterTable({.new_name = "current"}), IsOk());
  for (const char* name : {"current", "left", "right"}) {
    EXPECT_THAT(ScanByName(name, {.timestamp = timestamp}), Not(IsOk())) << name;
  }
  EXPECT_EQ(ScanByName("current", {.timestamp = later_timestamp}).value(), (Pairs{{1, 5}}));
}

TEST_F(MasterRecoveryTest, CreationThatADeposedLeaderNeverCommittedNamesNoTable) {
  const auto status = client().Run<absl::StatusOr<ClusterStatus>>(
      [&](auto on_done) { client().core().GetClusterStatus(10s, on_done); });
  simulation::SimulatedNode& leader = GetNode(status.value().leader_master);
  world().network().Partition({leader.name(), client().name()});
  TableDefinition abandoned = DefineHashTable(2);
  abandoned.columns[1] = MakeColumn("time", TypeKind::kTimestamp);
  ASSERT_THAT(client().Run<absl::StatusOr<TableHandleRef>>(
                  [&](auto on_done) { client().core().CreateTable(abandoned, 50ms, on_done); }),
              Not(IsOk()));
  leader.Crash(CrashKind::kKill);
  const DiskImage deposed_disk = leader.disk().SaveImage();
  world().network().Heal();
  const TableId table_id = CreateNamedTable("rows", MakePairs(0, 10, 1)).first->table().id();

  EXPECT_THAT(RecoverFromBackup(deposed_disk), Contains(HasSubstr("'events' was being created")));
  EXPECT_THAT(ScanByName("events"), HasError(absl::StatusCode::kNotFound, "events"));
  EXPECT_EQ(ScanByName(absl::StrCat("recovered_", table_id.value())).value(), MakePairs(0, 10, 1));
}

TEST_F(MasterRecoveryTest, ServersThatJoinedAfterTheCopyCanBeDeclaredLost) {
  const Findings new_addresses = {"tserver0:7051", "tserver1:7051"};
  // With empty disks they get new IDs.
  for (const std::string& address : new_addresses) {
    GetNode(address).Crash(CrashKind::kKill);
    GetNode(address).disk().Wipe();
  }
  const DiskImage backup = BackUpMaster();
  for (const std::string& address : new_addresses) GetNode(address).Start();
  world().RunFor(5s);
  CreateTable(DefineHashTable(), MakePairs(0, 100));
  world().RunFor(1s);
  for (const std::string& address : new_addresses) GetNode(address).Crash(CrashKind::kKill);
  RecoverFromBackup(backup, new_addresses);
  world().RunFor(kRepairDelay);
  EXPECT_THAT(DeclareLost(new_addresses).value(), Not(testing::IsEmpty()));
  EXPECT_EQ(ScanByName("recovered_1").value(), MakePairs(0, 100));
}

TEST_F(ThreeServerRecoveryTest, DropStaysAfterTwoOfItsServersWereReplaced) {
  CreateTable(DefineRangeTable(), MakePairs(0, 200));
  const DiskImage backup = BackUpMaster();
  ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(0, 100)}}), IsOk());
  for (const char* name : {"tserver0", "tserver1"}) {
    RestartWithEmptyDisk(name);
    world().RunFor(20s);
  }
  EXPECT_THAT(RecoverFromBackup(backup), Contains(HasSubstr("0 added and 1 dropped ranges")));
  EXPECT_EQ(ScanByName("events").value(), MakePairs(100, 200));
}

TEST_F(MasterRecoveryTest, AlterationThatOnlyAQuarantinedReplicaHasReturnsWithIt) {
  TableDefinition definition = DefineHashTable(0);
  definition.hash_columns.clear();
  definition.replication_factor = 1;
  CreateTable(definition, MakePairs(0, 10));
  const DiskImage backup = BackUpMaster();
  ASSERT_THAT(client().AlterTable({.columns = {.add_columns = {MakeColumn("count")}}}), IsOk());
  const std::string address = LocateId(0).leader_address;
  StartMastersOnBackup(backup);
  GetNode(address).Crash(CrashKind::kKill);
  simulation::QuarantineManually(GetNode(address).disk(), world().random());
  GetNode(address).Start();
  RecoverMasters({address});
  ASSERT_THAT(DeclareLost({address}), IsOk());

  TestClient& other = OpenOtherClient();
  ASSERT_THAT(other.AlterTable({.columns = {.add_columns = {MakeColumn("price")}}}), IsOk());
  const schema::SchemaRef schema = other.table().GetDescription()->schema;
  ASSERT_EQ(schema->columns().size(), 4);
  EXPECT_EQ(schema->column(2).name, "count");
  EXPECT_EQ(ScanByName("events").value(), MakePairs(0, 10));
}

TEST_F(MasterRecoveryTest, DropOfTheTabletWithTheRecordOfADropIsRecordedAgain) {
  CreateTable(DefineRangeTable());
  ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(0, 100)}}), IsOk());
  const DiskImage backup = BackUpMaster();
  ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(0, 100), MakeRange(200, 300)}}),
              IsOk());
  const Timestamp timestamp = client().Write(Operation::kInsert, MakePairs(190, 210)).timestamp;
  for (const Range& range : {MakeRange(200, 300), MakeRange(0, 100)}) {
    ASSERT_THAT(client().AlterTable({.drop_ranges = {range}}), IsOk());
    world().RunFor(5s);
  }
  RecoverFromBackup(backup);
  EXPECT_THAT(ScanByName("events", {.timestamp = timestamp}),
              HasError(absl::StatusCode::kFailedPrecondition, "was dropped"));
}

TEST_F(MasterRecoveryTest, SoleReplicaOfADroppedRangeMayBeOnALostServer) {
  GetNode("tserver0").Crash(CrashKind::kKill);
  world().RunFor(5s);
  CreateTable(DefineUnreplicatedTable(2));
  const Timestamp timestamp = client().Write(Operation::kInsert, MakePairs(0, 10)).timestamp;
  RecoverFromBackup(BackUpMaster(), {"tserver0:7051"});
  EXPECT_THAT(ScanByName("events", {.timestamp = timestamp}),
              HasError(absl::StatusCode::kFailedPrecondition, "was dropped"));
  EXPECT_EQ(ScanByName("events").value(), MakePairs(0, 10));
}

class SixServerRecoveryTest : public MasterRecoveryTest {
 protected:
  SixServerRecoveryTest() : MasterRecoveryTest(6) {}
};

// An expected failure: see journal/bugs/lost-servers-acknowledge-writes.md.
TEST_F(SixServerRecoveryTest, KnownIssueServersThatAForcedRecoveryNamedAcknowledgeAWrite) {
  TableDefinition definition = DefineHashTable(0);
  definition.hash_columns.clear();
  CreateTable(definition);
  TestClient& writer = OpenOtherClient();
  ASSERT_THAT(writer.Write(Operation::kUpsert, {{1, 1}}), IsOk());
  // Two voters, and enough other servers for a quorum of their witnesses.
  const Names voter_addresses = LocateId(1).voter_addresses;
  Names lost_addresses = {voter_addresses[0], voter_addresses[1]};
  for (const auto& server : client().CheckCluster().status.tservers) {
    if (lost_addresses.size() < 4 && std::ranges::count(voter_addresses, server.address) == 0) {
      lost_addresses.push_back(server.address);
    }
  }
  Names names = {writer.name()};
  for (const std::string& address : lost_addresses) names.push_back(GetNode(address).name());
  world().network().Partition(names);
  world().RunFor(10s);
  ASSERT_EQ(DeclareLost(lost_addresses).value().at(0).refusal, "");
  const bool is_acknowledged = writer.Write(Operation::kUpsert, {{1, 2}}, 5s).status.ok();
  world().network().Heal();
  world().RunFor(10s);
  ASSERT_EQ(OpenOtherClient().GetAmount(1), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_acknowledged), "is_acknowledged");
}

// A server is down during a drop, and two others are lost with the masters.
class MissedDropTest : public SixServerRecoveryTest {
 protected:
  // Returns the servers to name.
  Names DropRangeAndLoseServers(int64_t first_id, const Names& retired_addresses,
                                uint32_t bucket_count = 30) {
    TableDefinition definition = DefineRangeTable();
    definition.hash_bucket_count = bucket_count;
    CreateTable(definition, MakePairs(0, 200));
    const DiskImage backup = BackUpMaster();
    for (const std::string& address : retired_addresses) {
      EXPECT_THAT(SetServerMode(address, ServerMode::kDraining), IsOk());
      world().RunFor(30s);
      GetNode(address).Crash(CrashKind::kKill);
      world().RunFor(70s);
    }
    Names lost_addresses = LocateId(first_id).voter_addresses;
    simulation::SimulatedNode& stale_node = GetNode(lost_addresses.back());
    lost_addresses.pop_back();
    stale_node.Crash(CrashKind::kKill);
    EXPECT_THAT(client().AlterTable({.drop_ranges = {MakeRange(first_id, first_id + 100)}}),
                IsOk());
    world().RunFor(3s);
    for (const std::string& address : lost_addresses) GetNode(address).Crash(CrashKind::kKill);
    StartMastersOnBackup(backup);
    stale_node.Start();
    lost_addresses.insert(lost_addresses.end(), retired_addresses.begin(), retired_addresses.end());
    return lost_addresses;
  }
};

TEST_F(MissedDropTest, DeletedBucketsCannotHaveMovedToTwoServers) {
  EXPECT_THAT(RecoverMasters(DropRangeAndLoseServers(0, {})),
              Contains(HasSubstr("0 added and 1 dropped ranges")));
}

TEST_F(MissedDropTest, RecordOfTheDropCountsBesideThreeLostServers) {
  EXPECT_THAT(RecoverMasters(DropRangeAndLoseServers(100, {"tserver5:7051"})),
              Contains(HasSubstr("0 added and 1 dropped ranges")));
}

TEST_F(MissedDropTest, RangeThatMayHaveMovedNeedsTheNameOfItsTable) {
  EXPECT_THAT(RunRecovery(DropRangeAndLoseServers(0, {"tserver5:7051"})),
              HasError(absl::StatusCode::kFailedPrecondition, "table-1 (table 'events')"));
}

// An expected failure: see journal/bugs/master-recovery-misreads-deleted-buckets.md.
TEST_F(MissedDropTest, KnownIssueRangeWhoseOtherServersAreAllLostReturnsWithItsRows) {
  const Names lost_addresses = DropRangeAndLoseServers(0, {}, /*bucket_count=*/1);
  RecoverMasters(lost_addresses);
  world().RunFor(5s);
  ASSERT_THAT(DeclareLost(lost_addresses), IsOk());
  const Pairs rows = ScanByName("events").value();
  ASSERT_THAT(rows, testing::IsSupersetOf(MakePairs(100, 200)));
  const size_t row_count = rows.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(row_count, 100), "row_count");
}

// The parameter is the bucket count.
class MissedMoveTest : public SixServerRecoveryTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(BucketCounts, MissedMoveTest, testing::Values(0, 30));

TEST_P(MissedMoveTest, SurvivorIsRebuiltAlthoughItsFormerPeerHasNoReplica) {
  TableDefinition definition = DefineHashTable(GetParam());
  if (GetParam() == 0) definition.hash_columns.clear();
  CreateTable(definition, MakePairs(0, 200));
  const DiskImage backup = BackUpMaster();
  const Names former_addresses = LocateId(0).voter_addresses;
  const std::string& survivor_address = former_addresses[0];
  ASSERT_THAT(SetServerMode(survivor_address, ServerMode::kMaintenance), IsOk());
  world().RunFor(5s);
  GetNode(survivor_address).Crash(CrashKind::kKill);
  ASSERT_THAT(SetServerMode(former_addresses[1], ServerMode::kDraining), IsOk());
  world().RunFor(1min);
  Names lost_addresses = LocateId(0).voter_addresses;
  ASSERT_THAT(lost_addresses, Not(Contains(former_addresses[1])));
  ASSERT_EQ(std::erase(lost_addresses, survivor_address), 1);
  for (const std::string& address : lost_addresses) GetNode(address).Crash(CrashKind::kKill);
  StartMastersOnBackup(backup);
  GetNode(survivor_address).Start();

  RecoverMasters(lost_addresses);
  world().RunFor(5s);
  ASSERT_THAT(DeclareLost(lost_addresses), IsOk());
  EXPECT_EQ(ScanByName("events").value(), MakePairs(0, 200));
}

TEST_F(SixServerRecoveryTest, QuarantinedReplicaOfAMissedMoveIsPreferredToTheSurvivor) {
  CreateTable(DefineHashTable(30), MakePairs(0, 100));
  const DiskImage backup = BackUpMaster();
  ASSERT_THAT(SetServerMode("tserver0:7051", ServerMode::kMaintenance), IsOk());
  world().RunFor(5s);
  GetNode("tserver0").Crash(CrashKind::kKill);
  ASSERT_THAT(SetServerMode("tserver1:7051", ServerMode::kDraining), IsOk());
  world().RunFor(1min);
  ASSERT_THAT(client().Write(Operation::kInsert, MakePairs(100, 400)), IsOk());
  StartMastersOnBackup(backup);
  const Names addresses = {"tserver2:7051", "tserver3:7051", "tserver4:7051", "tserver5:7051"};
  for (const std::string& address : addresses) GetNode(address).Crash(CrashKind::kKill);
  for (const std::string& address : Names(addresses.begin() + 1, addresses.end())) {
    simulation::QuarantineManually(GetNode(address).disk(), world().random());
    GetNode(address).Start();
  }
  GetNode("tserver0").Start();
  RecoverMasters(addresses);
  world().RunFor(5s);
  ASSERT_THAT(DeclareLost(addresses), IsOk());
  EXPECT_EQ(ScanByName("events").value(), MakePairs(0, 400));
}

TEST_F(ThreeServerRecoveryTest, ServerThatWasLostBeforeTheCopyExplainsNoDeletedTablet) {
  RestartWithEmptyDisk("tserver2:7051");
  world().RunFor(30s);
  CreateTable(DefineHashTable(3), MakePairs(0, 10));
  const DiskImage backup = BackUpMaster();
  GetNode("tserver0").Crash(CrashKind::kKill);
  ASSERT_THAT(client().DropTable(), IsOk());
  world().RunFor(3s);
  GetNode("tserver1").Crash(CrashKind::kKill);
  StartMastersOnBackup(backup);
  GetNode("tserver0").Start();
  EXPECT_THAT(RecoverMasters({"tserver1:7051"}), Contains(HasSubstr("'events' was dropped")));
}

TEST_F(MasterRecoveryTest, DeletedQuarantineOfARunningServerIsNoObstacle) {
  CreateTable(DefineHashTable(8), MakePairs(0, 10));
  GetNode("tserver0").Crash(CrashKind::kKill);
  GetNode("tserver0").Start();  // The disk accepts no call without a process.
  ASSERT_THAT(GetNode("tserver0").disk().Rename("/data/current", "/data/discarded-1"), IsOk());
  GetNode("tserver0").Crash(CrashKind::kKill);
  const DiskImage backup = BackUpMaster();
  StartMastersOnBackup(backup);
  GetNode("tserver0").Start();
  world().RunFor(3s);
  ASSERT_THAT(GetNode("tserver0").disk().Remove("/data/discarded-1"), IsOk());
  EXPECT_THAT(RecoverMasters({"tserver0:7051"}), Contains(HasSubstr("banned")).Times(1));
}

// Only a quarantined replica has the column "count".
class QuarantinedColumnTest : public MasterRecoveryTest {
 protected:
  void SetUp() override {
    MasterRecoveryTest::SetUp();
    TableDefinition definition = DefineHashTable(0);
    definition.hash_columns.clear();
    definition.replication_factor = 1;
    CreateTable(definition, MakePairs(0, 10));
    const DiskImage backup = BackUpMaster();
    ASSERT_THAT(AddColumn("count"), IsOk());
    address_ = LocateId(0).leader_address;
    StartMastersOnBackup(backup);
    GetNode(address_).Crash(CrashKind::kKill);
    simulation::QuarantineManually(GetNode(address_).disk(), world().random());
    GetNode(address_).Start();
    RecoverMasters({address_});
  }

  absl::Status AddColumn(const std::string& name) {
    return OpenOtherClient().AlterTable({.columns = {.add_columns = {MakeColumn(name)}}});
  }

  std::string address_;
};

TEST_F(QuarantinedColumnTest, AlterationIsRefusedUntilTheTabletIsRebuilt) {
  EXPECT_THAT(AddColumn("price"),
              HasError(absl::StatusCode::kFailedPrecondition, "`nyala cluster recover` first"));
  EXPECT_EQ(DeclareLost({address_}).value().at(0).refusal, "");
  EXPECT_THAT(AddColumn("price"), IsOk());
  EXPECT_EQ(OpenOtherClient().table().GetDescription()->schema->column_count(), 4);
}

TEST_F(QuarantinedColumnTest, RebuildAfterAnAlterationDiscardsItOnlyIfThatIsAccepted) {
  GetNode(address_).Crash(CrashKind::kKill);
  world().RunFor(30s);
  ASSERT_THAT(AddColumn("price"), IsOk());
  GetNode(address_).Start();
  world().RunFor(10s);
  EXPECT_THAT(DeclareLost({address_}).value().at(0).refusal, HasSubstr("has column 'count'"));
  EXPECT_EQ(DeclareLost({address_}, /*accepts_loss=*/true).value().at(0).refusal, "");
  EXPECT_EQ(ScanByName("events").value(), MakePairs(0, 10));
}

TEST_F(ThreeServerRecoveryTest, CopyWithAnUndoneDropDeletesNothing) {
  CreateTable(DefineHashTable(3), MakePairs(0, 10));
  const DiskImage earlier_backup = BackUpMaster();
  std::map<std::string, DiskImage> images;
  for (const char* name : {"tserver0", "tserver1", "tserver2", "master0", "master1", "master2"}) {
    images.emplace(name, GetNode(name).disk().SaveImage());
  }
  ASSERT_THAT(client().DropTable(), IsOk());
  const DiskImage later_backup = BackUpMaster();
  for (const auto& [name, image] : images) GetNode(name).Crash(CrashKind::kKill);
  for (const auto& [name, image] : images) {
    GetNode(name).disk().RestoreImage(image);
    GetNode(name).Start();
  }
  ASSERT_EQ(ScanByName("events").value(), MakePairs(0, 10));
  world().RunFor(10s);  // The later copy would refuse a boot that is not confirmed yet.

  StartMastersOnBackup(later_backup);
  EXPECT_THAT(RunRecovery(), HasError(absl::StatusCode::kFailedPrecondition, "still has its rows"));
  RecoverFromBackup(earlier_backup);
  EXPECT_EQ(ScanByName("events").value(), MakePairs(0, 10));
}

TEST_F(MasterRecoveryTest, BucketThatMovedAfterTheCopyNeedsTheNameOfItsTable) {
  CreateTable(DefineUnreplicatedTable(4), MakePairs(0, 200));
  const DiskImage backup = BackUpMaster();
  ASSERT_THAT(SetServerMode(LocateId(0).leader_address, ServerMode::kDraining), IsOk());
  world().RunFor(20s);
  const std::string address = LocateId(0).leader_address;
  GetNode(address).Crash(CrashKind::kKill);
  StartMastersOnBackup(backup);
  EXPECT_THAT(RunRecovery({address}),
              HasError(absl::StatusCode::kFailedPrecondition, "table-1 (table 'events')"));
  EXPECT_THAT(RecoverMasters({address, "table-1"}), Contains(HasSubstr("has lost all rows of")));
}

TEST_F(SixServerRecoveryTest, DropIsRecordedAgainAfterAForcedRecovery) {
  TableDefinition definition = DefineRangeTable();
  definition.hash_columns.clear();
  definition.hash_bucket_count = 0;
  definition.range_splits.clear();
  CreateTable(definition);
  const DiskImage backup = BackUpMaster();
  ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(200, 300)}}), IsOk());
  const Timestamp timestamp = client().Write(Operation::kInsert, MakePairs(190, 210)).timestamp;
  Findings lost_addresses = LocateId(100).voter_addresses;
  simulation::SimulatedNode& survivor = GetNode(lost_addresses.back());
  lost_addresses.pop_back();
  world().RunFor(1s);
  survivor.Crash(CrashKind::kKill);
  ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(200, 300)}}), IsOk());
  world().RunFor(10s);

  for (const std::string& address : lost_addresses) GetNode(address).Crash(CrashKind::kKill);
  survivor.Start();
  world().RunFor(5s);
  ASSERT_THAT(DeclareLost(lost_addresses), IsOk());
  world().RunFor(30s);
  RecoverFromBackup(backup);
  EXPECT_THAT(ScanByName("events", {.timestamp = timestamp}),
              HasError(absl::StatusCode::kFailedPrecondition, "was dropped"));
}

// The range [200, 300) is added after the copy, and dropped while no other tablet is available.
class UnrecordedDropTest : public MasterRecoveryTest {
 protected:
  void SetUp() override {
    MasterRecoveryTest::SetUp();
    CreateTable(DefineUnreplicatedTable());
    backup_ = BackUpMaster();
    ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(200, 300)}}), IsOk());
    timestamp_ = client().Write(Operation::kInsert, MakePairs(190, 210)).timestamp;
    kept_addresses_ = {LocateId(0).leader_address, LocateId(100).leader_address};
    dropped_address_ = LocateId(200).leader_address;
    for (const std::string& address : kept_addresses_) GetNode(address).Crash(CrashKind::kKill);
    ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(200, 300)}}), IsOk());
    world().RunFor(15s);
  }

  void StartKeptServers() {
    for (const std::string& address : kept_addresses_) GetNode(address).Start();
  }

  void ExpectRefusalAfterRecovery() {
    RecoverFromBackup(backup_, {dropped_address_});
    if (!GetNode(dropped_address_).is_running()) GetNode(dropped_address_).Start();
    EXPECT_THAT(ScanByName("events", {.timestamp = timestamp_}),
                HasError(absl::StatusCode::kFailedPrecondition, "was dropped"));
    EXPECT_EQ(ScanByName("events").value(), MakePairs(190, 200));
  }

  int64_t CountRequestedDeletions() {
    int64_t count = 0;
    for (const std::string& address : master_addresses()) {
      count += GetNode(address).metrics().GetMetric("master_requested_deletions_total").value();
    }
    return count;
  }

  DiskImage backup_;
  Timestamp timestamp_ = 0;
  Findings kept_addresses_;
  std::string dropped_address_;
};

TEST_F(UnrecordedDropTest, SealedReplicaIsTheEvidence) {
  CrashMasters();
  StartKeptServers();
  ExpectRefusalAfterRecovery();
  ExpectRefusalAfterRecovery();
}

TEST_F(UnrecordedDropTest, LostServerMayHaveTheEvidence) {
  CrashMasters();
  StartKeptServers();
  GetNode(dropped_address_).Crash(CrashKind::kKill);
  ExpectRefusalAfterRecovery();
}

TEST_F(UnrecordedDropTest, SealedReplicaIsDeletedOnceAKeptTabletHasTheRecord) {
  EXPECT_EQ(CountRequestedDeletions(), 0);
  StartKeptServers();
  world().RunFor(10s);
  EXPECT_GT(CountRequestedDeletions(), 0);
  ExpectRefusalAfterRecovery();
}

}  // namespace
}  // namespace nyala::client
