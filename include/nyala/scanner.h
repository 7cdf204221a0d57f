// Reads one snapshot scan.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "absl/status/statusor.h"
#include "nyala/arrow.h"
#include "nyala/future.h"
#include "nyala/types.h"

namespace nyala {

namespace client {
struct ScannerState;
}  // namespace client

// Reads ahead from all servers in parallel, up to a bounded number of bytes. Copies share the scan,
// and destroying the last one stops it. Only one read may be in progress at a time.
class Scanner {
 public:
  using ReadResult = absl::StatusOr<std::optional<ColumnBatch>>;

  explicit Scanner(std::shared_ptr<client::ScannerState> state) : state_(std::move(state)) {}

  Timestamp GetTimestamp() const;
  const std::vector<Column>& GetColumns() const;

  // Gives a batch of at least one row, or no batch after the last. Errors are final: OutOfRange if
  // the snapshot is older than the table's history, FailedPrecondition if a range or a column that
  // it needs was dropped, NotFound if the table was, and Unavailable after the timeout.
  Future<ReadResult> ReadBatchAsync() const;
  ReadResult ReadBatch() const { return ReadBatchAsync().Get(); }

  // Fills `output` with a blocking stream of the remaining batches, which the caller releases.
  void ExportArrowStream(ArrowArrayStream* output) const;

 private:
  std::shared_ptr<client::ScannerState> state_;
};

}  // namespace nyala
