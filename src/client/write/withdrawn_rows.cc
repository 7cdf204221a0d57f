#include "client/write/withdrawn_rows.h"

#include <algorithm>
#include <utility>

namespace nyala::client {

void WithdrawnRows::AddRun(const RowRun& run) {
  if (run.operation->is_finished()) return;
  if (row_count_ >= discard_row_count_) DiscardFinishedRows();
  for (const uint32_t row_index : run.row_indexes) {
    rows_by_key_hash_[run.operation->HashKey(row_index)].push_back({run.operation, row_index});
  }
  row_count_ += run.row_indexes.size();
}

void WithdrawnRows::DiscardFinishedRows() {
  for (auto entry = rows_by_key_hash_.begin(); entry != rows_by_key_hash_.end();) {
    auto& rows = entry->second;
    auto* const finished = std::remove_if(
        rows.begin(), rows.end(), [](const Row& row) { return row.operation->is_finished(); });
    row_count_ -= rows.end() - finished;
    rows.erase(finished, rows.end());
    entry = rows.empty() ? rows_by_key_hash_.erase(entry) : std::next(entry);
  }
  discard_row_count_ = 2 * row_count_;
}

RowRuns WithdrawnRows::TakePredecessors(const RowRun& run) {
  if (run.operation->is_finished()) return {};
  std::vector<Row> rows;
  for (const uint32_t row_index : run.row_indexes) {
    const auto entry = rows_by_key_hash_.find(run.operation->HashKey(row_index));
    if (entry != rows_by_key_hash_.end()) TakeKey(entry, rows);
  }
  return GroupIntoRuns(std::move(rows));
}

RowRuns WithdrawnRows::TakeAwaitedRows() {
  const auto is_awaited = [](const Row& row) { return row.operation->is_awaited(); };
  std::vector<Row> rows;
  for (auto entry = rows_by_key_hash_.begin(); entry != rows_by_key_hash_.end();) {
    entry =
        std::ranges::any_of(entry->second, is_awaited) ? TakeKey(entry, rows) : std::next(entry);
  }
  return GroupIntoRuns(std::move(rows));
}

RowRuns WithdrawnRows::TakeBytes(uint64_t byte_count) {
  std::vector<Row> rows;
  for (uint64_t taken_bytes = 0; taken_bytes < byte_count && !IsEmpty();) {
    size_t index = rows.size();
    TakeKey(rows_by_key_hash_.begin(), rows);
    for (; index < rows.size(); ++index) {
      taken_bytes += rows[index].operation->bound_rows().GetRow(rows[index].row_index).size();
    }
  }
  return GroupIntoRuns(std::move(rows));
}

WithdrawnRows::RowMap::iterator WithdrawnRows::TakeKey(RowMap::iterator entry,
                                                       std::vector<Row>& rows) {
  row_count_ -= entry->second.size();
  for (Row& row : entry->second) {
    if (!row.operation->is_finished()) rows.push_back(std::move(row));
  }
  return rows_by_key_hash_.erase(entry);
}

RowRuns WithdrawnRows::GroupIntoRuns(std::vector<Row> rows) {
  std::ranges::sort(rows, {},
                    [](const Row& row) { return std::pair(row.operation->order, row.row_index); });
  RowRuns runs;
  for (const auto& [operation, row_index] : rows) {
    if (runs.empty() || runs.back().operation != operation) {
      runs.push_back({.operation = operation, .was_withdrawn = true});
    }
    runs.back().row_indexes.push_back(row_index);
    runs.back().byte_count += operation->bound_rows().GetRow(row_index).size();
  }
  return runs;
}

}  // namespace nyala::client
