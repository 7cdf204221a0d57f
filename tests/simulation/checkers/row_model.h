// The sequential specification of one primary key of the workload's tables.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "simulation/checkers/linearizability.h"

namespace nyala::simulation {

// The value columns. `tag` and `payload` are nullable, and `counter` defaults to 0. Alterations add
// and drop `extra`. Each time it is added it gets a new, nonzero default: its generation.
enum ValueColumn : size_t { kTagColumn, kCounterColumn, kPayloadColumn, kExtraColumn };
inline constexpr size_t kValueColumnCount = 4;
inline constexpr std::array<const char*, kValueColumnCount> kValueColumnNames = {
    "tag", "counter", "payload", "extra"};

using ColumnSet = std::bitset<kValueColumnCount>;
// A payload is represented by the number from which it is generated.
using RowCells = std::array<std::optional<int64_t>, kValueColumnCount>;

struct KeyState {
  bool has_range = true;
  int64_t extra_generation = 0;  // 0 while the table has no `extra` column.
  std::optional<RowCells> row;
  int64_t row_extra_generation = 0;  // Of the column to which the row's `extra` was written.

  std::string Format() const;

  friend bool operator==(const KeyState&, const KeyState&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const KeyState& state) {
    if (state.row) {
      hash = Hash::combine_contiguous(std::move(hash), state.row->data(), state.row->size());
    }
    return Hash::combine(std::move(hash), state.has_range, state.extra_generation,
                         state.row_extra_generation);
  }
};

// `column` is at least `bound`. Null does not match.
struct RowFilter {
  ValueColumn column = kTagColumn;
  int64_t bound = 0;
};

// `column` equals `cell`. A missing row is null in every column.
struct RowCondition {
  ValueColumn column = kTagColumn;
  std::optional<int64_t> cell;
};

struct KeyOperation {
  enum class Kind { kInsert, kUpsert, kUpdate, kDelete, kIncrement, kGet, kScan, kAlter };
  enum class Outcome { kSuccess, kKeyExists, kKeyNotFound, kNoRange, kConditionFailed };

  bool IsRead() const { return kind == Kind::kGet || kind == Kind::kScan; }
  bool IsReadOnly() const { return IsRead() || outcome != Outcome::kSuccess; }
  bool Apply(KeyState& state) const;
  std::string Format() const;

  OrderConstraints order;
  Kind kind = Kind::kGet;
  Outcome outcome = Outcome::kSuccess;  // kKeyNotFound for a read that returned no row.
  ColumnSet columns;                    // Those of `cells` that were written or returned.
  RowCells cells;
  // Of a read: that of its result's schema. Of an alteration: the new one.
  int64_t extra_generation = 0;
  std::optional<RowFilter> filter;        // kScan only.
  bool has_range = true;                  // kAlter only: whether a range covers the key afterwards.
  std::optional<RowCondition> condition;  // Writes only.
};

}  // namespace nyala::simulation
