#include "master/repair_planner.h"

#include "absl/strings/str_format.h"

namespace nyala::master {
namespace {

// Inspecting a tablet is much cheaper than planning for it.
constexpr size_t kInspectionsPerPlannedTablet = 4;

}  // namespace

const char* DescribeCondition(TabletCondition condition) {
  switch (condition) {
    case TabletCondition::kNoMajority:
      return "unavailable: fewer than a majority of its voters are live";
    case TabletCondition::kNoLeader:
      return "unavailable: no live server reports that it leads";
    case TabletCondition::kNoTarget:
      return "blocked: no other live server can take a replica";
    case TabletCondition::kNoSpace:
      return "blocked: no other live server has the disk space for a replica";
    case TabletCondition::kRefused:
      return "waiting: its leader refused the replacement";
    case TabletCondition::kWaitingForDelay:
      return "waiting: a voter is silent, for less than the repair delay";
    case TabletCondition::kInMaintenance:
      return "waiting: a silent voter is in maintenance mode";
    case TabletCondition::kRepairRequested:
      return "repair requested";
    case TabletCondition::kRepairing:
      return "repair in progress";
    case TabletCondition::kMoveQueued:
      return "move queued";
    case TabletCondition::kMoving:
      return "move in progress";
  }
  return "";
}

void RepairPlanner::NoteChanges(const ClusterChanges& changes) {
  needs_sweep_ = needs_sweep_ || changes.has_server_changed;
  changed_ids_.insert(changed_ids_.end(), changes.tablet_ids.begin(), changes.tablet_ids.end());
}

void RepairPlanner::NoteRefusal(TabletId tablet_id) {
  if (problems_.contains(tablet_id)) SetCondition(tablet_id, TabletCondition::kRefused);
}

std::vector<Replacement> RepairPlanner::PlanReplacements() {
  const size_t inspection_limit = kInspectionsPerPlannedTablet * options_.batch_tablet_count;
  if (changed_ids_.empty() && view_.running_time() >= next_retry_time_) QueueRetries();
  for (size_t count = 0; count < inspection_limit && !changed_ids_.empty(); ++count) {
    QueueTablet(changed_ids_.back());
    changed_ids_.pop_back();
  }
  if (needs_sweep_ && !sweep_cursor_ && !CanStartQueuedRepair()) {
    needs_sweep_ = false;
    sweep_cursor_ = kCatalogTabletId;
  }
  if (sweep_cursor_) {
    sweep_cursor_ = catalog_.tablets().VisitFrom(
        sweep_cursor_, inspection_limit, [&](TabletId id, const Tablet&) { QueueTablet(id); });
    if (sweep_cursor_) return {};  // The order of the repairs is known only after the sweep.
  }

  std::vector<Replacement> replacements;
  std::optional<Placer> placer;
  size_t budget = options_.batch_tablet_count;
  const auto has_budget = [&] { return budget > 0 && !(placer && placer->HasUsedStepBudget()); };
  for (; has_budget() && CanStartQueuedRepair(); --budget) {
    const TabletId tablet_id = repair_queue_.begin()->second;
    repair_queue_.erase(repair_queue_.begin());
    PlanReplacement(tablet_id, /*is_repair=*/true, placer, replacements);
  }
  for (; has_budget() && !move_queue_.empty() && !IsRepairActive(); --budget) {
    const TabletId tablet_id = *move_queue_.begin();
    if (!PlanReplacement(tablet_id, /*is_repair=*/false, placer, replacements)) break;
    move_queue_.erase(tablet_id);
  }
  return replacements;
}

bool RepairPlanner::HasBacklog() const {
  return needs_sweep_ || sweep_cursor_ || !changed_ids_.empty() || CanStartQueuedRepair();
}

bool RepairPlanner::CanStartQueuedRepair() const {
  return !repair_queue_.empty() && pending_.size() + CountTablets(TabletCondition::kRepairing) <
                                       options_.max_concurrent_repairs;
}

bool RepairPlanner::IsRepairActive() const {
  return CountTablets(TabletCondition::kRepairRequested) != 0 ||
         CountTablets(TabletCondition::kRepairing) != 0;
}

size_t RepairPlanner::CountUnavailableTablets() const {
  return CountTablets(TabletCondition::kNoMajority) + CountTablets(TabletCondition::kNoLeader);
}

size_t RepairPlanner::CountChangingTablets() const {
  return CountTablets(TabletCondition::kRepairRequested) +
         CountTablets(TabletCondition::kRepairing) + CountTablets(TabletCondition::kMoveQueued) +
         CountTablets(TabletCondition::kMoving);
}

size_t RepairPlanner::CountBlockedTablets() const {
  return CountTablets(TabletCondition::kNoTarget) + CountTablets(TabletCondition::kNoSpace);
}

std::string RepairPlanner::DescribeBlockedRepair() const {
  if (const size_t blocked_count = CountTablets(TabletCondition::kNoSpace); blocked_count != 0) {
    return absl::StrFormat(
        "%d tablets need a new replica, but no tablet server that could take one has enough free "
        "disk space; free disk space, drop tables or ranges, or start another tablet server",
        blocked_count);
  }
  const size_t blocked_count = CountTablets(TabletCondition::kNoTarget);
  if (blocked_count == 0) return {};
  const size_t server_count = view_.CountServersAcceptingReplicas();
  return absl::StrFormat(
      "%d tablets need a new replica, but each of the %d live tablet servers that accept replicas "
      "already holds one%s",
      blocked_count, server_count,
      view_.CountHostsAcceptingReplicas() < server_count
          ? " or shares its host with one; start a tablet server on another host"
          : "; start another tablet server");
}

RepairPlanner::Diagnosis RepairPlanner::DiagnoseTablet(TabletId tablet_id,
                                                       const Tablet& tablet) const {
  const Table& table = catalog_.GetTable(tablet.table_id);
  if (table.IsCreatingTablet(tablet_id)) return {};
  const Configuration& configuration = tablet.configuration;

  Diagnosis diagnosis;
  size_t voter_count = 0;
  size_t live_count = 0;
  ServerId lost_id;
  ServerId draining_id;
  bool has_voter_in_maintenance = false;
  const ServerId failed_id = view_.FindFailedVoter(tablet_id);
  for (const Member& member : configuration.members) {
    if (member.role == proto::Member::LEARNER || member.role == proto::Member::INCOMING) {
      diagnosis.learner_id = member.server_id;
      continue;
    }
    ++voter_count;
    const ServerView* server = view_.FindServer(member.server_id);
    if (server == nullptr) continue;
    if (server->mode == proto::SERVER_MODE_DRAINING) draining_id = server->id;
    if (server->IsLive() && server->id == failed_id) {
      if (!lost_id) lost_id = failed_id;
    } else if (server->IsLive()) {
      ++live_count;
    } else if (server->mode == proto::SERVER_MODE_MAINTENANCE &&
               server->state != ServerState::kLost) {
      has_voter_in_maintenance = true;
    } else if (server->state == ServerState::kDead || server->state == ServerState::kLost) {
      lost_id = server->id;
    }
  }
  diagnosis.is_under_replicated = live_count < table.GetReplicationFactor();
  diagnosis.spare_voter_count =
      static_cast<int>(live_count) - static_cast<int>(GetMajority(voter_count));

  // A server that only this master cannot hear still votes, so a live leader decides the matter.
  const auto command = pending_.find(tablet_id);
  if (!view_.FindLiveLeader(tablet_id)) {
    diagnosis.condition =
        diagnosis.spare_voter_count < 0 ? TabletCondition::kNoMajority : TabletCondition::kNoLeader;
  } else if (configuration.HasPendingChange()) {
    diagnosis.condition =
        diagnosis.is_under_replicated ? TabletCondition::kRepairing : TabletCondition::kMoving;
  } else if (command != pending_.end()) {
    diagnosis.condition =
        command->second.is_repair ? TabletCondition::kRepairRequested : TabletCondition::kMoving;
  } else if (lost_id || voter_count < table.GetReplicationFactor()) {
    diagnosis.condition = TabletCondition::kRepairRequested;
    diagnosis.needs_replacement = diagnosis.is_repair = true;
    diagnosis.old_server_id = lost_id;
  } else if (draining_id && live_count + (view_.IsServerLive(draining_id) ? 0 : 1) == voter_count) {
    diagnosis.condition = TabletCondition::kMoveQueued;
    diagnosis.needs_replacement = true;
    diagnosis.old_server_id = draining_id;
  } else if (diagnosis.is_under_replicated) {
    diagnosis.condition = has_voter_in_maintenance ? TabletCondition::kInMaintenance
                                                   : TabletCondition::kWaitingForDelay;
  }
  // The tablet is inspected again when the catalog has caught up with the report.
  if (diagnosis.needs_replacement && view_.newer_configurations().contains(tablet_id)) {
    diagnosis.needs_replacement = false;
  }
  return diagnosis;
}

RepairPlanner::Diagnosis RepairPlanner::InspectTablet(TabletId tablet_id) {
  const Tablet* tablet = catalog_.tablets().Find(tablet_id);
  const Diagnosis diagnosis = tablet == nullptr ? Diagnosis() : DiagnoseTablet(tablet_id, *tablet);
  RecordDiagnosis(tablet_id, diagnosis);
  return diagnosis;
}

void RepairPlanner::QueueTablet(TabletId tablet_id) {
  const Diagnosis diagnosis = InspectTablet(tablet_id);
  if (!diagnosis.needs_replacement) return;
  if (diagnosis.is_repair) {
    repair_queue_.emplace(diagnosis.spare_voter_count, tablet_id);
  } else {
    move_queue_.insert(tablet_id);
  }
}

void RepairPlanner::RecordDiagnosis(TabletId tablet_id, const Diagnosis& diagnosis) {
  auto entry = problems_.find(tablet_id);
  if (entry != problems_.end()) {
    --condition_counts_[static_cast<size_t>(entry->second.condition)];
    if (entry->second.is_under_replicated) --under_replicated_count_;
    if (!diagnosis.condition) problems_.erase(entry);
  }
  if (!diagnosis.condition) return;
  TabletProblem& problem = problems_[tablet_id];
  problem.condition = *diagnosis.condition;
  problem.is_under_replicated = diagnosis.is_under_replicated;
  if (diagnosis.learner_id) problem.last_target_id = diagnosis.learner_id;
  ++condition_counts_[static_cast<size_t>(problem.condition)];
  if (problem.is_under_replicated) ++under_replicated_count_;
}

void RepairPlanner::SetCondition(TabletId tablet_id, TabletCondition condition) {
  TabletProblem& problem = problems_.at(tablet_id);
  --condition_counts_[static_cast<size_t>(problem.condition)];
  problem.condition = condition;
  ++condition_counts_[static_cast<size_t>(condition)];
}

void RepairPlanner::QueueRetries() {
  next_retry_time_ = view_.running_time() + options_.command_retry_interval;
  // Inspecting a long queue again every interval would leave no time to work through it.
  const bool has_queued_repairs = !repair_queue_.empty();
  for (const auto& [tablet_id, problem] : problems_) {
    if (problem.condition == TabletCondition::kNoTarget ||
        problem.condition == TabletCondition::kNoSpace ||
        problem.condition == TabletCondition::kRefused ||
        (problem.condition == TabletCondition::kRepairRequested && !has_queued_repairs) ||
        problem.condition == TabletCondition::kMoving) {
      changed_ids_.push_back(tablet_id);
    }
  }
}

bool RepairPlanner::PlanReplacement(TabletId tablet_id, bool is_repair,
                                    std::optional<Placer>& placer,
                                    std::vector<Replacement>& output) {
  const Diagnosis diagnosis = InspectTablet(tablet_id);
  if (!diagnosis.needs_replacement) return true;
  if (diagnosis.is_repair != is_repair) {
    changed_ids_.push_back(tablet_id);
    return true;
  }
  if (!placer) placer.emplace(catalog_, view_, pending_, options_, random_);
  TabletProblem& problem = problems_.at(tablet_id);
  const auto [target_id, lacks_space] =
      placer->ChooseReplacementTarget(tablet_id, diagnosis.old_server_id, problem.last_target_id);
  if (!target_id) {
    SetCondition(tablet_id, lacks_space ? TabletCondition::kNoSpace : TabletCondition::kNoTarget);
    return true;
  }
  if (!is_repair) {
    if (std::cmp_greater_equal(placer->GetIncomingCount(target_id),
                               options_.max_moves_per_server)) {
      return false;
    }
    SetCondition(tablet_id, TabletCondition::kMoving);
  }

  const Replacement replacement{tablet_id, catalog_.tablets().Find(tablet_id)->configuration.index,
                                diagnosis.old_server_id, target_id, is_repair};
  problem.last_target_id = target_id;
  placer->CountReplacement(replacement);
  pending_[tablet_id] = replacement;
  output.push_back(replacement);
  return true;
}

}  // namespace nyala::master
