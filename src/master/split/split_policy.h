// Decides which tablets to split, from the catalog and the view alone. See docs/splits.md.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "master/view/cluster_view.h"

namespace nyala::master {

class SplitPolicy {
 public:
  SplitPolicy(const Catalog& catalog, const ClusterView& view, const MasterOptions& options);

  // Whether the table's tablets are split automatically. It may not exist.
  bool IsEnabled(TableId table_id) const;

  // The tablets with too much load, each with the number of parts that it should have.
  std::map<TabletId, uint32_t> ListBusyTablets() const;
  std::vector<TabletId> ListLargeTablets() const;

  // Whether the tablet has all of its replicas, and no split or move.
  bool IsTabletReady(TabletId tablet_id) const;

  // How many more splits the range of `tablet_id` may have. Tablets do not merge, so this bounds
  // what a hot spot that keeps moving leaves behind.
  uint64_t CountAllowedSplits(TabletId tablet_id) const;

  // The number of hash buckets with which a range like the one at `range_index` would need no
  // split, since splits cannot divide the load of ascending keys.
  uint32_t CountNeededBuckets(const Table& table, int range_index) const;

 private:
  struct RangeTotals {
    uint64_t tablet_count = 0;
    uint64_t data_bytes = 0;
    int64_t load = 0;  // On the leaders of the listed tablets.
  };

  bool IsEnabled(TabletId tablet_id) const;
  RangeTotals SumRange(const Table& table, int range_index) const;

  const Catalog& catalog_;
  const ClusterView& view_;
  const MasterOptions& options_;
  const uint64_t server_count_;
  int64_t max_tablet_load_ = INT64_MAX;
  int64_t part_load_ = INT64_MAX;  // That a split aims at.
};

}  // namespace nyala::master
