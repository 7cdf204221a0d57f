// Gives this server its first witnesses, and replaces those that fail. It needs no master: it
// probes the servers whose addresses this one knows.
#pragma once

#include <string>
#include <vector>

#include "replication/witness/position_publisher.h"
#include "replication/witness/witness_selection.h"

namespace nyala::replication {

class WitnessRecruiter {
 public:
  WitnessRecruiter(HostEnvironment& environment, const ServerState& server_state,
                   PeerTransport& transport, PositionPublisher& publisher,
                   absl::AnyInvocable<bool() const> has_replicas);

  // Checks the witnesses soon. Called at the start, and when an address has been learned.
  void ScheduleCheck();

  // The server has no witness, and has found no candidate since its start.
  bool HasFoundNoWitness() const;

 private:
  void CheckWitnesses();
  Duration GetProbeInterval() const;
  std::vector<std::string> ListPeerAddresses() const;
  std::vector<std::string> ChooseAddressesToProbe() const;
  void ProbeCandidates();
  void FinishProbes();

  HostEnvironment& environment_;
  const ServerState& server_state_;
  PeerTransport& transport_;
  PositionPublisher& publisher_;
  const absl::AnyInvocable<bool() const> has_replicas_;
  Timer check_timer_;
  uint64_t sample_seed_;
  std::vector<WitnessCandidate> candidates_;  // Those that have answered the open probes.
  size_t open_probe_count_ = 0;
  std::optional<MonotonicTime> last_probe_time_;
  size_t probed_address_count_ = 0;  // The number of known addresses at the last probes.
};

}  // namespace nyala::replication
