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

}  // namespace
}  // namespace nyala::client
