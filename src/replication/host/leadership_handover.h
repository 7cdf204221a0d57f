// Moves the leaderships of a stopping or degraded server to other replicas.
#pragma once

#include "replication/health/degradation_status.h"
#include "replication/replicas/replica_set.h"

namespace nyala::replication {

// See Host::HandOverLeaderships().
void StartLeadershipHandover(HostEnvironment& environment, ReplicaSet& replicas, Task on_done);

// Follows a change of the verdict on `server_id`, which may be this server. `verdicts` lives as
// long as the host.
void ApplyHealthVerdict(ReplicaSet& replicas, const DegradationStatusMap& verdicts,
                        ServerId server_id);

// Whether the server is degraded in a way that delays its answers to a leader.
bool AreAcknowledgementsLate(const DegradationStatusMap& verdicts, ServerId server_id);

// Campaigns for the tablets of the degraded `leader_id` in which no other healthy voter hears it.
void TakeOverWithoutRivals(ReplicaSet& replicas, const DegradationStatusMap& verdicts,
                           ServerId leader_id);

}  // namespace nyala::replication
