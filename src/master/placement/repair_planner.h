// Finds the tablets that lack a healthy replica, and plans their replacements. It has no I/O, and
// no state that a new leader would need to recover.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "master/placement/leader_balancer.h"
#include "master/placement/pending_replacements.h"
#include "master/placement/placement.h"
#include "master/view/cluster_view.h"
#include "master/view/tablet_worklist.h"

namespace nyala::master {

// Why a tablet is not simply healthy.
enum class TabletCondition : uint8_t {
  kNoMajority,
  kNoLeader,
  kNoIntactReplica,
  kNoTarget,
  kNoSpace,
  kNoReachableTarget,
  kRefused,
  kWaitingForDelay,
  kInMaintenance,
  kRepairRequested,
  kRepairing,
  kMoveQueued,
  kMoving,
  kChangingLeader,
};

inline constexpr size_t kTabletConditionCount =
    static_cast<size_t>(TabletCondition::kChangingLeader) + 1;

const char* DescribeCondition(TabletCondition condition);

struct TabletProblem {
  bool IsUnavailable() const {
    return condition == TabletCondition::kNoMajority || condition == TabletCondition::kNoLeader ||
           condition == TabletCondition::kNoIntactReplica;
  }

  TabletCondition condition = TabletCondition::kNoLeader;
  bool is_under_replicated = false;
  TableId table_id;
  ServerId last_target_id;            // Avoided if the tablet needs another target.
  Duration leader_change_deadline{};  // When kChangingLeader becomes kNoLeader.
};

struct ProblemCounts {
  int64_t under_replicated_count = 0;
  int64_t unavailable_count = 0;
  int64_t degraded_count = 0;  // Under-replicated, but available.
};

class RepairPlanner {
 public:
  // Adds what it plans to `pending`, from which the caller removes finished and lost commands.
  RepairPlanner(const Catalog& catalog, const ClusterView& view, PendingReplacements& pending,
                const MasterOptions& options, Random& random)
      : catalog_(catalog), view_(view), pending_(pending), options_(options), random_(random) {}

  void NoteChanges(const ClusterChanges& changes);

  // A command has had no effect within its time, which may be a sign of overload.
  void NoteLostReplacement(const Replacement& replacement);

  // The server `leader_id` has refused a replacement. If it still leads the tablet, that is planned
  // again after the retry interval, and otherwise at once.
  void NoteRefusal(TabletId tablet_id, ServerId leader_id);

  // Does a bounded amount of work. Returns repairs, those with the fewest live voters first, and
  // then the moves off draining servers. A repair stays queued until its target has few enough
  // copies to receive, so faster targets get more.
  std::vector<Replacement> PlanReplacements();

  // The transfers that PlanReplacements() has planned for tablets that a leader's cut link blocks.
  std::vector<LeadershipTransfer> TakeTransfers() { return std::exchange(transfers_, {}); }

  // Whether PlanReplacements() should be called again without waiting for a change.
  bool HasBacklog() const;

  // Moves yield while this is true.
  bool IsRepairActive() const;

  const absl::btree_map<TabletId, TabletProblem>& problems() const { return problems_; }
  size_t CountTablets(TabletCondition condition) const {
    return condition_counts_[static_cast<size_t>(condition)];
  }
  size_t under_replicated_count() const { return under_replicated_count_; }
  ProblemCounts GetProblemCounts(TableId table_id) const;
  size_t CountUnavailableTablets() const;
  size_t CountChangingTablets() const;
  size_t CountBlockedTablets() const;

  // Empty unless a replacement has no target.
  std::string DescribeBlockedRepair() const;

 private:
  struct Diagnosis {
    std::optional<TabletCondition> condition;  // None if the tablet is healthy.
    bool is_under_replicated = false;
    bool needs_replacement = false;
    bool is_repair = false;
    int spare_voter_count = 0;  // Live voters beyond the majority.
    TableId table_id;
    ServerId old_server_id;
    ServerId learner_id;
  };

  // By spare voter count, and then by leader, so that repairs share commands, frames and copies.
  using RepairKey = std::tuple<int, ServerId, TabletId>;

  // While it lasts, no repair starts. So the next ones share a Placer, commands and copies.
  struct Pause {
    Duration start_time{};
    size_t finished_repair_count = 0;
  };

  Diagnosis DiagnoseTablet(TabletId tablet_id, const Tablet& tablet) const;
  bool IsChangingLeader(TabletId tablet_id) const;
  Diagnosis InspectTablet(TabletId tablet_id);
  void QueueTablet(TabletId tablet_id);
  void RecordDiagnosis(TabletId tablet_id, const Diagnosis& diagnosis);
  void CountProblem(TabletId tablet_id, const TabletProblem& problem, int delta);
  void SetCondition(TabletId tablet_id, TabletCondition condition);
  void QueueRetries();
  void ResetRepairWindow();
  void EndPauseIfDue();
  size_t CountRunningRepairs() const;
  bool CanStartQueuedRepair() const { return !repair_queue_.empty() && !pause_; }
  void PlanNextRepair(std::vector<Replacement>& output);
  uint64_t ComputeMaxQueuedCopyCount(TabletId tablet_id) const;
  // Returns false if the replacement must wait for its target.
  bool PlanReplacement(TabletId tablet_id, bool is_repair, std::vector<Replacement>& output);
  void PlanTransfer(TabletId tablet_id, const ServerIds& unreachable_ids);

  const Catalog& catalog_;
  const ClusterView& view_;
  PendingReplacements& pending_;
  const MasterOptions& options_;
  Random& random_;

  TabletWorklist worklist_{catalog_, view_};
  Duration max_sweep_wait_time_{};
  std::optional<Placer> placer_;  // Kept while repairs can start.
  absl::btree_set<RepairKey> repair_queue_;
  RepairKey repair_cursor_;       // Of the last repair that was planned or skipped.
  size_t excess_skip_count_ = 0;  // Skipped repairs, less those that were planned after them.
  std::optional<Pause> pause_;
  absl::btree_set<TabletId> move_queue_;
  absl::btree_set<TabletId> retry_ids_;  // Whose condition may end without a change.
  std::vector<LeadershipTransfer> transfers_;
  TabletId retry_cursor_;
  Duration next_retry_time_{};
  std::deque<std::pair<Duration, TabletId>> leader_change_deadlines_;

  // The number of repairs that may be in progress. As in TCP's slow start, it grows by one with
  // each finished repair while others wait. It shrinks by 0.5 with each lost command, so one
  // stalled leader does not slow the repairs of all others.
  double repair_window_ = options_.initial_repair_window;
  double max_repair_window_ = options_.initial_repair_window;

  absl::btree_map<TabletId, TabletProblem> problems_;
  std::array<size_t, kTabletConditionCount> condition_counts_{};
  size_t under_replicated_count_ = 0;
  absl::flat_hash_map<TableId, ProblemCounts> counts_by_table_;
};

}  // namespace nyala::master
