#include "master/placement/repair_planner.h"

#include <algorithm>

#include "absl/strings/str_format.h"

namespace nyala::master {
namespace {

// From this many servers on, repairs are ordered by leader.
constexpr size_t kMinLargeClusterSize = 500;

// The bounds of the repair window, in multiples of `initial_repair_window`. It starts at one for
// each kServersPerWindowFactor, and can grow to one for each kHostsPerWindowFactor: the network can
// saturate long before a command is lost.
constexpr double kMinWindowFactor = 0.125;
constexpr double kMaxInitialWindowFactor = 4;
constexpr double kMaxWindowFactor = 8;
constexpr double kServersPerWindowFactor = 64;
constexpr double kHostsPerWindowFactor = 32;

// A target may always have this many bytes to receive, within the two bounds on their number of
// copies. That keeps it busy until the master has learned of its progress.
constexpr uint64_t kMinQueuedBytes = 16 * kMiB;
constexpr uint64_t kMinQueuedLargeCopyCount = 16;
constexpr uint64_t kMinQueuedSmallCopyCount = 128;

// A pause starts after this many more repairs have been skipped than planned.
constexpr size_t kMaxExcessSkipCount = 256;
// It ends with the next tick, or when this many repairs for each server have finished.
constexpr size_t kFinishedRepairsPerServer = 4;

bool NeedsRetry(TabletCondition condition) {
  return condition == TabletCondition::kNoTarget || condition == TabletCondition::kNoSpace ||
         condition == TabletCondition::kNoReachableTarget ||
         condition == TabletCondition::kRefused || condition == TabletCondition::kMoving ||
         condition == TabletCondition::kNoIntactReplica;
}

}  // namespace

const char* DescribeCondition(TabletCondition condition) {
  switch (condition) {
    case TabletCondition::kNoMajority:
      return "unavailable: fewer than a majority of its voters are live";
    case TabletCondition::kNoLeader:
      return "unavailable: no live server reports that it leads";
    case TabletCondition::kNoIntactReplica:
      return "unavailable: every live replica is corrupt";
    case TabletCondition::kNoTarget:
      return "blocked: no other live server can take a replica";
    case TabletCondition::kNoSpace:
      return "blocked: no other live server has the disk space for a replica";
    case TabletCondition::kNoReachableTarget:
      return "blocked: its leader reaches no server that can take a replica";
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
    case TabletCondition::kChangingLeader:
      return "leader change in progress";
  }
  return "";
}

void RepairPlanner::NoteChanges(const ClusterChanges& changes) {
  worklist_.NoteChanges(changes);
  // A new server has no tablets, but it may be the target that others lack.
  if (changes.has_server_changed) next_retry_time_ = {};
}

void RepairPlanner::NoteLostReplacement(const Replacement& replacement) {
  worklist_.AddTablet(replacement.tablet_id);
  if (!replacement.is_repair) return;
  repair_window_ =
      std::max(repair_window_ - 0.5, kMinWindowFactor * options_.initial_repair_window);
}

void RepairPlanner::NoteRefusal(TabletId tablet_id, ServerId leader_id) {
  if (view_.FindLiveLeader(tablet_id) != leader_id) return worklist_.AddTablet(tablet_id);
  if (problems_.contains(tablet_id)) SetCondition(tablet_id, TabletCondition::kRefused);
}

std::vector<Replacement> RepairPlanner::PlanReplacements() {
  while (!leader_change_deadlines_.empty() &&
         leader_change_deadlines_.front().first <= view_.running_time()) {
    worklist_.AddTablet(leader_change_deadlines_.front().second);
    leader_change_deadlines_.pop_front();
  }
  if (repair_queue_.empty()) QueueRetries();
  const bool was_repair_active = IsRepairActive();
  if (repair_queue_.empty()) {
    max_sweep_wait_time_ = view_.running_time() + options_.command_retry_interval;
    repair_cursor_ = {};
    excess_skip_count_ = 0;
    pause_.reset();
  }
  worklist_.VisitTablets(options_.batch_tablet_count,
                         [this](TabletId tablet_id) { QueueTablet(tablet_id); });
  if (!was_repair_active && IsRepairActive()) ResetRepairWindow();
  EndPauseIfDue();
  // The order of the repairs is known only after a sweep, but endless sweeps must not block them.
  if (worklist_.IsSweeping() && view_.running_time() < max_sweep_wait_time_) return {};

  std::vector<Replacement> replacements;
  if (placer_ && !placer_->StartNextStep(options_.tick_interval)) placer_.reset();
  size_t budget = options_.batch_tablet_count;
  const auto has_budget = [&] { return budget > 0 && !(placer_ && placer_->HasUsedStepBudget()); };
  for (; has_budget() && CanStartQueuedRepair(); --budget) PlanNextRepair(replacements);
  for (; has_budget() && !move_queue_.empty() && !IsRepairActive(); --budget) {
    const TabletId tablet_id = *move_queue_.begin();
    if (!PlanReplacement(tablet_id, /*is_repair=*/false, replacements)) break;
    move_queue_.erase(tablet_id);
  }
  if (!CanStartQueuedRepair()) placer_.reset();
  return replacements;
}

bool RepairPlanner::HasBacklog() const {
  return !worklist_.empty() || CanStartQueuedRepair() || (retry_cursor_ && repair_queue_.empty());
}

void RepairPlanner::ResetRepairWindow() {
  const auto server_count = static_cast<double>(view_.servers().size());
  const auto host_count = static_cast<double>(view_.CountHostsAcceptingReplicas());
  repair_window_ = options_.initial_repair_window *
                   std::clamp(server_count / kServersPerWindowFactor, 1.0, kMaxInitialWindowFactor);
  max_repair_window_ =
      options_.initial_repair_window *
      std::clamp(host_count / kHostsPerWindowFactor, kMaxInitialWindowFactor, kMaxWindowFactor);
}

void RepairPlanner::EndPauseIfDue() {
  if (pause_ &&
      (view_.running_time() > pause_->start_time ||
       pause_->finished_repair_count >= kFinishedRepairsPerServer * view_.servers().size())) {
    pause_.reset();
    excess_skip_count_ = 0;
  }
}

size_t RepairPlanner::CountRunningRepairs() const {
  return pending_.size() + CountTablets(TabletCondition::kRepairing);
}

// The repairs with the fewest live voters take turns, so one whose target is busy delays no other.
void RepairPlanner::PlanNextRepair(std::vector<Replacement>& output) {
  if (static_cast<double>(CountRunningRepairs()) >= repair_window_ ||
      excess_skip_count_ >= std::min(kMaxExcessSkipCount, repair_queue_.size())) {
    pause_ = Pause{.start_time = view_.running_time()};
    return;
  }
  auto next = repair_queue_.upper_bound(repair_cursor_);
  if (next == repair_queue_.end() ||
      std::get<int>(*next) != std::get<int>(*repair_queue_.begin())) {
    next = repair_queue_.begin();
  }
  repair_cursor_ = *next;
  if (PlanReplacement(std::get<TabletId>(repair_cursor_), /*is_repair=*/true, output)) {
    repair_queue_.erase(repair_cursor_);
    if (excess_skip_count_ > 0) --excess_skip_count_;
  } else {
    ++excess_skip_count_;
  }
}

// A target may have as many copies to receive as the queue still holds for each target. So it first
// gets half of an even share, and the bound falls as the repair proceeds: a slow target is left
// with little when the others have finished. See journal/decisions/zone-repair.md.
uint64_t RepairPlanner::ComputeMaxQueuedCopyCount(TabletId tablet_id) const {
  const uint64_t data_bytes = std::max<uint64_t>(view_.GetLeader(tablet_id).data_bytes, 1);
  const uint64_t min_count =
      std::clamp(kMinQueuedBytes / data_bytes, kMinQueuedLargeCopyCount, kMinQueuedSmallCopyCount);
  const uint64_t share = repair_queue_.size() / std::max<size_t>(placer_->receiver_count(), 1);
  // The learner of an unavailable tablet counts as a queued copy, possibly forever.
  return std::max(min_count, share) + CountUnavailableTablets();
}

ProblemCounts RepairPlanner::GetProblemCounts(TableId table_id) const {
  const auto entry = counts_by_table_.find(table_id);
  return entry == counts_by_table_.end() ? ProblemCounts() : entry->second;
}

bool RepairPlanner::IsRepairActive() const {
  return CountTablets(TabletCondition::kRepairRequested) != 0 ||
         CountTablets(TabletCondition::kRepairing) != 0;
}

size_t RepairPlanner::CountUnavailableTablets() const {
  return CountTablets(TabletCondition::kNoMajority) + CountTablets(TabletCondition::kNoLeader) +
         CountTablets(TabletCondition::kNoIntactReplica);
}

size_t RepairPlanner::CountChangingTablets() const {
  return CountTablets(TabletCondition::kRepairRequested) +
         CountTablets(TabletCondition::kRepairing) + CountTablets(TabletCondition::kMoveQueued) +
         CountTablets(TabletCondition::kMoving);
}

size_t RepairPlanner::CountBlockedTablets() const {
  return CountTablets(TabletCondition::kNoTarget) + CountTablets(TabletCondition::kNoSpace) +
         CountTablets(TabletCondition::kNoReachableTarget);
}

std::string RepairPlanner::DescribeBlockedRepair() const {
  if (const size_t blocked_count = CountTablets(TabletCondition::kNoSpace); blocked_count != 0) {
    return absl::StrFormat(
        "%d tablets need a new replica, but no tablet server that could take one has enough free "
        "disk space; free disk space, drop tables or ranges, or start another tablet server",
        blocked_count);
  }
  if (const size_t blocked_count = CountTablets(TabletCondition::kNoReachableTarget);
      blocked_count != 0) {
    return absl::StrFormat(
        "%d tablets need a new replica, but their leaders cannot reach any tablet server that "
        "could take one; restore the network links, or start another tablet server",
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

  Diagnosis diagnosis{.table_id = tablet.table_id};
  size_t voter_count = 0;
  size_t live_count = 0;
  ServerId lost_id;
  ServerId draining_id;
  size_t maintenance_count = 0;  // Of the silent voters.
  bool has_intact_voter = false;
  const ServerId failed_id = view_.FindFailedVoter(tablet_id);
  for (const Member& member : configuration.members) {
    if (member.role == Role::kLearner || member.role == Role::kIncoming) {
      diagnosis.learner_id = member.id.server_id;
      continue;
    }
    ++voter_count;
    const ServerView* server = view_.FindServer(member.id.server_id);
    if (server == nullptr) continue;
    if (server->mode == proto::SERVER_MODE_DRAINING) draining_id = server->id;
    has_intact_voter |= server->IsLive() && !server->corrupt_tablet_ids.contains(tablet_id);
    const LinkFailure* link_failure = view_.FindLinkFailure(tablet_id, server->id);
    if (server->IsLive() && server->id == failed_id) {
      if (!lost_id) lost_id = failed_id;
    } else if (server->IsLive() && link_failure == nullptr) {
      ++live_count;
    } else if (server->mode == proto::SERVER_MODE_MAINTENANCE &&
               server->state != ServerState::kLost) {
      ++maintenance_count;
    } else if (server->state == ServerState::kDead || server->state == ServerState::kLost) {
      lost_id = server->id;
    } else if (link_failure != nullptr && link_failure->is_past_repair_delay && !lost_id) {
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
    if (diagnosis.spare_voter_count >= 0 && IsChangingLeader(tablet_id)) {
      diagnosis.condition = TabletCondition::kChangingLeader;
    }
  } else if (!has_intact_voter && view_.FindServer(view_.FindLiveLeader(tablet_id))
                                      ->corrupt_tablet_ids.contains(tablet_id)) {
    diagnosis.condition = TabletCondition::kNoIntactReplica;
    diagnosis.is_under_replicated = true;
    // New writes need all voters. None is replaced, since it may have bytes that the others lack.
    diagnosis.needs_replacement = diagnosis.is_repair =
        voter_count < table.GetReplicationFactor() && !configuration.HasPendingChange() &&
        command == pending_.end();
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
  } else if (draining_id &&
             live_count + maintenance_count + (view_.IsServerLive(draining_id) ? 0 : 1) ==
                 voter_count) {
    diagnosis.condition = TabletCondition::kMoveQueued;
    diagnosis.needs_replacement = true;
    diagnosis.old_server_id = draining_id;
  } else if (diagnosis.is_under_replicated) {
    diagnosis.condition = maintenance_count != 0 ? TabletCondition::kInMaintenance
                                                 : TabletCondition::kWaitingForDelay;
  }
  // The tablet is inspected again when the catalog has caught up with the report.
  if (diagnosis.needs_replacement && view_.newer_configurations().contains(tablet_id)) {
    diagnosis.needs_replacement = false;
  }
  return diagnosis;
}

// A transfer of leadership takes milliseconds, but its two servers report it in separate
// heartbeats.
bool RepairPlanner::IsChangingLeader(TabletId tablet_id) const {
  const TabletLeader leader = view_.GetLeader(tablet_id);
  const bool has_stepped_down = !leader.server_id && leader.term != Term();
  const auto entry = problems_.find(tablet_id);
  if (!has_stepped_down || entry == problems_.end()) return has_stepped_down;
  const TabletProblem& problem = entry->second;
  return problem.condition == TabletCondition::kChangingLeader
             ? view_.running_time() < problem.leader_change_deadline
             : !problem.IsUnavailable();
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
    // In a small cluster, the copies of the last leaders would have too few targets to be even.
    const ServerId leader_id = view_.servers().size() >= kMinLargeClusterSize
                                   ? view_.GetLeader(tablet_id).server_id
                                   : ServerId();
    repair_queue_.emplace(diagnosis.spare_voter_count, leader_id, tablet_id);
  } else {
    move_queue_.insert(tablet_id);
  }
}

void RepairPlanner::RecordDiagnosis(TabletId tablet_id, const Diagnosis& diagnosis) {
  if (const auto entry = problems_.find(tablet_id); entry != problems_.end()) {
    CountProblem(tablet_id, entry->second, -1);
    if (!diagnosis.condition) {
      if (entry->second.last_target_id && !repair_queue_.empty()) {
        repair_window_ = std::min(repair_window_ + 1, max_repair_window_);
        if (pause_) ++pause_->finished_repair_count;
      }
      problems_.erase(entry);
    }
  }
  if (!diagnosis.condition) return;
  TabletProblem& problem = problems_[tablet_id];
  if (diagnosis.condition == TabletCondition::kChangingLeader &&
      problem.condition != TabletCondition::kChangingLeader) {
    problem.leader_change_deadline = view_.running_time() + view_.GetLivenessTimeout();
    leader_change_deadlines_.emplace_back(problem.leader_change_deadline, tablet_id);
  }
  problem.condition = *diagnosis.condition;
  problem.is_under_replicated = diagnosis.is_under_replicated;
  problem.table_id = diagnosis.table_id;
  if (diagnosis.learner_id) problem.last_target_id = diagnosis.learner_id;
  CountProblem(tablet_id, problem, 1);
}

void RepairPlanner::CountProblem(TabletId tablet_id, const TabletProblem& problem, int delta) {
  condition_counts_[static_cast<size_t>(problem.condition)] += delta;
  if (NeedsRetry(problem.condition) && delta > 0) retry_ids_.insert(tablet_id);
  if (NeedsRetry(problem.condition) && delta < 0) retry_ids_.erase(tablet_id);
  ProblemCounts& counts = counts_by_table_[problem.table_id];
  if (problem.is_under_replicated) {
    under_replicated_count_ += delta;
    counts.under_replicated_count += delta;
    if (!problem.IsUnavailable()) counts.degraded_count += delta;
  }
  if (problem.IsUnavailable()) counts.unavailable_count += delta;
  if (counts.under_replicated_count + counts.unavailable_count == 0)
    counts_by_table_.erase(problem.table_id);
}

void RepairPlanner::SetCondition(TabletId tablet_id, TabletCondition condition) {
  TabletProblem& problem = problems_.at(tablet_id);
  if (problem.condition == TabletCondition::kNoIntactReplica) return;
  CountProblem(tablet_id, problem, -1);
  problem.condition = condition;
  CountProblem(tablet_id, problem, 1);
}

// Queues one batch. The interval starts after the last one.
void RepairPlanner::QueueRetries() {
  if (view_.running_time() < next_retry_time_) return;
  auto next = retry_ids_.lower_bound(std::exchange(retry_cursor_, {}));
  for (size_t count = 0; count < options_.batch_tablet_count && next != retry_ids_.end(); ++count) {
    worklist_.AddTablet(*next++);
  }
  if (next == retry_ids_.end()) {
    next_retry_time_ = view_.running_time() + options_.command_retry_interval;
  } else {
    retry_cursor_ = *next;
  }
}

bool RepairPlanner::PlanReplacement(TabletId tablet_id, bool is_repair,
                                    std::vector<Replacement>& output) {
  const Diagnosis diagnosis = InspectTablet(tablet_id);
  if (!diagnosis.needs_replacement) return true;
  if (diagnosis.is_repair != is_repair) {
    worklist_.AddTablet(tablet_id);
    return true;
  }
  if (!placer_) placer_.emplace(catalog_, view_, pending_, options_, random_);
  TabletProblem& problem = problems_.at(tablet_id);
  const auto [target_id, lacks_space, unreachable_ids, queued_copy_count] =
      placer_->ChooseReplacementTarget(tablet_id, diagnosis.old_server_id, problem.last_target_id);
  if (!unreachable_ids.empty()) {
    PlanTransfer(tablet_id, unreachable_ids);
    SetCondition(tablet_id, TabletCondition::kNoReachableTarget);
    return true;
  }
  if (!target_id) {
    // Under a leader that reaches it, the old voter needs no replacement.
    if (view_.FindLinkFailure(tablet_id, diagnosis.old_server_id) != nullptr) {
      PlanTransfer(tablet_id, {diagnosis.old_server_id});
    }
    SetCondition(tablet_id, lacks_space ? TabletCondition::kNoSpace : TabletCondition::kNoTarget);
    return true;
  }
  if (is_repair && queued_copy_count >= ComputeMaxQueuedCopyCount(tablet_id)) return false;
  if (!is_repair) {
    if (std::cmp_greater_equal(placer_->GetIncomingCount(target_id),
                               options_.max_moves_per_server)) {
      return false;
    }
    SetCondition(tablet_id, TabletCondition::kMoving);
  }

  const Replacement replacement{tablet_id, catalog_.tablets().Find(tablet_id)->configuration.index,
                                diagnosis.old_server_id, target_id, is_repair};
  problem.last_target_id = target_id;
  placer_->CountReplacement(replacement);
  pending_[tablet_id] = replacement;
  output.push_back(replacement);
  return true;
}

// The new leader must reach every live member and one of `unreachable_ids`. It is then not blocked
// itself, so no second transfer follows.
void RepairPlanner::PlanTransfer(TabletId tablet_id, const ServerIds& unreachable_ids) {
  const ServerId leader_id = view_.FindLiveLeader(tablet_id);
  const auto& members = catalog_.tablets().Find(tablet_id)->configuration.members;
  for (const Member& member : members) {
    const ServerView* server = view_.FindServer(member.id.server_id);
    if (member.role != Role::kVoter || server == nullptr || server->id == leader_id ||
        !server->MayLead() || server->IsDegraded() ||
        server->corrupt_tablet_ids.contains(tablet_id) ||
        server->id == view_.FindFailedVoter(tablet_id) ||
        view_.FindLinkFailure(tablet_id, server->id) != nullptr) {
      continue;
    }
    const auto is_reachable = [&](ServerId id) { return !server->link_failures.contains(id); };
    if (std::ranges::any_of(unreachable_ids, is_reachable) &&
        std::ranges::all_of(
            members, [&](const Member& other) { return is_reachable(other.id.server_id); })) {
      transfers_.push_back({tablet_id, leader_id, server->id});
      return;
    }
  }
}

}  // namespace nyala::master
