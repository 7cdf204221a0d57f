// The rules of WriteThrottle, without a cluster. goodput_test.cc has their effect.
#include <gtest/gtest.h>

#include "client/write/congestion_window.h"
#include "client/write/overload_detector.h"

namespace nyala::client {
namespace {

constexpr Duration kTimeout = 5s;
constexpr uint64_t kWriteBytes = 1000;

class CongestionWindowTest : public testing::Test {
 protected:
  // The client has seen no batch faster than 1 s.
  CongestionWindowTest() { window_.RecordQueuedWrite(kWriteBytes); }

  // Of the writes that an idle tablet gets now.
  uint64_t CountAdmittedWrites() const {
    uint64_t count = 0;
    while (window_.HasCapacity(count * kWriteBytes, 0, /*is_overloaded=*/true, now_)) ++count;
    return count;
  }

  void ApplyContendedBatch(uint64_t write_count, Duration latency) {
    now_ += latency;
    window_.RecordAppliedBatch({write_count * kWriteBytes, latency, /*was_contended=*/true},
                               /*is_overloaded=*/true, /*pause_factor=*/1, now_);
  }

  CongestionWindow window_{kTimeout, 1s};
  MonotonicTime now_;
};

TEST_F(CongestionWindowTest, ContendedBatchesShrinkToTheTargetLatency) {
  constexpr Duration kWriteDuration = 20ms;
  ApplyContendedBatch(100, 1s);  // Before the other clients have joined.
  for (int index = 0; index < 5; ++index) {
    ApplyContendedBatch(CountAdmittedWrites(), kWriteDuration * CountAdmittedWrites());
  }
  EXPECT_LT(kWriteDuration * CountAdmittedWrites(), 900ms);
  EXPECT_GT(kWriteDuration * CountAdmittedWrites(), 700ms);
}

TEST_F(CongestionWindowTest, SlowSingleWritesAreFollowedByAPauseAndThenMerged) {
  for (int index = 0; index < 3; ++index) ApplyContendedBatch(1, 1700ms);
  EXPECT_EQ(CountAdmittedWrites(), 0);
  now_ += 1s;
  EXPECT_EQ(CountAdmittedWrites(), 4);
  ApplyContendedBatch(4, 150ms);
  EXPECT_GT(CountAdmittedWrites(), 0);
}

class OverloadDetectorTest : public testing::Test {
 protected:
  // Rejects 50 of 100 pending writes.
  OverloadDetectorTest() {
    detector_.StartOverload(kTimeout, now_);
    detector_.RecordRejections(100, 50, now_);
  }

  // Returns the first decision to reject within `duration`.
  std::optional<MonotonicTime> HoldPendingCount(size_t pending_count, Duration duration) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) {
      now_ += 20ms;
      detector_.RecordDelay(now_);
      if (const auto result = detector_.RecordPendingCount(pending_count, now_)) return result;
    }
    return std::nullopt;
  }

  OverloadDetector detector_;
  MonotonicTime now_ = MonotonicTime(1h);
};

TEST_F(OverloadDetectorTest, ClosedLoopGetsNoFurtherRejectionsAndEndsTheOverload) {
  EXPECT_FALSE(HoldPendingCount(100, 2 * kTimeout));
  EXPECT_FALSE(detector_.IsOverloaded(now_));
}

TEST_F(OverloadDetectorTest, RejectionsContinueIfTheWritesAreNotReplaced) {
  const std::optional<MonotonicTime> max_arrival_time = HoldPendingCount(60, 1s);
  EXPECT_EQ(max_arrival_time, now_);
}

TEST_F(OverloadDetectorTest, FallRejectsOnlyTheWritesFromBeforeIt) {
  const MonotonicTime start_time = now_;
  EXPECT_FALSE(HoldPendingCount(105, 400ms));
  const std::optional<MonotonicTime> max_arrival_time = HoldPendingCount(70, 1s);
  EXPECT_EQ(max_arrival_time, start_time + 20ms);
}

TEST_F(OverloadDetectorTest, HalfOfTheSurvivingWritesIsNoExcess) {
  EXPECT_FALSE(detector_.HasDrained(50));
  EXPECT_TRUE(detector_.HasDrained(24));
}

TEST_F(OverloadDetectorTest, SlowRiseIsRejectedWhileWritesKeepWaiting) {
  EXPECT_FALSE(HoldPendingCount(100, 4s));
  EXPECT_TRUE(HoldPendingCount(120, 20ms));
}

}  // namespace
}  // namespace nyala::client
