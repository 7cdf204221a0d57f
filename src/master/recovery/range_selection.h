// Decides which ranges and tablets a table has after a recovery of the catalog.
#pragma once

#include <map>
#include <vector>

#include "master/recovery/tablet_evidence.h"

namespace nyala::master {

// By bucket. Null for a bucket that has no replica left.
using RangeMap = std::map<RangeBounds, std::vector<const TabletEvidence*>>;

// Whether TabletEvidence::IsNewAndInUse() holds for any of `tablets`, which may include nulls.
bool IsRangeNewAndInUse(const std::vector<const TabletEvidence*>& tablets);

struct LostServers {
  bool CanHoldTablet() const { return count >= replication_factor; }

  size_t count = 0;
  uint32_t replication_factor = 0;  // Of the table. Zero if it is unknown.
};

// Returns the ranges that were not dropped. Of overlapping ones, it takes the last that was
// visible, and otherwise the first. Without `lost_servers`, an unlisted range that lacks a
// bucket and is not in use is the remainder of an unfinished creation or drop. The result points
// into `tablets`.
RangeMap SelectRanges(const EvidenceMap& tablets, const LostServers& lost_servers);

}  // namespace nyala::master
