#include "master/locations.h"

#include <gtest/gtest.h>

#include "rpc/location_page.h"
#include "schema/partition_schema.h"
#include "unit/master/model/cluster_model.h"

namespace nyala::master {
namespace {

// The parameter is the bucket count of each range.
using LocationsTest = testing::TestWithParam<std::array<uint32_t, 3>>;
INSTANTIATE_TEST_SUITE_P(BucketCounts, LocationsTest,
                         testing::Values(std::array{3U, 3U, 3U}, std::array{4U, 1U, 2U}));

TEST_P(LocationsTest, PagesAgreeWithThePartitionSchemaForAnyInterval) {
  ClusterModel model;
  model.AddServers(3);
  proto::CreateTableRequest create = MakeCreateRequest("events", 3, 4);
  create.mutable_ranges(0)->clear_lower();
  create.mutable_ranges(3)->clear_upper();
  create.mutable_ranges()->DeleteSubrange(1, 1);
  for (int index = 0; index < 3; ++index)
    create.mutable_ranges(index)->set_bucket_count(GetParam()[index]);
  const TableId table_id = *model.BeginOperation(create);
  model.FinishOperation(table_id);

  std::vector<schema::KeyRange> partitions;
  std::vector<std::string> keys = {"", std::string(2, '\0'), "\xff"};
  for (const proto::KeyRange& range : create.ranges()) {
    for (schema::KeyRange& part : schema::PartitionSchema::ListPartitions(
             {range.lower(), range.upper()}, range.bucket_count())) {
      keys.insert(keys.end(), {part.lower, part.lower + "x", part.upper});
      partitions.push_back(std::move(part));
    }
  }
  std::ranges::sort(partitions, {}, &schema::KeyRange::lower);

  for (const std::string& start : keys) {
    for (const std::string& end : keys) {
      std::vector<schema::KeyRange> expected;
      std::ranges::copy_if(partitions, std::back_inserter(expected), [&](const auto& partition) {
        return (partition.upper.empty() || start < partition.upper) &&
               (end.empty() || partition.lower < end);
      });
      proto::GetLocationsRequest request;
      request.set_partition_start(start);
      request.set_partition_end(end);
      std::vector<schema::KeyRange> actual;
      for (bool has_more = true; has_more;) {
        const proto::GetLocationsResponse response =
            ListLocations(model.catalog, model.view, model.catalog.GetTable(table_id), request, 2,
                          /*is_confirmed=*/true);
        const auto locations = rpc::DecodeLocations(response);
        for (const rpc::IndexedLocation& indexed : locations.value()) {
          const proto::TabletLocation location = rpc::ExpandLocation(response, indexed);
          actual.push_back({location.partition_start(), location.partition_end()});
          request.set_partition_start(location.partition_end());
          EXPECT_EQ(location.leader_id(), location.voter_ids(0));
          EXPECT_EQ(response.servers_size(), 3);
        }
        has_more = response.has_more();
      }
      EXPECT_EQ(actual, expected);
    }
  }
}

}  // namespace
}  // namespace nyala::master
