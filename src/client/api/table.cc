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
  return WriteAsync(RowOperation{operation, std::move(rows)}, timeout);
}

WriteResult Table::Write(Operation operation, RowBatch rows, Duration timeout) const {
  return Write(RowOperation{operation, std::move(rows)}, timeout);
}

Future<WriteResult> Table::WriteAsync(RowOperation operation, Duration timeout) const {
  return host_->StartBoundedWrite(client::PrepareWrite(*handle_, std::move(operation)), timeout);
}

WriteResult Table::Write(RowOperation operation, Duration timeout) const {
  return host_->StartWrite(client::PrepareWrite(*handle_, std::move(operation)), timeout).Get();
}

Future<WriteResult> Table::WriteAtomicallyAsync(std::vector<RowOperation> operations,
                                                Duration timeout) const {
  return host_->StartBoundedWrite(client::PrepareAtomicWrite(*handle_, std::move(operations)),
                                  timeout);
}

WriteResult Table::WriteAtomically(std::vector<RowOperation> operations, Duration timeout) const {
  return host_->StartWrite(client::PrepareAtomicWrite(*handle_, std::move(operations)), timeout)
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

Future<absl::Status> Table::SplitTabletsAsync(std::vector<PrimaryKey> keys,
                                              Duration timeout) const {
  return host_->StartOperation<absl::Status>(
      [handle = handle_, keys = std::move(keys), timeout](ClientCore& core, auto promise) {
        core.SplitTablets(*handle, keys, timeout, std::move(promise));
      });
}

Future<absl::Status> Table::RecordTaskAttemptAsync(bool in_all_ranges, Duration timeout) const {
  return host_->StartOperation<absl::Status>(
      [handle = handle_, in_all_ranges, timeout](ClientCore& core, auto promise) {
        core.RecordTaskAttempt(*handle, in_all_ranges, timeout, std::move(promise));
      });
}

Future<absl::Status> Table::PurgeAsync(PurgeOptions options) const {
  return host_->StartOperation<absl::Status>(
      [handle = handle_, options](ClientCore& core, auto promise) {
        core.PurgeTable(*handle, options, std::move(promise));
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
  return state_->host->StartBatchRead<ReadResult>(state_->stream);
}

}  // namespace nyala
