#include "replication/log/clock_gaps.h"

#include <algorithm>

namespace nyala::replication {
namespace {

// The cluster's time is an estimate, which varies by less than this.
constexpr Duration kMinJump = 1s;

}  // namespace

void ClockGaps::RecordReading(Timestamp wall_time, MonotonicTime now) {
  if (wall_time == 0) return;
  const Duration offset = Duration(wall_time) - now.time_since_epoch();
  if (!offset_ || std::chrono::abs(offset - *offset_) >= kMinJump) {
    const Timestamp expected_time =
        offset_ ? (now.time_since_epoch() + *offset_).count() : list_.last_time();
    AddGap(expected_time, wall_time);
    offset_ = offset;
  }
  list_.set_last_time(wall_time);
}

// After a backward jump, `end_time` is the lower one, and the time from there passes again.
void ClockGaps::AddGap(Timestamp start_time, Timestamp end_time) {
  auto& gaps = *list_.mutable_gaps();
  const Timestamp limit = std::min(start_time, end_time);
  while (!gaps.empty() && gaps.rbegin()->start_time() >= limit) gaps.RemoveLast();
  if (!gaps.empty()) gaps.rbegin()->set_end_time(std::min(gaps.rbegin()->end_time(), limit));
  if (end_time <= start_time) return;
  proto::ClockGapList::Gap& gap = *gaps.Add();
  gap.set_start_time(start_time);
  gap.set_end_time(end_time);
  if (gaps.size() <= kMaxGapCount) return;
  const auto get_distance = [&](int later_index) {
    return gaps[later_index].start_time() - gaps[later_index - 1].end_time();
  };
  int index = 1;
  for (int other_index = 2; other_index < gaps.size(); ++other_index) {
    if (get_distance(other_index) < get_distance(index)) index = other_index;
  }
  // The observed time between them moves before the merged gap, so older history keeps its age.
  gaps[index - 1].set_start_time(gaps[index - 1].start_time() + get_distance(index));
  gaps[index - 1].set_end_time(gaps[index].end_time());
  gaps.DeleteSubrange(index, 1);
}

Timestamp ClockGaps::SubtractGaps(Timestamp time, Duration retention) const {
  if (!offset_) return 0;
  time = std::min<Timestamp>(time, list_.last_time());
  const Timestamp end_time = time;
  for (int index = list_.gaps_size() - 1; index >= 0; --index) {
    const proto::ClockGapList::Gap& gap = list_.gaps(index);
    if (gap.start_time() >= end_time) continue;
    const Timestamp gap_end_time = std::min<Timestamp>(gap.end_time(), end_time);
    // `time` lacks the later gaps, so the difference is the observed time since this one.
    if (Duration(time - gap_end_time) >= retention) break;
    time -= gap_end_time - gap.start_time();
  }
  return time;
}

}  // namespace nyala::replication
