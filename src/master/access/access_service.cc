#include "master/access/access_service.h"

#include <utility>

namespace nyala::master {

void AccessService::HandleChangeAccess(const proto::ChangeAccessRequest& request,
                                       rpc::ServerCallPtr call) {
  if (const absl::Status status = rpc::ValidateAccessChange(request); !status.ok()) {
    return call->RespondWithError(status);
  }
  proto::CatalogCommand command;
  *command.mutable_change_access() = request;
  if (context_.catalog.FindFinishedRequest(request.request_id()) != nullptr) {
    context_.request_step();
  } else if (context_.ProposeCommand(std::move(command)) == 0) {
    return context_.RedirectCall<proto::ChangeAccessResponse>(*call);
  }
  call->RespondPartially(proto::EncodedMessage());  // Tells the client that a leader has the call.
  waiting_calls_.push_back({request.request_id(), std::move(call)});
}

void AccessService::RunStep() {
  waiting_calls_.remove_if([this](WaitingCall& waiting) { return TryRespond(waiting); });
}

bool AccessService::TryRespond(WaitingCall& waiting) const {
  const proto::RequestRecord* record = context_.catalog.FindFinishedRequest(waiting.request_id);
  if (record == nullptr) {
    return context_.runtime.clock.GetMonotonicTime() >= waiting.call->deadline();
  }
  if (!waiting.policy_version) waiting.policy_version = context_.catalog.access_policy().version();
  if (!publisher_.IsPublished(*waiting.policy_version)) return false;
  if (record->status_code() == 0) {
    waiting.call->Respond(proto::ChangeAccessResponse());
  } else {
    waiting.call->RespondWithError(absl::Status(
        static_cast<absl::StatusCode>(record->status_code()), record->status_message()));
  }
  return true;
}

void AccessService::RedirectCalls() {
  for (const WaitingCall& waiting : std::exchange(waiting_calls_, {})) {
    context_.RedirectCall<proto::ChangeAccessResponse>(*waiting.call);
  }
}

proto::GetAccessPolicyResponse DescribeAccessPolicy(const Catalog& catalog,
                                                    const proto::GetAccessPolicyRequest& request,
                                                    const std::optional<std::string>& user_name) {
  const proto::AccessPolicy& policy = catalog.access_policy().message();
  proto::GetAccessPolicyResponse response;
  if (policy.version() <= request.known_version()) return response;
  if (!user_name) {
    *response.mutable_policy() = policy;
    return response;
  }
  response.mutable_policy()->set_version(policy.version());
  for (const proto::Grant& grant : policy.grants()) {
    if (grant.user_name() == *user_name) *response.mutable_policy()->add_grants() = grant;
  }
  return response;
}

}  // namespace nyala::master
