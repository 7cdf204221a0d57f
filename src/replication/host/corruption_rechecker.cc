#include "replication/host/corruption_rechecker.h"

#include <algorithm>
#include <utility>

#include "replication/recovery/extent_verification.h"
#include "runtime/scheduler.h"

namespace nyala::replication {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kMinDelay = 2s;
constexpr Duration kMaxDelay = 10min;

// Returns an index into `extents`. Blocks.
std::optional<size_t> FindDamagedExtent(const std::vector<storage::ExtentRef>& extents,
                                        size_t first_index) {
  for (size_t count = 0; count < extents.size(); ++count) {
    const size_t index = (first_index + count) % extents.size();
    if (!VerifyExtent(*extents[index]).ok()) return index;
  }
  return std::nullopt;
}

}  // namespace

CorruptionRechecker::CorruptionRechecker(ReplicaSet& replicas)
    : replicas_(replicas),
      environment_(replicas.dependencies().environment),
      timer_(environment_.runtime.executor) {}

void CorruptionRechecker::AddTablet(TabletId tablet_id) {
  PostponeCheck(checks_[tablet_id]);
  if (is_verifying_ || timer_.is_pending()) return;
  timer_.Start(environment_.GetTime() + kPollInterval, [this] { StartNextCheck(); });
}

void CorruptionRechecker::PostponeCheck(Check& check) const {
  check.delay = std::clamp(check.delay * 3 / 2, kMinDelay, kMaxDelay);
  check.due_time = environment_.GetTime() + check.delay;
}

void CorruptionRechecker::StartNextCheck() {
  const MonotonicTime now = environment_.GetTime();
  for (auto next = checks_.begin(); next != checks_.end();) {
    const auto& [tablet_id, check] = *next;
    HostedReplica* replica = replicas_.FindReplica(tablet_id);
    const bool has_failed_read = replica != nullptr && replica->has_failed_read();
    if (has_failed_read && now >= check.due_time) {
      return VerifyExtents(tablet_id, replica->recovery().extents);
    }
    next = !has_failed_read && now >= check.due_time + kMaxDelay ? checks_.erase(next)
                                                                 : std::next(next);
  }
  if (!checks_.empty()) timer_.Start(now + kPollInterval, [this] { StartNextCheck(); });
}

void CorruptionRechecker::VerifyExtents(TabletId tablet_id,
                                        const std::vector<storage::ExtentRef>& extents) {
  is_verifying_ = true;
  auto find_damage = [extents, first_index = checks_.at(tablet_id).first_extent_index] {
    return FindDamagedExtent(extents, first_index);
  };
  ComputeOnWorker(environment_.runtime.scheduler, SchedulingGroup::kRepair, std::move(find_damage),
                  [this, tablet_id](std::optional<size_t> damaged_index) {
                    is_verifying_ = false;
                    Check& check = checks_.at(tablet_id);
                    HostedReplica* replica = replicas_.FindReplica(tablet_id);
                    if (damaged_index) {
                      check.first_extent_index = *damaged_index;
                      PostponeCheck(check);
                    } else if (replica != nullptr && replica->has_failed_read()) {
                      // The scrub verifies the extents that flushes have added meanwhile.
                      replica->ClearCorruption();
                    }
                    StartNextCheck();
                  });
}

}  // namespace nyala::replication
