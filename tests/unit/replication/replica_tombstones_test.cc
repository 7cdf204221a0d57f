#include "replication/replicas/replica_tombstones.h"

#include <gtest/gtest.h>

namespace nyala::replication {
namespace {

TEST(ReplicaTombstonesTest, OnlyOldAndUnneededTombstonesExpire) {
  constexpr TabletId kOld{1};
  constexpr TabletId kNeeded{2};
  constexpr TabletId kRenewed{3};
  const MonotonicTime start_time;
  ReplicaTombstones tombstones;
  for (const TabletId id : {kOld, kNeeded, kRenewed}) tombstones.AddTombstone(id, 5, start_time);
  tombstones.AddTombstone(kRenewed, 2, start_time + 1s);
  tombstones.RemoveExpiredTombstones(start_time + ReplicaTombstones::kLifetime,
                                     [&](TabletId id) { return id == kNeeded; });
  EXPECT_FALSE(tombstones.Contains(kOld, 0));
  EXPECT_TRUE(tombstones.Contains(kNeeded, 5));
  EXPECT_TRUE(tombstones.Contains(kRenewed, 5));
  EXPECT_FALSE(tombstones.Contains(kRenewed, 6));
}

}  // namespace
}  // namespace nyala::replication
