#include "base/failure_detector.h"

#include <gtest/gtest.h>

namespace nyala {
namespace {

constexpr Duration kHeartbeatInterval = 10ms;

class FailureDetectorTest : public testing::Test {
 protected:
  // Returns whether the heartbeat arrived after the deadline.
  bool ReceiveHeartbeat(Duration delay) {
    detector_.ExpectMessage(now_ + kHeartbeatInterval);
    now_ += kHeartbeatInterval + delay;
    const bool was_suspected = now_ > detector_.GetDeadline();
    detector_.OnMessageReceived(now_);
    return was_suspected;
  }

  void ReceiveUndelayedHeartbeats(Duration duration) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) {
      ASSERT_FALSE(ReceiveHeartbeat(0ms));
    }
  }

  FailureDetector detector_{{.min_timeout = 30ms, .max_timeout = 1s}};
  MonotonicTime now_{1h};
};

TEST_F(FailureDetectorTest, DeadlineFollowsTheEarliestExpectation) {
  EXPECT_EQ(detector_.GetDeadline(), MonotonicTime::max());
  detector_.ExpectMessage(now_ + 1s);
  detector_.ExpectReply(now_);
  detector_.ExpectReply(now_ + 5ms);
  EXPECT_EQ(detector_.GetDeadline(), now_ + 30ms);
  detector_.OnMessageReceived(now_ + 6ms);
  EXPECT_EQ(detector_.GetDeadline(), MonotonicTime::max());
}

TEST_F(FailureDetectorTest, GraduallyRisingDelayCausesNoSuspicion) {
  for (Duration delay = 10ms; delay < 1s; delay = delay * 3 / 2) {
    EXPECT_FALSE(ReceiveHeartbeat(delay));
  }
  EXPECT_EQ(detector_.GetTimeout(), 1s);
}

TEST_F(FailureDetectorTest, OneLongDelayDoublesTheTimeoutForAFewSeconds) {
  EXPECT_TRUE(ReceiveHeartbeat(900ms));
  EXPECT_EQ(detector_.GetTimeout(), 60ms);
  ReceiveUndelayedHeartbeats(5s);
  EXPECT_EQ(detector_.GetTimeout(), 30ms);
}

TEST_F(FailureDetectorTest, OutageLeavesTheTimeoutUnchanged) {
  EXPECT_TRUE(ReceiveHeartbeat(15s));
  EXPECT_EQ(detector_.GetTimeout(), 30ms);
}

TEST_F(FailureDetectorTest, PeriodicDelayIsLearnedAndLaterForgotten) {
  int suspicion_count = 0;
  for (int period = 0; period < 15; ++period) {
    suspicion_count += ReceiveHeartbeat(50ms) ? 1 : 0;
    ReceiveUndelayedHeartbeats(20s);
  }
  EXPECT_EQ(suspicion_count, 3);
  ReceiveUndelayedHeartbeats(2min);
  EXPECT_EQ(detector_.GetTimeout(), 30ms);
}

TEST_F(FailureDetectorTest, LocalPauseIsNeitherSilenceNorDelay) {
  detector_.ExpectMessage(now_);
  now_ += 505ms;
  detector_.DiscountLocalPause(500ms, now_);
  EXPECT_EQ(detector_.GetDeadline(), now_ + 25ms);
  detector_.OnMessageReceived(now_);
  EXPECT_EQ(detector_.GetPeakDelay(), 5ms);
}

TEST_F(FailureDetectorTest, OnlyTheMinimumRoundTripTimeExtendsTheDeadline) {
  detector_.RecordRoundTrip(40ms, now_);
  detector_.RecordRoundTrip(200ms, now_);
  EXPECT_EQ(detector_.mean_round_trip_time(), 50ms);
  detector_.ExpectReply(now_);
  EXPECT_EQ(detector_.GetDeadline(), now_ + 2 * 40ms + 30ms);
  detector_.RecordRoundTrip(60ms, now_ + 1min);
  EXPECT_EQ(detector_.min_round_trip_time(), 60ms);
}

TEST(RoundTripSampleTest, MeanExceedsTheLongestTimeoutOnlyOnALinkThatIsAlwaysThatLong) {
  FailureDetector distant;
  FailureDetector near;
  near.RecordRoundTrip(1ms, MonotonicTime());
  for (int index = 1; index <= 3; ++index) {
    distant.RecordRoundTrip(2s, MonotonicTime() + index * 1s);
    near.RecordRoundTrip(1min, MonotonicTime() + index * 1s);
  }
  EXPECT_EQ(distant.mean_round_trip_time(), 2s);
  EXPECT_EQ(near.mean_round_trip_time(), FailureDetectorOptions().max_timeout);
}

}  // namespace
}  // namespace nyala
