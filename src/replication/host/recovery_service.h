// Rebuilds tablets that have lost their majority for good. See RecoverReplicasRequest.
#pragma once

#include "replication/host_context.h"

namespace nyala::replication {

void RegisterRecoveryService(HostContext& context);

}  // namespace nyala::replication
