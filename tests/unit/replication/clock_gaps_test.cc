#include "replication/log/clock_gaps.h"

#include <gtest/gtest.h>

namespace nyala::replication {
namespace {

class ClockGapsTest : public testing::Test {
 protected:
  static constexpr Duration kStartTime = 1000h;

  ClockGapsTest() { AdvanceClocks(0s); }

  void AdvanceClocks(Duration elapsed, Duration jump = 0s) {
    now_ += elapsed;
    wall_time_ += elapsed + jump;
    gaps_.RecordReading(wall_time_.count(), now_);
  }

  // History before the result has expired. It is relative to kStartTime.
  Duration GetCutoff(Duration retention) const {
    return Duration(gaps_.SubtractGaps(wall_time_.count(), retention)) - retention - kStartTime;
  }

  ClockGaps gaps_{proto::ClockGapList()};
  MonotonicTime now_;
  Duration wall_time_ = kStartTime;
};

TEST_F(ClockGapsTest, NewServerExpiresNothingWithinItsFirstRetention) {
  AdvanceClocks(1h);
  EXPECT_LE(GetCutoff(2h), -kStartTime);
  EXPECT_EQ(GetCutoff(1h), 0h);
}

TEST_F(ClockGapsTest, JumpsDoNotCountUntilTheRetentionHasPassed) {
  AdvanceClocks(10h);
  AdvanceClocks(0h, 100h);
  AdvanceClocks(1h);
  AdvanceClocks(0h, 200h);
  EXPECT_EQ(GetCutoff(4h), 7h);
  AdvanceClocks(3h);
  EXPECT_EQ(GetCutoff(5h), 9h);
  EXPECT_EQ(GetCutoff(4h), 110h);
  EXPECT_EQ(GetCutoff(2h), 312h);
}

TEST_F(ClockGapsTest, UndoneJumpLeavesTheCutoffBehindTheTrueOne) {
  AdvanceClocks(10h);
  AdvanceClocks(0h, 100h);
  const Timestamp wrong_time = wall_time_.count();
  AdvanceClocks(1h, -100h);
  EXPECT_EQ(GetCutoff(4h), 6h);
  EXPECT_EQ(gaps_.SubtractGaps(wrong_time, 4h), gaps_.SubtractGaps(wall_time_.count(), 4h));
  AdvanceClocks(4h);
  EXPECT_EQ(GetCutoff(4h), 11h);
}

TEST_F(ClockGapsTest, ManySmallStepsAddUpInABoundedList) {
  AdvanceClocks(10h);
  for (int count = 0; count < 12'000; ++count) AdvanceClocks(0s, 600ms);
  EXPECT_EQ(GetCutoff(4h), 6h);
  EXPECT_EQ(gaps_.list().gaps_size(), ClockGaps::kMaxGapCount);
}

TEST_F(ClockGapsTest, MergedGapsKeepTheTimeBetweenThem) {
  AdvanceClocks(10h);
  for (int count = 0; count < 2 * ClockGaps::kMaxGapCount; ++count) AdvanceClocks(1min, 1h);
  EXPECT_EQ(GetCutoff(4h), 6h + 2 * ClockGaps::kMaxGapCount * 1min);
}

TEST_F(ClockGapsTest, TimeSinceTheStoredListIsAGap) {
  AdvanceClocks(10h);
  gaps_ = ClockGaps(gaps_.list());
  AdvanceClocks(50h);
  AdvanceClocks(1h);
  EXPECT_EQ(GetCutoff(4h), 7h);
}

}  // namespace
}  // namespace nyala::replication
