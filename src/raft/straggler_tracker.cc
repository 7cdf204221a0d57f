#include "raft/straggler_tracker.h"

#include <algorithm>

namespace nyala::raft {
namespace {

constexpr Duration kMinTimeout = 2ms;
constexpr Duration kMaxTimeout = 10ms;
constexpr int kTimeoutFactor = 4;
constexpr int kSmoothingSampleCount = 16;
constexpr uint32_t kRequiredTimelyAnswerCount = 4;

// One frame answers for hundreds of groups, and must count as one sample.
bool TakeSample(MonotonicTime now, MonotonicTime& next_sample_time) {
  constexpr Duration kSampleInterval = 1ms;
  if (now < next_sample_time) return false;
  next_sample_time = now + kSampleInterval;
  return true;
}

}  // namespace

void StragglerTracker::RecordTimelyAnswer(ServerId server_id, MonotonicTime now) {
  const auto found = overdue_servers_.find(server_id);
  if (found != overdue_servers_.end() && TakeSample(now, found->second.next_sample_time) &&
      ++found->second.count == kRequiredTimelyAnswerCount) {
    overdue_servers_.erase(found);
  }
}

uint64_t StragglerTracker::BeginWait(TabletId tablet_id, MonotonicTime now) {
  waits_.push_back({now, tablet_id});
  return first_wait_id_ + waits_.size() - 1;
}

void StragglerTracker::EndWait(uint64_t wait_id, MonotonicTime now) {
  Wait& wait = waits_.at(wait_id - first_wait_id_);
  wait.has_ended = true;
  if (TakeSample(now, next_sample_time_)) {
    const Duration duration = std::min<Duration>(now - wait.start_time, GetTimeout());
    mean_duration_ += (duration - mean_duration_) / kSmoothingSampleCount;
  }
  for (; !waits_.empty() && waits_.front().has_ended; waits_.pop_front()) ++first_wait_id_;
}

std::optional<MonotonicTime> StragglerTracker::GetDeadline() const {
  if (waits_.empty()) return std::nullopt;
  return waits_.front().start_time + GetTimeout();
}

std::optional<StragglerTracker::ExpiredWait> StragglerTracker::TakeExpiredWait(MonotonicTime now) {
  if (GetDeadline().value_or(MonotonicTime::max()) > now) return std::nullopt;
  const ExpiredWait expired{waits_.front().tablet_id, first_wait_id_};
  EndWait(expired.wait_id, now);
  return expired;
}

Duration StragglerTracker::GetTimeout() const {
  return std::clamp(kTimeoutFactor * mean_duration_, kMinTimeout, kMaxTimeout);
}

}  // namespace nyala::raft
