#include "storage/maintenance/compaction_pacer.h"

#include <algorithm>
#include <chrono>
#include <cmath>

namespace nyala::storage {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kFlushAveragingTime = 5s;
constexpr double kMinBytesPerSecond = 8 * kMiB;
// The merges of the lowest tier rewrite each flushed byte once.
constexpr double kBytesPerFlushedByte = 1.125;
// From this backlog on, the rate doubles with each `kBacklogPerDoubling`.
constexpr double kToleratedBacklog = 0.5;
constexpr double kBacklogPerDoubling = 0.125;
constexpr double kShareBesideCopies = 0.25;
// Unused rate carries over for this long, since a step is charged after it has run.
constexpr Duration kMaxUnusedTime = 100ms;
// The rate may have risen by then.
constexpr Duration kMaxPause = 2s;

}  // namespace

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
  if (contention == DiskContention::kNone || backlog >= 1) return next_free_time_ = now;
  const double rate =
      std::max(kBytesPerFlushedByte * GetFlushBytesPerSecond(now), kMinBytesPerSecond) *
      std::exp2(std::max(backlog - kToleratedBacklog, 0.0) / kBacklogPerDoubling) *
      (contention == DiskContention::kSlowSyncsAndCopies ? kShareBesideCopies : 1);
  const auto cost =
      std::chrono::duration_cast<Duration>(Seconds(static_cast<double>(byte_count) / rate));
  next_free_time_ =
      std::min(std::max(next_free_time_, now - kMaxUnusedTime) + cost, now + kMaxPause);
  return std::max(next_free_time_, now);
}

}  // namespace nyala::storage
