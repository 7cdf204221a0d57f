// Serves GetClusterStatus and SetServerMode on the leader.
#pragma once

#include "master/catalog/catalog_writer.h"
#include "master/ddl/operation_driver.h"
#include "master/ddl/range_roller.h"
#include "master/master_context.h"
#include "master/placement/replica_manager.h"
#include "master/split/split_driver.h"
#include "rpc/rpc_server.h"

namespace nyala::master {

class AdminService {
 public:
  AdminService(MasterContext& context, const OperationDriver& operation_driver,
               const SplitDriver& split_driver, const RangeRoller& range_roller,
               CatalogWriter& catalog_writer, const ReplicaManager& replica_manager,
               LogIndex& decision_index)
      : context_(context),
        operation_driver_(operation_driver),
        split_driver_(split_driver),
        range_roller_(range_roller),
        catalog_writer_(catalog_writer),
        repair_planner_(replica_manager.repair_planner()),
        replica_balancer_(replica_manager.replica_balancer()),
        decision_index_(decision_index) {}

  proto::GetClusterStatusResponse DescribeCluster() const;

  void HandleGetClusterStatus(rpc::ServerCallPtr call);
  void HandleSetServerMode(const proto::SetServerModeRequest& request, rpc::ServerCallPtr call);

  // Drains a server that has been degraded for `degraded_drain_delay`, unless more than one server
  // in ten is degraded or drained: the cause is then hardly one machine.
  void DrainDegradedServer();

 private:
  // Returns a callback for the catalog replica that calls `answer` with `call` on success.
  template <typename Response, typename Answer>
  replication::Replica::IndexCallback AnswerOnSuccess(rpc::ServerCallPtr call, Answer answer);

  void ChangeServerMode(const proto::SetServerModeRequest& request, rpc::ServerCallPtr call);
  proto::SetServerModeResponse DescribeProgress(ServerId server_id) const;
  absl::StatusOr<const ServerView*> ValidateModeChange(
      const proto::SetServerModeRequest& request) const;

  MasterContext& context_;
  const OperationDriver& operation_driver_;
  const SplitDriver& split_driver_;
  const RangeRoller& range_roller_;
  CatalogWriter& catalog_writer_;
  const RepairPlanner& repair_planner_;
  const ReplicaBalancer& replica_balancer_;
  Duration next_drain_check_time_{};
  LogIndex& decision_index_;  // See Leader.
  CallbackGuard guard_;
};

}  // namespace nyala::master
