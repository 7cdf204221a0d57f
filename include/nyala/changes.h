// The options and results of a change stream. See docs/change-streams.md.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "nyala/types.h"

namespace nyala {

namespace client {
class CursorLog;
}  // namespace client

struct ChangeStreamOptions {
  // The stream has the versions after it. Unset is the timestamp of a scan that begins now.
  std::optional<Timestamp> start_timestamp;
  // From ChangeCursor::Encode(). Unless it is empty, it replaces the start and the consumer.
  std::string cursor;
  // The streams with each index below the count have disjoint keys, and together all.
  uint32_t consumer_index = 0;
  uint32_t consumer_count = 1;
  // How often the resolved timestamp advances, which costs a quorum round of each idle tablet.
  // Unset is 200 ms, or 50 us per tablet if that is longer.
  std::optional<Duration> resolved_interval;
  Duration timeout = kDefaultTimeout;  // For opening the stream.
};

// The position of a stream after one batch. Immutable, thread-safe and cheap to copy.
class ChangeCursor {
 public:
  explicit ChangeCursor(std::shared_ptr<const client::CursorLog> log) : log_(std::move(log)) {}

  // Every version and every drop of a range up to it precedes this position.
  Timestamp GetResolvedTimestamp() const;

  // Opaque bytes, about 40 for each tablet with a version above the resolved timestamp.
  std::string Encode() const;

  const client::CursorLog& log() const { return *log_; }  // Internal.

 private:
  std::shared_ptr<const client::CursorLog> log_;
};

// Its parts take effect in the order of the members.
struct ChangeBatch {
  // Never an earlier version than that of the previous batch. A new one has a batch at once.
  TableDescriptionRef table;
  // All rows in these ranges are deleted, oldest drop first.
  std::vector<TableDescription::DroppedRange> dropped_ranges;
  // Those of `table`, then `_timestamp` and `_is_deleted`. Batches of one schema share the object.
  std::shared_ptr<const std::vector<Column>> columns;
  // Each key's versions are in the order of their timestamps. The value columns of a delete are
  // null, except a version column. It may have no rows.
  ColumnBatch rows;
  ChangeCursor cursor;
};

}  // namespace nyala
