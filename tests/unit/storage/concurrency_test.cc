// The simulator runs each worker task atomically. This test uses real threads and files, and is
// most useful under ThreadSanitizer.
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

#include "runtime/posix/posix_runtime.h"
#include "unit/storage/test_server.h"

namespace nyala::storage {
namespace {

constexpr int kRoundCount = 200;
constexpr int kMaxRunningScanCount = 8;

class ConcurrencyTest : public testing::Test {
 protected:
  ConcurrencyTest() {
    extent_store_->FinishRecovery();
    tablet_.store = engine_->OpenTabletStore(schema_, {}, tablet_, {}).value();
  }
  ~ConcurrencyTest() override { std::filesystem::remove_all(directory_); }

  void WriteRows() {
    ++timestamp_;
    for (int count = 0; count < 40; ++count) {
      ModelRow row;
      AppendFixed(row[1].emplace(), random_.GenerateLogUniform(1, 2048));
      row[2] = GenerateCell(random_, schema_->column(1), timestamp_);
      tablet_.WriteRow(timestamp_, row, random_.GenerateBool(10));
    }
  }

  // Scans a recent timestamp on a worker thread, and then continues with the next round.
  void RunRound() {
    if (timestamp_ >= kRoundCount) {
      if (--running_scan_count_ == 0) runtime_->Stop();
      return;
    }
    WriteRows();
    const Timestamp timestamp =
        timestamp_ - random_.GenerateBelow(std::min<Timestamp>(timestamp_, 4));
    const bool is_ordered = random_.GenerateBool();
    ComputeOnWorker(
        runtime_->GetRuntime().executor, WorkQueue::kScan,
        [this, view = tablet_.store->CreateScanView(timestamp).value(), is_ordered] {
          return ReadPage(view, {{*schema_, spec_}, "", 1 * kGiB, is_ordered}).value().rows;
        },
        [this, timestamp, is_ordered](std::vector<ResultRow> rows) {
          std::vector<ResultRow> expected;
          for (auto& [key, row] : tablet_.model.Scan(*schema_, spec_, timestamp))
            expected.push_back(row);
          if (!is_ordered) {
            std::ranges::sort(rows);
            std::ranges::sort(expected);
          }
          EXPECT_TRUE(rows == expected) << "timestamp " << timestamp;
          RunRound();
        });
  }

  const std::string directory_ =
      testing::TempDir() + "nyala-storage-test-" + std::to_string(getpid());
  const schema::SchemaRef schema_ =
      schema::Schema::Create(
          {{"id", {schema::TypeKind::kInt64}}, {"text", {schema::TypeKind::kString}}}, {"id"})
          .value();
  const schema::ScanSpec spec_ = ProjectAllColumns(*schema_);
  SeededRandom random_{1};
  Timestamp timestamp_ = 0;
  int running_scan_count_ = kMaxRunningScanCount;
  std::unique_ptr<posix::PosixRuntime> runtime_ =
      posix::PosixRuntime::Create({.scan_thread_count = 4}).value();
  std::unique_ptr<ExtentStore> extent_store_ =
      ExtentStore::Open(runtime_->GetRuntime(), directory_).value();
  std::unique_ptr<StorageEngine> engine_ =
      StorageEngine::Create(runtime_->GetRuntime(),
                            {.max_memtable_version_count = 300,
                             .cache_bytes = 1 * kMiB,
                             .min_prepared_row_count = 16,
                             .segment = {.block_row_count = 64},
                             .compaction_fan_in = 3,
                             .compaction_step_bytes = 4 * kKiB,
                             .maintenance_interval = 10ms},
                            *extent_store_, [this] { return timestamp_; });
  TestTablet tablet_;
};

TEST_F(ConcurrencyTest, ScansMatchTheModelDuringWritesFlushesAndCompactions) {
  for (int count = 0; count < kMaxRunningScanCount; ++count) RunRound();
  EXPECT_TRUE(runtime_->Run().status.ok());
  EXPECT_EQ(tablet_.corruption_count, 0);
}

}  // namespace
}  // namespace nyala::storage
