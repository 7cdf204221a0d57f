// A split leaves the parent's segments to both children. Each child *clips* them to its own keys:
// scans and merges ignore the other rows. See journal/decisions/tablet-split.md.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string_view>

#include "schema/key_encoding.h"

namespace nyala::storage {

struct SegmentClip {
  static constexpr uint32_t kWholeShare = 1 << 20;

  // Both keys are inclusive, as those of a block are.
  bool OverlapsKeys(std::string_view first_key, std::string_view last_key) const {
    return last_key >= keys->lower && (keys->upper.empty() || first_key < keys->upper);
  }
  bool ContainsKeys(std::string_view first_key, std::string_view last_key) const {
    return keys->Contains(first_key) && keys->Contains(last_key);
  }

  // The tablet's bounds. All clipped segments of a store have the same object.
  std::shared_ptr<const schema::KeyRange> keys;
  // The estimated part of the rows that is within `keys`. It is zero only if no row is.
  mutable std::atomic<uint32_t> share = kWholeShare;
  mutable std::atomic<bool> is_share_measured = false;  // See MeasureClips().
};

}  // namespace nyala::storage
