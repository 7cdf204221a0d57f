// Finds the servers, this one included, that run but should not lead.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "replication/health/client_reachability.h"
#include "replication/health/degradation_status.h"
#include "replication/health/outlier_detector.h"
#include "replication/host_environment.h"
#include "replication/liveness/liveness.h"
#include "replication/transport/peer_transport.h"
#include "rpc/address_prober.h"

namespace nyala::replication {

// It measures the frames that peers exchange anyway. While all servers are
// healthy it sends nothing and has no timer. Nothing here is needed for safety.
class HealthMonitor {
 public:
  // Gets a server, which may be this one, whose entry in verdicts() is new, gone, or has a quorum.
  using VerdictCallback = absl::AnyInvocable<void(ServerId)>;

  HealthMonitor(HostEnvironment& environment, const ServerState& server_state,
                PeerTransport& transport, const Liveness& liveness, VerdictCallback on_verdict,
                VerdictCallback on_new_cut_off_observer);

  // Also makes this server relay its clients' requests.
  void Start();

  const DegradationStatusMap& verdicts() const { return verdicts_; }

  // See Host.
  const std::vector<ServerId>& ListSuspectPeers();
  proto::Degradation GetDegradation(ServerId server_id) const;

  void OnPeerSuspected() { suspect_ids_.reset(); }

  // See TransportCallbacks.
  void OnSessionStarted(ServerId server_id, bool is_new_boot);
  void OnFrameReceived(ServerId server_id, const ReceivedFrame& frame);

 private:
  struct Peer {
    // The link's lowest round trip, so that distance is no degradation. It rises slowly.
    std::optional<Duration> base_round_trip;
    proto::HealthReport report;
    // A frame repeats the duration of the last sync. These are from the last that did not.
    Duration sync_latency{};
    MonotonicTime sync_sample_time;
    Duration outage_duration{};  // Zero while it runs.
    std::string address_error;   // Of the last probe.
    MonotonicTime next_probe_time;
    std::optional<MonotonicTime> last_slow_time;  // When it last ran and was an outlier.
    bool is_saturated = false;                    // According to its last frame.
    std::optional<MonotonicTime> last_saturation_time;
  };

  void OnRequest(const rpc::RequestHeader& header);
  void OnReportReceived(ServerId sender_id, const proto::HealthReport& report);
  Duration GetAddressProbeTimeout(ServerId server_id);
  void ProbeAddress(ServerId server_id);
  void ScheduleEvaluation();
  void Evaluate();
  void UpdatePeers(Duration elapsed);
  bool HasSlowResponses(ServerId server_id) const {
    return round_trips_.IsOutlier(server_id) || saturated_round_trips_.IsOutlier(server_id);
  }
  absl::btree_set<ServerId> ListStalledServers(MonotonicTime now) const;
  bool WereMostPeersRecentlySlow() const;
  bool AreMostLinksCongested() const;
  void UpdateOverload(MonotonicTime now);
  // A silent peer cannot say that its loop has become saturated, so the other servers' loops count
  // too.
  bool MayBeOverloaded(const Peer& peer) const {
    return is_overloaded_ || peer.is_saturated || transport_.IsLoopSaturated();
  }
  proto::Degradation::Reason ObservePeer(ServerId server_id, const Peer& peer,
                                         bool is_slowness_common) const;
  proto::HealthReport CollectObservations(MonotonicTime now);
  void ApplyDegradationStatuses(DegradationStatusMap verdicts);

  HostEnvironment& environment_;
  const ServerState& server_state_;
  PeerTransport& transport_;
  const Liveness& liveness_;
  VerdictCallback on_verdict_;
  VerdictCallback on_new_cut_off_observer_;  // Of a verdict that has a quorum.
  std::map<ServerId, Peer> peers_;
  OutlierDetector round_trips_{
      {.min_slow_delay = 15ms, .max_slow_time = 100ms, .leak_divisor = 25}};
  // Takes over from `round_trips_` while a loop is saturated. The first server that an overload
  // reaches looks like a slow one, so the others get time to follow.
  OutlierDetector saturated_round_trips_{
      {.min_slow_delay = 15ms, .max_slow_time = 2s, .leak_divisor = 2}};
  // A leader commits without its own sync, so a slow disk is less urgent.
  OutlierDetector sync_latencies_{{.min_slow_delay = 100ms,
                                   .max_slow_time = 6s,
                                   .leak_divisor = 4,
                                   .samples_running_operation = true}};
  ClientReachability client_reachability_;
  rpc::AddressProber address_prober_;
  DegradationStatusMap verdicts_;
  std::optional<std::vector<ServerId>> suspect_ids_;  // Cached until the next evaluation.
  proto::HealthReport sent_report_;
  MonotonicTime evaluation_time_;
  Timer reevaluation_timer_{environment_.runtime.executor};
  std::optional<MonotonicTime> last_saturation_time_;  // Of this server.
  std::optional<MonotonicTime> last_congestion_time_;
  bool is_overloaded_ = false;  // At least half of the servers were recently saturated.
  bool is_evaluation_scheduled_ = false;
};

}  // namespace nyala::replication
