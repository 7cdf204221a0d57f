// The number of unsent bytes that a client may queue for one congested tablet. See
// journal/decisions/overload-latency.md.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace nyala::client {

struct AppliedBatch {
  uint64_t byte_count = 0;     // Without deferred rows.
  Duration latency{};          // Of all attempts.
  bool was_contended = false;  // See proto::WriteResponse.
};

// The size is the tablet's throughput for this client times a target latency of its batches. That
// throughput follows a faster batch at once, and a slower one only if it has missed the target.
//
// A tablet is *contended* if its server has many active writers. They keep it busy, so a long
// latency is a queue, and the window shrinks faster. A few writes from each client can still exceed
// the target. Each then pauses between its batches, which moves the queue from the server into the
// clients, where writes can be rejected.
class CongestionWindow {
 public:
  // A write waits for one batch and is in the next, which takes up to twice this part of its
  // timeout.
  static constexpr int kTimeoutDivisor = 4;

  // `timeout` is that of the writes, and `min_latency` that of a batch without a queue.
  CongestionWindow(Duration timeout, Duration min_latency);

  // The next write has `timeout`. A window for a shorter one would hold it back for no gain.
  void SetTimeout(Duration timeout) { timeout_ = timeout; }

  // Whether one more write may join `unsent_bytes`, behind a batch of `batch_bytes` (or 0).
  bool HasCapacity(uint64_t unsent_bytes, uint64_t batch_bytes, bool is_overloaded,
                   MonotonicTime now) const;

  bool is_contended() const { return is_contended_; }

  void RecordQueuedWrite(uint64_t byte_count) { last_write_bytes_ = byte_count; }

  // `pause_factor` scales the pause after this batch.
  void RecordAppliedBatch(const AppliedBatch& batch, bool is_overloaded, double pause_factor,
                          MonotonicTime now);

 private:
  Duration GetTargetLatency(bool is_overloaded) const;
  // At least 1.
  uint64_t GetSizeBytes(bool is_overloaded) const;
  void UpdateThroughput(const AppliedBatch& batch, bool is_overloaded);
  void UpdatePause(const AppliedBatch& batch, bool is_overloaded);

  Duration timeout_;
  Duration min_latency_;
  uint64_t last_write_bytes_ = 0;
  double bytes_per_second_ = 0;  // Zero before the first batch.
  bool is_contended_ = false;
  Duration pause_{};
  MonotonicTime pause_end_time_;
};

}  // namespace nyala::client
