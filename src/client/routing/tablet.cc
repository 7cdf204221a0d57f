#include "client/routing/tablet.h"

namespace nyala::client {
namespace {

void UpdateLeader(Tablet& tablet, uint64_t term, Server* leader) {
  if (term > tablet.term || (term == tablet.term && leader != nullptr)) {
    tablet.term = term;
    tablet.leader = leader;
  }
}

}  // namespace

void Tablet::ApplyHint(const proto::LocationHint& hint, ServerDirectory& servers) {
  absl::InlinedVector<Server*, 3> hinted_voters;
  for (const proto::ServerAddress& voter : hint.voters()) {
    Server& server = servers.AddServer(voter, /*is_from_master=*/false);
    if (!server.address.empty()) hinted_voters.push_back(&server);
  }
  if (!hinted_voters.empty() &&
      (voters.empty() || hint.configuration_index() > configuration_index)) {
    configuration_index = hint.configuration_index();
    voters = std::move(hinted_voters);
    has_stale_voters = false;
  }
  Server* hinted_leader = servers.FindServer(ServerId(hint.leader_id()));
  if (hinted_leader != nullptr && hinted_leader->address.empty()) hinted_leader = nullptr;
  UpdateLeader(*this, hint.term(), hinted_leader);
}

void Tablet::ApplyLocation(const proto::TabletLocation& location, const ServerDirectory& servers) {
  unlisted_depth = 0;
  // A hint may come from a configuration that was never committed. The master's members are
  // therefore added even when its index is lower.
  if (location.configuration_index() >= configuration_index) {
    configuration_index = location.configuration_index();
    voters.clear();
    has_stale_voters = false;
  }
  AddVoters(location, servers);
  UpdateLeader(*this, location.term(), servers.FindServer(ServerId(location.leader_id())));
}

void Tablet::AddVoters(const proto::TabletLocation& location, const ServerDirectory& servers) {
  for (const uint64_t voter_id : location.voter_ids()) {
    Server* server = servers.FindServer(ServerId(voter_id));
    if (server != nullptr && std::ranges::find(voters, server) == voters.end()) {
      voters.push_back(server);
    }
  }
}

}  // namespace nyala::client
