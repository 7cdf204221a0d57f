#include "replication/round_scheduler.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace nyala::replication {
namespace {

constexpr Duration kMeasurementPeriod = 500ms;
// A larger request fills its own frames.
constexpr uint64_t kMaxDeferredRequestBytes = 16 * kKiB;
// Bounds the memory of the requests that wait for a round, which admission has not counted yet.
constexpr uint64_t kMaxDeferredBytes = 1 * kMiB;
constexpr uint64_t kOverheadBytesPerTablet = 256;
// A smaller change of the clocks' offset is the jitter of reading them.
constexpr Duration kMinClockOffsetChange = 100us;
constexpr size_t kMasterOffsetCount = 12;

}  // namespace

bool RoundScheduler::RecordWrite(const WriteLoad& write) {
  const bool is_deferrable =
      write.is_deferrable && write.tablet_count > 0 && write.byte_count <= kMaxDeferredRequestBytes;
  (is_deferrable ? deferrable_write_count_ : other_write_count_) += write.tablet_count;
  const uint64_t byte_count = write.byte_count + write.tablet_count * kOverheadBytesPerTablet;
  if (!is_deferrable || interval_ == 0s || deferred_byte_count_ + byte_count > kMaxDeferredBytes) {
    has_urgent_work_ |= write.tablet_count > 0;
    return false;
  }
  deferred_byte_count_ += byte_count;
  return true;
}

void RoundScheduler::RunInNextRound(Task task) {
  tasks_.push_back(std::move(task));
  if (!timer_.is_pending()) ScheduleRound();
}

MonotonicTime RoundScheduler::GetNextStartTime(MonotonicTime time) const {
  if (interval_ == 0s) return time;
  return time + interval_ - (time.time_since_epoch() + clock_offset_) % interval_;
}

void RoundScheduler::ScheduleRound() {
  timer_.Start(GetNextStartTime(runtime_.clock.GetMonotonicTime()), [this] { StartRound(); });
}

void RoundScheduler::StartRound() {
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  round_end_time_ = now + options_.interval / 2;
  // The steps count from the due time, since the peers do not wait for a late round.
  runtime_.executor.CoalesceWakeUps(
      options_.step_interval, timer_.deadline() + GetSyncDelay() + 4 * options_.step_interval);
  // The requests that arrive during a pause then join the round that it has delayed.
  if (interval_ > 0s) ScheduleRound();
  has_urgent_work_ = false;
  runtime_.metrics.CountEvent("write_rounds_total");
  deferred_byte_count_ = 0;
  for (Task& task : std::exchange(tasks_, {})) {
    runtime_.executor.ReportProgress();
    task();
  }
}

void RoundScheduler::UpdateMode(size_t peer_count, Duration response_time) {
  response_time_ = response_time;
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  if (now - period_start_time_ < kMeasurementPeriod) return;
  const Duration period = now - std::exchange(period_start_time_, now);
  // Rounds end at half of the load at which they start.
  const uint64_t write_count =
      std::exchange(deferrable_write_count_, 0) * (interval_ == 0s ? 1 : 2);
  // The other writes cause their own frames and syncs, which leaves little to save.
  const bool is_worthwhile =
      write_count > std::exchange(other_write_count_, 0) &&
      write_count * 1000 / (period / 1ms) >= options_.min_writes_per_second &&
      peer_count >= options_.min_peer_count;
  interval_ = is_worthwhile ? options_.interval : 0s;
  const Duration clock_offset = EstimateClockOffset(now);
  if (is_worthwhile && std::chrono::abs(clock_offset - clock_offset_) >= kMinClockOffsetChange) {
    clock_offset_ = clock_offset;
  }
}

void RoundScheduler::RecordMasterClock(Duration offset) {
  if (master_offsets_.size() == kMasterOffsetCount) master_offsets_.erase(master_offsets_.begin());
  master_offsets_.push_back(offset);
}

// The wall clocks of virtual machines can differ by a whole round. A delay only lowers a master's
// offset, so the upper quartile is used.
Duration RoundScheduler::EstimateClockOffset(MonotonicTime now) const {
  if (master_offsets_.empty()) {
    return Duration(runtime_.clock.GetWallTimeNanos()) - now.time_since_epoch();
  }
  std::vector<Duration> offsets = master_offsets_;
  std::ranges::sort(offsets);
  return offsets[offsets.size() * 3 / 4];
}

void RoundScheduler::RunDeferrableWork(absl::FunctionRef<void()> work) {
  is_running_deferrable_work_ = true;
  work();
  is_running_deferrable_work_ = false;
}

// The entries of a round arrive over a time that grows with the network's and the peers' delays.
Duration RoundScheduler::GetSyncDelay() const {
  return std::max(options_.step_interval, std::min(response_time_ / 2, options_.interval / 4));
}

Duration RoundScheduler::GetRemainingRoundTime() const {
  if (interval_ == 0s) return {};
  return std::max<Duration>(round_end_time_ - runtime_.clock.GetMonotonicTime(), 0s);
}

}  // namespace nyala::replication
