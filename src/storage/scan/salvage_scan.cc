#include "storage/scan/salvage_scan.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "schema/row.h"
#include "storage/scan/salvage_cursor.h"

namespace nyala::storage {
namespace {

constexpr uint64_t kCacheBytes = 1 * kMiB;  // A single pass finds nothing in the caches.

std::vector<ClosedKeyRange> MergeOverlappingRanges(std::vector<ClosedKeyRange> ranges) {
  std::ranges::sort(ranges, {}, &ClosedKeyRange::first_key);
  std::vector<ClosedKeyRange> merged;
  for (ClosedKeyRange& range : ranges) {
    if (merged.empty() || merged.back().EndsBefore(range.first_key)) {
      merged.push_back(std::move(range));
    } else if (range.last_key.empty() || merged.back().EndsBefore(range.last_key)) {
      merged.back().last_key = std::move(range.last_key);
    }
  }
  return merged;
}

struct ReadableVersion {
  std::optional<std::string_view> value;  // Nullopt for a delete, and if no version is readable.
  bool is_stale = false;
};

// `cursors` are ordered newest first, and none is positioned before `key`.
ReadableVersion FindLatestReadableVersion(std::vector<SalvageCursor>& cursors,
                                          std::string_view key) {
  bool is_stale = false;
  bool is_reported = false;
  for (SalvageCursor& cursor : cursors) {
    if (!cursor.has_key() || cursor.GetKey() != key) {
      is_stale |= cursor.MayHideKey(key);
    } else if (cursor.IsRowReadable()) {
      return {cursor.AssembleValue(), is_stale};
    } else if (!std::exchange(is_reported, true)) {
      is_stale = true;
      cursor.ReportUnreadableRow();
    }
  }
  return {};
}

}  // namespace

absl::StatusOr<SalvageScanResult> SalvageRows(const schema::Schema& schema,
                                              const StoreSnapshot& snapshot,
                                              const LoggedRowMap& logged_rows, StaleRows stale_rows,
                                              SalvagedRowVisitor visit_row) {
  SegmentCaches caches(kCacheBytes);
  NYALA_ASSIGN_OR_RETURN(DurableState state, DecodeSnapshot(snapshot, caches.next_cache_id));
  std::ranges::reverse(state.segments.live);
  SalvageScanResult result;
  std::vector<SalvageCursor> cursors;
  cursors.reserve(state.segments.live.size());
  for (const SegmentRef& segment : state.segments.live) {
    NYALA_RETURN_IF_ERROR(cursors.emplace_back(schema, *segment, caches, result).SeekToFirstKey());
  }
  const schema::KeyRange& bounds = state.segments.GetClipRange();
  auto logged_row = logged_rows.begin();
  for (std::string key;; key.clear()) {  // No encoded key is empty.
    if (logged_row != logged_rows.end()) key = logged_row->first;
    for (const SalvageCursor& cursor : cursors) {
      if (cursor.has_key() && (key.empty() || cursor.GetKey() < key)) key = cursor.GetKey();
    }
    if (key.empty()) break;
    const bool is_logged = logged_row != logged_rows.end() && logged_row->first == key;
    ReadableVersion version;
    if (is_logged) {
      version.value = (logged_row++)->second;
    } else if (bounds.Contains(key)) {
      version = FindLatestReadableVersion(cursors, key);
    }
    const auto [value, is_stale] = version;
    if (value && is_stale && !schema::IsDeletedValue(schema, *value)) ++result.stale_row_count;
    if (value && (!is_stale || stale_rows == StaleRows::kInclude)) {
      NYALA_RETURN_IF_ERROR(visit_row(key, *value));
    }
    for (SalvageCursor& cursor : cursors) {
      if (cursor.has_key() && cursor.GetKey() == key) NYALA_RETURN_IF_ERROR(cursor.SeekToNextKey());
    }
  }
  result.damaged_ranges = MergeOverlappingRanges(std::move(result.damaged_ranges));
  return result;
}

}  // namespace nyala::storage
