// Keeps the first rows of each group, in the order of the sort keys.
#include <algorithm>
#include <numeric>

#include "base/cpu_dispatch.h"
#include "query/row_consumer.h"
#include "query/sort_keys.h"

namespace nyala::query {
namespace {

using Run = GroupedRows::Run;

NYALA_VECTORIZED int64_t FindMinimum(const int64_t* prefixes, Run run) {
  int64_t minimum = prefixes[run.begin];
  for (size_t row = run.begin; row < run.end; ++row)
    minimum = prefixes[row] < minimum ? prefixes[row] : minimum;
  return minimum;
}

// Candidates are appended to a store. Each group has a heap of its rows in the store, with its last
// row on top, and the rows that leave the heaps are removed from the store in bulk.
class TopRows final : public RowConsumer {
 public:
  TopRows(const CompiledQuery& query, ExpressionEvaluator& expressions)
      : query_(query), expressions_(expressions), groups_(query), store_(query.partial_kinds) {}

  std::optional<RowIndexes> SelectCandidates() override {
    const GroupedRows& rows = EvaluateGroups(query_, expressions_, groups_);
    heaps_.resize(groups_.group_count());
    batch_keys_.keys.clear();
    for (const CompiledSortKey& key : query_.sort_keys) {
      batch_keys_.keys.push_back(&expressions_.EvaluateValue(query_.columns[key.column_index]));
    }
    auto* prefixes = ResizeBuffer<int64_t>(batch_prefixes_, expressions_.row_count());
    ComputeSortPrefixes(query_.sort_keys[0], *batch_keys_.keys[0], prefixes);
    batch_keys_.prefixes = prefixes;

    candidate_rows_.clear();
    candidate_group_ids_.clear();
    for (const Run run : rows.runs) SelectFromRun(run);
    for (uint32_t row = 0; row < rows.group_ids.size(); ++row) {
      if (!IsCandidate(heaps_[rows.group_ids[row]], row)) continue;
      candidate_rows_.push_back(row);
      candidate_group_ids_.push_back(rows.group_ids[row]);
    }
    return candidate_rows_;
  }

  // The batch now has only the candidates.
  void AddRows() override {
    for (const uint32_t row : candidate_rows_)
      stored_prefixes_.push_back(batch_keys_.prefixes[row]);
    std::iota(candidate_rows_.begin(), candidate_rows_.end(), 0);
    for (size_t index = 0; index < store_.columns.size(); ++index) {
      const ExpressionEvaluator::Scope scope(expressions_);
      store_.columns[index].AppendRows(expressions_.EvaluateValue(query_.columns[index]),
                                       candidate_rows_);
    }
    UpdateStoredKeys();
    for (const uint32_t group_id : candidate_group_ids_) {
      Heap& heap = heaps_[group_id];
      heap.push_back(store_.row_count++);
      std::ranges::push_heap(heap, RowOrder{query_.sort_keys, stored_keys_});
      if (heap.size() <= query_.rows_per_group) continue;
      std::ranges::pop_heap(heap, RowOrder{query_.sort_keys, stored_keys_});
      heap.pop_back();
      ++removed_row_count_;
    }
    if (2 * removed_row_count_ > store_.row_count) CompactStore();
  }

  size_t GetByteCount() const override {
    return groups_.GetByteCount() + heaps_.size() * sizeof(Heap) + store_.GetByteCount() +
           store_.row_count * (sizeof(int64_t) + sizeof(uint32_t));
  }

  absl::StatusOr<Batch> Finish() override {
    for (Heap& heap : heaps_) std::ranges::sort(heap, RowOrder{query_.sort_keys, stored_keys_});
    CompactStore();
    return std::move(store_);
  }

 private:
  using Heap = absl::InlinedVector<uint32_t, 4>;

  struct RowOrder {
    bool operator()(uint32_t left, uint32_t right) const {
      return Precedes(keys, columns, left, columns, right);
    }

    std::span<const CompiledSortKey> keys;
    const SortKeyColumns& columns;
  };

  bool IsCandidate(const Heap& heap, size_t row) const {
    return heap.size() < query_.rows_per_group ||
           Precedes(query_.sort_keys, batch_keys_, row, stored_keys_, heap.front());
  }

  void SelectFromRun(Run run) {
    const Heap& heap = heaps_[run.group_id];
    const int64_t* prefixes = batch_keys_.prefixes;
    const int64_t minimum = FindMinimum(prefixes, run);
    int64_t max_prefix = heap.size() < query_.rows_per_group ? std::numeric_limits<int64_t>::max()
                                                             : stored_prefixes_[heap.front()];
    if (minimum > max_prefix) return;
    if (query_.rows_per_group == 1) max_prefix = minimum;
    const size_t first_index = candidate_rows_.size();
    for (uint32_t row = run.begin; row < run.end; ++row) {
      if (prefixes[row] <= max_prefix && IsCandidate(heap, row)) candidate_rows_.push_back(row);
    }
    if (const auto rows = std::span(candidate_rows_).subspan(first_index);
        rows.size() > query_.rows_per_group) {
      const auto kept_rows = rows.first(query_.rows_per_group);
      std::ranges::nth_element(rows, kept_rows.end(), RowOrder{query_.sort_keys, batch_keys_});
      std::ranges::sort(kept_rows);
      candidate_rows_.resize(first_index + kept_rows.size());
    }
    candidate_group_ids_.resize(candidate_rows_.size(), run.group_id);
  }

  // Leaves the rows in the order of the groups and of their heaps.
  void CompactStore() {
    std::vector<uint32_t> rows;
    std::vector<int64_t> prefixes;
    for (Heap& heap : heaps_) {
      for (uint32_t& row : heap) {
        prefixes.push_back(stored_prefixes_[row]);
        rows.push_back(std::exchange(row, rows.size()));
      }
    }
    for (Vector& column : store_.columns) {
      Vector compacted(column.kind());
      compacted.AppendRows(column, rows);
      column = std::move(compacted);
    }
    store_.row_count = rows.size();
    stored_prefixes_ = std::move(prefixes);
    removed_row_count_ = 0;
    UpdateStoredKeys();
  }

  void UpdateStoredKeys() {
    stored_keys_.prefixes = stored_prefixes_.data();
    stored_keys_.keys.clear();
    for (const CompiledSortKey& key : query_.sort_keys)
      stored_keys_.keys.push_back(&store_.columns[key.column_index]);
  }

  const CompiledQuery& query_;
  ExpressionEvaluator& expressions_;
  GroupTable groups_;
  std::vector<Heap> heaps_;
  Batch store_;
  std::vector<int64_t> stored_prefixes_;
  SortKeyColumns stored_keys_;
  size_t removed_row_count_ = 0;  // Of the store's rows, those that are in no heap.

  SortKeyColumns batch_keys_;
  schema::ByteBuffer batch_prefixes_;
  std::vector<uint32_t> candidate_rows_;
  std::vector<uint32_t> candidate_group_ids_;
};

}  // namespace

std::unique_ptr<RowConsumer> CreateTopRows(const CompiledQuery& query,
                                           ExpressionEvaluator& expressions) {
  return std::make_unique<TopRows>(query, expressions);
}

}  // namespace nyala::query
