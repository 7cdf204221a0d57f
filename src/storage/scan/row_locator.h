// Finds where the latest rows of keys are stored, without waiting for the disk.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/shared_buffer.h"
#include "storage/segment/read_batch.h"
#include "storage/segment/row_group.h"
#include "storage/segment/segment_reader.h"

namespace nyala::storage {

struct StoredCell {
  uint32_t column_index = 0;  // In the schema.
  uint32_t position = 0;      // In the segment's columns.
  CellLocation location;
  SegmentReader::PageRef cached_page;  // May be null.
};

// The search for one key, from the newest segment to the oldest.
struct RowSearch {
  // The next step in the current segment, or the result.
  enum class State : uint8_t {
    kFindBlock,
    kProbeFilter,
    kFindRowGroup,
    kSearchRowGroup,
    kSearchKeyPage,
    kReadTombstone,
    kFound,
    kAbsent,
  };

  std::string_view key;
  uint64_t key_hash = 0;
  bool needs_cells = false;
  State state = State::kFindBlock;

  size_t reader_index = 0;
  const BlockEntry* block = nullptr;
  bool caches_pages = false;
  bool computes_filter = false;  // The block's key filter is neither stored nor cached.
  ByteRange row_group;
  SegmentReader::DirectoryRef directory;
  uint32_t row = 0;  // In the block.

  // For kFound. A value column that the segment lacks has no cell.
  bool is_tombstone = false;
  std::vector<StoredCell> cells;
  SharedBuffer row_group_bytes;  // Holds the copied pages of `cells`.
};

class RowLocator {
 public:
  // Locates the cells of `column_indexes`, which ascend. The arguments must outlive it.
  RowLocator(const schema::Schema& schema, std::span<const uint32_t> column_indexes,
             std::span<SegmentReader> newest_first, ReadBatch& batch)
      : schema_(schema), column_indexes_(column_indexes), readers_(newest_first), batch_(batch) {}

  // Returns true if `search` has its result, and false if it needs another round of the batch. Only
  // an uncached index or truncated index key blocks.
  absl::StatusOr<bool> AdvanceSearch(RowSearch& search);

 private:
  using State = RowSearch::State;

  // Each returns the next state: the same one while it waits, and kAbsent for the next segment.
  absl::StatusOr<State> RunStep(SegmentReader& reader, RowSearch& search);
  absl::StatusOr<State> ProbeFilter(SegmentReader& reader, RowSearch& search);
  // Follows a key filter that has passed, or was skipped.
  absl::StatusOr<State> ChooseAccessPath(SegmentReader& reader, RowSearch& search);
  absl::StatusOr<State> LocateRowGroup(SegmentReader& reader, RowSearch& search);
  absl::StatusOr<State> SearchCachedPages(SegmentReader& reader, RowSearch& search);
  absl::StatusOr<State> SearchRowGroup(SegmentReader& reader, RowSearch& search);
  absl::StatusOr<State> SearchKeyPage(SegmentReader& reader, RowSearch& search);
  absl::StatusOr<State> ReadTombstone(SegmentReader& reader, RowSearch& search);

  // Returns null while it waits. The result is valid until the next step.
  absl::StatusOr<SegmentReader::PageRef> GetSystemPage(SegmentReader& reader,
                                                       const RowSearch& search,
                                                       SystemColumn column);
  absl::Status ListCells(const SegmentReader& reader, RowSearch& search) const;
  absl::Status LocateCellsInDirectory(const SegmentReader& reader, RowSearch& search) const;

  const schema::Schema& schema_;
  const std::span<const uint32_t> column_indexes_;
  const std::span<SegmentReader> readers_;
  ReadBatch& batch_;
  ColumnVector scratch_{false};
};

}  // namespace nyala::storage
