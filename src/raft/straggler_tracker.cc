#include "raft/straggler_tracker.h"

#include <algorithm>

namespace nyala::raft {
namespace {

constexpr Duration kMaxTimeout = 200ms;
constexpr int kRecoveryTimeoutCount = 2;

}  // namespace

void StragglerTracker::SetTimeout(Duration timeout) {
  timeout_ = std::clamp(timeout, kMinTimeout, kMaxTimeout);
}

void StragglerTracker::RecordTimelyAnswer(ServerId server_id, MonotonicTime now) {
  const auto found = mark_times_.find(server_id);
  if (found != mark_times_.end() && now >= found->second + kRecoveryTimeoutCount * timeout_) {
    mark_times_.erase(found);
  }
}

uint64_t StragglerTracker::BeginWait(TabletId tablet_id, MonotonicTime now) {
  waits_.push_back({now, tablet_id});
  return first_wait_id_ + waits_.size() - 1;
}

void StragglerTracker::EndWait(uint64_t wait_id) {
  waits_.at(wait_id - first_wait_id_).has_ended = true;
  for (; !waits_.empty() && waits_.front().has_ended; waits_.pop_front()) ++first_wait_id_;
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
