// Which certificate role may call which method (docs/security.md).
#pragma once

#include "proto/method.pb.h"
#include "runtime/network.h"

namespace nyala::rpc {

// The lowest role that may call `method` without a grant. See Authorizer for the role kUser.
PeerRole GetRequiredRole(proto::Method method);

absl::Status MakeMissingRoleError(proto::Method method, PeerRole required_role, PeerRole role);

// Whether only masters send `method`, and it changes or deletes something on its recipient.
bool IsMasterCommand(proto::Method method);

}  // namespace nyala::rpc
