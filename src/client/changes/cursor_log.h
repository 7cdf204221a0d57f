// The cursors of one change stream, which share their unchanged spans. A batch so costs time for
// its own tablets only.
#pragma once

#include <cstddef>
#include <memory>
#include <string_view>

#include "absl/status/statusor.h"
#include "proto/tserver_changes.pb.h"

namespace nyala::client {

class CursorLog;
using CursorLogRef = std::shared_ptr<const CursorLog>;

// Immutable and thread-safe.
class CursorLog {
 public:
  // `update` has all fields of a cursor. Its spans replace those of `previous`, which may be null,
  // that have the same partition and start key.
  static CursorLogRef AppendUpdate(CursorLogRef previous, proto::ChangeCursor update);

  CursorLog(CursorLogRef previous, proto::ChangeCursor update);

  const proto::ChangeCursor& last_update() const { return update_; }

  // The spans are ordered by partition and start key.
  proto::ChangeCursor MergeUpdates() const;

 private:
  const CursorLogRef previous_;
  const proto::ChangeCursor update_;
  const size_t depth_;
  const size_t base_span_count_;   // Of the oldest update.
  const size_t total_span_count_;  // Of all updates.
};

// The inverse of ChangeCursor::Encode().
absl::StatusOr<proto::ChangeCursor> DecodeChangeCursor(std::string_view bytes);

}  // namespace nyala::client
