// Describes a replica as a candidate of a forced recovery.
#pragma once

#include "proto/quarantine.pb.h"
#include "replication/log/log_replay.h"
#include "replication/replicas/hosted_replica.h"

namespace nyala::replication {

// `index` must not precede the applied index.
Timestamp GetEntryTimestamp(const raft::Group& group, LogIndex index);

proto::QuarantinedReplica SummarizeReplica(const HostedReplica& replica);
proto::QuarantinedReplica SummarizeReplica(const RecoveredReplica& replica);

}  // namespace nyala::replication
