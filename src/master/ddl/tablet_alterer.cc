#include "master/ddl/tablet_alterer.h"

#include <algorithm>
#include <iterator>
#include <map>

#include "absl/strings/str_format.h"
#include "master/ddl/table_limits.h"

namespace nyala::master {
namespace {

// Whether a recovery of the catalog by a release before 0.5.0 may have kept the tablet although it
// was dropped, and no silent server can have its replicas.
bool AreAllReplicasReported(const Catalog& catalog, const ClusterView& view, TabletId tablet_id) {
  const std::vector<uint64_t>& bounds = catalog.unknown_tablet_id_bounds();
  return !bounds.empty() && tablet_id.value() < bounds.back() && !HasSilentServer(view);
}

// Such a tablet can never elect a leader, so it needs no change and its table can be dropped. A
// later forced recovery repeats the change.
bool IsTabletLost(const Catalog& catalog, const ClusterView& view, TabletId tablet_id) {
  const ServerId survivor_id = catalog.FindSurvivor(tablet_id);
  if (view.newer_configurations().contains(tablet_id) ||
      (survivor_id && !catalog.lost_server_ids().contains(survivor_id))) {
    return false;
  }
  const Configuration& configuration = catalog.tablets().Find(tablet_id)->configuration;
  ServerIds remaining_ids;
  for (const Member& member : configuration.members) {
    if (catalog.lost_server_ids().contains(member.id.server_id)) continue;
    // A silent member may have a newer configuration.
    const ServerView* server = view.FindServer(member.id.server_id);
    if (server == nullptr || !server->IsLive()) return false;
    if (member.role == Role::kLearner) continue;
    const bool has_replica = server->inventory.contains(tablet_id);
    // A repeated recovery rebuilds the tablet from this replica.
    if (has_replica && catalog.CountLostMembers(configuration) > 0) return false;
    if (has_replica || !AreAllReplicasReported(catalog, view, tablet_id) ||
        std::ranges::binary_search(server->info.absent_tablet_ids(), tablet_id.value())) {
      remaining_ids.push_back(member.id.server_id);
    }
  }
  return !configuration.HasQuorum([&](size_t index) {
    return std::ranges::count(remaining_ids, configuration.members[index].id.server_id) != 0;
  });
}

}  // namespace

bool HasSilentServer(const ClusterView& view) {
  return std::ranges::any_of(view.servers(), [](const auto& entry) {
    return !entry.second.IsLive() && entry.second.state != ServerState::kLost;
  });
}

absl::Status CheckSchemaIsRecovered(const Catalog& catalog, const ClusterView& view,
                                    const Table& table) {
  if (catalog.recovery_timestamp() == 0) return absl::OkStatus();
  absl::btree_set<ServerId> quarantined_ids;
  for (const auto& [server_id, server] : view.servers()) {
    if (!server.IsLive()) continue;
    for (const uint64_t id : server.info.quarantined_server_ids()) quarantined_ids.emplace(id);
  }
  const auto is_quarantined = [&](TabletId tablet_id) {
    return std::ranges::any_of(catalog.tablets().Find(tablet_id)->configuration.members,
                               [&](const Member& member) {
                                 return quarantined_ids.contains(member.id.server_id);
                               }) &&
           IsTabletLost(catalog, view, tablet_id);
  };
  if (std::ranges::none_of(table.tablet_ids, is_quarantined)) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "the quarantined replicas of table '%s' may have alterations that `nyala master recover` did "
      "not see; rebuild its tablets with `nyala cluster recover` first",
      table.info.name()));
}

bool WouldTabletBlockChange(const Catalog& catalog, const ClusterView& view, TabletId tablet_id) {
  if (!view.FindLiveLeader(tablet_id)) return !IsTabletLost(catalog, view, tablet_id);
  const Configuration& configuration = catalog.tablets().Find(tablet_id)->configuration;
  return !configuration.HasQuorum(
      [&](size_t index) { return view.IsServerLive(configuration.members[index].id.server_id); });
}

bool TabletAlterer::RunStep(const Table& table) {
  if (ready_ids_.empty() && context_.view.running_time() >= next_retry_time_) {
    ready_ids_.swap(deferred_ids_);
    next_retry_time_ = context_.view.running_time() + context_.options.tick_interval;
  }
  std::map<ServerId, absl::btree_set<TabletId>> ids_by_leader;
  // A tablet logs only the changed columns, which at worst are all of them.
  const size_t window_count =
      ComputeTabletWindow(context_.view, table.info, change_.schema().size());
  const size_t max_count =
      std::min<size_t>(context_.options.batch_tablet_count,
                       window_count - std::min(window_count, sent_tablet_count_));
  const SplitRecords& splits = context_.catalog.published_splits();
  for (size_t count = 0; count < max_count && !ready_ids_.empty(); ++count) {
    const TabletId tablet_id = ready_ids_.back();
    ready_ids_.pop_back();
    if (const auto split = splits.find(tablet_id); split != splits.end()) {
      // A parent that has confirmed the change has passed it on, and is not visited again.
      std::ranges::copy(GetChildIds(split->second.split), std::back_inserter(ready_ids_));
    } else if (const ServerId leader_id = context_.view.FindLiveLeader(tablet_id)) {
      ids_by_leader[leader_id].insert(tablet_id);
    } else if (!IsTabletLost(context_.catalog, context_.view, tablet_id)) {
      deferred_ids_.push_back(tablet_id);
    }
  }
  for (auto& [leader_id, tablet_ids] : ids_by_leader) SendChange(leader_id, std::move(tablet_ids));
  if (!ready_ids_.empty() && sent_tablet_count_ < window_count) context_.request_step();
  return ready_ids_.empty() && deferred_ids_.empty() && sent_tablet_count_ == 0;
}

void TabletAlterer::AddOutcome(proto::CatalogCommand::AdvanceOperation& command) const {
  if (newer_schema_.version() != 0 && context_.catalog.feature_level() >= kFencingFeatureLevel) {
    *command.mutable_newer_schema() = newer_schema_;
  }
}

void TabletAlterer::SendChange(ServerId leader_id, absl::btree_set<TabletId> tablet_ids) {
  proto::AlterTabletsRequest request = change_;
  for (const TabletId tablet_id : tablet_ids) request.add_tablet_ids(tablet_id.value());
  const size_t tablet_count = tablet_ids.size();
  sent_tablet_count_ += tablet_count;
  context_.CallTabletServer<proto::AlterTabletsResponse>(
      leader_id, proto::METHOD_ALTER_TABLETS, request,
      guard_.Wrap([this, tablet_count,
                   unconfirmed_ids = std::move(tablet_ids)](const auto& reply) mutable {
        if (reply.ok()) {
          context_.host.GetHybridClock().ObserveTimestamp(reply->message.server_timestamp());
          for (const auto& result : reply->message.results()) {
            if (!result.has_error()) unconfirmed_ids.erase(TabletId(result.tablet_id()));
            if (result.newer_schema().version() > newer_schema_.version()) {
              newer_schema_ = result.newer_schema();
            }
          }
          if (!reply->is_last) return;
        }
        if (!unconfirmed_ids.empty()) {
          context_.runtime.metrics.CountEvent("master_alteration_retries_total");
        }
        deferred_ids_.insert(deferred_ids_.end(), unconfirmed_ids.begin(), unconfirmed_ids.end());
        sent_tablet_count_ -= tablet_count;
        context_.request_step();
      }));
}

}  // namespace nyala::master
