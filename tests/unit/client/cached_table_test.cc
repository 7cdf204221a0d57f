// The location cache by itself.
#include "client/routing/cached_table.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <rapidcheck/gtest.h>

#include <map>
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
      EXPECT_TRUE(range.AppendPartitionTablets(bucket, {}, handles));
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

// The tablets of one partition by their lower bounds.
using Cover = std::map<std::string, uint64_t>;

class SplitCacheTest : public CachedTableTest {
 protected:
  void MergeCover(const Cover& cover, uint64_t root_id = 1) {
    proto::GetLocationsResponse page = MakePage({{root_id}});
    if (cover.size() > 1) page.clear_encoded_tablets();
    rpc::IndexedLocation previous;
    for (auto tablet = cover.begin(); cover.size() > 1 && tablet != cover.end(); ++tablet) {
      proto::TabletLineage& lineage = *page.add_lineages();
      lineage.set_tablet_id(tablet->second);
      lineage.set_root_tablet_id(root_id);
      lineage.set_key_start(tablet->first);
      if (std::next(tablet) != cover.end()) lineage.set_key_end(std::next(tablet)->first);
      const rpc::IndexedLocation location{tablet->second};
      rpc::AppendLocation(std::exchange(previous, location), location,
                          *page.mutable_encoded_tablets());
    }
    MergePage(page);
  }

  TabletRef FindTablet(std::string_view primary_key) {
    return *table.FindTablet(MakeKey(0, ""), primary_key);
  }

  static proto::TabletError MakeSplit(const std::string& key, uint64_t left_id) {
    proto::TabletError error;
    error.mutable_split()->set_split_key(key);
    error.mutable_split()->set_left_tablet_id(left_id);
    error.mutable_split()->set_right_tablet_id(left_id + 1);
    return error;
  }
};

RC_GTEST_FIXTURE_PROP(SplitCacheTest, KeepsTheNewestTabletOfPagesAndErrorsInAnyOrder, ()) {
  std::vector<Cover> covers = {{{"", 1}}};
  std::map<uint64_t, proto::TabletError> splits;
  for (const std::string& key : *rc::gen::container<std::vector<std::string>>(12, GenerateKey())) {
    Cover cover = covers.back();
    if (cover.contains(key)) continue;
    const uint64_t left_id = 2 * covers.size();
    splits[std::exchange(std::prev(cover.upper_bound(key))->second, left_id)] =
        MakeSplit(key, left_id);
    cover[key] = left_id + 1;
    covers.push_back(std::move(cover));
  }
  Cover expected_ids = covers.back();
  for (auto& [key, id] : expected_ids) id = 1;
  MergeCover(covers.front());
  for (int step = 0; step < 20; ++step) {
    const TabletRef tablet = FindTablet((*rc::gen::elementOf(expected_ids)).first);
    const auto split = splits.find(tablet->id.value());
    if (split != splits.end() && *rc::gen::inRange(0, 4) != 1) {
      RC_ASSERT(table.ApplySplit(*tablet, split->second));
      const proto::TabletSplit& children = split->second.split();
      for (auto& [key, id] : expected_ids) {
        if (id == split->first)
          id = children.left_tablet_id() + (key >= children.split_key() ? 1 : 0);
      }
    } else {
      const Cover cover = *rc::gen::elementOf(covers);
      MergeCover(cover);
      for (auto& [key, id] : expected_ids) {
        id = std::max(id, std::prev(cover.upper_bound(key))->second);
      }
    }
    for (const auto& [key, id] : expected_ids) {
      RC_ASSERT(FindTablet(key)->id.value() == id);
      RC_ASSERT(FindTablet(key)->bounds.primary_keys.Contains(key));
    }
    RC_ASSERT(!tablet->is_dropped);
    RC_ASSERT(tablet->is_split == (FindTablet(tablet->bounds.primary_keys.lower) != tablet));
  }
}

TEST_F(SplitCacheTest, AnotherRootOrAnotherSplitKeyDropsTheDescendants) {
  MergeCover({{"", 2}, {"m", 3}});
  const TabletRef first_child = FindTablet("z");
  MergeCover({{"", 4}, {"t", 5}});
  EXPECT_TRUE(first_child->is_dropped);
  const TabletRef second_child = FindTablet("p");
  EXPECT_EQ(second_child->id.value(), 4);
  MergeCover({{"", 6}}, /*root_id=*/6);
  EXPECT_TRUE(second_child->is_dropped);
  EXPECT_EQ(FindTablet("z")->id.value(), 6);
}

TEST_F(SplitCacheTest, RefusesASplitOutsideTheParent) {
  MergeCover({{"", 2}, {"m", 3}});
  for (const char* key : {"", "m", "z"}) {
    EXPECT_FALSE(table.ApplySplit(*FindTablet("a"), MakeSplit(key, 4)));
  }
  EXPECT_FALSE(table.ApplySplit(*FindTablet("a"), MakeSplit("b", 2)));
  EXPECT_EQ(FindTablet("a")->id.value(), 2);
}

}  // namespace
}  // namespace nyala::client
