// Asks the servers for their replicas of the tablets without a leader, and chooses the source of
// each tablet's forced recovery from the answers.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "master/master_context.h"
#include "master/placement/repair_planner.h"
#include "master/recovery/recovery_source.h"

namespace nyala::master {

// The findings for one RecoverTablets request.
struct SurvivorSurvey {
  struct QuarantinedCandidate {
    proto::QuarantinedReplica summary;
    bool is_corrupt = false;
  };

  // An address that is named only for the loss of a later server does not count.
  bool SharesNamedServer(const proto::RecoveryRecord& record) const;

  bool is_dry_run = false;
  absl::btree_set<ServerId> lost_ids;  // Including those that were declared earlier.
  google::protobuf::RepeatedPtrField<proto::ServerAddress> named_servers;
  std::map<TabletId, std::string> table_names;  // Of the tablets without a live leader.
  std::vector<TabletId> splitting_ids;          // Those of `table_names` that had a reserved split.
  std::map<TabletId, TabletId> parent_ids;      // By child, of the published splits.
  std::map<ServerId, std::map<TabletId, proto::ReplicaStatus>> surveyed_replicas;
  // The most recent one on the successor of each lost member.
  std::map<ServerId, std::map<TabletId, QuarantinedCandidate>> quarantined_replicas;
  absl::btree_set<ServerId> entry_source_ids;  // Those that may have quarantined or damaged logs.
  std::map<ServerId, BootId> damaged_log_boot_ids;  // From before the survey of each such server.
  absl::btree_set<ServerId> unreadable_log_ids;     // Those whose damaged log had read errors.
  absl::btree_set<ServerId> unreadable_quarantine_ids;  // Likewise for a quarantined log.
  absl::btree_set<ServerId> retaining_ids;  // Their release retains the data that is not chosen.
  // These servers run no recovery, and refuse those that were committed before
  // `revocation_index`.
  absl::btree_set<ServerId> revoked_ids;
  LogIndex revocation_index = 0;
  std::map<TabletId, ServerId> unverified_replicas;
};

// Null if the server has not answered, or has no replica of the tablet.
template <typename Replica>
const Replica* FindReplica(const std::map<ServerId, std::map<TabletId, Replica>>& answers,
                           ServerId server_id, TabletId tablet_id) {
  const auto answer = answers.find(server_id);
  if (answer == answers.end()) return nullptr;
  const auto found = answer->second.find(tablet_id);
  return found == answer->second.end() ? nullptr : &found->second;
}

class SurvivorSurveyor {
 public:
  SurvivorSurveyor(MasterContext& context, const RepairPlanner& repair_planner)
      : context_(context), repair_planner_(repair_planner) {}

  // These two fill `survey`, in this order. `on_done` must keep `survey` alive.
  absl::Status ResolveAddresses(const proto::RecoverTabletsRequest& request,
                                SurvivorSurvey& survey) const;
  void SurveySurvivors(SurvivorSurvey& survey, Task on_done);

  bool HasLostMajority(const SurvivorSurvey& survey, TabletId tablet_id) const;
  // `last_declaration_index` is that of the last survivors that this leader has proposed.
  absl::StatusOr<RecoverySource> ChooseSource(const SurvivorSurvey& survey, TabletId tablet_id,
                                              LogIndex last_declaration_index) const;
  // The survivor that an earlier request has committed, unless it is lost. Otherwise zero.
  ServerId FindPreviousSurvivor(const SurvivorSurvey& survey, TabletId tablet_id) const;
  // A server whose unreadable log may have later entries than `source`. Otherwise zero.
  ServerId FindUnreadableLog(const SurvivorSurvey& survey, TabletId tablet_id,
                             const RecoveryCandidate& source) const;
  proto::RecoveryRecord MakeRecord(const SurvivorSurvey& survey, TabletId tablet_id,
                                   const RecoveryCandidate& source) const;

 private:
  // The calls of one survey.
  struct Round {
    void FinishCall() {
      if (--open_call_count == 0) on_done();
    }

    SurvivorSurvey& survey;
    size_t open_call_count = 0;
    Task on_done;
  };
  using RoundRef = std::shared_ptr<Round>;

  void PrepareServer(const RoundRef& round, ServerId server_id,
                     proto::RecoverReplicasRequest request);
  void SurveyServer(const RoundRef& round, ServerId server_id);
  void InspectQuarantine(const RoundRef& round, ServerId server_id,
                         const proto::InspectQuarantineRequest& request);
  bool MayAnswer(const ServerView& server) const;
  // The server that now has the address of `lost_id`. Zero if there is none, or if it is dead.
  ServerId FindServerAtAddress(ServerId lost_id) const;
  // The server that reports quarantined data of `lost_id`, and otherwise the one at its address.
  ServerId FindSuccessor(ServerId lost_id) const;
  // Fails unless every server that may have a replica has answered.
  absl::StatusOr<std::vector<RecoveryCandidate>> ListCandidates(const SurvivorSurvey& survey,
                                                                TabletId tablet_id) const;
  // The members' intact replicas of the nearest ancestor that has any.
  std::vector<RecoveryCandidate> ListAncestorCandidates(const SurvivorSurvey& survey,
                                                        TabletId tablet_id,
                                                        const Configuration& configuration) const;

  MasterContext& context_;
  const RepairPlanner& repair_planner_;
  CallbackGuard guard_;
};

}  // namespace nyala::master
