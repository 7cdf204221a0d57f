// A file of segments that is being written.
#pragma once

#include <atomic>
#include <memory>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/status/status.h"
#include "storage/extent_store.h"
#include "storage/segment/segment.h"

namespace nyala::storage {

// An ExtentFileWriter whose extents are segments. Once a write has failed, Finish() fails.
class SegmentFile {
 public:
  // Identifies a segment until the file is durable.
  struct PendingSegment {
    SegmentSummary summary;
    size_t extent_index = 0;
    uint64_t cache_id = 0;
    CacheHint index_hint;
  };

  explicit SegmentFile(ExtentStore& store) : writer_(store.CreateFileWriter()) {}
  explicit SegmentFile(std::unique_ptr<ExtentFileWriter> writer) : writer_(std::move(writer)) {}

  void Append(std::string_view bytes);
  PendingSegment EndSegment(const SegmentSummary& summary, uint64_t cache_id);
  // Drops what was appended since the last segment ended.
  void AbandonSegment();

  absl::Status Finish();

  // After Finish().
  SegmentRef GetSegment(const PendingSegment& pending) const;

  const absl::Status& status() const { return status_; }
  uint64_t appended_bytes() const { return appended_bytes_; }  // May be called on any thread.
  // Returns what was appended since the last segment ended.
  uint64_t GetSegmentBytes() const { return appended_bytes_ - segment_start_; }

 private:
  std::unique_ptr<ExtentFileWriter> writer_;
  absl::Status status_;
  std::atomic<uint64_t> appended_bytes_ = 0;
  uint64_t segment_start_ = 0;
  size_t extent_count_ = 0;
  std::vector<ExtentRef> extents_;
};

}  // namespace nyala::storage
