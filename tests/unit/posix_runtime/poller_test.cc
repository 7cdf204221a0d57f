#include "runtime/posix/poller.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <deque>

namespace nyala::posix {
namespace {

Descriptor OpenReadableDescriptor() { return Descriptor(eventfd(1, EFD_CLOEXEC)); }

void RunIteration(Poller& poller) {
  poller.ReserveEvents();
  poller.Poll();
  poller.DispatchEvents([] { return true; });
}

TEST(PollerTest, OnePollReportsEveryReadyDescriptor) {
  Poller poller;
  int call_count = 0;
  std::deque<WatchedDescriptor> descriptors;
  for (int index = 0; index < 500; ++index) {
    descriptors.emplace_back(poller, [&](uint32_t) { ++call_count; });
    descriptors.back().Exchange(OpenReadableDescriptor());
    ASSERT_TRUE(descriptors.back().Watch(EPOLLIN));
  }
  RunIteration(poller);
  EXPECT_EQ(call_count, 500);
}

TEST(PollerTest, EventOfAReplacedDescriptorIsDropped) {
  Poller poller;
  int call_count = 0;
  WatchedDescriptor descriptor(poller, [&](uint32_t) { ++call_count; });
  descriptor.Exchange(OpenReadableDescriptor());
  ASSERT_TRUE(descriptor.Watch(EPOLLIN));
  poller.ReserveEvents();
  ASSERT_TRUE(poller.Poll());
  descriptor.Close();
  descriptor.Exchange(Descriptor(eventfd(0, EFD_CLOEXEC)));
  ASSERT_TRUE(descriptor.Watch(EPOLLIN));
  poller.DispatchEvents([] { return true; });
  EXPECT_EQ(call_count, 0);
}

TEST(PollerTest, HangUpIsReportedOnlyWhileItsDescriptorIsWatched) {
  Poller poller;
  std::array<int, 2> pipe_ends{};
  ASSERT_EQ(pipe(pipe_ends.data()), 0);
  uint32_t reported_events = 0;
  WatchedDescriptor descriptor(poller, [&](uint32_t events) { reported_events = events; });
  descriptor.Exchange(Descriptor(pipe_ends[0]));
  ASSERT_TRUE(descriptor.Watch(EPOLLIN));
  close(pipe_ends[1]);
  RunIteration(poller);
  EXPECT_EQ(reported_events, EPOLLIN);
  descriptor.Unwatch(EPOLLIN);
  EXPECT_FALSE(poller.Poll());
}

TEST(PollerTest, ForkedChildLeavesTheRegistrationsOfItsParent) {
  Poller poller;
  WatchedDescriptor descriptor(poller, [](uint32_t) {});
  descriptor.Exchange(OpenReadableDescriptor());
  ASSERT_TRUE(descriptor.Watch(EPOLLIN));
  const pid_t child_id = fork();
  if (child_id == 0) {
    descriptor.Close();
    _exit(0);
  }
  ASSERT_EQ(waitpid(child_id, nullptr, 0), child_id);
  poller.ReserveEvents();
  EXPECT_TRUE(poller.Poll());
}

}  // namespace
}  // namespace nyala::posix
