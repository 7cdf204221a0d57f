// A delete vector lists the rows of one block of a live segment that newer segments and memtables
// have superseded. A row's *end* is the timestamp of the version that superseded it.
//
// An end is a fact about the tablet's history, not about its files, so it stays true through the
// flushes and compactions of newer data, and every view of the tablet may use it.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/ids.h"
#include "storage/pod_buffer.h"

namespace nyala::storage {

struct DeleteVector {
  void AddRow(uint16_t row, Timestamp end);
  // Adds those of `source.rows` whose end lies in [first_end, last_end].
  void AddRowsEndingIn(const DeleteVector& source, Timestamp first_end, Timestamp last_end);
  // Returns the union, without spare capacity. `added` has other rows, and no bitmap.
  DeleteVector CombineWith(const DeleteVector& added) const;

  // Both require a `timestamp` of at least `bitmap_max_end`. MaskRows() clears the byte of each row
  // that is superseded at it. `mask` is followed by kPaddingBytes.
  void MaskRows(Timestamp timestamp, uint8_t* mask) const;
  size_t CountRows(Timestamp timestamp) const;

  size_t GetAllocatedBytes() const {
    return sizeof(*this) + rows.allocated_bytes() + ends.allocated_bytes() +
           bitmap.allocated_bytes();
  }

  Timestamp GetCompleteThrough() const { return std::atomic_ref(complete_through).load(); }

  // No row with an end at or below this is missing. A scan that finds no new row raises it in the
  // cached object; any of the values that concurrent scans store is true.
  mutable Timestamp complete_through = 0;

  Timestamp max_end = 0;      // Of `rows`.
  PodBuffer<uint16_t> rows;   // Distinct, and in any order.
  PodBuffer<Timestamp> ends;  // Of each of `rows`.

  // Further rows, whose ends were not read from the disk.
  Timestamp bitmap_max_end = 0;
  uint32_t bitmap_row_count = 0;
  PodBuffer<char> bitmap;  // Empty, or one bit for each row of the block.
};

}  // namespace nyala::storage
