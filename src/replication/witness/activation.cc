#include "replication/witness/activation.h"

#include <algorithm>
#include <utility>

#include "proto/replication.pb.h"
#include "replication/proto_conversion.h"

namespace nyala::replication {
namespace {

// Covers the changes of configurations, which are not reported.
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kWarningDelay = 5s;
constexpr Duration kQueryInterval = 1s;

}  // namespace

Activation::Activation(HostEnvironment& environment, const SharedLog& log,
                       ServerState& server_state, const PeerTransport& transport,
                       Liveness& liveness, const PositionPublisher& publisher,
                       const WitnessRecruiter& recruiter, VoterLister list_voters,
                       IndexGetter get_configuration_index)
    : environment_(environment),
      log_(log),
      server_state_(server_state),
      transport_(transport),
      liveness_(liveness),
      publisher_(publisher),
      recruiter_(recruiter),
      list_voters_(std::move(list_voters)),
      get_configuration_index_(std::move(get_configuration_index)),
      next_query_time_(environment.GetTime() + kQueryInterval),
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
  // No repair removes a lost server from a retired tablet. AwaitsVoters() still counts its voters.
  return rule_ == ActivationRule::kReachablePeers ||
         ListUnconfirmedVoters(/*includes_retired=*/false).empty();
}

// A quorum of witnesses exposes a rollback only if none of them has lost data too. One missing
// witness must not stop a start. With more, a silent voter may be the only server that knows.
bool Activation::AwaitsVoters() const {
  return !server_state_.is_boot_confirmed() && !publisher_.IsMissingAtMostOneWitness() &&
         !HaveRemainingVotersChecked();
}

bool Activation::HaveRemainingVotersChecked() const {
  return is_start_complete_ || have_current_masters_checked_ || ListAwaitedVoters().empty();
}

// An inactive master takes no Raft messages, so its configuration may name removed masters. The
// voters of a later committed configuration replace them in the check.
void Activation::QueryMasterConfiguration() {
  next_query_time_ = environment_.GetTime() + kQueryInterval;
  const auto on_reply = [this](const auto& reply) {
    if (!reply.ok() || reply->message.replicas_size() != 1) return;
    const auto configuration = FromProto(reply->message.replicas(0).committed_configuration());
    if (!configuration.ok() || configuration->index <= get_configuration_index_()) return;
    have_current_masters_checked_ |=
        std::ranges::all_of(configuration->members, [&](const raft::Member& member) {
          const ServerId server_id = member.id.server_id;
          return !member.can_vote() || server_id == server_state_.server_id() ||
                 confirming_peer_ids_.contains(server_id) || publisher_.IsLost(server_id);
        });
  };
  proto::GetServerStatusRequest request;
  request.set_include_replicas(true);
  for (const ServerId server_id : list_voters_(/*includes_retired=*/true)) {
    if (!confirming_peer_ids_.contains(server_id)) continue;
    environment_.rpc_client.Call<proto::GetServerStatusResponse>(
        {server_state_.GetAddress(server_id), server_state_.cluster_id(), server_id,
         kQueryInterval},
        proto::METHOD_GET_SERVER_STATUS, request, {}, on_reply);
  }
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
    if (server_state_.is_master() && now >= next_query_time_ && publisher_.HasConfirmation() &&
        AwaitsVoters()) {
      QueryMasterConfiguration();
    }
    if (!HavePeersChecked() || AwaitsVoters()) return;
  }
  if (!server_state_.is_boot_confirmed() && publisher_.HasConfirmation()) {
    server_state_.ConfirmBoot();
  }
  is_start_complete_ |= server_state_.is_boot_confirmed() || recruiter_.HasFoundNoWitness();
  liveness_.SetActive(is_start_complete_ && !publisher_.AwaitsReconfirmation());
}

// Only the latest configurations count: after a start, an applied one may still name a server that
// was replaced long ago.
absl::btree_set<ServerId> Activation::ListUnconfirmedVoters(bool includes_retired) const {
  absl::btree_set<ServerId> server_ids = list_voters_(includes_retired);
  absl::erase_if(server_ids, [&](ServerId server_id) {
    return server_id == server_state_.server_id() || confirming_peer_ids_.contains(server_id);
  });
  return server_ids;
}

// A voter is also lost if another server answers at its address.
absl::btree_set<ServerId> Activation::ListAwaitedVoters() const {
  absl::btree_set<ServerId> server_ids = ListUnconfirmedVoters(/*includes_retired=*/true);
  absl::erase_if(server_ids, [&](ServerId server_id) {
    const auto found = transport_.connections().find(server_id);
    const ServerId responder_id =
        found != transport_.connections().end() ? found->second->responder_id() : ServerId();
    return publisher_.IsLost(server_id) ||
           (publisher_.IsDecommissioned(server_id) && !liveness_.IsRunning(server_id)) ||
           (responder_id && responder_id != server_id);
  });
  return server_ids;
}

std::string Activation::DescribeMissingWitnesses() const {
  if (log_.GetPosition() == 0) return "";
  const std::string witnesses = publisher_.DescribeMissingQuorum();
  const bool has_warned = warning_time_ == MonotonicTime::max();
  return witnesses.empty() && has_warned && AwaitsVoters()
             ? publisher_.FormatServers(ListAwaitedVoters())
             : witnesses;
}

std::string Activation::DescribeInactivity() const {
  // No witness is called before this boot's first sync.
  if (log_.GetPosition() == 0) {
    const std::string& directory = environment_.options.data_directory;
    return environment_.space->is_full()
               ? "the disk of " + directory +
                     " is full, so the log cannot be written. Free space on it"
               : "waiting for the first sync of the log in " + directory;
  }
  if (!server_state_.witness_configuration().members().empty() && !publisher_.HasConfirmation()) {
    return publisher_.DescribeMissingConfirmation();
  }
  if (!AwaitsVoters()) return "waiting for peers to confirm this disk";
  return "too few witnesses vouch for this disk, so it is waiting for these peers to confirm it: " +
         publisher_.DescribeAwaitedServers(ListAwaitedVoters());
}

}  // namespace nyala::replication
