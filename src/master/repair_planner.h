// Finds the tablets that lack a healthy replica, and plans their replacements. It has no I/O, and
// no state that a new leader would need to recover.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "master/cluster_view.h"
#include "master/pending_replacements.h"
#include "master/placement.h"

namespace nyala::master {

// Why a tablet is not simply healthy.
enum class TabletCondition : uint8_t {
  kNoMajority,
  kNoLeader,
  kNoTarget,
  kNoSpace,
  kRefused,
  kWaitingForDelay,
  kInMaintenance,
  kRepairRequested,
  kRepairing,
  kMoveQueued,
  kMoving,
};

inline constexpr size_t kTabletConditionCount = static_cast<size_t>(TabletCondition::kMoving) + 1;

const char* DescribeCondition(TabletCondition condition);

struct TabletProblem {
  bool IsUnavailable() const {
    return condition == TabletCondition::kNoMajority || condition == TabletCondition::kNoLeader;
  }

  TabletCondition condition = TabletCondition::kNoLeader;
  bool is_under_replicated = false;
  ServerId last_target_id;  // Avoided if the tablet needs another target.
};

class RepairPlanner {
 public:
  // Adds what it plans to `pending`, from which the caller removes finished and lost commands.
  RepairPlanner(const Catalog& catalog, const ClusterView& view, PendingReplacements& pending,
                const MasterOptions& options, Random& random)
      : catalog_(catalog), view_(view), pending_(pending), options_(options), random_(random) {}

  void NoteChanges(const ClusterChanges& changes);

  // The tablet's leader has refused a replacement; it is planned again after the retry interval.
  void NoteRefusal(TabletId tablet_id);

  // Does a bounded amount of work. Returns repairs, those with the fewest live voters first, and
  // then the moves off draining servers.
  std::vector<Replacement> PlanReplacements();

  // Whether PlanReplacements() should be called again without waiting for a change.
  bool HasBacklog() const;

  // Moves yield while this is true.
  bool IsRepairActive() const;

  const absl::btree_map<TabletId, TabletProblem>& problems() const { return problems_; }
  size_t CountTablets(TabletCondition condition) const {
    return condition_counts_[static_cast<size_t>(condition)];
  }
  size_t under_replicated_count() const { return under_replicated_count_; }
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
    ServerId old_server_id;
    ServerId learner_id;
  };

  Diagnosis DiagnoseTablet(TabletId tablet_id, const Tablet& tablet) const;
  Diagnosis InspectTablet(TabletId tablet_id);
  void QueueTablet(TabletId tablet_id);
  void RecordDiagnosis(TabletId tablet_id, const Diagnosis& diagnosis);
  void SetCondition(TabletId tablet_id, TabletCondition condition);
  void QueueRetries();
  bool CanStartQueuedRepair() const;
  // Returns false if a move must wait for its target.
  bool PlanReplacement(TabletId tablet_id, bool is_repair, std::optional<Placer>& placer,
                       std::vector<Replacement>& output);

  const Catalog& catalog_;
  const ClusterView& view_;
  PendingReplacements& pending_;
  const MasterOptions& options_;
  Random& random_;

  // A server's change starts a sweep over all tablets, in bounded steps.
  bool needs_sweep_ = true;
  TabletId sweep_cursor_;  // Zero between sweeps.
  std::vector<TabletId> changed_ids_;
  absl::btree_set<std::pair<int, TabletId>> repair_queue_;  // By spare voter count.
  absl::btree_set<TabletId> move_queue_;
  Duration next_retry_time_{};

  absl::btree_map<TabletId, TabletProblem> problems_;
  std::array<size_t, kTabletConditionCount> condition_counts_{};
  size_t under_replicated_count_ = 0;
};

}  // namespace nyala::master
