#include "storage/compaction_pacer.h"

#include <gtest/gtest.h>

#include <cmath>

namespace nyala::storage {
namespace {

// Returns the compaction rate in MiB/s after a minute of flushes and `idle_duration` without any.
double MeasureRate(uint64_t flush_bytes_per_second, uint64_t live_segment_count,
                   Duration idle_duration = {}) {
  const StorageOptions options;
  CompactionPacer pacer(options);
  MonotonicTime now;
  for (int count = 0; count < 600; ++count) {
    pacer.RecordFlush(flush_bytes_per_second / 10, now += 100ms);
  }
  now += idle_duration;
  pacer.ReserveStep(1 * kMiB, live_segment_count, now);
  const Duration delay = pacer.ReserveStep(1 * kMiB, live_segment_count, now) - now;
  return delay == Duration() ? INFINITY : std::chrono::duration<double>(1s) / delay;
}

TEST(CompactionPacerTest, RateFollowsTheFlushesAndRisesWithTheSegmentCount) {
  EXPECT_NEAR(MeasureRate(100 * kMiB, 2), 16, 1);
  EXPECT_NEAR(MeasureRate(100 * kMiB, 8), 25, 1);
  EXPECT_NEAR(MeasureRate(100 * kMiB, 16), 100, 3);
  EXPECT_NEAR(MeasureRate(200 * kMiB, 32), 800, 20);
}

TEST(CompactionPacerTest, NoStepWaitsLongerThanTheFlushRateIsKnown) {
  const StorageOptions options;
  CompactionPacer pacer(options);
  const MonotonicTime now;
  pacer.RecordFlush(100 * kMiB, now);
  pacer.ReserveStep(1 * kGiB, 2, now);
  pacer.ReserveStep(1 * kGiB, 2, now);
  EXPECT_EQ(pacer.ReserveStep(1 * kGiB, 2, now) - now, 4s);
}

TEST(CompactionPacerTest, LightIngestAndALongBacklogAreNotPaced) {
  EXPECT_EQ(MeasureRate(1 * kMiB, 8), INFINITY);
  EXPECT_EQ(MeasureRate(100 * kMiB, 8, /*idle_duration=*/15s), INFINITY);
  EXPECT_EQ(MeasureRate(100 * kMiB, 48), INFINITY);
}

}  // namespace
}  // namespace nyala::storage
