// The logic of `nyalad replicator`: takes its share of a cluster's standby tables, and keeps them
// up to date. It stores nothing itself.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "runtime/executor.h"
#include "standby/cluster_calls.h"

namespace nyala::standby {

class TableReplication;

// Used on the loop only.
class Replicator {
 public:
  // `name` appears in the status of its tables.
  Replicator(const Runtime& runtime, StandbyOptions options, std::string name);
  Replicator(const Replicator&) = delete;
  Replicator& operator=(const Replicator&) = delete;
  ~Replicator();

 private:
  // The last change of a table's session or report, by this process's clock.
  struct Lease {
    uint64_t session_id = 0;
    uint64_t sequence_number = 0;
    MonotonicTime renewal_time;
    uint64_t replicator_id = 0;
    MonotonicTime healthy_time;  // Since then, that replicator has reported only errors.
  };

  void ListTables();
  void AcquireTables(const proto::GetClusterStatusResponse& cluster);
  const Lease& UpdateLease(const proto::StandbyStatus& table);
  void StartReplication(const proto::StandbyStatus& table, bool has_other_replicator);

  const Runtime& runtime_;
  const StandbyOptions options_;
  proto::StandbySession identity_;
  TableClient client_;
  Timer timer_;
  std::string last_error_;
  std::map<uint64_t, Lease> leases_;                                    // By table ID.
  std::map<uint64_t, std::unique_ptr<TableReplication>> replications_;  // Likewise.
};

}  // namespace nyala::standby
