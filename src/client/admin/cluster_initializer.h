// `nyala cluster init`.
#pragma once

#include <cstdint>

#include "client/core_context.h"
#include "client/routing/master_client.h"

namespace nyala::client {

// Waits until every configured master answers, makes them a cluster unless they are one, and waits
// for its leader. Gives the cluster ID.
void InitializeCluster(CoreContext& context, MasterClient& masters, MonotonicTime deadline,
                       ResultCallback<uint64_t> on_done);

}  // namespace nyala::client
