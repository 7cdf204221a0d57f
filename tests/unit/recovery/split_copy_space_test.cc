// A lagging replica whose copy fits only in the space of its stale files, with and without a split.
#include "gtest/gtest-spi.h"
#include "tserver/tablet_server.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

class SplitCopySpaceTest : public SimulatedClusterFixture {
 protected:
  static constexpr int64_t kRowCount = 2048;
  static constexpr int64_t kBatchRowCount = 32;
  static constexpr uint64_t kValueBytes = 4 * kKiB;
  static constexpr uint64_t kTabletBytes = kRowCount * kValueBytes;
  static constexpr uint64_t kMinAvailableBytes = 1 * kMiB;

  SplitCopySpaceTest() : SimulatedClusterFixture(/*tserver_count=*/3) {}

  void ConfigureTabletServer(tserver::TabletServerOptions& options) const override {
    options.host.max_log_bytes = 1 * kMiB;
    options.host.space = {.min_reserve_bytes = 256 * kKiB,
                          .min_available_bytes = kMinAvailableBytes};
  }

  // The values are incompressible.
  void WriteAllRows() {
    for (int64_t first_id = 0; first_id < kRowCount; first_id += kBatchRowCount) {
      RowBatchBuilder builder({"id", "value"});
      for (int64_t id = first_id; id < first_id + kBatchRowCount; ++id) {
        std::string value(kValueBytes, '\0');
        for (size_t offset = 0; offset < kValueBytes; offset += sizeof(uint64_t)) {
          StoreFixed(value.data() + offset, world().random().GenerateUint64());
        }
        builder.AddRow({id, value});
      }
      ASSERT_THAT(client().StartWrite(Operation::kUpsert, builder.Finish()).Await(world()), IsOk());
      world().RunFor(20ms);
    }
    world().RunFor(20s);
  }

  // The lagging server misses overwrites of all rows. It returns with space for half of the tablet
  // beside its stale replica, after which less than kMinAvailableBytes would remain.
  void RestartLaggingServer(bool should_split) {
    ASSERT_THAT(
        client().CreateTable({.name = "events",
                              .columns = {MakeColumn("id"), MakeColumn("value", TypeKind::kBinary)},
                              .primary_key = {"id"},
                              .history_retention = 1s,
                              .auto_split = false}),
        IsOk());
    WriteAllRows();
    simulation::SimulatedNode& node = GetLaggingNode();
    node.Crash(simulation::CrashKind::kKill);
    WriteAllRows();
    WriteAllRows();
    if (should_split) {
      ASSERT_THAT(client().SplitTablets({kRowCount / 2}), IsOk());
    }
    world().RunFor(30s);
    node.disk().SetCapacity(node.disk().GetUsedBytes() + kTabletBytes / 2 + kMinAvailableBytes / 2);
    node.Start();
    world().RunFor(2min);
  }

  simulation::SimulatedNode& GetLaggingNode() { return GetNode("tserver2"); }

  int64_t GetLaggingCounter(std::string_view name) {
    return GetLaggingNode().metrics().GetMetric(name).value();
  }
};

TEST_F(SplitCopySpaceTest, CopyOfAnUnsplitTabletReplacesTheStaleFiles) {
  ASSERT_NO_FATAL_FAILURE(RestartLaggingServer(/*should_split=*/false));
  EXPECT_EQ(GetLaggingCounter("stale_replicas_emptied_total"), 1);
  EXPECT_THAT(client().CheckCluster().problems, testing::IsEmpty());
}

// An expected failure: see journal/bugs/split-blocks-copy-in-place.md.
TEST_F(SplitCopySpaceTest, KnownIssueCopyOfAChildFillsTheDiskBesideTheStaleParent) {
  ASSERT_NO_FATAL_FAILURE(RestartLaggingServer(/*should_split=*/true));
  ASSERT_EQ(GetLaggingCounter("copies_installed_total"), 1);
  ASSERT_EQ(GetLaggingCounter("stale_replicas_emptied_total"), 0);
  const std::vector<std::string> problems = client().CheckCluster().problems;
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(problems, testing::IsEmpty()), "is full");

  GetLaggingNode().disk().SetCapacity(simulation::SimulatedDisk::kDefaultCapacityBytes);
  world().RunFor(1min);
  EXPECT_THAT(client().CheckCluster().problems, testing::IsEmpty());
}

}  // namespace
}  // namespace nyala::client
