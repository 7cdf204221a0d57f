// Bounds the memtable versions that lookups add to hash indexes in one iteration of the loop. See
// journal/bugs/first-lookup-blocks-loop.md.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "runtime/runtime.h"
#include "storage/tablet_store.h"
#include "tserver/tablet_directory.h"

namespace nyala::tserver {

// Upserts and followers leave the indexes behind, so the first lookup after a bulk load or an
// election may find millions of unindexed versions. Used on the loop only.
class LookupIndexer {
 public:
  static constexpr uint64_t kMaxVersionsPerIteration = 32'768;

  LookupIndexer(const Runtime& runtime, TabletDirectory& tablets)
      : runtime_(runtime), tablets_(tablets) {}

  // Returns whether TabletStore::LookUpInMemory() may be called now.
  bool TryIndexVersions(storage::TabletStore& store);

  // After TryIndexVersions() has failed: runs `task` in a later iteration, once it would succeed or
  // the tablet is gone. Tablets take turns in the order of their first calls.
  void DeferLookup(TabletId tablet_id, Task task);

 private:
  void ScheduleStep();
  void RunStep();
  // Returns whether the first of `tablet_ids_` has no unindexed version left.
  bool IndexFirstTablet(uint64_t& remaining_count);

  const Runtime& runtime_;
  TabletDirectory& tablets_;
  uint64_t indexed_count_ = 0;  // By TryIndexVersions(), since the last step.
  bool is_step_scheduled_ = false;
  std::deque<TabletId> tablet_ids_;
  absl::flat_hash_map<TabletId, std::vector<Task>> tasks_;
  // What the last step left unindexed in the first of `tablet_ids_`, if it has reached that tablet.
  std::optional<uint64_t> unindexed_count_;
};

}  // namespace nyala::tserver
