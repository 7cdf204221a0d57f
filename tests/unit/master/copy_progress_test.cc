#include "master/status/copy_progress.h"

#include <gtest/gtest.h>

namespace nyala::master {
namespace {

// One server receives 10 MiB per second. It needs one tablet of 10 MiB, and ten of 100 MiB.
CopyBacklog MakeBacklog(uint64_t second) {
  CopyBacklog backlog;
  if (second == 0) backlog.sizes[TabletId(1)] = 10 * kMiB;
  for (uint64_t id = 2; id < 12; ++id) backlog.sizes[TabletId(id)] = 100 * kMiB;
  backlog.tablet_count = backlog.sizes.size();
  backlog.copied_bytes[ServerId(1)] = kGiB + second * 10 * kMiB;
  return backlog;
}

TEST(CopyProgressTest, CountsTheBytesOfUnfinishedTablets) {
  CopyProgress progress;
  for (int second = 0; second <= 40; ++second) {
    progress.RecordBacklog(second * 1s, MakeBacklog(second));
    EXPECT_EQ(progress.EstimateSecondsLeft(),
              second < 3 ? std::nullopt : std::optional<double>(101 - second));
  }
}

TEST(CopyProgressTest, GivesNoEstimateForStalledCopies) {
  CopyProgress progress;
  for (int second = 0; second <= 40; ++second) {
    progress.RecordBacklog(second * 1s, MakeBacklog(std::min(second, 5)));
  }
  EXPECT_EQ(progress.EstimateSecondsLeft(), std::nullopt);
}

TEST(CopyProgressTest, ExtrapolatesFromTheSizesOfSomeTablets) {
  CopyProgress progress;
  for (size_t second = 0; second <= 10; ++second) {
    progress.RecordBacklog(second * 1s, {100'000 - 1000 * second, {{TabletId(1), kMiB}}});
  }
  EXPECT_EQ(progress.EstimateSecondsLeft(), 90);
}

}  // namespace
}  // namespace nyala::master
