// Decides whether most of a server's clients reach it only through a relay. Has no I/O.
#pragma once

#include <cstdint>

#include "absl/container/flat_hash_map.h"
#include "base/units.h"
#include "rpc/envelope.h"

namespace nyala::replication {

// Clients are counted, not requests, so one client with a bad link decides nothing. Direct requests
// are recorded only while some client uses a relay.
class ClientReachability {
 public:
  void RecordRequest(const rpc::RequestHeader& header, MonotonicTime now);

  // Also forgets the clients that have been silent for a while.
  bool AreMostClientsRelayed(MonotonicTime now);

 private:
  using RequestTimes = absl::flat_hash_map<uint32_t, MonotonicTime>;  // By caller ID.

  RequestTimes relayed_clients_;
  RequestTimes direct_clients_;
  MonotonicTime recording_start_time_;
};

}  // namespace nyala::replication
