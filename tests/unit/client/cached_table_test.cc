// The location cache by itself.
#include "client/routing/cached_table.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "client/read/scan_tablets.h"
#include "simulation/runtime/simulated_world.h"
#include "unit/client/test_rows.h"

namespace nyala::client {
namespace {

class CachedTableTest : public testing::Test {
 protected:
  struct TestRange {
    uint64_t first_tablet_id = 0;  // Each bucket has the next ID.
    schema::KeyRange range;
  };

  static proto::GetLocationsResponse MakePage(const std::vector<TestRange>& ranges,
                                              uint32_t bucket_count = 1) {
    proto::GetLocationsResponse page;
    for (const TestRange& range : ranges) {
      proto::KeyRange& listed = *page.add_ranges();
      listed.set_lower(range.range.lower);
      listed.set_upper(range.range.upper);
      listed.set_bucket_count(bucket_count);
    }
    rpc::IndexedLocation previous;
    for (uint32_t bucket = 0; bucket < bucket_count; ++bucket) {
      for (uint32_t index = 0; index < ranges.size(); ++index) {
        const rpc::IndexedLocation location{ranges[index].first_tablet_id + bucket, index, bucket};
        rpc::AppendLocation(previous, location, *page.mutable_encoded_tablets());
        previous = location;
      }
    }
    return page;
  }

  static std::string MakeKey(char bucket, const std::string& range_key) {
    return std::string(3, '\0') + bucket + range_key;
  }

  static proto::LocationHint MakeHint(uint64_t version, uint64_t server_id) {
    proto::LocationHint hint;
    hint.set_term(version);
    hint.set_configuration_index(version);
    hint.set_leader_id(server_id);
    proto::ServerAddress& voter = *hint.add_voters();
    voter.set_server_id(server_id);
    voter.set_address("tserver:7051");
    return hint;
  }

  static std::vector<TabletHandle> ListHandles(const RangeLocations& range) {
    std::vector<TabletHandle> handles;
    for (uint32_t bucket = 0; bucket < range.bucket_count(); ++bucket) {
      EXPECT_TRUE(range.AppendPartitionTablets(bucket, handles));
    }
    return handles;
  }

  LookupCoverage MergePage(const proto::GetLocationsResponse& page,
                           const schema::KeyRange& range_keys = {}) {
    return table.MergeLocations("", range_keys, page).value();
  }

  uint64_t FindTabletId(std::string_view partition_key) const {
    const TabletRef* tablet = table.FindTablet(partition_key, "key");
    return tablet != nullptr ? (*tablet)->id.value() : 0;
  }

  simulation::SimulatedWorld world{/*seed=*/1};
  CoreContext context{world.AddNode("client").runtime(), {}};
  MasterClient masters{context};
  ServerDirectory servers{context};
  CachedTable table{context, masters, servers, std::make_shared<TableDescription>()};
};

// Keys around the length of the cached prefixes, which differ late or only in their length.
rc::Gen<std::string> GenerateKey() {
  return rc::gen::apply(
      [](size_t zero_count, const std::string& suffix) {
        return std::string(zero_count, 0) + suffix;
      },
      rc::gen::element<size_t>(1, 13, 14, 15, 16),
      rc::gen::resize(4, rc::gen::container<std::string>(rc::gen::element('\0', '\1', '\xff'))));
}

RC_GTEST_FIXTURE_PROP(CachedTableTest, FindsTheSameTabletAsALinearSearch, ()) {
  const auto bound_list = *rc::gen::container<std::vector<std::string>>(GenerateKey());
  std::set<std::string> bounds(bound_list.begin(), bound_list.end());
  bounds.emplace();
  std::vector<TestRange> ranges;
  for (auto bound = bounds.begin(); bound != bounds.end(); ++bound) {
    if (*rc::gen::arbitrary<bool>()) continue;
    const auto next = std::next(bound);
    ranges.push_back({ranges.size() + 1, {*bound, next == bounds.end() ? "" : *next}});
  }
  MergePage(MakePage(ranges));
  for (const std::string& key : *rc::gen::container<std::vector<std::string>>(GenerateKey())) {
    uint64_t expected_id = 0;
    for (const TestRange& range : ranges) {
      if (range.range.Contains(key)) expected_id = range.first_tablet_id;
    }
    RC_ASSERT(FindTabletId(MakeKey(0, key)) == expected_id);
  }
}

TEST_F(CachedTableTest, StaleMasterRevivesNoTabletAndProvesNoAbsence) {
  proto::GetLocationsResponse old_page = MakePage({{10, {"a", "b"}}});
  old_page.set_table_version(1);
  old_page.set_is_confirmed(true);
  MergePage(old_page);
  const TabletRef dropped = *table.FindTablet(MakeKey(0, "a"), "key");

  proto::GetLocationsResponse new_page = MakePage({{11, {"b", "c"}}});
  new_page.set_table_version(2);
  EXPECT_FALSE(table.IsAbsent(MakeKey(0, "a"), MergePage(new_page)));
  EXPECT_TRUE(dropped->is_dropped);

  EXPECT_FALSE(table.IsAbsent(MakeKey(0, "x"), MergePage(old_page)));
  EXPECT_EQ(FindTabletId(MakeKey(0, "a")), 0);
  EXPECT_EQ(FindTabletId(MakeKey(0, "b")), 11);
}

TEST_F(CachedTableTest, LookupOfSomeRangesReplacesOnlyWhatItCoversOrOverlaps) {
  MergePage(MakePage({{10, {"a", "b"}}, {20, {"b", "c"}}, {30, {"c", "e"}}, {40, {"e", "f"}}}, 2));
  proto::GetLocationsResponse new_page = MakePage({{50, {"bb", "d"}}}, 2);
  new_page.set_table_version(1);
  new_page.set_is_confirmed(true);
  const TabletRef overlapped = *table.FindTablet(MakeKey(1, "b"), "key");
  const LookupCoverage coverage = MergePage(new_page, {"c", "e"});
  EXPECT_TRUE(overlapped->is_dropped);
  for (const char bucket : {'\0', '\1'}) {
    EXPECT_EQ(FindTabletId(MakeKey(bucket, "a")), 10 + bucket);
    EXPECT_EQ(FindTabletId(MakeKey(bucket, "b")), 0);
    EXPECT_EQ(FindTabletId(MakeKey(bucket, "c")), 50 + bucket);
    EXPECT_EQ(FindTabletId(MakeKey(bucket, "e")), 40 + bucket);
    EXPECT_TRUE(table.IsAbsent(MakeKey(bucket, "d"), coverage));
    EXPECT_FALSE(table.IsAbsent(MakeKey(bucket, "b"), coverage));
    EXPECT_FALSE(table.IsAbsent(MakeKey(bucket, "g"), coverage));
  }
}

TEST_F(CachedTableTest, LateHintChangesNeitherLeaderNorVoters) {
  Tablet tablet;
  tablet.ApplyHint(MakeHint(5, 1), servers);
  tablet.ApplyHint(MakeHint(4, 2), servers);
  EXPECT_EQ(tablet.leader->id, ServerId(1));
  EXPECT_THAT(tablet.voters, testing::ElementsAre(tablet.leader));
}

TEST_F(CachedTableTest, PackingKeepsHintsAndSparesTabletsThatAreInUseSealedOrTooLarge) {
  MergePage(MakePage({{10, {}}}, 4));
  RangeLocations& range = **table.FindRange("");
  const std::vector<TabletHandle> handles = ListHandles(range);
  range.GetTablet(handles[0])->ApplyHint(MakeHint(5, 1), servers);
  const std::weak_ptr<Tablet> idle = range.GetTablet(handles[0]);
  range.GetTablet(handles[1])->ApplyHint(MakeHint(UINT64_MAX, 2), servers);
  const TabletRef in_use = range.GetTablet(handles[2]);
  table.MarkDropped(*range.GetTablet(handles[3]));

  range.PackIdleTablets();
  EXPECT_TRUE(idle.expired());
  MergePage(MakePage({{10, {}}}, 4));
  EXPECT_EQ(range.GetTablet(handles[0])->term, 5);
  EXPECT_EQ(range.GetTablet(handles[0])->leader, servers.FindServer(ServerId(1)));
  EXPECT_THAT(range.GetTablet(handles[0])->voters,
              testing::ElementsAre(servers.FindServer(ServerId(1))));
  EXPECT_EQ(range.GetTablet(handles[1])->term, UINT64_MAX);
  EXPECT_EQ(range.GetTablet(handles[2]), in_use);
  EXPECT_FALSE(range.IsPartitionUsable(3));
}

TEST_F(CachedTableTest, PlannedScanNeverGetsTheTabletsOfARecreatedRange) {
  MergePage(MakePage({{10, {}}}, 2));
  ScanTablets tablets(/*window_size=*/8);
  tablets.AddTablet(*table.FindRange(""), ListHandles(**table.FindRange(""))[1]);
  const TabletRef old_tablet = *table.FindTablet(MakeKey(0, ""), "key");

  MergePage(MakePage({{20, {}}}, 2));
  EXPECT_TRUE(old_tablet->is_dropped);
  EXPECT_TRUE(tablets.GetTablet(0)->is_dropped);
  EXPECT_EQ(FindTabletId(MakeKey(1, "")), 21);
}

TEST_F(CachedTableTest, MalformedPageChangesNothing) {
  MergePage(MakePage({{10, {}}}));
  proto::GetLocationsResponse page = MakePage({{20, {}}}, 2);
  page.mutable_ranges(0)->set_bucket_count(1);
  EXPECT_FALSE(table.MergeLocations("", {}, page).ok());
  EXPECT_FALSE(table.MergeLocations("", {}, MakePage({{20, {"a", "c"}}, {21, {"b", "d"}}})).ok());
  EXPECT_EQ(FindTabletId(MakeKey(0, "a")), 10);
}

}  // namespace
}  // namespace nyala::client
