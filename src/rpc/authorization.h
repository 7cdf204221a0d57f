// Which certificate role may call which method (docs/security.md).
#pragma once

#include "proto/method.pb.h"
#include "runtime/network.h"

namespace nyala::rpc {

// The lowest role that may call `method`.
PeerRole GetRequiredRole(proto::Method method);

}  // namespace nyala::rpc
