// What one server knows about the liveness of one peer. It does no I/O.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/failure_detector.h"
#include "replication/host_options.h"
#include "replication/transport/transport_events.h"

namespace nyala::replication {

enum class PeerState : uint8_t {
  kLive,
  kSuspect,  // Its followers start elections. Messages still flow, so an error costs little.
  kDown,     // Its messages are dropped, and it counts toward no reachable quorum.
};

class PeerMonitor {
 public:
  // `common_timeout` is the owner's current lower bound for the timeouts of all peers.
  PeerMonitor(const HostOptions& options, const Duration& common_timeout, MonotonicTime now);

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
  Duration GetTimeout() const { return std::max(GetLinkTimeout(), common_timeout_); }

 private:
  struct Report {
    ServerId reporter_id;
    MonotonicTime deadline;
  };

  void EndSilence(MonotonicTime time);

  const HostOptions& options_;
  const Duration& common_timeout_;
  FailureDetector detector_;
  LivenessAnnouncement announcement_;
  MonotonicTime last_received_time_;
  Duration peak_frame_gap_;  // The longest recent time between two frames.
  std::optional<Report> report_;
  bool is_probed_ = false;
};

}  // namespace nyala::replication
