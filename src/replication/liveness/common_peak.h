// The highest recent delay that at least two peers have shown. Has no I/O.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>

#include "base/ids.h"
#include "base/units.h"

namespace nyala::replication {

// The delays of one peer describe that peer. Those of two describe the machines or the network, and
// so predict the delays of the others. See journal/decisions/stability-at-scale.md.
class CommonPeak {
 public:
  void RecordDelay(ServerId server_id, Duration delay) {
    auto peak = std::ranges::find(peaks_, server_id, &Peak::server_id);
    if (peak == peaks_.end()) peak = std::ranges::min_element(peaks_, {}, &Peak::delay);
    if (delay > peak->delay) *peak = {server_id, delay};
  }

  void RemovePeer(ServerId server_id) {
    const auto peak = std::ranges::find(peaks_, server_id, &Peak::server_id);
    if (peak != peaks_.end()) *peak = {};
  }

  // A batch waits for the slowest of all servers, so a large cluster can afford fewer errors about
  // each, and remembers longer than a small one.
  static double ComputeDecayFactor(Duration elapsed,
                                   std::chrono::duration<double> max_time_constant,
                                   size_t peer_count) {
    constexpr size_t kMaxPeerCount = 16;
    const double share =
        static_cast<double>(std::clamp<size_t>(peer_count, 4, kMaxPeerCount)) / kMaxPeerCount;
    return std::exp(-elapsed / (max_time_constant * share * share));
  }

  // Lowers the recorded delays exponentially.
  void ApplyDecay(Duration elapsed, std::chrono::duration<double> max_time_constant,
                  size_t peer_count) {
    const double factor = ComputeDecayFactor(elapsed, max_time_constant, peer_count);
    for (Peak& peak : peaks_)
      peak.delay = std::chrono::duration_cast<Duration>(peak.delay * factor);
  }

  Duration GetDelay() const { return std::min(peaks_[0].delay, peaks_[1].delay); }

 private:
  struct Peak {
    ServerId server_id;
    Duration delay{};
  };

  std::array<Peak, 2> peaks_;  // Of two different peers.
};

}  // namespace nyala::replication
