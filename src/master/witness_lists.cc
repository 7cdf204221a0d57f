#include "master/witness_lists.h"

#include <algorithm>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "absl/strings/str_format.h"
#include "base/witness_quorum.h"

namespace nyala::master {
namespace {

struct ClusterMember {
  std::string_view address;
  const proto::ServerInfo* info = nullptr;
  bool is_master = false;
  bool is_live = false;
};

// Leaves out the tablet servers that are lost, or are drained of all replicas.
std::map<ServerId, ClusterMember> ListClusterMembers(const MasterContext& context) {
  std::map<ServerId, ClusterMember> members;
  for (const auto& [id, server] : context.view.servers()) {
    const bool is_drained = server.mode == proto::SERVER_MODE_DRAINING &&
                            context.catalog.load().GetServerLoad(id).member_count == 0;
    if (server.state == ServerState::kLost || is_drained) continue;
    members[id] = {server.address, &server.info, /*is_master=*/false, server.IsLive()};
  }
  const Configuration configuration = context.GetMasterConfiguration();
  for (const auto& [id, status] : context.master_statuses) {
    if (configuration.FindMember(id) == nullptr) continue;
    members[id] = {status.server().address(), &status.info(), /*is_master=*/true, status.is_live()};
  }
  return members;
}

bool IsTabletServer(const MasterContext& context, ServerId server_id) {
  return context.view.FindServer(server_id) != nullptr ||
         context.catalog.lost_server_ids().contains(server_id);
}

}  // namespace

proto::WitnessLists ListChangedWitnessLists(const MasterContext& context) {
  proto::WitnessLists changes;
  const auto& stored_lists = context.catalog.witness_lists();
  const std::map<ServerId, ClusterMember> members = ListClusterMembers(context);
  const Configuration masters = context.GetMasterConfiguration();
  for (const auto& [id, witness_ids] : stored_lists) {
    if (members.contains(id) || masters.FindMember(id) != nullptr) continue;
    changes.add_lists()->set_server_id(id.value());
  }
  for (const auto& [id, member] : members) {
    if (!member.info->has_witnesses()) continue;
    const auto& reported_ids = member.info->witnesses().server_ids();
    ServerIds witness_ids(reported_ids.begin(), reported_ids.end());
    const auto is_tablet_server = [&](ServerId other) { return IsTabletServer(context, other); };
    if (std::ranges::all_of(witness_ids, is_tablet_server)) witness_ids.clear();
    const auto stored = stored_lists.find(id);
    if (witness_ids == (stored == stored_lists.end() ? ServerIds() : stored->second)) continue;
    proto::WitnessLists::List& list = *changes.add_lists();
    list.set_server_id(id.value());
    for (const ServerId witness_id : witness_ids) list.add_witness_ids(witness_id.value());
  }
  return changes;
}

absl::Status CheckWitnessQuorums(const MasterContext& context, ServerId removed_id) {
  std::map<ServerId, ClusterMember> members = ListClusterMembers(context);
  const auto removed = members.extract(removed_id);
  if (!removed || !removed.mapped().is_live) return absl::OkStatus();
  for (const auto& [id, witness_ids] : context.catalog.witness_lists()) {
    const auto entry = members.find(id);
    if (entry == members.end() || std::ranges::count(witness_ids, removed_id) == 0) continue;
    const ClusterMember& member = entry->second;
    if (member.is_live) continue;
    std::vector<WitnessState> states;
    for (const ServerId witness_id : witness_ids) {
      const bool is_banned = context.catalog.lost_server_ids().contains(witness_id);
      const bool is_master = !IsTabletServer(context, witness_id);
      const bool remains = members.contains(witness_id);
      states.push_back({.answered_offset = remains ? 1U : 0U,
                        .has_same_role = is_master == member.is_master,
                        .is_declared_lost = !remains && !is_master,
                        .is_banned = is_banned});
    }
    if (GetWitnessedOffset(states) != 0 && HasConfirmationQuorum(states)) {
      continue;
    }
    return absl::FailedPreconditionError(absl::StrFormat(
        "%1$s is not live, and needs master %2$s for a quorum of its witnesses; start it first, or "
        "give it up for good with `nyala %3$s %1$s`",
        std::string(member.address), std::string(removed.mapped().address),
        member.is_master ? "master remove" : "cluster recover"));
  }
  return absl::OkStatus();
}

bool IsRemovedMasterAWitness(const MasterContext& context) {
  const std::map<ServerId, ClusterMember> members = ListClusterMembers(context);
  const auto is_removed = [&](uint64_t id) {
    return !members.contains(ServerId(id)) && !IsTabletServer(context, ServerId(id));
  };
  const auto is_live = [](const auto& entry) { return entry.second.is_live; };
  // A server keeps its last witnesses rather than have none.
  if (std::ranges::count_if(members, is_live) < 2) return false;
  return std::ranges::any_of(members, [&](const auto& entry) {
    const proto::WitnessStatus& witnesses = entry.second.info->witnesses();
    // With `is_changing`, a listed one is silent, so nothing depends on its process.
    return is_live(entry) &&
           (std::ranges::any_of(witnesses.server_ids(), is_removed)
                ? !witnesses.is_changing()
                : std::ranges::any_of(witnesses.previous_server_ids(), is_removed));
  });
}

}  // namespace nyala::master
