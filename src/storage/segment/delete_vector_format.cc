#include "storage/segment/delete_vector_format.h"

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "base/checksum.h"
#include "base/coding.h"
#include "base/cpu_dispatch.h"
#include "storage/encoding/integer_encoding.h"

namespace nyala::storage {
namespace {

size_t GetBitmapSize(const BlockEntry& block) { return (block.row_count + 7) / 8; }

NYALA_VECTORIZED uint32_t CountSetBits(std::string_view bitmap) {
  uint32_t count = 0;
  for (const char bits : bitmap) count += std::popcount(static_cast<uint8_t>(bits));
  return count;
}

// Calls visit(row) for each set bit, in ascending order.
template <typename Visit>
void VisitSetBits(std::string_view bitmap, Visit visit) {
  for (size_t index = 0; index < bitmap.size(); ++index) {
    for (auto bits = static_cast<uint8_t>(bitmap[index]); bits != 0; bits &= bits - 1) {
      visit(8 * index + std::countr_zero(bits));
    }
  }
}

}  // namespace

ByteRange DeleteVectorFile::AppendBytes(std::string_view bytes) {
  writer_->Append(bytes).IgnoreError();
  return {std::exchange(extent_bytes_, extent_bytes_ + bytes.size()),
          static_cast<uint32_t>(bytes.size()), ComputeChecksum(bytes)};
}

std::optional<size_t> DeleteVectorFile::EndExtent() {
  if (std::exchange(extent_bytes_, 0) == 0) return std::nullopt;
  writer_->EndExtentWithChecksum(kDerivedExtentChecksum);
  return extent_count_++;
}

void DeleteVectorWriter::AddBlock(const BlockEntry& block, const DeleteVector& vector) {
  AppendVarint(bitmaps_, vector.rows.size());
  if (!vector.rows.empty()) {
    std::string bitmap(GetBitmapSize(block), 0);
    PodBuffer<int64_t> ends(block.row_count);
    for (size_t index = 0; index < vector.rows.size(); ++index) {
      const uint16_t row = vector.rows[index];
      bitmap[row / 8] = static_cast<char>(bitmap[row / 8] | 1 << (row % 8));
      ends[row] = static_cast<int64_t>(vector.ends[index]);
    }
    size_t end_count = 0;
    VisitSetBits(bitmap, [&](size_t row) { ends[end_count++] = ends[row]; });
    AppendVarint(bitmaps_, vector.max_end, ends_.size());
    bitmaps_.append(bitmap);
    EncodeIntegers({ends.data(), end_count}, EncodingSet::kFast, ends_);
  }
  if (++block_count_ % StoredDeleteVectors::kGroupBlockCount == 0) WriteGroup();
}

void DeleteVectorWriter::WriteGroup() {
  if (!ends_.empty()) {
    AppendPositionedRange(file_.AppendBytes(AsStringView(ends_)), bitmaps_);
    groups_.resize((block_count_ - 1) / StoredDeleteVectors::kGroupBlockCount);
    groups_.push_back(file_.AppendBytes(bitmaps_));
  }
  bitmaps_.clear();
  ends_.Clear();
}

std::vector<ByteRange> DeleteVectorWriter::EndSegment() {
  WriteGroup();
  return std::move(groups_);
}

absl::Status DeleteVectorReader::ReadVerified(const ByteRange& range,
                                              PodBuffer<char>& output) const {
  if (!range.EndsAtOrBefore(stored_->extent->location().size)) {
    return absl::DataLossError("range past the end of the delete vector extent");
  }
  PodBuffer<char> bytes(range.size);
  NYALA_RETURN_IF_ERROR(stored_->extent->Read(range.offset, bytes, CacheMode::kRandom));
  if (ComputeChecksum(AsStringView(bytes)) != range.checksum) {
    return absl::DataLossError("delete vector checksum mismatch");
  }
  output = std::move(bytes);
  return absl::OkStatus();
}

absl::Status DeleteVectorReader::LoadGroup(size_t group_index) {
  if (group_index_ == group_index) return absl::OkStatus();
  group_index_.reset();
  vectors_.clear();
  ends_.Clear();
  NYALA_RETURN_IF_ERROR(ReadVerified(stored_->groups[group_index], bitmaps_));
  ByteReader reader(AsStringView(bitmaps_));
  const auto blocks = blocks_.subspan(group_index * StoredDeleteVectors::kGroupBlockCount);
  for (const BlockEntry& block :
       blocks.first(std::min(blocks.size(), StoredDeleteVectors::kGroupBlockCount))) {
    BlockVector& vector = vectors_.emplace_back();
    vector.row_count = reader.ReadVarint();
    if (vector.row_count == 0) continue;
    vector.max_end = reader.ReadVarint();
    vector.ends_offset = reader.ReadVarint();
    vector.bitmap = reader.ReadBytes(GetBitmapSize(block));
    if (CountSetBits(vector.bitmap) != vector.row_count ||
        static_cast<uint8_t>(vector.bitmap.back()) >> ((block.row_count - 1) % 8) > 1) {
      reader.MarkFailed();
    }
  }
  ends_range_ = ReadPositionedRange(reader);
  if (!reader.ok() || !reader.empty()) return absl::DataLossError("malformed delete vector group");
  group_index_ = group_index;
  return absl::OkStatus();
}

absl::Status DeleteVectorReader::ReadEnds(const BlockVector& stored, DeleteVector& output) {
  if (ends_.empty()) NYALA_RETURN_IF_ERROR(ReadVerified(ends_range_, ends_));
  ByteReader reader(AsStringView(ends_));
  reader.ReadBytes(stored.ends_offset);
  PodBuffer<int64_t> ends(stored.row_count);
  DecodeIntegers(reader, ends);
  if (!reader.ok()) return absl::DataLossError("malformed end timestamps in a delete vector");
  std::ranges::copy(ends, output.ends.Extend(ends.size()));
  uint16_t* rows = output.rows.Extend(ends.size());
  VisitSetBits(stored.bitmap, [&](size_t row) { *rows++ = row; });
  output.max_end = stored.max_end;
  return absl::OkStatus();
}

absl::StatusOr<DeleteVector> DeleteVectorReader::ReadVector(const BlockEntry& block,
                                                            Timestamp min_timestamp) {
  DeleteVector vector{.complete_through = stored_->complete_through};
  const size_t block_index = &block - blocks_.data();
  const size_t group_index = block_index / StoredDeleteVectors::kGroupBlockCount;
  if (group_index >= stored_->groups.size() || stored_->groups[group_index].size == 0) {
    return vector;
  }
  NYALA_RETURN_IF_ERROR(LoadGroup(group_index));
  const BlockVector& stored = vectors_[block_index % StoredDeleteVectors::kGroupBlockCount];
  if (stored.row_count == 0) return vector;
  if (stored.max_end > min_timestamp) {
    NYALA_RETURN_IF_ERROR(ReadEnds(stored, vector));
    return vector;
  }
  vector.bitmap_max_end = stored.max_end;
  vector.bitmap_row_count = stored.row_count;
  vector.bitmap.AppendAll(stored.bitmap);
  return vector;
}

}  // namespace nyala::storage
