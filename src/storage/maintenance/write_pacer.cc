#include "storage/maintenance/write_pacer.h"

#include <algorithm>
#include <chrono>
#include <cmath>

namespace nyala::storage {
namespace {

constexpr double kMaxBytesPerSecond = 512 * kMiB;
constexpr double kMinBytesPerSecond = 16 * kKiB;
constexpr double kSegmentsPerHalving = 4;
// The rate rises when a merge ends, so one large write is not charged for longer.
constexpr Duration kMaxWriteCost = 1s;
// Writes may be this far ahead of the rate. Small ones get more, so that they do not wait for the
// cost of a bulk write.
constexpr Duration kBurstDuration = 50ms;
constexpr Duration kSmallWriteBurstDuration = 2 * kMaxWriteCost;
constexpr uint64_t kMaxSmallWriteBytes = 2 * kKiB;

}  // namespace

Duration WritePacer::AdmitWrite(uint64_t byte_count, size_t excess_segment_count,
                                MonotonicTime now) {
  const Duration burst =
      byte_count <= kMaxSmallWriteBytes ? kSmallWriteBurstDuration : kBurstDuration;
  if (next_free_time_ > now + burst) return next_free_time_ - (now + burst);
  const double halving_count = static_cast<double>(excess_segment_count) / kSegmentsPerHalving;
  const double rate = std::max(kMaxBytesPerSecond * std::exp2(-halving_count), kMinBytesPerSecond);
  const std::chrono::duration<double> cost(static_cast<double>(byte_count) / rate);
  next_free_time_ = std::max(next_free_time_, now) +
                    std::min(std::chrono::duration_cast<Duration>(cost), kMaxWriteCost);
  return {};
}

}  // namespace nyala::storage
