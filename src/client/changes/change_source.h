// An open change stream, as the users of the core see it.
#pragma once

#include <optional>
#include <string>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"
#include "nyala/changes.h"

namespace nyala::client {

// The failure of a stream whose cluster has lost changes that the stream has delivered.
absl::Status MakeLostHistoryError(const std::string& evidence);
// The `evidence` of such a failure. Unset for any other status.
std::optional<std::string> GetLostHistoryEvidence(const absl::Status& status);

// Used and released on the loop. Releasing it stops the stream. See ChangeStream for the results.
class ChangeSource {
 public:
  using ReadCallback = absl::AnyInvocable<void(absl::StatusOr<ChangeBatch>)>;

  virtual ~ChangeSource() = default;

  // The position before the first batch.
  virtual const ChangeCursor& GetStartCursor() const = 0;

  // One read at a time, and none after the core has been destroyed. `on_done` runs in a task of its
  // own, unless the source is released first.
  virtual void ReadBatch(Duration timeout, ReadCallback on_done) = 0;

  // Starts no read of a tablet whose versions up to `horizon` have been read. The resolved
  // timestamp so reaches `horizon`, with at most one more page of each tablet. Unset reads on.
  virtual void SetHorizon(std::optional<Timestamp> horizon) = 0;
};

}  // namespace nyala::client
