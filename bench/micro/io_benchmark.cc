// The write-ahead log and RPC on the real runtime. The log is created under $TMPDIR, and RPC uses
// mutual TLS if $NYALA_CERTS_DIR names a node certificate. CPU times cover all threads.
#include <benchmark/benchmark.h>

#include <cstdlib>
#include <filesystem>
#include <functional>
#include <thread>

#include "base/check.h"
#include "proto/common.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/posix/posix_runtime.h"
#include "wal/write_ahead_log.h"

namespace nyala {
namespace {

// A log in a temporary directory.
class LogDriver {
 public:
  explicit LogDriver(uint64_t max_prewrite_bytes, bool has_parity = true) {
    if (!has_parity) options_.parity_bytes = 0;
    options_.directory = std::filesystem::temp_directory_path() / "nyala-wal-XXXXXX";
    NYALA_CHECK(mkdtemp(options_.directory.data()) != nullptr);
    options_.max_prewrite_bytes = max_prewrite_bytes;
    ReopenLog();
  }
  ~LogDriver() { std::filesystem::remove_all(options_.directory); }

  // Returns the replayed bytes.
  size_t ReopenLog() {
    log_.reset();
    loop_ = *posix::PosixRuntime::Create({});
    size_t replayed_bytes = 0;
    const auto visit_record = [&](wal::RecordLocation location, std::string_view) {
      replayed_bytes += location.size;
      return absl::OkStatus();
    };
    log_ = *wal::WriteAheadLog::Open(loop_->GetRuntime(), options_, visit_record,
                                     [this] { on_synced_(); });
    return replayed_bytes;
  }

  // Syncs batches one after another while `should_continue` is true. Returns the time in Append().
  Duration WriteBatches(size_t record_bytes, int64_t batch_record_count, uint64_t retained_bytes,
                        const std::function<bool()>& should_continue) {
    const std::string record(record_bytes, 'x');
    Duration append_time{};
    on_synced_ = [&] {
      if (!should_continue()) return loop_->Stop();
      const MonotonicTime start_time = std::chrono::steady_clock::now();
      for (int64_t index = 0; index < batch_record_count; ++index) log_->Append({record});
      append_time += std::chrono::steady_clock::now() - start_time;
      log_->ReleaseBefore(log_->GetSyncedOffset() -
                          std::min(retained_bytes, log_->GetSyncedOffset()));
      log_->RequestSync();
    };
    loop_->GetRuntime().executor.Post(on_synced_);
    NYALA_CHECK(loop_->Run().status.ok());
    return append_time;
  }

 private:
  wal::LogOptions options_;
  std::unique_ptr<posix::PosixRuntime> loop_;
  std::unique_ptr<wal::WriteAheadLog> log_;
  std::function<void()> on_synced_;
};

void SyncBatches(benchmark::State& state) {
  const int64_t record_bytes = state.range(0);
  const int64_t record_count = state.range(1);
  LogDriver driver(state.range(2) * kKiB, state.range(4) != 0);
  const Duration append_time = driver.WriteBatches(
      record_bytes, record_count, state.range(3) * kMiB, [&] { return state.KeepRunning(); });
  state.SetBytesProcessed(state.iterations() * record_count * record_bytes);
  state.counters["append_ns"] = append_time / 1.0ns / state.iterations() / record_count;
}
BENCHMARK(SyncBatches)
    ->ArgNames({"bytes", "records", "prewrite_kib", "retained_mib", "parity"})
    ->ArgsProduct({{500}, {1, 32}, {0, 256}, {1024}, {0, 1}})
    ->ArgsProduct({{20, 500}, {2000}, {256}, {16, 1024}, {0, 1}})
    ->Iterations(1000)
    ->MeasureProcessCPUTime()
    ->UseRealTime();

void ReplayLog(benchmark::State& state) {
  constexpr int64_t kBatchBytes = 1 * kMiB;
  LogDriver driver(0);
  int batch_count = 0;
  driver.WriteBatches(state.range(0), kBatchBytes / state.range(0), 1 * kGiB,
                      [&] { return ++batch_count <= 256; });
  size_t replayed_bytes = 0;
  while (state.KeepRunning()) replayed_bytes += driver.ReopenLog();
  state.SetBytesProcessed(static_cast<int64_t>(replayed_bytes));
}
BENCHMARK(ReplayLog)->ArgName("bytes")->Arg(20)->Arg(500)->Iterations(5);

// Keeps a number of calls in flight between two loops. The request carries the attachment.
void CallServer(benchmark::State& state) {
  const char* certificate_directory = std::getenv("NYALA_CERTS_DIR");
  const posix::PosixRuntimeOptions options{
      .certificate_directory = certificate_directory != nullptr ? certificate_directory : ""};
  const auto server_loop = *posix::PosixRuntime::Create(options);
  const auto server = *rpc::RpcServer::Listen(server_loop->GetRuntime(), "127.0.0.1:0");
  server->RegisterMethod<proto::LogPosition>(
      proto::METHOD_WRITE,
      [](const proto::LogPosition& request, rpc::ServerCallPtr call) { call->Respond(request); });
  const rpc::CallOptions call_options{server->GetAddress()};
  const std::jthread server_thread([&] { server_loop->Run(); });

  const auto client_loop = *posix::PosixRuntime::Create(options);
  const auto client = rpc::RpcClient::Create(client_loop->GetRuntime(), {.silence_timeout = 10s});
  const SharedBuffer attachment(std::string(state.range(0), 'x'));
  bool is_running = true;
  std::function<void()> start_call = [&] {
    client->Call<proto::LogPosition>(call_options, proto::METHOD_WRITE, proto::LogPosition(),
                                     {attachment}, [&](const auto& reply) {
                                       NYALA_CHECK(reply.ok(), reply.status().ToString());
                                       is_running = is_running && state.KeepRunning();
                                       is_running ? start_call() : client_loop->Stop();
                                     });
  };
  for (int64_t index = 0; index < state.range(1); ++index) start_call();
  client_loop->Run();
  server_loop->Stop();
  state.SetBytesProcessed(state.iterations() * state.range(0));
}
BENCHMARK(CallServer)
    ->ArgNames({"bytes", "in_flight"})
    ->Args({512, 1})
    ->Args({512, 64})
    ->Args({100'000, 4})
    ->Args({4 * kMiB, 4})
    ->MeasureProcessCPUTime()
    ->UseRealTime();

}  // namespace
}  // namespace nyala

BENCHMARK_MAIN();
