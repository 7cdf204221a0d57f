#include "storage/compaction_pacer.h"

#include <algorithm>
#include <cmath>

namespace nyala::storage {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kRateWindow = 4s;

}  // namespace

double CompactionPacer::GetRecentFlushBytes(MonotonicTime now) const {
  return recent_flush_bytes_ * std::exp((last_flush_time_ - now) / kRateWindow);
}

void CompactionPacer::RecordFlush(uint64_t byte_count, MonotonicTime now) {
  recent_flush_bytes_ = GetRecentFlushBytes(now) + static_cast<double>(byte_count);
  last_flush_time_ = now;
}

MonotonicTime CompactionPacer::ReserveStep(uint64_t byte_count, uint64_t live_segment_count,
                                           MonotonicTime now) {
  const double flush_rate = GetRecentFlushBytes(now) / kRateWindow.count();
  const auto min_rate = static_cast<double>(options_.paced_compaction_bytes_per_second);
  if (flush_rate < min_rate / 2 || live_segment_count >= options_.max_live_segment_count) {
    return next_step_time_ = now;
  }
  // Compaction keeps pace with the flushes at twice the fan-in.
  const double backlog = static_cast<double>(live_segment_count) / (2 * options_.compaction_fan_in);
  const Seconds duration(static_cast<double>(byte_count) /
                         std::max(min_rate, flush_rate * backlog * backlog));
  const MonotonicTime start_time = std::max(now, next_step_time_);
  // A waiting step pins its input files, and `flush_rate` predicts nothing beyond its window.
  next_step_time_ = now + std::chrono::duration_cast<Duration>(
                              std::min<Seconds>(start_time - now + duration, kRateWindow));
  return start_time;
}

}  // namespace nyala::storage
