#include "replication/witness/activation.h"

#include <algorithm>
#include <utility>

namespace nyala::replication {
namespace {

// Covers the changes of configurations, which are not reported.
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kWarningDelay = 5s;

}  // namespace

Activation::Activation(HostEnvironment& environment, ServerState& server_state,
                       const PeerTransport& transport, Liveness& liveness,
                       const PositionPublisher& publisher, const WitnessRecruiter& recruiter,
                       VoterLister list_voters)
    : environment_(environment),
      server_state_(server_state),
      transport_(transport),
      liveness_(liveness),
      publisher_(publisher),
      recruiter_(recruiter),
      list_voters_(std::move(list_voters)),
      retry_timer_(environment.runtime.executor),
      warning_time_(environment.GetTime() + kWarningDelay) {}

void Activation::AllowActivation(ActivationRule rule) {
  rule_ = std::max(rule_, rule);
  environment_.runtime.executor.Post([this] { UpdateActivation(); });
}

void Activation::OnFrameReceived(ServerId server_id) {
  if (!is_start_complete_ && confirming_peer_ids_.insert(server_id).second) UpdateActivation();
}

bool Activation::HavePeersChecked() const {
  for (const auto& [server_id, connection] : transport_.connections()) {
    if (connection->is_referenced() && !confirming_peer_ids_.contains(server_id) &&
        liveness_.IsRunning(server_id)) {
      return false;
    }
  }
  return rule_ == ActivationRule::kReachablePeers || ListUnconfirmedVoters().empty();
}

// A disk that names no witness, and finds none, serves unconfirmed: any contradiction still counts.
void Activation::UpdateActivation() {
  if (rule_ == ActivationRule::kNotAllowed) return;
  if (!is_start_complete_) {
    const MonotonicTime now = environment_.GetTime();
    retry_timer_.Start(now + kRetryInterval, [this] { UpdateActivation(); });
    if (now >= warning_time_) {
      warning_time_ = MonotonicTime::max();
      environment_.runtime.logger.LogWarning("Not serving: %s", DescribeInactivity());
    }
    if (!HavePeersChecked()) return;
  }
  if (!server_state_.is_boot_confirmed() && publisher_.HasConfirmation()) {
    server_state_.ConfirmBoot();
  }
  is_start_complete_ |= server_state_.is_boot_confirmed() || recruiter_.HasFoundNoWitness();
  liveness_.SetActive(is_start_complete_ && !publisher_.AwaitsReconfirmation());
}

// Only the latest configurations count: after a start, an applied one may still name a server that
// was replaced long ago.
absl::btree_set<ServerId> Activation::ListUnconfirmedVoters() const {
  absl::btree_set<ServerId> server_ids = list_voters_();
  absl::erase_if(server_ids, [&](ServerId server_id) {
    return server_id == server_state_.server_id() || confirming_peer_ids_.contains(server_id);
  });
  return server_ids;
}

std::string Activation::DescribeInactivity() const {
  const bool awaits_witnesses =
      !server_state_.witness_configuration().members().empty() && !publisher_.HasConfirmation();
  return awaits_witnesses ? publisher_.DescribeMissingConfirmation()
                          : "waiting for peers to confirm this disk";
}

}  // namespace nyala::replication
