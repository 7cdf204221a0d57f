#include "query/query_evaluator.h"

#include <algorithm>
#include <numeric>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "query/batch_conversion.h"
#include "query/row_consumer.h"

namespace nyala::query {
namespace {

// The vectors of this many rows stay in the processor's cache.
constexpr size_t kSliceRowCount = 2048;
constexpr size_t kMaxCountedRowCount = 16384;

// For a query that only has a condition.
class RowCollector final : public RowConsumer {
 public:
  RowCollector(const CompiledQuery& query, ExpressionEvaluator& expressions)
      : query_(query), expressions_(expressions), result_(query.partial_kinds) {}

  void AddRows() override {
    const size_t row_count = expressions_.row_count();
    while (leading_rows_.size() < row_count) leading_rows_.push_back(leading_rows_.size());
    for (size_t index = 0; index < query_.columns.size(); ++index) {
      result_.columns[index].AppendRows(expressions_.EvaluateValue(query_.columns[index]),
                                        std::span(leading_rows_).first(row_count));
    }
    result_.row_count += row_count;
  }

  size_t GetByteCount() const override { return result_.GetByteCount(); }
  absl::StatusOr<Batch> Finish() override { return std::move(result_); }

 private:
  const CompiledQuery& query_;
  ExpressionEvaluator& expressions_;
  Batch result_;
  std::vector<uint32_t> leading_rows_;
};

std::unique_ptr<RowConsumer> CreateConsumer(const CompiledQuery& query,
                                            ExpressionEvaluator& expressions,
                                            size_t max_repeated_bytes) {
  if (query.is_aggregation) return CreateAggregation(query, expressions, max_repeated_bytes);
  if (!query.sort_keys.empty()) return CreateTopRows(query, expressions);
  return std::make_unique<RowCollector>(query, expressions);
}

}  // namespace

QueryEvaluator::QueryEvaluator(const CompiledQuery& query, size_t max_repeated_bytes,
                               std::function<bool()> should_stop)
    : query_(query),
      inputs_(query.input_kinds),
      interrupter_(std::move(should_stop)),
      consumer_(CreateConsumer(query, expressions_, max_repeated_bytes)),
      max_repeated_bytes_(max_repeated_bytes) {
  for (const CompiledExpression& column : query.columns) repeated_columns_.push_back(&column);
  repeated_columns_ = ListRepeatedStrings(query, std::move(repeated_columns_));
}

QueryEvaluator::~QueryEvaluator() = default;

RowIndexes QueryEvaluator::SelectRows(size_t row_count) {
  if (const std::optional<RowIndexes> rows = ApplyFilters(row_count)) return *rows;
  auto* rows = ResizeBuffer<uint32_t>(selected_rows_, row_count);
  std::iota(rows, rows + row_count, 0);
  return {rows, row_count};
}

std::optional<RowIndexes> QueryEvaluator::ApplyFilters(size_t row_count) {
  if (is_interrupted()) {
    inputs_.Clear();
    return RowIndexes();
  }
  inputs_.row_count = row_count;
  const ExpressionEvaluator::Scope scope(expressions_);
  std::optional<RowIndexes> matching_rows;
  if (query_.condition) {
    matching_rows = ListMaskedRows({expressions_.EvaluateCondition(*query_.condition), row_count},
                                   matching_rows_);
    KeepRows(*matching_rows);
    if (matching_rows->empty()) return matching_rows;
  }
  const std::optional<RowIndexes> candidates = consumer_->SelectCandidates();
  if (!candidates) return matching_rows;
  KeepRows(*candidates);
  if (!matching_rows) return candidates;
  auto* rows = ResizeBuffer<uint32_t>(selected_rows_, candidates->size());
  std::ranges::transform(*candidates, rows,
                         [&](uint32_t index) { return (*matching_rows)[index]; });
  return RowIndexes(rows, candidates->size());
}

void QueryEvaluator::KeepRows(RowIndexes rows) {
  if (rows.empty()) return inputs_.Clear();
  if (std::exchange(inputs_.row_count, rows.size()) == rows.size()) return;
  for (size_t index = 0; index < inputs_.columns.size(); ++index) {
    Vector& input = inputs_.columns[index];
    if (query_.is_input_used_after_condition[index] && input.size() != 0) input.KeepRows(rows);
  }
}

absl::Status QueryEvaluator::CheckRepeatedColumns() {
  size_t byte_count = 0;
  for (const CompiledExpression* column : repeated_columns_) {
    const ExpressionEvaluator::Scope scope(expressions_);
    const std::span strings(expressions_.EvaluateValue(*column).GetValues<std::string_view>(),
                            inputs_.row_count);
    byte_count += std::ranges::max(strings, {}, &std::string_view::size).size();
  }
  if (byte_count <= max_repeated_bytes_) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrCat(
      "the group keys hold more than ", max_repeated_bytes_,
      " bytes of repeated string or binary values; use fewer group keys of one column"));
}

void QueryEvaluator::AddRows(size_t row_count) {
  // A scan without columns can add a whole segment, and the masks have a byte for each row.
  for (; inputs_.columns.empty() && row_count > kMaxCountedRowCount;
       row_count -= kMaxCountedRowCount)
    AddRows(kMaxCountedRowCount);
  if (inputs_.row_count == 0 && row_count != 0) ApplyFilters(row_count);
  const ExpressionEvaluator::Scope scope(expressions_);
  if (inputs_.row_count != 0 && status_.ok() && !is_interrupted()) {
    status_ = CheckRepeatedColumns();
    if (status_.ok()) consumer_->AddRows();
  }
  inputs_.Clear();
}

void QueryEvaluator::AddBatch(const schema::ColumnBatch& batch) {
  for (size_t begin = 0; begin < batch.row_count(); begin += kSliceRowCount) {
    const size_t end = std::min(begin + kSliceRowCount, batch.row_count());
    for (size_t index = 0; index < inputs_.columns.size(); ++index)
      LoadRows(batch.columns()[index], begin, end, inputs_.columns[index]);
    AddRows(end - begin);
  }
}

size_t QueryEvaluator::GetByteCount() const {
  return consumer_->GetByteCount() + inputs_.GetByteCount();
}

absl::StatusOr<Batch> QueryEvaluator::Finish() {
  if (is_interrupted()) return absl::AbortedError("the query was interrupted");
  NYALA_RETURN_IF_ERROR(status_);
  return consumer_->Finish();
}

}  // namespace nyala::query
