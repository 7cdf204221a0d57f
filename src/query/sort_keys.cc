#include "query/sort_keys.h"

#include <algorithm>
#include <array>

#include "base/cpu_dispatch.h"

namespace nyala::query {
namespace {

using Limits = std::numeric_limits<int64_t>;

int64_t GetPrefix(int64_t value) { return value; }
int64_t GetPrefix(double value) { return ConvertFloatToOrdinal(value); }
int64_t GetPrefix(Int128 value) {
  return static_cast<int64_t>(std::clamp<Int128>(value, Limits::min(), Limits::max()));
}
int64_t GetPrefix(std::string_view value) {
  std::array<char, sizeof(uint64_t)> bytes{};
  value.copy(bytes.data(), bytes.size());
  return static_cast<int64_t>(__builtin_bswap64(std::bit_cast<uint64_t>(bytes))) ^ Limits::min();
}

NYALA_VECTORIZED void WritePrefixes(const CompiledSortKey& key, const Vector& values,
                                    int64_t* __restrict prefixes) {
  const size_t row_count = values.size();
  const int64_t flip = key.is_descending ? -1 : 0;
  VisitElementType(values.kind(), [&]<typename T>(T) {
    std::transform(values.GetValues<T>(), values.GetValues<T>() + row_count, prefixes,
                   [=](T value) { return GetPrefix(value) ^ flip; });
  });
  const int64_t null_prefix = key.has_nulls_first ? Limits::min() : Limits::max();
  if (const uint8_t* nulls = values.GetNulls()) {
    for (size_t row = 0; row < row_count; ++row)
      prefixes[row] ^= (prefixes[row] ^ null_prefix) & -int64_t{nulls[row]};
  }
}

}  // namespace

void ComputeSortPrefixes(const CompiledSortKey& key, const Vector& values, int64_t* prefixes) {
  WritePrefixes(key, values, prefixes);
}

bool PrecedesByKeys(std::span<const CompiledSortKey> keys, const SortKeyColumns& left,
                    size_t left_row, const SortKeyColumns& right, size_t right_row) {
  for (size_t index = 0; index < keys.size(); ++index) {
    const Vector& left_values = *left.keys[index];
    const Vector& right_values = *right.keys[index];
    const bool is_left_null = left_values.IsNull(left_row);
    if (is_left_null != right_values.IsNull(right_row))
      return is_left_null == keys[index].has_nulls_first;
    if (is_left_null) continue;
    const std::strong_ordering order = VisitElementType(left_values.kind(), [&]<typename T>(T) {
      const T left_value = left_values.GetValues<T>()[left_row];
      const T right_value = right_values.GetValues<T>()[right_row];
      if constexpr (std::is_same_v<T, double>) {
        return GetPrefix(left_value) <=> GetPrefix(right_value);
      } else {
        return left_value <=> right_value;
      }
    });
    if (std::is_neq(order)) return std::is_gt(order) == keys[index].is_descending;
  }
  return false;
}

}  // namespace nyala::query
