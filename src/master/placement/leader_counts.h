// The number of tablets that each server leads, per table and overall.
#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "master/view/tablet_worklist.h"

namespace nyala::master {

// Counts all tablets once, and then only those that change. Tablets that are being created are left
// out.
class LeaderCounts {
 public:
  LeaderCounts(const Catalog& catalog, const ClusterView& view)
      : catalog_(catalog), view_(view), worklist_(catalog, view) {}

  void NoteChanges(const ClusterChanges& changes);

  // Counts about `max_count` tablets, and adds the servers whose counts change to `server_ids`.
  void CountChangedTablets(size_t max_count, absl::btree_set<ServerId>& server_ids);
  bool IsCurrent() const { return worklist_.empty(); }

  // Counts a planned transfer as done. RecountAssumedLeaders() makes the reports decide again.
  void AssumeLeader(TabletId tablet_id, TableId table_id, ServerId server_id);
  void RecountAssumedLeaders();

  ServerId GetLeader(TabletId tablet_id) const;  // As counted; may be zero.

  // Of the table, and of all tables.
  std::pair<int64_t, int64_t> GetCounts(TableId table_id, ServerId server_id) const;

  // The running time at which it last lost a leadership without a planned transfer.
  std::optional<Duration> GetLastLossTime(ServerId server_id) const;

  // Tablets that have lost a leader without a planned transfer, and have had none since. After a
  // short stall of a server, those are its tablets with traffic.
  const absl::btree_set<TabletId>& failed_over_ids() const { return failed_over_ids_; }

  // Whether `predicate` holds for a table of which the server leads a tablet. The order varies.
  bool LeadsAnyTable(ServerId server_id, absl::FunctionRef<bool(TableId)> predicate) const;

 private:
  struct CountedLeader {
    TableId table_id;
    ServerId server_id;
    bool is_assumed = false;
  };

  struct ServerCounts {
    int64_t total_count = 0;
    std::optional<Duration> last_loss_time;
    absl::flat_hash_map<TableId, int64_t> table_counts;
  };

  // Returns what was counted before.
  CountedLeader SetLeader(TabletId tablet_id, CountedLeader leader);
  void AddToCounts(CountedLeader leader, int64_t delta);

  const Catalog& catalog_;
  const ClusterView& view_;
  TabletWorklist worklist_;
  TabletMap<CountedLeader> leaders_;
  std::vector<TabletId> assumed_ids_;
  absl::btree_set<TabletId> failed_over_ids_;
  absl::flat_hash_map<ServerId, ServerCounts> servers_;
};

}  // namespace nyala::master
