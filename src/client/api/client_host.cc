#include "client/api/client_host.h"

#include <pthread.h>

#include <system_error>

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

ClientHost::ClientHost(std::shared_ptr<ClientLoop> loop, CoreOptions options)
    : loop_(std::move(loop)) {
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
                                           Duration timeout) {
  Promise<WriteResult> promise;
  Future<WriteResult> future = promise.GetFuture();
  loop_->runtime().executor.Post([slot = slot_, operation = std::move(operation), timeout,
                                  promise = std::move(promise)]() mutable {
    if (slot->core) {
      slot->core->Write(std::move(operation), timeout, std::move(promise));
    } else if (operation->order == 0) {
      promise({WriteOutcome::kNotApplied, MakeClosedError()});
    }
  });
  return future;
}

Future<Scanner::ReadResult> ClientHost::StartBatchRead(std::shared_ptr<ScanStream> stream) {
  return StartOperation<Scanner::ReadResult>(
      [&reads = slot_->batch_reads, stream = std::move(stream)](ClientCore& /*core*/,
                                                                auto promise) {
        const auto read = reads.insert(reads.end(), {stream, std::move(promise)});
        stream->ReadBatch([&reads, read](Scanner::ReadResult result) {
          read->promise(std::move(result));
          reads.erase(read);
        });
      });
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
