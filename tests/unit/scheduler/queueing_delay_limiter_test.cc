#include "runtime/queueing_delay_limiter.h"

#include <gtest/gtest.h>

namespace nyala {
namespace {

class QueueingDelayLimiterTest : public ::testing::Test {
 protected:
  // Runs consecutive syncs of a log that is written at 128 MiB/s.
  void RunSyncs(Duration sync_duration, Duration total_duration) {
    for (const MonotonicTime end_time = now_ + total_duration; now_ < end_time;) {
      limiter_.RecordLogSyncStart(now_);
      now_ += sync_duration;
      limiter_.RecordLogSync(sync_duration, 128 * kMiB * (sync_duration / 1ms) / 1000, now_);
    }
  }

  double GetMebibytesPerSecond() const { return limiter_.GetBytesPerSecond(now_) / kMiB; }

  QueueingDelayLimiter limiter_;
  MonotonicTime now_ = MonotonicTime() + 1h;
};

TEST_F(QueueingDelayLimiterTest, RateFallsWithTheDelayToAShareOfTheLogsRate) {
  RunSyncs(1ms, 5s);
  EXPECT_GT(GetMebibytesPerSecond(), 100'000);
  RunSyncs(11ms, 5s);
  EXPECT_NEAR(GetMebibytesPerSecond(), 160, 3);
  RunSyncs(41ms, 5s);
  EXPECT_NEAR(GetMebibytesPerSecond(), 40, 2);
  RunSyncs(201ms, 5s);
  EXPECT_NEAR(GetMebibytesPerSecond(), 35, 2);
  limiter_.SetUrgencyFactor(4);
  EXPECT_NEAR(GetMebibytesPerSecond(), 140, 8);
}

TEST_F(QueueingDelayLimiterTest, LightLogLeavesAFixedRateOnADiskThatOthersSaturate) {
  limiter_.RecordLogSync(1ms, 4 * kKiB, now_);
  now_ += 1s;
  limiter_.RecordLogSync(1s, 4 * kKiB, now_);
  EXPECT_NEAR(GetMebibytesPerSecond(), 16, 0.1);
}

TEST_F(QueueingDelayLimiterTest, ConstantLatencyIsNoQueue) {
  RunSyncs(50ms, 5s);
  EXPECT_EQ(limiter_.GetQueueingDelay(now_), 0ms);
}

TEST_F(QueueingDelayLimiterTest, PermanentlySlowerDiskBecomesTheBase) {
  RunSyncs(1ms, 5s);
  RunSyncs(50ms, 50s);
  EXPECT_GT(limiter_.GetQueueingDelay(now_), 45ms);
  RunSyncs(50ms, 75s);
  EXPECT_EQ(limiter_.GetQueueingDelay(now_), 0ms);
}

TEST_F(QueueingDelayLimiterTest, RunningSyncCountsBeforeItEnds) {
  RunSyncs(1ms, 5s);
  limiter_.RecordLogSyncStart(now_);
  now_ += 100ms;
  EXPECT_LT(GetMebibytesPerSecond(), 45);
}

TEST_F(QueueingDelayLimiterTest, IdleLogLimitsNothing) {
  RunSyncs(1ms, 5s);
  RunSyncs(200ms, 5s);
  now_ += 2s;
  EXPECT_GT(GetMebibytesPerSecond(), 100'000);
}

}  // namespace
}  // namespace nyala
