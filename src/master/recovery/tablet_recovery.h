// Serves RecoverTablets: rebuilds the tablets that have lost their majority for good.
#pragma once

#include <map>
#include <memory>

#include "master/master_context.h"
#include "master/placement/repair_planner.h"
#include "master/recovery/recovery_source.h"
#include "master/recovery/survivor_survey.h"
#include "rpc/rpc_server.h"

namespace nyala::master {

// Two survivors of one tablet must never both bootstrap a group. So the lost servers and each
// tablet's survivor are committed in the catalog before any server is asked, and a repeated
// request, to this or a later leader, asks another survivor only after it has revoked the requests
// to the first.
class TabletRecovery {
 public:
  TabletRecovery(MasterContext& context, const RepairPlanner& repair_planner)
      : context_(context), surveyor_(context, repair_planner) {}

  void HandleRecoverTablets(proto::RecoverTabletsRequest request, rpc::ServerCallPtr call);

 private:
  struct Recovery {
    proto::RecoverTabletsRequest request;
    rpc::ServerCallPtr call;
    SurvivorSurvey survey;
    std::map<TabletId, proto::RecoverTabletsResponse::Tablet> results;
    std::map<TabletId, RecoverySource> sources;
    absl::btree_set<TabletId> resumed_tablet_ids;  // An earlier request has selected a source.
    size_t recovered_count = 0;                    // Without the results of earlier requests.
    std::map<ServerId, BootId> boot_ids;           // From before the commit.
    LogIndex commit_index = 0;
    size_t open_call_count = 0;
  };
  using RecoveryRef = std::shared_ptr<Recovery>;

  // The steps after the survey, in order.
  void CommitSurvivors(const RecoveryRef& recovery);
  void DeriveReplicas(const RecoveryRef& recovery);
  void SendRecoverReplicas(const RecoveryRef& recovery);
  void SendBans(const RecoveryRef& recovery);
  void RecoverChildren(const RecoveryRef& recovery, MonotonicTime deadline);
  void Respond(Recovery& recovery) const;

  void AddEarlierResults(Recovery& recovery) const;
  void RecordOutcome(Recovery& recovery,
                     const proto::RecoverReplicasResponse::TabletResult& outcome) const;

  MasterContext& context_;
  SurvivorSurveyor surveyor_;
  LogIndex last_declaration_index_ = 0;
  CallbackGuard guard_;
};

}  // namespace nyala::master
