// The attempts of several tablet calls that travel to one server together.
#pragma once

#include <vector>

#include "client/routing/replica_selection.h"
#include "client/routing/tablet_call.h"

namespace nyala::client {

struct TabletRequest {
  Destination destination;
  bool is_hedge = false;             // Its calls were already in flight to another server.
  std::vector<TabletCallRef> calls;  // Null once the attempt has ended.
  size_t pending_call_count = 0;
  uint64_t byte_count = 0;

  // Set when it is sent.
  const Server* relay = nullptr;
  rpc::Lane lane = rpc::Lane::kInteractive;
  MonotonicTime send_time;
  MonotonicTime last_check_time;
  MonotonicTime next_check_time;
  MonotonicTime next_sample_hedge_time;
  uint32_t check_count = 0;
};

}  // namespace nyala::client
