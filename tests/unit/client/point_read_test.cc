// Reads that the client confirms with the followers.
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

class PointReadTest : public SimulatedClusterFixture {
 protected:
  void SetUp() override {
    SimulatedClusterFixture::SetUp();
    CreateTable(DefineHashTable(40), MakePairs(0, 500));
    world().RunFor(5s);
  }

  // Between the leader and its followers.
  void BlockLinks(const TabletLocation& location) {
    const std::string& leader = GetNode(location.leader_address).name();
    for (const std::string& address : location.voter_addresses) {
      if (address == location.leader_address) continue;
      world().network().SetLinkBlocked(leader, GetNode(address).name(), true);
      world().network().SetLinkBlocked(GetNode(address).name(), leader, true);
    }
  }
};

TEST_F(PointReadTest, NeedsNoMessageBetweenServers) {
  BlockLinks(LocateId(0));
  const Duration start = world().now();
  EXPECT_EQ(client().GetAmount(0), 0);
  EXPECT_LT(world().now() - start, 5ms);  // No follower suspects its leader this early.
}

TEST_F(PointReadTest, ReplacedLeaderGivesNoOldValue) {
  const TabletLocation location = LocateId(0);
  TestClient& reader = OpenOtherClient();
  for (int64_t id = 0; id < 100; ++id) ASSERT_EQ(reader.GetAmount(id), 0);
  BlockLinks(location);
  GetNode(location.leader_address).Pause();
  ASSERT_THAT(client().Write(Operation::kIncrement, MakePairs(0, 1, 1)), IsOk());
  GetNode(location.leader_address).Resume();
  EXPECT_EQ(reader.GetAmount(0), 1);
}

TEST_F(PointReadTest, LeaderConfirmsIfTheClientReachesNoFollower) {
  const TabletLocation location = LocateId(0);
  for (const std::string& address : location.voter_addresses) {
    world().network().SetLinkBlocked(client().name(), GetNode(address).name(),
                                     address != location.leader_address);
  }
  const Duration start = world().now();
  EXPECT_EQ(client().GetAmount(0), 0);
  EXPECT_LT(world().now() - start, 150ms);
}

}  // namespace
}  // namespace nyala::client
