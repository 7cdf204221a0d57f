// The bytes of a page: consecutive rows of one column. See docs/formats/segment.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "storage/encoding/column_vector.h"
#include "storage/encoding/encoding_set.h"

namespace nyala::storage {

// Bounds the strings of one column in one block.
inline constexpr size_t kMaxColumnBytes = 64 * kMiB;

// A merge stores a default of this size once per block. A shorter one ends no block early, and the
// page encoder finds its repetitions.
inline constexpr size_t kMinSharedDefaultBytes = 256;

// Longer strings keep LZ4. They dominate the time of a merge, and scans forward them compressed.
inline constexpr size_t kMaxZstandardStringBytes = 64;

// A scan does not cache a block's column of this many pages.
inline constexpr size_t kMinBulkPageCount = 8;

struct EncodedPage {
  uint32_t row_count = 0;
  uint32_t size = 0;
};

// Returns the plain strings of `column` as a vector with a dictionary and without null flags, or
// nullopt if that would save little or its entries would exceed `max_bytes`.
std::optional<ColumnVector> BuildStringDictionary(const ColumnVector& column, size_t max_bytes);

// Appends the pages of `column`, which is plain and not empty, to `output`, and lists them in
// `pages`. Only strings without a dictionary take several pages, of at most about
// `string_page_bytes`. The integers of null rows are overwritten.
void EncodeColumnPages(ColumnVector& column, schema::TypeKind kind, EncodingSet encodings,
                       size_t string_page_bytes, PodBuffer<char>& output,
                       std::vector<EncodedPage>& pages);

// Encodes strings that have a dictionary as one page.
void EncodeDictionaryPage(const ColumnVector& column, EncodingSet encodings,
                          PodBuffer<char>& output, std::vector<EncodedPage>& pages);

// Encodes sorted strings, none of them null, as one page.
void EncodeKeyPage(const ColumnVector& keys, EncodingSet encodings, PodBuffer<char>& output,
                   std::vector<EncodedPage>& pages);

// Appends the `row_count` rows of an untrusted page to `column`, which has not been narrowed.
// Returns false, and leaves `column` unusable, if the page is malformed or has another type.
[[nodiscard]] bool AppendDecodedPage(std::string_view page, uint32_t row_count,
                                     ColumnVector& column);

// Appends every row of a page of plain strings, without decompressing their contents. Returns
// false, and appends nothing, if `page` is of another kind, uses Zstandard or is malformed.
bool TryForwardStringPage(const SharedBuffer& page, uint32_t row_count,
                          schema::ColumnBuilder& output);

}  // namespace nyala::storage
