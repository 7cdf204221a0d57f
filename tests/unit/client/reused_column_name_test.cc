// Scans and writes of a column whose name has passed to it from another one.
#include "absl/strings/str_cat.h"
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

class ManyRenamesTest : public SimulatedClusterFixture {
 protected:
  // Renames 2,100 columns, after the name "amount" has passed to another column or not.
  Timestamp RenameManyColumns(bool reuses_name) {
    constexpr int kColumnCount = 700;
    const auto make_name = [](int step, int index) { return absl::StrCat("c", step, "_", index); };
    TableDefinition definition = DefineHashTable(1);
    for (int index = 0; index < kColumnCount; ++index) {
      definition.columns.push_back(MakeColumn(make_name(0, index)));
    }
    CreateTable(definition);
    const Timestamp timestamp = client().Write(Operation::kInsert, {{1, 1}}).timestamp;
    schema::SchemaAlteration reuse{.drop_columns = {"amount"}};
    reuse.add_columns = {MakeColumn("amount")};
    if (reuses_name) EXPECT_THAT(client().AlterTable({.columns = reuse}), IsOk());
    for (int step = 0; step < 3; ++step) {
      schema::SchemaAlteration columns;
      for (int index = 0; index < kColumnCount; ++index) {
        columns.rename_columns.emplace_back(make_name(step, index), make_name(step + 1, index));
      }
      EXPECT_THAT(client().AlterTable({.columns = columns}), IsOk());
    }
    return timestamp;
  }

  absl::Status ScanColumn(const std::string& name, Timestamp timestamp) {
    return client().ScanSorted({.columns = {{"id", name}}, .timestamp = timestamp}).status();
  }
};

TEST_F(ManyRenamesTest, SnapshotStaysReadable) {
  const Timestamp timestamp = RenameManyColumns(/*reuses_name=*/false);
  EXPECT_THAT(ScanColumn("amount", timestamp), IsOk());
}

TEST_F(ManyRenamesTest, ReusedNamesStayRefused) {
  const Timestamp timestamp = RenameManyColumns(/*reuses_name=*/true);
  const auto is_refused =
      HasError(absl::StatusCode::kFailedPrecondition, "passed to another column");
  EXPECT_THAT(ScanColumn("amount", timestamp), is_refused);
  // The catalog has forgotten this name.
  ASSERT_THAT(client().AlterTable({.columns = {.add_columns = {MakeColumn("c0_0")}}}), IsOk());
  EXPECT_THAT(ScanColumn("c0_0", timestamp), is_refused);
}

}  // namespace
}  // namespace nyala::client
