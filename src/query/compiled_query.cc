#include "query/compiled_query.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "base/check.h"

namespace nyala::query {
namespace {

using schema::DataType;
using schema::TypeKind;
using Function = AggregateFunction;

bool IsSumOrAverage(Function function) {
  return function == Function::kSum || function == Function::kAverage;
}

absl::StatusOr<CompiledAggregate> CompileAggregate(const ExpressionCompiler& compiler,
                                                   const Aggregate& aggregate) {
  const auto make_error = [&](const auto&... parts) {
    return absl::InvalidArgumentError(absl::StrCat("aggregate '", aggregate.name, "' ", parts...));
  };
  const Function function = aggregate.function;
  if (function < Function::kCount || function > Function::kArgMax) {
    return make_error("has the unknown function ", static_cast<int>(function));
  }
  const size_t argument_count = function >= Function::kArgMin ? 2 : 1;
  if (aggregate.arguments.size() != argument_count &&
      !(function == Function::kCount && aggregate.arguments.empty())) {
    return make_error("takes ", argument_count, " arguments, not ", aggregate.arguments.size());
  }
  CompiledAggregate result{function};
  for (const Expression& argument : aggregate.arguments) {
    NYALA_ASSIGN_OR_RETURN(result.arguments.emplace_back(), compiler.CompileValue(argument));
  }
  if (aggregate.condition) {
    NYALA_ASSIGN_OR_RETURN(result.condition, compiler.CompileCondition(*aggregate.condition));
  }
  if (IsSumOrAverage(function)) {
    const DataType& type = result.arguments[0].type;
    if (type.kind > TypeKind::kFloat64 && type.kind != TypeKind::kDecimal128) {
      return make_error("cannot add values of type ", FormatType(type));
    }
  }
  return result;
}

void AppendPartialTypes(const CompiledAggregate& aggregate, std::vector<DataType>& types) {
  if (IsSumOrAverage(aggregate.function)) {
    const DataType& type = aggregate.arguments[0].type;
    types.push_back(
        IsFloatingPoint(type.kind)
            ? DataType{TypeKind::kFloat64}
            : DataType{TypeKind::kDecimal128, schema::kMaxDecimalPrecision, type.scale});
  } else if (aggregate.function != Function::kCount) {
    for (const CompiledExpression& argument : aggregate.arguments) types.push_back(argument.type);
  }
  if (aggregate.function == Function::kCount || aggregate.function == Function::kAverage)
    types.push_back({TypeKind::kInt64});
}

// Sets the members that follow from the expressions.
void DeriveLayout(CompiledQuery& query) {
  std::vector<bool>& is_used = query.is_input_used_after_condition;
  is_used.resize(query.input_kinds.size());
  for (const CompiledExpression& column : query.columns) {
    column.MarkInputs(is_used);
    query.partial_types.push_back(column.type);
  }
  for (const CompiledAggregate& aggregate : query.aggregates) {
    for (const CompiledExpression& argument : aggregate.arguments) argument.MarkInputs(is_used);
    if (aggregate.condition) aggregate.condition->MarkInputs(is_used);
    AppendPartialTypes(aggregate, query.partial_types);
  }
  for (const DataType& type : query.partial_types) query.partial_kinds.push_back(type.kind);

  std::vector<bool> is_filter_input(is_used.size());
  if (query.condition) query.condition->MarkInputs(is_filter_input);
  if (!query.is_aggregation) {
    for (const CompiledSortKey& key : query.sort_keys)
      query.columns[key.column_index].MarkInputs(is_filter_input);
    for (const size_t index : query.group_column_indexes)
      query.columns[index].MarkInputs(is_filter_input);
  }
  query.filter_input_count =
      is_filter_input.rend() - std::find(is_filter_input.rbegin(), is_filter_input.rend(), true);
}

std::unique_ptr<const CompiledQuery> CreateMergeQuery(const CompiledQuery& query, bool is_final) {
  auto merge = std::make_unique<CompiledQuery>(
      CompiledQuery{.input_kinds = query.partial_kinds,
                    .group_column_indexes = query.group_column_indexes,
                    .sort_keys = query.sort_keys,
                    .rows_per_group = query.rows_per_group,
                    .is_aggregation = query.is_aggregation,
                    .merges_signed_zeros = is_final});
  size_t input_count = 0;
  const auto take_inputs = [&](size_t count) {
    std::vector<CompiledExpression> inputs;
    for (; inputs.size() < count; ++input_count)
      inputs.push_back({ExpressionKind::kColumn, query.partial_types[input_count], input_count});
    return inputs;
  };
  merge->columns = take_inputs(query.columns.size());
  for (const CompiledAggregate& aggregate : query.aggregates) {
    if (aggregate.function != Function::kCount) {
      merge->aggregates.push_back(
          {aggregate.function == Function::kAverage ? Function::kSum : aggregate.function,
           take_inputs(aggregate.arguments.size())});
    }
    if (aggregate.function == Function::kCount || aggregate.function == Function::kAverage) {
      merge->aggregates.push_back({Function::kSum, take_inputs(1)});
    }
  }
  DeriveLayout(*merge);
  // A sum of counts is a count, not a decimal.
  merge->partial_types = query.partial_types;
  merge->partial_kinds = query.partial_kinds;
  return merge;
}

}  // namespace

absl::StatusOr<std::shared_ptr<const CompiledQuery>> CompiledQuery::Compile(
    const QuerySpec& spec, std::span<const DataType> input_types) {
  const Query& query = spec.query;
  if (spec.input_names.size() != input_types.size()) {
    return absl::InvalidArgumentError("the query's inputs differ from the scan's projection");
  }
  if (!query.order_by.empty() && !query.aggregates.empty()) {
    return absl::InvalidArgumentError("a query cannot have both order_by and aggregates");
  }
  if (query.rows_per_group == 0)
    return absl::InvalidArgumentError("rows_per_group must be at least 1");
  const ExpressionCompiler compiler(spec.input_names, input_types);
  auto result = std::make_shared<CompiledQuery>();
  result->rows_per_group = query.rows_per_group;
  result->is_aggregation = query.IsAggregation();
  for (const DataType& type : input_types) result->input_kinds.push_back(type.kind);
  if (query.condition) {
    NYALA_ASSIGN_OR_RETURN(result->condition, compiler.CompileCondition(*query.condition));
  }

  std::vector<Expression> columns;
  if (!result->is_aggregation)
    std::ranges::transform(spec.output_names, std::back_inserter(columns), MakeColumn);
  const auto add_key_column = [&](const Expression& key) {
    const size_t index =
        result->is_aggregation ? columns.size() : std::ranges::find(columns, key) - columns.begin();
    if (index == columns.size()) columns.push_back(key);
    return index;
  };
  for (const GroupKey& key : query.group_by)
    result->group_column_indexes.push_back(add_key_column(key.expression));
  for (const SortKey& key : query.order_by) {
    result->sort_keys.push_back(
        {add_key_column(key.expression), key.is_descending, key.has_nulls_first});
  }
  for (const Expression& column : columns) {
    NYALA_ASSIGN_OR_RETURN(result->columns.emplace_back(), compiler.CompileValue(column));
  }
  for (const Aggregate& aggregate : query.aggregates) {
    NYALA_ASSIGN_OR_RETURN(result->aggregates.emplace_back(),
                           CompileAggregate(compiler, aggregate));
  }
  DeriveLayout(*result);
  if (query.IsReduction()) {
    result->merge_query = CreateMergeQuery(*result, /*is_final=*/false);
    result->final_merge_query = CreateMergeQuery(*result, /*is_final=*/true);
  }
  return result;
}

}  // namespace nyala::query
