// Overwrites and deletes marker values, purges their table, and searches every disk for them.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "simulation/cluster/client_session.h"
#include "simulation/cluster/simulated_cluster.h"

namespace nyala::simulation {

// One client uses it, which is never crashed. Its writes, splits and purges may overlap.
class PurgeWorkload {
 public:
  PurgeWorkload(SimulationContext& context, const SimulatedCluster& cluster);

  const TableDefinition& definition() const { return definition_; }
  void SetTable(client::TableHandleRef table) { table_ = std::move(table); }

  void RunRandomWrite(ClientSession& session, client::StatusCallback on_done);
  void RunRandomSplit(ClientSession& session, client::StatusCallback on_done);
  // Without faults, `is_final` requires a success, or an error that names every remaining marker.
  void RunPurge(ClientSession& session, bool is_final, client::StatusCallback on_done);
  // Compares every key that was ever written with the model. No write may be in progress.
  void CheckRows(ClientSession& session, client::StatusCallback on_done);

 private:
  using Changes = std::map<std::string, std::optional<std::string>>;  // Nullopt deletes the key.

  std::string GenerateMarker();
  void WriteChanges(ClientSession& session, Changes changes, client::StatusCallback on_done);
  void CheckDisks(const std::vector<std::string>& markers, const absl::Status& status,
                  bool is_final);

  SimulationContext& context_;
  const SimulatedCluster& cluster_;
  TableDefinition definition_;
  client::TableHandleRef table_;
  std::map<std::string, std::string> rows_;
  std::vector<std::string> old_values_;
  std::vector<std::string> deleted_keys_;  // Never written again.
};

}  // namespace nyala::simulation
