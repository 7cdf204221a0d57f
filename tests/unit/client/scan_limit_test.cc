// Which rows a limit keeps, and the limits of a scan itself.
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

class ScanLimitTest : public SimulatedClusterFixture {
 protected:
  static constexpr int64_t kRowCount = 2000;

  // Reads from random replicas, so that the pages arrive in varying order.
  void ExpectRepeatableRows(TestClient& reader, ScanOptions options, size_t expected_row_count) {
    options.replicas = ScanReplicas::kAny;
    options.timestamp = client().Write(Operation::kUpsert, {{0, 0}}).timestamp;
    const Pairs expected = client().ScanSorted(options).value();
    ASSERT_EQ(expected.size(), expected_row_count);
    for (int count = 0; count < 10; ++count) ASSERT_EQ(*reader.ScanSorted(options), expected);
  }
};

TEST_F(ScanLimitTest, RowsRepeat) {
  CreateTable(DefineHashTable(), MakePairs(0, kRowCount));
  for (const uint64_t limit : {5, 700}) ExpectRepeatableRows(client(), {.limit = limit}, limit);
}

TEST_F(ScanLimitTest, GroupsRepeatAlsoIfTheyExceedTheMergeBudget) {
  CreateTable(DefineHashTable(), MakePairs(0, kRowCount));
  TestClient& reader = OpenOtherClient({.query_merge_bytes = 16 * kKiB});
  const query::Query query{.group_by = {{"id", query::MakeColumn("id")}},
                           .aggregates = {{"count", query::AggregateFunction::kCount}}};
  ExpectRepeatableRows(reader, {.limit = 5, .query = query}, 5);
  EXPECT_GT(reader.GetCounter("query_hash_range_splits_total"), 0);
}

TEST_F(ScanLimitTest, PrimaryKeyBreaksTiesOfTopRows) {
  CreateTable(DefineHashTable(), MakePairs(0, kRowCount));
  const query::Query query{.order_by = {{query::MakeColumn("amount")}}, .rows_per_group = 5};
  EXPECT_EQ(*client().ScanSorted({.query = query}), MakePairs(0, 5));
}

TEST_F(ScanLimitTest, ProjectionCannotMultiplyAColumn) {
  CreateTable(DefineHashTable());
  EXPECT_THAT(client().OpenScan({.columns = std::vector<std::string>(4, "amount")}), IsOk());
  EXPECT_THAT(client().OpenScan({.columns = std::vector<std::string>(5, "amount")}),
              HasError(absl::StatusCode::kInvalidArgument, "'amount' more than 4 times"));
}

TEST_F(ScanLimitTest, ScanOfChangesRefusesALimit) {
  CreateTable(DefineHashTable());
  const Timestamp start = client().Write(Operation::kUpsert, {{0, 0}}).timestamp;
  EXPECT_THAT(client().OpenScan({.limit = 5, .change_start_timestamp = start}),
              HasError(absl::StatusCode::kInvalidArgument, "a limit"));
}

}  // namespace
}  // namespace nyala::client
