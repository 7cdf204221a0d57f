// The layout that a merge chooses from the lookups of its inputs.
#include "storage/segment/segment_layout.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "absl/strings/str_cat.h"
#include "storage/tablet_contents.h"
#include "unit/storage/test_server.h"

namespace nyala::storage {
namespace {

constexpr int64_t kRowCount = 8192;

class SegmentLayoutTest : public testing::Test {
 protected:
  static SegmentOptions MakeOptions() {
    return {.min_compact_segment_bytes = 64 * kKiB, .min_row_group_segment_bytes = 16 * kKiB};
  }

  // Returns the live segments afterwards.
  std::vector<SegmentRef> FlushRows(int64_t row_count) {
    const Timestamp timestamp = server_.IssueTimestamp();
    SeededRandom random(1);
    for (int64_t id = 0; id < row_count; ++id) {
      ModelRow row;
      AppendFixed(row[1].emplace(), id);
      row[2] = absl::StrCat(random.GenerateUint64());
      tablet_.WriteRow(timestamp, row);
    }
    server_.CheckpointAll();
    return GetLiveSegments();
  }
  std::vector<SegmentRef> GetLiveSegments() const {
    return tablet_.store->CaptureContents()->segments->live;
  }

  TestServer server_{{.segment = MakeOptions()}};
  TestTablet& tablet_ = server_.AddTablet(
      schema::Schema::Create(
          {{"id", {schema::TypeKind::kInt64}}, {"digits", {schema::TypeKind::kString}}}, {"id"})
          .value());
};

TEST_F(SegmentLayoutTest, MergeOfAnIdleTabletHalvesDecimalStrings) {
  const uint64_t flushed_bytes = FlushRows(kRowCount).at(0)->GetSize();
  FlushRows(kRowCount / 4);
  server_.world().RunFor(2min);
  ASSERT_EQ(GetLiveSegments().size(), 1);
  EXPECT_LT(GetLiveSegments()[0]->GetSize(), flushed_bytes * 6 / 10);
}

TEST_F(SegmentLayoutTest, RowGroupsNeedLookupsAndSpace) {
  const std::vector<SegmentRef> live = FlushRows(kRowCount);
  const auto choose_goal = [&](bool is_idle, uint64_t available_bytes) {
    return ChooseMergeLayout(live, is_idle, available_bytes, MakeOptions()).goal;
  };
  const auto count_lookups = [&](int64_t lookup_count) {
    for (; lookup_count > 0; --lookup_count) live[0]->cold_lookups.CountLookup(false);
  };
  EXPECT_EQ(choose_goal(false, kGiB), LayoutGoal::kFastWrite);
  EXPECT_EQ(choose_goal(true, kGiB), LayoutGoal::kFewBytes);

  count_lookups(kRowCount / 256);
  EXPECT_EQ(choose_goal(true, kGiB), LayoutGoal::kFastLookups);
  EXPECT_EQ(choose_goal(true, 5 * live[0]->GetSize()), LayoutGoal::kFewBytes);
  EXPECT_TRUE(FindSegmentsForRowGroups(live, kGiB, MakeOptions()).empty());

  count_lookups(3 * kRowCount / 256);
  EXPECT_EQ(FindSegmentsForRowGroups(live, kGiB, MakeOptions()).size(), 1);
  EXPECT_TRUE(FindSegmentsForRowGroups(live, 5 * live[0]->GetSize(), MakeOptions()).empty());
}

}  // namespace
}  // namespace nyala::storage
