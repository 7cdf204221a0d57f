#include "tserver/write/lookup_indexer.h"

#include <algorithm>
#include <utility>

#include "tserver/tablet.h"

namespace nyala::tserver {
namespace {

// So many versions cost about as much as the request, and are not counted.
constexpr uint64_t kMaxUncountedVersionCount = 256;

}  // namespace

bool LookupIndexer::TryIndexVersions(storage::TabletStore& store) {
  const uint64_t version_count = store.CountUnindexedVersions();
  if (version_count > kMaxUncountedVersionCount) {
    if (indexed_count_ + version_count > kMaxVersionsPerIteration) return false;
    indexed_count_ += version_count;
    ScheduleStep();
  }
  store.IndexVersions(version_count);
  return true;
}

void LookupIndexer::DeferLookup(TabletId tablet_id, Task task) {
  runtime_.metrics.CountEvent("lookups_deferred_total");
  std::vector<Task>& tasks = tasks_[tablet_id];
  if (tasks.empty()) tablet_ids_.push_back(tablet_id);
  tasks.push_back(std::move(task));
  ScheduleStep();
}

void LookupIndexer::ScheduleStep() {
  if (!std::exchange(is_step_scheduled_, true)) runtime_.executor.RunAfterIo([this] { RunStep(); });
}

void LookupIndexer::RunStep() {
  is_step_scheduled_ = false;
  indexed_count_ = 0;
  uint64_t remaining_count = kMaxVersionsPerIteration;
  while (!tablet_ids_.empty() && IndexFirstTablet(remaining_count)) {
    auto entry = tasks_.extract(tablet_ids_.front());
    tablet_ids_.pop_front();
    unindexed_count_.reset();
    for (Task& task : entry.mapped()) task();
  }
  if (!tablet_ids_.empty()) ScheduleStep();
}

// The versions that have arrived since the last step do not count, so no write rate starves a
// lookup. They cost less than their own insertion did.
bool LookupIndexer::IndexFirstTablet(uint64_t& remaining_count) {
  Tablet* tablet = tablets_.FindTablet(tablet_ids_.front());
  if (tablet == nullptr) return true;
  const uint64_t total_count = tablet->store().CountUnindexedVersions();
  const uint64_t old_count = std::min(total_count, unindexed_count_.value_or(total_count));
  const uint64_t step_count = std::min(old_count, remaining_count);
  remaining_count -= step_count;
  unindexed_count_ = old_count - step_count;
  tablet->store().IndexVersions(total_count - *unindexed_count_);
  return unindexed_count_ == 0;
}

}  // namespace nyala::tserver
