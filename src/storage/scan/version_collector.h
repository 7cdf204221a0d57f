// Finds the versions of one page of ReadVersionPage(), without reading their values.
//
// Flushes and merges drop tombstones, so a delete is inferred: a key has changed where one of its
// history rows ends, and at the first timestamp of its live row. If no row begins there, the
// change is a delete.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/status/status.h"
#include "storage/scan/version_page.h"
#include "storage/segment/key_bounds.h"

namespace nyala::storage {

// The rows of one block or memtable that belong to the page.
struct VersionSource {
  const Memtable* memtable = nullptr;
  std::vector<const Version*> versions;

  SegmentReader* reader = nullptr;
  SegmentReader::DirectoryRef directory;
  ColumnVector keys{false};  // Owns the keys of the block's references.
};

struct VersionReference {
  enum class Kind : uint8_t { kRow, kTombstone, kInferredDelete };

  std::pair<std::string_view, Timestamp> GetOrder() const { return {key, timestamp}; }

  std::string_view key;
  Timestamp timestamp = 0;
  uint32_t source_index = 0;
  uint32_t row = 0;  // In the block, or in VersionSource::versions. It has the key's cells.
  uint32_t estimated_bytes = 0;
  Kind kind = Kind::kRow;
};

class VersionCollector {
 public:
  // Both arguments outlive this object, and `request.position` has a window.
  VersionCollector(const TabletContents& contents, const VersionPageRequest& request);

  absl::Status CollectVersions();

  // Ends the page before versions()[`count`].
  void TruncatePage(size_t count);

  // By key and then by timestamp.
  const std::vector<VersionReference>& versions() const { return versions_; }
  const std::deque<VersionSource>& sources() const { return sources_; }
  VersionPosition GetNextPosition() const;

 private:
  using Order = std::pair<std::string_view, Timestamp>;

  // The blocks of one segment that are still to be read.
  struct BlockCursor {
    SegmentReader* reader;
    std::span<const BlockEntry> blocks;
    KeyBounds bounds = {};  // Of the first. The index may have only a prefix that all keys share.
  };

  bool IsInWindow(Timestamp timestamp) const {
    return timestamp > position_.timestamp && timestamp <= position_.window_end;
  }
  bool IsPastPage(Order order) const { return end_ && order >= Order(end_->first, end_->second); }
  bool IsInPage(Order order) const;
  absl::StatusOr<std::vector<BlockCursor>> OpenSegments();
  absl::Status SkipBlocksOutsideWindow(BlockCursor& cursor) const;
  absl::Status CollectBlock(SegmentReader& reader, const BlockEntry& block);
  void CollectMemtable(const MemtablePrefix& prefix);
  void MergeNewVersions(size_t old_count);

  const TabletContents& contents_;
  const VersionPageRequest& request_;
  const VersionPosition& position_ = request_.position;
  const schema::KeyRange keys_;
  const Order start_;
  uint32_t min_row_bytes_ = 0;
  std::optional<std::pair<std::string, Timestamp>> end_;  // Unset if the page ends the window.
  std::deque<SegmentReader> readers_;
  std::deque<VersionSource> sources_;
  std::vector<VersionReference> versions_;
  uint64_t estimated_bytes_ = 0;  // Of `versions_`.
};

}  // namespace nyala::storage
