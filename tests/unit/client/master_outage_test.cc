// Clients whose cached description is outdated, or unconfirmed, while the masters have no leader.
#include "schema/pending_timestamp.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using absl::StatusCode;
using simulation::CrashKind;

constexpr const char* kDescriptionPath = "/data/current/table-descriptions";

// The parameter says whether one master survives. The tablet servers then lose their descriptions,
// so that only it has one.
class MasterOutageTest : public SimulatedClusterFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    SimulatedClusterFixture::SetUp();
    CreateTable(DefineHashTable(), {{1, 1}, {2, 2}});
  }

  void RestartTabletServers(bool keeps_descriptions) {
    for (int index = 0; index < 5; ++index) {
      simulation::SimulatedNode& node = GetNode("tserver" + std::to_string(index));
      // The disk of a crashed node refuses every operation.
      if (!keeps_descriptions) {
        const absl::Status status = node.disk().Remove(kDescriptionPath);
        EXPECT_TRUE(status.ok() || absl::IsNotFound(status)) << status;
      }
      node.Crash(keeps_descriptions ? CrashKind::kPowerLoss : CrashKind::kKill);
      node.Start();
      world().RunFor(3s);
    }
  }

  void StartOutage() {
    world().RunFor(1s);
    if (!GetParam()) return CrashMasters();
    RestartTabletServers(/*keeps_descriptions=*/false);
    GetNode("master0").Crash(CrashKind::kKill);
    GetNode("master1").Crash(CrashKind::kKill);
    world().RunFor(3s);
  }

  static absl::StatusOr<ScanTokens> CreateTokens(TestClient& reader, const ScanOptions& options) {
    return reader.Run<absl::StatusOr<ScanTokens>>(
        [&](auto on_done) { reader.core().CreateScanTokens(reader.table(), options, on_done); });
  }
};

INSTANTIATE_TEST_SUITE_P(Masters, MasterOutageTest, testing::Bool());

TEST_P(MasterOutageTest, IdleClientsLearnOfAlterations) {
  TestClient& writer = OpenOtherClient();
  TestClient& reader = OpenOtherClient();
  TestClient& scanner = OpenOtherClient();
  ASSERT_THAT(client().AlterTable({.columns = {.add_columns = {MakeColumn("extra")}}}), IsOk());
  ASSERT_THAT(client().AlterTable({.history_retention = 1h}), IsOk());
  StartOutage();
  EXPECT_THAT(writer.Write(Operation::kUpsert, {{3, 3}}, 3s), IsOk());
  EXPECT_EQ(reader.GetRows({3}, 3s).value().rows[0], (Row{int64_t{3}, int64_t{3}, Value{}}));
  EXPECT_EQ(scanner.ScanSorted({.timeout = 3s}).value(), (Pairs{{1, 1}, {2, 2}, {3, 3}}));
}

TEST_F(MasterOutageTest, IdleClientLearnsOfAnAlterationFromRestartedServers) {
  TestClient& writer = OpenOtherClient();
  ASSERT_THAT(client().AlterTable({.columns = {.add_columns = {MakeColumn("extra")}}}), IsOk());
  RestartTabletServers(/*keeps_descriptions=*/true);
  CrashMasters();
  EXPECT_THAT(writer.Write(Operation::kUpsert, {{3, 3}}, 3s), IsOk());
}

TEST_F(MasterOutageTest, ServersStartWithDamagedDescriptionsAndDoNotServeThem) {
  TestClient& writer = OpenOtherClient();
  ASSERT_THAT(client().AlterTable({.columns = {.add_columns = {MakeColumn("extra")}}}), IsOk());
  world().RunFor(1s);
  for (int index = 0; index < 5; ++index) {
    FileSystem& disk = GetNode("tserver" + std::to_string(index)).disk();
    const std::unique_ptr<File> file =
        disk.OpenFile(kDescriptionPath, OpenMode::kReadWrite).value();
    std::string bytes(file->GetSize().value(), '\0');
    ASSERT_THAT(file->Read(0, bytes), IsOk());
    const std::string_view damage = "other";
    ASSERT_THAT(file->Write(bytes.find("extra"), {&damage, 1}), IsOk());
    ASSERT_THAT(file->Sync(), IsOk());
  }
  RestartTabletServers(/*keeps_descriptions=*/true);
  CrashMasters();
  EXPECT_THAT(writer.Write(Operation::kUpsert, {{3, 3}}, 3s),
              HasError(StatusCode::kUnavailable, ""));
  EXPECT_EQ(client().GetAmount(1), 1);
}

TEST_F(MasterOutageTest, IdleClientScansAReusedColumnNameAtATimestamp) {
  TestClient& reader = OpenOtherClient();
  const schema::SchemaAlteration columns{.drop_columns = {"amount"},
                                         .add_columns = {MakeColumn("amount")}};
  ASSERT_THAT(client().AlterTable({.columns = columns}), IsOk());
  CrashMasters();
  const WriteResult write = reader.Write(Operation::kUpsert, {{1, 5}, {2, 6}}, 3s);
  const auto rows = reader.ScanSorted({.timestamp = write.timestamp, .timeout = 3s});
  ASSERT_THAT(rows, IsOk());
  EXPECT_EQ(*rows, (Pairs{{1, 5}, {2, 6}}));
}

TEST_F(MasterOutageTest, NewLeaderSendsTheDescriptionOfAReusedColumnName) {
  TestClient& reader = OpenOtherClient();
  const schema::SchemaAlteration columns{.drop_columns = {"amount"},
                                         .add_columns = {MakeColumn("amount")}};
  ASSERT_THAT(client().AlterTable({.columns = columns}), IsOk());
  world().RunFor(1s);
  RestartTabletServers(/*keeps_descriptions=*/false);  // As if the leader had sent none.
  GetNode(client().CheckCluster().status.leader_master).Crash(CrashKind::kKill);
  world().RunFor(3s);
  CrashMasters();
  const WriteResult write = reader.Write(Operation::kUpsert, {{1, 5}, {2, 6}}, 3s);
  const auto rows = reader.ScanSorted({.timestamp = write.timestamp, .timeout = 3s});
  ASSERT_THAT(rows, IsOk());
  EXPECT_EQ(*rows, (Pairs{{1, 5}, {2, 6}}));
}

// A server may miss the drop of the column, and a purge does not rewrite the file.
TEST_F(MasterOutageTest, DescriptionsOnDiskHaveNoDefault) {
  TestClient& writer = OpenOtherClient();
  Column column = MakeColumn("note");
  column.type.kind = TypeKind::kString;
  column.default_bytes = "secret";
  ASSERT_THAT(client().AlterTable({.columns = {.add_columns = {column}}}), IsOk());
  RestartTabletServers(/*keeps_descriptions=*/true);
  for (int index = 0; index < 5; ++index) {
    FileSystem& disk = GetNode("tserver" + std::to_string(index)).disk();
    const std::unique_ptr<File> file = disk.OpenFile(kDescriptionPath, OpenMode::kReadOnly).value();
    std::string bytes(file->GetSize().value(), '\0');
    ASSERT_THAT(file->Read(0, bytes), IsOk());
    EXPECT_EQ(bytes.find("secret"), std::string::npos);
  }
  CrashMasters();
  EXPECT_EQ(writer.GetRows({1}, 3s).value().rows[0]->back(), Value(std::string("secret")));
}

TEST_F(MasterOutageTest, LargeSchemasOfOtherTablesEvictNoDescription) {
  TestClient& writer = OpenOtherClient();
  ASSERT_THAT(client().AlterTable({.columns = {.add_columns = {MakeColumn("extra")}}}), IsOk());
  schema::SchemaAlteration columns;
  for (int index = 0; index < 60; ++index) {
    columns.add_columns.push_back(MakeColumn("document_" + std::to_string(index)));
    columns.add_columns.back().type.kind = TypeKind::kString;
    columns.add_columns.back().default_bytes = std::string(64 * kKiB, 'x');
  }
  for (int index = 0; index < 5; ++index) {
    TableDefinition definition = DefineHashTable(3);
    definition.name = "other_" + std::to_string(index);
    ASSERT_THAT(client().CreateTable(definition), IsOk());
    ASSERT_THAT(client().AlterTable({.columns = columns}), IsOk());
  }
  world().RunFor(1s);
  CrashMasters();
  EXPECT_THAT(writer.Write(Operation::kUpsert, {{3, 3}}, 3s), IsOk());
}

TEST_P(MasterOutageTest, HandleWhoseNameAnotherTableHasTakenWritesNothing) {
  TestClient& stale = OpenOtherClient();
  ASSERT_THAT(client().AlterTable({.new_name = "old_events"}), IsOk());
  ASSERT_THAT(AddClient().CreateTable(DefineHashTable()), IsOk());
  ASSERT_THAT(client().AlterTable({.columns = {.add_columns = {MakeColumn("extra")}}}), IsOk());
  StartOutage();
  EXPECT_THAT(stale.Write(Operation::kUpsert, {{1, 9}}, 3s),
              HasError(StatusCode::kFailedPrecondition, "another table has taken the name"));
  EXPECT_EQ(client().GetAmount(1), 1);
}

TEST_P(MasterOutageTest, ScansWithoutPagesTakeTheSchemaFromATablet) {
  TestClient& token_reader = OpenOtherClient();
  TestClient& empty_reader = OpenOtherClient();
  ASSERT_THAT(client().AlterTable({.columns = {.add_columns = {MakeColumn("extra")}}}), IsOk());
  StartOutage();
  const absl::StatusOr<ScanTokens> tokens = CreateTokens(token_reader, {.timeout = 10s});
  ASSERT_THAT(tokens, IsOk());
  EXPECT_EQ(tokens->tokens.size(), 12);
  EXPECT_EQ(tokens->columns.size(), 3);
  const Filter no_key{"id", PredicateKind::kIn, {}};
  const auto scan = empty_reader.OpenScan({.filters = {no_key}, .timeout = 10s});
  ASSERT_THAT(scan, IsOk());
  EXPECT_EQ((*scan)->GetColumns().size(), 3);
  EXPECT_THAT(client().OpenScan({.limit = 0, .timeout = 10s}), IsOk());
}

// The reader's description lacks the timestamp at which the name has passed.
TEST_F(MasterOutageTest, ScanAtATimestampLearnsOfAReusedColumnNameFromAFollowerMaster) {
  TestClient& reader = OpenOtherClient();
  const schema::SchemaAlteration columns{.drop_columns = {"amount"},
                                         .add_columns = {MakeColumn("amount")}};
  const std::vector<std::string> voters = LocateId(1).voter_addresses;
  for (const std::string& address : {voters[0], voters[1]}) GetNode(address).Pause();
  const Pending<absl::Status> alteration;
  client().core().AlterTable(client().table(), {.columns = columns}, 60s,
                             alteration.MakeCallback());
  world().RunFor(100ms);
  ASSERT_THAT(reader.OpenTable(), IsOk());
  for (const std::string& address : {voters[0], voters[1]}) GetNode(address).Resume();
  ASSERT_THAT(alteration.Await(world()), IsOk());
  world().RunFor(1s);
  RestartTabletServers(/*keeps_descriptions=*/false);
  GetNode("master0").Crash(CrashKind::kKill);
  GetNode("master1").Crash(CrashKind::kKill);
  GetNode("master2").Pause();
  const WriteResult write = reader.Write(Operation::kUpsert, {{1, 5}, {2, 6}}, 3s);
  ASSERT_THAT(write, IsOk());
  ASSERT_EQ(reader.table().GetDescription()->former_column_names.at(0).end_timestamp,
            schema::kPendingTimestamp);
  GetNode("master2").Resume();
  const auto rows = reader.ScanSorted({.timestamp = write.timestamp, .timeout = 3s});
  ASSERT_THAT(rows, IsOk());
  EXPECT_EQ(*rows, (Pairs{{1, 5}, {2, 6}}));
}

TEST_P(MasterOutageTest, ScanFollowsALookupThatFoundANewRange) {
  TableDefinition definition = DefineRangeTable();
  definition.name = "ranges";
  ASSERT_THAT(client().CreateTable(definition), IsOk());
  TestClient& writer = AddClient();
  ASSERT_THAT(writer.OpenTable("ranges"), IsOk());
  ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(200, 300)}}), IsOk());
  ASSERT_THAT(writer.Write(Operation::kInsert, {{250, 1}}), IsOk());
  StartOutage();
  const Filter covered{"id", PredicateKind::kEqual, {int64_t{250}}};
  EXPECT_EQ(writer.ScanSorted({.filters = {covered}, .timeout = 3s}).value(), (Pairs{{250, 1}}));
}

}  // namespace
}  // namespace nyala::client
