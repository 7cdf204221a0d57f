// A recovery of the masters that is repeated after it has created the new group.
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using InterruptedMasterRecoveryTest = SimulatedClusterFixture;

TEST_F(InterruptedMasterRecoveryTest, RepetitionSucceedsUntilAllMastersAreAdded) {
  for (const char* name : {"master1", "master2"}) {
    GetNode(name).Crash(simulation::CrashKind::kKill);
    GetNode(name).disk().Wipe();
    GetNode(name).Start();
  }
  const auto recover_masters = [&] {
    world().RunFor(5s);
    return client().Run<absl::StatusOr<MasterRecoveryResult>>([&](auto on_done) {
      client().core().RecoverMasters({}, /*is_dry_run=*/false, 60s, on_done);
    });
  };
  ASSERT_THAT(recover_masters(), IsOk());
  for (const char* address : {"master1:7051", "master2:7051"}) {
    ASSERT_THAT(recover_masters(), IsOk());
    const auto add_master = [&](auto on_done) {
      client().core().ChangeMasters(MasterChange::kAdd, address, 60s, on_done);
    };
    while (!client().Run<absl::StatusOr<bool>>(add_master).value()) world().RunFor(100ms);
  }
  EXPECT_THAT(recover_masters(),
              HasError(absl::StatusCode::kFailedPrecondition, "needs no recovery"));
}

}  // namespace
}  // namespace nyala::client
