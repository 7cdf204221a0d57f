// One write of one key, in a memtable.
#pragma once

#include <cstdint>
#include <limits>
#include <string_view>

#include "base/ids.h"

namespace nyala::storage {

// The end timestamp of a version that has not been superseded.
inline constexpr Timestamp kNeverSuperseded = std::numeric_limits<Timestamp>::max();

// The key's bytes follow it. The value is followed by kPaddingBytes that are readable and no longer
// written.
struct Version {
  std::string_view key() const { return {reinterpret_cast<const char*>(this + 1), key_size}; }

  Timestamp timestamp;
  const char* value;  // Null for a tombstone.
  uint32_t value_size;
  uint32_t key_size;
};

// The version is visible at the timestamps in [begin, end), unless it is a tombstone or a later
// memtable supersedes it.
struct SortedVersion {
  // Without a branch, which would be unpredictable.
  bool IsVisibleAt(Timestamp timestamp) const {
    return (begin <= timestamp) & (end > timestamp) & (value != nullptr);
  }

  const Version* version;
  const char* value;
  Timestamp begin;
  Timestamp end;
};

}  // namespace nyala::storage
