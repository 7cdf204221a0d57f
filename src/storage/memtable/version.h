// One write of one key, in a memtable.
#pragma once

#include <cstdint>
#include <limits>
#include <string_view>

#include "base/ids.h"

namespace nyala::storage {

// The end timestamp of a version that has not been superseded.
inline constexpr Timestamp kNeverSuperseded = std::numeric_limits<Timestamp>::max();

// The key's bytes follow it. If the value is mostly strings, a copy of its fixed-width part comes
// next, so that a scan of numbers reads dense memory. The value is followed by kPaddingBytes that
// are readable and no longer written.
struct Version {
  static size_t AlignSize(size_t size) {
    return (size + sizeof(Timestamp) - 1) & -sizeof(Timestamp);
  }

  std::string_view key() const { return {reinterpret_cast<const char*>(this + 1), key_size}; }
  const char* GetFixedCells() const {
    return copied_size != 0 ? key().data() + AlignSize(key_size) : value;
  }
  const char* GetVisibleCells() const { return is_tombstone != 0 ? nullptr : GetFixedCells(); }
  size_t GetRecordSize() const { return sizeof(*this) + AlignSize(key_size) + copied_size; }

  Timestamp timestamp;
  const char* value;  // Null for a tombstone, unless that is a schema::IsDeletedValue().
  uint32_t value_size;
  uint32_t key_size : 23;
  uint32_t is_tombstone : 1;
  uint32_t copied_size : 8;
};

// The version is visible at the timestamps in [begin, end), unless it is a tombstone or a later
// memtable supersedes it.
struct SortedVersion {
  // Without a branch, which would be unpredictable.
  bool IsVisibleAt(Timestamp timestamp) const {
    return (begin <= timestamp) & (end > timestamp) & (fixed_cells != nullptr);
  }

  const Version* version;
  const char* fixed_cells;  // Null for a tombstone.
  Timestamp begin;
  Timestamp end;
};

}  // namespace nyala::storage
