// Moves a stopping server's leaderships to other replicas.
#pragma once

#include "replication/host_context.h"

namespace nyala::replication {

// See Host::HandOverLeaderships().
void StartLeadershipHandover(HostContext& context, Task on_done);

}  // namespace nyala::replication
