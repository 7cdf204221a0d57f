// The replica from which a forced recovery rebuilds a tablet.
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

  TabletRecoveryResult RecoverTablet(const Addresses& lost_addresses) {
    return client()
        .Run<absl::StatusOr<std::vector<TabletRecoveryResult>>>([&](auto on_done) {
          client().core().RecoverTablets(lost_addresses, /*is_dry_run=*/false, 60s, on_done);
        })
        .value()
        .at(0);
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

}  // namespace
}  // namespace nyala::client
