// Serves RecoverTablets: rebuilds the tablets that have lost their majority for good.
#pragma once

#include <map>
#include <memory>

#include "master/master_context.h"
#include "master/placement/repair_planner.h"
#include "rpc/rpc_server.h"

namespace nyala::master {

// Two survivors of one tablet must never both found a group. So the lost servers and each tablet's
// survivor are committed in the catalog before any server is asked, and a repeated request, to this
// or a later leader, asks the same survivor.
class TabletRecovery {
 public:
  TabletRecovery(MasterContext& context, const RepairPlanner& repair_planner)
      : context_(context), repair_planner_(repair_planner) {}

  void HandleRecoverTablets(proto::RecoverTabletsRequest request, rpc::ServerCallPtr call);

 private:
  struct Recovery {
    proto::RecoverTabletsRequest request;
    rpc::ServerCallPtr call;
    absl::btree_set<ServerId> lost_ids;  // Including those that were declared earlier.
    std::map<TabletId, proto::RecoverTabletsResponse::Tablet> results;
    std::map<ServerId, std::map<TabletId, proto::ReplicaStatus>> surveyed_replicas;
    // The most recent one on each server that has replaced a lost member at its address.
    std::map<ServerId, std::map<TabletId, proto::QuarantinedReplica>> quarantined_replicas;
    absl::btree_set<ServerId> entry_source_ids;  // Those that may have quarantined or damaged logs.
    size_t open_call_count = 0;
  };
  using RecoveryRef = std::shared_ptr<Recovery>;

  // The steps, in order.
  absl::Status ResolveAddresses(Recovery& recovery) const;
  void SurveySurvivors(const RecoveryRef& recovery);
  bool HasLostMajority(const Recovery& recovery, TabletId tablet_id) const;
  void CommitSurvivors(const RecoveryRef& recovery);
  void SendRecoverReplicas(const RecoveryRef& recovery);
  void SendBans(const RecoveryRef& recovery);
  void Respond(Recovery& recovery) const;

  void InspectQuarantine(const RecoveryRef& recovery, ServerId server_id,
                         const proto::InspectQuarantineRequest& request);
  // The server that now has the address of `lost_id`. Zero if there is none, or if it is dead.
  ServerId FindSuccessor(ServerId lost_id) const;
  absl::StatusOr<ServerId> ChooseSurvivor(const Recovery& recovery, TabletId tablet_id) const;

  MasterContext& context_;
  const RepairPlanner& repair_planner_;
  CallbackGuard guard_;
};

}  // namespace nyala::master
