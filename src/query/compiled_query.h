// A query whose types have been checked, and the layout of its partial results.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "query/compiled_expression.h"
#include "query/query_spec.h"

namespace nyala::query {

// In a partial result, kAverage has its sum and then its count, kArgMin and kArgMax have both of
// their arguments, and any other function has its result.
struct CompiledAggregate {
  AggregateFunction function = AggregateFunction::kCount;
  std::vector<CompiledExpression> arguments;
  std::optional<CompiledExpression> condition;

  size_t GetColumnCount() const { return function >= AggregateFunction::kAverage ? 2 : 1; }
};

struct CompiledSortKey {
  size_t column_index = 0;
  bool is_descending = false;
  bool has_nulls_first = false;
};

// Immutable and thread-safe. A partial result is the query's result for some of the rows. It has
// `columns`, and then the columns of `aggregates`.
struct CompiledQuery {
  // `spec` has passed QuerySpec::Decode().
  static absl::StatusOr<std::shared_ptr<const CompiledQuery>> Compile(
      const QuerySpec& spec, std::span<const schema::DataType> input_types);

  std::vector<schema::TypeKind> input_kinds;
  std::optional<CompiledExpression> condition;
  // The output columns, and then the group and sort keys that are not among those.
  std::vector<CompiledExpression> columns;
  std::vector<size_t> group_column_indexes;
  std::vector<CompiledAggregate> aggregates;
  std::vector<CompiledSortKey> sort_keys;
  uint64_t rows_per_group = 0;
  bool is_aggregation = false;
  // A partial result keeps the groups of -0.0 and 0.0 apart, since its consumer may evaluate a
  // function of the keys.
  bool merges_signed_zeros = false;

  // The first inputs, which suffice to tell whether a row can affect the result.
  size_t filter_input_count = 0;
  std::vector<bool> is_input_used_after_condition;
  std::vector<schema::DataType> partial_types;
  std::vector<schema::TypeKind> partial_kinds;
  // Turns partial results into one. Null unless the query is a reduction.
  std::unique_ptr<const CompiledQuery> merge_query;
  // Likewise, with `merges_signed_zeros`.
  std::unique_ptr<const CompiledQuery> final_merge_query;
};

}  // namespace nyala::query
