// The limits and timeouts of the client core.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "rpc/rpc_client.h"

namespace nyala::client {

struct CoreOptions {
  std::vector<std::string> master_addresses;
  // Unless zero, one master of this cluster suffices, without a majority of `master_addresses`.
  ClusterId known_cluster_id{};
  rpc::RpcClientOptions rpc{.max_transfer_delay = 5s};

  // The wait for one attempt on a server that still answers pings, without the time for which its
  // request or its response is in transit. It doubles with each timeout.
  Duration attempt_timeout = 5s;
  // The delay of a retry is a tenth of the time for which its call has been failing, within these
  // bounds. A call may skip the delay `immediate_retry_count` times, to try another replica.
  Duration min_retry_delay = 2ms;
  Duration max_retry_delay = 1s;
  uint32_t immediate_retry_count = 4;
  // A request or a probe is overdue after this time, or later if recent ones took longer.
  Duration min_hedge_delay = 10ms;

  // A call that no replica has served for this long asks a master for the tablet's members.
  Duration lookup_delay = 2s;
  uint32_t lookup_tablet_count = 10'000;

  uint64_t max_batch_bytes = 2 * kMiB;    // Of the rows in one batch for one tablet.
  uint64_t max_request_bytes = 4 * kMiB;  // Of the batches or keys in one request.
  uint64_t max_server_bytes = 32 * kMiB;  // Of the requests of one method in flight to one server.
  uint32_t request_tablet_count = 4096;
  uint32_t max_read_key_count = 256;  // Of one call to one tablet.
  // An older server timestamp is renewed before it becomes a write's issue timestamp. Well below
  // the servers' retention of retry records.
  Duration max_issue_timestamp_age = 10s;
  // A range from which no tablet has answered for this long is confirmed before the next write.
  Duration range_confirmation_lifetime = 2s;
  // Likewise for each tablet. Well below the time for which a split tablet keeps its retry records.
  Duration tablet_confirmation_lifetime = 5min;
  // How long a write that does not fit the cached schema may hold up later writes while it waits
  // for a master. It waits for at most half of its timeout.
  Duration schema_check_timeout = 1s;
  // Writes whose outcome was reported as unknown are resent until they are this old, or until newer
  // ones hold this many bytes.
  Duration unresolved_write_lifetime = 10min;
  uint64_t max_unresolved_bytes = 1 * kGiB;
  // If their unsent rows for one tablet exceed this, later rows with other keys overtake them, and
  // an otherwise idle tablet gets them in batches of this size.
  uint64_t max_timed_out_batch_bytes = 8 * kKiB;

  uint64_t scan_page_bytes = 4 * kMiB;     // Of one scan request.
  uint64_t scan_buffer_bytes = 64 * kMiB;  // Of one scan's requested and unread pages.
  uint32_t scan_request_tablet_count = 256;
  // Of one scan's calls in progress. A scan of more tablets starts with bulk requests.
  uint32_t scan_window_tablet_count = 32'768;
  uint64_t query_merge_bytes = 512 * kMiB;  // Of the groups that one query holds at a time.

  // A change stream asks one server for its changed tablets at most this often.
  Duration change_poll_interval = 20ms;
};

}  // namespace nyala::client
