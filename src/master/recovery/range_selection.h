// Decides which ranges and tablets a table has after a recovery of the catalog.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "master/catalog/configuration.h"

namespace nyala::master {

using RangeBounds = std::pair<std::string, std::string>;  // An empty upper bound is unbounded.

// What the copy of the catalog and the tablet servers say about one tablet.
struct TabletEvidence {
  // Clients may have known the tablet.
  bool WasVisible() const { return is_listed || has_rows; }

  TabletId id;
  RangeBounds bounds;
  uint32_t bucket = 0;
  uint32_t bucket_count = 0;
  Configuration configuration;  // The most recent one.
  bool is_listed = false;       // In a visible range of the copy.
  bool is_sealed = false;
  bool has_rows = false;
  // Of the voters: a majority has a replica, and at least one has answered without a replica.
  bool has_majority = false;
  bool has_missing_replica = false;
  // Its voters lack their replicas, and the silent servers are too few to have the tablet.
  bool is_deleted = false;
};

using RangeMap = std::map<RangeBounds, std::vector<const TabletEvidence*>>;  // By bucket.

// Returns the ranges that have a tablet for each bucket and were not dropped. Of overlapping ones,
// it takes the last that was visible, and otherwise the first. The result points into `tablets`.
RangeMap SelectRanges(const std::map<TabletId, TabletEvidence>& tablets);

// After a recovery has omitted a range, rolling ranges or a user may add another for its keys.
// Removes such listed ranges if they are empty, and the omitted one is complete and has rows.
void RemoveEmptyReplacements(std::map<TabletId, TabletEvidence>& tablets);

}  // namespace nyala::master
