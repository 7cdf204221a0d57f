// Validates the keys at which tablets are to be split, and finds their tablets.
#pragma once

#include <compare>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "master/catalog/catalog.h"

namespace nyala::master {

inline constexpr int kMaxSplitRequestKeyCount = 10'000;

struct SplitPoint {
  friend auto operator<=>(const SplitPoint&, const SplitPoint&) = default;

  std::string split_key;
  std::string primary_key;    // From the request.
  std::string hashed_key;     // Of `primary_key`; see schema::PartitionSchema.
  bool is_range_key = false;  // The range columns are exactly the columns of `split_key`.
};

// The result is sorted by `split_key`, and has no duplicates.
absl::StatusOr<std::vector<SplitPoint>> DecodeSplitPoints(const proto::TableInfo& info,
                                                          const proto::SplitTableRequest& request);

// The tablet that must be split at `point`, or zero if a tablet starts there already. Fails if no
// range has the key.
absl::StatusOr<TabletId> FindTabletToSplit(const Table& table, const SplitPoint& point);

}  // namespace nyala::master
