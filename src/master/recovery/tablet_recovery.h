// Serves RecoverTablets: rebuilds the tablets that have lost their majority for good.
#pragma once

#include <map>
#include <memory>

#include "master/master_context.h"
#include "master/placement/repair_planner.h"
#include "master/recovery/recovery_source.h"
#include "rpc/rpc_server.h"

namespace nyala::master {

// Two survivors of one tablet must never both bootstrap a group. So the lost servers and each
// tablet's survivor are committed in the catalog before any server is asked, and a repeated
// request, to this or a later leader, asks another survivor only after it has revoked the requests
// to the first.
class TabletRecovery {
 public:
  TabletRecovery(MasterContext& context, const RepairPlanner& repair_planner)
      : context_(context), repair_planner_(repair_planner) {}

  void HandleRecoverTablets(proto::RecoverTabletsRequest request, rpc::ServerCallPtr call);

 private:
  struct QuarantinedCandidate {
    proto::QuarantinedReplica summary;
    bool is_corrupt = false;
  };

  struct Recovery {
    proto::RecoverTabletsRequest request;
    rpc::ServerCallPtr call;
    absl::btree_set<ServerId> lost_ids;  // Including those that were declared earlier.
    google::protobuf::RepeatedPtrField<proto::ServerAddress> named_servers;
    std::map<TabletId, proto::RecoverTabletsResponse::Tablet> results;
    std::map<TabletId, RecoverySource> sources;
    absl::btree_set<TabletId> resumed_tablet_ids;  // An earlier request has selected a source.
    size_t recovered_count = 0;                    // Without the results of earlier requests.
    std::map<ServerId, std::map<TabletId, proto::ReplicaStatus>> surveyed_replicas;
    // The most recent one on each server that has replaced a lost member at its address.
    std::map<ServerId, std::map<TabletId, QuarantinedCandidate>> quarantined_replicas;
    absl::btree_set<ServerId> entry_source_ids;  // Those that may have quarantined or damaged logs.
    std::map<ServerId, BootId> damaged_log_boot_ids;  // From before the survey of each such server.
    absl::btree_set<ServerId> unreadable_log_ids;     // Those whose damaged log had read errors.
    absl::btree_set<ServerId> retaining_ids;  // Their release retains the data that is not chosen.
    // These servers run no recovery, and refuse those that were committed before
    // `revocation_index`.
    absl::btree_set<ServerId> revoked_ids;
    LogIndex revocation_index = 0;
    std::map<TabletId, ServerId> unverified_replicas;
    std::map<ServerId, BootId> boot_ids;  // From before the commit.
    LogIndex commit_index = 0;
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

  void AddEarlierResults(Recovery& recovery) const;
  void RecordOutcome(Recovery& recovery,
                     const proto::RecoverReplicasResponse::TabletResult& outcome) const;
  void PrepareServer(const RecoveryRef& recovery, ServerId server_id,
                     proto::RecoverReplicasRequest request);
  void SurveyServer(const RecoveryRef& recovery, ServerId server_id);
  void InspectQuarantine(const RecoveryRef& recovery, ServerId server_id,
                         const proto::InspectQuarantineRequest& request);
  // The server that now has the address of `lost_id`. Zero if there is none, or if it is dead.
  ServerId FindSuccessor(ServerId lost_id) const;
  // Fails unless every server that may have a replica has answered.
  absl::StatusOr<std::vector<RecoveryCandidate>> ListCandidates(const Recovery& recovery,
                                                                TabletId tablet_id) const;
  // The survivor that an earlier request has committed, unless it is lost. Otherwise zero.
  ServerId FindPreviousSurvivor(const Recovery& recovery, TabletId tablet_id) const;
  absl::StatusOr<RecoverySource> ChooseSource(const Recovery& recovery, TabletId tablet_id) const;
  // A server whose unreadable log may have later entries than `source`. Otherwise zero.
  ServerId FindUnreadableLog(const Recovery& recovery, TabletId tablet_id,
                             const RecoveryCandidate& source) const;
  proto::RecoveryRecord MakeRecord(const Recovery& recovery, TabletId tablet_id,
                                   const RecoveryCandidate& source) const;

  MasterContext& context_;
  const RepairPlanner& repair_planner_;
  LogIndex last_declaration_index_ = 0;
  CallbackGuard guard_;
};

}  // namespace nyala::master
