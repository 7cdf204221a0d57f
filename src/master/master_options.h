// Settings of a master.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/units.h"
#include "replication/host_options.h"

namespace nyala::master {

struct MasterOptions {
  // Each master applies a command in one step, and a tablet costs it more than in other batches.
  uint32_t GetTabletsPerCatalogCommand() const { return (batch_tablet_count + 3) / 4; }

  // Master::Start() sets `is_master`. A new leader master has more to rebuild than a tablet's
  // leader, and no write waits for it, so suspicion comes later.
  replication::HostOptions host{.suspicion_timeout = 150ms};
  std::string listen_address;
  // Where a master with an empty disk looks for its cluster. May include its own address.
  std::vector<std::string> master_addresses;

  // The tablet servers' interval. The repair delay starts when a heartbeat is overdue.
  Duration heartbeat_interval = 500ms;
  // Silence after which a tablet server's replicas are replaced, if `liveness_timeout` has passed.
  Duration repair_delay = 30s;
  // Silence after which a tablet server gets no new replica and is reported as not live.
  Duration liveness_timeout = 2s;
  // The period of the background work. Reports and commits also start it at once.
  Duration tick_interval = 100ms;
  // The time after which a command to a tablet server is sent again if no report shows its effect.
  Duration command_retry_interval = 1s;
  Duration rpc_timeout = 5s;

  // Placement prefers servers that already share tablets once a server has this many peers.
  // 0 places replicas without that bound; see journal/decisions/placement.md.
  uint32_t max_peer_count = 16;

  // The number of repairs in progress at first. It then follows their success, since too many can
  // saturate the network; see journal/decisions/master-change-cost.md.
  uint32_t initial_repair_window = 4096;

  // A server is given leaderships once it has been healthy for this long. See LeadershipBackoff.
  Duration leader_balance_delay = 3s;
  // A tablet server that stays degraded for this long is drained.
  Duration degraded_drain_delay = 10min;
  // Replicas are rebalanced once no server has joined, returned or gone silent for this long.
  Duration replica_balance_delay = 10s;
  // No leadership or replica moves for a server's load or bytes that are this close to the mean.
  int64_t min_excess_load = 20'000;
  int64_t min_excess_bytes = 64 * kMiB;
  // The number of replicas that rebalancing or a drain moves to or from one server at a time.
  uint32_t max_moves_per_server = 16;

  // A tablet of a table with `auto_split` is split at this size.
  uint64_t split_bytes = 4 * kGiB;
  // It is split for its load only above this one, in microseconds per second. 0 is never.
  int64_t split_load = 100'000;
  // The time for which that load must last.
  Duration split_delay = 3s;
  // How long a split tablet answers retries after it has become redundant. It covers the lifetime
  // of the tablet servers' retry records.
  Duration split_parent_retention = 10min;
  // From the choice of a purge's timestamp until the history up to it expires. Change streams and
  // standby tables pass the timestamp meanwhile, also with the takeover of a replicator.
  Duration purge_delay = 10s;

  uint64_t max_tablet_count = 2'000'000;
  // The number of tablets in one command, response or step of background work.
  uint32_t batch_tablet_count = 4096;
  uint32_t max_location_page_size = 32'768;  // In tablets.
  // The number of DDL calls that may wait for their outcome, and of reads that may wait for the
  // loop.
  uint32_t max_waiting_request_count = 1024;
  // The size of the applied commands after which the catalog is checkpointed.
  uint64_t checkpoint_interval_bytes = 16 * kMiB;
};

}  // namespace nyala::master
