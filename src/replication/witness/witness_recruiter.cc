#include "replication/witness/witness_recruiter.h"

#include <algorithm>
#include <set>
#include <utility>

#include "absl/strings/str_join.h"
#include "base/checksum.h"
#include "base/host_name.h"

namespace nyala::replication {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kUrgentCheckInterval = 100ms;
constexpr Duration kBatchingDelay = 5ms;
constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMinProbeTimeout = 1s;
constexpr Duration kMaxProbeTimeout = 8s;
// Of peers, and of all known servers. A witness that is a peer is syncing its log anyway.
constexpr size_t kSampleSize = 8;
// This many have every kind of quorum without any one of them.
constexpr size_t kSufficientWitnessCount = 4;

}  // namespace

WitnessRecruiter::WitnessRecruiter(HostEnvironment& environment, const ServerState& server_state,
                                   PeerTransport& transport, PositionPublisher& publisher,
                                   Callbacks callbacks)
    : environment_(environment),
      server_state_(server_state),
      transport_(transport),
      publisher_(publisher),
      callbacks_(std::move(callbacks)),
      check_timer_(environment.runtime.executor),
      sample_seed_(server_state.server_id().value()),
      probe_timeout_(kMinProbeTimeout) {}

void WitnessRecruiter::ScheduleCheck() {
  const MonotonicTime deadline = environment_.GetTime() + kBatchingDelay;
  if (check_timer_.is_pending() && check_timer_.deadline() <= deadline) return;
  check_timer_.Start(deadline, [this] { CheckWitnesses(); });
}

bool WitnessRecruiter::HasFoundNoWitness() const {
  return last_probe_time_ && server_state_.witness_configuration().members().empty();
}

proto::WitnessStatus WitnessRecruiter::GetStatus() const {
  proto::WitnessStatus status;
  status.set_is_changing(!publisher_.IsChangeComplete() && !is_change_optional_);
  status.set_known_server_count(known_server_count_);
  status.set_location(environment_.options.location);
  status.set_spans_kernels(environment_.hybrid_clock.estimator().spans_kernels());
  for (const auto& member : publisher_.ListPreviousWitnesses()) {
    status.add_previous_server_ids(member.server_id());
  }
  for (const auto& member : server_state_.witness_configuration().members()) {
    const ServerId server_id(member.server_id());
    status.add_server_ids(server_id.value());
    if (publisher_.IsLost(server_id) || publisher_.HasRefusedBoot(server_id) ||
        publisher_.GetFailureDuration(server_id) >= kWitnessReplacementDelay) {
      status.set_is_changing(true);
    }
  }
  return status;
}

bool WitnessRecruiter::HasMovedWitness() const {
  return std::ranges::any_of(
      server_state_.witness_configuration().members(), [&](const auto& member) {
        const ServerId server_id(member.server_id());
        const std::optional<PositionPublisher::Site>& site = publisher_.GetSite(server_id);
        const auto probed = probed_sites_.find(server_id);
        return site && (probed == probed_sites_.end() || probed->second != *site);
      });
}

void WitnessRecruiter::RecordSites(const std::vector<WitnessCandidate>& responders) {
  probed_sites_.clear();
  for (const WitnessCandidate& responder : responders) {
    probed_sites_[responder.server_id] = {responder.location, responder.machine_id};
  }
}

void WitnessRecruiter::CheckWitnesses() {
  const MonotonicTime now = environment_.GetTime();
  const Duration interval = GetProbeInterval();
  const Duration min_interval = retry_delay_ ? kMinRetryDelay : kUrgentCheckInterval;
  check_timer_.Start(now + std::clamp(interval, min_interval, kCheckInterval),
                     [this] { CheckWitnesses(); });
  // The witnesses that a disk names are the only ones that can confirm it. New ones would
  // confirm any disk, so one without witnesses needs its voters first.
  const bool may_change =
      server_state_.is_boot_confirmed() ||
      (server_state_.witness_configuration().members().empty() && callbacks_.have_voters_checked());
  if (may_change && open_probe_count_ == 0 &&
      (!last_probe_time_ || now - *last_probe_time_ >= interval)) {
    ProbeCandidates();
  }
}

Duration WitnessRecruiter::GetProbeInterval() const {
  size_t live_count = 0;
  size_t same_role_count = 0;
  for (const auto& member : server_state_.witness_configuration().members()) {
    const ServerId server_id(member.server_id());
    if (publisher_.IsLeaving(server_id) ||
        publisher_.GetFailureDuration(server_id) >= kWitnessReplacementDelay) {
      continue;
    }
    ++live_count;
    if (member.is_master() == server_state_.is_master()) ++same_role_count;
  }
  const bool has_new_address = HasNewAddress();
  // Only a new or returning machine or location could improve such witnesses.
  if (same_role_count == kMaxWitnessCount) {
    if (HasMovedWitness() || do_witnesses_share_kernel_) return kCheckInterval;
    return has_new_address || silent_candidate_count_ > 0 ? 10s : 10min;
  }
  if (has_new_address) return {};
  if (retry_delay_ && *retry_delay_ < (live_count == 0 ? kUrgentCheckInterval : kCheckInterval)) {
    return *retry_delay_;
  }
  if (live_count == 0) return kUrgentCheckInterval;
  const bool may_improve = live_count < kMaxWitnessCount ||
                           same_role_count < server_state_.peer_ids().size() || HasMovedWitness();
  return may_improve ? 1s : 10s;
}

std::vector<std::string> WitnessRecruiter::ListPeerAddresses() const {
  std::vector<std::string> addresses;
  for (const ServerId server_id : server_state_.peer_ids()) {
    const std::string& address = server_state_.GetAddress(server_id);
    if (!address.empty()) addresses.push_back(address);
  }
  return addresses;
}

// The sample stays the same while it yields enough witnesses, so it needs few connections.
std::vector<std::string> WitnessRecruiter::ChooseAddressesToProbe() const {
  std::set<std::string> chosen = {environment_.options.advertised_address};
  for (const auto& member : server_state_.witness_configuration().members()) {
    chosen.insert(server_state_.GetAddress(ServerId(member.server_id())));
  }
  const auto add_sample = [&](std::vector<std::string> addresses) {
    std::ranges::sort(addresses, {},
                      [&](const auto& address) { return ComputeChecksum(address, sample_seed_); });
    const size_t target_size = chosen.size() + kSampleSize;
    for (std::string& address : addresses) {
      if (chosen.size() < target_size) chosen.insert(std::move(address));
    }
  };
  add_sample(ListPeerAddresses());
  std::vector<std::string> known_addresses;
  for (const auto& [server_id, address] : server_state_.addresses()) {
    known_addresses.push_back(address);
  }
  add_sample(known_addresses);
  // The samples may miss a host with few servers.
  std::set<std::string, std::less<>> hosts;
  for (const std::string& address : chosen) hosts.emplace(RemovePort(address));
  for (const std::string& address : known_addresses) {
    if (hosts.size() > kMaxWitnessCount) break;
    if (hosts.emplace(RemovePort(address)).second) chosen.insert(address);
  }
  chosen.erase(environment_.options.advertised_address);
  return {chosen.begin(), chosen.end()};
}

void WitnessRecruiter::ProbeCandidates() {
  silent_candidate_count_ = 0;
  has_joining_candidate_ = false;
  if (HasNewAddress()) retry_delay_.reset();
  if (server_state_.cluster_id()) {
    for (const std::string& address : ChooseAddressesToProbe()) {
      ++open_probe_count_;
      environment_.rpc_client.Call<proto::WitnessResponse>(
          {.address = address, .cluster_id = server_state_.cluster_id(), .timeout = probe_timeout_},
          proto::METHOD_WITNESS, proto::WitnessRequest(), {},
          [this, address, send_time = environment_.GetTime()](const auto& reply) {
            if (!reply.ok()) ++silent_candidate_count_;
            // A timeout bounds the latency from below, unless another candidate has answered.
            if (reply.ok() || (absl::IsDeadlineExceeded(reply.status()) && candidates_.empty())) {
              probe_timeout_ = std::clamp(2 * (environment_.GetTime() - send_time),
                                          kMinProbeTimeout, kMaxProbeTimeout);
            }
            has_joining_candidate_ |=
                absl::IsUnavailable(reply.status()) && !rpc::WasNeverSent(reply.status());
            if (reply.ok()) {
              const std::string& own_address = reply->message.address();
              candidates_.push_back({.server_id = ServerId(reply->message.server_id()),
                                     .address = own_address.empty() ? address : own_address,
                                     .location = reply->message.location(),
                                     .machine_id = reply->message.machine_id(),
                                     .is_master = reply->message.is_master(),
                                     .is_leaving = reply->message.is_leaving()});
            }
            if (--open_probe_count_ == 0) FinishProbes();
          });
    }
  }
  probed_address_count_ = server_state_.addresses().size();
  std::set<std::string_view> distinct_addresses;
  for (const auto& [server_id, address] : server_state_.addresses()) {
    distinct_addresses.insert(address);
  }
  distinct_address_count_ = distinct_addresses.size();
  if (open_probe_count_ == 0) FinishProbes();
}

// The masters announce a new server before it has synced its identity, and until then it refuses
// probes. Masters that fill in for it can no longer be replaced once they are down. For a
// master, that server is only one more of the other role.
void WitnessRecruiter::ScheduleProbeRetry() {
  if (!has_joining_candidate_ || server_state_.is_master()) return retry_delay_.reset();
  retry_delay_ = retry_delay_ ? std::min(2 * *retry_delay_, kCheckInterval) : kMinRetryDelay;
  check_timer_.Start(std::min(check_timer_.deadline(), environment_.GetTime() + *retry_delay_),
                     [this] { CheckWitnesses(); });
}

// A master's peers are the other members of the catalog's group. One without peers may
// not know the members, like a tablet server.
bool WitnessRecruiter::IsSilentRemovedMaster(
    const proto::WitnessConfiguration::Member& witness) const {
  const ServerId server_id(witness.server_id());
  return witness.is_master() && server_state_.is_master() && !server_state_.peer_ids().empty() &&
         !server_state_.peer_ids().contains(server_id) &&
         publisher_.GetFailureDuration(server_id) >= kWitnessReplacementDelay;
}

void WitnessRecruiter::FinishProbes() {
  last_probe_time_ = environment_.GetTime();
  known_server_count_ = distinct_address_count_ - silent_candidate_count_;
  ScheduleProbeRetry();
  std::vector<WitnessCandidate> candidates = std::exchange(candidates_, {});
  RecordSites(candidates);
  const std::string& machine_id = environment_.options.machine_id;
  ClockEstimator& estimator = environment_.hybrid_clock.estimator();
  absl::btree_set<ServerId> responder_ids;
  for (const WitnessCandidate& candidate : candidates) {
    if (!publisher_.HasRefusedBoot(candidate.server_id)) responder_ids.insert(candidate.server_id);
    estimator.CompareMachineIds(machine_id, candidate.machine_id);
  }
  // A change that cannot complete would still add its witnesses to those that a start needs.
  // A lost witness is replaced anyway, so that its successor learns a position that is later than
  // the loss.
  const auto& members = server_state_.witness_configuration().members();
  if (!publisher_.CanCompleteChange(responder_ids) &&
      std::ranges::none_of(members, [&](const auto& member) {
        return publisher_.IsLost(ServerId(member.server_id()));
      })) {
    return;
  }
  for (const auto& member : members) {
    const ServerId server_id(member.server_id());
    auto candidate = std::ranges::find(candidates, server_id, &WitnessCandidate::server_id);
    if (candidate == candidates.end()) {
      const std::optional<PositionPublisher::Site>& site = publisher_.GetSite(server_id);
      candidate = candidates.insert(candidate, {.server_id = server_id,
                                                .address = server_state_.GetAddress(server_id),
                                                .machine_id = site ? site->machine_id : "",
                                                .is_master = member.is_master()});
    }
    candidate->is_witness = true;
    // SelectWitnesses() keeps a silent third witness for kShrinkDelay, in case it returns.
    candidate->failure_duration =
        IsSilentRemovedMaster(member) ? Duration::max() : publisher_.GetFailureDuration(server_id);
  }
  for (WitnessCandidate& candidate : candidates) {
    if (publisher_.HasRefusedBoot(candidate.server_id))
      candidate.failure_duration = Duration::max();
  }
  // A silent peer is better than a sole witness, whose failure would stop all writes. An
  // unconfirmed boot would have to wait for it, though.
  for (const ServerId peer_id : server_state_.peer_ids()) {
    const std::string& address = server_state_.GetAddress(peer_id);
    if (server_state_.is_boot_confirmed() && !address.empty() &&
        std::ranges::count(candidates, peer_id, &WitnessCandidate::server_id) == 0) {
      candidates.push_back({.server_id = peer_id,
                            .address = address,
                            .is_master = server_state_.is_master(),
                            .failure_duration = Duration::max()});
    }
  }
  // A relocation has erased the address of a missing witness, which would count as another machine.
  std::erase_if(candidates, [&](const WitnessCandidate& candidate) {
    return candidate.server_id == server_state_.server_id() || candidate.is_leaving ||
           publisher_.IsLeaving(candidate.server_id) || candidate.address.empty();
  });
  // In the order of their answers, all servers would choose the same few.
  std::ranges::stable_sort(candidates, {}, [&](const WitnessCandidate& candidate) {
    return std::pair(!server_state_.peer_ids().contains(candidate.server_id),
                     ComputeChecksum(candidate.address, sample_seed_));
  });

  const std::vector<WitnessCandidate> selected =
      SelectWitnesses({.address = environment_.options.advertised_address,
                       .location = environment_.options.location,
                       .machine_id = estimator.spans_kernels() ? machine_id : "",
                       .is_master = server_state_.is_master()},
                      std::move(candidates), ListPeerAddresses());
  // Only a probe shows a container's machine, so another sample may have a third one.
  do_witnesses_share_kernel_ =
      estimator.spans_kernels() &&
      std::ranges::any_of(selected, [&](const WitnessCandidate& witness) {
        return !witness.machine_id.empty() &&
               std::ranges::count(selected, witness.machine_id, &WitnessCandidate::machine_id) > 1;
      });
  if (selected.size() < kMaxWitnessCount || do_witnesses_share_kernel_) ++sample_seed_;
  // The death of a sole witness would block every later change. A new server learns of more soon.
  if (selected.size() == 1 && members.empty() && !callbacks_.has_replicas()) return;
  if (selected.empty() || (std::cmp_equal(selected.size(), members.size()) &&
                           std::ranges::all_of(selected, &WitnessCandidate::is_witness))) {
    return;
  }
  PositionPublisher::MemberList new_members;
  for (const WitnessCandidate& witness : selected) {
    proto::WitnessConfiguration::Member& member = *new_members.Add();
    transport_.SetAddress(witness.server_id, witness.address);
    member.set_server_id(witness.server_id.value());
    member.set_is_master(witness.is_master);
  }
  environment_.runtime.logger.LogInfo(
      "Changing witnesses to %s",
      absl::StrJoin(selected, ", ", [](std::string* text, const WitnessCandidate& witness) {
        text->append(witness.address);
      }));
  is_change_optional_ =
      publisher_.IsChangeComplete() &&
      std::min<size_t>(members.size(), selected.size()) >= kSufficientWitnessCount &&
      std::ranges::all_of(members, [&](const auto& member) {
        return responder_ids.contains(ServerId(member.server_id()));
      });
  publisher_.ChangeWitnesses(std::move(new_members));
}

}  // namespace nyala::replication
