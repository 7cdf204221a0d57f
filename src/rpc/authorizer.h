// The part of access control that masters and tablet servers implement differently.
#pragma once

#include <string_view>

#include "rpc/access_policy.h"
#include "rpc/rpc_server.h"

namespace nyala::rpc {

class Authorizer {
 public:
  virtual ~Authorizer() = default;

  // Null while the server has lost its copy. Only nodes are served then.
  virtual const AccessPolicy* FindPolicy() const = 0;

  // Fails if no request with the certificate may be served.
  absl::Status CheckCertificate(const PeerIdentity& identity) const;

  // Gets each call that has a user name. Passes it to `handler`, now or later, or refuses it.
  // `request` is valid only during this call.
  virtual void AuthorizeUserCall(proto::Method method, std::string_view request, ServerCallPtr call,
                                 RawHandler& handler) = 0;

 protected:
  // For the methods that name no table. Refuses all but a probe of the server.
  static void AuthorizeOtherCall(proto::Method method, std::string_view request, ServerCallPtr call,
                                 RawHandler& handler);
};

}  // namespace nyala::rpc
