// Settings of a tablet server.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/units.h"
#include "replication/host_options.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "storage/storage_options.h"

namespace nyala::tserver {

struct TabletServerOptions {
  // An empty `host.advertised_address` means the address that the server listens on. The log and
  // window limits are lowered to fit `memory_limit_bytes`.
  replication::HostOptions host;
  storage::StorageOptions storage;   // Its budgets are lowered likewise.
  rpc::RpcServerOptions rpc_server;  // Likewise.
  std::string listen_address;
  std::vector<std::string> master_addresses;
  std::string location;  // The failure domain.

  // Divided among memtables, caches, writes in flight, scans and retry records.
  uint64_t memory_limit_bytes = 4 * kGiB;

  Duration master_heartbeat_interval = 500ms;
  // Without relays, a server that reaches only its peers looks dead to the masters. Tests need
  // that.
  bool relays_heartbeats = true;
  // After a replica changes, the next heartbeat waits this long in order to carry more changes.
  Duration report_delay = 10ms;
  // The number of replicas that a heartbeat may list unless its master has granted more.
  uint32_t report_count_without_credit = 256;
  // A tablet's size is reported again when it has changed by an eighth, and by this much.
  uint64_t min_size_step_bytes = 64 * kKiB;
  // Load is measured in windows that last at least this long, and end with a heartbeat.
  Duration load_window_duration = 1s;
  // How long a write waits for memory before it is refused.
  Duration admission_timeout = 1s;
  // How long a request waits at a follower for an election to end.
  Duration election_hold_timeout = 1s;
  // The retry record of a writer that has vanished is dropped after this long.
  Duration retry_record_lifetime = 10min;
  // Packs retry records even within their budget. That makes lookups slower, so it is only for the
  // simulator. See journal/bugs/short-lived-clients-fill-retry-records.md.
  bool always_packs_retry_records = false;
  // Bounds the existing cells that one request's partial rows and increments read and log. Past it
  // the remaining rows are deferred, and the client sends them again.
  uint64_t max_merged_bytes = 32 * kMiB;
  // A larger row, or atomic group, is rejected. That is in addition to the limits of any server.
  uint64_t max_row_bytes = UINT64_MAX;
  // The threads of WorkQueue::kBulkRead. More tasks would wait there, where flows take no turns.
  uint32_t max_bulk_lookup_task_count = 2;

  // Of the rows that answer one Get request, plus one row per read. The client requests the rest.
  uint64_t max_get_response_bytes = 32 * kMiB;
  // Caps ScanRequest.max_bytes.
  uint64_t max_scan_response_bytes = 16 * kMiB;
};

}  // namespace nyala::tserver
