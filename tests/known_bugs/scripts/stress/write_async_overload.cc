// Usage: PROGRAM MASTERS table|writer ROWS_PER_SECOND SECONDS
// Offers upserts at a fixed rate, then writes one row, and prints the outcomes as JSON.
#include <nyala/client.h>
#include <sys/resource.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <thread>

using Clock = std::chrono::steady_clock;
using std::chrono::seconds;

constexpr int kBatchRowCount = 2000;
constexpr seconds kTimeout{5};
constexpr seconds kMaxWaitDuration{30};

int main(int /*argc*/, char** argv) {
  absl::StatusOr<nyala::Client> client = nyala::Client::Connect(argv[1]);
  if (!client.ok()) return 2;
  absl::StatusOr<nyala::Table> table = client->OpenTable("rows");
  if (!table.ok()) return 2;
  const bool uses_writer = std::string(argv[2]) == "writer";
  const std::chrono::duration<double> interval(kBatchRowCount / std::stod(argv[3]));
  nyala::Writer writer(*table);

  std::atomic<long> applied_count = 0, unknown_count = 0, refused_count = 0;
  long started_count = 0;
  const Clock::time_point start_time = Clock::now();
  for (int64_t key = 0; Clock::now() < start_time + seconds(std::stoi(argv[4])); ++started_count) {
    std::this_thread::sleep_until(start_time + started_count * interval);
    nyala::RowBatchBuilder rows({"key", "value"});
    for (int index = 0; index < kBatchRowCount; ++index, ++key) rows.AddRow({key, key * 3});
    nyala::Future<nyala::WriteResult> future =
        uses_writer ? writer.WriteAsync(nyala::Operation::kUpsert, rows.Finish(), kTimeout)
                    : table->WriteAsync(nyala::Operation::kUpsert, rows.Finish(), kTimeout);
    future.OnReady([&](const nyala::WriteResult& result) {
      ++(result.status.ok()                                ? applied_count
         : result.outcome == nyala::WriteOutcome::kUnknown ? unknown_count
                                                           : refused_count);
    });
  }

  const Clock::time_point end_time = Clock::now();
  nyala::RowBatchBuilder row({"key", "value"});
  row.AddRow({int64_t{-1}, int64_t{0}});
  const bool has_last_write_result =
      table->WriteAsync(nyala::Operation::kUpsert, row.Finish(), kTimeout)
          .WaitFor(kMaxWaitDuration);
  const double last_write_seconds = std::chrono::duration<double>(Clock::now() - end_time).count();
  rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  std::printf(
      "{\"started_count\": %ld, \"applied_count\": %ld, \"unknown_count\": %ld, \"refused_count\": "
      "%ld, "
      "\"has_last_write_result\": %d, \"last_write_seconds\": %.2f, \"peak_client_mib\": %ld}\n",
      started_count, applied_count.load(), unknown_count.load(), refused_count.load(),
      has_last_write_result, last_write_seconds, usage.ru_maxrss / 1024);
  std::fflush(stdout);
  std::_Exit(0);  // The client's destructor would wait for its event loop.
}
