// Tells a slow request from a silent server, and a silent server from a bad link to it.
#pragma once

#include <memory>

#include "absl/container/flat_hash_map.h"
#include "base/failure_detector.h"
#include "client/core_context.h"
#include "client/routing/server.h"

namespace nyala::client {

// A probe goes directly to its server. If it fails or is overdue, a second one goes through another
// server, as in SWIM. If that one is clearly faster, it becomes Server::relay, and the probes are
// repeated until the direct route wins several times in a row. See journal/hedged-requests.md.
class RouteProber {
 public:
  // Runs when a suspect server answers, or when a server gets a relay.
  using RecoveryCallback = absl::AnyInvocable<void(Server&)>;

  RouteProber(CoreContext& context, RecoveryCallback on_recovery)
      : context_(context),
        on_recovery_(std::move(on_recovery)),
        detector_({.min_timeout = context.options().min_hedge_delay,
                   .max_timeout = context.options().rpc.silence_timeout}) {}

  // Starts a round of probes, unless one is in progress. `relay_candidate` may be null.
  void ProbeServer(Server& server, Server* relay_candidate);

  // The time after which a probe is overdue.
  Duration GetProbeTimeout() const;

  // The time until the next check of a request that has been in flight for `elapsed`.
  Duration GetCheckInterval(Duration elapsed) const {
    return std::max(GetProbeTimeout(), elapsed / 4);
  }

  // Whether a probe is overdue, and nothing else has been answered since it was sent.
  bool IsSilent(const Server& server) const;

  // For a request that is sent now, on the server's current route.
  rpc::CallOptions PrepareRequest(Server& server, Duration timeout);

  void RecordResponse(Server& server);

  // A connection has failed on the route through `relay`, which is null for the direct route.
  void RecordConnectionFailure(Server& server, const Server* relay);

 private:
  struct Round {
    Server& server;
    MonotonicTime start_time;
    Server* relay_candidate = nullptr;
    bool has_relayed_probe = false;
    int pending_probe_count = 0;
    bool is_finished = false;
  };
  using RoundRef = std::shared_ptr<Round>;

  struct RelayState {
    int direct_win_count = 0;
    bool is_round_scheduled = false;
    RetryState retry;
  };

  rpc::CallOptions MakeCallOptions(const Server& server, const Server* relay,
                                   Duration timeout) const;
  void RunAfterDelay(Duration delay, Task task);
  void SendProbe(const RoundRef& round, Server* relay);
  void SendRelayedProbe(const RoundRef& round);
  void HandleProbeResponse(const RoundRef& round, Server* relay);
  void FinishRound(Round& round);
  void SelectRoute(Round& round, Server* relay);

  CoreContext& context_;
  RecoveryCallback on_recovery_;
  // Learns from the direct probes that win their round. It is shared by all servers, so a server is
  // overdue relative to the others.
  FailureDetector detector_;
  absl::flat_hash_map<const Server*, RoundRef> rounds_;
  absl::flat_hash_map<const Server*, RelayState> relay_states_;
};

}  // namespace nyala::client
