// What a client knows about one master or tablet server.
#pragma once

#include <string>

#include "base/ids.h"
#include "base/units.h"

namespace nyala::client {

struct Server {
  ServerId id;  // Zero for a master that has not been named in a hint.
  std::string address;
  bool is_master = false;  // Any server of the cluster at `address` may then answer directly.
  // A call to it has failed, and it has not answered since. Locations that name it stay cached.
  bool is_suspect = false;
  // It is reported as down or degraded, so the first attempt of a call goes to another server.
  bool is_avoided = false;
  MonotonicTime avoidance_change_time = MonotonicTime::min();
  Duration avoidance_backoff{};  // For how long it is not avoided after it has served as a leader.
  // Until then, a report counts as evidence that an overdue request to it will not be answered.
  MonotonicTime report_expiry_time = MonotonicTime::min();
  // Forwards this client's requests to it, because that is faster than the direct route.
  Server* relay = nullptr;
  MonotonicTime last_request_time = MonotonicTime::min();  // Probes do not count.
  MonotonicTime last_response_time = MonotonicTime::min();
};

inline bool IsHealthy(const Server* server) {
  return server != nullptr && !server->is_suspect && !server->is_avoided;
}

}  // namespace nyala::client
