#include "raft/straggler_tracker.h"

#include <algorithm>

namespace nyala::raft {
namespace {

constexpr Duration kMaxTimeout = 200ms;
constexpr int kRecoveryTimeoutCount = 2;

}  // namespace

void StragglerTracker::SetTimeout(Duration timeout, Duration round_interval) {
  has_rounds_ = round_interval > 0s;
  timeout_ = std::clamp(timeout + round_interval, kMinTimeout, kMaxTimeout);
}

void StragglerTracker::RecordTimelyAnswer(ServerId server_id, MonotonicTime now) {
  const auto found = marks_.find(server_id);
  if (found == marks_.end()) return;
  found->second.has_timely_answer = true;
  if (now >= found->second.time + kRecoveryTimeoutCount * timeout_) marks_.erase(found);
}

bool StragglerTracker::IsAwaited(ServerId server_id) const {
  if (IsDegraded(server_id)) return false;
  const auto found = marks_.empty() ? marks_.end() : marks_.find(server_id);
  return found == marks_.end() || (has_rounds_ && found->second.has_timely_answer);
}

uint64_t StragglerTracker::BeginWait(TabletId tablet_id, MonotonicTime now) {
  waits_.push_back({now, tablet_id});
  return first_wait_id_ + waits_.size() - 1;
}

void StragglerTracker::EndWait(uint64_t wait_id) {
  waits_.at(wait_id - first_wait_id_).has_ended = true;
  for (; !waits_.empty() && waits_.front().has_ended; waits_.pop_front()) ++first_wait_id_;
}

std::vector<TabletId> StragglerTracker::ListWaitingTablets() const {
  std::vector<TabletId> tablet_ids;
  for (const Wait& wait : waits_) {
    if (!wait.has_ended) tablet_ids.push_back(wait.tablet_id);
  }
  return tablet_ids;
}

std::optional<MonotonicTime> StragglerTracker::GetDeadline() const {
  if (waits_.empty()) return std::nullopt;
  return waits_.front().start_time + timeout_;
}

std::optional<StragglerTracker::ExpiredWait> StragglerTracker::TakeExpiredWait(MonotonicTime now) {
  if (GetDeadline().value_or(MonotonicTime::max()) > now) return std::nullopt;
  const ExpiredWait expired{waits_.front().tablet_id, first_wait_id_};
  EndWait(expired.wait_id);
  return expired;
}

}  // namespace nyala::raft
