#include "runtime/adaptive_rate_limiter.h"

#include <gtest/gtest.h>

namespace nyala {
namespace {

constexpr uint64_t kSyncBytes = 4 * kKiB;
constexpr Duration kMeasuredDuration = 20s;

// A log that syncs every millisecond, and a background writer that always has bytes, on a throttled
// disk. Once its budget for 100 ms is used up, every request waits for the next one.
class ThrottledDisk {
 public:
  struct Measurement {
    double background_mib_per_second = 0;
    double stalled_millis_per_period = 0;
  };

  Measurement Run(int64_t mib_per_second, Duration sync_latency = 400us) {
    Measurement measurement;
    for (const MonotonicTime end_time = now_ + kMeasuredDuration; now_ < end_time; now_ += 1ms) {
      const int64_t period_bytes = mib_per_second * static_cast<int64_t>(kMiB) / 10;
      if (now_.time_since_epoch() % 100ms == 0ms) {
        budget_bytes_ = std::min(budget_bytes_ + period_bytes, period_bytes);
      }
      if (budget_bytes_ <= 0) {
        stall_duration_ += 1ms;
        measurement.stalled_millis_per_period += 100.0ms / kMeasuredDuration;
        continue;
      }
      budget_bytes_ -= static_cast<int64_t>(kSyncBytes);
      limiter_.RecordForegroundBytes(kSyncBytes, now_);
      limiter_.RecordForegroundLatency(sync_latency + std::exchange(stall_duration_, {}), now_);
      for (; write_time_ <= now_ && budget_bytes_ > 0; write_time_ = limiter_.Reserve(kMiB, now_)) {
        budget_bytes_ -= static_cast<int64_t>(kMiB);
        measurement.background_mib_per_second += 1.0s / kMeasuredDuration;
      }
    }
    return measurement;
  }

 private:
  AdaptiveRateLimiter limiter_;
  MonotonicTime now_;
  MonotonicTime write_time_;
  int64_t budget_bytes_ = 0;
  Duration stall_duration_{};
};

TEST(AdaptiveRateLimiterTest, FollowsTheSpeedOfAThrottledDisk) {
  ThrottledDisk disk;
  for (const int mib_per_second : {125, 2000, 40, 500}) {
    disk.Run(mib_per_second);
    const ThrottledDisk::Measurement measurement = disk.Run(mib_per_second);
    EXPECT_GT(measurement.background_mib_per_second, 0.8 * mib_per_second);
    // A sync waits for little more than one write.
    EXPECT_LT(measurement.stalled_millis_per_period, 4 + 1000.0 / mib_per_second) << mib_per_second;
  }
}

TEST(AdaptiveRateLimiterTest, SyncsThatAreSlowAnywayDoNotLowerTheRate) {
  AdaptiveRateLimiter limiter;
  MonotonicTime write_time(10s);
  for (MonotonicTime now; now < MonotonicTime(20s); now += 30ms) {
    limiter.RecordForegroundBytes(kSyncBytes, now);
    limiter.RecordForegroundLatency(30ms, now);
    while (write_time < now + 30ms) write_time = limiter.Reserve(kMiB, now);
  }
  EXPECT_GT(limiter.bytes_per_second(), 200 * kMiB);
}

TEST(AdaptiveRateLimiterTest, GuaranteesAMultipleOfTheForegroundRate) {
  AdaptiveRateLimiter limiter;
  MonotonicTime write_time;
  for (MonotonicTime now; now < MonotonicTime(20s); now += 100ms) {
    limiter.RecordForegroundBytes(10 * kMiB, now);
    limiter.RecordForegroundLatency(100ms, now);
    while (write_time < now + 100ms) write_time = limiter.Reserve(kMiB, now);
  }
  EXPECT_NEAR(limiter.bytes_per_second(), 308 * kMiB, kMiB);
}

TEST(AdaptiveRateLimiterTest, UnusedRateDoesNotGrowAndIdleForegroundLiftsTheLimit) {
  AdaptiveRateLimiter limiter;
  MonotonicTime now;
  for (; now < MonotonicTime(20s); now += 1ms) {
    limiter.RecordForegroundBytes(kSyncBytes, now);
    limiter.RecordForegroundLatency(100us, now);
  }
  limiter.Reserve(kGiB, now);
  EXPECT_GT(limiter.Reserve(kMiB, now), now + 15s);
  EXPECT_EQ(limiter.Reserve(kMiB, now + 1s), now + 1s);
}

}  // namespace
}  // namespace nyala
