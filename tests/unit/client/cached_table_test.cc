// The location cache by itself.
#include "client/routing/cached_table.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "simulation/runtime/simulated_world.h"
#include "unit/client/test_rows.h"

namespace nyala::client {
namespace {

class CachedTableTest : public testing::Test {
 protected:
  static proto::TabletLocation& AddTablet(proto::GetLocationsResponse& page, uint64_t tablet_id,
                                          const std::string& start, const std::string& end) {
    proto::TabletLocation& location = *page.add_tablets();
    location.set_tablet_id(tablet_id);
    location.set_partition_start(start);
    location.set_partition_end(end);
    return location;
  }

  uint64_t FindTabletId(std::string_view partition_key) const {
    const TabletRef* tablet = table.FindTablet(partition_key);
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
  proto::GetLocationsResponse page;
  for (auto bound = bounds.begin(); bound != bounds.end(); ++bound) {
    if (*rc::gen::arbitrary<bool>()) continue;
    const auto next = std::next(bound);
    AddTablet(page, page.tablets_size() + 1, *bound, next == bounds.end() ? "" : *next);
  }
  table.MergeLocations("", {}, page);
  for (const std::string& key : *rc::gen::container<std::vector<std::string>>(GenerateKey())) {
    uint64_t expected_id = 0;
    for (const proto::TabletLocation& tablet : page.tablets()) {
      const schema::KeyRange partition{tablet.partition_start(), tablet.partition_end()};
      if (partition.Contains(key)) expected_id = tablet.tablet_id();
    }
    RC_ASSERT(FindTabletId(key) == expected_id);
  }
}

TEST_F(CachedTableTest, StaleMasterRevivesNoTabletAndProvesNoAbsence) {
  proto::GetLocationsResponse old_page;
  old_page.set_table_version(1);
  old_page.set_is_confirmed(true);
  AddTablet(old_page, 10, "a", "b");
  table.MergeLocations("", {}, old_page);
  const TabletRef dropped = *table.FindTablet("a");

  proto::GetLocationsResponse new_page;
  new_page.set_table_version(2);
  AddTablet(new_page, 11, "b", "c");
  EXPECT_FALSE(table.IsAbsent("a", table.MergeLocations("", {}, new_page)));
  EXPECT_TRUE(dropped->is_dropped);

  EXPECT_FALSE(table.IsAbsent("x", table.MergeLocations("", {}, old_page)));
  EXPECT_EQ(FindTabletId("a"), 0);
  EXPECT_EQ(FindTabletId("b"), 11);
}

TEST_F(CachedTableTest, LookupOfSomeRangesReplacesOnlyWhatItCoversOrOverlaps) {
  const auto make_key = [](char bucket, const char* range_key) {
    return std::string(3, '\0') + bucket + range_key;
  };
  proto::GetLocationsResponse old_page;
  proto::GetLocationsResponse new_page;
  new_page.set_table_version(1);
  new_page.set_is_confirmed(true);
  for (const char bucket : {'\0', '\1'}) {
    AddTablet(old_page, 10 + bucket, make_key(bucket, "a"), make_key(bucket, "b"));
    AddTablet(old_page, 20 + bucket, make_key(bucket, "b"), make_key(bucket, "c"));
    AddTablet(old_page, 30 + bucket, make_key(bucket, "c"), make_key(bucket, "e"));
    AddTablet(old_page, 40 + bucket, make_key(bucket, "e"), make_key(bucket, "f"));
    AddTablet(new_page, 50 + bucket, make_key(bucket, "bb"), make_key(bucket, "d"));
  }
  table.MergeLocations("", {}, old_page);
  const TabletRef overlapped = *table.FindTablet(make_key(1, "b"));
  const LookupCoverage coverage = table.MergeLocations("", {"c", "e"}, new_page);
  EXPECT_TRUE(overlapped->is_dropped);
  for (const char bucket : {'\0', '\1'}) {
    EXPECT_EQ(FindTabletId(make_key(bucket, "a")), 10 + bucket);
    EXPECT_EQ(FindTabletId(make_key(bucket, "b")), 0);
    EXPECT_EQ(FindTabletId(make_key(bucket, "c")), 50 + bucket);
    EXPECT_EQ(FindTabletId(make_key(bucket, "e")), 40 + bucket);
    EXPECT_TRUE(table.IsAbsent(make_key(bucket, "d"), coverage));
    EXPECT_FALSE(table.IsAbsent(make_key(bucket, "b"), coverage));
    EXPECT_FALSE(table.IsAbsent(make_key(bucket, "g"), coverage));
  }
}

TEST_F(CachedTableTest, LateHintChangesNeitherLeaderNorVoters) {
  const auto make_hint = [](uint64_t version, uint64_t server_id) {
    proto::LocationHint hint;
    hint.set_term(version);
    hint.set_configuration_index(version);
    hint.set_leader_id(server_id);
    proto::ServerAddress& voter = *hint.add_voters();
    voter.set_server_id(server_id);
    voter.set_address("tserver:7051");
    return hint;
  };
  Tablet tablet;
  tablet.ApplyHint(make_hint(5, 1), servers);
  tablet.ApplyHint(make_hint(4, 2), servers);
  EXPECT_EQ(tablet.leader->id, ServerId(1));
  EXPECT_THAT(tablet.voters, testing::ElementsAre(tablet.leader));
}

}  // namespace
}  // namespace nyala::client
