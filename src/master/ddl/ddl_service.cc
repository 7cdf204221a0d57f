#include "master/ddl/ddl_service.h"

#include "master/ddl/ddl_validation.h"

namespace nyala::master {
namespace {

// Sends the response type of `request`. Either pointer may be null.
void SendResponse(const DdlRequest& request, rpc::ServerCall& call, const proto::TabletError* error,
                  const proto::TableInfo* table, const Catalog& catalog) {
  const auto send = [&](auto response) {
    if (error != nullptr) *response.mutable_error() = *error;
    if constexpr (requires { response.mutable_table(); }) {
      if (table != nullptr) *response.mutable_table() = *table;
    }
    response.set_issue_timestamp(catalog.GetIssueTimestamp());
    call.Respond(response);
  };
  if (std::holds_alternative<proto::CreateTableRequest>(request)) {
    proto::CreateTableResponse response;
    response.set_feature_level(catalog.feature_level());
    send(std::move(response));
  } else if (std::holds_alternative<proto::AlterTableRequest>(request)) {
    send(proto::AlterTableResponse());
  } else {
    send(proto::DropTableResponse());
  }
}

}  // namespace

void DdlService::AddCall(DdlRequest request, rpc::ServerCallPtr call) {
  const uint64_t request_id =
      std::visit([](const auto& message) { return message.request_id(); }, request);
  if (request_id == 0) {
    call->RespondWithError(absl::InvalidArgumentError("request_id must not be 0"));
    return;
  }
  if (waiting_calls_.size() >= context_.options.max_waiting_request_count) {
    const proto::TabletError error = context_.MakeOverloadedError();
    SendResponse(request, *call, &error, nullptr, context_.catalog);
    return;
  }
  call->RespondPartially(proto::EncodedMessage());  // Tells the client that a leader has the call.
  waiting_calls_.push_back({request_id, std::move(request), std::move(call), /*policy_version=*/{},
                            started_epoch_check_ + 1});
  context_.request_step();
}

void DdlService::RunStep() {
  const MonotonicTime now = context_.runtime.clock.GetMonotonicTime();
  // Calls and rolling ranges take turns, so that neither starves.
  if (decision_index_ <= context_.applied_index && decision_index_ != rolling_decision_index_) {
    RollRanges();
  }
  waiting_calls_.remove_if([&](WaitingCall& waiting) {
    if (const auto* record = context_.catalog.FindFinishedRequest(waiting.request_id)) {
      if (!waiting.policy_version)
        waiting.policy_version = context_.catalog.access_policy().version();
      if (!policy_publisher_.IsPublished(*waiting.policy_version)) return false;
      RespondWithOutcome(waiting, *record);
      return true;
    }
    if (now >= waiting.call->deadline()) {
      waiting.call->RespondWithError(absl::DeadlineExceededError(
          "the operation has not finished; it needs a majority of each of the table's tablets"));
      return true;
    }
    if (decision_index_ <= context_.applied_index && !waiting.policy_version &&
        !context_.catalog.IsRequestRunning(waiting.request_id)) {
      DecideRequest(waiting);
    }
    return false;
  });
  if (decision_index_ <= context_.applied_index) RollRanges();
}

DdlEnvironment DdlService::GetEnvironment() const {
  return {context_.catalog, context_.view, context_.options,
          context_.FindCatalogReplica()->CheckDiskSpace(),
          context_.runtime.clock.GetWallTimeNanos()};
}

void DdlService::RollRanges() {
  if (auto command = range_roller_.PlanNextCommand(GetEnvironment())) {
    rolling_decision_index_ = decision_index_ = context_.ProposeCommand(*std::move(command));
  }
}

void DdlService::RedirectCalls() {
  const proto::TabletError error = context_.MakeNotLeaderError();
  for (const WaitingCall& waiting : waiting_calls_) {
    SendResponse(waiting.request, *waiting.call, &error, nullptr, context_.catalog);
  }
  waiting_calls_.clear();
}

// A recovery tells every tablet server, so one answer suffices. A heartbeat is no proof, since it
// may have waited in the socket of a paused master.
void DdlService::StartEpochCheck(const WaitingCall& waiting) {
  constexpr size_t kAskedServerCount = 3;
  const Duration now = context_.view.running_time();
  if (started_epoch_check_ >= waiting.epoch_check && now < epoch_check_retry_time_) return;
  epoch_check_retry_time_ = now + context_.options.tick_interval;
  const uint64_t check = ++started_epoch_check_;
  std::vector<ServerId> live_ids;
  for (const auto& [server_id, server] : context_.view.servers()) {
    if (server.IsLive()) live_ids.push_back(server_id);
  }
  for (size_t index = 0; index < std::min(kAskedServerCount, live_ids.size()); ++index) {
    context_.CallTabletServer<proto::GetServerStatusResponse>(
        live_ids[(check * kAskedServerCount + index) % live_ids.size()],
        proto::METHOD_GET_SERVER_STATUS, proto::GetServerStatusRequest(),
        guard_.Wrap([this, check](const auto& reply) {
          if (!reply.ok()) return;
          const Timestamp epoch = reply->message.master_epoch();
          if (epoch > context_.catalog.recovery_timestamp()) {
            return context_.host.RaiseMasterEpoch(epoch);
          }
          passed_epoch_check_ = std::max(passed_epoch_check_, check);
          context_.request_step();
        }));
  }
}

void DdlService::DecideRequest(const WaitingCall& waiting) {
  // A rename may need no tablet server, but only those know whether this group has been replaced.
  const auto* alteration = std::get_if<proto::AlterTableRequest>(&waiting.request);
  if (alteration != nullptr && alteration->schema_alteration().empty() &&
      alteration->add_ranges().empty() && alteration->drop_ranges().empty() &&
      context_.catalog.tablets().size() > 0 && passed_epoch_check_ < waiting.epoch_check) {
    return StartEpochCheck(waiting);
  }
  const DdlEnvironment environment = GetEnvironment();
  OperationPlan plan = std::visit(
      [&](const auto& request) { return PlanOperation(environment, request); }, waiting.request);
  if (absl::IsUnavailable(plan.status())) return;
  proto::CatalogCommand command;
  if (plan.ok()) {
    *command.mutable_begin_operation() = *std::move(plan);
  } else {
    *command.mutable_refuse_request() = MakeRefusalRecord(waiting.request_id, plan.status());
  }
  decision_index_ = context_.ProposeCommand(std::move(command));
}

void DdlService::RespondWithOutcome(const WaitingCall& waiting,
                                    const proto::RequestRecord& record) const {
  if (record.status_code() != 0) {
    waiting.call->RespondWithError(
        absl::Status(static_cast<absl::StatusCode>(record.status_code()), record.status_message()));
    return;
  }
  const proto::TableInfo* table =
      record.has_dropped_table() ? nullptr
                                 : context_.catalog.FindLastTableInfo(TableId(record.table_id()));
  if (table != nullptr && table->schema().empty()) {
    return waiting.call->RespondWithError(MakeTableNotFoundError(TableId(record.table_id())));
  }
  SendResponse(waiting.request, *waiting.call, nullptr, table, context_.catalog);
}

}  // namespace nyala::master
