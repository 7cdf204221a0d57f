#include "client/write/write_window.h"

#include <gtest/gtest.h>

namespace nyala::client {
namespace {

TEST(WriteWindowTest, DoublesWithEachRoundTripUpToTheMaximum) {
  WriteWindow window(64 * kMiB, 2s);
  MonotonicTime now;
  for (int round_trip = 0; round_trip < 7; ++round_trip) {
    window.RecordResult(window.GetSizeBytes(), now += 5ms);
  }
  EXPECT_EQ(window.GetSizeBytes(), 64 * kMiB);
}

TEST(WriteWindowTest, FollowsTheThroughputOfASaturatedCluster) {
  WriteWindow window(64 * kMiB, 2s);
  MonotonicTime now;
  for (const uint64_t bytes_per_second : {20 * kMiB, 2 * kMiB}) {
    for (int step = 0; step < 2000; ++step)
      window.RecordResult(bytes_per_second / 100, now += 10ms);
    EXPECT_NEAR(window.GetSizeBytes(), WriteWindow::kMinBytes + 2 * bytes_per_second,
                0.02 * bytes_per_second);
  }
  window.RecordResult(0, now += 1min);
  EXPECT_EQ(window.GetSizeBytes(), WriteWindow::kMinBytes);
}

}  // namespace
}  // namespace nyala::client
