// A predicate, compiled for the stored form of its column.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "schema/integer_set.h"
#include "schema/predicate.h"
#include "storage/encoding/column_vector.h"
#include "storage/encoding/value_range.h"

namespace nyala::storage {

enum class RangeMatch { kNoRows, kSomeRows, kAllRows };

// Equivalent to schema::MatchesCell(). `column` and `predicate` must outlive it.
class ColumnFilter {
 public:
  ColumnFilter(const schema::Column& column, const schema::Predicate& predicate);

  const schema::Column& column() const { return column_; }

  // Whether a row that was written before the column existed matches.
  bool MatchesDefault() const;

  // kSomeRows means that the cells must be read.
  RangeMatch MatchRange(const ValueRange& range) const;

  // Clears the byte of `mask` of each row that does not match.
  void FilterRows(const ColumnVector& vector, std::span<uint8_t> mask) const;

 private:
  void CompileList();
  void CompileComparison();
  void FilterIntegers(const ColumnVector& vector, std::span<uint8_t> mask) const;
  void FilterStrings(const ColumnVector& vector, std::span<uint8_t> mask) const;

  const schema::Column& column_;
  const schema::Predicate& predicate_;
  bool matches_null_ = false;
  // The ordinals of the matching cells lie in [lower_, upper_], or outside it if `is_negated_`. If
  // `is_exact_`, every such cell matches.
  Ordinal lower_;
  Ordinal upper_;
  bool is_negated_ = false;
  bool is_exact_ = true;
  std::vector<Ordinal> list_;  // The sorted ordinals of a kIn list.
  schema::IntegerSet listed_integers_;
  absl::flat_hash_set<absl::string_view> listed_strings_;
};

}  // namespace nyala::storage
