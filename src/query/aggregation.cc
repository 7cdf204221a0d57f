// Computes aggregates per group.
#include <algorithm>

#include "absl/container/inlined_vector.h"
#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "query/accumulator.h"
#include "query/row_consumer.h"

namespace nyala::query {
namespace {

std::unique_ptr<Accumulator> CreateAccumulator(const CompiledAggregate& aggregate) {
  absl::InlinedVector<TypeKind, 2> kinds;
  for (const CompiledExpression& argument : aggregate.arguments)
    kinds.push_back(argument.type.kind);
  switch (aggregate.function) {
    case AggregateFunction::kCount:
      return CreateCountAccumulator();
    case AggregateFunction::kSum:
    case AggregateFunction::kAverage:
      return CreateSumAccumulator(kinds[0]);
    case AggregateFunction::kMin:
    case AggregateFunction::kArgMin:
      return CreateExtremumAccumulator(/*is_maximum=*/false, kinds);
    default:
      return CreateExtremumAccumulator(/*is_maximum=*/true, kinds);
  }
}

// Whether the aggregates can hold many copies of one string or binary cell.
bool HasRepeatedStringArguments(const CompiledQuery& query) {
  std::vector<const CompiledExpression*> arguments;
  for (const CompiledAggregate& aggregate : query.aggregates) {
    if (aggregate.function == AggregateFunction::kCount) continue;
    for (const CompiledExpression& argument : aggregate.arguments) arguments.push_back(&argument);
  }
  return !ListRepeatedStrings(query, std::move(arguments)).empty();
}

class Aggregation final : public RowConsumer {
 public:
  Aggregation(const CompiledQuery& query, ExpressionEvaluator& expressions,
              size_t max_repeated_bytes)
      : query_(query), expressions_(expressions), groups_(query) {
    if (HasRepeatedStringArguments(query)) max_state_bytes_ = max_repeated_bytes;
    std::ranges::transform(query.aggregates, std::back_inserter(accumulators_), CreateAccumulator);
  }

  void AddRows() override {
    if (!status_.ok()) return;
    const GroupedRows& rows = EvaluateGroups(query_, expressions_, groups_);
    size_t state_bytes = 0;
    for (size_t index = 0; index < accumulators_.size() && !expressions_.is_interrupted();
         ++index) {
      const CompiledAggregate& aggregate = query_.aggregates[index];
      const ExpressionEvaluator::Scope scope(expressions_);
      uint8_t* mask = aggregate.condition ? expressions_.EvaluateCondition(*aggregate.condition)
                                          : expressions_.CreateMask();
      absl::InlinedVector<const Vector*, 2> arguments;
      for (const CompiledExpression& argument : aggregate.arguments) {
        arguments.push_back(&expressions_.EvaluateValue(argument));
        if (const uint8_t* nulls = arguments.back()->GetNulls()) {
          std::transform(mask, mask + expressions_.row_count(), nulls, mask,
                         [](uint8_t flag, uint8_t is_null) { return flag & ~is_null; });
        }
      }
      accumulators_[index]->AddRows(rows, groups_.group_count(), arguments, mask);
      if (!max_state_bytes_) continue;
      state_bytes += accumulators_[index]->GetByteCount();
      if (state_bytes > *max_state_bytes_) {
        status_ = absl::InvalidArgumentError(absl::StrCat(
            "the aggregates hold more than ", *max_state_bytes_,
            " bytes of repeated string or binary values; use fewer aggregates of one column"));
        return;
      }
    }
  }

  size_t GetByteCount() const override {
    size_t byte_count = groups_.GetByteCount();
    for (const auto& accumulator : accumulators_) byte_count += accumulator->GetByteCount();
    return byte_count;
  }

  absl::StatusOr<Batch> Finish() override {
    NYALA_RETURN_IF_ERROR(status_);
    Batch result(query_.partial_kinds);
    result.row_count = groups_.group_count();
    size_t column_index = 0;
    for (; column_index < query_.columns.size(); ++column_index)
      groups_.AppendKeys(column_index, result.columns[column_index]);
    for (size_t index = 0; index < accumulators_.size(); ++index) {
      const size_t column_count = query_.aggregates[index].GetColumnCount();
      NYALA_RETURN_IF_ERROR(accumulators_[index]->ExportStates(
          std::span(result.columns).subspan(column_index, column_count)));
      column_index += column_count;
    }
    return result;
  }

 private:
  const CompiledQuery& query_;
  ExpressionEvaluator& expressions_;
  GroupTable groups_;
  std::vector<std::unique_ptr<Accumulator>> accumulators_;
  std::optional<size_t> max_state_bytes_;
  absl::Status status_;
};

}  // namespace

std::vector<const CompiledExpression*> ListRepeatedStrings(
    const CompiledQuery& query, std::vector<const CompiledExpression*> expressions) {
  constexpr size_t kMaxCopyCount = 4;
  std::erase_if(expressions, [](const CompiledExpression* expression) {
    return expression->type.kind != TypeKind::kString && expression->type.kind != TypeKind::kBinary;
  });
  // By input index. The last element counts the expressions that are not columns.
  std::vector<size_t> copy_counts(query.input_kinds.size() + 1);
  for (const CompiledExpression* expression : expressions) {
    const bool is_column = expression->kind == ExpressionKind::kColumn;
    if (++copy_counts[is_column ? expression->input_index : copy_counts.size() - 1] > kMaxCopyCount)
      return expressions;
  }
  return {};
}

const GroupedRows& EvaluateGroups(const CompiledQuery& query, ExpressionEvaluator& expressions,
                                  GroupTable& groups) {
  const ExpressionEvaluator::Scope scope(expressions);
  absl::InlinedVector<const Vector*, 8> keys;
  for (const size_t index : query.group_column_indexes)
    keys.push_back(&expressions.EvaluateValue(query.columns[index]));
  return groups.AssignGroups(keys, expressions.row_count());
}

std::unique_ptr<RowConsumer> CreateAggregation(const CompiledQuery& query,
                                               ExpressionEvaluator& expressions,
                                               size_t max_repeated_bytes) {
  return std::make_unique<Aggregation>(query, expressions, max_repeated_bytes);
}

}  // namespace nyala::query
