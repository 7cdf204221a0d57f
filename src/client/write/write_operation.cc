#include "client/write/write_operation.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "client/rows/encoded_row_source.h"
#include "client/rows/value_format.h"
#include "client/table_handle.h"

namespace nyala::client {

WriteOperation::WriteOperation(const TableHandle& table, Operation operation, RowBatch rows)
    : table_handle_(table.shared_from_this()),
      table_id_(table.id()),
      operation_(operation),
      rows_(std::move(rows)),
      row_count_(rows_->GetRowCount()),
      encoded_rows_(EncodedRows::Encode(table.GetDescription(), operation, rows_->source())),
      byte_count_(encoded_rows_->byte_count()) {
  if (!encoded_rows_->HasInvalidRows()) {
    ReleaseCallerRows();
  } else if (std::shared_ptr<const RowSource> copy = rows_->source().CopyBorrowedBuffers()) {
    rows_ = RowBatch(std::move(copy));
  }
}

void WriteOperation::BindRows() {
  ReleaseCallerRows();
  bound_rows_ = encoded_rows_;
}

void WriteOperation::ReleaseCallerRows() {
  if (!std::exchange(has_caller_rows_, false)) return;
  rows_ = RowBatch(std::make_shared<EncodedRowSource>(encoded_rows_, rows_->source()));
}

void WriteOperation::UpdateEncoding(const TableDescriptionRef& table) {
  if (encoded_rows_->table().schema->version() == table->schema->version()) return;
  encoded_rows_ = EncodedRows::Encode(table, operation_, rows_->source());
  was_encoded_again_ = true;
}

absl::Status WriteOperation::CheckPreconditions(const TableDescription& table) const {
  if (!deletable_columns.empty()) {
    for (const Column& column : table.schema->columns()) {
      if (std::ranges::find(deletable_columns, column.name) != deletable_columns.end()) continue;
      return absl::FailedPreconditionError(
          absl::StrCat("a delete would erase column '", column.name, "' of table '", table.name,
                       "', which is not among the writer's deletable columns"));
    }
  }
  return table_handle_->CheckName(table);
}

void WriteOperation::RecordApplied(size_t row_count, Timestamp timestamp) {
  resolved_row_count_ += row_count;
  has_applied_rows_ |= row_count > 0;
  timestamp_ = std::max(timestamp_, timestamp);
}

void WriteOperation::RecordRejected(size_t row_index, RowError::Code code,
                                    const std::string& problem) {
  ++resolved_row_count_;
  row_errors_.push_back({row_index, code, problem});
}

void WriteOperation::RecordInvalid(size_t row_index) {
  if (!encoded_rows_->status().ok()) {
    return RecordFailed(row_index, AddTableName(encoded_rows_->table(), encoded_rows_->status()));
  }
  RecordRejected(row_index, RowError::Code::kInvalidValue, encoded_rows_->GetRowProblem(row_index));
}

void WriteOperation::RecordFailed(size_t row_index, const absl::Status& cause) {
  if (failed_row_count_++ == 0) failure_cause_ = cause;
  RecordRejected(row_index, RowError::Code::kNotWritten, std::string(cause.message()));
}

void WriteOperation::RecordUnknown(size_t row_count, const absl::Status& cause) {
  resolved_row_count_ += row_count;
  unknown_cause_.Update(cause);
}

WriteResult WriteOperation::MakeUnknownResult(absl::Status status) const {
  WriteResult result{WriteOutcome::kUnknown, std::move(status), timestamp_, row_errors_};
  std::ranges::sort(result.row_errors, {}, &RowError::index);
  return result;
}

void WriteOperation::Finish(Timestamp timestamp) {
  if (!unknown_cause_.ok()) return SetResult(MakeUnknownResult(unknown_cause_));
  if (failed_row_count_ > 0 && !has_applied_rows_) {
    return FinishWithError(WriteOutcome::kNotApplied, failure_cause_);
  }
  WriteResult result{.timestamp = timestamp_ != 0 ? timestamp_ : timestamp,
                     .row_errors = std::move(row_errors_)};
  if (!result.row_errors.empty()) {
    std::ranges::sort(result.row_errors, {}, &RowError::index);
    result.outcome = WriteOutcome::kRowErrors;
    result.status = absl::InvalidArgumentError(
        absl::StrCat(result.row_errors.size(), " of ", row_count_, " rows were rejected by table '",
                     encoded_rows_->table().name, "'; the first is row ",
                     result.row_errors.front().index, ": ", result.row_errors.front().message));
  }
  SetResult(std::move(result));
}

void WriteOperation::FinishWithError(WriteOutcome outcome, absl::Status status) {
  SetResult(outcome == WriteOutcome::kUnknown ? MakeUnknownResult(std::move(status))
                                              : WriteResult{outcome, std::move(status)});
}

void WriteOperation::SetResult(WriteResult result) {
  result_ = std::move(result);
  on_stalled = nullptr;
  rows_.reset();
  encoded_rows_.reset();
  bound_rows_.reset();
  row_errors_ = {};
}

}  // namespace nyala::client
