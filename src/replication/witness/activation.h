// Decides when a started server may vote and answer: once others have confirmed its boot history.
#pragma once

#include <string>

#include "absl/container/btree_set.h"
#include "absl/functional/any_invocable.h"
#include "replication/host_environment.h"
#include "replication/liveness/liveness.h"
#include "replication/witness/witness_recruiter.h"

namespace nyala::replication {

// Whose check a server waits for besides that of its witnesses, from the strictest rule down.
enum class ActivationRule : uint8_t { kNotAllowed, kAllPeers, kReachablePeers };

class Activation {
 public:
  // See ReplicaSet::ListVoters().
  using VoterLister = absl::AnyInvocable<absl::btree_set<ServerId>(bool includes_retired) const>;
  // On a master, returns the index of the catalog's latest configuration, or 0 without a replica.
  using IndexGetter = absl::AnyInvocable<LogIndex() const>;

  Activation(HostEnvironment& environment, const SharedLog& log, ServerState& server_state,
             const PeerTransport& transport, Liveness& liveness, const PositionPublisher& publisher,
             const WitnessRecruiter& recruiter, VoterLister list_voters,
             IndexGetter get_configuration_index);

  // See BootValidator::AllowActivation().
  void AllowActivation(ActivationRule rule);
  std::string DescribeInactivity() const;
  // PositionPublisher::DescribeMissingQuorum(), or else the voters for which a start has waited for
  // seconds because witnesses are missing. Usually empty.
  std::string DescribeMissingWitnesses() const;

  // A peer that finds this server rolled back sends a hello instead of a first frame.
  void OnFrameReceived(ServerId server_id);

  // Whether every server that votes with this one, and is not lost, has accepted this boot.
  // Voters that it gains after its start do not count.
  bool HaveRemainingVotersChecked() const;

  // Tells Liveness whether a confirmation is still needed.
  void UpdateActivation();

 private:
  bool HavePeersChecked() const;
  absl::btree_set<ServerId> ListUnconfirmedVoters(bool includes_retired) const;
  absl::btree_set<ServerId> ListAwaitedVoters() const;
  bool AwaitsVoters() const;
  void QueryMasterConfiguration();

  HostEnvironment& environment_;
  const SharedLog& log_;
  ServerState& server_state_;
  const PeerTransport& transport_;
  Liveness& liveness_;
  const PositionPublisher& publisher_;
  const WitnessRecruiter& recruiter_;
  const VoterLister list_voters_;
  const IndexGetter get_configuration_index_;
  bool have_current_masters_checked_ = false;
  MonotonicTime next_query_time_;
  absl::btree_set<ServerId> confirming_peer_ids_;
  Timer retry_timer_;
  ActivationRule rule_ = ActivationRule::kNotAllowed;
  MonotonicTime warning_time_;
  bool is_start_complete_ = false;
};

}  // namespace nyala::replication
