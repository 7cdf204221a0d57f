// One call to Write(): its rows, and what has become of them.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "absl/functional/any_invocable.h"
#include "client/rows/write_input.h"
#include "nyala/row_batch.h"

namespace nyala::proto {
class RowError;
}  // namespace nyala::proto

namespace nyala::client {

class TableHandle;

// Constructed on any thread, and then used on the loop. It refers to nothing in the core, so a
// WriteResult may keep it after the client has closed.
//
// An atomic write has a single row, its group, so nothing can divide it. Only its result has the
// indexes of the caller's rows.
class WriteOperation {
 public:
  // Keeps no buffer that `rows` has borrowed.
  WriteOperation(const TableHandle& table, RowOperation operation);
  WriteOperation(const TableHandle& table, Operation operation, RowBatch rows)
      : WriteOperation(table, RowOperation{operation, std::move(rows)}) {}
  WriteOperation(const TableHandle& table, std::vector<RowOperation> atomic_operations);

  const std::shared_ptr<const TableHandle>& table_handle() const { return table_handle_; }
  TableId table_id() const { return table_id_; }
  size_t row_count() const { return row_count_; }
  size_t byte_count() const { return byte_count_; }  // When first encoded.

  // A finished operation has released its rows, and none of them is sent in a new batch.
  bool is_finished() const { return result_.has_value(); }
  // False once every call for it has timed out, until it is retried.
  bool is_awaited() const { return !waiter_ids.empty(); }
  const WriteResult& result() const { return *result_; }

  const std::shared_ptr<const EncodedRows>& encoded_rows() const { return encoded_rows_; }

  // Encodes the rows again if `table` has another schema. After a recovery of the masters, that may
  // be an earlier one.
  void UpdateEncoding(const TableDescriptionRef& table);

  // Makes the current encoding, whose status is ok, the one by which the rows are routed.
  void BindRows();
  // A later encoding has the same keys, but may lack rows.
  const EncodedRows& bound_rows() const { return *bound_rows_; }

  // Of the primary key of a row that is valid in bound_rows(), or of its atomic key prefix.
  uint64_t HashKey(uint32_t row_index) const;

  bool was_encoded_again() const { return was_encoded_again_; }

  // Whether the rows must not be sent to a cluster below kRelease06FeatureLevel.
  bool HasConditionsOrGroup() const;

  // Fails if the rows must not be sent with the schema version of `table`.
  absl::Status CheckPreconditions(const TableDescription& table) const;

  // Every row gets exactly one of these.
  void RecordApplied(size_t row_count, Timestamp timestamp);
  void RecordRejected(size_t row_index, RowError::Code code, const std::string& problem);
  void RecordInvalid(size_t row_index);                            // By the current encoding.
  void RecordFailed(size_t row_index, const absl::Status& cause);  // A cause outside the row.
  void RecordUnknown(size_t row_count, const absl::Status& cause);
  // `error` is the tablet's, for a row of `sent_rows`, and is not DEFERRED.
  void RecordRowError(const EncodedRows& sent_rows, size_t row_index, const proto::RowError& error);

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

  std::vector<std::string> deletable_columns;                       // As in WriterOptions.
  void SetDeletableColumns(const std::vector<std::string>& names);  // If the write has a delete.

  // TableWriter, WriteThrottle and WriteTracker maintain these.
  uint64_t order = 0;  // Rises with each operation that a core starts; 0 before that.
  Duration timeout{};  // Of the call that has started it.
  bool is_schema_checked = false;
  bool is_throttled = false;  // Delayed or rejected, and so not routed.
  MonotonicTime routing_time;
  absl::InlinedVector<TabletId, 2> tablet_ids;  // Each tablet to which rows were routed.
  absl::InlinedVector<uint64_t, 1> waiter_ids;

 private:
  void CombineInputs(const TableDescriptionRef& table);
  // `index` is that of the caller's row with `key`. Returns false if the row is only ignored.
  bool AddRowError(const EncodedRows& sent_rows, size_t index, std::string_view key,
                   const proto::RowError& error);
  void RecordGroupErrors(const EncodedRows& sent_rows, std::string_view encoded_errors);
  // Gives this error to each row of the group that has none.
  void RejectGroup(RowError::Code code, const std::string& problem);
  void SetResult(WriteResult result);

  const std::shared_ptr<const TableHandle> table_handle_;
  const TableId table_id_;
  const bool is_atomic_ = false;
  absl::InlinedVector<WriteInput, 1> inputs_;
  size_t input_row_count_ = 0;
  size_t row_count_ = 0;
  std::shared_ptr<const EncodedRows> encoded_rows_;
  size_t byte_count_ = 0;
  std::shared_ptr<const EncodedRows> bound_rows_;

  bool was_encoded_again_ = false;
  size_t resolved_row_count_ = 0;
  bool has_applied_rows_ = false;
  Timestamp timestamp_ = 0;
  std::vector<RowError> row_errors_;
  std::vector<size_t> ignored_rows_;
  size_t failed_row_count_ = 0;
  absl::Status failure_cause_;
  absl::Status unknown_cause_;
  std::optional<WriteResult> result_;
};

using WriteOperationRef = std::shared_ptr<WriteOperation>;

}  // namespace nyala::client
