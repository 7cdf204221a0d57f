// Where the delete vectors of a live segment are on the disk. See docs/formats/segment.md.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "base/ids.h"
#include "storage/extent_store.h"
#include "storage/segment/segment_index.h"

namespace nyala::storage {

struct StoredDeleteVectors {
  // The vectors of this many consecutive blocks form a group, which is one read.
  static constexpr size_t kGroupBlockCount = 64;

  // They have exactly the rows with an end at or below this.
  Timestamp complete_through = 0;
  // Derived, and shared with other segments of the tablet. Null if no row is superseded.
  ExtentRef extent;
  // The bitmaps of each group. A group with an empty range, or without one, has no superseded row.
  std::vector<ByteRange> groups;
};

using StoredDeleteVectorsRef = std::shared_ptr<const StoredDeleteVectors>;

// Holds the latest stored vectors of a segment, or null. Thread-safe.
class DeleteVectorSlot {
 public:
  DeleteVectorSlot() = default;
  DeleteVectorSlot(const DeleteVectorSlot& other) : vectors_(other.GetVectors()) {}
  DeleteVectorSlot& operator=(const DeleteVectorSlot&) = delete;

  StoredDeleteVectorsRef GetVectors() const {
    const std::lock_guard lock(mutex_);
    return vectors_;
  }
  void SetVectors(StoredDeleteVectorsRef vectors) {
    const std::lock_guard lock(mutex_);
    vectors_.swap(vectors);
    cold_join_row_count_ = 0;
  }
  // Has no effect if `damaged` were already replaced.
  void DiscardVectors(const StoredDeleteVectorsRef& damaged) {
    const std::lock_guard lock(mutex_);
    if (vectors_ == damaged) vectors_.reset();
  }

  // The rows that scans have read from the disk to join them with newer segments, since the last
  // SetVectors().
  uint64_t GetColdJoinRowCount() const {
    const std::lock_guard lock(mutex_);
    return cold_join_row_count_;
  }
  void CountColdJoinRows(uint64_t row_count) {
    const std::lock_guard lock(mutex_);
    cold_join_row_count_ += row_count;
  }

 private:
  mutable std::mutex mutex_;
  StoredDeleteVectorsRef vectors_;
  uint64_t cold_join_row_count_ = 0;
};

}  // namespace nyala::storage
