#include "diagnosis/witness_survey.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "absl/strings/str_cat.h"
#include "base/host_name.h"
#include "base/release.h"
#include "base/witness_quorum.h"

namespace nyala::diagnosis {
namespace {

constexpr uint32_t kFullTolerance = 0b11'11'11;
constexpr int kSufficientWitnessCount = 4;
// In a large cluster, a server knows only a sample of the others.
constexpr size_t kMaxExpectedServerCount = 16;
// A selection visits all candidates. Once this many have found better witnesses, the verdict is
// settled, and no further one is made.
constexpr size_t kMaxSuccessfulSelectionCount = 16;

bool ListsWitness(const proto::WitnessStatus& witnesses, uint64_t server_id) {
  return std::ranges::count(witnesses.server_ids(), server_id) != 0 ||
         std::ranges::count(witnesses.previous_server_ids(), server_id) != 0;
}

}  // namespace

WitnessSurvey::WitnessSurvey(const proto::GetClusterStatusResponse& cluster) {
  const auto add_server = [&](const proto::ServerStatus& status, bool is_master) {
    const uint64_t server_id = status.server().server_id();
    servers_[server_id] = {
        .status = &status,
        .candidate = {.server_id = ServerId(server_id),
                      .address = status.server().address(),
                      .location =
                          is_master ? status.info().witnesses().location() : status.location(),
                      .machine_id = status.info().machine_id(),
                      .is_master = is_master,
                      .takes_second_witnesses =
                          status.info().max_feature_level() >= kRelease06FeatureLevel},
        .is_usable = status.is_live() && status.mode() != proto::SERVER_MODE_DRAINING};
  };
  bool knows_locations = true;  // A master of release 0.5.0 does not report its own.
  for (const proto::ServerStatus& master : cluster.master_statuses()) {
    if (std::ranges::count(cluster.masters(), master.server().server_id(),
                           &proto::ServerAddress::server_id) == 0) {
      continue;
    }
    add_server(master, /*is_master=*/true);
    knows_locations &= master.info().max_feature_level() >= kRelease06FeatureLevel;
  }
  for (const proto::ServerStatus& server : cluster.tservers()) {
    add_server(server, /*is_master=*/false);
  }

  bool spans_kernels = false;
  std::set<std::string_view> machine_ids;
  std::map<std::string_view, std::string_view> machine_ids_by_host;
  for (const auto& [server_id, server] : servers_) {
    if (!server.status->is_live()) continue;
    ++live_count_;
    spans_kernels |= server.status->info().witnesses().spans_kernels();
    if (const std::string& id = server.status->info().machine_id(); !id.empty()) {
      machine_ids.insert(id);
      machine_ids_by_host.emplace(RemovePort(server.status->server().address()), id);
    }
  }
  spans_kernels |= machine_ids.size() > 1;

  std::map<std::tuple<std::string_view, std::string_view, bool>, size_t> candidate_counts;
  for (auto& [server_id, server] : servers_) {
    WitnessCandidate& candidate = server.candidate;
    if (!spans_kernels) candidate.machine_id.clear();
    if (!knows_locations) candidate.location.clear();
    server.machine = RemovePort(server.status->server().address());
    if (const auto entry = machine_ids_by_host.find(server.machine);
        spans_kernels && entry != machine_ids_by_host.end()) {
      server.machine = entry->second;
    }
    if (server.is_usable &&
        candidate_counts[{server.machine, candidate.location, candidate.is_master}]++ <=
            kMaxWitnessCount) {
      candidates_.push_back(&server);
    }
  }
}

std::vector<std::string> WitnessSurvey::ListChangingServers() const {
  std::vector<std::string> addresses;
  size_t selection_budget = kMaxSuccessfulSelectionCount;
  for (const auto& [server_id, server] : servers_) {
    const proto::ServerInfo& info = server.status->info();
    // Missing witnesses have their own finding.
    if (live_count_ >= 2 && server.status->is_live() && info.has_witnesses() &&
        info.missing_witnesses().empty() && IsChanging(server, selection_budget)) {
      addresses.push_back(server.candidate.address);
    }
  }
  return addresses;
}

bool WitnessSurvey::IsChanging(const Server& server, size_t& selection_budget) const {
  const proto::WitnessStatus& witnesses = server.status->info().witnesses();
  if (witnesses.is_changing()) return true;
  // A server keeps its last witnesses rather than have none.
  if (!HasAlternativeWitness(server)) return false;
  // A change that is certain to follow must not end a healthy verdict.
  if (witnesses.server_ids_size() < kSufficientWitnessCount &&
      witnesses.known_server_count() < std::min(live_count_, kMaxExpectedServerCount)) {
    return true;
  }
  Tolerance tolerance = kFullTolerance;
  for (const auto* ids : {&witnesses.server_ids(), &witnesses.previous_server_ids()}) {
    if (ids->empty() && ids != &witnesses.server_ids()) continue;
    if (!std::ranges::all_of(*ids, [&](uint64_t id) { return IsUsable(id); })) return true;
    tolerance &= ComputeTolerance(server, {ids->data(), static_cast<size_t>(ids->size())});
  }
  if (tolerance == kFullTolerance || selection_budget == 0) return false;
  const std::vector<uint64_t> best_ids = SelectBestWitnesses(server);
  // A server without replicas does not choose a sole witness.
  if (witnesses.server_ids().empty() && best_ids.size() == 1) return false;
  if ((ComputeTolerance(server, best_ids) & ~tolerance) == 0) return false;
  --selection_budget;
  return true;
}

std::string WitnessSurvey::DescribeDependentServer(const proto::ServerStatus& witness) const {
  const uint64_t witness_id = witness.server().server_id();
  for (const auto& [server_id, server] : servers_) {
    const proto::WitnessStatus& witnesses = server.status->info().witnesses();
    if (!server.status->is_live() || !ListsWitness(witnesses, witness_id)) continue;
    if (witness.mode() == proto::SERVER_MODE_DRAINING) {
      if (!HasAlternativeWitness(server)) continue;
      return absl::StrCat("server ", server.candidate.address,
                          " has yet to replace it as a witness");
    }
    if (server.status->mode() == proto::SERVER_MODE_MAINTENANCE) continue;
    for (const auto* ids : {&witnesses.server_ids(), &witnesses.previous_server_ids()}) {
      std::vector<WitnessState> states;
      for (const uint64_t id : *ids) {
        const auto entry = servers_.find(id);
        const bool remains = entry != servers_.end() && entry->second.status->is_live() &&
                             entry->second.status->mode() != proto::SERVER_MODE_MAINTENANCE;
        states.push_back(
            {.answered_offset = remains ? 1U : 0U,
             .has_same_role = entry != servers_.end() &&
                              entry->second.candidate.is_master == server.candidate.is_master});
      }
      // No wait ends the need for a sole witness.
      if (states.size() < 2 || GetWitnessedOffset(states) != 0) continue;
      return absl::StrCat("server ", server.candidate.address,
                          " needs it for a quorum of its witnesses, of which another is down or in "
                          "maintenance mode");
    }
  }
  return {};
}

// Empty for a server without a location.
std::string_view WitnessSurvey::GetDomainName(const Server& server, FailureDomain domain) {
  if (domain == FailureDomain::kMachine) return server.machine;
  return domain == FailureDomain::kServer ? server.candidate.address : server.candidate.location;
}

bool WitnessSurvey::IsUsable(uint64_t server_id) const {
  const auto entry = servers_.find(server_id);
  return entry != servers_.end() && entry->second.is_usable;
}

bool WitnessSurvey::HasAlternativeWitness(const Server& server) const {
  return std::ranges::any_of(candidates_, [&](const Server* other) { return other != &server; });
}

WitnessSurvey::Tolerance WitnessSurvey::ComputeTolerance(
    const Server& server, std::span<const uint64_t> witness_ids) const {
  if (witness_ids.empty()) return 0;
  std::vector<const Server*> witnesses;
  std::vector<WitnessState> states;
  for (const uint64_t id : witness_ids) {
    const Server& witness = *witnesses.emplace_back(&servers_.at(id));
    states.push_back({.has_same_role = witness.candidate.is_master == server.candidate.is_master});
  }
  Tolerance tolerance = kFullTolerance;
  for (const FailureDomain domain :
       {FailureDomain::kServer, FailureDomain::kMachine, FailureDomain::kLocation}) {
    const int first_bit = 2 * static_cast<int>(domain);
    for (const Server* failed_witness : witnesses) {
      const std::string_view name = GetDomainName(*failed_witness, domain);
      if (name.empty() || name == GetDomainName(server, domain)) continue;
      for (size_t index = 0; index < witnesses.size(); ++index) {
        states[index].answered_offset = GetDomainName(*witnesses[index], domain) == name ? 0 : 1;
      }
      if (GetWitnessedOffset(states) == 0) tolerance &= ~(1U << first_bit);
      if (!HasConfirmationQuorum(states)) tolerance &= ~(2U << first_bit);
    }
  }
  return tolerance;
}

// The server's own choice, once it knows all candidates. It prefers its present witnesses.
std::vector<uint64_t> WitnessSurvey::SelectBestWitnesses(const Server& server) const {
  const auto& present_ids = server.status->info().witnesses().server_ids();
  std::vector<WitnessCandidate> candidates;
  for (const uint64_t id : present_ids) {
    candidates.emplace_back(servers_.at(id).candidate).is_witness = true;
  }
  for (const Server* other : candidates_) {
    // Between two locations on one machine, the choice depends on the server's order of candidates.
    const auto is_excluded_by = [&](uint64_t witness_id) {
      const Server& witness = servers_.at(witness_id);
      return &witness == other || (witness.machine == other->machine &&
                                   witness.candidate.is_master == other->candidate.is_master &&
                                   witness.candidate.location != other->candidate.location);
    };
    if (other != &server && std::ranges::none_of(present_ids, is_excluded_by)) {
      candidates.push_back(other->candidate);
    }
  }
  std::vector<uint64_t> selected_ids;
  for (const WitnessCandidate& witness :
       SelectWitnesses(server.candidate, std::move(candidates), /*peer_addresses=*/{})) {
    selected_ids.push_back(witness.server_id.value());
  }
  return selected_ids;
}

}  // namespace nyala::diagnosis
