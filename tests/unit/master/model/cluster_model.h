// A catalog and a view that a test drives directly, with tablet servers that obey at once.
#pragma once

#include <array>
#include <map>
#include <set>
#include <vector>

#include "base/check.h"
#include "master/ddl/ddl_validation.h"
#include "master/placement/leader_balancer.h"
#include "master/placement/repair_planner.h"
#include "simulation/runtime/seeded_random.h"
#include "unit/master/model/table_requests.h"

namespace nyala::master {

struct CountRange {
  int64_t minimum = 0;
  int64_t maximum = 0;
};

class ClusterModel {
 public:
  explicit ClusterModel(MasterOptions master_options = {});

  // Servers. IDs count up from 1, and server N has the address "serverN:1".

  ServerId AddServer(const std::string& location = "", const std::string& address = "");
  void AddServers(size_t count, size_t location_count = 0);
  void SetServerMode(ServerId server_id, proto::ServerMode mode);
  // The next live voter takes over each of the server's leaderships.
  void StopServer(ServerId server_id);
  void ResumeServer(ServerId server_id) { stopped_ids_.erase(server_id); }
  // From now on, the server reports a disk that holds its replicas' `tablet_bytes`.
  void SetDiskCapacity(ServerId server_id, uint64_t byte_count) {
    capacities_[server_id] = byte_count;
  }

  // From now on, each server reports its replicas' `tablet_bytes`, and its leaders' `loads`.
  void ReportLoads(const std::map<TabletId, TabletLoad>& loads);

  // The server's next incremental heartbeat.
  proto::HeartbeatRequest MakeHeartbeat(ServerId server_id);

  // Advances in ticks, with a heartbeat of each running server per tick.
  void AdvanceTime(Duration duration);

  // DDL.

  void ApplyCommand(proto::CatalogCommand command);

  // Returns the table of the operation.
  template <typename Request>
  absl::StatusOr<TableId> BeginOperation(Request request) {
    request.set_request_id(++last_request_id);
    proto::CatalogCommand command;
    NYALA_ASSIGN_OR_RETURN(*command.mutable_begin_operation(),
                           PlanOperation({catalog, view, options}, request));
    const TableId table_id(command.begin_operation().target().table_id());
    ApplyCommand(std::move(command));
    return table_id ? table_id : catalog.tables().rbegin()->first;
  }

  // Places one batch of the operation's tablets, and returns them.
  std::vector<TabletId> PlaceBatch(TableId table_id);
  void AdvanceOperation(TableId table_id);
  void FinishOperation(TableId table_id);
  TableId CreateTable(const std::string& name, uint32_t bucket_count, int range_count = 1,
                      uint32_t replication_factor = 3);

  // Splits at EncodePrimaryKey(id).

  void ReserveSplit(TabletId parent_id, int64_t id);
  std::array<TabletId, 2> PublishSplit(TabletId parent_id);  // Returns the children.
  std::array<TabletId, 2> SplitTablet(TabletId parent_id, int64_t id) {
    ReserveSplit(parent_id, id);
    return PublishSplit(parent_id);
  }

  // Tablets.

  const Configuration& GetConfiguration(TabletId tablet_id) const {
    return catalog.tablets().Find(tablet_id)->configuration;
  }
  void ReportReplica(ServerId server_id, TabletId tablet_id, const Configuration& configuration,
                     Term leader_term = {}, ServerId failed_voter_id = {});
  void ElectLeader(TabletId tablet_id, ServerId server_id);
  // Commits `configuration`, with the next index, in the tablet and in the catalog.
  void CommitConfiguration(TabletId tablet_id, Configuration configuration);
  void AddLearner(const Replacement& replacement);
  void CompleteReplacement(const Replacement& replacement);

  // Statistics over the servers that accept replicas.

  CountRange GetReplicaCountRange(TableId table_id = {}) const;
  CountRange GetLeaderCountRange() const;
  CountRange GetPeerCountRange() const;
  size_t CountTabletsWithSharedLocation() const;

  MasterOptions options;
  simulation::SeededRandom random{1};
  Catalog catalog;
  ClusterView view{catalog, options};
  PendingReplacements pending;
  LoadLedger ledger{catalog, view};
  std::map<TabletId, uint64_t> tablet_bytes;  // Reported with each election.
  uint64_t last_request_id = 0;
  Timestamp last_timestamp = 0;

 private:
  void MeasureDisk(ServerId server_id, uint64_t capacity_bytes);
  template <typename GetCount>
  CountRange GetCountRange(GetCount get_count) const;

  std::map<ServerId, proto::HeartbeatRequest> last_heartbeats_;
  std::set<ServerId> stopped_ids_;
  std::map<ServerId, uint64_t> capacities_;
};

// Runs `planner` until it has no backlog.
std::vector<Replacement> PlanAllRepairs(ClusterModel& model, RepairPlanner& planner);

// Runs a balancer until it is idle, completes what it plans, and returns the number of changes.
size_t BalanceReplicas(ClusterModel& model);
size_t BalanceLeaders(ClusterModel& model);

}  // namespace nyala::master
