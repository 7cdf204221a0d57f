#include "storage/maintenance/compaction_pacer.h"

#include <gtest/gtest.h>

namespace nyala::storage {
namespace {

// Returns the MiB/s of a compaction that could write 1,000, beside flushes of `flush_mib` a second.
double MeasureCompactionRate(uint64_t flush_mib, double backlog, DiskContention contention) {
  CompactionPacer pacer;
  MonotonicTime next_step_time;
  int measured_mib = 0;
  for (Duration time{}; time < 60s; time += 1ms) {
    const MonotonicTime now(time);
    if (time % 100ms == 0ms) pacer.RecordFlush(flush_mib * kMiB / 10, now);
    if (now < next_step_time) continue;
    next_step_time = pacer.ChargeBytes(kMiB, backlog, contention, now);
    if (time >= 40s) ++measured_mib;
  }
  return measured_mib / 20.0;
}

TEST(CompactionPacerTest, RateBesideCopiesFollowsFlushesAndRisesWithTheBacklog) {
  EXPECT_NEAR(MeasureCompactionRate(0, 0.2, DiskContention::kSlowSyncsAndCopies), 2, 0.5);
  EXPECT_NEAR(MeasureCompactionRate(40, 0.2, DiskContention::kSlowSyncsAndCopies), 10, 1);
  EXPECT_NEAR(MeasureCompactionRate(40, 0.75, DiskContention::kSlowSyncsAndCopies), 40, 1);
}

TEST(CompactionPacerTest, NoLimitWithoutCopiesOrOnceWritesArePaced) {
  EXPECT_EQ(MeasureCompactionRate(40, 0.2, DiskContention::kNone), 1000);
  EXPECT_EQ(MeasureCompactionRate(40, 0.2, DiskContention::kSlowSyncs), 1000);
  EXPECT_EQ(MeasureCompactionRate(40, 1, DiskContention::kSlowSyncsAndCopies), 1000);
}

}  // namespace
}  // namespace nyala::storage
