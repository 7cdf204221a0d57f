// The timeouts that follow the heartbeat interval.
#pragma once

#include <algorithm>

#include "replication/host_options.h"
#include "rpc/rpc_client.h"

namespace nyala::replication {

// A server that gave up on a connection as quickly as a client does would add pings and
// reconnections to a congested link, and keep it congested. See
// journal/decisions/packed-servers.md.
inline rpc::RpcClientOptions MakeRpcClientOptions(const HostOptions& host) {
  rpc::RpcClientOptions options;
  options.ping_interval = std::max(options.ping_interval, host.down_timeout);
  options.silence_timeout = std::max(options.silence_timeout, host.max_suspicion_timeout);
  return options;
}

// Lengthens the timeouts of elections and probes in proportion to a longer heartbeat interval.
inline void ScaleGroupTimeouts(HostOptions& host) {
  const int64_t factor =
      std::max<int64_t>(1, host.heartbeat_interval / HostOptions().heartbeat_interval);
  raft::GroupOptions& group = host.group;
  for (Duration* timeout :
       {&group.election_stagger, &group.startup_stagger, &group.election_timeout,
        &group.leader_tick_interval, &group.probe_interval, &group.learner_timeout}) {
    *timeout *= factor;
  }
  group.max_election_timeout = std::max(group.max_election_timeout, 4 * group.election_timeout);
}

}  // namespace nyala::replication
