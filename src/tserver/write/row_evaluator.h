// Turns a write's rows into the full upserts and deletes that the log holds.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "rpc/row_errors.h"
#include "schema/write_batch.h"

namespace nyala::tserver {

// Whether the effect of `row`, which is no group, depends on the existing row.
inline bool NeedsExistingRow(const schema::Schema& schema, const schema::WriteRow& row) {
  return schema.version_column_index() || row.operation != schema::Operation::kUpsert ||
         !row.presence.empty() || !row.condition.empty();
}

// Whether it may depend on that row's cells other than the version.
inline bool NeedsExistingCells(const schema::WriteRow& row) {
  return row.operation == schema::Operation::kIncrement || !row.condition.empty() ||
         (!row.presence.empty() && row.operation != schema::Operation::kDelete);
}

// Whether it depends on that row's cells, and not only on its existence.
inline bool NeedsExistingValue(const schema::Schema& schema, const schema::WriteRow& row) {
  return schema.version_column_index() || !row.presence.empty() || NeedsExistingCells(row);
}

struct EvaluationOptions {
  bool has_invalid_values =
      false;             // Some rows fail schema::ValidateWriteValue(), or are too large.
  size_t max_bytes = 0;  // Of the output, past which rows are deferred.
  size_t max_row_bytes = SIZE_MAX;  // See TabletServerOptions.
  bool encodes_error_runs = false;
  bool reports_ignored_rows = false;
  // The limit on the values that were read for the first row was at least schema::kMaxGroupBytes.
  // To save memory, that group keeps no former states. The other rows are then deferred, and the
  // evaluator must not be used again.
  bool has_read_first_group = false;
};

struct EvaluatedWrite {
  std::string rows;
  rpc::RowErrorEncoder row_errors{/*encodes_runs=*/false};
  bool has_deferred_rows = false;
  bool lacks_value = false;        // The rows were deferred because a value was not read.
  bool lacks_first_value = false;  // That already applies to the first row.
};

// Evaluates consecutive writes, each row seeing the effect of all rows before it.
class RowEvaluator {
 public:
  // The row value, an empty string if that was not read, or nullopt if there is no row.
  using RowState = std::optional<std::string>;

  explicit RowEvaluator(schema::SchemaRef schema) : schema_(std::move(schema)) {}

  // Starts to track `key`, whose bytes must outlive the evaluator. Returns its state for the caller
  // to fill, valid until the next call, or null if it is already tracked.
  RowState* TrackKey(std::string_view key);
  void SetRowState(std::string_view key, RowState state) { states_.at(key) = std::move(state); }

  // `batch` is well-formed and has valid keys, and every key of a row that NeedsExistingRow() is
  // tracked. Defers the rows from the first that NeedsExistingValue(), or whose group has such a
  // row, when that value was not read, or when the output already exceeds its limit.
  EvaluatedWrite EvaluateBatch(std::string_view batch, const EvaluationOptions& options);

 private:
  enum class ValueState { kUnneeded, kRead, kUnread };

  // For a group, the highest among its rows.
  ValueState GetValueState(const schema::WriteRow& row) const;

  // Appends the effects of all rows of `group` to `write.rows`, or of none.
  void EvaluateGroup(const schema::WriteRow& group, uint32_t row_index, EvaluatedWrite& write);

  // Appends the effect of `row` to `write.rows`, or an error to `write.row_errors`. Returns false
  // if the row is rejected, which an ignored one is not.
  bool EvaluateRow(const schema::WriteRow& row, uint32_t row_index, EvaluatedWrite& write);

  // Applies the rules of the version column at `column_index`. If they settle the row, returns what
  // EvaluateRow() does.
  std::optional<bool> EvaluateVersion(const schema::WriteRow& row, uint32_t row_index,
                                      uint32_t column_index, RowState& state,
                                      EvaluatedWrite& write);

  // Computes `merged_value_` from a partial row or an increment. With `names_operands`, the error
  // for an overflow has the values.
  absl::Status MergeRow(const schema::WriteRow& row, const std::string* existing_value,
                        bool names_operands);

  schema::SchemaRef schema_;
  EvaluationOptions options_;  // Of the current batch.
  absl::flat_hash_map<std::string_view, RowState> states_;
  std::vector<schema::Cell> cells_;
  std::vector<int64_t> sums_;
  std::string merged_value_;
};

}  // namespace nyala::tserver
