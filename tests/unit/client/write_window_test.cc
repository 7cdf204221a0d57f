#include "client/write/write_window.h"

#include <gtest/gtest.h>

namespace nyala::client {
namespace {

TEST(WriteWindowTest, DoublesWithEachRoundTripUpToTheMaximum) {
  WriteWindow window(64 * kMiB, 2s);
  MonotonicTime now;
  for (int round_trip = 0; round_trip < 7; ++round_trip) {
    window.RecordResult({window.GetSizeBytes()}, now += 5ms);
  }
  EXPECT_EQ(window.GetSizeBytes(), 64 * kMiB);
}

TEST(WriteWindowTest, FollowsTheThroughputOfASaturatedCluster) {
  WriteWindow window(64 * kMiB, 2s);
  MonotonicTime now;
  for (const uint64_t bytes_per_second : {20 * kMiB, 2 * kMiB}) {
    for (int step = 0; step < 2000; ++step)
      window.RecordResult({bytes_per_second / 100}, now += 10ms);
    EXPECT_NEAR(window.GetSizeBytes(), WriteWindow::kBurstBytes + 2 * bytes_per_second,
                0.02 * bytes_per_second);
  }
  window.RecordResult({}, now += 1min);
  EXPECT_EQ(window.GetSizeBytes(), WriteWindow::kBurstBytes);
}

TEST(WriteWindowTest, ShortTimeoutLowersTheTargetLatency) {
  WriteWindow window(64 * kMiB, 2s);
  MonotonicTime now;
  for (int step = 0; step < 2000; ++step) window.RecordResult({10 * kKiB, 1ms, 4s}, now += 1ms);
  EXPECT_NEAR(window.GetSizeBytes(), WriteWindow::kBurstBytes + 5000 * kKiB, 100 * kKiB);
}

TEST(WriteWindowTest, SlowWritesRemoveTheBurstAllowanceButTimeoutsDoNot) {
  WriteWindow window(64 * kMiB, 2s);
  MonotonicTime now;
  window.RecordResult({0, 30s, 30s}, now += 1min);
  EXPECT_EQ(window.GetSizeBytes(), WriteWindow::kBurstBytes);
  window.RecordResult({3 * kKiB, 6s, 30s}, now += 1min);
  EXPECT_EQ(window.GetSizeBytes(), kKiB);
  window.RecordResult({kKiB, 2s, 30s}, now += 1min);
  EXPECT_EQ(window.GetSizeBytes(), WriteWindow::kBurstBytes + kKiB);
}

TEST(WriteWindowTest, ShrinksWhenAllPendingWritesCompleteTogether) {
  constexpr uint64_t kBytesPerSecond = kMiB;
  WriteWindow window(64 * kMiB, 1s);
  MonotonicTime now;
  uint64_t pending_bytes = 20 * kMiB;
  for (int round_trip = 0; round_trip < 10; ++round_trip) {
    const Duration latency = Duration(1s) * pending_bytes / kBytesPerSecond;
    window.RecordResult({pending_bytes, latency}, now += latency);
    pending_bytes = window.GetSizeBytes();
  }
  EXPECT_LT(pending_bytes, 3 * kBytesPerSecond);
}

}  // namespace
}  // namespace nyala::client
