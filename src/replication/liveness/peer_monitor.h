// What one server knows about the liveness of one peer. It does no I/O.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/failure_detector.h"
#include "replication/host_options.h"
#include "replication/liveness/delay_history.h"
#include "replication/transport/transport_events.h"

namespace nyala::replication {

enum class PeerState : uint8_t {
  kLive,
  kSuspect,  // Its followers start elections. Messages still flow, so an error costs little.
  kDown,     // Its messages are dropped, and it counts toward no reachable quorum.
};

// What the delays of all peers call for.
struct CommonTimeouts {
  Duration GetMaximum() const { return std::max(queueing, peak); }
  Duration SelectTimeout(const DelayHistory& history) const {
    return std::max(queueing, history.LimitTimeout(peak));
  }

  Duration queueing{};  // Follows the median link, and applies to every peer.
  Duration peak{};      // Follows the stalls of the second worst peer.
};

class PeerMonitor {
 public:
  // `common_timeouts` are the owner's current ones.
  PeerMonitor(const HostOptions& options, const CommonTimeouts& common_timeouts, MonotonicTime now);

  // The frame had not arrived at `poll_time`. Its wait since then may be this server's fault.
  void OnFrameReceived(const ReceivedFrame& frame, MonotonicTime poll_time);

  // Restarts the timeouts if `time` is after the last frame. A hello or part of a frame has
  // arrived.
  void OnBytesReceived(MonotonicTime time);

  // Returns whether the caller must send a probe, which is unless one is unanswered.
  bool StartProbe(MonotonicTime now);

  // Another server has lost the peer, so the probe that StartProbe() began needs less time.
  // `reporter_id` is zero unless that server has found the peer silent. Two such servers suffice.
  void RecordReport(ServerId reporter_id, MonotonicTime now);

  bool HasFrequentHeartbeats() const {
    return announcement_.heartbeat_interval < 2 * options_.heartbeat_interval &&
           announcement_.has_traffic;
  }

  // Whether a suspicion would rest on a report, and not on this server's own monitoring.
  bool ReliesOnReport() const { return report_ && !HasFrequentHeartbeats(); }

  void DiscountLocalPause(Duration pause, MonotonicTime now) {
    detector_.DiscountLocalPause(pause, now);
  }

  // When a peer that stays silent enters `state`, which is not kLive.
  MonotonicTime GetDeadline(PeerState state) const;

  MonotonicTime last_received_time() const { return last_received_time_; }
  Duration mean_round_trip_time() const { return detector_.mean_round_trip_time(); }
  Duration GetQueueingDelay() const {
    return detector_.mean_round_trip_time() - detector_.min_round_trip_time();
  }
  // What the delays of this peer alone call for.
  Duration GetLinkTimeout() const;
  Duration GetTimeout() const {
    return std::max(GetLinkTimeout(), common_timeouts_.SelectTimeout(delay_history_));
  }

  // See DelayHistory::RecordDelay().
  void UpdateDelayHistory(double decay_factor) {
    delay_history_.RecordDelay(detector_.GetPeakDelay(), decay_factor);
  }

 private:
  struct Report {
    ServerId reporter_id;
    MonotonicTime deadline;
  };

  void EndSilence(MonotonicTime time);

  const HostOptions& options_;
  const CommonTimeouts& common_timeouts_;
  FailureDetector detector_;
  DelayHistory delay_history_;
  LivenessAnnouncement announcement_;
  MonotonicTime last_received_time_;
  Duration peak_frame_gap_;  // The longest recent time between two frames.
  std::optional<Report> report_;
  bool is_probed_ = false;
};

}  // namespace nyala::replication
