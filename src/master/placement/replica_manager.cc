#include "master/placement/replica_manager.h"

#include <algorithm>
#include <iterator>
#include <map>

namespace nyala::master {
namespace {

constexpr size_t kMaxUnsentRepairsPerServer = 32;

}  // namespace

ReplicaManager::ReplicaManager(MasterContext& context)
    : context_(context),
      ledger_(context.catalog, context.view),
      repair_planner_(context.catalog, context.view, pending_, context.options,
                      context.runtime.random),
      replica_balancer_(context.catalog, context.view, pending_, ledger_, context.options,
                        context.runtime.random),
      leader_balancer_(context.catalog, context.view, ledger_, context.options,
                       context.runtime.random),
      load_balancer_(context.catalog, context.view, pending_, ledger_, context.options,
                     context.runtime.random),
      last_server_change_time_(context.view.running_time()) {}

void ReplicaManager::NoteChanges(const ClusterChanges& changes) {
  for (const TabletId tablet_id : changes.tablet_ids) {
    const auto entry = pending_.find(tablet_id);
    if (entry == pending_.end()) continue;
    const Tablet* tablet = context_.catalog.tablets().Find(tablet_id);
    if (tablet == nullptr ||
        tablet->configuration.index != entry->second.expected_configuration_index) {
      pending_.erase(entry);
    }
  }
  if (changes.has_server_changed) last_server_change_time_ = context_.view.running_time();
  repair_planner_.NoteChanges(changes);
  replica_balancer_.NoteChanges(changes);
  leader_balancer_.NoteChanges(changes);
}

void ReplicaManager::RunStep(bool is_splitting) {
  ExpireReplacements();
  PlanAndSendRepairs();
  SendTransfers(repair_planner_.TakeTransfers());
  const bool may_move_replicas = !is_splitting && !repair_planner_.HasBacklog() &&
                                 !repair_planner_.IsRepairActive() &&
                                 repair_planner_.CountTablets(TabletCondition::kMoveQueued) == 0;
  if (!repair_planner_.HasBacklog()) BalanceLoad(may_move_replicas);
  if (may_move_replicas) {
    SendReplacements(replica_balancer_.PlanMoves());
    if (replica_balancer_.HasBacklog()) context_.request_step();
  }
  if (!repair_planner_.HasBacklog()) SendTransfers(leader_balancer_.PlanTransfers());
  if (repair_planner_.HasBacklog() || leader_balancer_.IsInRound()) context_.request_step();
  RecordProgress();
}

void ReplicaManager::BalanceLoad(bool may_move_replicas) {
  const ClusterView& view = context_.view;
  const Duration now = view.running_time();
  if (now < next_load_round_time_) return;
  next_load_round_time_ =
      now + std::max(context_.options.command_retry_interval, view.GetHeartbeatInterval());
  ledger_.Recompute(pending_, context_.options);
  const Duration delay = context_.options.replica_balance_delay;
  if (now >= next_refusal_retry_time_) {
    next_refusal_retry_time_ = now + delay;
    ClusterChanges changes{.server_ids = ledger_.TakeRefusedSources()};
    changes.has_placement_changed = !changes.server_ids.empty();
    replica_balancer_.NoteChanges(changes);
    leader_balancer_.NoteChanges(changes);
  }
  if (view.HasUnknownServer()) return;
  const BalancingPlan plan =
      load_balancer_.PlanRound(may_move_replicas && now >= last_server_change_time_ + delay);
  context_.runtime.metrics.GetMetric("master_load_transfers_total").Add(std::ssize(plan.transfers));
  context_.runtime.metrics.GetMetric("master_load_moves_total").Add(std::ssize(plan.moves));
  SendTransfers(plan.transfers);
  SendReplacements(plan.moves);
}

// One step plans few repairs for each leader of a large cluster. Those of several steps share a
// command, and then frames, log syncs and copies.
void ReplicaManager::PlanAndSendRepairs() {
  const ClusterView& view = context_.view;
  if (unsent_repairs_.empty()) first_unsent_repair_time_ = view.running_time();
  std::ranges::copy(repair_planner_.PlanReplacements(), std::back_inserter(unsent_repairs_));
  if (!repair_planner_.HasBacklog() || view.running_time() > first_unsent_repair_time_ ||
      unsent_repairs_.size() >= kMaxUnsentRepairsPerServer * view.servers().size()) {
    SendReplacements(std::exchange(unsent_repairs_, {}));
  }
}

void ReplicaManager::SendReplacements(const std::vector<Replacement>& replacements) {
  std::map<ServerId, std::vector<Replacement>> batches;
  for (const Replacement& replacement : replacements) {
    const ServerId leader_id = context_.view.FindLiveLeader(replacement.tablet_id);
    if (!leader_id || !context_.view.IsServerLive(replacement.new_server_id)) {
      // The view has changed since an earlier step planned the replacement.
      pending_.erase(replacement.tablet_id);
      repair_planner_.NoteChanges({.tablet_ids = {replacement.tablet_id}});
      continue;
    }
    batches[leader_id].push_back(replacement);
    context_.runtime.metrics.CountEvent(replacement.is_repair ? "master_requested_repairs_total"
                                                              : "master_requested_moves_total");
  }
  for (auto& [leader_id, batch] : batches) {
    proto::ReplaceReplicaRequest request;
    for (const Replacement& replacement : batch) {
      proto::ReplaceReplicaRequest::Replacement& output = *request.add_replacements();
      output.set_tablet_id(replacement.tablet_id.value());
      output.set_expected_configuration_index(replacement.expected_configuration_index);
      output.set_old_server_id(replacement.old_server_id.value());
      *output.mutable_new_server() = context_.GetTabletServerAddress(replacement.new_server_id);
      output.set_is_repair(replacement.is_repair);
    }
    context_.CallTabletServer<proto::ReplaceReplicaResponse>(
        leader_id, proto::METHOD_REPLACE_REPLICA, request,
        guard_.Wrap([this, leader_id = leader_id, batch = std::move(batch)](const auto& reply) {
          HandleReplacementReply(leader_id, batch, reply);
        }));
  }
}

void ReplicaManager::HandleReplacementReply(
    ServerId leader_id, const std::vector<Replacement>& replacements,
    const absl::StatusOr<rpc::Reply<proto::ReplaceReplicaResponse>>& reply) {
  absl::btree_set<TabletId> refused_ids;
  if (reply.ok()) {
    for (const auto& refusal : reply->message.refusals()) refused_ids.emplace(refusal.tablet_id());
  }
  for (const Replacement& replacement : replacements) {
    const auto entry = pending_.find(replacement.tablet_id);
    if (entry == pending_.end() ||
        entry->second.expected_configuration_index != replacement.expected_configuration_index) {
      continue;
    }
    if (refused_ids.contains(replacement.tablet_id)) {
      context_.runtime.metrics.CountEvent("master_refused_replacements_total");
      pending_.erase(entry);
      repair_planner_.NoteRefusal(replacement.tablet_id, leader_id);
    } else {
      entry->second.expiry_time =
          context_.view.running_time() + context_.options.command_retry_interval;
    }
  }
}

void ReplicaManager::ExpireReplacements() {
  const Duration now = context_.view.running_time();
  if (now < next_expiry_time_) return;
  next_expiry_time_ = now + context_.options.tick_interval;
  absl::erase_if(pending_, [&](const auto& entry) {
    // A reported configuration shows that only the catalog is behind.
    if (entry.second.expiry_time > now ||
        context_.view.newer_configurations().contains(entry.first))
      return false;
    context_.runtime.metrics.CountEvent("master_lost_replacements_total");
    repair_planner_.NoteLostReplacement(entry.second);
    return true;
  });
}

void ReplicaManager::SendTransfers(const std::vector<LeadershipTransfer>& transfers) {
  std::map<ServerId, proto::TransferLeadershipRequest> requests;
  for (const LeadershipTransfer& transfer : transfers) {
    auto& output = *requests[transfer.old_leader_id].add_transfers();
    output.set_tablet_id(transfer.tablet_id.value());
    output.set_new_leader_id(transfer.new_leader_id.value());
    output.set_is_balancing(transfer.is_balancing);
    context_.runtime.metrics.CountEvent("master_requested_transfers_total");
  }
  for (const auto& [leader_id, request] : requests) {
    context_.CallTabletServer<proto::TransferLeadershipResponse>(
        leader_id, proto::METHOD_TRANSFER_LEADERSHIP, request, [](const auto& /*reply*/) {});
  }
}

void ReplicaManager::RecordProgress() {
  if (repair_planner_.under_replicated_count() + repair_planner_.CountUnavailableTablets() +
          repair_planner_.CountTablets(TabletCondition::kChangingLeader) !=
      0) {
    context_.healthy_since_time.reset();
  } else if (!context_.healthy_since_time && !repair_planner_.HasBacklog()) {
    context_.healthy_since_time = context_.view.running_time();
  }
  if (repair_planner_.HasBacklog()) return;
  Logger& logger = context_.runtime.logger;
  const bool is_active = repair_planner_.IsRepairActive();
  if (is_active != std::exchange(was_repair_active_, is_active)) {
    logger.LogInfo("Repair has %s; %d tablets are under-replicated",
                   is_active ? "started" : "stopped", repair_planner_.under_replicated_count());
  }
  const bool is_blocked = repair_planner_.CountBlockedTablets() != 0;
  if (!std::exchange(was_repair_blocked_, is_blocked) && is_blocked) {
    logger.LogWarning("%s", repair_planner_.DescribeBlockedRepair());
  }
}

}  // namespace nyala::master
