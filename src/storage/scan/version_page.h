// Reads every version that a snapshot of a tablet can see after a timestamp, a page at a time. See
// journal/decisions/change-stream.md.
//
// Time is divided into *windows*, and a window into pages in the order of key and timestamp. A
// position refers to no file or log index, so any replica, or a descendant, continues from it.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "schema/column_batch.h"
#include "schema/key_encoding.h"
#include "storage/tablet_contents.h"

namespace nyala::storage {

struct VersionPosition {
  Timestamp timestamp = 0;  // All versions up to it have been read.
  // Unless it is zero, so have those up to it that precede (`next_key`, `next_timestamp`).
  Timestamp window_end = 0;
  std::string next_key;
  Timestamp next_timestamp = 0;
};

struct VersionPageRequest {
  VersionPosition position;  // Its timestamp is at least the history floor.
  // The contents have every version up to it. At least both timestamps of `position`.
  Timestamp complete_timestamp = 0;
  schema::KeyRange keys;
  std::function<bool(std::string_view key)> selects_key;  // Null selects all.
  uint64_t max_bytes = 0;                                 // Soft. A page always makes progress.
};

// Appends one page to `output`, which has the types of schema::ListChangeColumns(), and returns the
// position after it. Appends nothing if it fails. Blocks, and reports damage like a TabletView.
absl::StatusOr<VersionPosition> ReadVersionPage(const TabletContents& contents,
                                                const VersionPageRequest& request,
                                                schema::ColumnBatchBuilder& output);

}  // namespace nyala::storage
