// The methods through which masters and operators inspect a server and move its replicas.
#pragma once

#include "replication/copy/catch_up_sender.h"
#include "replication/host.h"
#include "replication/replicas/replica_set.h"

namespace nyala::replication {

void RegisterAdminService(Host& host, ReplicaSet& replicas, const CatchUpSender& catch_up_sender);

}  // namespace nyala::replication
