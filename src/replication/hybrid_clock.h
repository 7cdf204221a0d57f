// The server's hybrid logical clock.
#pragma once

#include <algorithm>
#include <optional>

#include "absl/status/status.h"
#include "base/ids.h"
#include "runtime/runtime.h"

namespace nyala::replication {

// Used on the loop only. Never goes back while the server runs.
class HybridClock {
 public:
  explicit HybridClock(const Clock& clock) : clock_(clock) {}

  // At least every timestamp that was issued or observed so far.
  Timestamp GetTimestamp() { return latest_ = std::max(latest_, GetPhysicalTime()); }

  // Greater than every timestamp that was issued or observed so far.
  Timestamp IssueTimestamp() { return latest_ = std::max(latest_ + 1, GetPhysicalTime()); }

  // The same bound, without reading the wall clock.
  Timestamp GetLatestTimestamp() const { return latest_; }

  // Adopts a timestamp from another server or from the log.
  void ObserveTimestamp(Timestamp timestamp) { latest_ = std::max(latest_, timestamp); }

  // The highest timestamp of an applied entry or a confirmed fence. No restart makes the cluster
  // forget it.
  Timestamp GetDurableTimestamp() const { return durable_; }
  void RecordDurableTimestamp(Timestamp timestamp) { durable_ = std::max(durable_, timestamp); }

  // Adopts a timestamp from a client, or gives OutOfRange if it is far in the future. For one that
  // no server has issued, that counts from the physical time, so that a series of requests cannot
  // move the clock further and further.
  absl::Status ObserveClientTimestamp(Timestamp timestamp, bool is_from_user = false);

  // Bounds the wall clock by the peers' median, so that one server whose clock jumps forward does
  // not move the cluster's timestamps. `median_offset` is that median minus the monotonic time.
  void SetPeerClockOffset(Duration median_offset) { peer_clock_offset_ = median_offset; }

  // The bounded wall clock. Unlike GetTimestamp(), no restart or scan moves it ahead.
  Timestamp GetPhysicalTime() const;

 private:
  const Clock& clock_;
  Timestamp latest_ = 0;
  Timestamp durable_ = 0;
  std::optional<Duration> peer_clock_offset_;
};

}  // namespace nyala::replication
