#include "client/api/client_host.h"

#include <pthread.h>

#include <system_error>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "client/write/write_operation.h"

namespace nyala {

ClientLoop::ClientLoop(std::shared_ptr<posix::PosixRuntime> runtime)
    : runtime_(std::move(runtime)), thread_([runtime = runtime_] {
        pthread_setname_np(pthread_self(), "nyala-client");
        runtime->Run();
      }) {}

ClientLoop::~ClientLoop() {
  runtime().executor.Post([&runtime = *runtime_] { runtime.Stop(); });
  std::this_thread::get_id() == thread_.get_id() ? thread_.detach() : thread_.join();
}

absl::StatusOr<std::shared_ptr<ClientLoop>> StartTlsClientLoop(std::string certificate_directory) {
  NYALA_ASSIGN_OR_RETURN(
      std::unique_ptr<posix::PosixRuntime> runtime,
      posix::PosixRuntime::Create({.certificate_directory = std::move(certificate_directory),
                                   .discards_unsent_bytes = true}));
  try {
    return std::make_shared<ClientLoop>(std::move(runtime));
  } catch (const std::system_error& error) {
    return absl::ResourceExhaustedError(
        absl::StrCat("cannot start the client's thread: ", error.what()));
  }
}

std::shared_ptr<ClientLoop> StartClientLoop() { return StartTlsClientLoop("").value(); }

namespace client {

ClientHost::ClientHost(std::shared_ptr<ClientLoop> loop, CoreOptions options,
                       uint64_t max_async_write_bytes)
    : loop_(std::move(loop)), max_async_write_bytes_(max_async_write_bytes) {
  const Runtime& shared = loop_->runtime();
  const Runtime runtime{shared.clock,       shared.executor, shared.network,
                        shared.file_system, shared.random,   shared.process,
                        shared.logger,      slot_->metrics,  shared.scheduler};
  shared.executor.Post([slot = slot_, runtime, options = std::move(options)]() mutable {
    slot->core = std::make_unique<ClientCore>(runtime, std::move(options));
  });
}

void ClientHost::Close() {
  loop_->runtime().executor.Post([slot = slot_] {
    slot->core.reset();
    slot->batch_reads.clear();
  });
}

Future<absl::StatusOr<GetResult>> ClientHost::StartRead(std::shared_ptr<TableHandle> table,
                                                        std::vector<PrimaryKey> keys,
                                                        Duration timeout) {
  Promise<absl::StatusOr<GetResult>> promise;
  Future<absl::StatusOr<GetResult>> future = promise.GetFuture();
  loop_->RunOrPost([slot = slot_, table = std::move(table), keys = std::move(keys), timeout,
                    promise = std::move(promise)]() mutable {
    if (slot->core) slot->core->GetRows(*table, keys, timeout, std::move(promise));
  });
  return future;
}

Future<WriteResult> ClientHost::StartWrite(std::shared_ptr<WriteOperation> operation,
                                           Duration timeout, uint64_t reserved_bytes) {
  Promise<WriteResult> promise;
  Future<WriteResult> future = promise.GetFuture();
  loop_->runtime().executor.Post([slot = slot_, operation = std::move(operation), timeout,
                                  reserved_bytes, promise = std::move(promise)]() mutable {
    absl::Cleanup release_bytes = [&total = slot->async_write_bytes, reserved_bytes] {
      total -= reserved_bytes;
    };
    auto on_done = [promise = std::move(promise),
                    release_bytes = std::move(release_bytes)](WriteResult result) mutable {
      std::move(release_bytes).Invoke();
      promise(std::move(result));
    };
    if (slot->core) {
      slot->core->Write(std::move(operation), timeout, std::move(on_done));
    } else if (operation->order == 0) {
      on_done({WriteOutcome::kNotApplied, MakeClosedError()});
    }
  });
  return future;
}

Future<WriteResult> ClientHost::StartBoundedWrite(std::shared_ptr<WriteOperation> operation,
                                                  Duration timeout) {
  const uint64_t byte_count = operation->encoded_rows()->GetMemoryBytes() + kBytesPerWrite;
  uint64_t pending_bytes = slot_->async_write_bytes;
  while (pending_bytes < max_async_write_bytes_) {
    if (slot_->async_write_bytes.compare_exchange_weak(pending_bytes, pending_bytes + byte_count)) {
      return StartWrite(std::move(operation), timeout, byte_count);
    }
  }
  // On the loop, so that a callback which writes again does not recurse.
  Promise<WriteResult> promise;
  Future<WriteResult> future = promise.GetFuture();
  absl::Status status = absl::ResourceExhaustedError(
      absl::StrCat("the write is not applied: writes without a result hold ", pending_bytes,
                   " bytes, and max_async_write_bytes is ", max_async_write_bytes_,
                   "; wait for their results, or use a Writer"));
  loop_->runtime().executor.Post(
      [promise = std::move(promise), status = std::move(status)]() mutable {
        promise({WriteOutcome::kNotApplied, std::move(status)});
      });
  return future;
}

ScannerState::~ScannerState() {
  host->RunOnCore([released = std::move(stream)](ClientCore& /*core*/) {});
}

ResultCallback<std::shared_ptr<ScanStream>> WrapScanner(std::shared_ptr<ClientHost> host,
                                                        Promise<absl::StatusOr<Scanner>> promise) {
  return [host = std::move(host), promise = std::move(promise)](
             absl::StatusOr<std::shared_ptr<ScanStream>> stream) mutable {
    if (!stream.ok()) return promise(stream.status());
    promise(Scanner(std::make_shared<ScannerState>(std::move(host), *std::move(stream))));
  };
}

}  // namespace client
}  // namespace nyala
