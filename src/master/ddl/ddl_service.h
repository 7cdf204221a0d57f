// Holds DDL calls on the leader until the catalog has their outcome.
#pragma once

#include <list>
#include <optional>
#include <variant>

#include "master/access/policy_publisher.h"
#include "master/ddl/range_roller.h"
#include "master/master_context.h"
#include "rpc/rpc_server.h"

namespace nyala::master {

using DdlRequest =
    std::variant<proto::CreateTableRequest, proto::AlterTableRequest, proto::DropTableRequest>;

// Every outcome, a refusal included, is committed under the request's ID before it is returned. A
// delayed attempt of a request that was refused therefore never succeeds later, and a deposed
// leader refuses nothing. One decision is in flight at a time, so each sees the effect of the
// previous; see Leader::decision_index.
class DdlService {
 public:
  DdlService(MasterContext& context, LogIndex& decision_index,
             const PolicyPublisher& policy_publisher)
      : context_(context),
        policy_publisher_(policy_publisher),
        range_roller_(context.runtime),
        decision_index_(decision_index) {}

  void AddCall(DdlRequest request, rpc::ServerCallPtr call);
  void RunStep();

  const RangeRoller& range_roller() const { return range_roller_; }

  // Answers every waiting call with NOT_LEADER.
  void RedirectCalls();

 private:
  struct WaitingCall {
    uint64_t request_id = 0;
    DdlRequest request;
    rpc::ServerCallPtr call;
    std::optional<Timestamp> policy_version;  // One that has the table's new name.
    uint64_t epoch_check = 0;  // The first check that starts after the call's arrival.
  };

  DdlEnvironment GetEnvironment() const;
  void RollRanges();
  void DecideRequest(const WaitingCall& waiting);
  void StartEpochCheck(const WaitingCall& waiting);
  void RespondWithOutcome(const WaitingCall& waiting, const proto::RequestRecord& record) const;

  MasterContext& context_;
  const PolicyPublisher& policy_publisher_;
  RangeRoller range_roller_;
  std::list<WaitingCall> waiting_calls_;
  LogIndex& decision_index_;
  LogIndex rolling_decision_index_ = 0;  // The last decision that `range_roller_` has made.
  uint64_t started_epoch_check_ = 0;
  uint64_t passed_epoch_check_ = 0;
  Duration epoch_check_retry_time_{};
  CallbackGuard guard_;
};

}  // namespace nyala::master
