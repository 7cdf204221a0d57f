#include "client/write/write_operation.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "base/checksum.h"
#include "client/rows/value_format.h"
#include "client/table_handle.h"
#include "rpc/row_errors.h"

namespace nyala::client {
namespace {

constexpr const char* kRejectedGroupMessage = "another row of the atomic write was rejected";

}  // namespace

WriteOperation::WriteOperation(const TableHandle& table, RowOperation operation)
    : table_handle_(table.shared_from_this()), table_id_(table.id()) {
  encoded_rows_ = inputs_.emplace_back(table.GetDescription(), std::move(operation)).encoded_rows();
  row_count_ = input_row_count_ = inputs_.front().row_count();
  byte_count_ = encoded_rows_->byte_count();
}

WriteOperation::WriteOperation(const TableHandle& table,
                               std::vector<RowOperation> atomic_operations)
    : table_handle_(table.shared_from_this()), table_id_(table.id()), is_atomic_(true) {
  const TableDescriptionRef description = table.GetDescription();
  inputs_.reserve(atomic_operations.size());
  for (RowOperation& operation : atomic_operations) {
    input_row_count_ += inputs_.emplace_back(description, std::move(operation)).row_count();
  }
  CombineInputs(description);
  row_count_ = std::min<size_t>(input_row_count_, 1);
  byte_count_ = encoded_rows_->byte_count();
}

void WriteOperation::CombineInputs(const TableDescriptionRef& table) {
  if (!is_atomic_) {
    encoded_rows_ = inputs_.front().encoded_rows();
    return;
  }
  absl::InlinedVector<const EncodedRows*, 4> parts;
  for (const WriteInput& input : inputs_) parts.push_back(input.encoded_rows().get());
  encoded_rows_ = EncodedRows::EncodeGroup(table, parts);
}

void WriteOperation::BindRows() {
  for (WriteInput& input : inputs_) input.ReleaseCallerRows();
  bound_rows_ = encoded_rows_;
}

uint64_t WriteOperation::HashKey(uint32_t row_index) const {
  return ComputeChecksum(schema::GetAtomicKeyPrefix(*bound_rows_->table().schema,
                                                    bound_rows_->GetPrimaryKey(row_index)));
}

void WriteOperation::UpdateEncoding(const TableDescriptionRef& table) {
  if (encoded_rows_->table().schema->version() == table->schema->version()) return;
  for (WriteInput& input : inputs_) input.Encode(table);
  CombineInputs(table);
  was_encoded_again_ = true;
}

bool WriteOperation::HasConditionsOrGroup() const {
  return is_atomic_ || inputs_.front().is_conditional();
}

void WriteOperation::SetDeletableColumns(const std::vector<std::string>& names) {
  if (std::ranges::count(inputs_, Operation::kDelete, &WriteInput::operation) > 0) {
    deletable_columns = names;
  }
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
  if (is_atomic_) return RejectGroup(code, problem);
  ++resolved_row_count_;
  row_errors_.push_back({row_index, code, problem});
}

void WriteOperation::RejectGroup(RowError::Code code, const std::string& problem) {
  ++resolved_row_count_;
  std::vector<bool> has_error(input_row_count_);
  for (const RowError& error : row_errors_) has_error[error.index] = true;
  for (size_t index = 0; index < input_row_count_; ++index) {
    if (!has_error[index]) row_errors_.push_back({index, code, problem});
  }
  ignored_rows_.clear();
}

void WriteOperation::RecordRowError(const EncodedRows& sent_rows, size_t row_index,
                                    const proto::RowError& error) {
  if (is_atomic_ && error.code() == proto::RowError::GROUP_ERRORS) {
    RecordGroupErrors(sent_rows, error.group_errors());
  } else if (is_atomic_) {
    RejectGroup(RowError::Code::kInvalidValue, error.message());
  } else {
    has_applied_rows_ |=
        !AddRowError(sent_rows, row_index, sent_rows.GetPrimaryKey(row_index), error);
    ++resolved_row_count_;
  }
}

void WriteOperation::RecordGroupErrors(const EncodedRows& sent_rows,
                                       std::string_view encoded_errors) {
  proto::WriteResponse::TabletResult result;
  if (!rpc::DecodeRowErrors(encoded_errors, input_row_count_, result)) {
    return RecordUnknown(1, absl::DataLossError("the result of the atomic write is malformed"));
  }
  std::vector<std::string_view> keys;
  schema::VisitWriteRows(*sent_rows.table().schema, sent_rows.GetRow(0),
                         [&](const schema::WriteRow& row) { keys.push_back(row.key); });
  for (const proto::RowError& error : result.row_errors()) {
    AddRowError(sent_rows, error.row_index(), keys[error.row_index()], error);
  }
  if (row_errors_.empty()) return RecordApplied(1, /*timestamp=*/0);
  RejectGroup(RowError::Code::kNotWritten, kRejectedGroupMessage);
}

bool WriteOperation::AddRowError(const EncodedRows& sent_rows, size_t index, std::string_view key,
                                 const proto::RowError& error) {
  if (error.code() == proto::RowError::IGNORED) {
    ignored_rows_.push_back(index);
    return false;
  }
  const std::string key_text = FormatKey(*sent_rows.table().schema, key);
  const auto add_error = [&](RowError::Code code, const char* prefix, absl::string_view suffix) {
    row_errors_.push_back({index, code, absl::StrCat(prefix, key_text, suffix)});
  };
  if (error.code() == proto::RowError::KEY_EXISTS) {
    add_error(RowError::Code::kKeyExists, "the primary key ", " already exists");
  } else if (error.code() == proto::RowError::KEY_NOT_FOUND) {
    add_error(RowError::Code::kKeyNotFound, "the primary key ", " does not exist");
  } else if (error.code() == proto::RowError::CONDITION_FAILED) {
    add_error(RowError::Code::kConditionFailed, "the primary key ",
              " does not have the expected values");
  } else {
    add_error(RowError::Code::kInvalidValue, "primary key ", ": " + error.message());
  }
  return true;
}

void WriteOperation::RecordInvalid(size_t row_index) {
  if (!encoded_rows_->status().ok()) {
    return RecordFailed(row_index, AddTableName(encoded_rows_->table(), encoded_rows_->status()));
  }
  if (!is_atomic_) {
    return RecordRejected(row_index, RowError::Code::kInvalidValue,
                          encoded_rows_->GetRowProblem(row_index));
  }
  for (const auto& [index, problem] : encoded_rows_->problems()) {
    row_errors_.push_back({index, RowError::Code::kInvalidValue, problem});
  }
  RejectGroup(RowError::Code::kNotWritten, kRejectedGroupMessage);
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
    // The row errors tell the failed rows from those that a tablet has evaluated and rejected.
    std::ranges::sort(row_errors_, {}, &RowError::index);
    return SetResult({.outcome = WriteOutcome::kNotApplied,
                      .status = failure_cause_,
                      .row_errors = std::move(row_errors_)});
  }
  WriteResult result{.timestamp = timestamp_ != 0 ? timestamp_ : timestamp,
                     .row_errors = std::move(row_errors_),
                     .ignored_rows = std::move(ignored_rows_)};
  std::ranges::sort(result.ignored_rows);
  if (!result.row_errors.empty()) {
    // The error that has caused the rejection of a group was recorded first.
    if (!is_atomic_) std::ranges::sort(result.row_errors, {}, &RowError::index);
    result.outcome = WriteOutcome::kRowErrors;
    result.status = absl::InvalidArgumentError(absl::StrCat(
        result.row_errors.size(), " of ", input_row_count_, " rows were rejected by table '",
        encoded_rows_->table().name, is_atomic_ ? "'; the cause is row " : "'; the first is row ",
        result.row_errors.front().index, ": ", result.row_errors.front().message));
    if (is_atomic_) std::ranges::sort(result.row_errors, {}, &RowError::index);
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
  inputs_.clear();
  encoded_rows_.reset();
  bound_rows_.reset();
  row_errors_ = {};
  ignored_rows_ = {};
}

}  // namespace nyala::client
