// Has this server's boot confirmed, and its log positions synced, by its witnesses.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "absl/container/inlined_vector.h"
#include "base/witness_quorum.h"
#include "proto/witness.pb.h"
#include "replication/witness/history_checker.h"
#include "replication/witness/suspension_detector.h"

namespace nyala::replication {

class PositionPublisher {
 public:
  using MemberList = google::protobuf::RepeatedPtrField<proto::WitnessConfiguration::Member>;

  // Where a witness runs.
  struct Site {
    std::string location;
    std::string machine_id;

    friend bool operator==(const Site&, const Site&) = default;
  };

  struct Callbacks {
    Task on_progress;  // HasConfirmation() or IsWitnessed() may have changed.
    absl::AnyInvocable<void(const std::string& reason)> on_rollback_detected;
  };

  PositionPublisher(HostEnvironment& environment, SharedLog& log, ServerState& server_state,
                    HistoryChecker& history_checker, Callbacks callbacks);

  void Start();

  // Whether a confirmation quorum of the witnesses has synced this boot.
  bool HasConfirmation() const;
  std::string DescribeMissingConfirmation() const;
  std::string FormatServers(const absl::btree_set<ServerId>& server_ids) const;
  std::string DescribeAwaitedServers(const absl::btree_set<ServerId>& server_ids) const;

  // Lists the witnesses whose calls have failed for seconds, if the others are too few to witness a
  // position, or to confirm an unconfirmed boot. Usually empty.
  std::string DescribeMissingQuorum() const;

  // Whether this server has witnesses, and at most one of them, lost or not, lacks this boot.
  bool IsMissingAtMostOneWitness() const;

  // Whether a position quorum of the last completed list is among `responder_ids`, or that is
  // empty.
  bool CanCompleteChange(const absl::btree_set<ServerId>& responder_ids) const;

  // Those whose last call has failed, or that have answered no open call for `delay`.
  absl::btree_set<ServerId> ListLateWitnesses(Duration delay) const;

  // Whether the other witnesses can witness a position.
  bool HasQuorumWithout(const absl::btree_set<ServerId>& witness_ids) const;

  // After a long pause or a clock jump, this process may have resumed from an old memory image. It
  // then awaits reconfirmation, until its witnesses have compared its position with theirs. If they
  // stay silent, it serves again without them, and so counts only in large quorums.
  void CheckForSuspension();
  bool AwaitsReconfirmation() const;

  // `ticket` is from SharedLog::GetSyncTicket().
  bool IsWitnessed(wal::LogOffset ticket) const {
    return ticket < server_state_.witnessed_offset();
  }

  // A check passes once a position quorum has accepted calls that were sent after its request. No
  // later boot of this server had then been confirmed at the time of the request.
  uint64_t RequestBootCheck() { return ++requested_check_; }
  bool HasPassedBootCheck(uint64_t check) const { return check <= passed_check_; }

  // Calls the witnesses that lack the synced position or a check, now instead of with the next
  // tick.
  void PublishPosition(bool is_deferrable = false);

  // Has `ticket`, which is synced, and the requested checks witnessed with few calls.
  // Further witnesses are called once one is late. The caller repeats this after each
  // `on_progress`. See journal/decisions/witness-calls.md.
  void PublishToFastestQuorum(wal::LogOffset ticket, bool is_deferrable);

  // Counts the quorums again, now instead of with the next answer or tick.
  void UpdateWitnessedOffset();

  // Starts a change of witnesses, which ends once the old and the new ones have synced it.
  void ChangeWitnesses(MemberList members);

  // Whether a start from this disk would need only the present witnesses.
  bool IsChangeComplete() const {
    return !IsChangingWitnesses() && log_.IsSynced(configuration_ticket_);
  }

  // The other list that a start from this disk would need. Empty if IsChangeComplete().
  MemberList ListPreviousWitnesses() const {
    if (IsChangingWitnesses()) return configuration().previous_members();
    return IsChangeComplete() ? MemberList() : replaced_members_;
  }

  // From the witness's last answer.
  const std::optional<Site>& GetSite(ServerId witness_id) const {
    return links_.at(witness_id)->site;
  }

  // See BootValidator::SetDrainingServers().
  void SetDrainingServers(std::vector<ServerId> server_ids, std::vector<ServerId> drained_ids) {
    draining_server_ids_ = std::move(server_ids);
    drained_server_ids_ = std::move(drained_ids);
  }

  // The server is declared lost, or is a witness at whose address another one answers.
  bool IsLost(ServerId server_id) const;

  // The server has been drained of all replicas and, if it is a witness, has stopped answering.
  bool IsDecommissioned(ServerId server_id) const;

  // The server is lost or draining, or is a witness that was removed from the masters.
  bool IsLeaving(ServerId server_id) const;

  // Whether the server's last answer as a witness has refused this confirmed boot, as after the
  // start of a copy of this disk. Such a server still answers probes.
  bool HasRefusedBoot(ServerId server_id) const { return refusing_ids_.contains(server_id); }

  // Since the first of the calls to the witness that have failed in a row.
  Duration GetFailureDuration(ServerId witness_id) const;

 private:
  struct Link {
    bool has_open_call() const { return open_call_count + open_check_count > 0; }

    uint64_t sent_offset = 0;
    uint64_t answered_offset = 0;
    uint64_t sent_check = 0;
    uint64_t answered_check = 0;
    int open_call_count = 0;
    int open_check_count = 0;  // Calls that repeat a position. They must not delay a new one.
    MonotonicTime last_call_time;
    MonotonicTime wait_start_time;  // Calls have been open since then, and none has ended.
    Duration mean_latency{};        // Of the answered calls.
    std::optional<MonotonicTime> last_answer_time;
    std::optional<MonotonicTime> failure_start_time;
    std::optional<Duration> clock_offset;  // Of the last answer, if it counts; see ClockEstimator.
    std::string machine_id;
    std::optional<Site> site;
    bool is_replaced = false;
    bool has_new_successor = false;  // Unlike a server that has moved, it proves a lost disk.
    bool has_diverged = false;
    bool is_leaving = false;
  };

  struct Resumption {
    wal::LogOffset position = 0;
    MonotonicTime time;
  };

  // Later records must not hide that a resumed process is behind its witnesses.
  wal::LogOffset GetPosition() const {
    return resumption_ ? resumption_->position : log_.GetPosition();
  }
  uint64_t GetQuorumValue(uint64_t Link::*answer) const;
  bool HasReconfirmation() const;
  const proto::WitnessConfiguration& configuration() const {
    return server_state_.witness_configuration();
  }
  bool IsChangingWitnesses() const { return !configuration().previous_members().empty(); }
  bool IsBanned(ServerId server_id) const;
  bool IsDeclaredLost(ServerId server_id) const;
  absl::InlinedVector<WitnessState, 8> GetStates(
      const MemberList& members, uint64_t Link::*answer = &Link::answered_offset) const;
  absl::InlinedVector<WitnessState, 8> GetStatesOfResponders(
      const MemberList& members, const absl::btree_set<ServerId>& responder_ids) const;
  void StoreConfiguration(proto::WitnessConfiguration configuration);
  void UseConfiguration();
  bool IsSilent(const Link& link) const;
  std::string DescribeSilentWitnesses() const;
  void ReportSilentWitnesses();
  void Tick();
  bool IsCallDue(const Link& link, wal::LogOffset min_offset) const;
  std::vector<ServerId> RankWitnesses() const;
  Duration GetHedgeDelay() const;
  void CallWitness(ServerId witness_id, Link& link, bool is_deferrable);
  bool IsSuccessor(ServerId responder_id, ServerId witness_id) const;
  bool AcceptResponse(ServerId witness_id, Link& link, const proto::WitnessResponse& response,
                      bool was_confirmed);
  void RecordClock(Link& link, const proto::WitnessResponse& response);

  HostEnvironment& environment_;
  SharedLog& log_;
  ServerState& server_state_;
  HistoryChecker& history_checker_;
  Callbacks callbacks_;
  // Shared with open calls, which may outlast a change of witnesses.
  absl::btree_map<ServerId, std::shared_ptr<Link>> links_;
  absl::btree_set<ServerId> refusing_ids_;  // Unlike `links_`, it outlasts a change of witnesses.
  std::vector<ServerId> draining_server_ids_;
  std::vector<ServerId> drained_server_ids_;
  wal::LogOffset configuration_ticket_ = 0;
  MemberList replaced_members_;          // By the last completed change.
  wal::LogOffset requested_offset_ = 0;  // By PublishToFastestQuorum().
  uint64_t requested_check_ = 0;
  uint64_t passed_check_ = 0;
  bool has_reported_lost_quorum_ = false;
  SuspensionDetector suspension_detector_;
  std::optional<Resumption> resumption_;
  Timer tick_timer_;
  Timer hedge_timer_{environment_.runtime.executor};
};

}  // namespace nyala::replication
