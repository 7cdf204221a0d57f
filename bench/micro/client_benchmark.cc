// The client's CPU cost against the cluster at NYALA_MASTERS. "CPU" and items_per_second count this
// whole process, and `caller_ns_per_row` only the thread that calls the client.
#include <benchmark/benchmark.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <ctime>
#include <random>
#include <sstream>
#include <thread>

#include "base/check.h"
#include "nyala/client.h"

namespace nyala {
namespace {

constexpr size_t kNumberColumnCount = 8;  // The first is the key.
constexpr size_t kTextBytes = 380;        // Makes a row of 444 bytes.
constexpr int64_t kKeyCount = 200'000;

double GetCpuNanos(clockid_t clock_id = CLOCK_THREAD_CPUTIME_ID) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return static_cast<double>(time.tv_sec) * 1e9 + static_cast<double>(time.tv_nsec);
}

// Of the local processes that NYALA_SERVER_PIDS lists, separated by spaces.
double GetServerCpuNanos() {
  const char* pids = std::getenv("NYALA_SERVER_PIDS");  // NOLINT(concurrency-mt-unsafe)
  std::istringstream stream(pids != nullptr ? pids : "");
  double total_nanos = 0;
  for (pid_t pid = 0; stream >> pid;) {
    clockid_t clock_id{};
    NYALA_CHECK(clock_getcpuclockid(pid, &clock_id) == 0, "no process has the ID ", pid);
    total_nanos += GetCpuNanos(clock_id);
  }
  return total_nanos;
}

class TemporaryTable {
 public:
  explicit TemporaryTable(int64_t tablet_count) {
    TableDefinition definition{.name = absl::StrCat("client_benchmark_", getpid()),
                               .primary_key = {"number0"},
                               .hash_columns = {"number0"},
                               .hash_bucket_count = static_cast<uint32_t>(tablet_count),
                               .auto_split = false};
    for (size_t index = 0; index < kNumberColumnCount; ++index) {
      definition.columns.push_back({.name = absl::StrCat("number", index)});
    }
    definition.columns.push_back({.name = "text", .type = {TypeKind::kString}});
    table_ = client_.CreateTable(definition).value();
  }
  TemporaryTable(const TemporaryTable&) = delete;
  TemporaryTable& operator=(const TemporaryTable&) = delete;
  ~TemporaryTable() { client_.DropTable(table_->GetDescription()->name).IgnoreError(); }

  const Table& get() const { return *table_; }

  Table OpenInNewClient() const {
    return Connect().OpenTable(table_->GetDescription()->name).value();
  }

  void WriteEveryKey() const;

 private:
  static Client Connect() {
    const char* masters = std::getenv("NYALA_MASTERS");  // NOLINT(concurrency-mt-unsafe)
    return Client::Connect(masters != nullptr ? masters : "").value();
  }

  Client client_ = Connect();
  std::optional<Table> table_;
};

RowBatch MakeRows(int64_t first_key, size_t row_count) {
  struct Buffers {
    std::vector<int64_t> numbers;
    std::vector<int32_t> offsets = {0};
    std::string text;
  };
  auto buffers = std::make_shared<Buffers>();
  for (size_t index = 0; index < row_count; ++index) {
    buffers->numbers.push_back(first_key + static_cast<int64_t>(index));
    buffers->text.append(kTextBytes, static_cast<char>('a' + index % 26));
    buffers->offsets.push_back(static_cast<int32_t>(buffers->text.size()));
  }
  std::vector<ColumnBuffers> columns = {
      {"text", {TypeKind::kString}, buffers->text.data(), buffers->offsets.data()}};
  for (size_t index = 0; index < kNumberColumnCount; ++index) {
    columns.push_back({.name = absl::StrCat("number", index), .values = buffers->numbers.data()});
  }
  return RowBatch::WrapColumns(row_count, columns, buffers);
}

void TemporaryTable::WriteEveryKey() const {
  NYALA_CHECK(table_->Write(Operation::kUpsert, MakeRows(0, kKeyCount)).status.ok());
}

// Arguments: the tablet count and the rows per batch.
void MeasureUpserts(benchmark::State& state) {
  const TemporaryTable table(state.range(0));
  const int64_t row_count = state.range(1);
  std::vector<RowBatch> batches;
  batches.reserve(8);
  for (int64_t index = 0; index < 8; ++index)
    batches.push_back(MakeRows(index * row_count, row_count));
  const double start_nanos = GetCpuNanos();
  size_t batch_index = 0;
  for ([[maybe_unused]] const auto iteration : state) {
    const RowBatch& rows = batches[batch_index++ % batches.size()];
    NYALA_CHECK(table.get().Write(Operation::kUpsert, rows).status.ok());
  }
  state.SetItemsProcessed(state.iterations() * row_count);
  state.counters["caller_ns_per_row"] =
      (GetCpuNanos() - start_nanos) / static_cast<double>(state.items_processed());
}

void MeasurePointReads(benchmark::State& state) {
  const TemporaryTable table(state.range(0));
  table.WriteEveryKey();
  std::mt19937_64 random(getpid());
  for ([[maybe_unused]] const auto iteration : state) {
    NYALA_CHECK(
        table.get().GetRow({static_cast<int64_t>(random() % kKeyCount)}).value().has_value());
  }
  state.SetItemsProcessed(state.iterations());
}

// Arguments: the number of clients, each with one blocking caller, and whether they write.
void MeasureSeparateClients(benchmark::State& state) {
  const TemporaryTable table(/*tablet_count=*/6);
  table.WriteEveryKey();
  std::atomic<int64_t> request_count = 0;
  std::vector<std::jthread> threads;
  threads.reserve(state.range(0));
  for (int64_t index = 0; index < state.range(0); ++index) {
    threads.emplace_back([&, own_table = table.OpenInNewClient()](const std::stop_token& stop) {
      for (std::mt19937_64 random(gettid()); !stop.stop_requested(); ++request_count) {
        const auto key = static_cast<int64_t>(random() % kKeyCount);
        NYALA_CHECK(state.range(1) != 0
                        ? own_table.Write(Operation::kUpsert, MakeRows(key, 1)).status.ok()
                        : own_table.GetRow({key}).value().has_value());
      }
    });
  }
  std::this_thread::sleep_for(std::chrono::seconds(1));
  const double start_nanos = GetServerCpuNanos();
  request_count = 0;
  for ([[maybe_unused]] const auto iteration : state) {
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
  state.SetItemsProcessed(request_count);
  state.counters["items_per_server_cpu_second"] =
      1e9 * static_cast<double>(request_count) / (GetServerCpuNanos() - start_nanos);
}

// Arguments: the tablet count, and whether the scan is ordered.
void MeasureScans(benchmark::State& state) {
  const TemporaryTable table(state.range(0));
  table.WriteEveryKey();
  for ([[maybe_unused]] const auto iteration : state) {
    const Scanner scan = table.get().OpenScan({.is_ordered = state.range(1) != 0}).value();
    size_t row_count = 0;
    while (const auto batch = scan.ReadBatch().value()) row_count += batch->row_count();
    NYALA_CHECK(row_count == kKeyCount);
  }
  state.SetItemsProcessed(state.iterations() * kKeyCount);
}

// Fixed iteration counts bound the data that a run writes.
BENCHMARK(MeasureUpserts)->Args({24, 24'000})->Iterations(40)->MeasureProcessCPUTime();
BENCHMARK(MeasureUpserts)->Args({4000, 2000})->Iterations(200)->MeasureProcessCPUTime();
BENCHMARK(MeasureUpserts)->Args({24, 1})->Iterations(3000)->MeasureProcessCPUTime();
BENCHMARK(MeasurePointReads)->Arg(4000)->Iterations(10'000)->MeasureProcessCPUTime();
BENCHMARK(MeasureSeparateClients)
    ->ArgsProduct({{1, 4, 32, 256}, {0, 1}})
    ->Iterations(4)
    ->UseRealTime();
BENCHMARK(MeasureScans)->ArgsProduct({{24, 4000}, {0, 1}})->Iterations(10)->MeasureProcessCPUTime();

}  // namespace
}  // namespace nyala

BENCHMARK_MAIN();
