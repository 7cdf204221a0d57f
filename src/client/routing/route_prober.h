// Tells a slow request from a silent server, and a silent server from a bad link to it.
#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/failure_detector.h"
#include "client/core_context.h"
#include "client/routing/server.h"

namespace nyala::client {

// A probe goes directly to its server, on the connection of the overdue request, and any input on
// that connection answers it. If it fails or is overdue, a second one goes through another server,
// as in SWIM. If that one is clearly faster, it becomes Server::relay, until the direct route wins
// again. See journal/decisions/hedged-requests.md.
class RouteProber {
 public:
  // Runs when a suspect server answers, or when a server gets a faster route.
  using RecoveryCallback = absl::AnyInvocable<void(Server&)>;

  RouteProber(CoreContext& context, RecoveryCallback on_recovery)
      : context_(context),
        on_recovery_(std::move(on_recovery)),
        detector_({.min_timeout = context.options().min_hedge_delay,
                   .max_timeout = context.options().rpc.silence_timeout}) {}

  // Starts a round of probes, unless one is in progress. `relay_candidate` may be null. The late
  // answers of one degraded server raise the probe timeout, so `max_timeout` can bound it.
  void ProbeServer(Server& server, Server* relay_candidate,
                   rpc::Lane lane = rpc::Lane::kInteractive,
                   Duration max_timeout = Duration::max());

  // The time after which a probe is overdue.
  Duration GetProbeTimeout() const;

  // The time until the next check of a request that has been in flight for `elapsed`.
  Duration GetCheckInterval(Duration elapsed, Duration max_timeout = Duration::max()) const {
    return std::max(std::min(GetProbeTimeout(), max_timeout), elapsed / 4);
  }

  // Whether a probe is overdue on all routes.
  bool IsSilent(const Server& server, rpc::Lane lane = rpc::Lane::kInteractive) const;

  // Whether several servers are being probed, and none has answered since `start_time`. The cause
  // is then this client's link or distance.
  bool IsSilenceCommon(MonotonicTime start_time) const;

  // For a request that is sent now, on the server's current route. Requests also drive the probes
  // of relayed servers, so an idle client sends nothing.
  rpc::CallOptions PrepareRequest(Server& server, Duration timeout) {
    return PrepareRequest(server, server.relay, timeout);
  }
  // The same for the route through `relay`, which is null for the direct route.
  rpc::CallOptions PrepareRequest(Server& server, const Server* relay, Duration timeout);

  void RecordResponse(Server& server);
  MonotonicTime last_response_time() const { return last_response_time_; }

  // A connection has failed on the route through `relay`, which is null for the direct route.
  void RecordConnectionFailure(Server& server, const Server* relay);

 private:
  struct Round {
    Server& server;
    rpc::Lane lane;
    Duration timeout;
    MonotonicTime start_time;
    MonotonicTime overdue_time;
    Server* relay_candidate = nullptr;
    std::vector<const Server*> probed_relays;
    MonotonicTime next_relay_time;  // Before it, no further relay is probed.
    int pending_probe_count = 0;
    bool has_direct_response = false;
    bool has_relayed_response = false;
    bool is_finished = false;
  };
  using RoundRef = std::shared_ptr<Round>;

  struct RelayState {
    Server* server = nullptr;
    MonotonicTime last_win_time;  // Of the relay.
    int direct_win_count = 0;
    int required_direct_win_count = 1;
  };

  rpc::CallOptions MakeCallOptions(const Server& server, const Server* relay,
                                   Duration timeout) const;
  void RunAfterDelay(Duration delay, Task task);
  void SendProbe(const RoundRef& round, Server* relay);
  void SendRelayedProbe(const RoundRef& round);
  void HandleProbeResponse(const RoundRef& round, Server* relay);
  void SelectRoute(Round& round, Server* relay);
  void RecordDirectWin(Round& round);
  RelayState& GetRelayState(Server& server);
  void FinishRound(Round& round);
  void ProbeRelayedServers(MonotonicTime now);

  CoreContext& context_;
  RecoveryCallback on_recovery_;
  // Learns from the direct probes that win their round, unless their server is reported. It is
  // shared by all servers, so a server is overdue relative to the others.
  FailureDetector detector_;
  absl::flat_hash_map<std::pair<const Server*, rpc::Lane>, RoundRef> rounds_;
  std::vector<RelayState> relay_states_;
  MonotonicTime next_relay_probe_time_;
  MonotonicTime last_response_time_ = MonotonicTime::min();  // Of any server.
};

}  // namespace nyala::client
