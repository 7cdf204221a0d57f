#include "nyala/table.h"

#include "base/check.h"
#include "client/api/client_host.h"

namespace nyala {

using client::ClientCore;

TableDescriptionRef Table::GetDescription() const { return handle_->GetDescription(); }

Future<absl::StatusOr<TableDescriptionRef>> Table::RefreshAsync(Duration timeout) const {
  return host_->StartOperation<absl::StatusOr<TableDescriptionRef>>(
      [handle = handle_, timeout](ClientCore& core, auto promise) {
        core.RefreshTable(*handle, timeout, std::move(promise));
      });
}

Future<WriteResult> Table::WriteAsync(Operation operation, RowBatch rows, Duration timeout) const {
  return host_->StartBoundedWrite(client::PrepareWrite(*handle_, operation, std::move(rows)),
                                  timeout);
}

WriteResult Table::Write(Operation operation, RowBatch rows, Duration timeout) const {
  return host_->StartWrite(client::PrepareWrite(*handle_, operation, std::move(rows)), timeout)
      .Get();
}

Future<WriteResult> Table::RetryWriteAsync(const WriteResult& unknown, Duration timeout) const {
  if (unknown.operation) return host_->StartWrite(unknown.operation, timeout);
  client::Promise<WriteResult> promise;
  Future<WriteResult> future = promise.GetFuture();
  promise(unknown);
  return future;
}

Future<absl::StatusOr<GetResult>> Table::GetManyAsync(const std::vector<PrimaryKey>& keys,
                                                      Duration timeout) const {
  return host_->StartRead(handle_, keys, timeout);
}

absl::StatusOr<std::optional<Row>> Table::GetRow(PrimaryKey key, Duration timeout) const {
  std::vector<PrimaryKey> keys;
  keys.push_back(std::move(key));
  NYALA_ASSIGN_OR_RETURN(GetResult result, GetMany(keys, timeout));
  return std::move(result.rows.front());
}

Future<absl::StatusOr<Scanner>> Table::OpenScanAsync(ScanOptions options) const {
  if (!options.value_schema) options.value_schema = GetDescription()->schema;
  return host_->StartOperation<absl::StatusOr<Scanner>>(
      [host = host_, handle = handle_, options = std::move(options)](ClientCore& core,
                                                                     auto promise) mutable {
        core.OpenScan(*handle, std::move(options),
                      WrapScanner(std::move(host), std::move(promise)));
      });
}

Future<absl::StatusOr<ScanTokens>> Table::CreateScanTokensAsync(ScanOptions options) const {
  if (!options.value_schema) options.value_schema = GetDescription()->schema;
  return host_->StartOperation<absl::StatusOr<ScanTokens>>(
      [handle = handle_, options = std::move(options)](ClientCore& core, auto promise) {
        core.CreateScanTokens(*handle, options, std::move(promise));
      });
}

Future<absl::Status> Table::AlterAsync(TableAlteration alteration, Duration timeout) const {
  return host_->StartOperation<absl::Status>([handle = handle_, alteration = std::move(alteration),
                                              timeout](ClientCore& core, auto promise) {
    core.AlterTable(*handle, alteration, timeout, std::move(promise));
  });
}

Future<absl::StatusOr<std::vector<TabletLocation>>> Table::ListTabletsAsync(
    Duration timeout) const {
  return host_->StartOperation<absl::StatusOr<std::vector<TabletLocation>>>(
      [handle = handle_, timeout](ClientCore& core, auto promise) {
        core.ListTablets(*handle, timeout, std::move(promise));
      });
}

Timestamp Scanner::GetTimestamp() const { return state_->stream->GetTimestamp(); }

const std::vector<Column>& Scanner::GetColumns() const { return state_->stream->GetColumns(); }

Future<Scanner::ReadResult> Scanner::ReadBatchAsync() const {
  return state_->host->StartBatchRead(state_->stream);
}

}  // namespace nyala
