// Writes and reads the stored delete vectors of one segment. See docs/formats/segment.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "storage/segment/delete_vector.h"
#include "storage/segment/stored_delete_vectors.h"

namespace nyala::storage {

// A file of derived extents that is being written. Once a write has failed, Finish() fails.
class DeleteVectorFile {
 public:
  explicit DeleteVectorFile(ExtentStore& store) : writer_(store.CreateFileWriter()) {}

  // Returns the range of `bytes` in the current extent.
  ByteRange AppendBytes(std::string_view bytes);
  // Returns the extent's index in the result of Finish(), or nullopt if it has no bytes.
  std::optional<size_t> EndExtent();
  absl::StatusOr<std::vector<ExtentRef>> Finish() { return writer_->Finish(); }

 private:
  std::unique_ptr<ExtentFileWriter> writer_;
  uint64_t extent_bytes_ = 0;
  size_t extent_count_ = 0;
};

// The writers of several segments may alternate within one extent.
class DeleteVectorWriter {
 public:
  explicit DeleteVectorWriter(DeleteVectorFile& file) : file_(file) {}

  // Called for each block of the segment, in order. `vector` has no bitmap.
  void AddBlock(const BlockEntry& block, const DeleteVector& vector);
  // Returns StoredDeleteVectors::groups.
  std::vector<ByteRange> EndSegment();

 private:
  void WriteGroup();

  DeleteVectorFile& file_;
  std::vector<ByteRange> groups_;
  size_t block_count_ = 0;
  std::string bitmaps_;  // Both of the current group.
  PodBuffer<char> ends_;
};

// Serves one operation on one thread, and keeps the group that it has read last.
class DeleteVectorReader {
 public:
  // `blocks` are all of the segment's, and must outlive the reader.
  DeleteVectorReader(StoredDeleteVectorsRef stored, std::span<const BlockEntry> blocks)
      : stored_(std::move(stored)), blocks_(blocks) {}

  const StoredDeleteVectorsRef& stored() const { return stored_; }

  // Returns a vector for timestamps from `min_timestamp` on. It reads the ends only if one exceeds
  // that. Blocks. Damaged bytes give DataLoss.
  absl::StatusOr<DeleteVector> ReadVector(const BlockEntry& block, Timestamp min_timestamp);

 private:
  struct BlockVector {
    uint32_t row_count = 0;
    Timestamp max_end = 0;
    uint64_t ends_offset = 0;  // In `ends_`.
    std::string_view bitmap;   // In `bitmaps_`.
  };

  absl::Status LoadGroup(size_t group_index);
  absl::Status ReadVerified(const ByteRange& range, PodBuffer<char>& output) const;
  absl::Status ReadEnds(const BlockVector& stored, DeleteVector& output);

  StoredDeleteVectorsRef stored_;
  std::span<const BlockEntry> blocks_;

  std::optional<size_t> group_index_;
  PodBuffer<char> bitmaps_;
  std::vector<BlockVector> vectors_;
  ByteRange ends_range_;
  PodBuffer<char> ends_;  // Empty until they are needed.
};

}  // namespace nyala::storage
