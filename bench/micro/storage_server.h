// A storage engine on real threads and files, driven from the benchmark's thread.
#pragma once

#include <filesystem>
#include <memory>
#include <thread>
#include <vector>

#include "absl/functional/function_ref.h"
#include "freight_rows.h"
#include "runtime/posix/posix_runtime.h"
#include "storage/scan/compiled_scan.h"
#include "storage/storage_engine.h"

namespace nyala::bench {

// Its files are in a new directory under $TMPDIR, which the destructor removes.
class StorageServer {
 public:
  StorageServer(const storage::StorageOptions& options, FreightRows& rows, size_t tablet_count);
  ~StorageServer();

  // Writes to the tablets in turn, `batch_row_count` rows at a time, and waits whenever the
  // memtables are over their budget.
  void WriteRows(uint64_t row_count, uint32_t batch_row_count);

  // Returns once all rows are durable and no compaction runs.
  void FlushAndCompact();

  // Restores every store from its snapshot, so that nothing of it is cached.
  void ReopenStores();

  std::vector<storage::TabletView> CreateScanViews();
  std::vector<storage::TabletView> CreateLookupViews();
  storage::TabletStoreStatistics SumStatistics();
  int64_t GetMetric(std::string_view name) const;

 private:
  class Tablet;

  void RunOnLoop(absl::FunctionRef<void()> function);
  void WaitUntil(absl::FunctionRef<bool()> predicate);

  FreightRows& rows_;
  std::filesystem::path directory_;
  std::unique_ptr<posix::PosixRuntime> runtime_;
  std::unique_ptr<storage::ExtentStore> extent_store_;
  std::unique_ptr<storage::StorageEngine> engine_;
  std::vector<std::unique_ptr<Tablet>> tablets_;
  Timestamp timestamp_ = 1'800'000'000'000'000'000;
  size_t next_tablet_ = 0;
  std::thread loop_thread_;
};

// Scans all pages of `view`, and returns the number of matching rows.
uint64_t ScanAllPages(const storage::TabletView& view, const schema::ScanSpec& spec);

}  // namespace nyala::bench
