#include "simulation/checkers/row_model.h"

namespace nyala::simulation {
namespace {

using Kind = KeyOperation::Kind;
using Outcome = KeyOperation::Outcome;

std::string FormatCells(const RowCells& cells, ColumnSet columns) {
  std::string text = "{";
  for (size_t column = 0; column < kValueColumnCount; ++column) {
    if (!columns[column]) continue;
    absl::StrAppend(&text, text.size() > 1 ? " " : "", kValueColumnNames[column], "=",
                    cells[column] ? absl::StrCat(*cells[column]) : "null");
  }
  return text + "}";
}

bool ExplainsRead(const KeyState& state, const KeyOperation& read) {
  const bool is_returned = read.outcome == Outcome::kSuccess;
  if (!state.row) return !is_returned;
  RowCells cells = *state.row;
  if (state.row_extra_generation != read.extra_generation) {
    cells[kExtraColumn] = read.extra_generation;
  }
  const bool matches_filter = !read.filter || cells[read.filter->column] >= read.filter->bound;
  if (!is_returned || !matches_filter) return is_returned == matches_filter;
  // A scan at an old timestamp has the current schema; a get has the schema of its position.
  if (read.kind == Kind::kGet && read.extra_generation != state.extra_generation) return false;
  for (size_t column = 0; column < kValueColumnCount; ++column) {
    if (read.columns[column] && read.cells[column] != cells[column]) return false;
  }
  return true;
}

std::optional<int64_t> GetCell(const KeyState& state, ValueColumn column) {
  if (!state.row) return std::nullopt;
  const bool has_default =
      column == kExtraColumn && state.row_extra_generation != state.extra_generation;
  return has_default ? state.extra_generation : (*state.row)[column];
}

Outcome GetWriteOutcome(const KeyState& state, const KeyOperation& write) {
  if (!state.has_range) return Outcome::kNoRange;
  if (write.condition && GetCell(state, write.condition->column) != write.condition->cell) {
    return Outcome::kConditionFailed;
  }
  const Kind kind = write.kind;
  if (kind == Kind::kUpsert) return Outcome::kSuccess;
  if (kind == Kind::kInsert) return state.row ? Outcome::kKeyExists : Outcome::kSuccess;
  return state.row ? Outcome::kSuccess : Outcome::kKeyNotFound;
}

void RemoveRow(KeyState& state) {
  state.row.reset();
  state.row_extra_generation = 0;
}

bool ApplyWrite(KeyState& state, const KeyOperation& write) {
  if (write.outcome != GetWriteOutcome(state, write)) return false;
  if (write.condition && write.condition->column == kExtraColumn && state.has_range &&
      state.extra_generation == 0) {
    return false;
  }
  if (write.outcome != Outcome::kSuccess) return true;
  if (write.kind == Kind::kDelete) {
    RemoveRow(state);
    return true;
  }
  if (!state.row) state.row.emplace()[kCounterColumn] = 0;
  RowCells& row = *state.row;
  if (write.kind == Kind::kIncrement) {
    row[kCounterColumn] = row[kCounterColumn].value_or(0) + write.cells[kCounterColumn].value_or(0);
    return true;
  }
  for (size_t column = 0; column < kValueColumnCount; ++column) {
    if (write.columns[column]) row[column] = write.cells[column];
  }
  if (!write.columns[kExtraColumn]) return true;
  state.row_extra_generation = state.extra_generation;
  return state.extra_generation != 0;
}

}  // namespace

std::string KeyState::Format() const {
  if (!has_range) return "no range";
  return absl::StrCat(row ? FormatCells(*row, ColumnSet().set()) : "no row",
                      " generation=", extra_generation, " row_generation=", row_extra_generation);
}

bool KeyOperation::Apply(KeyState& state) const {
  if (IsRead()) return ExplainsRead(state, *this);
  if (kind != Kind::kAlter) return ApplyWrite(state, *this);
  state.extra_generation = extra_generation;
  state.has_range = has_range;
  if (!has_range) RemoveRow(state);
  return true;
}

std::string KeyOperation::Format() const {
  static constexpr std::array kKindNames = {"insert",    "upsert", "update", "delete",
                                            "increment", "get",    "scan",   "alter"};
  static constexpr std::array kOutcomeNames = {"", " -> key exists", " -> key not found",
                                               " -> no range", " -> condition failed"};
  std::string text = absl::StrCat(kKindNames[static_cast<size_t>(kind)], " ",
                                  columns.any() ? FormatCells(cells, columns) : "",
                                  kOutcomeNames[static_cast<size_t>(outcome)]);
  if (condition) {
    absl::StrAppend(&text, " if ", kValueColumnNames[condition->column], "=",
                    condition->cell ? absl::StrCat(*condition->cell) : "null");
  }
  if (filter) {
    absl::StrAppend(&text, " where ", kValueColumnNames[filter->column], ">=", filter->bound);
  }
  if (extra_generation != 0) absl::StrAppend(&text, " generation=", extra_generation);
  if (!has_range) absl::StrAppend(&text, " without range");
  return text;
}

}  // namespace nyala::simulation
