// The servers that this one tells its clients to avoid.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "replication/host.h"
#include "runtime/runtime.h"

namespace nyala::tserver {

// A server knows of its own peers within the suspicion timeout, and of all others from the master.
class SuspectList {
 public:
  void SetMasterSuspects(std::vector<uint64_t> server_ids) { from_master_ = std::move(server_ids); }

  // At most kMaxAge old, so that a response does not pay for a pass over the peers.
  const std::vector<uint64_t>& GetServerIds(const replication::Host& host, MonotonicTime now) {
    if (now < expiry_time_) return server_ids_;
    expiry_time_ = now + kMaxAge;
    server_ids_ = from_master_;
    for (const ServerId id : host.ListSuspectPeers()) server_ids_.push_back(id.value());
    std::ranges::sort(server_ids_);
    server_ids_.erase(std::unique(server_ids_.begin(), server_ids_.end()), server_ids_.end());
    return server_ids_;
  }

 private:
  static constexpr Duration kMaxAge = 20ms;

  std::vector<uint64_t> from_master_;
  std::vector<uint64_t> server_ids_;
  MonotonicTime expiry_time_;
};

}  // namespace nyala::tserver
