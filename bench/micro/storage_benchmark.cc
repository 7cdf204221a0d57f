// Measures the storage engine of one server, without replication. Every rate is per CPU-second of
// the whole process, system time included. A run writes up to 2 GB under $TMPDIR.
#include <benchmark/benchmark.h>
#include <malloc.h>

#include "base/check.h"
#include "storage_server.h"

namespace nyala::bench {
namespace {

using benchmark::Counter;

constexpr uint64_t kIngestRowCount = 5'000'000;
constexpr uint64_t kScanRowCount = 2'000'000;
constexpr uint32_t kBatchRowCount = 100;

// The shipments' key space is as large as the number of writes, which then hit a quarter of it.
struct Fixture {
  Fixture(FreightTable table, size_t tablet_count, uint64_t row_count,
          const storage::StorageOptions& options)
      : rows(table, row_count / tablet_count), server(options, rows, tablet_count) {}

  FreightRows rows;
  StorageServer server;
};

storage::StorageOptions MakeOptions(uint64_t memtable_mebibytes) {
  storage::StorageOptions options;
  options.memtable_budget_bytes = memtable_mebibytes * kMiB;
  options.cache_bytes = 2 * kGiB;
  return options;
}

Counter MakeCostCounter(uint64_t row_count) {
  return {static_cast<double>(row_count), Counter::kIsIterationInvariantRate | Counter::kInvert};
}

void ReportLayout(benchmark::State& state, StorageServer& server, size_t tablet_count) {
  state.counters["segments_per_tablet"] =
      static_cast<double>(server.SumStatistics().segment_count) / static_cast<double>(tablet_count);
}

// Apply, flush and compaction. The arguments are the tablet count and the memtable budget in MiB.
void Ingest(benchmark::State& state, FreightTable table, bool merges_on_write) {
  storage::StorageOptions options = MakeOptions(state.range(1));
  if (!merges_on_write) options.min_prepared_row_count = UINT64_MAX;
  Fixture fixture(table, state.range(0), kIngestRowCount, options);
  StorageServer& server = fixture.server;
  for ([[maybe_unused]] const auto iteration : state) {
    server.WriteRows(kIngestRowCount, kBatchRowCount);
    server.FlushAndCompact();
  }
  const auto flushed_bytes = static_cast<double>(server.GetMetric("storage_flush_bytes_total"));
  const auto compacted_bytes =
      static_cast<double>(server.GetMetric("storage_compaction_bytes_total"));
  state.counters["cpu_per_row"] = MakeCostCounter(kIngestRowCount);
  state.counters["write_amplification"] = 1 + compacted_bytes / flushed_bytes;
  state.counters["bytes_per_row"] =
      static_cast<double>(server.SumStatistics().stored_bytes) / kIngestRowCount;
  ReportLayout(state, server, state.range(0));
}

enum class Residence {
  kMemtable,
  kMemtableUnderWrites,  // 1% more rows arrive before each scan.
  kCachedSegments,
  kSegmentsUnderWrites,
  kCachedMarks,       // The pages are only in the kernel's page cache.
  kUncachedSegments,  // The first scan after a restart.
};

// The rate counts the rows that exist at the scan's timestamp, matching or not. The argument is the
// tablet count.
void Scan(benchmark::State& state, FreightTable table, Residence residence, bool is_full) {
  const bool is_flushed = residence >= Residence::kCachedSegments;
  // The smaller budget leaves about six overlapping segments in each tablet.
  storage::StorageOptions options = MakeOptions(is_flushed ? 200 : 4096);
  if (!is_flushed) options.max_memtable_bytes = options.memtable_budget_bytes;
  if (residence == Residence::kCachedMarks) options.cache_bytes = 32 * kMiB;
  Fixture fixture(table, state.range(0), kScanRowCount, options);
  StorageServer& server = fixture.server;
  server.WriteRows(kScanRowCount,
                   std::min<uint64_t>(kBatchRowCount, kScanRowCount / state.range(0) / 50));
  if (is_flushed) server.FlushAndCompact();
  const schema::ScanSpec spec =
      is_full ? fixture.rows.MakeFullScan() : fixture.rows.MakeSelectiveScan();
  uint64_t row_count = 0;
  for (const storage::TabletView& view : server.CreateScanViews()) {
    row_count += ScanAllPages(view, {});
    ScanAllPages(view, spec);
  }

  for ([[maybe_unused]] const auto iteration : state) {
    state.PauseTiming();
    if (residence == Residence::kUncachedSegments) server.ReopenStores();
    if (residence == Residence::kMemtableUnderWrites ||
        residence == Residence::kSegmentsUnderWrites) {
      server.WriteRows(kScanRowCount / 100, 5);
    }
    const std::vector<storage::TabletView> views = server.CreateScanViews();
    state.ResumeTiming();
    uint64_t matched_count = 0;
    for (const storage::TabletView& view : views) matched_count += ScanAllPages(view, spec);
    NYALA_CHECK(is_full ? matched_count == row_count : matched_count > row_count / 11,
                matched_count, " of ", row_count, " rows matched");
  }
  state.counters["rows"] =
      Counter(static_cast<double>(row_count), Counter::kIsIterationInvariantRate);
  ReportLayout(state, server, state.range(0));
}

// Single-key lookups of flushed shipments, with the skew of the writes. The argument is the cache
// size in MiB.
void LookUp(benchmark::State& state) {
  constexpr size_t kTabletCount = 24;
  storage::StorageOptions options = MakeOptions(200);
  options.cache_bytes = state.range(0) * kMiB;
  Fixture fixture(FreightTable::kShipments, kTabletCount, kScanRowCount, options);
  fixture.server.WriteRows(kScanRowCount, kBatchRowCount);
  fixture.server.FlushAndCompact();
  const std::vector<storage::TabletView> views = fixture.server.CreateLookupViews();
  size_t lookup_count = 0;
  for ([[maybe_unused]] const auto iteration : state) {
    const std::string key(fixture.rows.GenerateKey(0));
    benchmark::DoNotOptimize(views[lookup_count++ % kTabletCount].LookUpRows({&key, 1}).value());
  }
}

void RegisterBenchmarks(const std::string& table_name, FreightTable table) {
  const auto add = [&](const std::string& name, auto... arguments) {
    return benchmark::RegisterBenchmark((name + "/" + table_name).c_str(), arguments...)
        ->MeasureProcessCPUTime()
        ->Unit(benchmark::kMillisecond);
  };
  for (const bool merges_on_write : {false, true}) {
    add(merges_on_write ? "Ingest" : "IngestWithoutMergeOnWrite", Ingest, table, merges_on_write)
        ->Args({24, 1024})
        ->Args({24, 128})
        ->Args({2000, 1024})
        ->Args({2000, 128})
        ->Args({8, 8})  // The ratio of tablet size to flush size of a server with 400 GB.

        ->Iterations(1);
  }
  const std::pair<std::string, Residence> residences[] = {
      {"Memtable", Residence::kMemtable},
      {"MemtableUnderWrites", Residence::kMemtableUnderWrites},
      {"Cached", Residence::kCachedSegments},
      {"CachedUnderWrites", Residence::kSegmentsUnderWrites},
      {"CachedMarks", Residence::kCachedMarks},
      {"Uncached", Residence::kUncachedSegments}};
  for (const auto& [name, residence] : residences) {
    add("SelectiveScan" + name, Scan, table, residence, false)
        ->Arg(24)
        ->Arg(667)
        ->Iterations(residence == Residence::kCachedSegments ? 200 : 10);
    if (!name.ends_with("UnderWrites"))
      add("FullScan" + name, Scan, table, residence, true)->Arg(24)->Iterations(5);
  }
}

}  // namespace
}  // namespace nyala::bench

int main(int argument_count, char** arguments) {
  using nyala::bench::FreightTable;
  // As in nyalad, freed buffers are reused instead of being returned to the kernel.
  mallopt(M_MMAP_THRESHOLD, 32 * nyala::kMiB);
  mallopt(M_TRIM_THRESHOLD, 64 * nyala::kMiB);
  benchmark::Initialize(&argument_count, arguments);
  if (benchmark::ReportUnrecognizedArguments(argument_count, arguments)) return 1;
  nyala::bench::RegisterBenchmarks("sensor_events", FreightTable::kSensorEvents);
  nyala::bench::RegisterBenchmarks("shipments", FreightTable::kShipments);
  benchmark::RegisterBenchmark("LookUp", nyala::bench::LookUp)
      ->Arg(1024)
      ->Arg(32)
      ->Arg(0)
      ->Iterations(200'000)
      ->Unit(benchmark::kMicrosecond);
  benchmark::RunSpecifiedBenchmarks();
}
