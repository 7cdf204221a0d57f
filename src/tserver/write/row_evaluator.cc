#include "tserver/write/row_evaluator.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "base/units.h"
#include "proto/tserver_write.pb.h"
#include "schema/row.h"
#include "schema/row_condition.h"

namespace nyala::tserver {
namespace {

using schema::Cell;
using schema::Operation;

// Past this size of a write's row errors, their messages omit what differs in every row.
constexpr size_t kMaxDetailedErrorBytes = 4 * kKiB;

// Returns a cell that points into `sum`.
absl::StatusOr<Cell> AddCells(const schema::Column& column, Cell existing, Cell increment,
                              bool names_operands, int64_t& sum) {
  if (existing.is_null()) {
    return schema::MakeColumnError(column, "cannot increment null; set a value first");
  }
  const auto left = std::get<int64_t>(schema::DecodeCell(column.type.kind, existing));
  const auto right = std::get<int64_t>(schema::DecodeCell(column.type.kind, increment));
  const size_t width = existing.bytes.size();
  const int64_t maximum = std::numeric_limits<int64_t>::max() >> (64 - 8 * width);
  if (__builtin_add_overflow(left, right, &sum) || sum > maximum || sum < -maximum - 1) {
    // A retry record keeps the message after a purge, so it must not have the stored value.
    const std::string operation = names_operands ? absl::StrCat("adding ", right) : "the increment";
    return schema::MakeColumnError(column,
                                   absl::StrCat(operation, " overflows ", FormatType(column.type)));
  }
  return Cell::FromBytes({std::bit_cast<const char*>(&sum), width});
}

void AppendValueError(EvaluatedWrite& write, uint32_t row_index, const absl::Status& status) {
  write.row_errors.AddError(row_index, proto::RowError::INVALID_VALUE,
                            {status.message().data(), status.message().size()});
}

absl::Status MakeGroupSizeError(const char* verb) {
  return absl::InvalidArgumentError(absl::StrCat("the rows that the atomic write ", verb,
                                                 " exceed the limit of ", schema::kMaxGroupBytes,
                                                 " bytes"));
}

absl::Status MakeRowSizeError(size_t byte_count, size_t max_row_bytes) {
  return absl::InvalidArgumentError(absl::StrCat(
      "the row or atomic write has ", byte_count, " bytes, but the tablet server's memory allows ",
      max_row_bytes, "; raise its --memory-limit to 256MiB or more"));
}

}  // namespace

RowEvaluator::RowState* RowEvaluator::TrackKey(std::string_view key) {
  const auto [entry, is_new] = states_.try_emplace(key);
  return is_new ? &entry->second : nullptr;
}

RowEvaluator::ValueState RowEvaluator::GetValueState(const schema::WriteRow& row) const {
  if (row.IsGroup()) {
    ValueState group_state = ValueState::kUnneeded;
    schema::VisitWriteRows(*schema_, row.value, [&](const schema::WriteRow& member) {
      group_state = std::max(group_state, GetValueState(member));
    });
    return group_state;
  }
  if (!NeedsExistingValue(*schema_, row)) return ValueState::kUnneeded;
  const RowState& state = states_.at(row.key);
  return state && state->size() < schema_->fixed_bytes() ? ValueState::kUnread : ValueState::kRead;
}

EvaluatedWrite RowEvaluator::EvaluateBatch(std::string_view batch,
                                           const EvaluationOptions& options) {
  options_ = options;
  EvaluatedWrite write{.row_errors = rpc::RowErrorEncoder(options.encodes_error_runs)};
  write.rows.reserve(batch.size());
  schema::WriteBatchReader reader(*schema_, batch);
  schema::WriteRow row;
  for (uint32_t row_index = 0; reader.ReadRow(row); ++row_index) {
    write.has_deferred_rows |= options.has_read_first_group && row_index > 0;
    const ValueState state = write.has_deferred_rows ? ValueState::kUnneeded : GetValueState(row);
    if (state == ValueState::kUnread && row_index == 0) {
      if (options.has_read_first_group) {
        AppendValueError(write, row_index, MakeGroupSizeError("reads"));
        continue;
      }
      write.lacks_first_value = true;
    }
    if (state != ValueState::kUnneeded) {
      write.lacks_value = state == ValueState::kUnread;
      write.has_deferred_rows = write.lacks_value || write.rows.size() > options.max_bytes;
    }
    if (write.has_deferred_rows) {
      write.row_errors.AddError(row_index, proto::RowError::DEFERRED);
    } else if (row.value.size() > options.max_row_bytes) {
      AppendValueError(write, row_index, MakeRowSizeError(row.value.size(), options.max_row_bytes));
    } else if (row.IsGroup()) {
      EvaluateGroup(row, row_index, write);
    } else {
      EvaluateRow(row, row_index, write);
    }
  }
  return write;
}

void RowEvaluator::EvaluateGroup(const schema::WriteRow& group, uint32_t row_index,
                                 EvaluatedWrite& write) {
  EvaluatedWrite members{.row_errors = rpc::RowErrorEncoder(/*encodes_runs=*/true)};
  members.rows.swap(write.rows);
  const size_t start_size = members.rows.size();
  absl::flat_hash_map<RowState*, RowState> former_states;
  schema::WriteBatchReader reader(*schema_, group.value);
  schema::WriteRow row;
  bool is_accepted = true;
  bool is_too_large = false;
  for (uint32_t index = 0; is_accepted && !is_too_large && reader.ReadRow(row); ++index) {
    if (const auto entry = states_.find(row.key);
        entry != states_.end() && !options_.has_read_first_group) {
      former_states.try_emplace(&entry->second, entry->second);
    }
    is_accepted = EvaluateRow(row, index, members);
    is_too_large = members.rows.size() - start_size > schema::kMaxGroupBytes;
  }
  members.rows.swap(write.rows);
  if (!is_accepted || is_too_large) {
    write.rows.resize(start_size);
    for (auto& [state, former_state] : former_states) *state = std::move(former_state);
  }
  if (is_too_large) {
    AppendValueError(write, row_index, MakeGroupSizeError("writes"));
  } else if (const std::string errors = members.row_errors.Finish(); !errors.empty()) {
    write.row_errors.AddError(row_index, proto::RowError::GROUP_ERRORS, errors);
  }
}

bool RowEvaluator::EvaluateRow(const schema::WriteRow& row, uint32_t row_index,
                               EvaluatedWrite& write) {
  if (options_.has_invalid_values) {
    if (const absl::Status status = schema::ValidateWriteValue(*schema_, row); !status.ok()) {
      AppendValueError(write, row_index, status);
      return false;
    }
  }
  const auto entry = states_.find(row.key);
  if (entry == states_.end()) {
    NYALA_CHECK(!NeedsExistingRow(*schema_, row), "the key of row ", row_index, " is not tracked");
    write.rows.append(row.encoded);
    return true;
  }
  RowState& state = entry->second;
  const std::string* existing_value =
      state && !schema::IsDeletedValue(*schema_, *state) ? &*state : nullptr;
  if (!row.condition.empty() &&
      !schema::MatchesCondition(*schema_, row.condition,
                                existing_value != nullptr
                                    ? std::optional<std::string_view>(*existing_value)
                                    : std::nullopt)) {
    write.row_errors.AddError(row_index, proto::RowError::CONDITION_FAILED);
    return false;
  }
  if (const std::optional<uint32_t> index = schema_->version_column_index()) {
    if (const auto result = EvaluateVersion(row, row_index, *index, state, write)) return *result;
  }
  if (row.operation == Operation::kInsert && existing_value != nullptr) {
    write.row_errors.AddError(row_index, proto::RowError::KEY_EXISTS);
    return false;
  }
  if (row.operation != Operation::kInsert && row.operation != Operation::kUpsert &&
      existing_value == nullptr) {
    write.row_errors.AddError(row_index, proto::RowError::KEY_NOT_FOUND);
    return false;
  }
  if (row.operation == Operation::kDelete) {
    schema::AppendEncodedRow(Operation::kDelete, row.key, {}, {}, write.rows);
    state.reset();
    return true;
  }
  std::string_view value = row.value;
  if (row.operation == Operation::kIncrement || !row.presence.empty()) {
    const bool names_operands = write.row_errors.GetEncodedBytes() < kMaxDetailedErrorBytes;
    if (const absl::Status status = MergeRow(row, existing_value, names_operands); !status.ok()) {
      AppendValueError(write, row_index, status);
      return false;
    }
    value = merged_value_;
  }
  schema::AppendEncodedRow(Operation::kUpsert, row.key, {}, value, write.rows);
  state = value;
  return true;
}

std::optional<bool> RowEvaluator::EvaluateVersion(const schema::WriteRow& row, uint32_t row_index,
                                                  uint32_t column_index, RowState& state,
                                                  EvaluatedWrite& write) {
  const schema::Schema& schema = *schema_;
  const schema::Column& column = schema.column(column_index);
  const bool is_delete = row.operation == Operation::kDelete;
  const bool is_deleted = state && schema::IsDeletedValue(schema, *state);
  Cell version = state ? schema::RowView(schema, *state).GetCell(column_index) : Cell{};
  if (row.IsPresent(schema.slot(column_index))) {
    const Cell stored_version =
        std::exchange(version, schema::RowView(schema, row.value).GetCell(column_index));
    if (state) {
      const schema::Value stored = schema::DecodeCell(column.type.kind, stored_version);
      const schema::Value written = schema::DecodeCell(column.type.kind, version);
      // A delete wins a tie, so that a replay of the deleted row does not restore it.
      if (written < stored || (is_deleted && written == stored)) {
        if (options_.reports_ignored_rows) {
          write.row_errors.AddError(row_index, proto::RowError::IGNORED);
        }
        return true;
      }
    }
  } else if (is_deleted &&
             (row.operation == Operation::kInsert || row.operation == Operation::kUpsert)) {
    AppendValueError(write, row_index,
                     schema::MakeColumnError(column, "a row that was deleted needs a new version"));
    return false;
  } else if (!state || is_deleted) {
    return std::nullopt;
  }
  if (!is_delete) return std::nullopt;
  cells_.assign(schema.column_count(), Cell{});
  cells_[column_index] = version;
  merged_value_.clear();
  schema::AppendRowValue(schema, cells_, merged_value_);
  schema::MarkValueDeleted(schema, merged_value_.data());
  schema::AppendEncodedRow(Operation::kUpsert, row.key, {}, merged_value_, write.rows);
  state = merged_value_;
  return true;
}

absl::Status RowEvaluator::MergeRow(const schema::WriteRow& row, const std::string* existing_value,
                                    bool names_operands) {
  const schema::Schema& schema = *schema_;
  cells_.resize(schema.column_count());
  if (row.operation == Operation::kIncrement) sums_.resize(schema.column_count());
  const schema::RowView written(schema, row.value);
  for (const uint32_t index : schema.value_column_indexes()) {
    const schema::Column& column = schema.column(index);
    Cell& cell = cells_[index];
    cell = existing_value != nullptr ? schema::RowView(schema, *existing_value).GetCell(index)
                                     : column.GetDefaultCell();
    if (!row.IsPresent(schema.slot(index))) {
      if (!cell.is_absent()) continue;
      return schema::MakeColumnError(
          column, "a new row needs a value, because the column is not nullable and has no default");
    }
    if (row.operation == Operation::kIncrement) {
      NYALA_ASSIGN_OR_RETURN(
          cell, AddCells(column, cell, written.GetCell(index), names_operands, sums_[index]));
    } else {
      cell = written.GetCell(index);
    }
  }
  merged_value_.clear();
  schema::AppendRowValue(schema, cells_, merged_value_);
  NYALA_RETURN_IF_ERROR(schema::CheckRowValueSize(merged_value_.size()));
  // A row that an earlier release or a higher limit has accepted can still be updated.
  const bool was_too_large =
      existing_value != nullptr && existing_value->size() > options_.max_row_bytes;
  if (was_too_large || merged_value_.size() <= options_.max_row_bytes) return absl::OkStatus();
  return MakeRowSizeError(merged_value_.size(), options_.max_row_bytes);
}

}  // namespace nyala::tserver
