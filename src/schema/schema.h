// A table's columns and primary key in one version, and the layout of its row values.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/coding.h"
#include "schema/types.h"

namespace nyala::schema {

inline constexpr size_t kMaxColumnCount = 1000;
inline constexpr size_t kMaxKeyColumnCount = 32;
inline constexpr size_t kMaxNameBytes = 256;
inline constexpr size_t kMaxKeyBytes = 32 * kKiB;       // Of an encoded key.
inline constexpr size_t kMaxRowValueBytes = 32 * kMiB;  // Of an encoded row value, when written.
inline constexpr size_t kMaxDefaultBytes = 64 * kKiB;

using ColumnId = uint32_t;  // Starts at 1, and is never reused within a table.
using SchemaVersion = uint32_t;

// Only the name of a column ever changes. A row written before the column was added therefore
// always reads as GetDefaultCell().
struct Column {
  std::string name;
  DataType type;
  bool is_nullable = true;
  std::optional<std::string> default_bytes;  // From EncodeCell().
  ColumnId id = 0;                           // Assigned by Schema.
  bool is_version = false;     // Set by Schema::Create(). See Schema::version_column_index().
  bool is_atomic_key = false;  // Likewise. See Schema::atomic_key_column_count().

  // The default; otherwise null if the column is nullable; otherwise absent.
  Cell GetDefaultCell() const {
    if (default_bytes) return Cell::FromBytes(*default_bytes);
    return is_nullable ? Cell::MakeNull() : Cell{};
  }

  friend bool operator==(const Column&, const Column&) = default;
};

void AppendColumn(std::string& output, const Column& column);
Column ReadColumn(ByteReader& reader);  // Not validated.

// Returns InvalidArgument with a message that names `column`.
absl::Status MakeColumnError(const Column& column, absl::string_view problem);

// Checks a cell that is not absent against the type and nullability of `column`.
absl::Status ValidateColumnCell(const Column& column, Cell cell);

// Where a column is stored. See row.h for the layout of a row value.
struct ColumnSlot {
  bool is_key = false;
  uint8_t width = 0;      // GetFixedWidth().
  uint16_t position = 0;  // Among the key columns in key order, or among the value columns.
  uint32_t offset = 0;    // In a row value: of the cell, or of a string's uint32 end offset.
};

class Schema;
using SchemaRef = std::shared_ptr<const Schema>;

// Immutable and thread-safe. A "column index" is an index into columns(), which are in the user's
// order. The columns outside the primary key are the "value columns".
class Schema {
 public:
  // Makes version 1: assigns the column IDs, and makes the key columns non-nullable. A key column
  // has no default, and is not floating-point.
  static absl::StatusOr<SchemaRef> Create(std::vector<Column> columns,
                                          const std::vector<std::string>& primary_key,
                                          const std::string& version_column = "",
                                          const std::vector<std::string>& atomic_key_columns = {});

  // Validates columns whose IDs are already assigned.
  static absl::StatusOr<SchemaRef> CreateVersion(SchemaVersion version, ColumnId next_column_id,
                                                 std::vector<Column> columns,
                                                 const std::vector<ColumnId>& key_column_ids,
                                                 bool is_read_only = false);

  static absl::StatusOr<SchemaRef> Decode(std::string_view bytes);
  const std::string& encoded() const { return encoded_; }

  SchemaVersion version() const { return version_; }
  ColumnId next_column_id() const { return next_column_id_; }

  // Tablets accept only replicated writes in this version. See TaskAttempt::MakeReplicated().
  bool is_read_only() const { return is_read_only_; }

  const std::vector<Column>& columns() const { return columns_; }
  size_t column_count() const { return columns_.size(); }
  const Column& column(size_t column_index) const { return columns_[column_index]; }
  const ColumnSlot& slot(size_t column_index) const { return slots_[column_index]; }

  const std::vector<uint32_t>& key_column_indexes() const { return key_column_indexes_; }
  const std::vector<uint32_t>& value_column_indexes() const { return value_column_indexes_; }

  // A write whose cell in this value column is below the stored row's is ignored. A delete then
  // leaves a *deleted value*, which keeps only that cell. See IsDeletedValue().
  const std::optional<uint32_t>& version_column_index() const { return version_column_index_; }

  // Rows that are equal in this many leading key columns always share a tablet, and can be written
  // atomically. 0 if the table has no such columns.
  size_t atomic_key_column_count() const { return atomic_key_column_count_; }
  std::vector<std::string> ListAtomicKeyColumnNames() const;

  std::optional<size_t> FindColumnByName(std::string_view name) const;
  std::optional<size_t> FindColumnById(ColumnId id) const;

  // The size of a bitmap with one bit per value column, and one more with a version column.
  size_t bitmap_bytes() const {
    return (value_column_indexes_.size() + (version_column_index_ ? 8 : 7)) / 8;
  }
  // Where a row value's end offsets begin, and where its string contents begin.
  size_t end_offsets_start() const { return end_offsets_start_; }
  size_t fixed_bytes() const { return fixed_bytes_; }

 private:
  Schema() = default;

  void ComputeLayout();

  SchemaVersion version_ = 0;
  ColumnId next_column_id_ = 0;
  std::vector<Column> columns_;  // IDs ascend.
  std::vector<ColumnSlot> slots_;
  std::vector<uint32_t> key_column_indexes_;
  std::vector<uint32_t> value_column_indexes_;
  std::optional<uint32_t> version_column_index_;
  size_t atomic_key_column_count_ = 0;
  size_t end_offsets_start_ = 0;
  size_t fixed_bytes_ = 0;
  std::string encoded_;
  bool is_read_only_ = false;
};

}  // namespace nyala::schema
