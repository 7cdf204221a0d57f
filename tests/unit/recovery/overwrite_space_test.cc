// Overwrites of many small tablets, which share their extent files, on small disks.
#include <algorithm>

#include "tserver/tablet_server.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

class OverwriteSpaceTest : public SimulatedClusterFixture {
 protected:
  static constexpr uint64_t kDiskBytes = 50 * kMiB;
  static constexpr uint64_t kValueBytes = 4000;
  static constexpr int64_t kTabletCount = 128;
  static constexpr int64_t kBatchRowCount = 31;
  static constexpr Duration kWriteRetryTimeout = 75s;

  OverwriteSpaceTest() : SimulatedClusterFixture(/*tserver_count=*/3) {}

  void ConfigureTabletServer(tserver::TabletServerOptions& options) const override {
    options.memory_limit_bytes = 32 * kMiB;
    options.storage.packed_file_bytes /= 8;
    options.host.space = {.min_reserve_bytes = 512 * kKiB, .min_available_bytes = 1 * kMiB};
  }

  // `id_step` is coprime to `row_count`, so each batch is spread over the tablets. Returns false if
  // a batch fails for kWriteRetryTimeout.
  bool WriteAllRows(int64_t row_count, int64_t id_step) {
    for (int64_t first_index = 0; first_index < row_count; first_index += kBatchRowCount) {
      RowBatchBuilder builder({"id", "value"});
      const int64_t end_index = std::min(first_index + kBatchRowCount, row_count);
      for (int64_t index = first_index; index < end_index; ++index) {
        std::string value(kValueBytes, '\0');
        for (size_t offset = 0; offset < kValueBytes; offset += sizeof(uint64_t)) {
          StoreFixed(value.data() + offset, world().random().GenerateUint64());
        }
        builder.AddRow({index * id_step % row_count, value});
      }
      const RowBatch rows = builder.Finish();
      const Duration deadline = world().now() + kWriteRetryTimeout;
      while (!client().StartWrite(Operation::kUpsert, rows, 10s).Await(world()).status.ok()) {
        if (world().now() > deadline) return false;
      }
      world().RunFor(20ms);
    }
    return true;
  }

  // Writes every row three times, and then leaves the servers idle for a minute. Returns false if
  // the writes have stopped early.
  bool OverwriteTable(int64_t row_count) {
    TableDefinition definition{
        .name = "events",
        .columns = {MakeColumn("id"), MakeColumn("value", TypeKind::kBinary)},
        .primary_key = {"id"},
        .range_columns = {"id"},
        .history_retention = 1s,
        .auto_split = false};
    for (int64_t index = 1; index < kTabletCount; ++index) {
      definition.range_splits.push_back({index * row_count / kTabletCount});
    }
    for (const char* name : kServerNames) GetNode(name).disk().SetCapacity(kDiskBytes);
    EXPECT_THAT(client().CreateTable(definition), IsOk());
    const bool has_written_all_rows = WriteAllRows(row_count, 1009) &&
                                      WriteAllRows(row_count, 1013) &&
                                      WriteAllRows(row_count, 1019);
    world().RunFor(1min);
    return has_written_all_rows;
  }

  // The full servers whose segments take less than two thirds of their disks.
  int64_t CountFullServersWithGarbage() {
    return std::ranges::count_if(kServerNames, [&](const char* name) {
      Metrics& metrics = GetNode(name).metrics();
      return metrics.GetMetric("disk_is_full").value() == 1 &&
             metrics.GetMetric("storage_segment_bytes").value() < int64_t{kDiskBytes / 3 * 2};
    });
  }

 private:
  static constexpr const char* kServerNames[] = {"tserver0", "tserver1", "tserver2"};
};

TEST_F(OverwriteSpaceTest, RowsOn38PercentOfTheDiskStayWritable) {
  EXPECT_TRUE(OverwriteTable(/*row_count=*/5000));
  EXPECT_EQ(CountFullServersWithGarbage(), 0);
}

TEST_F(OverwriteSpaceTest, RowsOn57PercentOfTheDiskStayWritable) {
  EXPECT_TRUE(OverwriteTable(/*row_count=*/7500));
  EXPECT_EQ(CountFullServersWithGarbage(), 0);
}

}  // namespace
}  // namespace nyala::client
