// Runs a ClientCore on a loop thread, for the public API.
#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <thread>
#include <type_traits>
#include <utility>

#include "client/client_core.h"
#include "nyala/client.h"
#include "runtime/posix/posix_runtime.h"

namespace nyala {

class ClientLoop {
 public:
  explicit ClientLoop(std::shared_ptr<posix::PosixRuntime> runtime);
  ClientLoop(const ClientLoop&) = delete;
  ClientLoop& operator=(const ClientLoop&) = delete;

  // Runs the tasks that were posted, and then ends the thread. May be called on that thread.
  ~ClientLoop();

  const Runtime& runtime() const { return runtime_->GetRuntime(); }

  // See PosixRuntime.
  void RunOrPost(Task task) { runtime_->RunOrPost(std::move(task)); }

 private:
  std::shared_ptr<posix::PosixRuntime> runtime_;
  std::thread thread_;
};

namespace client {

inline constexpr uint64_t kBytesPerWrite = 1 * kKiB;  // The bookkeeping of a write, however small.

inline absl::Status MakeClosedError() { return absl::CancelledError("the client was closed"); }

// A callback that sets a future. If it is destroyed instead, the client was closed.
template <typename T>
class Promise {
 public:
  Promise() = default;
  Promise(Promise&&) noexcept = default;
  Promise& operator=(Promise&&) = delete;
  ~Promise() {
    if (state_) state_->SetResult(MakeClosedResult());
  }

  Future<T> GetFuture() const { return Future<T>(state_); }
  void operator()(T result) { std::exchange(state_, nullptr)->SetResult(std::move(result)); }

 private:
  static T MakeClosedResult() {
    absl::Status status = MakeClosedError();
    if constexpr (std::is_same_v<T, WriteResult>) {
      return {WriteOutcome::kUnknown, std::move(status)};
    } else if constexpr (std::is_same_v<T, ClusterHealth>) {
      return {.problems = {std::string(status.message())}};
    } else {
      return status;
    }
  }

  using State = typename Future<T>::State;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// Thread-safe. Destroying it closes the core.
class ClientHost {
 public:
  ClientHost(std::shared_ptr<ClientLoop> loop, CoreOptions options, uint64_t max_async_write_bytes);
  ClientHost(const ClientHost&) = delete;
  ClientHost& operator=(const ClientHost&) = delete;
  ~ClientHost() { Close(); }

  void Close();

  // Runs `task(core)` on the loop. If the client is closed, only destroys `task` there.
  template <typename CoreTask>
  void RunOnCore(CoreTask task) {
    loop_->runtime().executor.Post([slot = slot_, task = std::move(task)]() mutable {
      if (slot->core) task(*slot->core);
    });
  }

  // Runs `start(core, promise)` on the loop.
  template <typename T, typename Start>
  Future<T> StartOperation(Start start) {
    Promise<T> promise;
    Future<T> future = promise.GetFuture();
    RunOnCore([start = std::move(start), promise = std::move(promise)](ClientCore& core) mutable {
      start(core, std::move(promise));
    });
    return future;
  }

  Future<absl::StatusOr<GetResult>> StartRead(std::shared_ptr<TableHandle> table,
                                              std::vector<PrimaryKey> keys, Duration timeout);

  // The result releases `reserved_bytes` of `max_async_write_bytes`.
  Future<WriteResult> StartWrite(std::shared_ptr<WriteOperation> operation, Duration timeout,
                                 uint64_t reserved_bytes = 0);

  // Refuses `operation` while the writes of this method hold `max_async_write_bytes`.
  Future<WriteResult> StartBoundedWrite(std::shared_ptr<WriteOperation> operation,
                                        Duration timeout);

  // Runs `stream->ReadBatch(arguments..., on_done)` on the loop.
  template <typename Result, typename Stream, typename... Arguments>
  Future<Result> StartBatchRead(std::shared_ptr<Stream> stream, Arguments... arguments) {
    return StartOperation<Result>([&reads = slot_->batch_reads, stream = std::move(stream),
                                   arguments...](ClientCore& /*core*/, auto promise) {
      const auto read = reads.insert(
          reads.end(), {stream, std::make_shared<Promise<Result>>(std::move(promise))});
      stream->ReadBatch(arguments..., [&reads, read](Result result) {
        (*std::static_pointer_cast<Promise<Result>>(read->promise))(std::move(result));
        reads.erase(read);
      });
    });
  }

  const Metrics& metrics() const { return slot_->metrics; }

 private:
  struct BatchRead {
    std::shared_ptr<void> stream;
    std::shared_ptr<void> promise;
  };

  struct CoreSlot {
    Metrics metrics;
    std::atomic<uint64_t> async_write_bytes = 0;
    // A stream can outlive the core, so it must not own a promise. Used on the loop only.
    std::list<BatchRead> batch_reads;
    std::unique_ptr<ClientCore> core;  // Used on the loop only.
  };

  std::shared_ptr<ClientLoop> loop_;
  const uint64_t max_async_write_bytes_;
  std::shared_ptr<CoreSlot> slot_ = std::make_shared<CoreSlot>();
};

struct ScannerState {
  ScannerState(std::shared_ptr<ClientHost> host, std::shared_ptr<ScanStream> stream)
      : host(std::move(host)), stream(std::move(stream)) {}
  ScannerState(const ScannerState&) = delete;
  ScannerState& operator=(const ScannerState&) = delete;
  ~ScannerState();

  const std::shared_ptr<ClientHost> host;
  std::shared_ptr<ScanStream> stream;  // Its timestamp and columns never change.
};

// Returns the core's callback for an operation that opens a scan.
ResultCallback<std::shared_ptr<ScanStream>> WrapScanner(std::shared_ptr<ClientHost> host,
                                                        Promise<absl::StatusOr<Scanner>> promise);

}  // namespace client
}  // namespace nyala
