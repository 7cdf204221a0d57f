// A string column of the primary key is not stored if its cells are substrings of the encoded keys.
// Its page then only describes them. See docs/formats/segment.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "schema/schema.h"
#include "storage/encoding/column_vector.h"

namespace nyala::storage {

// Each cell is its row's key without a prefix and a suffix of constant sizes.
struct KeySlice {
  uint64_t block_index = 0;
  uint64_t prefix_size = 0;
  uint64_t suffix_size = 0;
};

// `cells` are the plain strings of the key column `column_index` in the block `block_index`.
std::optional<KeySlice> FindKeySlice(const schema::Schema& schema, uint32_t column_index,
                                     const ColumnVector& cells, const ColumnVector& keys,
                                     uint64_t block_index);

void EncodeKeySlicePage(const KeySlice& slice, PodBuffer<char>& output);

// Returns nullopt for a malformed page, and for any other kind.
std::optional<KeySlice> DecodeKeySlicePage(std::string_view page);

// Returns false if a key is too short for the untrusted `slice`, or `cells` are no plain strings.
[[nodiscard]] bool AppendSlicedKeys(const KeySlice& slice, const ColumnVector& keys,
                                    ColumnVector& cells);

}  // namespace nyala::storage
