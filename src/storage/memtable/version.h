// One write of one key, in a memtable.
#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <string_view>

#include "base/ids.h"

namespace nyala::storage {

// The end timestamp of a version that has not been superseded.
inline constexpr Timestamp kNeverSuperseded = std::numeric_limits<Timestamp>::max();

// The key's bytes follow it. If the value is mostly strings, a copy of its fixed-width part comes
// next, so that numbers are transposed from dense memory. The value is followed by kPaddingBytes
// that are readable and no longer written.
struct Version {
  static size_t AlignSize(size_t size) {
    return (size + sizeof(Timestamp) - 1) & -sizeof(Timestamp);
  }

  std::string_view key() const { return {reinterpret_cast<const char*>(this + 1), key_size}; }
  const char* GetFixedCells() const {
    return copied_size != 0 ? key().data() + AlignSize(key_size) : value;
  }
  static size_t GetRecordSize(size_t key_bytes, size_t copied_bytes) {
    return sizeof(Version) + AlignSize(key_bytes) + copied_bytes;
  }
  size_t GetRecordSize() const { return GetRecordSize(key_size, copied_size); }

  Timestamp timestamp;
  const char* value;  // Null for a tombstone, unless that is a schema::IsDeletedValue().
  uint32_t value_size;
  uint32_t key_size : 23;
  uint32_t is_tombstone : 1;
  uint32_t copied_size : 8;
};

using VersionSpan = std::span<const Version* const>;

// The version is visible at the timestamps in [begin, end), unless it is a tombstone or a later
// memtable supersedes it.
struct SortedVersion {
  const Version* version;
  Timestamp begin;
  Timestamp end;
};

}  // namespace nyala::storage
