// Columnar copies of a memtable's narrow columns, which a scan reads like decoded pages.
#pragma once

#include <optional>
#include <vector>

#include "schema/schema.h"
#include "storage/encoding/column_vector.h"
#include "storage/encoding/value_range.h"
#include "storage/memtable/version.h"

namespace nyala::storage {

// One column of one block of consecutive versions.
struct ColumnCopy {
  ColumnVector vector;
  ValueRange range;
};

// Its rows are the versions in the order of their application. The last block grows, and is
// narrowed once it is full.
class ColumnCopies {
 public:
  // Only the first columns of a schema are copied, which bounds the cost of a write.
  static constexpr size_t kMaxColumnCount = 16;
  // A block has no copy of strings that are longer than this on average.
  static constexpr size_t kMaxStringBytes = 32;

  struct SizeBound {
    // Of the copies of a row. One that is much larger than they can be has a long string.
    size_t GetBytes(size_t row_bytes) const {
      const bool has_long_string =
          string_bytes != 0 && row_bytes > 2U * (fixed_bytes + string_bytes);
      return fixed_bytes + std::min<size_t>(string_bytes, row_bytes) -
             (has_long_string ? kMaxStringBytes : 0);
    }

    uint16_t fixed_bytes = 0;
    uint16_t string_bytes = 0;
  };
  static SizeBound ComputeSizeBound(const schema::Schema& schema);

  // `schema` outlives this object.
  ColumnCopies(const schema::Schema& schema, uint32_t block_row_count);

  uint32_t block_row_count() const { return block_row_count_; }
  // How many versions the next AddVersions() may add.
  uint32_t GetFreeRowCount() const { return block_row_count_ - row_count_ % block_row_count_; }
  void AddVersions(VersionSpan versions);

  // Returns null if the cells must be read from the versions.
  const ColumnCopy* FindCopy(size_t block_index, size_t column_index) const {
    if (column_index >= column_count_) return nullptr;
    const std::optional<ColumnCopy>& copy = copies_[block_index * column_count_ + column_index];
    return copy ? &*copy : nullptr;
  }
  std::span<const std::optional<ColumnCopy>> copies() const { return copies_; }
  // Returns the range of the column in all blocks, or nullopt if one has no copy of it.
  std::optional<ValueRange> FindValueRange(size_t column_index) const;

 private:
  const schema::Schema& schema_;
  const uint32_t column_count_;
  const uint32_t block_row_count_;
  uint32_t row_count_ = 0;
  std::vector<std::optional<ColumnCopy>> copies_;  // By block, then by column.
};

}  // namespace nyala::storage
