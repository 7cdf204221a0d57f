// A short stall of a server moves only the leaderships with traffic, and idle tablets still fail
// over when they are needed. Times are simulated.
#include <algorithm>
#include <string_view>

#include "absl/strings/match.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

constexpr int kServerCount = 5;
constexpr int kTabletCount = 1000;
constexpr int kLeadersPerServer = kTabletCount / kServerCount;
constexpr int kHotRowCount = 100;

class ShortStallTest : public SimulatedClusterFixture {
 protected:
  ShortStallTest() : SimulatedClusterFixture(kServerCount) {}

  void SetUp() override {
    SimulatedClusterFixture::SetUp();
    CreateTable(DefineHashTable(kTabletCount), MakePairs(0, 5 * kTabletCount));
    hot_writer_ = &OpenOtherClient();
    world().RunFor(5s);
    WriteHotRowsPeriodically();
    world().RunFor(2s);
    victim_address_ = LocateId(0).leader_address;
    initial_election_count_ = SumCounter("elections_won_total");
  }

  void WriteHotRowsPeriodically() {
    hot_writer_->StartWrite(Operation::kUpsert, MakeRows(MakePairs(0, kHotRowCount)));
    world().events().ScheduleAfter(100ms, [this] { WriteHotRowsPeriodically(); });
  }

  int64_t SumCounter(std::string_view name) {
    int64_t sum = 0;
    for (const auto& node : world().nodes()) {
      if (absl::StartsWith(node->name(), "tserver")) sum += node->metrics().GetMetric(name).value();
    }
    return sum;
  }

  int64_t CountElections() { return SumCounter("elections_won_total") - initial_election_count_; }

  int CountHotRowsOfVictim() {
    int count = 0;
    for (int id = 0; id < kHotRowCount; ++id) {
      if (LocateId(id).leader_address == victim_address_) ++count;
    }
    return count;
  }

  TestClient* hot_writer_ = nullptr;
  std::string victim_address_;
  int64_t initial_election_count_ = 0;
};

TEST_F(ShortStallTest, OnlyTabletsWithTrafficMoveAndMostOfThemReturn) {
  const int hot_row_count = CountHotRowsOfVictim();
  GetNode(victim_address_).Pause();
  world().RunFor(45ms);
  GetNode(victim_address_).Resume();
  world().RunFor(500ms);
  EXPECT_GE(CountElections(), hot_row_count / 2);
  EXPECT_LE(CountElections(), hot_row_count);
  world().RunFor(8s);
  RecordProperty("election_count", CountElections());
  EXPECT_LE(CountElections(), 2 * hot_row_count);
  EXPECT_GE(CountHotRowsOfVictim(), hot_row_count / 2);
}

TEST_F(ShortStallTest, LastingSilenceMovesIdleTabletsToo) {
  GetNode(victim_address_).Pause();
  world().RunFor(120ms);
  EXPECT_EQ(CountElections(), kLeadersPerServer);
}

TEST_F(ShortStallTest, RequestsStartTheElectionsOfIdleTablets) {
  GetNode(victim_address_).Pause();
  const Duration start_time = world().now();
  EXPECT_THAT(client().Write(Operation::kUpsert, MakePairs(1000, 1500)).status, IsOk());
  RecordProperty("outage_ms", (world().now() - start_time) / 1ms);
  EXPECT_GT(SumCounter("elections_postponed_total"), 0);
  EXPECT_LE(world().now() - start_time, 70ms);
}

}  // namespace
}  // namespace nyala::client
