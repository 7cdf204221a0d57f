#include "replication/hybrid_clock.h"

#include "absl/strings/str_format.h"

namespace nyala::replication {
namespace {

constexpr Duration kMaxClientLead = 10s;
constexpr Duration kMaxLeadOverPeers = 500ms;

}  // namespace

absl::Status HybridClock::ObserveClientTimestamp(Timestamp timestamp, bool is_from_user) {
  if (timestamp <= latest_) return absl::OkStatus();
  const Timestamp reference_time = is_from_user ? GetPhysicalTime() : GetTimestamp();
  if (timestamp > reference_time + kMaxClientLead.count()) {
    return absl::OutOfRangeError(
        absl::StrFormat("timestamp %d is more than %d s ahead of the server's clock, %d", timestamp,
                        kMaxClientLead / 1s, reference_time));
  }
  ObserveTimestamp(timestamp);
  return absl::OkStatus();
}

Timestamp HybridClock::GetPhysicalTime() const {
  const Timestamp wall_time = clock_.GetWallTimeNanos();
  if (!peer_clock_offset_) return wall_time;
  const Duration limit =
      clock_.GetMonotonicTime().time_since_epoch() + *peer_clock_offset_ + kMaxLeadOverPeers;
  return std::min(wall_time, static_cast<Timestamp>(limit.count()));
}

}  // namespace nyala::replication
