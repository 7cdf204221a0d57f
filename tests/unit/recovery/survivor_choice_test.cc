// The replica from which a forced recovery rebuilds a tablet.
#include "simulation/cluster/log_damage.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using simulation::CrashKind;
using Addresses = std::vector<std::string>;

class SurvivorChoiceTest : public SimulatedClusterFixture {
 protected:
  // Returns the servers of the table's only tablet.
  Addresses CreateTablet(const Pairs& pairs) {
    TableDefinition definition = DefineHashTable(0);
    definition.hash_columns.clear();
    CreateTable(definition, pairs);
    world().RunFor(3s);
    return LocateId(0).voter_addresses;
  }

  std::vector<TabletRecoveryResult> RecoverTablets(const Addresses& lost_addresses) {
    return client()
        .Run<absl::StatusOr<std::vector<TabletRecoveryResult>>>([&](auto on_done) {
          client().core().RecoverTablets(lost_addresses, /*is_dry_run=*/false, 60s, on_done);
        })
        .value();
  }

  TabletRecoveryResult RecoverTablet(const Addresses& lost_addresses) {
    return RecoverTablets(lost_addresses).at(0);
  }

  // Starts killed servers with quarantined data.
  void StartQuarantined(const Addresses& addresses, const std::string& directory) {
    for (const std::string& address : addresses) {
      simulation::SimulatedNode& node = GetNode(address);
      node.Start();  // The disk accepts no call without a process.
      EXPECT_THAT(node.disk().Rename("/data/current", directory), IsOk());
      node.Crash(CrashKind::kKill);
      node.Start();
    }
    world().RunFor(10s);
  }
};

TEST_F(SurvivorChoiceTest, RepetitionOfAFailedRecoveryTakesAMoreRecentReplica) {
  Addresses addresses = CreateTablet(MakePairs(0, 10));
  simulation::SimulatedNode& stale_node = GetNode(addresses.back());
  addresses.pop_back();
  stale_node.Crash(CrashKind::kKill);
  ASSERT_THAT(client().Write(Operation::kInsert, MakePairs(10, 20)), IsOk());
  world().RunFor(2s);
  for (const std::string& address : addresses) GetNode(address).Crash(CrashKind::kKill);
  stale_node.Start();
  world().RunFor(5s);
  stale_node.SetDiskHanging(true);
  ASSERT_NE(RecoverTablet(addresses).refusal, "");

  stale_node.Crash(CrashKind::kPowerLoss);
  stale_node.SetDiskHanging(false);
  stale_node.Start();
  for (const std::string& address : addresses) GetNode(address).Start();
  world().RunFor(5s);
  EXPECT_EQ(RecoverTablet(addresses).refusal, "");
  EXPECT_EQ(client().ScanSorted().value(), MakePairs(0, 20));
}

TEST_F(SurvivorChoiceTest, QuarantinedReplicaCountsAtAnotherAddress) {
  Addresses addresses = CreateTablet(MakePairs(0, 10));
  simulation::SimulatedNode& stale_node = GetNode(addresses.back());
  addresses.pop_back();
  std::string new_address;
  for (const auto& server : client().CheckCluster().status.tservers) {
    if (server.replica_count == 0) new_address = server.address;
  }
  stale_node.Crash(CrashKind::kKill);
  ASSERT_THAT(client().Write(Operation::kInsert, MakePairs(10, 20)), IsOk());
  for (const std::string& address : addresses) GetNode(address).Crash(CrashKind::kKill);
  GetNode(new_address).Crash(CrashKind::kKill);
  GetNode(new_address).disk().RestoreImage(GetNode(addresses[0]).disk().SaveImage());
  simulation::QuarantineManually(GetNode(new_address).disk(), world().random());
  GetNode(new_address).Start();
  stale_node.Start();
  world().RunFor(20s);

  const TabletRecoveryResult result = RecoverTablet(addresses);
  EXPECT_EQ(result.refusal, "");
  EXPECT_EQ(result.survivor_address, new_address);
  EXPECT_EQ(client().ScanSorted().value(), MakePairs(0, 20));
}

// Two of the tablet's servers are lost, with its last write.
class RecoveryReportTest : public SurvivorChoiceTest {
 protected:
  void SetUp() override {
    SurvivorChoiceTest::SetUp();
    lost_addresses_ = CreateTablet({});
    ASSERT_THAT(client().Write(Operation::kInsert, MakePairs(0, 10)), IsOk());
    world().RunFor(3s);
    survivor_address_ = lost_addresses_.back();
    lost_addresses_.pop_back();
    GetNode(survivor_address_).Crash(CrashKind::kKill);
    lost_timestamp_ = client().Write(Operation::kInsert, MakePairs(10, 20)).timestamp;
    for (const std::string& address : lost_addresses_) GetNode(address).Crash(CrashKind::kKill);
    GetNode(survivor_address_).Start();
    world().RunFor(5s);
  }

  // The survivor rebuilds the tablet after the timeouts of the master's call and of the client's.
  std::vector<TabletRecoveryResult> RecoverWithStalledDisk() {
    GetNode(survivor_address_).SetDiskHanging(true);
    Pending<absl::StatusOr<std::vector<TabletRecoveryResult>>> recovery;
    client().core().RecoverTablets(lost_addresses_, false, 60s, recovery.MakeCallback());
    world().RunFor(7s);
    GetNode(survivor_address_).SetDiskHanging(false);
    return recovery.Await(world()).value();
  }

  void ExpectLossIsReported(const std::vector<TabletRecoveryResult>& results) {
    ASSERT_EQ(results.size(), 1);
    EXPECT_EQ(results[0].refusal, "");
    EXPECT_EQ(results[0].table_name, "events");
    EXPECT_EQ(results[0].survivor_address, survivor_address_);
    EXPECT_GT(results[0].last_timestamp, 0);
    EXPECT_LT(results[0].last_timestamp, lost_timestamp_);
  }

  Addresses lost_addresses_;
  std::string survivor_address_;
  Timestamp lost_timestamp_ = 0;
};

TEST_F(RecoveryReportTest, SlowRecoveryReportsTheLostWrites) {
  ExpectLossIsReported(RecoverWithStalledDisk());
  EXPECT_EQ(client().ScanSorted().value(), MakePairs(0, 10));
}

TEST_F(RecoveryReportTest, RepetitionReportsTheLostWritesAfterTheRepairAndARestartOfTheMasters) {
  RecoverWithStalledDisk();
  world().RunFor(1min);
  CrashMasters();
  for (const std::string& address : master_addresses()) GetNode(address).Start();
  ExpectLossIsReported(RecoverTablets(lost_addresses_));
}

TEST_F(RecoveryReportTest, RepetitionReportsTheTabletsOfASilentOrRestartedSurvivor) {
  ExpectLossIsReported(RecoverTablets(lost_addresses_));
  world().RunFor(1min);
  GetNode(survivor_address_).Crash(CrashKind::kKill);
  ExpectLossIsReported(RecoverTablets(lost_addresses_));
  GetNode(survivor_address_).Start();
  world().RunFor(10s);
  ExpectLossIsReported(RecoverTablets(lost_addresses_));
}

TEST_F(RecoveryReportTest, EarlierResultDoesNotReplaceTheRefusalOfASecondLoss) {
  ExpectLossIsReported(RecoverTablets(lost_addresses_));
  world().RunFor(1min);
  Addresses later_addresses = LocateId(0).voter_addresses;
  std::erase(later_addresses, survivor_address_);
  for (const std::string& address : later_addresses) GetNode(address).Crash(CrashKind::kKill);
  world().RunFor(5s);
  // Only the first loss has rebuilt a tablet.
  EXPECT_THAT(RecoverTablets({later_addresses[0]}), testing::IsEmpty());
  lost_addresses_.push_back(later_addresses[1]);
  GetNode(survivor_address_).SetDiskHanging(true);
  EXPECT_NE(RecoverTablet(lost_addresses_).refusal, "");
}

TEST_F(SurvivorChoiceTest, AlterationWaitsForATabletThatARepeatedRecoveryRebuilds) {
  Addresses addresses = CreateTablet(MakePairs(0, 10));
  for (const std::string& address : addresses) GetNode(address).Crash(CrashKind::kKill);
  simulation::SimulatedNode& survivor = GetNode(addresses.back());
  addresses.pop_back();
  world().RunFor(5s);
  ASSERT_NE(RecoverTablet(addresses).refusal, "");
  survivor.Start();
  world().RunFor(5s);
  EXPECT_THAT(client().Run<absl::Status>([&](auto on_done) {
    client().core().AlterTable(client().table(),
                               {.columns = {.add_columns = {MakeColumn("count")}}}, 5s, on_done);
  }),
              testing::Not(IsOk()));

  ASSERT_EQ(RecoverTablet(addresses).refusal, "");
  world().RunFor(10s);
  EXPECT_EQ(OpenOtherClient().ScanSorted().value(), MakePairs(0, 10));
}

TEST_F(SurvivorChoiceTest, AlterationWaitsForTheOnlyVoterOfARebuiltTabletWithALearner) {
  Addresses addresses = CreateTablet(MakePairs(0, 10));
  Addresses spare_addresses;
  for (int index = 0; index < 5; ++index) {
    const std::string address = absl::StrCat("tserver", index, ":7051");
    if (std::ranges::count(addresses, address) == 0) spare_addresses.push_back(address);
  }
  simulation::SimulatedNode& survivor = GetNode(addresses.back());
  addresses.pop_back();
  for (const std::string& address : addresses) GetNode(address).Crash(CrashKind::kKill);
  world().RunFor(5s);
  const auto set_hanging = [&](bool is_hanging) {
    for (const std::string& address : spare_addresses) GetNode(address).SetDiskHanging(is_hanging);
  };
  set_hanging(true);
  ASSERT_EQ(RecoverTablet(addresses).refusal, "");
  world().RunFor(500ms);
  survivor.Crash(CrashKind::kKill);
  set_hanging(false);
  ASSERT_THAT(client().Run<absl::Status>([&](auto on_done) {
    client().core().AlterTable(client().table(),
                               {.columns = {.add_columns = {MakeColumn("count")}}}, 5s, on_done);
  }),
              testing::Not(IsOk()));

  survivor.Start();
  // The server reports to the masters, but cannot store its vote.
  world().RunFor(1ms);
  survivor.SetDiskHanging(true);
  world().RunFor(1s);
  survivor.SetDiskHanging(false);
  world().RunFor(10s);
  EXPECT_EQ(OpenOtherClient().ScanSorted().value(), MakePairs(0, 10));
}

TEST_F(SurvivorChoiceTest, TabletThatAnAlterationSkippedNeverServesItsOldSchema) {
  const Addresses addresses = CreateTablet(MakePairs(0, 10));
  TestClient& stale_writer = OpenOtherClient();
  for (const std::string& address : addresses) GetNode(address).Crash(CrashKind::kKill);
  world().RunFor(15s);
  ASSERT_NE(RecoverTablet(addresses).refusal, "");
  ASSERT_THAT(client().AlterTable({.columns = {.rename_columns = {{"amount", "price"}}}}), IsOk());
  StartQuarantined(addresses, "/data/discarded-1");
  // The masters are cut off before they can send the schema again.
  Pending<absl::StatusOr<std::vector<TabletRecoveryResult>>> recovery;
  client().core().RecoverTablets(addresses, /*is_dry_run=*/false, 10s, recovery.MakeCallback());
  ASSERT_TRUE(world().RunUntil(
      [&] {
        return std::ranges::any_of(addresses, [&](const std::string& address) {
          return GetNode(address).metrics().GetMetric("forced_recoveries_total").value() != 0;
        });
      },
      10s));
  for (const std::string& address : addresses) {
    for (const std::string& master : master_addresses()) {
      world().network().SetLinkBlocked(GetNode(master).name(), GetNode(address).name(), true);
    }
  }
  EXPECT_THAT(stale_writer.Write(Operation::kInsert, {{10, 1}}, 10s), testing::Not(IsOk()));
  world().network().Heal();
  EXPECT_EQ(client().ScanSorted().value(), MakePairs(0, 10));
}

TEST_F(SurvivorChoiceTest, SecondRecoveryKeepsTheWritesAfterTheFirst) {
  CreateTablet(MakePairs(0, 10));
  for (int64_t round = 1; round <= 3; ++round) {
    const Addresses addresses = LocateId(0).voter_addresses;
    for (const std::string& address : addresses) GetNode(address).Crash(CrashKind::kKill);
    StartQuarantined(addresses, absl::StrCat("/data/discarded-", round));
    ASSERT_EQ(RecoverTablet(addresses).refusal, "");
    ASSERT_THAT(client().Write(Operation::kInsert, MakePairs(10 * round, 10 * round + 10)), IsOk());
    world().RunFor(20s);
    EXPECT_EQ(client().ScanSorted().value(), MakePairs(0, 10 * round + 10));
  }
}

}  // namespace
}  // namespace nyala::client
