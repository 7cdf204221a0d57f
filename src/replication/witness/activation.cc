#include "replication/witness/activation.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"

namespace nyala::replication {
namespace {

// Covers the changes of configurations, which are not reported.
constexpr Duration kRetryInterval = 100ms;

}  // namespace

Activation::Activation(HostEnvironment& environment, ServerState& server_state,
                       const PeerTransport& transport, Liveness& liveness, VoterLister list_voters)
    : environment_(environment),
      server_state_(server_state),
      transport_(transport),
      liveness_(liveness),
      list_voters_(std::move(list_voters)),
      retry_timer_(environment.runtime.executor) {}

void Activation::AllowActivation(ActivationRule rule) {
  rule_ = std::max(rule_, rule);
  environment_.runtime.executor.Post([this] { UpdateActivation(); });
}

void Activation::OnFrameReceived(ServerId server_id) {
  if (!liveness_.is_active() && confirming_peer_ids_.insert(server_id).second) UpdateActivation();
}

void Activation::UpdateActivation() {
  if (liveness_.is_active() || rule_ == ActivationRule::kNotAllowed) return;
  retry_timer_.Start(environment_.GetTime() + kRetryInterval, [this] { UpdateActivation(); });
  for (const auto& [server_id, connection] : transport_.connections()) {
    if (connection->is_referenced() && !confirming_peer_ids_.contains(server_id) &&
        liveness_.IsRunning(server_id)) {
      return;
    }
  }
  const bool is_data_copied = server_state_.is_data_copied();
  if ((rule_ == ActivationRule::kReachablePeers && !is_data_copied) ||
      ListUnconfirmedVoters().empty()) {
    if (is_data_copied) server_state_.AcceptCopiedData();
    liveness_.SetActive(true);
  } else if (is_data_copied && !std::exchange(has_logged_inactivity_, true)) {
    environment_.runtime.logger.LogWarning("Not serving: %s", DescribeInactivity());
  }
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
  std::vector<std::string> addresses;
  for (const ServerId server_id : ListUnconfirmedVoters()) {
    addresses.push_back(server_state_.GetAddress(server_id));
  }
  if (!server_state_.is_data_copied() || addresses.empty()) {
    return "waiting for peers to confirm this disk";
  }
  return absl::StrFormat(
      "the files in %s were copied or restored, and may lack writes that only %s can confirm. "
      "Start those servers. If they are lost for good, or the copy was made after this server last "
      "stopped, restart it with --trust-copied-data",
      environment_.options.data_directory, absl::StrJoin(addresses, ", "));
}

}  // namespace nyala::replication
