#include "rpc/authorizer.h"

#include <utility>

#include "proto/replication.pb.h"
#include "rpc/authorization.h"

namespace nyala::rpc {

absl::Status Authorizer::CheckCertificate(const PeerIdentity& identity) const {
  if (identity.role == PeerRole::kNode) return absl::OkStatus();
  const AccessPolicy* policy = FindPolicy();
  return policy != nullptr
             ? policy->CheckCertificate(identity)
             : absl::UnavailableError("the server waits for a master to send the access policy");
}

void Authorizer::AuthorizeOtherCall(proto::Method method, std::string_view request,
                                    ServerCallPtr call, RawHandler& handler) {
  if (method == proto::METHOD_GET_SERVER_STATUS) {
    proto::GetServerStatusRequest probe;
    if (!RpcServer::ParseRequest(request, probe, *call)) return;
    if (!probe.include_replicas()) return handler(request, std::move(call));
  }
  call->RespondWithError(MakeMissingRoleError(method, GetRequiredRole(method), PeerRole::kUser));
}

}  // namespace nyala::rpc
