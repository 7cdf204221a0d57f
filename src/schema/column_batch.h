// Scan results as Arrow-layout buffers. The server builds them, and the client reads them in place.
#pragma once

#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/shared_buffer.h"
#include "schema/types.h"

namespace nyala::schema {

// Of each buffer of a decoded batch. The size of an encoded batch is a multiple of it.
inline constexpr size_t kBufferAlignment = 16;

// A growable buffer whose new bytes are uninitialized.
class ByteBuffer {
 public:
  // Returns the `byte_count` new bytes. Invalidates earlier pointers.
  char* Extend(size_t byte_count) {
    if (byte_count > capacity_ - size_) Reserve(2 * size_ + byte_count);
    size_ += byte_count;
    return data_.get() + size_ - byte_count;
  }
  void Reserve(size_t capacity);
  void Truncate(size_t size) { size_ = size; }

  // Leaves this buffer empty.
  SharedBuffer Release();

  std::string_view view() const { return {data_.get(), size_}; }
  char* data() { return data_.get(); }
  size_t size() const { return size_; }

 private:
  std::unique_ptr<char[]> data_;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

// An LZ4 block within a buffer.
struct CompressedRun {
  uint32_t offset = 0;
  uint32_t compressed_size = 0;
  uint32_t plain_size = 0;
};

// An LZ4 block that belongs at `offset` of a column's plain contents.
struct CompressedValues {
  size_t offset = 0;
  SharedBuffer block;
  size_t plain_size = 0;
};

// The string contents of one column stay below 2 GiB.
class ColumnBuilder {
 public:
  explicit ColumnBuilder(TypeKind kind) : kind_(kind), width_(GetFixedWidth(kind)) {}

  TypeKind kind() const { return kind_; }
  size_t GetRowCount() const {
    return width_ != 0 ? values_.size() / width_ : end_offsets_.size() / sizeof(int32_t);
  }
  // Both count compressed contents with their plain size.
  size_t GetValueByteCount() const { return values_.size() + compressed_plain_bytes_; }
  size_t GetByteCount() const { return GetValueByteCount() + end_offsets_.size(); }

  void AppendBytes(std::string_view bytes) {
    if (!bytes.empty()) std::memcpy(values_.Extend(bytes.size()), bytes.data(), bytes.size());
    if (width_ == 0) {
      const auto end = static_cast<int32_t>(GetValueByteCount());
      std::memcpy(end_offsets_.Extend(sizeof(end)), &end, sizeof(end));
    }
  }
  void AppendNull();
  void AppendCell(Cell cell) { cell.has_value() ? AppendBytes(cell.bytes) : AppendNull(); }

  // Bulk access. values() holds the cells back to back (a bool takes one byte here). For a string
  // column, end_offsets() holds one int32 per row: GetValueByteCount() after its contents.
  ByteBuffer& values() { return values_; }
  ByteBuffer& end_offsets() { return end_offsets_; }

  // Appends string contents as an LZ4 block, which is smaller than `plain_size` and which
  // ColumnBatch::Decode() decompresses. The block is not copied. The caller appends the rows' end
  // offsets.
  void AppendCompressedValues(SharedBuffer block, size_t plain_size);

  // Makes a row that was appended null. At most once per row.
  void MarkNull(size_t row_index);

 private:
  friend class ColumnBatchBuilder;

  void MoveRowsFrom(ColumnBuilder& source);

  TypeKind kind_;
  size_t width_;
  ByteBuffer values_;
  ByteBuffer end_offsets_;
  ByteBuffer validity_;  // Covers the rows up to the last null.
  size_t null_count_ = 0;
  std::vector<CompressedValues> compressed_values_;
  size_t compressed_plain_bytes_ = 0;
};

// The wire form of a batch is the concatenation of `pieces`.
struct EncodedColumnBatch {
  std::vector<SharedBuffer> pieces;
  size_t byte_count = 0;
  size_t row_count = 0;
};

class ColumnBatchBuilder {
 public:
  explicit ColumnBatchBuilder(std::span<const TypeKind> types);

  size_t column_count() const { return columns_.size(); }
  ColumnBuilder& column(size_t index) { return columns_[index]; }

  // Counts rows that were appended to every column. A batch without columns has rows too.
  void AddRows(size_t row_count) { row_count_ += row_count; }
  size_t row_count() const { return row_count_; }
  size_t GetByteCount() const;

  bool HasCompressedValues() const;

  // Reserves `factor` times the present size of each buffer.
  void ExpectGrowth(double factor);

  // Appends the rows of `source`, which has the same types and no compressed values, and empties
  // it.
  void MoveRowsFrom(ColumnBatchBuilder& source);

  // Large buffers are moved into the result, and small ones are copied together. The builder is
  // empty afterwards, and can be used again. No rows give no pieces.
  EncodedColumnBatch Finish();

 private:
  std::vector<ColumnBuilder> columns_;
  size_t row_count_ = 0;
};

// The buffers of one Arrow array.
struct ColumnData {
  TypeKind kind = TypeKind::kInt64;
  size_t null_count = 0;
  std::string_view validity;  // Empty if `null_count` is 0.
  std::string_view offsets;   // Strings only: row_count + 1 int32 values.
  std::string_view values;    // One bit per row for kBool.

  Cell GetCell(size_t row_index) const;
};

// Immutable. Copies share the buffers.
class ColumnBatch {
 public:
  ColumnBatch() = default;

  // Validates untrusted `bytes` against the expected `types`, and copies them only if they are
  // compressed or not aligned to kBufferAlignment.
  static absl::StatusOr<ColumnBatch> Decode(SharedBuffer bytes, std::span<const TypeKind> types);

  static ColumnBatch MakeEmpty(std::span<const TypeKind> types);

  size_t row_count() const { return row_count_; }
  const std::vector<ColumnData>& columns() const { return columns_; }
  const SharedBuffer& buffer() const { return buffer_; }  // Holds every column's buffers.

 private:
  SharedBuffer buffer_;
  size_t row_count_ = 0;
  std::vector<ColumnData> columns_;
};

}  // namespace nyala::schema
