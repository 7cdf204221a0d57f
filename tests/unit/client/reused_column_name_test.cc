// Scans and writes of a column whose name has passed to it from another one.
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using ReusedColumnNameTest = SimulatedClusterFixture;

TEST_F(ReusedColumnNameTest, NewScanWithoutTabletsCanBeRepeated) {
  CreateTable(DefineRangeTable());
  ASSERT_THAT(client().AlterTable(
                  {.columns = {.drop_columns = {"amount"}, .add_columns = {MakeColumn("amount")}}}),
              IsOk());
  TestClient& reader = OpenOtherClient();
  ScanOptions options{.filters = {{"id", PredicateKind::kEqual, {500}}}};
  options.timestamp = reader.OpenScan(options).value()->GetTimestamp();
  EXPECT_THAT(reader.ScanSorted(options), IsOk());
}

TEST_F(ReusedColumnNameTest, DescriptionFromBeforeAWriteDoesNotRefuseIt) {
  CreateTable(DefineRangeTable());
  TestClient& writer = OpenOtherClient();
  ASSERT_THAT(client().AlterTable({.columns = {.drop_columns = {"amount"}}}), IsOk());

  // The description without the column arrives only after the write has begun.
  simulation::SimulatedNode& leader = GetNode(client().CheckCluster().status.leader_master);
  leader.Pause();
  writer.core().RefreshTable(writer.table(), 60s, [](const auto& /*description*/) {});
  world().RunFor(20ms);
  GetNode(writer.name()).Pause();
  leader.Resume();
  world().RunFor(20ms);
  ASSERT_THAT(client().AlterTable({.columns = {.add_columns = {MakeColumn("amount")}},
                                   .add_ranges = {MakeRange(200, 300)}}),
              IsOk());
  const Pairs pairs = {{1, 5}, {250, 6}};  // The second row needs a lookup.
  const Pending<WriteResult> write = writer.StartWrite(Operation::kInsert, MakeRows(pairs));
  GetNode(writer.name()).Resume();
  EXPECT_THAT(write.Await(world()), IsOk());
  EXPECT_EQ(client().ScanSorted().value(), pairs);
}

TEST_F(ReusedColumnNameTest, TabletConfirmsARefusalWithoutMasters) {
  CreateTable(DefineHashTable());
  TestClient& writer = OpenOtherClient();
  ASSERT_THAT(client().AlterTable({.columns = {.drop_columns = {"amount"}}}), IsOk());
  CrashMasters();
  EXPECT_THAT(writer.Write(Operation::kUpsert, MakePairs(0, 50), 5s),
              HasError(absl::StatusCode::kInvalidArgument, "there is no column 'amount'"));
}

}  // namespace
}  // namespace nyala::client
