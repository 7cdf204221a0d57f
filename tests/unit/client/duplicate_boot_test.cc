// A server runs on behind a partition, while a copy of its disk is started on the other side.
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using simulation::CrashKind;
using simulation::SimulatedNode;

class DuplicateBootTest : public SimulatedClusterFixture,
                          public testing::WithParamInterface<uint64_t> {
 protected:
  DuplicateBootTest() : SimulatedClusterFixture(/*tserver_count=*/6, /*seed=*/GetParam()) {}

  SimulatedNode& FindIdleTabletServer(const TabletLocation& location) {
    return **std::ranges::find_if(world().nodes(), [&](const auto& node) {
      return node->name().starts_with("tserver") &&
             std::ranges::none_of(location.voter_addresses, [&](const std::string& address) {
               return GetNode(address).name() == node->name();
             });
    });
  }
};

TEST_P(DuplicateBootTest, SupersededBootConfirmsNoRead) {
  CreateTable(DefineHashTable(1), MakePairs(0, 2));
  const TabletLocation location = LocateId(0);
  SimulatedNode& replacement = FindIdleTabletServer(location);
  replacement.Crash(CrashKind::kKill);
  world().RunFor(15s);
  SimulatedNode& follower =
      GetNode(*std::ranges::find_if(location.voter_addresses, [&](const std::string& address) {
        return address != location.leader_address;
      }));

  // A client asks the followers itself only if they have answered it recently.
  TestClient& reader = OpenOtherClient();
  const absl::StatusOr<Pairs> old_pairs = reader.ScanSorted({.replicas = ScanReplicas::kAny});
  ASSERT_THAT(old_pairs, IsOk());
  for (int count = 0; count < 10; ++count) ASSERT_EQ(reader.GetAmount(0), 0);

  world().network().Partition(
      {GetNode(location.leader_address).name(), follower.name(), reader.name()});
  // The witnesses' last answers cover everything that the two servers have logged.
  replacement.disk().RestoreImage(follower.disk().SaveImage());
  replacement.Start();
  ASSERT_THAT(client().Write(Operation::kIncrement, MakePairs(0, 2, 1)), IsOk());

  EXPECT_FALSE(reader.GetRows({0}, 2s).ok());
  EXPECT_FALSE(reader.GetRows({0, 1}, 2s).ok());
  EXPECT_FALSE(reader.ScanSorted({.timeout = 2s}).ok());

  follower.Crash(CrashKind::kKill);
  world().network().Heal();
  EXPECT_EQ(reader.GetAmount(0), 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DuplicateBootTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace nyala::client
