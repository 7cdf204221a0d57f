// Follows the changes of one table. See docs/change-streams.md.
#pragma once

#include <memory>
#include <utility>

#include "absl/status/statusor.h"
#include "nyala/changes.h"
#include "nyala/future.h"

namespace nyala {

namespace client {
struct ChangeStreamState;
}  // namespace client

// Reads ahead from all servers in parallel, up to a bounded number of bytes. Copies share the
// stream, and destroying the last one stops it. Only one read may be in progress at a time.
class ChangeStream {
 public:
  explicit ChangeStream(std::shared_ptr<client::ChangeStreamState> state)
      : state_(std::move(state)) {}

  // The position before the first batch.
  const ChangeCursor& GetStartCursor() const;

  // Gives a batch once there are rows, a new version of the table, or a higher resolved timestamp.
  // After Unavailable, which follows `timeout`, the stream continues. Other errors are final:
  // OutOfRange if the history has expired, FailedPrecondition after a forced recovery, and NotFound
  // if the table was dropped.
  Future<absl::StatusOr<ChangeBatch>> ReadBatchAsync(Duration timeout = kDefaultTimeout) const;
  absl::StatusOr<ChangeBatch> ReadBatch(Duration timeout = kDefaultTimeout) const {
    return ReadBatchAsync(timeout).Get();
  }

 private:
  std::shared_ptr<client::ChangeStreamState> state_;
};

}  // namespace nyala
