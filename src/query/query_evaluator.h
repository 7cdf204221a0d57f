// Builds one partial result of a query from batches of rows.
#pragma once

#include <functional>
#include <limits>
#include <memory>
#include <vector>

#include "query/compiled_query.h"
#include "query/expression_evaluator.h"

namespace nyala::query {

class RowConsumer;

// For each batch, the caller appends to every input, and then calls AddRows(). It may first append
// only to the first CompiledQuery::filter_input_count inputs and call SelectRows(), and then append
// just the selected rows to the others.
class QueryEvaluator {
 public:
  // `query` outlives this object. If more than four aggregates copy one string or binary column,
  // and the aggregates' states exceed `max_repeated_bytes`, Finish() gives InvalidArgument.
  // Likewise for the result's other columns, such as group keys, and their longest values.
  // Once `should_stop` has returned true, no row is evaluated, and Finish() gives Aborted.
  explicit QueryEvaluator(const CompiledQuery& query,
                          size_t max_repeated_bytes = std::numeric_limits<size_t>::max(),
                          std::function<bool()> should_stop = nullptr);
  QueryEvaluator(const QueryEvaluator&) = delete;
  QueryEvaluator& operator=(const QueryEvaluator&) = delete;
  ~QueryEvaluator();

  std::span<Vector> inputs() { return inputs_.columns; }

  // Returns the ascending rows that can affect the result. If there are none, the batch has ended.
  RowIndexes SelectRows(size_t row_count);
  void AddRows(size_t row_count);

  // `batch` has the query's input kinds, or no rows.
  void AddBatch(const schema::ColumnBatch& batch);

  // About the memory that the result so far takes, and at least its encoded size.
  size_t GetByteCount() const;

  bool is_interrupted() const { return interrupter_.is_interrupted(); }

  // The last call. The result may refer to this object's strings.
  absl::StatusOr<Batch> Finish();

 private:
  // Returns nullopt if the query rejects no rows.
  std::optional<RowIndexes> ApplyFilters(size_t row_count);
  void KeepRows(RowIndexes rows);
  absl::Status CheckRepeatedColumns();

  const CompiledQuery& query_;
  Batch inputs_;  // Its row count is 0 until the filters have run.
  Interrupter interrupter_;
  ExpressionEvaluator expressions_{inputs_, interrupter_};
  std::unique_ptr<RowConsumer> consumer_;
  const size_t max_repeated_bytes_;
  std::vector<const CompiledExpression*> repeated_columns_;
  absl::Status status_;
  schema::ByteBuffer matching_rows_;
  schema::ByteBuffer selected_rows_;
};

}  // namespace nyala::query
