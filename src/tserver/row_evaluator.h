// Turns a write's rows into the full upserts and deletes that the log holds.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/units.h"
#include "schema/write_batch.h"

namespace nyala::tserver {

// Of the rows of one write to one tablet, both as sent and as logged.
inline constexpr size_t kMaxWriteBytes = 64 * kMiB;

// Whether the effect of `row` depends on the existing row.
inline bool NeedsExistingRow(const schema::WriteRow& row) {
  return row.operation != schema::Operation::kUpsert || !row.presence.empty();
}

struct EvaluatedWrite {
  std::string rows;
  std::string row_errors;  // From AppendRowError().
};

// Evaluates consecutive writes, each row seeing the effect of all rows before it.
class RowEvaluator {
 public:
  using RowState = std::optional<std::string>;  // The row value, or nullopt if there is no row.

  explicit RowEvaluator(schema::SchemaRef schema) : schema_(std::move(schema)) {}

  // Starts to track `key`, whose bytes must outlive the evaluator. Returns its state for the caller
  // to fill, valid until the next call, or null if it is already tracked.
  RowState* TrackKey(std::string_view key);
  void SetRowState(std::string_view key, RowState state) { states_.at(key) = std::move(state); }

  // `batch` is well-formed and has valid keys, and every key of a row that NeedsExistingRow() is
  // tracked. Values are validated here if `has_invalid_values`.
  EvaluatedWrite EvaluateBatch(std::string_view batch, bool has_invalid_values);

 private:
  // Appends the effect of `row` to `write.rows`, or an error to `write.row_errors`.
  void EvaluateRow(const schema::WriteRow& row, uint32_t row_index, EvaluatedWrite& write);

  // Computes `merged_value_` from a partial row or an increment.
  absl::Status MergeRow(const schema::WriteRow& row, const RowState& existing_value);

  schema::SchemaRef schema_;
  absl::flat_hash_map<std::string_view, RowState> states_;
  std::vector<schema::Cell> cells_;
  std::vector<int64_t> sums_;
  std::string merged_value_;
};

}  // namespace nyala::tserver
