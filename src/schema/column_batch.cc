// An encoded batch is a header, and then each column's validity bitmap (if it has nulls), offsets
// (if it holds strings) and values. The header and each buffer are padded to kBufferAlignment.
//   header: uint32 version | uint32 row count | per column: uint32 null count, uint32 values size
#include "schema/column_batch.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "base/check.h"
#include "base/coding.h"
#include "schema/batch_compression.h"
#include "schema/row.h"

namespace nyala::schema {
namespace {

constexpr uint32_t kFormatVersion = 1;
// A smaller buffer costs less to copy than to send as a separate piece.
constexpr size_t kMinPieceBytes = 16 * kKiB;

size_t GetBitmapBytes(size_t bit_count) { return (bit_count + 7) / 8; }
size_t GetPaddingBytes(size_t size) { return -size % kBufferAlignment; }

void FillBytes(ByteBuffer& buffer, size_t byte_count, int byte) {
  if (byte_count != 0) std::memset(buffer.Extend(byte_count), byte, byte_count);
}

void PackBools(ByteBuffer& buffer) {
  const size_t row_count = buffer.size();
  FillBytes(buffer, -row_count % 8, 0);
  for (size_t index = 0; index < GetBitmapBytes(row_count); ++index) {
    // The multiplication moves the lowest bit of byte N to bit 56 + N.
    const uint64_t bits = LoadFixed<uint64_t>(buffer.data() + 8 * index) & 0x0101010101010101;
    buffer.data()[index] = static_cast<char>((bits * 0x0102040810204080) >> 56);
  }
  buffer.Truncate(GetBitmapBytes(row_count));
}

class PieceWriter {
 public:
  explicit PieceWriter(size_t expected_byte_count) {
    small_pieces_.Reserve(std::min(expected_byte_count, kMinPieceBytes));
  }

  void AppendUint32(size_t value) {
    StoreFixed(small_pieces_.Extend(sizeof(uint32_t)), static_cast<uint32_t>(value));
  }

  // Empties `buffer`, and pads the output.
  void AppendBuffer(ByteBuffer& buffer) {
    if (buffer.size() >= kMinPieceBytes) {
      ReleaseBuffer(small_pieces_);
      ReleaseBuffer(buffer);
    } else {
      buffer.view().copy(small_pieces_.Extend(buffer.size()), buffer.size());
      buffer.Truncate(0);
    }
    AppendPadding();
  }

  // Like AppendBuffer(), with each of `compressed` inserted at its offset.
  void AppendInterleaved(ByteBuffer& buffer, std::vector<CompressedValues> compressed) {
    if (compressed.empty()) return AppendBuffer(buffer);
    ReleaseBuffer(small_pieces_);
    const SharedBuffer plain = buffer.Release();
    size_t offset = 0;
    for (CompressedValues& values : compressed) {
      AppendPiece(plain.Slice(plain.view().substr(offset, values.offset - offset)));
      offset = values.offset;
      runs_.push_back({static_cast<uint32_t>(batch_.byte_count),
                       static_cast<uint32_t>(values.block.size()),
                       static_cast<uint32_t>(values.plain_size)});
      saved_bytes_ += values.plain_size - values.block.size();
      AppendPiece(std::move(values.block));
    }
    AppendPiece(plain.Slice(plain.view().substr(offset)));
    AppendPadding();
  }

  void AppendPadding() {
    FillBytes(small_pieces_,
              GetPaddingBytes(batch_.byte_count + small_pieces_.size() + saved_bytes_), 0);
  }

  EncodedColumnBatch Finish(size_t row_count) {
    ReleaseBuffer(small_pieces_);
    batch_.row_count = row_count;
    if (!runs_.empty()) WrapCompressedBatch(runs_, batch_);
    return std::move(batch_);
  }

 private:
  void ReleaseBuffer(ByteBuffer& buffer) {
    if (buffer.size() != 0) AppendPiece(buffer.Release());
  }

  void AppendPiece(SharedBuffer piece) {
    if (piece.empty()) return;
    batch_.byte_count += piece.size();
    batch_.pieces.push_back(std::move(piece));
  }

  ByteBuffer small_pieces_;
  EncodedColumnBatch batch_;
  std::vector<CompressedRun> runs_;
  size_t saved_bytes_ = 0;
};

std::string_view ReadPaddedBytes(ByteReader& reader, size_t size) {
  return reader.ReadBytes(size + GetPaddingBytes(size)).substr(0, size);
}

size_t CountSetBits(std::string_view bitmap, size_t bit_count) {
  size_t count = 0;
  size_t index = 0;
  for (; index + 64 <= bit_count; index += 64) {
    count += std::popcount(LoadFixed<uint64_t>(bitmap.data() + index / 8));
  }
  for (; index < bit_count; ++index) count += size_t{TestBit(bitmap.data(), index)};
  return count;
}

bool HasValidOffsets(const ColumnData& column) {
  if (LoadFixed<int32_t>(column.offsets.data()) != 0) return false;
  int32_t end = 0;
  bool is_sorted = true;
  for (size_t offset = 0; offset < column.offsets.size(); offset += sizeof(int32_t)) {
    const auto next_end = LoadFixed<int32_t>(column.offsets.data() + offset);
    is_sorted &= next_end >= end;
    end = next_end;
  }
  return is_sorted && static_cast<size_t>(end) == column.values.size();
}

bool IsValidColumn(const ColumnData& column, size_t row_count) {
  if (column.null_count != 0 &&
      CountSetBits(column.validity, row_count) + column.null_count != row_count) {
    return false;
  }
  const size_t width = GetFixedWidth(column.kind);
  if (width == 0) return HasValidOffsets(column);
  return column.values.size() ==
         (column.kind == TypeKind::kBool ? GetBitmapBytes(row_count) : row_count * width);
}

}  // namespace

void ByteBuffer::Reserve(size_t capacity) {
  if (capacity <= capacity_) return;
  capacity_ = std::max<size_t>(capacity, 64);
  std::unique_ptr<char[]> data = std::make_unique_for_overwrite<char[]>(capacity_);
  view().copy(data.get(), size_);
  data_ = std::move(data);
}

SharedBuffer ByteBuffer::Release() {
  const std::string_view bytes = view();
  size_ = capacity_ = 0;
  return {std::shared_ptr<char[]>(std::move(data_)), bytes};
}

void ColumnBuilder::AppendNull() {
  if (width_ == 0) AppendBytes({});
  FillBytes(values_, width_, 0);
  MarkNull(GetRowCount() - 1);
}

void ColumnBuilder::AppendCompressedValues(SharedBuffer block, size_t plain_size) {
  compressed_values_.push_back({values_.size(), std::move(block), plain_size});
  compressed_plain_bytes_ += plain_size;
}

void ColumnBuilder::MarkNull(size_t row_index) {
  const size_t byte_index = row_index / 8;
  if (byte_index >= validity_.size()) FillBytes(validity_, byte_index + 1 - validity_.size(), 0xff);
  char& byte = validity_.data()[byte_index];
  byte = static_cast<char>(byte & ~(1 << (row_index % 8)));
  ++null_count_;
}

void ColumnBuilder::MoveRowsFrom(ColumnBuilder& source) {
  const size_t first_row = GetRowCount();
  const auto shift = static_cast<int32_t>(GetValueByteCount());
  const std::string_view source_ends = source.end_offsets_.view();
  char* ends = end_offsets_.Extend(source_ends.size());
  for (size_t offset = 0; offset < source_ends.size(); offset += sizeof(int32_t)) {
    StoreFixed(ends + offset, LoadFixed<int32_t>(source_ends.data() + offset) + shift);
  }
  source.values_.view().copy(values_.Extend(source.values_.size()), source.values_.size());
  for (size_t row = 0; row < 8 * source.validity_.size(); ++row) {
    if (!TestBit(source.validity_.data(), row)) MarkNull(first_row + row);
  }
  for (ByteBuffer* buffer : {&source.values_, &source.end_offsets_, &source.validity_}) {
    buffer->Truncate(0);
  }
  source.null_count_ = 0;
}

ColumnBatchBuilder::ColumnBatchBuilder(std::span<const TypeKind> types) {
  columns_.reserve(types.size());
  for (const TypeKind kind : types) columns_.emplace_back(kind);
}

size_t ColumnBatchBuilder::GetByteCount() const {
  size_t byte_count = 0;
  for (const ColumnBuilder& column : columns_) byte_count += column.GetByteCount();
  return byte_count;
}

bool ColumnBatchBuilder::HasCompressedValues() const {
  return std::ranges::any_of(
      columns_, [](const ColumnBuilder& column) { return !column.compressed_values_.empty(); });
}

void ColumnBatchBuilder::ExpectGrowth(double factor) {
  for (ColumnBuilder& column : columns_) {
    for (ByteBuffer* buffer : {&column.values_, &column.end_offsets_}) {
      buffer->Reserve(static_cast<size_t>(static_cast<double>(buffer->size()) * factor));
    }
  }
}

void ColumnBatchBuilder::MoveRowsFrom(ColumnBatchBuilder& source) {
  for (size_t index = 0; index < columns_.size(); ++index) {
    columns_[index].MoveRowsFrom(source.columns_[index]);
  }
  row_count_ += std::exchange(source.row_count_, 0);
}

EncodedColumnBatch ColumnBatchBuilder::Finish() {
  if (row_count_ == 0) return {};
  PieceWriter writer(GetByteCount() + 4 * kBufferAlignment * (columns_.size() + 1));
  writer.AppendUint32(kFormatVersion);
  writer.AppendUint32(row_count_);
  for (ColumnBuilder& column : columns_) {
    NYALA_CHECK(column.GetRowCount() == row_count_, "a column has ", column.GetRowCount(),
                " rows, and its batch ", row_count_);
    if (column.kind_ == TypeKind::kBool) PackBools(column.values_);
    writer.AppendUint32(column.null_count_);
    writer.AppendUint32(column.GetValueByteCount());
  }
  writer.AppendPadding();
  for (ColumnBuilder& column : columns_) {
    if (std::exchange(column.null_count_, 0) != 0) {
      FillBytes(column.validity_, GetBitmapBytes(row_count_) - column.validity_.size(), 0xff);
      writer.AppendBuffer(column.validity_);
    }
    if (column.width_ == 0) {
      writer.AppendUint32(0);
      writer.AppendBuffer(column.end_offsets_);
    }
    column.compressed_plain_bytes_ = 0;
    writer.AppendInterleaved(column.values_, std::exchange(column.compressed_values_, {}));
  }
  return writer.Finish(std::exchange(row_count_, 0));
}

Cell ColumnData::GetCell(size_t row_index) const {
  if (null_count != 0 && !TestBit(validity.data(), row_index)) return Cell::MakeNull();
  if (kind == TypeKind::kBool) {
    return Cell::FromBytes({TestBit(values.data(), row_index) ? "\1" : "", 1});
  }
  if (const size_t width = GetFixedWidth(kind); width != 0) {
    return Cell::FromBytes(values.substr(row_index * width, width));
  }
  const auto start = LoadFixed<int32_t>(offsets.data() + row_index * sizeof(int32_t));
  const auto end = LoadFixed<int32_t>(offsets.data() + (row_index + 1) * sizeof(int32_t));
  return Cell::FromBytes(values.substr(start, end - start));
}

ColumnBatch ColumnBatch::MakeEmpty(std::span<const TypeKind> types) {
  ColumnBatch batch;
  batch.buffer_ = SharedBuffer(std::string(kBufferAlignment, '\0'));
  for (const TypeKind kind : types) {
    ColumnData& column = batch.columns_.emplace_back(ColumnData{.kind = kind});
    if (GetFixedWidth(kind) == 0) column.offsets = batch.buffer_.view().substr(0, sizeof(int32_t));
  }
  return batch;
}

absl::StatusOr<ColumnBatch> ColumnBatch::Decode(SharedBuffer bytes,
                                                std::span<const TypeKind> types) {
  ColumnBatch batch;
  if (IsCompressedBatch(bytes.view())) {
    batch.buffer_ = DecompressBatch(bytes.view()).value_or(SharedBuffer());
  } else if (std::bit_cast<uintptr_t>(bytes.data()) % kBufferAlignment == 0) {
    batch.buffer_ = std::move(bytes);
  } else {
    static_assert(__STDCPP_DEFAULT_NEW_ALIGNMENT__ >= kBufferAlignment);
    ByteBuffer copy;
    bytes.view().copy(copy.Extend(bytes.size()), bytes.size());
    batch.buffer_ = copy.Release();
  }
  ByteReader reader(batch.buffer_.view());
  ByteReader header(ReadPaddedBytes(reader, 2 * sizeof(uint32_t) * (types.size() + 1)));
  bool is_valid = header.ReadFixed<uint32_t>() == kFormatVersion;
  const size_t row_count = batch.row_count_ = header.ReadFixed<uint32_t>();
  batch.columns_.reserve(types.size());
  for (const TypeKind kind : types) {
    ColumnData& column = batch.columns_.emplace_back(ColumnData{kind});
    column.null_count = header.ReadFixed<uint32_t>();
    if (column.null_count != 0)
      column.validity = ReadPaddedBytes(reader, GetBitmapBytes(row_count));
    if (GetFixedWidth(kind) == 0) {
      column.offsets = ReadPaddedBytes(reader, (row_count + 1) * sizeof(int32_t));
    }
    column.values = ReadPaddedBytes(reader, header.ReadFixed<uint32_t>());
    is_valid = is_valid && reader.ok() && IsValidColumn(column, row_count);
  }
  if (!is_valid || !reader.empty()) return absl::InvalidArgumentError("malformed column batch");
  return batch;
}

}  // namespace nyala::schema
