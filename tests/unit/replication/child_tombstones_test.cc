#include "replication/log/child_tombstones.h"

#include <gtest/gtest.h>

namespace nyala::replication {
namespace {

TEST(ChildTombstonesTest, EvictedTombstonesStillPreventCreation) {
  constexpr uint64_t kCount = ChildTombstones::kMaxTombstoneCount + 10;
  const auto get_timestamp = [](uint64_t id) { return 10'000 - id; };
  ChildTombstones tombstones;
  for (uint64_t id = 1; id <= kCount; ++id) {
    proto::HostRecord record;
    proto::ChildTombstone& tombstone = *record.add_child_tombstones();
    tombstone.set_tablet_id(id);
    tombstone.set_creation_timestamp(get_timestamp(id));
    tombstones.MergeRecord(record);
  }
  proto::HostRecord full_record;
  tombstones.AddToRecord(full_record);
  EXPECT_EQ(full_record.child_tombstones_size(), ChildTombstones::kMaxTombstoneCount);
  ChildTombstones restored;
  restored.MergeRecord(full_record);
  for (uint64_t id = 1; id <= kCount; ++id) {
    EXPECT_TRUE(restored.MayContain(TabletId(id), get_timestamp(id))) << id;
  }
  EXPECT_FALSE(restored.MayContain(TabletId(kCount + 1), get_timestamp(kCount - 10)));
}

}  // namespace
}  // namespace nyala::replication
