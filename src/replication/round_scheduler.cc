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

}  // namespace

bool RoundScheduler::RecordWrite(const WriteLoad& write) {
  const bool is_deferrable =
      write.is_deferrable && write.tablet_count > 0 && write.byte_count <= kMaxDeferredRequestBytes;
  (is_deferrable ? deferrable_write_count_ : other_write_count_) += write.tablet_count;
  const uint64_t byte_count = write.byte_count + write.tablet_count * kOverheadBytesPerTablet;
  if (!is_deferrable || interval_ == 0s || deferred_byte_count_ + byte_count > kMaxDeferredBytes) {
    return false;
  }
  deferred_byte_count_ += byte_count;
  return true;
}

void RoundScheduler::RunInNextRound(Task task) {
  tasks_.push_back(std::move(task));
  if (timer_.is_pending()) return;
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  timer_.Start(now + interval_ - (now.time_since_epoch() + clock_offset_) % interval_,
               [this] { StartRound(); });
}

void RoundScheduler::StartRound() {
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  earliest_sync_time_ = now + options_.step_interval;
  round_end_time_ = now + options_.interval / 2;
  runtime_.executor.CoalesceWakeUps(options_.step_interval, now + 4 * options_.step_interval);
  runtime_.metrics.CountEvent("write_rounds_total");
  deferred_byte_count_ = 0;
  for (Task& task : std::exchange(tasks_, {})) {
    runtime_.executor.ReportProgress();
    task();
  }
}

void RoundScheduler::UpdateMode(size_t peer_count) {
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
  const Duration clock_offset =
      Duration(runtime_.clock.GetWallTimeNanos()) - now.time_since_epoch();
  if (is_worthwhile && std::chrono::abs(clock_offset - clock_offset_) >= kMinClockOffsetChange) {
    clock_offset_ = clock_offset;
  }
}

Duration RoundScheduler::GetRemainingRoundTime() const {
  if (interval_ == 0s) return {};
  return std::max<Duration>(round_end_time_ - runtime_.clock.GetMonotonicTime(), 0s);
}

}  // namespace nyala::replication
