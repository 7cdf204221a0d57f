// The unsent rows of one tablet whose writes have timed out, so that no caller awaits them.
#pragma once

#include <cstdint>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/inlined_vector.h"
#include "client/write/write_dispatcher.h"

namespace nyala::client {

// Rows enter from the front of the tablet's queue and return to its front, and all rows of a key
// return together. So each row here precedes every queued row of its key. Rows of finished
// operations are discarded.
class WithdrawnRows {
 public:
  bool IsEmpty() const { return rows_by_key_hash_.empty(); }

  void AddRun(const RowRun& run);

  // Takes the rows that must be applied before those of `run`.
  RowRuns TakePredecessors(const RowRun& run);
  // Takes the rows that a caller awaits again, with the other rows of their keys. Visits all rows.
  RowRuns TakeAwaitedRows();
  // Takes keys until their rows have `byte_count` bytes.
  RowRuns TakeBytes(uint64_t byte_count);

 private:
  struct Row {
    WriteOperationRef operation;
    uint32_t row_index = 0;
  };
  // Ordered, so that a simulation is repeatable. A collision only adds an order between two keys.
  using RowMap = absl::btree_map<uint64_t, absl::InlinedVector<Row, 1>>;

  // Moves the unfinished rows of `entry` to `rows`, and returns the next entry.
  RowMap::iterator TakeKey(RowMap::iterator entry, std::vector<Row>& rows);
  static RowRuns GroupIntoRuns(std::vector<Row> rows);
  void DiscardFinishedRows();

  RowMap rows_by_key_hash_;
  size_t row_count_ = 0;
  size_t discard_row_count_ = 0;  // The `row_count_` at which DiscardFinishedRows() runs next.
};

}  // namespace nyala::client
