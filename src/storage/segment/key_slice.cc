#include "storage/segment/key_slice.h"

#include <algorithm>

#include "base/coding.h"
#include "schema/key_encoding.h"
#include "storage/encoding/integer_encoding.h"

namespace nyala::storage {
namespace {

// No other kind of page starts with this byte.
constexpr char kKeySlicePageKind = 0x40;

bool FitsKey(const KeySlice& slice, std::string_view key) {
  return slice.prefix_size <= key.size() && slice.suffix_size <= key.size() - slice.prefix_size;
}

std::string_view SliceKey(const KeySlice& slice, std::string_view key) {
  return {key.data() + slice.prefix_size, key.size() - slice.prefix_size - slice.suffix_size};
}

}  // namespace

std::optional<KeySlice> FindKeySlice(const schema::Schema& schema, uint32_t column_index,
                                     const ColumnVector& cells, const ColumnVector& keys,
                                     uint64_t block_index) {
  const std::string_view first_key = keys.GetEntry(0);
  schema::KeyParts parts;
  if (!schema::SplitKey(schema, first_key, parts)) return std::nullopt;
  const size_t prefix_size = parts[schema.slot(column_index).position].data() - first_key.data();
  const KeySlice slice{block_index, prefix_size,
                       first_key.size() - prefix_size - cells.GetEntry(0).size()};
  for (uint32_t row = 0; row < keys.row_count; ++row) {
    const std::string_view key = keys.GetEntry(row);
    if (!FitsKey(slice, key) || SliceKey(slice, key) != cells.GetEntry(row)) return std::nullopt;
  }
  return slice;
}

void EncodeKeySlicePage(const KeySlice& slice, PodBuffer<char>& output) {
  output.Append(kKeySlicePageKind);
  for (const uint64_t field : {slice.block_index, slice.prefix_size, slice.suffix_size}) {
    AppendVarintTo(output, field);
  }
}

std::optional<KeySlice> DecodeKeySlicePage(std::string_view page) {
  if (!page.starts_with(kKeySlicePageKind)) return std::nullopt;
  ByteReader reader(page.substr(1));
  const KeySlice slice{reader.ReadVarint(), reader.ReadVarint(), reader.ReadVarint()};
  if (!reader.ok() || !reader.empty()) return std::nullopt;
  return slice;
}

bool AppendSlicedKeys(const KeySlice& slice, const ColumnVector& keys, ColumnVector& cells) {
  if (cells.is_integer || cells.has_dictionary) return false;
  for (uint32_t row = 0; row < keys.row_count; ++row) {
    if (!FitsKey(slice, keys.GetEntry(row))) return false;
  }
  cells.bytes.Reserve(cells.bytes.size() + keys.bytes.size() -
                      keys.row_count * (slice.prefix_size + slice.suffix_size));
  cells.AppendPaddedStrings(keys.row_count,
                            [&](size_t row) { return SliceKey(slice, keys.GetEntry(row)); });
  return true;
}

}  // namespace nyala::storage
