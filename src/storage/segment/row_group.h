// Row groups let a lookup read a row with one small read, instead of one page of each column.
//
// A row group holds the keys of consecutive rows of a block, a copy of their narrow value columns,
// and references to the pages of their wide ones. Only lookups read row groups. A block's table of
// them follows its key filter. See docs/formats/segment.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"
#include "storage/encoding/column_vector.h"
#include "storage/segment/segment_index.h"

namespace nyala::storage {

// Row groups describe the stored columns from this position on.
inline constexpr uint32_t kFirstRowGroupColumn = kTombstoneColumn;

// A column of a block. It is referenced if it has `pages`, else copied if it has `cells`, else
// omitted.
struct RowGroupInput {
  const ColumnVector* cells = nullptr;
  schema::TypeKind kind = schema::TypeKind::kInt64;
  std::span<const PageEntry> pages;
};

struct EncodedRowGroups {
  std::string groups;
  std::string table;
};

// `keys` are distinct. The groups must be written at `offset` of the segment.
EncodedRowGroups EncodeRowGroups(const ColumnVector& keys, std::span<const RowGroupInput> columns,
                                 uint32_t group_row_count, uint64_t offset);

// The functions below read untrusted bytes, and return false or nullopt if those are malformed.

// Returns the only row group of `table` that can hold `key`.
std::optional<ByteRange> FindRowGroup(std::string_view table, std::string_view key);

// Where one cell is stored.
struct CellLocation {
  PageEntry page;                // Only `row_count` is set for a copied page.
  std::string_view copied_page;  // Part of a row group, or empty.
  uint32_t row = 0;              // In the page.
};

// Parses one row group, whose bytes must outlive it and its results.
class RowGroupReader {
 public:
  explicit RowGroupReader(std::string_view group);

  // Replaces `keys`.
  [[nodiscard]] bool ReadKeys(ColumnVector& keys) const;

  // `row` is an index in those keys. `position` must rise from call to call.
  std::optional<CellLocation> LocateCell(uint32_t position, uint32_t row);

 private:
  // Returns nullopt for an omitted column too.
  std::optional<CellLocation> ReadColumn(uint32_t row);

  ByteReader reader_;
  uint32_t row_count_;
  std::string_view key_page_;
  uint32_t next_position_ = kFirstRowGroupColumn;
};

}  // namespace nyala::storage
