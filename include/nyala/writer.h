// Pipelined writes with back pressure.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "nyala/table.h"

namespace nyala {

namespace client {
class WriteOperation;
}  // namespace client

struct WriterOptions {
  uint64_t max_pending_bytes = 64 * kMiB;  // Of the encoded rows that have no result yet.
  // The pending bytes are also limited to those that were completed within this time, or within an
  // eighth of the writes' timeout if that is shorter, plus 1 MiB unless writes take twice as long.
  // So an overloaded cluster blocks the caller instead of making writes time out.
  Duration target_latency = std::chrono::seconds(2);
  // A write that waits only for unavailable tablets is exempt from that second limit, so that
  // writes to other tablets continue. It keeps all of its rows in memory, up to this many bytes in
  // all.
  uint64_t max_stalled_bytes = 512 * kMiB;
  // If not empty, a delete is applied only while its tablet has no other columns than these, and
  // otherwise fails with FailedPrecondition. So it cannot erase a concurrently added column.
  std::vector<std::string> deletable_columns;
};

// Thread-safe. Keeps the order per key, like Table::WriteAsync(). Destroying a writer does not wait
// for its writes.
class Writer {
 public:
  explicit Writer(Table table, WriterOptions options = {});

  // First blocks until the pending bytes are below both limits, so it must not be called inside a
  // callback. `timeout` starts after that.
  Future<WriteResult> WriteAsync(Operation operation, RowBatch rows,
                                 Duration timeout = kDefaultTimeout);
  Future<WriteResult> WriteAsync(RowOperation operation, Duration timeout = kDefaultTimeout);
  Future<WriteResult> WriteAtomicallyAsync(std::vector<RowOperation> operations,
                                           Duration timeout = kDefaultTimeout);

  // The two steps of WriteAsync(), for a caller that must not block without a limit. The second
  // gives nullopt if there is no capacity within `capacity_timeout`, and may then be repeated.
  using PreparedWrite = std::shared_ptr<client::WriteOperation>;
  PreparedWrite PrepareWrite(Operation operation, RowBatch rows) const;
  PreparedWrite PrepareWrite(RowOperation operation) const;
  PreparedWrite PrepareAtomicWrite(std::vector<RowOperation> operations) const;
  std::optional<Future<WriteResult>> TryWriteAsync(const PreparedWrite& write, Duration timeout,
                                                   Duration capacity_timeout);

  // Returns whether WriteAsync() would not block. Blocks for at most `timeout`.
  bool WaitForCapacity(Duration timeout) const;

  // Ready when every earlier write has its result. Gives the status of the first write since the
  // previous flush whose outcome was not kApplied.
  Future<absl::Status> FlushAsync();
  absl::Status Flush() { return FlushAsync().Get(); }

 private:
  struct State;

  Future<WriteResult> StartWrite(const PreparedWrite& write, Duration timeout);

  Table table_;
  std::shared_ptr<State> state_;
};

}  // namespace nyala
