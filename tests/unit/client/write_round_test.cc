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

class WriteRoundTest : public SimulatedClusterFixture {
 protected:
  WriteRoundTest() : SimulatedClusterFixture(kServerCount) {}

  void SetUp() override {
    SimulatedClusterFixture::SetUp();
    CreateTable(DefineHashTable(kTabletCount), MakePairs(0, 10 * kTabletCount));
    for (int index = 0; index < 30; ++index) writers_.push_back(&OpenOtherClient());
    world().RunFor(5s);
  }

  int64_t SumCounter(std::string_view name) {
    int64_t sum = 0;
    for (const auto& node : world().nodes()) {
      if (absl::StartsWith(node->name(), "tserver")) sum += node->metrics().GetMetric(name).value();
    }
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
