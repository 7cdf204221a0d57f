// One call to Write(): its rows, and what has become of them.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "absl/functional/any_invocable.h"
#include "client/rows/row_encoder.h"
#include "nyala/row_batch.h"

namespace nyala::client {

class TableHandle;

// Constructed on any thread, and then used on the loop. It refers to nothing in the core, so a
// WriteResult may keep it after the client has closed.
class WriteOperation {
 public:
  // Keeps no buffer that `rows` has borrowed.
  WriteOperation(const TableHandle& table, Operation operation, RowBatch rows);

  const std::shared_ptr<const TableHandle>& table_handle() const { return table_handle_; }
  TableId table_id() const { return table_id_; }
  size_t row_count() const { return row_count_; }
  size_t byte_count() const { return byte_count_; }  // When first encoded.

  // A finished operation has released its rows, and none of them is sent in a new batch.
  bool is_finished() const { return result_.has_value(); }
  const WriteResult& result() const { return *result_; }

  const std::shared_ptr<const EncodedRows>& encoded_rows() const { return encoded_rows_; }

  // Encodes the rows again if `table` has another schema. After a recovery of the masters, that may
  // be an earlier one.
  void UpdateEncoding(const TableDescriptionRef& table);

  // Makes the current encoding, whose status is ok, the one by which the rows are routed.
  void BindRows();
  // A later encoding has the same keys, but may lack rows.
  const EncodedRows& bound_rows() const { return *bound_rows_; }

  bool was_encoded_again() const { return was_encoded_again_; }

  // Fails if the rows must not be sent with the schema version of `table`.
  absl::Status CheckPreconditions(const TableDescription& table) const;

  // Every row gets exactly one of these.
  void RecordApplied(size_t row_count, Timestamp timestamp);
  void RecordRejected(size_t row_index, RowError::Code code, const std::string& problem);
  void RecordInvalid(size_t row_index);                            // By the current encoding.
  void RecordFailed(size_t row_index, const absl::Status& cause);  // A cause outside the row.
  void RecordUnknown(size_t row_count, const absl::Status& cause);

  bool has_unresolved_rows() const { return resolved_row_count_ < row_count_; }
  size_t unresolved_row_count() const { return row_count_ - resolved_row_count_; }
  bool may_have_applied_rows() const { return has_applied_rows_ || !unknown_cause_.ok(); }

  // Finishes with what was recorded. `timestamp` is the result's if no batch has supplied one.
  void Finish(Timestamp timestamp);
  void FinishWithError(WriteOutcome outcome, absl::Status status);

  // The result so far, for an unfinished operation.
  WriteResult MakeUnknownResult(absl::Status status) const;

  // Optional. Runs at most once, before the result, when all unresolved rows wait for tablets
  // without a leader. Gets their share of byte_count().
  absl::AnyInvocable<void(uint64_t)> on_stalled;

  std::vector<std::string> deletable_columns;  // As in WriterOptions.

  // TableWriter and WriteTracker maintain these.
  uint64_t order = 0;  // Rises with each operation that a core starts; 0 before that.
  Duration timeout{};  // Of the call that has started it.
  bool is_schema_checked = false;
  absl::InlinedVector<TabletId, 2> tablet_ids;  // Each tablet to which rows were routed.
  absl::InlinedVector<uint64_t, 1> waiter_ids;

 private:
  // Later encodings start from the current one, whose status is ok.
  void ReleaseCallerRows();
  void SetResult(WriteResult result);

  const std::shared_ptr<const TableHandle> table_handle_;
  const TableId table_id_;
  const Operation operation_;
  std::optional<RowBatch> rows_;
  const size_t row_count_;
  std::shared_ptr<const EncodedRows> encoded_rows_;
  const size_t byte_count_;
  std::shared_ptr<const EncodedRows> bound_rows_;

  bool has_caller_rows_ = true;
  bool was_encoded_again_ = false;
  size_t resolved_row_count_ = 0;
  bool has_applied_rows_ = false;
  Timestamp timestamp_ = 0;
  std::vector<RowError> row_errors_;
  size_t failed_row_count_ = 0;
  absl::Status failure_cause_;
  absl::Status unknown_cause_;
  std::optional<WriteResult> result_;
};

using WriteOperationRef = std::shared_ptr<WriteOperation>;

}  // namespace nyala::client
