// Passes the blocks of storage scans to a query's evaluator, while they are in the processor's
// cache.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "query/query_evaluator.h"
#include "runtime/runtime.h"
#include "storage/scan/row_sink.h"

namespace nyala::tserver {

// The partial results that a server's queries are building.
struct QueryMemory {
  explicit QueryMemory(int64_t budget) : budget_bytes(budget) {}

  const int64_t budget_bytes;
  std::atomic<int64_t> used_bytes = 0;
};

// One sink takes the pages of several tablets in turn.
class QuerySink final : public storage::RowSink {
 public:
  // `should_stop` interrupts the evaluator, and gets the time that the page has spent computing.
  QuerySink(const query::CompiledQuery& query, size_t max_bytes,
            std::shared_ptr<QueryMemory> memory, const Clock& clock,
            std::function<bool(Duration)> should_stop = nullptr);
  ~QuerySink() override { memory_->used_bytes -= charged_bytes_; }

  bool NeedsKeys() const override { return false; }
  void AppendCells(size_t column, const storage::ColumnVector& source,
                   storage::RowSelection selection) override;
  size_t GetFilterColumnCount() const override { return query_.filter_input_count; }
  std::span<const uint32_t> SelectRows(size_t row_count) override;
  void AddRows(size_t row_count) override;
  // At least `max_bytes` while the server is over its budget and this result is a part of that.
  size_t GetByteCount() const override;
  // Also discards the rows of earlier pages.
  void Clear() override;

  bool RetainsCells() const override { return clear_count_ > 0 || 4 * GetByteCount() > max_bytes_; }

  MonotonicTime GetTime() const override { return clock_.GetMonotonicTime(); }

  void StartPage();

  // The result is then invalid, and Clear() does not change that.
  bool is_interrupted() const { return is_interrupted_; }
  bool IsFull() const { return GetByteCount() >= max_bytes_; }
  size_t clear_count() const { return clear_count_; }
  query::QueryEvaluator& evaluator() { return *evaluator_; }

 private:
  std::unique_ptr<query::QueryEvaluator> CreateEvaluator();
  bool PollInterruption();

  // A scan that has overflowed leaves columns out, and later calls Clear().
  bool CheckInputs(size_t first_input, size_t end_input, size_t row_count);

  const query::CompiledQuery& query_;
  const size_t max_bytes_;
  const std::shared_ptr<QueryMemory> memory_;
  const Clock& clock_;
  const std::function<bool(Duration)> should_stop_;
  MonotonicTime poll_time_;
  Duration compute_time_{};
  bool is_interrupted_ = false;
  std::unique_ptr<query::QueryEvaluator> evaluator_;
  size_t checked_input_count_ = 0;
  bool is_incomplete_ = false;
  size_t clear_count_ = 0;
  int64_t charged_bytes_ = 0;
  schema::ByteBuffer scratch_;
};

}  // namespace nyala::tserver
