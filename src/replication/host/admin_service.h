// The methods through which masters and operators inspect a server and move its replicas.
#pragma once

#include "replication/copy/catch_up_sender.h"
#include "replication/host.h"
#include "replication/replicas/replica_set.h"

namespace nyala::replication {

// `unreadable_block_count` is that of the logs at the start.
void RegisterAdminService(Host& host, ReplicaSet& replicas, const CatchUpSender& catch_up_sender,
                          size_t unreadable_block_count);

}  // namespace nyala::replication
