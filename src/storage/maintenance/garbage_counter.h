// Counts the bytes that a merge would remove from a live segment. See
// journal/bugs/garbage-keeps-disk-full.md.
#pragma once

#include <cstdint>

#include "absl/status/status.h"
#include "schema/schema.h"
#include "storage/segment/delete_vector.h"
#include "storage/segment/segment.h"
#include "storage/segment/segment_reader.h"

namespace nyala::storage {

class GarbageCounter {
 public:
  struct Settings {
    const schema::Schema& schema;  // In which a merge would write.
    Timestamp history_floor = 0;
    uint64_t string_page_bytes = 0;  // See SegmentOptions.
  };

  // `reader` has loaded its index.
  GarbageCounter(SegmentReader& reader, const Settings& settings)
      : reader_(reader), settings_(settings) {}

  // Reads the block's directory if it has garbage. `vector` has no bitmap.
  absl::Status AddBlock(const BlockEntry& block, const DeleteVector& vector);

  // After all blocks, whose vectors were complete through `timestamp`.
  SegmentGarbage GetGarbage(Timestamp timestamp) const;

 private:
  SegmentReader& reader_;
  const Settings settings_;
  double removed_bytes_ = 0;
  double expired_bytes_ = 0;
  double system_bytes_ = 0;  // Of the blocks with garbage, without the schema's columns.
  double row_count_ = 0;     // Of those blocks.
  Timestamp max_end_ = 0;
};

}  // namespace nyala::storage
