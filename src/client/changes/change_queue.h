// The batches that a change stream has received and its consumer has yet to read.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "client/changes/cursor_log.h"
#include "nyala/changes.h"

namespace nyala::client {

// Gives each batch the cursor that follows it.
class ChangeQueue {
 public:
  explicit ChangeQueue(proto::ChangeCursor start);

  // The fields of the cursor after the last batch. Its spans are incomplete.
  const proto::ChangeCursor& cursor_fields() const { return update_; }
  proto::ChangeCursor MergeCursor() const;

  // Precedes the methods below. Also adds the drops of `table` that the cursor has yet to pass.
  void AddDescription(TableDescriptionRef table);

  // The position holds from the next batch on.
  proto::ChangeCursor::Span& AddSpanPosition() { return *update_.add_spans(); }

  // Likewise.
  void AddReceivedVersion(const proto::ReceivedVersion& version);

  void AddRows(ColumnBatch rows);
  void AdvanceResolvedTimestamp(Timestamp timestamp);

  std::optional<ChangeBatch> TakeBatch();
  uint64_t byte_count() const { return byte_count_; }

 private:
  ChangeCursor FinishUpdate();

  TableDescriptionRef table_;
  std::shared_ptr<const std::vector<Column>> columns_;
  ColumnBatch no_rows_;
  CursorLogRef log_;
  proto::ChangeCursor update_;  // Follows `log_`.
  std::deque<ChangeBatch> batches_;
  uint64_t byte_count_ = 0;
};

}  // namespace nyala::client
