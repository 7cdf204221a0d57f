// A server runs on behind a partition, while a copy of its disk is started on the other side.
#include <gtest/gtest-spi.h>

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

// The copy ends before the masters can confirm its boot.
class BriefDuplicateBootTest : public SimulatedClusterFixture {
 protected:
  explicit BriefDuplicateBootTest(int tserver_count = 6, uint64_t seed = 1)
      : SimulatedClusterFixture(tserver_count, seed) {}

  SimulatedNode& GetServer(int index) { return GetNode(absl::StrCat("tserver", index)); }

  void SetUp() override {
    SimulatedClusterFixture::SetUp();
    for (const int index : {4, 5}) GetServer(index).Crash(CrashKind::kKill);
    world().RunFor(15s);
  }

  // The servers from index 4 on run the copies of the first `server_count`.
  void RunCopiesBriefly(int server_count) {
    world().RunFor(5s);
    for (int index = 0; index < server_count; ++index) {
      GetServer(index).Pause();
      for (const char* name : {"master0", "master1"}) {
        world().network().SetLinkBlocked(GetServer(4 + index).name(), name, true);
      }
      GetServer(4 + index).disk().RestoreImage(GetServer(index).disk().SaveImage());
    }
    GetServer(3).Pause();
    for (int index = 0; index < server_count; ++index) GetServer(4 + index).Start();
    world().RunFor(200ms);
    for (int index = 0; index < server_count; ++index) {
      GetServer(4 + index).Crash(CrashKind::kKill);
      GetServer(index).Resume();
    }
    GetServer(3).Resume();
  }

  uint64_t GetServerId(int index) {
    for (const TabletServerStatus& server : client().CheckCluster().status.tservers) {
      if (server.is_live && server.address == GetServer(index).name() + ":7051") {
        return server.server_id;
      }
    }
    return 0;
  }

  int64_t CountWitnessedRollbacks() {
    int64_t count = 0;
    for (const auto& node : world().nodes()) {
      count += node->metrics().GetMetric("rollbacks_witnessed_total").value();
    }
    return count;
  }
};

TEST_F(BriefDuplicateBootTest, OriginalFailsTheCheckUntilARestartMakesItANewServer) {
  CreateTable(DefineHashTable(12), MakePairs(0, 100));
  const uint64_t server_id = GetServerId(0);
  RunCopiesBriefly(1);
  world().RunFor(10s);
  EXPECT_EQ(CountWitnessedRollbacks(), 0);
  EXPECT_FALSE(client().CheckCluster().is_healthy);
  GetServer(0).Crash(CrashKind::kKill);
  GetServer(0).Start();
  world().RunFor(90s);
  EXPECT_NE(GetServerId(0), server_id);
  EXPECT_THAT(client().CheckCluster().problems, testing::IsEmpty());
  GetServer(1).Crash(CrashKind::kKill);
  EXPECT_THAT(client().Write(Operation::kIncrement, MakePairs(0, 100, 1), 10s), IsOk());
  EXPECT_EQ(client().ScanSorted().value(), MakePairs(0, 100, 1));
}

// An expected failure: see journal/bugs/brief-copy-leaves-original-without-witnesses.md.
TEST_F(BriefDuplicateBootTest, KnownIssueOriginalIsNotReplaced) {
  CreateTable(DefineHashTable(12), MakePairs(0, 100));
  RunCopiesBriefly(1);
  world().RunFor(2min);
  const bool is_healthy = client().CheckCluster().is_healthy;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_healthy), "is_healthy");
}

TEST_F(BriefDuplicateBootTest, OriginalKeepsASoleReplica) {
  TableDefinition definition = DefineHashTable(12);
  definition.replication_factor = 1;
  CreateTable(definition, MakePairs(0, 100));
  RunCopiesBriefly(1);
  world().RunFor(30s);
  EXPECT_EQ(client().ScanSorted().value(), MakePairs(0, 100));
}

TEST_F(BriefDuplicateBootTest, TwoOriginalsKeepTheirReplicas) {
  CreateTable(DefineHashTable(12), MakePairs(0, 100));
  const std::pair server_ids(GetServerId(0), GetServerId(1));
  RunCopiesBriefly(2);
  world().RunFor(30s);
  EXPECT_EQ(std::pair(GetServerId(0), GetServerId(1)), server_ids);
}

// With most seeds, neither original is a witness of the other.
class BriefDuplicateBootInLargeClusterTest : public BriefDuplicateBootTest,
                                             public testing::WithParamInterface<uint64_t> {
 protected:
  BriefDuplicateBootInLargeClusterTest()
      : BriefDuplicateBootTest(/*tserver_count=*/14, GetParam()) {}
};

TEST_P(BriefDuplicateBootInLargeClusterTest, TwoOriginalsDoNotLeaveATabletTogether) {
  CreateTable(DefineHashTable(120), MakePairs(0, 1000));
  RunCopiesBriefly(2);
  world().RunFor(30s);
  EXPECT_THAT(client().Write(Operation::kIncrement, MakePairs(0, 1000, 1), 10s), IsOk());
}

INSTANTIATE_TEST_SUITE_P(Seeds, BriefDuplicateBootInLargeClusterTest,
                         testing::Range<uint64_t>(1, 4));
INSTANTIATE_TEST_SUITE_P(Seeds, DuplicateBootTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace nyala::client
