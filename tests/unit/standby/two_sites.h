// Two clusters of production servers, and replicators, in the simulator.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/check.h"
#include "simulation/runtime/simulated_world.h"
#include "standby/promotion.h"
#include "standby/standby_admin.h"
#include "unit/client/test_rows.h"

namespace nyala::standby {

using client::TableHandle;
using simulation::SimulatedNode;

// By the first column, `id`.
using TableRows = std::map<int64_t, std::map<std::string, Value>>;

struct Site {
  std::vector<std::string> master_addresses;
  std::vector<SimulatedNode*> servers;
  SimulatedNode* client_node = nullptr;
  ClientCore* core = nullptr;
};

class TwoSites {
 public:
  static constexpr Duration kLinkDelay = 15ms;  // One way.

  // `options` lacks the masters. With `varies_memory`, some servers flush after a few rows.
  explicit TwoSites(uint64_t seed, StandbyOptions options = {}, bool varies_memory = true);

  simulation::SimulatedWorld& world() { return world_; }
  Site& source() { return source_; }
  Site& standby() { return standby_; }
  const std::vector<SimulatedNode*>& replicators() const { return replicators_; }
  SimulatedNode& AddReplicator();

  // Between the source's servers and all nodes of the standby's site.
  void SetLinkBlocked(bool is_blocked);

  // Calls `start(callback)`, and runs the simulation until the callback has a `T`.
  template <typename T, typename Start>
  T Run(Start start) {
    const auto result = std::make_shared<std::optional<T>>();
    start([result](T value) { result->emplace(std::move(value)); });
    NYALA_CHECK(world_.RunUntil([&] { return result->has_value(); }, 1h), "a callback never ran");
    return **result;
  }

  TableHandleRef CreateTable(const TableDefinition& definition);  // On the source.
  TableHandleRef OpenTable(const Site& site, const std::string& name);
  absl::Status AlterTable(const Site& site, const TableHandle& table, TableAlteration alteration);
  WriteResult Write(const Site& site, const TableHandle& table, Operation operation, RowBatch rows);
  absl::StatusOr<TableRows> Scan(const Site& site, const TableHandle& table,
                                 ScanOptions options = {});

  absl::Status CreateReplication(const std::string& table_name);
  absl::Status DropReplication(const std::string& table_name);
  absl::Status SetReadOnly(const Site& site, const std::string& table_name, bool is_read_only);
  std::vector<proto::StandbyStatus> ListStandbyTables();
  // Until every standby table has a checkpoint from after this call.
  [[nodiscard]] bool WaitForCheckpoints(Duration timeout = 5min);
  std::unique_ptr<Promotion> StartPromotion(PromotionOptions options,
                                            ResultCallback<PromotionResult> on_done);
  absl::StatusOr<PromotionResult> Promote(PromotionOptions options);
  // Kills the promotion after `duration`. Returns its result if it has one by then.
  std::optional<absl::StatusOr<PromotionResult>> RunPromotionFor(PromotionOptions options,
                                                                 Duration duration);

 private:
  void StartSite(const std::string& prefix, Site& site, bool varies_memory);
  SimulatedNode& AddStandbySiteNode(const std::string& name);

  StandbyOptions options_;
  simulation::SimulatedWorld world_;
  Site source_;
  Site standby_;
  std::vector<SimulatedNode*> replicators_;
  std::vector<SimulatedNode*> standby_site_nodes_;
  SimulatedNode* operator_node_ = nullptr;
};

}  // namespace nyala::standby
