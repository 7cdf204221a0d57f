// What tablet servers compute from the rows of a scan. See docs/queries.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "schema/predicate.h"

namespace nyala::query {

// The numbers are part of the wire and scan token formats.
enum class ExpressionKind : uint8_t {
  // Values. A null argument gives null, except in kIf and kHash.
  kColumn = 1,
  kLiteral = 2,
  // Exact for integers and decimals: the result's type is wide enough for any operands.
  kAdd = 3,
  kSubtract = 4,
  kMultiply = 5,
  kDivide = 6,  // In float64.
  kToFloat = 7,
  kBucket = 8,
  kQuotient = 9,  // Rounds toward zero.
  kRemainder = 10,
  kIf = 11,
  kHash = 12,   // A non-negative int64 that is equal for rows of one group.
  kFloor = 13,  // Of a float64.
  kRound = 14,  // Of a float64. Halves round away from zero.

  // Conditions, in SQL's three-valued logic.
  kAnd = 32,
  kOr = 33,
  kNot = 34,
  kPredicate = 35,
  kCompare = 36,            // By IEEE 754.
  kCompareTotalOrder = 37,  // NaN equals itself, and is above every number.
  kLike = 38,
};

struct Expression {
  ExpressionKind kind = ExpressionKind::kColumn;
  std::vector<Expression> arguments;
  std::vector<schema::Value> values;
  std::string column;                                               // kColumn only.
  schema::PredicateKind predicate = schema::PredicateKind::kEqual;  // kPredicate and kCompare*.
  schema::DataType type;                                            // kLiteral only.

  friend bool operator==(const Expression&, const Expression&) = default;
};

inline Expression MakeColumn(std::string name) { return {.column = std::move(name)}; }

inline Expression MakeLiteral(schema::DataType type, schema::Value value) {
  return {.kind = ExpressionKind::kLiteral, .values = {std::move(value)}, .type = std::move(type)};
}

// For the kinds that have only arguments. Those of kIf are a condition and two values.
inline Expression MakeCall(ExpressionKind kind, std::vector<Expression> arguments) {
  return {kind, std::move(arguments)};
}

// Rounds an integer, a date or a timestamp down to a multiple of `width`, which is in days for a
// date and in microseconds for a timestamp. An integer gives an int64. A bucket that would start
// below the lowest finite value of the result's type starts there. The highest and the two lowest
// dates and timestamps stay as they are: SQL engines use those for infinity.
inline Expression MakeBucket(Expression argument, int64_t width) {
  return {ExpressionKind::kBucket, {std::move(argument)}, {width}};
}

// `values` have the type of `argument`. kIn is unknown for null, unless `values` has null.
inline Expression MakePredicate(Expression argument, schema::PredicateKind kind,
                                std::vector<schema::Value> values = {}) {
  return {ExpressionKind::kPredicate, {std::move(argument)}, std::move(values), {}, kind};
}

inline Expression MakeComparison(Expression left, schema::PredicateKind kind, Expression right) {
  return {ExpressionKind::kCompare, {std::move(left), std::move(right)}, {}, {}, kind};
}

// In `pattern`, % matches any characters, _ matches one, and a backslash escapes the next.
inline Expression MakeLike(Expression argument, std::string pattern) {
  return {ExpressionKind::kLike, {std::move(argument)}, {std::move(pattern)}};
}

// Each ignores the rows in which one of its arguments is null, and all but kCount give null for no
// rows. NaN is above every number.
enum class AggregateFunction : uint8_t {
  kCount = 1,  // Without an argument, counts the rows.
  kSum = 2,    // float64, or for integers and decimals a decimal of 38 digits.
  kMin = 3,
  kMax = 4,
  kAverage = 5,  // float64.
  kArgMin = 6,   // The first argument in a row that has the lowest second argument.
  kArgMax = 7,
};

struct Aggregate {
  std::string name;
  AggregateFunction function = AggregateFunction::kCount;
  std::vector<Expression> arguments;
  std::optional<Expression> condition;  // As SQL's FILTER clause.
};

struct GroupKey {
  std::string name;
  Expression expression;
};

struct SortKey {
  Expression expression;
  bool is_descending = false;
  bool has_nulls_first = false;
};

// With `order_by`, the result has the scan's columns, and the first `rows_per_group` rows of each
// group, in that order. Otherwise, with `group_by` or `aggregates`, it has those as its columns,
// and one row per group. Groups come in any order. Without `group_by`, all rows are one group.
struct Query {
  std::optional<Expression> condition;
  std::vector<GroupKey> group_by;
  std::vector<Aggregate> aggregates;
  std::vector<SortKey> order_by;
  uint64_t rows_per_group = 1;

  // Whether the results of different tablets must be merged.
  bool IsReduction() const { return !group_by.empty() || !aggregates.empty() || !order_by.empty(); }
  bool IsAggregation() const { return IsReduction() && order_by.empty(); }
};

}  // namespace nyala::query
