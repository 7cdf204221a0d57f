// The longest outage of any tablet when more than one server or link fails. Times are simulated, so
// the bounds are exact. NYALA_GRAY_SEED_COUNT selects how many seeds each case runs with.
#include <cstdlib>
#include <deque>
#include <memory>
#include <string>

#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "tserver/tablet_server.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using simulation::CrashKind;

constexpr int kServerCount = 9;
constexpr int kZoneCount = 3;
constexpr int kRowCount = 600;
constexpr Duration kMaxOutage = 300ms;

// Servers with an even seed count as saturated.
class MultipleFailureTest : public SimulatedClusterFixture,
                            public testing::WithParamInterface<int> {
 protected:
  MultipleFailureTest() : SimulatedClusterFixture(kServerCount, /*seed=*/GetParam()) {}

  void SetUp() override {}

  // Master and tablet server N are in zone N modulo 3.
  std::string GetLocation(const std::string& name) const {
    const char digit = name[name.find_first_of("0123456789")];
    return has_zones_ ? absl::StrCat("zone", (digit - '0') % kZoneCount) : "";
  }

  void ConfigureTabletServer(tserver::TabletServerOptions& options) const override {
    options.location = GetLocation(options.listen_address);
  }

  void StartCluster(bool has_zones) {
    has_zones_ = has_zones;
    SimulatedClusterFixture::SetUp();
    for (const auto& node : world().nodes()) {
      if (absl::StartsWith(node->name(), "client")) continue;
      if (GetParam() % 2 == 0) node->executor().SetBusyPercent(70);
      for (const auto& other : world().nodes()) {
        if (GetLocation(node->name()) == GetLocation(other->name())) continue;
        world().network().SetLinkImpairment(node->name(), other->name(), {.delay = 1ms});
      }
    }
    CreateTable(DefineHashTable(90), MakePairs(0, kRowCount));
    world().RunFor(5s);
    MeasureOutage(1s + GetParam() * 37ms);
  }

  // Every 20 ms, writes to all tablets and reads a row. Returns the longest latency.
  Duration MeasureOutage(Duration duration) {
    const auto latencies = std::make_shared<std::deque<Duration>>();
    const auto start_sample = [&] {
      return [this, latencies, &latency = latencies->emplace_back(1h),
              start_time = world().now()](const absl::Status& status) {
        if (status.ok()) latency = world().now() - start_time;
      };
    };
    for (const Duration end_time = world().now() + duration; world().now() < end_time;) {
      client().core().Write(
          PrepareWrite(client().table(), Operation::kUpsert, MakeRows(MakePairs(0, kRowCount))),
          60s, [on_done = start_sample()](const WriteResult& result) { on_done(result.status); });
      client().core().GetRows(
          client().table(), {{++get_count_ % kRowCount}}, 60s,
          [on_done = start_sample()](const auto& result) { on_done(result.status()); });
      world().RunFor(20ms);
    }
    EXPECT_TRUE(world().RunUntil([&] { return std::ranges::max(*latencies) < 1h; }));
    return std::ranges::max(*latencies);
  }

  void ExpectOutageIsBounded(Duration duration = 3s) {
    const Duration outage = MeasureOutage(duration);
    RecordProperty("outage", absl::StrCat("maximum ", outage / 1ms, " ms"));
    EXPECT_LE(outage / 1ms, kMaxOutage / 1ms);
  }

  void CutOffServerFromHalfOfItsPeers() {
    for (int index = 1; index <= kServerCount / 2; ++index) {
      world().network().SetLinkBlocked("tserver0", absl::StrCat("tserver", index), true);
      world().network().SetLinkBlocked(absl::StrCat("tserver", index), "tserver0", true);
    }
  }

  int64_t SumMetric(std::string_view name) {
    int64_t sum = 0;
    for (const auto& node : world().nodes()) sum += node->metrics().GetMetric(name).value();
    return sum;
  }

 private:
  bool has_zones_ = false;
  int64_t get_count_ = 0;
};

TEST_P(MultipleFailureTest, ServerCutOffFromHalfOfItsPeers) {
  StartCluster(/*has_zones=*/false);
  CutOffServerFromHalfOfItsPeers();
  ExpectOutageIsBounded();
}

TEST_P(MultipleFailureTest, ServerInAZoneCutOffFromHalfOfItsPeers) {
  StartCluster(/*has_zones=*/true);
  CutOffServerFromHalfOfItsPeers();
  ExpectOutageIsBounded();
}

TEST_P(MultipleFailureTest, SilentLossOfAZone) {
  StartCluster(/*has_zones=*/true);
  const std::string zone = absl::StrCat("zone", GetParam() % kZoneCount);
  for (const auto& node : world().nodes()) {
    if (!absl::StartsWith(node->name(), "client") && GetLocation(node->name()) == zone) {
      node->Crash(CrashKind::kPowerLoss);
    }
  }
  ExpectOutageIsBounded(8s);
}

// The second server is the target of half of the copies, and shares no other tablet with the first.
TEST_P(MultipleFailureTest, SecondLossInAZoneDuringARepair) {
  StartCluster(/*has_zones=*/true);
  GetNode("tserver0").Crash(CrashKind::kPowerLoss);
  world().RunFor(kRepairDelay - 1s);
  while (SumMetric("replacements_started_total") == 0) MeasureOutage(1ms);
  world().RunFor(GetParam() * 7 % 30 * 1ms);
  GetNode("tserver3").Crash(CrashKind::kPowerLoss);
  ExpectOutageIsBounded();
}

TEST_P(MultipleFailureTest, SecondLossInAZoneJustAfterTheFirst) {
  StartCluster(/*has_zones=*/true);
  GetNode("tserver0").Crash(CrashKind::kPowerLoss);
  MeasureOutage(GetParam() * 130ms);
  GetNode("tserver3").Crash(CrashKind::kPowerLoss);
  ExpectOutageIsBounded();
}

int GetSeedCount() {
  int seed_count = 4;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread exists yet.
  if (const char* text = std::getenv("NYALA_GRAY_SEED_COUNT")) {
    NYALA_CHECK(absl::SimpleAtoi(text, &seed_count), "NYALA_GRAY_SEED_COUNT is no number: ", text);
  }
  return seed_count;
}

INSTANTIATE_TEST_SUITE_P(, MultipleFailureTest, testing::Range(1, 1 + GetSeedCount()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace nyala::client
