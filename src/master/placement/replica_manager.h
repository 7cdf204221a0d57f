// Runs the repair planner and the balancers on the leader, and sends what they plan.
#pragma once

#include <vector>

#include "master/master_context.h"
#include "master/placement/leader_balancer.h"
#include "master/placement/load_balancer.h"
#include "master/placement/repair_planner.h"
#include "master/placement/replica_balancer.h"

namespace nyala::master {

class ReplicaManager {
 public:
  explicit ReplicaManager(MasterContext& context);

  void NoteChanges(const ClusterChanges& changes);
  // While `is_splitting`, more splits of new tablets follow at once, and would wait for their
  // moves.
  void RunStep(bool is_splitting);

  const RepairPlanner& repair_planner() const { return repair_planner_; }
  const ReplicaBalancer& replica_balancer() const { return replica_balancer_; }

 private:
  void BalanceLoad(bool may_move_replicas);
  void PlanAndSendRepairs();
  void SendReplacements(const std::vector<Replacement>& replacements);
  void HandleReplacementReply(
      ServerId leader_id, const std::vector<Replacement>& replacements,
      const absl::StatusOr<rpc::Reply<proto::ReplaceReplicaResponse>>& reply);
  void ExpireReplacements();
  void SendTransfers(const std::vector<LeadershipTransfer>& transfers);
  void RecordProgress();

  MasterContext& context_;
  PendingReplacements pending_;
  std::vector<Replacement> unsent_repairs_;  // They are in `pending_` too.
  Duration first_unsent_repair_time_{};
  LoadLedger ledger_;
  RepairPlanner repair_planner_;
  ReplicaBalancer replica_balancer_;
  LeaderBalancer leader_balancer_;
  LoadBalancer load_balancer_;
  Duration last_server_change_time_;
  Duration next_load_round_time_{};
  Duration next_refusal_retry_time_{};
  Duration next_expiry_time_{};
  bool was_repair_active_ = false;
  bool was_repair_blocked_ = false;
  CallbackGuard guard_;
};

}  // namespace nyala::master
