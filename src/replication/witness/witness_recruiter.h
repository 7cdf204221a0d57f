// Gives this server its first witnesses, and replaces those that fail. It needs no master: it
// probes the servers whose addresses this one knows.
#pragma once

#include <string>
#include <vector>

#include "base/witness_selection.h"
#include "proto/health.pb.h"
#include "replication/witness/position_publisher.h"

namespace nyala::replication {

class WitnessRecruiter {
 public:
  struct Callbacks {
    absl::AnyInvocable<bool() const> has_replicas;
    absl::AnyInvocable<bool() const> have_voters_checked;  // See Activation.
  };

  WitnessRecruiter(HostEnvironment& environment, const ServerState& server_state,
                   PeerTransport& transport, PositionPublisher& publisher, Callbacks callbacks);

  // Checks the witnesses soon. Called at the start, and when an address has been learned.
  void ScheduleCheck();

  // Whether an address has been learned since the last probes, and could improve the witnesses.
  bool HasUnprobedCandidate() const { return last_probe_time_ && GetProbeInterval() == 0s; }

  // The server has no witness, and has found no candidate since its start.
  bool HasFoundNoWitness() const;

  proto::WitnessStatus GetStatus() const;

 private:
  bool HasNewAddress() const { return server_state_.addresses().size() != probed_address_count_; }
  bool HasMovedWitness() const;
  void RecordSites(const std::vector<WitnessCandidate>& responders);
  void CheckWitnesses();
  Duration GetProbeInterval() const;
  std::vector<std::string> ListPeerAddresses() const;
  std::vector<std::string> ChooseAddressesToProbe() const;
  void ProbeCandidates();
  void ScheduleProbeRetry();
  bool IsSilentRemovedMaster(const proto::WitnessConfiguration::Member& witness) const;
  void FinishProbes();

  HostEnvironment& environment_;
  const ServerState& server_state_;
  PeerTransport& transport_;
  PositionPublisher& publisher_;
  const Callbacks callbacks_;
  Timer check_timer_;
  uint64_t sample_seed_;
  Duration probe_timeout_;  // Twice the latency of the last answer, within bounds.
  std::vector<WitnessCandidate> candidates_;  // Those that have answered the open probes.
  absl::btree_map<ServerId, PositionPublisher::Site> probed_sites_;  // At the last probes.
  size_t open_probe_count_ = 0;
  size_t silent_candidate_count_ = 0;   // In the last probes.
  bool has_joining_candidate_ = false;  // Likewise.
  std::optional<MonotonicTime> last_probe_time_;
  std::optional<Duration> retry_delay_;  // Set while a candidate is joining the cluster.
  size_t probed_address_count_ = 0;      // The number of known addresses at the last probes.
  size_t distinct_address_count_ = 0;    // Among those. A former ID shares its successor's.
  size_t known_server_count_ = 0;        // See WitnessStatus.known_server_count.
  // The witnesses before and after the last change each tolerate one more failure.
  bool is_change_optional_ = false;
  bool do_witnesses_share_kernel_ = false;  // Two of those that were last selected.
};

}  // namespace nyala::replication
