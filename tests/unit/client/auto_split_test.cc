// Splits that the masters start because of a tablet's size or load.
#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using testing::Ge;
using testing::Le;
using testing::SizeIs;

constexpr int kServerCount = 4;
constexpr uint64_t kSplitBytes = 512 * kKiB;

class LoadSplitTest : public SimulatedClusterFixture {
 protected:
  LoadSplitTest() : SimulatedClusterFixture(kServerCount) {}

  void ConfigureMaster(master::MasterOptions& options) const override { options.split_load = 1000; }

  // Upserts 2,000 rows a second, which is a load of about 3,000.
  template <typename GenerateId>
  void WriteRows(Duration duration, GenerateId generate_id) {
    for (const Duration end_time = world().now() + duration; world().now() < end_time;) {
      Pairs pairs;
      for (int count = 0; count < 100; ++count) {
        pairs.emplace_back(generate_id(), ++write_count_);
        expected_[pairs.back().first] = write_count_;
      }
      ASSERT_THAT(client().Write(Operation::kUpsert, pairs), IsOk());
      world().RunFor(50ms);
    }
  }

  void WriteUniformRows(Duration duration, int64_t first_id = 0) {
    WriteRows(duration, [&] { return first_id + GenerateId(1000); });
  }

  int64_t GenerateId(int64_t end_id) { return static_cast<int64_t>(random_.GenerateBelow(end_id)); }

  void TearDown() override {
    EXPECT_EQ(client().ScanSorted().value(), Pairs(expected_.begin(), expected_.end()));
  }

  simulation::SeededRandom random_{1};
  std::map<int64_t, int64_t> expected_;
  int64_t write_count_ = 0;
};

TEST_F(LoadSplitTest, BusyTabletIsDividedOnce) {
  CreateTable(DefineHashTable(1));
  WriteUniformRows(8s);
  const size_t tablet_count = client().ListTablets().size();
  EXPECT_GE(tablet_count, kServerCount);
  WriteUniformRows(30s);
  EXPECT_THAT(client().ListTablets(), SizeIs(Le(tablet_count + 2)));
}

TEST_F(LoadSplitTest, GetsCauseSplits) {
  CreateTable(DefineHashTable(1));
  for (int count = 0; count < 800; ++count) {
    ASSERT_EQ(client().GetAmount(GenerateId(1000)), std::nullopt);
    world().RunFor(10ms);
  }
  EXPECT_THAT(client().ListTablets(), SizeIs(Ge(2)));
}

TEST_F(LoadSplitTest, BurstOneKeyAndAscendingKeysCauseNoSplit) {
  CreateTable(DefineHashTable(1));
  WriteUniformRows(1500ms);
  world().RunFor(10s);
  WriteRows(20s, [] { return 7; });
  world().RunFor(10s);
  WriteRows(20s, [&] { return write_count_; });
  EXPECT_THAT(client().ListTablets(), SizeIs(1));
}

TEST_F(LoadSplitTest, EvenlyHashedTableIsNotSplit) {
  CreateTable(DefineHashTable(2 * kServerCount));
  WriteUniformRows(20s);
  EXPECT_THAT(client().ListTablets(), SizeIs(2 * kServerCount));
}

TEST_F(LoadSplitTest, MovingHotSpotReachesALimit) {
  CreateTable(DefineHashTable(1));
  for (int64_t index = 0; index < 24; ++index) WriteUniformRows(8s, index * 1000);
  EXPECT_THAT(client().ListTablets(), SizeIs(1 + 16 * kServerCount));
}

TEST_F(LoadSplitTest, AlterationTurnsSplitsOnAndOff) {
  TableDefinition definition = DefineHashTable(1);
  definition.auto_split = false;
  CreateTable(definition);
  WriteUniformRows(10s);
  EXPECT_THAT(client().ListTablets(), SizeIs(1));
  ASSERT_THAT(client().AlterTable({.auto_split = true}), IsOk());
  WriteUniformRows(10s);
  const size_t tablet_count = client().ListTablets().size();
  EXPECT_GT(tablet_count, 1);
  ASSERT_THAT(client().AlterTable({.auto_split = false}), IsOk());
  WriteUniformRows(10s, 5000);
  EXPECT_THAT(client().ListTablets(), SizeIs(tablet_count));
}

TEST_F(LoadSplitTest, TabletIsRepairedBeforeItIsSplit) {
  CreateTable(DefineHashTable(1));
  GetNode(LocateId(0).leader_address).Crash(simulation::CrashKind::kKill);
  WriteUniformRows(kRepairDelay - 5s);
  EXPECT_THAT(client().ListTablets(), SizeIs(1));
  WriteUniformRows(15s);
  EXPECT_THAT(client().ListTablets(), SizeIs(Ge(2)));
}

class SizeSplitTest : public LoadSplitTest {
 protected:
  void ConfigureMaster(master::MasterOptions& options) const override {
    options.split_bytes = kSplitBytes;
    options.split_load = 0;
  }
};

TEST_F(SizeSplitTest, GrowingTableKeepsItsTabletsSmall) {
  CreateTable(DefineHashTable(1));
  WriteRows(40s, [&] { return write_count_; });
  world().RunFor(10s);
  const size_t tablet_count = client().ListTablets().size();
  EXPECT_GE(tablet_count, 4);
  EXPECT_LE(tablet_count, 20);
  world().RunFor(2min);
  EXPECT_THAT(client().ListTablets(), SizeIs(tablet_count));
}

TEST_F(SizeSplitTest, HistoryOfOneKeyIsNotSplit) {
  CreateTable(DefineHashTable(1));
  WriteRows(40s, [] { return 7; });
  EXPECT_THAT(client().ListTablets(), SizeIs(1));
}

}  // namespace
}  // namespace nyala::client
