// The reaction to a stall follows the stalls that the machines have shown, and the time that an
// election would take. Times are simulated.
#include <algorithm>
#include <string_view>

#include "absl/strings/match.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using simulation::SimulatedNode;

constexpr int kServerCount = 12;
constexpr int kTabletCount = 1800;
constexpr int kLeadersPerServer = kTabletCount / kServerCount;
constexpr int kHotRowCount = 150;

class StallReactionTest : public SimulatedClusterFixture {
 protected:
  StallReactionTest() : SimulatedClusterFixture(kServerCount) {}

  void SetUp() override {
    SimulatedClusterFixture::SetUp();
    CreateTable(DefineHashTable(kTabletCount), MakePairs(0, kHotRowCount));
    for (const auto& node : world().nodes()) {
      if (absl::StartsWith(node->name(), "tserver")) servers_.push_back(node.get());
    }
    world().RunFor(5s);
    WriteHotRowsPeriodically();
    world().RunFor(1s);
  }

  void WriteHotRowsPeriodically() {
    client().StartWrite(Operation::kUpsert, MakeRows(MakePairs(0, kHotRowCount)));
    world().events().ScheduleAfter(20ms, [this] { WriteHotRowsPeriodically(); });
  }

  int64_t SumCounter(std::string_view name) {
    int64_t sum = 0;
    for (SimulatedNode* server : servers_) sum += server->metrics().GetMetric(name).value();
    return sum;
  }

  void StallServer(SimulatedNode& server, Duration duration) {
    server.Pause();
    world().RunFor(duration);
    server.Resume();
  }

  // Raises the timeouts of the last three servers to about 100 ms, with no suspicion.
  void StallThreeServersIncreasingly() {
    for (Duration duration = 20ms; duration <= 70ms; duration += 5ms) {
      for (int index = kServerCount - 3; index < kServerCount; ++index) {
        StallServer(*servers_[index], duration);
        world().RunFor(100ms);
      }
    }
  }

  Duration MeasureWriteLatency() {
    const Duration start_time = world().now();
    EXPECT_THAT(client().Write(Operation::kUpsert, MakePairs(0, kHotRowCount)).status, IsOk());
    return world().now() - start_time;
  }

  std::vector<SimulatedNode*> servers_;
};

TEST_F(StallReactionTest, PunctualServerInheritsNoTimeoutFromStallingOnes) {
  StallThreeServersIncreasingly();
  servers_[0]->Pause();
  EXPECT_LE(MeasureWriteLatency() / 1ms, 70);
}

TEST_F(StallReactionTest, LongStallAmongStallingServersMovesNoIdleTablet) {
  StallThreeServersIncreasingly();
  const int64_t election_count = SumCounter("elections_won_total");
  StallServer(*servers_.back(), 230ms);
  world().RunFor(500ms);
  EXPECT_EQ(SumCounter("server_degradations_total"), 0);
  EXPECT_GT(SumCounter("elections_won_total"), election_count);
  EXPECT_LE(SumCounter("elections_won_total") - election_count, kLeadersPerServer / 4);
}

TEST_F(StallReactionTest, StallOfLessThan100MillisecondsDemotesNobody) {
  StallServer(*servers_[0], 80ms);
  world().RunFor(1s);
  EXPECT_EQ(SumCounter("server_degradations_total"), 0);
}

TEST_F(StallReactionTest, StallThatIsShorterThanAnElectionStartsNone) {
  for (SimulatedNode* server : servers_) server->SetCapacity({.disk = {.per_operation = 40ms}});
  world().RunFor(2s);
  const int64_t election_count = SumCounter("elections_started_total");
  const int64_t suspicion_count = SumCounter("peer_suspicions_total");
  StallServer(*servers_[0], 60ms);
  world().RunFor(1s);
  EXPECT_GT(SumCounter("peer_suspicions_total"), suspicion_count);
  EXPECT_EQ(SumCounter("elections_started_total"), election_count);

  servers_[0]->Pause();
  world().RunFor(290ms);
  EXPECT_GT(SumCounter("elections_started_total"), election_count);
}

// The first survivor has the longest log, steps down when the second one is down, and is degraded.
// So only its own timeout starts the election.
TEST_F(StallReactionTest, StallDuringASyncDoesNotLengthenTheElectionTimeout) {
  for (SimulatedNode* server : servers_) server->SetCapacity({.disk = {.per_operation = 4ms}});
  TestClient& other_writer = OpenOtherClient();
  const TabletLocation location = LocateId(0);
  SimulatedNode& leader = GetNode(location.leader_address);
  std::vector<std::string> follower_addresses = location.voter_addresses;
  std::erase(follower_addresses, location.leader_address);
  GetNode(follower_addresses[0]).Pause();
  world().RunFor(1s);

  const Metric& request_count = leader.metrics().GetMetric("write_requests_total");
  ASSERT_TRUE(world().RunUntil(
      [&, initial_count = request_count.value()] { return request_count.value() > initial_count; },
      1s));
  world().RunFor(500us);  // The leader is now syncing that write.
  leader.Pause();
  world().RunFor(270ms);
  GetNode(follower_addresses[1]).Pause();
  world().RunFor(10ms);
  leader.Resume();
  world().RunFor(10ms);
  other_writer.StartWrite(Operation::kUpsert, MakeRows(MakePairs(0, 1)));
  world().RunFor(400ms);
  GetNode(follower_addresses[1]).Resume();
  EXPECT_LE(MeasureWriteLatency() / 1ms, 600);
  EXPECT_EQ(leader.metrics().GetMetric("server_is_degraded").value(), 1);
}

}  // namespace
}  // namespace nyala::client
