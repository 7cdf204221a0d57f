// Conditions on one column, with the semantics of pyarrow.compute.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "schema/key_encoding.h"
#include "schema/schema.h"

namespace nyala::schema {

// Comparisons follow IEEE 754 (-0.0 equals 0.0, and NaN satisfies only kNotEqual), and null
// satisfies none. kIn compares bytes, so NaN is in a list that holds it, and -0.0 is not in [0.0].
enum class PredicateKind : uint8_t {
  kEqual = 1,
  kNotEqual = 2,
  kLess = 3,
  kLessOrEqual = 4,
  kGreater = 5,
  kGreaterOrEqual = 6,
  kIn = 7,
  kIsNull = 8,
  kIsNotNull = 9,
  // For floating-point columns. NaN satisfies these too, so they are the >= and > of SQL engines.
  kNotLess = 10,
  kNotLessOrEqual = 11,
};

constexpr bool IsNegatedBound(PredicateKind kind) {
  return kind == PredicateKind::kNotLess || kind == PredicateKind::kNotLessOrEqual;
}

constexpr bool IsComparison(PredicateKind kind) {
  return (kind >= PredicateKind::kEqual && kind <= PredicateKind::kGreaterOrEqual) ||
         IsNegatedBound(kind);
}

struct Predicate {
  ColumnId column_id = 0;
  PredicateKind kind = PredicateKind::kEqual;
  // Cell bytes: one for a comparison; any number for kIn, unique and in byte order; otherwise none.
  std::vector<std::string> operands;
  bool list_has_null = false;  // kIn only: null matches too.

  friend bool operator==(const Predicate&, const Predicate&) = default;
};

// Encodes and sorts `values`. A comparison with null becomes kIn of an empty list.
absl::StatusOr<Predicate> MakePredicate(const Column& column, PredicateKind kind,
                                        std::span<const Value> values);

absl::Status ValidatePredicate(const Schema& schema, const Predicate& predicate);

// `type` is that of the predicate's column.
bool MatchesCell(const Predicate& predicate, TypeKind type, Cell cell);

// Returns a range that holds the encoding of the key columns at `column_indexes` for every row that
// satisfies all of `predicates`. It may be empty.
KeyRange DeriveKeyRange(const Schema& schema, std::span<const uint32_t> column_indexes,
                        std::span<const Predicate> predicates);

}  // namespace nyala::schema
