// Bounds the replica reports that are on their way to a master, or wait for its loop.
#pragma once

#include <cstdint>

#include "absl/container/btree_map.h"
#include "base/ids.h"
#include "base/units.h"

namespace nyala::master {

// Credit is a number of replicas that a server may report with its next heartbeat.
class ReportCredit {
 public:
  explicit ReportCredit(uint32_t max_count_per_grant) : max_count_per_grant_(max_count_per_grant) {}

  // Ends the server's previous grant. Returns 0 while too many grants are open.
  uint32_t RenewGrant(ServerId server_id, uint64_t unreported_count, Duration now);

  static constexpr size_t kMaxGrantCount = 256;

 private:
  const uint32_t max_count_per_grant_;
  absl::btree_map<ServerId, Duration> expiry_times_;
  Duration last_expiry_check_time_{};
};

}  // namespace nyala::master
