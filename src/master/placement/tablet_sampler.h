// Visits a set of tablets, in a scattered order.
#pragma once

#include <utility>
#include <vector>

#include "master/catalog/catalog.h"
#include "runtime/runtime.h"

namespace nyala::master {

// Any run of consecutive results is spread over all tables and ranges, so that a balancer that
// stops early has moved hot and cold tablets alike. A table that changes meanwhile may be visited
// incompletely.
class TabletSampler {
 public:
  // Visits at least the visible tablets of `server_ids`, and all visible tablets if those are many.
  TabletSampler(const Catalog& catalog, const absl::btree_set<ServerId>& server_ids,
                Random& random);

  // Visits these tablets first, in a random order. They may then be visited again.
  void PrioritizeTablets(const absl::btree_set<TabletId>& tablet_ids, Random& random);

  bool IsFinished() const { return remaining_count_ == 0 && prioritized_ids_.empty(); }

  // Returns zero if the tablet at the next position no longer exists. Requires !IsFinished().
  TabletId TakeTablet();

 private:
  const Catalog& catalog_;
  std::vector<TabletId> tablet_ids_;                        // Empty if all tablets are visited.
  std::vector<std::pair<uint64_t, TableId>> table_starts_;  // The position of each first tablet.
  std::vector<TabletId> prioritized_ids_;
  uint64_t tablet_count_ = 0;
  uint64_t stride_ = 1;  // Coprime to `tablet_count_`.
  uint64_t position_ = 0;
  uint64_t remaining_count_ = 0;
};

}  // namespace nyala::master
