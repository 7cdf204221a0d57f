#include "storage/maintenance/compaction_pacer.h"

#include <algorithm>
#include <chrono>
#include <cmath>

namespace nyala::storage {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kFlushAveragingTime = 5s;
constexpr double kMinBytesPerSecond = 2 * kMiB;
constexpr double kBytesPerFlushedByte = 0.25;
// Beyond `kToleratedBacklog`.
constexpr double kBacklogPerDoubling = 0.125;
constexpr double kMaxDoublingCount = 16;
// Unused rate carries over for this long, since a step is charged after it has run.
constexpr Duration kMaxUnusedTime = 100ms;
// The rate may have risen by then.
constexpr Duration kMaxPause = 2s;

}  // namespace

double ComputeUrgencyFactor(double backlog) {
  const double doubling_count = (backlog - kToleratedBacklog) / kBacklogPerDoubling;
  return std::exp2(std::clamp(doubling_count, 0.0, kMaxDoublingCount));
}

double CompactionPacer::GetFlushBytesPerSecond(MonotonicTime now) const {
  return flush_bytes_per_second_ * std::exp((flush_time_ - now) / kFlushAveragingTime);
}

void CompactionPacer::RecordFlush(uint64_t byte_count, MonotonicTime now) {
  flush_bytes_per_second_ =
      GetFlushBytesPerSecond(now) + static_cast<double>(byte_count) / kFlushAveragingTime.count();
  flush_time_ = now;
}

MonotonicTime CompactionPacer::ChargeBytes(uint64_t byte_count, double backlog,
                                           DiskContention contention, MonotonicTime now) {
  if (contention != DiskContention::kSlowSyncsAndCopies || backlog >= 1)
    return next_free_time_ = now;
  const double rate =
      std::max(kBytesPerFlushedByte * GetFlushBytesPerSecond(now), kMinBytesPerSecond) *
      ComputeUrgencyFactor(backlog);
  const auto cost =
      std::chrono::duration_cast<Duration>(Seconds(static_cast<double>(byte_count) / rate));
  next_free_time_ =
      std::min(std::max(next_free_time_, now - kMaxUnusedTime) + cost, now + kMaxPause);
  return std::max(next_free_time_, now);
}

}  // namespace nyala::storage
