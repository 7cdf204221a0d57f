// Per-server counts that are derived from the catalog's configurations and updated with them.
#pragma once

#include <array>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/checksum.h"
#include "master/catalog/configuration.h"

namespace nyala::master {

// Unless stated otherwise, a count assumes that every pending change succeeds.
struct ReplicaCounts {
  int32_t replica_count = 0;
  int32_t first_member_count = 0;  // Tablets in whose election order the server is first.
};

// Sums of these compare sets of replicas.
inline uint64_t HashReplica(TabletId tablet_id, LogIndex added_index) {
  const std::array<uint64_t, 2> values = {tablet_id.value(), added_index};
  return ComputeChecksum({reinterpret_cast<const char*>(values.data()), sizeof(values)});
}

struct ServerLoad {
  uint64_t replica_hash_sum = 0;  // Of the current memberships.
  ReplicaCounts counts;
  int32_t member_count = 0;    // Current memberships, in any role.
  int32_t incoming_count = 0;  // Learners.
  int32_t outgoing_count = 0;  // Voters that a pending change replaces.
  absl::flat_hash_map<ServerId, int32_t> shared_tablet_counts;  // By peer; never zero.
  // The current memberships, and once more each of `removed_ids`, in no order. A tree would double
  // the cost of adding or removing a tablet.
  std::vector<TabletId> tablet_ids;
  std::vector<TabletId> removed_ids;
};

// The iteration order of the hash maps must not affect any decision.
class ReplicaLoad {
 public:
  using TableLoad = absl::flat_hash_map<ServerId, ReplicaCounts>;

  void AddTablet(TabletId tablet_id, TableId table_id, const Configuration& configuration) {
    CountTablet(tablet_id, table_id, configuration, 1);
  }
  void RemoveTablet(TabletId tablet_id, TableId table_id, const Configuration& configuration) {
    CountTablet(tablet_id, table_id, configuration, -1);
  }
  void RemoveTable(TableId table_id) { tables_.erase(table_id); }

  const ServerLoad& GetServerLoad(ServerId server_id) const;
  const TableLoad& GetTableLoad(TableId table_id) const;

 private:
  void CountTablet(TabletId tablet_id, TableId table_id, const Configuration& configuration,
                   int32_t delta);

  absl::flat_hash_map<ServerId, ServerLoad> servers_;
  absl::flat_hash_map<TableId, TableLoad> tables_;
  ServerLoad empty_server_load_;
  TableLoad empty_table_load_;
};

}  // namespace nyala::master
