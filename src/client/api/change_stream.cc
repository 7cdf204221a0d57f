#include "nyala/change_stream.h"

#include <utility>

#include "client/api/client_host.h"
#include "nyala/table.h"

namespace nyala {
namespace client {

struct ChangeStreamState {
  ChangeStreamState(std::shared_ptr<ClientHost> host, std::shared_ptr<ChangeSource> source)
      : host(std::move(host)), source(std::move(source)) {}
  ChangeStreamState(const ChangeStreamState&) = delete;
  ChangeStreamState& operator=(const ChangeStreamState&) = delete;
  ~ChangeStreamState() {
    host->RunOnCore([released = std::move(source)](ClientCore& /*core*/) {});
  }

  const std::shared_ptr<ClientHost> host;
  std::shared_ptr<ChangeSource> source;  // Its start cursor never changes.
};

}  // namespace client

Future<absl::StatusOr<ChangeStream>> Table::StreamChangesAsync(ChangeStreamOptions options) const {
  return host_->StartOperation<absl::StatusOr<ChangeStream>>(
      [host = host_, handle = handle_, options = std::move(options)](client::ClientCore& core,
                                                                     auto promise) mutable {
        core.OpenChangeStream(
            *handle, std::move(options),
            [host = std::move(host), promise = std::move(promise)](
                absl::StatusOr<std::shared_ptr<client::ChangeSource>> source) mutable {
              if (!source.ok()) return promise(source.status());
              promise(ChangeStream(std::make_shared<client::ChangeStreamState>(
                  std::move(host), *std::move(source))));
            });
      });
}

const ChangeCursor& ChangeStream::GetStartCursor() const {
  return state_->source->GetStartCursor();
}

Future<absl::StatusOr<ChangeBatch>> ChangeStream::ReadBatchAsync(Duration timeout) const {
  return state_->host->StartBatchRead<absl::StatusOr<ChangeBatch>>(state_->source, timeout);
}

}  // namespace nyala
