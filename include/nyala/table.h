// Reads and writes one table.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "absl/status/statusor.h"
#include "nyala/change_stream.h"
#include "nyala/future.h"
#include "nyala/row_batch.h"
#include "nyala/scanner.h"
#include "nyala/types.h"

namespace nyala {

namespace client {
class ClientHost;
class TableHandle;
}  // namespace client

// Thread-safe and cheap to copy. It follows its table through alterations and renames, and gives
// NotFound once the table is dropped.
class Table {
 public:
  Table(std::shared_ptr<client::ClientHost> host, std::shared_ptr<client::TableHandle> handle)
      : host_(std::move(host)), handle_(std::move(handle)) {}

  // The latest description that this client has seen, without a request.
  TableDescriptionRef GetDescription() const;

  // Asks the leader master for the current one.
  Future<absl::StatusOr<TableDescriptionRef>> RefreshAsync(
      Duration timeout = kDefaultTimeout) const;

  // Encodes `rows` on the calling thread. Each row is atomic and applied at most once. The writes
  // of one client apply to each key in the order of the calls and of the rows. WriteAsync() never
  // blocks, so it refuses a write beyond ClientOptions::max_async_write_bytes.
  Future<WriteResult> WriteAsync(Operation operation, RowBatch rows,
                                 Duration timeout = kDefaultTimeout) const;
  WriteResult Write(Operation operation, RowBatch rows, Duration timeout = kDefaultTimeout) const;

  // The same, with expected values. A row that does not meet them gets kConditionFailed.
  Future<WriteResult> WriteAsync(RowOperation operation, Duration timeout = kDefaultTimeout) const;
  WriteResult Write(RowOperation operation, Duration timeout = kDefaultTimeout) const;

  // Applies all rows of `operations`, in order and at one timestamp, or none. They must be equal in
  // the table's atomic key columns. If one is rejected, the others get kNotWritten.
  Future<WriteResult> WriteAtomicallyAsync(std::vector<RowOperation> operations,
                                           Duration timeout = kDefaultTimeout) const;
  WriteResult WriteAtomically(std::vector<RowOperation> operations,
                              Duration timeout = kDefaultTimeout) const;

  // Waits again for a write of this client whose outcome was kUnknown, and which has been resent
  // under its original identity since then.
  Future<WriteResult> RetryWriteAsync(const WriteResult& unknown,
                                      Duration timeout = kDefaultTimeout) const;
  WriteResult RetryWrite(const WriteResult& unknown, Duration timeout = kDefaultTimeout) const {
    return RetryWriteAsync(unknown, timeout).Get();
  }

  // Each row is read linearizably; the rows are not one snapshot.
  Future<absl::StatusOr<GetResult>> GetManyAsync(const std::vector<PrimaryKey>& keys,
                                                 Duration timeout = kDefaultTimeout) const;
  absl::StatusOr<GetResult> GetMany(const std::vector<PrimaryKey>& keys,
                                    Duration timeout = kDefaultTimeout) const {
    return GetManyAsync(keys, timeout).Get();
  }
  absl::StatusOr<std::optional<Row>> GetRow(PrimaryKey key,
                                            Duration timeout = kDefaultTimeout) const;

  Future<absl::StatusOr<Scanner>> OpenScanAsync(ScanOptions options = {}) const;
  absl::StatusOr<Scanner> OpenScan(ScanOptions options = {}) const {
    return OpenScanAsync(std::move(options)).Get();
  }

  // Fixes the snapshot without reading rows. The limit and the order apply to each token by itself.
  Future<absl::StatusOr<ScanTokens>> CreateScanTokensAsync(ScanOptions options = {}) const;
  absl::StatusOr<ScanTokens> CreateScanTokens(ScanOptions options = {}) const {
    return CreateScanTokensAsync(std::move(options)).Get();
  }

  // Follows every version that a snapshot can see after a timestamp or a cursor.
  Future<absl::StatusOr<ChangeStream>> StreamChangesAsync(ChangeStreamOptions options = {}) const;
  absl::StatusOr<ChangeStream> StreamChanges(ChangeStreamOptions options = {}) const {
    return StreamChangesAsync(std::move(options)).Get();
  }

  Future<absl::Status> AlterAsync(TableAlteration alteration,
                                  Duration timeout = kDefaultTimeout) const;
  absl::Status Alter(TableAlteration alteration, Duration timeout = kDefaultTimeout) const {
    return AlterAsync(std::move(alteration), timeout).Get();
  }

  // Splits the tablet that has each of `keys`, so that the key is the first of a tablet. No row
  // need have the key. Idempotent, and a split that has begun continues after a timeout. If the
  // table has atomic key columns, only those count, and a key may end after them.
  Future<absl::Status> SplitTabletsAsync(std::vector<PrimaryKey> keys,
                                         Duration timeout = kDefaultTimeout) const;
  absl::Status SplitTablet(PrimaryKey key, Duration timeout = kDefaultTimeout) const {
    return SplitTabletsAsync({std::move(key)}, timeout).Get();
  }

  // For connectors. Sends a write without rows to the first tablet of the last range, or of all
  // ranges, which stores the client's task attempt there. Fails if a tablet has a superseding one.
  // The progress of a Flink sink also goes to the 15 ranges before the last, if they answer in 1 s.
  Future<absl::Status> RecordTaskAttemptAsync(bool in_all_ranges,
                                              Duration timeout = kDefaultTimeout) const;

  // Succeeds once no tablet server has a value that was deleted or overwritten before this call.
  // Earlier snapshots expire. Gives FailedPrecondition, which names them, if a server does not
  // answer or keeps quarantined data. See docs/purge.md.
  Future<absl::Status> PurgeAsync(PurgeOptions options = {}) const;
  absl::Status Purge(PurgeOptions options = {}) const { return PurgeAsync(options).Get(); }

  // Asks the leader master for every tablet, in the order of partition keys and then of primary
  // keys, and caches the locations.
  Future<absl::StatusOr<std::vector<TabletLocation>>> ListTabletsAsync(
      Duration timeout = kDefaultTimeout) const;
  absl::StatusOr<std::vector<TabletLocation>> ListTablets(
      Duration timeout = kDefaultTimeout) const {
    return ListTabletsAsync(timeout).Get();
  }

 private:
  friend class Writer;

  std::shared_ptr<client::ClientHost> host_;
  std::shared_ptr<client::TableHandle> handle_;
};

}  // namespace nyala
