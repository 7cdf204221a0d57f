// Servers with many peers gather the small writes of mostly idle clients into rounds. Times are
// simulated.
#include <algorithm>
#include <string_view>
#include <vector>

#include "absl/strings/match.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

constexpr int kServerCount = 10;
constexpr int kTabletCount = 300;
constexpr int kBatchRowCount = 30;
constexpr int kRoundsPerSecond = 40;

class WriteRoundTest : public SimulatedClusterFixture {
 protected:
  WriteRoundTest() : SimulatedClusterFixture(kServerCount) {}

  void SetUp() override {
    SimulatedClusterFixture::SetUp();
    CreateTable(DefineHashTable(kTabletCount), MakePairs(0, 10 * kTabletCount));
    for (int index = 0; index < 30; ++index) writers_.push_back(&OpenOtherClient());
    for (const auto& node : world().nodes()) {
      if (absl::StartsWith(node->name(), "tserver")) servers_.push_back(node.get());
    }
    world().RunFor(5s);
  }

  int64_t SumCounter(std::string_view name) {
    int64_t sum = 0;
    for (auto* server : servers_) sum += server->metrics().GetMetric(name).value();
    return sum;
  }

  // The writer repeats the write, after each result, until `end_time`.
  void StartWrite(TestClient& writer, Duration end_time = {}) {
    const int64_t first_id = next_id_ += kBatchRowCount;
    ++pending_count_;
    writer.core().Write(
        PrepareWrite(writer.table(), Operation::kUpsert,
                     MakeRows(MakePairs(first_id, first_id + kBatchRowCount))),
        60s, [this, &writer, end_time, start_time = world().now()](const WriteResult& result) {
          EXPECT_THAT(result.status, IsOk());
          max_latency_ = std::max(max_latency_, world().now() - start_time);
          --pending_count_;
          if (world().now() < end_time) StartWrite(writer, end_time);
        });
  }

  void StartOpenLoop(Duration duration, Duration batch_interval) {
    for (size_t index = 0; index * batch_interval < duration; ++index) {
      world().events().ScheduleAfter(index * batch_interval, [this, index] {
        StartWrite(*writers_[index % writers_.size()]);
      });
    }
  }

  void WaitForWrites() {
    ASSERT_TRUE(world().RunUntil([&] { return pending_count_ == 0; }));
  }

  // Returns the increase of a counter for each server and round, during the next two seconds.
  double MeasureCountPerRound(std::string_view name) {
    const int64_t count = SumCounter(name);
    world().RunFor(2s);
    return static_cast<double>(SumCounter(name) - count) / (2 * kRoundsPerSecond * kServerCount);
  }

  std::vector<simulation::SimulatedNode*> servers_;
  std::vector<TestClient*> writers_;
  int64_t next_id_ = 0;
  int pending_count_ = 0;
  Duration max_latency_{};
};

TEST_F(WriteRoundTest, LoadedServersShareSyncsAndGetsDoNotWaitForRounds) {
  StartOpenLoop(5s, 4ms);
  world().RunFor(2s);
  const int64_t sync_count = SumCounter("wal_syncs_total");
  const int64_t round_count = SumCounter("write_rounds_total");
  world().RunFor(1s);
  EXPECT_NEAR(SumCounter("write_rounds_total") - round_count, 40 * kServerCount, kServerCount);
  EXPECT_LE(SumCounter("wal_syncs_total") - sync_count, 120 * kServerCount);

  constexpr int kGetCount = 100;
  const Duration start_time = world().now();
  for (int id = 0; id < kGetCount; ++id) ASSERT_TRUE(client().GetAmount(id));
  EXPECT_LE((world().now() - start_time) / kGetCount, 4ms);

  world().RunFor(4s);
  const int64_t final_round_count = SumCounter("write_rounds_total");
  StartWrite(*writers_[0]);
  WaitForWrites();
  EXPECT_EQ(SumCounter("write_rounds_total"), final_round_count);
}

TEST_F(WriteRoundTest, RoundHasOneSyncDespiteClockSkewAndNetworkDelay) {
  for (int index = 0; index < kServerCount; ++index) {
    servers_[index]->clock().SetWallSkew(index * 7ms);
  }
  world().network().options().min_latency = 700us;
  world().network().options().max_latency = 2500us;
  StartOpenLoop(8s, 4ms);
  world().RunFor(5s);
  EXPECT_LE(MeasureCountPerRound("wal_syncs_total"), 1.5);
}

TEST_F(WriteRoundTest, EntriesReplaceTheHeartbeatsAtTheStartOfARound) {
  StartOpenLoop(5s, 4ms);
  world().RunFor(2s);
  // Entries and acknowledgements for each peer, and one heartbeat for each of three monitors.
  EXPECT_LE(MeasureCountPerRound("peer_frames_sent_total"), 2 * (kServerCount - 1) + 3 + 1);
}

TEST_F(WriteRoundTest, SlowFollowerCostsOneQuorumOfWitnessCallsPerRound) {
  for (const auto& node : world().nodes()) {
    world().network().SetLinkDelay(servers_[0]->name(), node->name(), 150ms);
  }
  StartOpenLoop(9s, 4ms);
  world().RunFor(4s);
  ASSERT_EQ(SumCounter("server_is_degraded"), 1);
  max_latency_ = {};
  EXPECT_LE(MeasureCountPerRound("witness_calls_total"), 3.6);
  EXPECT_LE(MeasureCountPerRound("wal_syncs_total"), 2.5);
  EXPECT_LE(max_latency_, 80ms);
}

TEST_F(WriteRoundTest, ShortPausesCauseFewWitnessCalls) {
  StartOpenLoop(6s, 4ms);
  world().RunFor(2s);
  for (int index = 0; index < 60; ++index) {
    simulation::SimulatedNode* server = servers_[index % kServerCount];
    world().events().ScheduleAfter(index * 53ms, [server] { server->Pause(); });
    world().events().ScheduleAfter(index * 53ms + 30ms, [server] { server->Resume(); });
  }
  world().RunFor(1s);
  // The periodic publication makes 0.25 calls per round.
  EXPECT_LE(MeasureCountPerRound("witness_calls_total"), 0.5);
}

TEST_F(WriteRoundTest, UrgentWritesDoNotWaitForSharedSyncs) {
  StartOpenLoop(5s, 4ms);
  world().RunFor(2s);
  constexpr int kWriteCount = 200;
  const Duration start_time = world().now();
  for (int id = 0; id < kWriteCount; ++id) {
    ASSERT_THAT(client().Write(Operation::kUpsert, {{id, id}}).status, IsOk());
  }
  EXPECT_LE((world().now() - start_time) / kWriteCount, 4ms);
}

TEST_F(WriteRoundTest, LightLoadHasNoRounds) {
  StartOpenLoop(3s, 20ms);
  world().RunFor(3s);
  WaitForWrites();
  EXPECT_EQ(SumCounter("write_rounds_total"), 0);
}

TEST_F(WriteRoundTest, ClientsThatWaitForEachResultAreNotDeferred) {
  for (TestClient* writer : writers_) StartWrite(*writer, world().now() + 1500ms);
  WaitForWrites();
  EXPECT_GE(next_id_, 1500 * kServerCount);
  EXPECT_EQ(SumCounter("write_rounds_total"), 0);
}

TEST_F(WriteRoundTest, FailoverDuringRoundsIsShort) {
  StartOpenLoop(4s, 4ms);
  world().RunFor(2500ms);
  ASSERT_GT(SumCounter("write_rounds_total"), 0);
  simulation::SimulatedNode& victim = GetNode(LocateId(0).leader_address);
  max_latency_ = {};
  victim.Pause();
  world().RunFor(1500ms);
  WaitForWrites();
  EXPECT_LE(max_latency_, 150ms);
}

}  // namespace
}  // namespace nyala::client
