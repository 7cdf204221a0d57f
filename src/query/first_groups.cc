#include "query/first_groups.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "query/sort_keys.h"

namespace nyala::query {
namespace {

std::vector<uint32_t> ListRows(const Batch& batch) {
  std::vector<uint32_t> rows(batch.row_count);
  std::iota(rows.begin(), rows.end(), 0);
  return rows;
}

void AppendRows(const Batch& source, RowIndexes rows, Batch& target) {
  if (rows.empty()) return;
  for (size_t index = 0; index < target.columns.size(); ++index) {
    target.columns[index].AppendRows(source.columns[index], rows);
  }
  target.row_count += rows.size();
}

}  // namespace

Batch SelectFirstGroups(const CompiledQuery& query, Batch first, const Batch& second,
                        uint64_t row_count) {
  AppendRows(second, ListRows(second), first);
  std::vector<CompiledSortKey> keys;
  SortKeyColumns columns;
  for (const size_t index : query.group_column_indexes) {
    keys.push_back({index});
    columns.keys.push_back(&first.columns[index]);
  }
  std::vector<uint32_t> rows = ListRows(first);
  std::ranges::stable_sort(rows, [&](uint32_t left, uint32_t right) {
    return PrecedesByKeys(keys, columns, left, columns, right);
  });
  rows.resize(std::min<uint64_t>(rows.size(), row_count));
  Batch result(first.GetKinds());
  AppendRows(first, rows, result);
  return result;
}

}  // namespace nyala::query
