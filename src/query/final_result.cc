#include "query/final_result.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "query/accumulator.h"
#include "query/value_kernels.h"

namespace nyala::query {
namespace {

using Function = AggregateFunction;

Vector ComputeAverages(const Vector& sums, int scale, const Vector& counts) {
  Vector result(TypeKind::kFloat64);
  auto* averages = result.Extend<double>(sums.size());
  const auto unit = static_cast<long double>(GetPowerOfTen(scale));
  for (size_t row = 0; row < sums.size(); ++row) {
    const auto count = static_cast<double>(std::max<int64_t>(counts.GetValues<int64_t>()[row], 1));
    averages[row] =
        sums.kind() == TypeKind::kFloat64
            ? sums.GetValues<double>()[row] / count
            : static_cast<double>(static_cast<long double>(sums.GetValues<Int128>()[row]) /
                                  (unit * count));
  }
  result.AddNullsFrom(sums);
  return result;
}

bool ExceedsDecimalPrecision(const Vector& sums) {
  const Int128 limit = GetPowerOfTen(schema::kMaxDecimalPrecision);
  return sums.kind() == TypeKind::kDecimal128 &&
         std::ranges::any_of(std::span(sums.GetValues<Int128>(), sums.size()),
                             [=](Int128 sum) { return sum >= limit || sum <= -limit; });
}

}  // namespace

std::vector<schema::Column> DescribeResult(const QuerySpec& spec, const CompiledQuery& query,
                                           std::span<const schema::Column> inputs,
                                           bool is_partial) {
  std::vector<schema::Column> columns;
  for (const CompiledExpression& expression : query.columns) {
    const size_t index = columns.size();
    if (query.is_aggregation) {
      columns.push_back({spec.query.group_by[index].name, expression.type});
    } else if (index < spec.output_names.size()) {
      columns.push_back(inputs[expression.input_index]);
    } else if (is_partial) {
      columns.push_back({absl::StrCat("key:", index), expression.type});
    }
  }
  size_t partial_index = query.columns.size();
  for (size_t index = 0; index < query.aggregates.size(); ++index) {
    const Aggregate& aggregate = spec.query.aggregates[index];
    const bool is_average = !is_partial && aggregate.function == Function::kAverage;
    columns.push_back({aggregate.name, is_average ? schema::DataType{TypeKind::kFloat64}
                                                  : query.partial_types[partial_index]});
    const size_t column_count = query.aggregates[index].GetColumnCount();
    if (is_partial && column_count > 1)
      columns.push_back({aggregate.name + ":2", query.partial_types[partial_index + 1]});
    partial_index += column_count;
  }
  return columns;
}

absl::StatusOr<Batch> FinalizeResult(const CompiledQuery& query,
                                     std::span<const schema::Column> result_columns,
                                     Batch partial) {
  Batch result({});
  result.row_count = partial.row_count;
  size_t partial_index = std::min(query.columns.size(), result_columns.size());
  std::ranges::move(std::span(partial.columns).first(partial_index),
                    std::back_inserter(result.columns));
  // Without group keys, there is one group even if there are no rows.
  const bool adds_empty_group =
      query.is_aggregation && query.columns.empty() && partial.row_count == 0;
  if (adds_empty_group) result.row_count = 1;
  for (const CompiledAggregate& aggregate : query.aggregates) {
    Vector& state = partial.columns[partial_index];
    if (aggregate.function == Function::kSum && ExceedsDecimalPrecision(state))
      return MakeSumOverflowError();
    result.columns.push_back(aggregate.function == Function::kAverage
                                 ? ComputeAverages(state, query.partial_types[partial_index].scale,
                                                   partial.columns[partial_index + 1])
                                 : std::move(state));
    if (adds_empty_group) {
      FillWithConstant(aggregate.function == Function::kCount ? schema::Value(0) : schema::Value(),
                       1, result.columns.back());
    }
    partial_index += aggregate.GetColumnCount();
  }
  return result;
}

}  // namespace nyala::query
