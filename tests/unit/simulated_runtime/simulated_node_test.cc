#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "simulation/runtime/simulated_world.h"

namespace nyala::simulation {
namespace {

using testing::ElementsAre;
using testing::Pair;

void WriteBytes(File& file, uint64_t offset, std::string_view bytes) {
  ASSERT_TRUE(file.Write(offset, {&bytes, 1}).ok());
}

std::unique_ptr<File> CreateDurableFile(SimulatedDisk& disk, std::string_view bytes) {
  std::unique_ptr<File> file = *disk.OpenFile("/file", OpenMode::kCreateNew);
  WriteBytes(*file, 0, bytes);
  EXPECT_TRUE(file->Sync().ok());
  EXPECT_TRUE(disk.SyncDirectory("/").ok());
  return file;
}

TEST(SimulatedNodeTest, PowerLossKeepsAnySubsetOfUnsyncedSectors) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SimulatedWorld world(seed);
    SimulatedNode& node = world.AddNode("node");
    WriteBytes(*CreateDurableFile(node.disk(), std::string(1536, 'a')), 0, std::string(1024, 'b'));
    node.Crash(CrashKind::kPowerLoss);
    const std::string bytes = node.disk().SaveImage().files.at("/file");
    outcomes.insert({bytes[0], bytes[512], bytes[1024]});
  }
  EXPECT_THAT(outcomes, ElementsAre("aaa", "aba", "baa", "bba"));
}

TEST(SimulatedNodeTest, PageCacheTransfersOnlyMissesSyncsAndEvictions) {
  constexpr uint64_t kPageBytes = SimulatedPageCache::kPageBytes;
  SimulatedWorld world(1);
  SimulatedDisk& disk = world.AddNode("node").disk();
  disk.EnablePageCache(2 * kPageBytes);
  std::vector<uint64_t> page_counts;
  disk.SetTransferCallback([&](uint64_t size) { page_counts.push_back(size / kPageBytes); });
  const std::unique_ptr<File> file = CreateDurableFile(disk, std::string(3 * kPageBytes, 'a'));
  EXPECT_THAT(page_counts, ElementsAre(1, 2));  // The eviction of page 0, and the sync.

  const auto is_cached = [&](uint64_t page_index) {
    page_counts.clear();
    char byte = 0;
    EXPECT_TRUE(file->Read(page_index * kPageBytes, {&byte, 1}).ok());
    return page_counts.empty();
  };
  EXPECT_TRUE(is_cached(1));
  EXPECT_FALSE(is_cached(0));
  EXPECT_TRUE(is_cached(1));
  EXPECT_FALSE(is_cached(2));
  file->EvictCachedPages();
  EXPECT_FALSE(is_cached(2));
  file->SetCacheMode(CacheMode::kBypass);
  EXPECT_FALSE(is_cached(2));
}

TEST(SimulatedNodeTest, UnsyncedRenameIsAtomic) {
  std::set<std::string> paths;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SimulatedWorld world(seed);
    SimulatedNode& node = world.AddNode("node");
    CreateDurableFile(node.disk(), "a");
    ASSERT_TRUE(node.disk().Rename("/file", "/renamed").ok());
    node.Crash(CrashKind::kPowerLoss);
    const DiskImage image = node.disk().SaveImage();
    ASSERT_EQ(image.files.size(), 1);
    paths.insert(image.files.begin()->first);
  }
  EXPECT_THAT(paths, ElementsAre("/file", "/renamed"));
}

TEST(SimulatedNodeTest, SyncAfterFailedSyncDoesNotMakeDataDurable) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SimulatedWorld world(seed);
    SimulatedNode& node = world.AddNode("node");
    const std::unique_ptr<File> file = CreateDurableFile(node.disk(), "a");
    WriteBytes(*file, 0, "b");
    node.disk().SetSyncFailing(true);
    EXPECT_FALSE(file->Sync().ok());
    node.disk().SetSyncFailing(false);
    EXPECT_TRUE(file->Sync().ok());
    node.Crash(CrashKind::kPowerLoss);
    outcomes.insert(node.disk().SaveImage().files.at("/file"));
  }
  EXPECT_THAT(outcomes, ElementsAre("a", "b"));
}

TEST(SimulatedNodeTest, CrashInsideWorkKeepsEarlierOperationsAndSkipsOnDone) {
  SimulatedWorld world(1);
  SimulatedNode& node = world.AddNode("node");
  const std::unique_ptr<File> file = CreateDurableFile(node.disk(), "a");
  node.CrashBeforeFileOperation(2, CrashKind::kKill);
  node.executor().RunOnWorker(
      WorkQueue::kLog,
      [&] {
        WriteBytes(*file, 0, "b");
        EXPECT_FALSE(node.disk().Remove("/file").ok());
      },
      [] { FAIL(); });
  world.RunFor(1s);
  EXPECT_FALSE(node.is_running());
  EXPECT_THAT(node.disk().SaveImage().files, ElementsAre(Pair("/file", "b")));
}

TEST(SimulatedNodeTest, LogWorkCompletesInOrderOnceTheDiskStopsHanging) {
  SimulatedWorld world(1);
  SimulatedNode& node = world.AddNode("node");
  node.SetDiskHanging(true);
  std::vector<int> order;
  for (int index = 0; index < 20; ++index) {
    node.executor().RunOnWorker(
        WorkQueue::kLog, [] {}, [&order, index] { order.push_back(index); });
  }
  world.RunFor(1s);
  EXPECT_TRUE(order.empty());
  node.SetDiskHanging(false);
  ASSERT_TRUE(world.RunUntil([&] { return order.size() == 20; }));
  EXPECT_TRUE(std::ranges::is_sorted(order));
}

TEST(SimulatedNodeTest, FrozenClockPostponesTimers) {
  for (const bool freeze_clock : {false, true}) {
    SimulatedWorld world(1);
    SimulatedNode& node = world.AddNode("node");
    bool has_fired = false;
    node.executor().ScheduleTimer(node.clock().GetMonotonicTime() + 2s, [&] { has_fired = true; });
    node.Pause(freeze_clock);
    world.RunFor(10s);
    node.Resume();
    ASSERT_TRUE(world.RunUntil([&] { return has_fired; }));
    EXPECT_EQ(world.now() / 1s, freeze_clock ? 12 : 10);
  }
}

TEST(SimulatedNodeTest, ProcessRestartRunsTheProgramAgain) {
  SimulatedWorld world(1);
  SimulatedNode& node = world.AddNode("node");
  int start_count = 0;
  node.SetProgram([&] { ++start_count; });
  node.executor().Post([&] { node.runtime().process.Restart(); });
  node.executor().Post([] { FAIL(); });
  world.RunFor(1s);
  EXPECT_EQ(start_count, 1);
}

}  // namespace
}  // namespace nyala::simulation
