// An open scan, as the users of the core see it.
#pragma once

#include <optional>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"
#include "nyala/types.h"

namespace nyala::client {

// Used and released on the loop. Releasing it stops the scan. See Scanner for the results.
class ScanStream {
 public:
  using ReadCallback = absl::AnyInvocable<void(absl::StatusOr<std::optional<ColumnBatch>>)>;

  virtual ~ScanStream() = default;

  virtual Timestamp GetTimestamp() const = 0;
  virtual const std::vector<Column>& GetColumns() const = 0;

  // One read at a time, and none after the core has been destroyed.
  virtual void ReadBatch(ReadCallback on_done) = 0;
};

}  // namespace nyala::client
