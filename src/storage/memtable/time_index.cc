// The part of Memtable that finds versions by timestamp.
#include <algorithm>
#include <iterator>
#include <mutex>

#include "storage/memtable/memtable.h"

namespace nyala::storage {
namespace {

constexpr uint32_t kVersionsPerTimeEntry = 64;

}  // namespace

Memtable::Cursor Memtable::SeekTimestamp(uint32_t version_count, Timestamp timestamp) const {
  if (version_count < kVersionsPerTimeEntry) return {};
  ScanState& state = GetScanState();
  const std::lock_guard lock(state.time_index_mutex);
  TimeEntry entry = state.time_index.empty() ? TimeEntry() : state.time_index.back();
  while (entry.last_timestamp <= timestamp &&
         entry.cursor.count + kVersionsPerTimeEntry <= version_count) {
    for (uint32_t count = 0; count < kVersionsPerTimeEntry; ++count) {
      entry.last_timestamp = ReadNextVersion(entry.cursor)->timestamp;
    }
    state.time_index.push_back(entry);
  }
  const auto later =
      std::ranges::upper_bound(state.time_index, timestamp, {}, &TimeEntry::last_timestamp);
  return later == state.time_index.begin() ? Cursor() : std::prev(later)->cursor;
}

void Memtable::VisitVersionsAfter(uint32_t version_count, Timestamp timestamp,
                                  absl::FunctionRef<bool(const Version&)> visit) const {
  for (Cursor cursor = SeekTimestamp(version_count, timestamp); cursor.count < version_count;) {
    const Version& version = *ReadNextVersion(cursor);
    if (version.timestamp > timestamp && !visit(version)) return;
  }
}

}  // namespace nyala::storage
