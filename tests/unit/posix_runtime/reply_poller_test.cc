#include "runtime/posix/reply_poller.h"

#include <gtest/gtest.h>

namespace nyala::posix {
namespace {

// Returns how many of `wait_count` waits polled.
int CountPolls(ReplyPoller& poller, int wait_count, bool is_reply_in_time) {
  int poll_count = 0;
  for (int index = 0; index < wait_count; ++index) {
    if (!poller.StartWait()) continue;
    ++poll_count;
    is_reply_in_time ? poller.RecordReply() : poller.RecordTimeout();
  }
  return poll_count;
}

TEST(ReplyPollerTest, OneTimeoutSkipsNoWait) {
  ReplyPoller poller;
  EXPECT_EQ(CountPolls(poller, 1, false), 1);
  EXPECT_EQ(CountPolls(poller, 100, true), 100);
}

TEST(ReplyPollerTest, RarelyPollsForLateRepliesAndResumesAfterATimelyOne) {
  ReplyPoller poller;
  EXPECT_LT(CountPolls(poller, 100'000, false), 120);
  EXPECT_GE(CountPolls(poller, ReplyPoller::kMaxSkippedWaitCount + 100, true), 100);
}

}  // namespace
}  // namespace nyala::posix
