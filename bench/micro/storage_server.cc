#include "storage_server.h"

#include <unistd.h>

#include <future>

#include "base/check.h"

namespace nyala::bench {
namespace {

constexpr uint64_t kRowsPerLoopTask = 8192;
constexpr uint64_t kScanPageBytes = 4 * kMiB;
constexpr Timestamp kNanosPerBatch = 50'000;

}  // namespace

class StorageServer::Tablet final : public storage::TabletStoreListener {
 public:
  explicit Tablet(StorageServer& server) : server_(server) { Reopen(); }

  void Reopen() {
    store = server_.engine_->OpenTabletStore(server_.rows_.schema(), {}, *this, snapshot_).value();
  }

  void RequestCheckpoint() override {
    is_requested_ = is_flushing;
    if (std::exchange(is_flushing, true)) return;
    store->CreateSnapshot([this](storage::StoreSnapshot snapshot) {
      snapshot_ = std::move(snapshot);
      is_flushing = false;
      if (is_requested_) RequestCheckpoint();
    });
  }

  void ReportCorruption(const absl::Status& cause) override {
    NYALA_CHECK(false, cause.ToString());
  }

  std::unique_ptr<storage::TabletStore> store;
  uint64_t row_count = 0;
  bool is_flushing = false;

 private:
  StorageServer& server_;
  storage::StoreSnapshot snapshot_;
  bool is_requested_ = false;
};

StorageServer::StorageServer(const storage::StorageOptions& options, FreightRows& rows,
                             size_t tablet_count)
    : rows_(rows),
      directory_(std::filesystem::temp_directory_path() / absl::StrCat("nyala-storage-", getpid())),
      runtime_(posix::PosixRuntime::Create({}).value()),
      extent_store_(storage::ExtentStore::Open(runtime_->GetRuntime(), directory_).value()),
      engine_(storage::StorageEngine::Create(runtime_->GetRuntime(), options, *extent_store_,
                                             [this] { return timestamp_; })) {
  extent_store_->FinishRecovery();
  while (tablets_.size() < tablet_count) tablets_.push_back(std::make_unique<Tablet>(*this));
  loop_thread_ = std::thread([this] { runtime_->Run(); });
}

StorageServer::~StorageServer() {
  runtime_->Stop();
  loop_thread_.join();
  std::filesystem::remove_all(directory_);
}

void StorageServer::RunOnLoop(absl::FunctionRef<void()> function) {
  std::packaged_task<void()> task(function);
  const std::future<void> completion = task.get_future();
  runtime_->GetRuntime().executor.Post(std::move(task));
  completion.wait();
}

void StorageServer::WaitUntil(absl::FunctionRef<bool()> predicate) {
  for (bool is_true = false;; std::this_thread::sleep_for(5ms)) {
    RunOnLoop([&] { is_true = predicate(); });
    if (is_true) return;
  }
}

void StorageServer::WriteRows(uint64_t row_count, uint32_t batch_row_count) {
  const auto write_batches = [&] {
    if (engine_->IsOverMemoryBudget()) return false;
    for (uint64_t written = 0; written < kRowsPerLoopTask && row_count > 0;
         written += batch_row_count) {
      Tablet& tablet = *tablets_[next_tablet_++ % tablets_.size()];
      timestamp_ += kNanosPerBatch;
      for (uint32_t index = 0; index < batch_row_count && row_count > 0; ++index, --row_count) {
        tablet.store->StageRow(timestamp_, rows_.GenerateKey(tablet.row_count++),
                               rows_.GenerateValue());
      }
      tablet.store->AccountStagedRows();
    }
    return true;
  };
  while (row_count > 0) WaitUntil(write_batches);
}

void StorageServer::FlushAndCompact() {
  RunOnLoop([&] {
    for (const auto& tablet : tablets_) tablet->RequestCheckpoint();
  });
  WaitUntil([&] {
    return GetMetric("storage_running_compactions") == 0 &&
           std::ranges::none_of(tablets_, [](const auto& tablet) { return tablet->is_flushing; });
  });
}

void StorageServer::ReopenStores() {
  RunOnLoop([&] {
    for (const auto& tablet : tablets_) tablet->Reopen();
  });
}

std::vector<storage::TabletView> StorageServer::CreateScanViews() {
  std::vector<storage::TabletView> views;
  RunOnLoop([&] {
    for (const auto& tablet : tablets_)
      views.push_back(tablet->store->CreateScanView(timestamp_).value());
  });
  return views;
}

std::vector<storage::TabletView> StorageServer::CreateLookupViews() {
  std::vector<storage::TabletView> views;
  RunOnLoop([&] {
    for (const auto& tablet : tablets_) views.push_back(tablet->store->CreateLookupView());
  });
  return views;
}

storage::TabletStoreStatistics StorageServer::SumStatistics() {
  storage::TabletStoreStatistics sum;
  RunOnLoop([&] {
    for (const auto& tablet : tablets_) {
      const storage::TabletStoreStatistics statistics = tablet->store->GetStatistics();
      sum.memtable_bytes += statistics.memtable_bytes;
      sum.stored_bytes += statistics.stored_bytes;
      sum.segment_count += statistics.segment_count;
    }
  });
  return sum;
}

int64_t StorageServer::GetMetric(std::string_view name) const {
  return runtime_->GetRuntime().metrics.GetMetric(name).value();
}

uint64_t ScanAllPages(const storage::TabletView& view, const schema::ScanSpec& spec) {
  schema::ColumnBatchBuilder builder(spec.GetProjectedTypes(*view.schema()));
  uint64_t row_count = 0;
  for (std::optional<std::string> start_key = ""; start_key;) {
    start_key =
        view.ScanPage({{*view.schema(), spec}, *start_key, kScanPageBytes}, builder).value();
    row_count += builder.Finish().row_count;
  }
  return row_count;
}

}  // namespace nyala::bench
