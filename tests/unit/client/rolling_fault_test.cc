// Scans of a rolling table by a client that is often cut off from the masters, under random faults.
#include <algorithm>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "simulation/runtime/seeded_random.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using simulation::CrashKind;

constexpr int kServerCount = 5;
constexpr int kStepCount = 60;
constexpr Duration kInterval = 20s;
constexpr Duration kTimeout = 3s;

class RollingFaultTest : public testing::WithParamInterface<uint64_t>,
                         public SimulatedClusterFixture {
 protected:
  RollingFaultTest() : SimulatedClusterFixture(kServerCount, GetParam()) {}

  int64_t GetTrueTime() {
    return (simulation::SimulatedClock::kInitialWallTime + world().now()) / 1us;
  }

  void SetMastersBlocked(const TestClient& reader, bool is_blocked) {
    for (int index = 0; index < 3; ++index) {
      world().network().SetLinkBlocked(reader.name(), absl::StrCat("master", index), is_blocked);
    }
  }

  // Starts a server that is down, or crashes one while at most one other is down.
  void ToggleServer() {
    const std::string name = random_.GenerateBelow(4) == 0
                                 ? absl::StrCat("master", random_.GenerateBelow(3))
                                 : absl::StrCat("tserver", random_.GenerateBelow(kServerCount));
    if (down_names_.size() < 2 && down_names_.insert(name).second) {
      return GetNode(name).Crash(CrashKind::kPowerLoss);
    }
    GetNode(down_names_.extract(down_names_.begin()).value()).Start();
  }

  // None is awaited, so that one that lacks a majority stays in progress.
  void StartDdl(int step) {
    const auto ignore = [](const absl::Status& /*status*/) {};
    TableAlteration alteration;
    switch (random_.GenerateBelow(3)) {
      case 0:
        return client().core().SplitTablets(
            client().table(), {PrimaryKey{GetTrueTime() + kInterval / 1us}}, kTimeout, ignore);
      case 1:
        alteration.history_retention = 1h + step * 1min;
        break;
      default:
        alteration.add_ranges = {MakeRange(step, step + 1)};
        added_ids_.push_back(step);
    }
    client().core().AlterTable(client().table(), alteration, kTimeout, ignore);
  }

  void WriteRow(int64_t id) {
    if (client().Write(Operation::kUpsert, {{id, 1}}, kTimeout).status.ok()) rows_.emplace(id, 1);
  }

  simulation::SeededRandom random_{GetParam()};
  std::set<std::string> down_names_;
  std::vector<int64_t> added_ids_;
  std::set<Pair> rows_;  // The acknowledged ones.
};

TEST_P(RollingFaultTest, ScanHasEveryAcknowledgedRowOrFails) {
  TableDefinition definition = DefineHashTable(2);
  definition.columns[0].type.kind = TypeKind::kTimestamp;
  definition.range_columns = {"id"};
  definition.rolling_ranges = {kInterval, {}, /*ahead_count=*/2};
  CreateTable(definition);
  TestClient& reader = OpenOtherClient();
  std::vector<std::pair<Timestamp, Pairs>> snapshots;  // Of the scans without masters.
  for (int step = 0; step < kStepCount; ++step) {
    const bool is_blocked = step % 4 != 0;
    SetMastersBlocked(reader, is_blocked);
    if (random_.GenerateBelow(3) == 0) ToggleServer();
    if (random_.GenerateBelow(3) == 0) StartDdl(step);
    world().RunFor(random_.GenerateDuration(1ms, 2s));
    WriteRow(GetTrueTime() + 2 * kInterval / 1us);
    if (!added_ids_.empty()) WriteRow(added_ids_.back());
    const auto scan = reader.OpenScan({.timeout = kTimeout});
    absl::StatusOr<Pairs> rows = scan.ok() ? reader.ReadPairs(**scan) : scan.status();
    if (!rows.ok()) continue;
    std::ranges::sort(*rows);
    ASSERT_TRUE(std::ranges::includes(*rows, rows_)) << "step " << step;
    if (is_blocked) snapshots.emplace_back((*scan)->GetTimestamp(), *rows);
  }
  for (const std::string& name : down_names_) GetNode(name).Start();
  world().RunFor(30s);
  EXPECT_FALSE(snapshots.empty());
  for (const auto& [timestamp, rows] : snapshots) {
    EXPECT_EQ(client().ScanSorted({.timestamp = timestamp}).value(), rows);
  }
  EXPECT_THAT(client().Write(Operation::kUpsert, {{GetTrueTime(), 1}}), IsOk());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RollingFaultTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace nyala::client
