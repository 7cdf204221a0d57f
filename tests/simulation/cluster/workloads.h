// The clients of one simulation, and the workloads that they run together.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "simulation/cluster/alteration_workload.h"
#include "simulation/cluster/catalog_workload.h"
#include "simulation/cluster/group_workload.h"
#include "simulation/cluster/purge_workload.h"
#include "simulation/cluster/scan_workload.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/cluster/stream_workload.h"

namespace nyala::simulation {

// The methods that return a Status run the simulation until they are done.
class Workloads {
 public:
  Workloads(SimulationContext& context, const SimulatedCluster& cluster);
  Workloads(const Workloads&) = delete;
  Workloads& operator=(const Workloads&) = delete;
  ~Workloads();

  // The first client runs the alterations and the final checks, and must not be crashed.
  std::deque<SimulatedClient>& clients() { return clients_; }
  client::ClientCore& GetFirstCore() { return clients_.front().session->core(); }

  absl::Status InitializeCluster();
  absl::Status CreateTables();
  void Start();
  absl::Status Stop();

  // Each of these operations must succeed.
  absl::Status ReadEverything(ClientSession& session);
  absl::Status WriteEverything(ClientSession& session);
  absl::Status RunFinalPurge();

  // Precedes a forced recovery of tablets or of the masters.
  void ExpectRecovery();

  // Called once.
  absl::Status CheckHistories();
  absl::Status DropAllTables();

 private:
  struct Table {
    Table(std::string name, uint32_t replication_factor, SeededRandom& random)
        : table(std::move(name), replication_factor, random),
          scans(table),
          alterations(table),
          streams(table, random.GenerateBool() ? 0 : random.GenerateInRange(1, 3)) {}

    WorkloadTable table;
    ScanWorkload scans;
    AlterationWorkload alterations;
    StreamWorkload streams;
  };

  absl::Status CheckAllServersLive();
  ClientSession& CreateSession(SimulatedClient& client);
  void StartSession(SimulatedClient& client);
  void StartLoops(SimulatedClient& client);
  void StartGroupLoops(ClientSession& session, GroupWorkload& groups);
  void StartPurgeLoops(ClientSession& session, PurgeWorkload& purges);
  absl::Status RunRequiredStep(const std::string& description, const ClientSession::Step& step);

  SimulationContext& context_;
  const SimulatedCluster& cluster_;
  std::deque<Table> tables_;
  std::optional<GroupWorkload> groups_;
  std::optional<PurgeWorkload> purges_;
  CatalogWorkload catalog_;
  bool has_catalog_workload_;
  bool has_name_reuse_workload_;
  Duration max_operation_delay_;
  bool are_running_ = false;
  std::deque<SimulatedClient> clients_;
};

}  // namespace nyala::simulation
