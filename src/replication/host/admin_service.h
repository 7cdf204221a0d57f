// The methods through which masters and operators inspect a server and move its replicas.
#pragma once

#include "replication/host_context.h"

namespace nyala::replication {

void RegisterAdminService(HostContext& context);

}  // namespace nyala::replication
