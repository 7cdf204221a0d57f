// The number of bytes that a background transfer may have in flight. See
// journal/decisions/delay-window.md.
#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"
#include "runtime/runtime.h"

namespace nyala {

// Like LEDBAT (RFC 6817), it grows until round trips take a little longer than they do without the
// transfer. So it fills a path of any speed, and shrinks when other traffic starts to queue.
//
// That base is measured in probes, during which the window is minimal. They begin with a second of
// the wall clock, so all transfers that share a link drain its queue together. Skewed clocks only
// lengthen that queue. A queue that other traffic keeps up becomes part of the base, which
// guarantees the transfer a share of the link.
class DelayWindow {
 public:
  static constexpr uint64_t kMinBytes = 4 * kKiB;
  static constexpr Duration kMinTargetDelay = 1ms;

  explicit DelayWindow(const Clock& clock) : clock_(clock) {}

  // Lets the transfer lengthen round trips by twice the shortest one, up to `delay`, instead of by
  // kMinTargetDelay. `delay` must not be below that.
  void SetMaxTargetDelay(Duration delay) { max_target_delay_ = delay; }

  uint64_t GetByteCount() const { return probe_ ? kMinBytes : byte_count_; }

  // The time over which `byte_count` bytes are spread, so that a window takes most of a round trip.
  Duration GetPacingInterval(uint64_t byte_count) const;

  // Called before each send.
  void StartProbeIfDue();

  // The window grows only while it holds bytes back.
  void RecordBlockedSend() { round_.was_blocked = true; }

  // Bytes that were sent at `send_time` have just been acknowledged.
  void RecordRoundTrip(MonotonicTime send_time);

 private:
  // Several samples, all of bytes that were sent after the window last changed. The shortest one
  // shows the standing queue, without most of the jitter.
  struct Round {
    MonotonicTime start_time;
    Duration min_round_trip = Duration::max();
    uint32_t sample_count = 0;
    bool was_blocked = false;
  };

  struct Probe {
    MonotonicTime end_time;
    Duration round_trip_sum{};
    int round_count = 0;
  };

  Duration GetBase() const { return probed_round_trip_.value_or(min_round_trip_); }
  void ContinueProbe(Duration round_trip, MonotonicTime now);
  void Resize(const Round& round);

  const Clock& clock_;
  Duration max_target_delay_ = kMinTargetDelay;
  uint64_t byte_count_ = 4 * kMinBytes;
  bool is_slow_start_ = true;
  Round round_;
  Duration min_round_trip_ = Duration::max();  // The base until the first probe.
  Duration last_round_trip_{};                 // Of the last round outside a probe.
  std::optional<Duration> probed_round_trip_;
  std::optional<Probe> probe_;
  // How long the window has held bytes back since the last probe. Short transfers need none.
  Duration blocked_duration_{};
};

}  // namespace nyala
