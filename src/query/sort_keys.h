// Compares rows by the sort keys of a query.
#pragma once

#include <span>

#include "absl/container/inlined_vector.h"
#include "query/compiled_query.h"
#include "query/vector.h"

namespace nyala::query {

// The sort keys of some rows.
struct SortKeyColumns {
  absl::InlinedVector<const Vector*, 4> keys;
  // A row with a lower prefix comes first. Equal prefixes say nothing.
  const int64_t* prefixes = nullptr;
};

// Computes the prefix of each row from its first sort key, whose elements are `values`.
void ComputeSortPrefixes(const CompiledSortKey& key, const Vector& values, int64_t* prefixes);

bool PrecedesByKeys(std::span<const CompiledSortKey> keys, const SortKeyColumns& left,
                    size_t left_row, const SortKeyColumns& right, size_t right_row);

inline bool Precedes(std::span<const CompiledSortKey> keys, const SortKeyColumns& left,
                     size_t left_row, const SortKeyColumns& right, size_t right_row) {
  if (left.prefixes[left_row] != right.prefixes[right_row])
    return left.prefixes[left_row] < right.prefixes[right_row];
  return PrecedesByKeys(keys, left, left_row, right, right_row);
}

}  // namespace nyala::query
