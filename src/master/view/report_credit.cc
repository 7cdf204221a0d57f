#include "master/view/report_credit.h"

#include <algorithm>
#include <utility>

namespace nyala::master {
namespace {

// A server that has stopped must not keep its grant.
constexpr Duration kGrantLifetime = 1s;

}  // namespace

uint32_t ReportCredit::RenewGrant(ServerId server_id, uint64_t unreported_count, Duration now) {
  expiry_times_.erase(server_id);
  if (unreported_count == 0) return 0;
  if (std::exchange(last_expiry_check_time_, now) != now) {
    absl::erase_if(expiry_times_, [&](const auto& entry) { return entry.second <= now; });
  }
  if (expiry_times_.size() >= kMaxGrantCount) return 0;
  expiry_times_[server_id] = now + kGrantLifetime;
  return max_count_per_grant_;
}

}  // namespace nyala::master
