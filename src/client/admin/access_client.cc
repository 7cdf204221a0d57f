#include "client/admin/access_client.h"

#include <utility>

#include "rpc/access_policy.h"

namespace nyala::client {
namespace {

static_assert(static_cast<int>(Privilege::kRead) == proto::PRIVILEGE_READ &&
              static_cast<int>(Privilege::kWrite) == proto::PRIVILEGE_WRITE &&
              static_cast<int>(Privilege::kManage) == proto::PRIVILEGE_MANAGE);

proto::Grant EncodeGrant(const Grant& grant) {
  proto::Grant message;
  message.set_user_name(grant.user_name);
  message.set_table_pattern(grant.table_pattern);
  message.set_privilege(static_cast<proto::Privilege>(grant.privilege));
  return message;
}

AccessPolicy DecodePolicy(const proto::AccessPolicy& message) {
  AccessPolicy policy;
  for (const proto::Grant& grant : message.grants()) {
    policy.grants.push_back(
        {grant.user_name(), grant.table_pattern(), static_cast<Privilege>(grant.privilege())});
  }
  policy.revoked_serial_numbers.assign(message.revoked_serial_numbers().begin(),
                                       message.revoked_serial_numbers().end());
  return policy;
}

}  // namespace

void AccessClient::AddGrant(const Grant& grant, MonotonicTime deadline, StatusCallback on_done) {
  proto::ChangeAccessRequest request;
  *request.mutable_grant() = EncodeGrant(grant);
  SendChange(std::move(request), deadline, std::move(on_done));
}

void AccessClient::RevokeGrants(const Grant& filter, MonotonicTime deadline,
                                StatusCallback on_done) {
  proto::ChangeAccessRequest request;
  *request.mutable_revoke() = EncodeGrant(filter);
  SendChange(std::move(request), deadline, std::move(on_done));
}

void AccessClient::RevokeCertificate(const std::string& serial_number, MonotonicTime deadline,
                                     StatusCallback on_done) {
  proto::ChangeAccessRequest request;
  request.set_revoke_serial_number(serial_number);
  SendChange(std::move(request), deadline, std::move(on_done));
}

void AccessClient::SendChange(proto::ChangeAccessRequest request, MonotonicTime deadline,
                              StatusCallback on_done) {
  request.set_request_id(context_.runtime().random.GenerateUint64() | 1);
  if (const absl::Status status = rpc::ValidateAccessChange(request); !status.ok()) {
    return on_done(status);
  }
  masters_.Call<proto::ChangeAccessResponse>(
      proto::METHOD_CHANGE_ACCESS, std::move(request), deadline,
      [on_done = std::move(on_done)](const auto& response) mutable { on_done(response.status()); });
}

void AccessClient::GetAccessPolicy(MonotonicTime deadline, ResultCallback<AccessPolicy> on_done) {
  proto::GetAccessPolicyRequest request;
  request.set_known_version(policy_.version());
  masters_.Call<proto::GetAccessPolicyResponse>(
      proto::METHOD_GET_ACCESS_POLICY, std::move(request), deadline,
      [this, on_done = std::move(on_done)](const auto& response) mutable {
        if (!response.ok()) return on_done(response.status());
        if (response->policy().version() > policy_.version()) policy_ = response->policy();
        on_done(DecodePolicy(policy_));
      });
}

}  // namespace nyala::client
