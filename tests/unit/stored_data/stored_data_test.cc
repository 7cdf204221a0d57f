// This build opens the data directories of every release, and finds every row in them.
//
// The directories in releases/ never change, so neither may the rows that this file expects.
// docs/formats.md says how to add a release.
#include <cstdlib>
#include <fstream>
#include <map>

#include "absl/strings/str_cat.h"
#include "base/coding.h"
#include "gtest/gtest-spi.h"
#include "proto/master.pb.h"
#include "proto/tserver_write.pb.h"
#include "tserver/state_file.h"
#include "unit/schema/row_builder.h"
#include "unit/stored_data/stored_cluster.h"

namespace nyala::client {
namespace {

namespace fs = std::filesystem;

using RowsById = std::map<int64_t, Row>;

constexpr int64_t kRowCount = 240;
constexpr int64_t kDefaultPriority = 5;
constexpr const char* kTimestampFileName = "timestamps.txt";

// What the servers chose while the cluster was filled.
struct Timestamps {
  Timestamp first_generation = 0;    // Covers the first version of every row.
  Timestamp checkpointed_write = 0;  // Its retry record is in a checkpoint.
  Timestamp logged_write = 0;        // Its retry record is only in the log.
};

// One column of each type. "obsolete" is dropped later, "label" is renamed, and "priority" added.
TableDefinition DefineShipments() {
  using enum TypeKind;
  return {.name = "draft",
          .columns = {MakeColumn("id"),
                      MakeColumn("region", kString),
                      MakeColumn("flag", kBool),
                      MakeColumn("tiny", kInt8),
                      MakeColumn("small", kInt16),
                      MakeColumn("medium", kInt32),
                      MakeColumn("single", kFloat32),
                      MakeColumn("wide", kFloat64),
                      MakeColumn("label", kString),
                      MakeColumn("payload", kBinary),
                      MakeColumn("day", kDate),
                      {.name = "time", .type = {.kind = kTimestamp, .time_zone = "UTC"}},
                      {.name = "price", .type = {.kind = kDecimal128, .precision = 38, .scale = 2}},
                      MakeColumn("obsolete")},
          .primary_key = {"id", "region"},
          .hash_columns = {"region"},
          .hash_bucket_count = 2,
          .range_columns = {"id"},
          .range_bounds = MakeRange(0, 2000),
          .range_splits = {{1000}}};
}

// The columns have runs, few distinct values, steady differences, nulls and repeated text, so that
// segments use each of their encodings. The last column is "obsolete", or later "priority".
Row MakeRow(int64_t id, int64_t generation) {
  const int64_t scattered = (id * 7919 + generation) % 251;
  return {id,
          absl::StrCat("r", id % 3),
          id % 2 == generation % 2,
          id % 9 == 0 ? Value() : Value(scattered - 125),
          id / 60 * 9000 - generation,
          scattered % 3 * 700'000'001,
          static_cast<double>(id) / 4,
          -1e300 / static_cast<double>(scattered + 1),
          id % 13 == 0 ? Value() : Value(absl::StrCat("Zürich ", scattered % 4)),
          std::string(id % 16 == 0 ? 400 : id % 5, static_cast<char>(scattered)),
          19'000 + id,
          1'700'000'000'000'000 + id * 1'000'000 + generation,
          (schema::Int128{scattered} << 90) - id,
          generation};
}

bool IsInSecondGeneration(int64_t id) { return id % 3 != 0; }
bool IsDeletedBeforeCheckpoint(int64_t id) { return id % 7 == 0; }
bool IsInThirdGeneration(int64_t id) { return id % 10 == 0; }
bool IsDeletedInLog(int64_t id) { return id % 11 == 1 && !IsDeletedBeforeCheckpoint(id); }
bool IsAnyRow(int64_t /*id*/) { return true; }

RowsById ComputeExpectedRows(bool is_first_generation) {
  RowsById rows;
  for (int64_t id = 0; id < kRowCount; ++id) {
    Row row = MakeRow(id, !is_first_generation && IsInSecondGeneration(id) ? 1 : 0);
    row.back() = kDefaultPriority;
    if (!is_first_generation) {
      if (IsDeletedInLog(id)) continue;
      if (IsInThirdGeneration(id)) {
        row = MakeRow(id, 2);
      } else if (IsDeletedBeforeCheckpoint(id)) {
        continue;
      }
    }
    rows[id] = std::move(row);
  }
  return rows;
}

Timestamp WriteRows(StoredCluster& cluster, Operation operation, bool (*is_selected)(int64_t id),
                    int64_t generation) {
  TestClient& client = cluster.client();
  const schema::SchemaRef schema = client.table().GetDescription()->schema;
  const size_t column_count = operation == Operation::kDelete ? 2 : schema->columns().size();
  std::vector<std::string> names(column_count);
  for (size_t index = 0; index < column_count; ++index)
    names[index] = schema->columns()[index].name;
  RowBatchBuilder builder(names);
  for (int64_t id = 0; id < kRowCount; ++id) {
    const Row row = MakeRow(id, generation);
    if (is_selected(id)) builder.AddRow({row.begin(), row.begin() + column_count});
  }
  const WriteResult result = client.StartWrite(operation, builder.Finish()).Await(cluster.world());
  EXPECT_THAT(result, IsOk());
  return result.timestamp;
}

// Adds 1 to row 1 of "counters", and fails to insert it. Each call with one `writer_id` is an
// attempt of the same write.
Timestamp SendCounterWrite(StoredCluster& cluster, uint64_t writer_id, Timestamp issue_timestamp) {
  TestClient& client = cluster.client();
  EXPECT_THAT(client.OpenTable("counters"), IsOk());
  const schema::SchemaRef schema = client.table().GetDescription()->schema;
  schema::RowBuilder row(*schema);
  EXPECT_THAT(row.SetValue(0, 1), IsOk());
  EXPECT_THAT(row.SetValue(1, 1), IsOk());
  std::string rows;
  for (const Operation operation : {Operation::kIncrement, Operation::kInsert}) {
    EXPECT_THAT(schema::AppendWriteRow(*schema, operation, row.cells(), rows), IsOk());
  }
  proto::WriteRequest request;
  request.set_writer_id(writer_id);
  request.set_watermark(1);
  auto& write = *request.add_writes();
  write.set_tablet_id(client.ListTablets().at(0).tablet_id);
  write.set_sequence_number(1);
  write.set_issue_timestamp(issue_timestamp);
  write.set_schema_version(schema->version());
  write.set_rows_size(rows.size());
  const auto result = cluster.SendWrite(request, rows);
  EXPECT_FALSE(result.has_error()) << result.error().code();
  EXPECT_THAT(result.row_errors(), testing::ElementsAre(testing::Property(
                                       &proto::RowError::code, proto::RowError::KEY_EXISTS)));
  return result.timestamp();
}

RowsById ScanRows(TestClient& client, std::optional<Timestamp> timestamp) {
  RowsById rows;
  const std::shared_ptr<ScanStream> scan = client.OpenScan({.timestamp = timestamp}).value();
  while (const std::optional<ColumnBatch> batch = client.ReadBatch(*scan).value()) {
    for (size_t row_index = 0; row_index < batch->row_count(); ++row_index) {
      Row row;
      for (size_t index = 0; index < scan->GetColumns().size(); ++index) {
        row.push_back(schema::DecodeCell(scan->GetColumns()[index].type.kind,
                                         batch->columns()[index].GetCell(row_index)));
      }
      EXPECT_TRUE(rows.emplace(std::get<int64_t>(row[0]), row).second);
    }
  }
  return rows;
}

void WriteCluster(const fs::path& directory) {
  StoredCluster cluster;
  TestClient& client = cluster.client();
  Timestamps timestamps;
  TableDefinition counters = DefineHashTable(1);
  counters.name = "counters";
  ASSERT_THAT(client.CreateTable(counters), IsOk());
  ASSERT_THAT(client.Write(Operation::kInsert, {{1, 0}}), IsOk());
  ASSERT_THAT(client.CreateTable(DefineShipments()), IsOk());
  ASSERT_THAT(client.AlterTable(
                  {.drop_ranges = {MakeRange(1000, 2000)}, .add_ranges = {MakeRange(5000, 6000)}}),
              IsOk());
  timestamps.first_generation = WriteRows(cluster, Operation::kInsert, IsAnyRow, 0);
  cluster.CheckpointAllReplicas();

  // Scans of several segments start a merge, which writes history segments.
  WriteRows(cluster, Operation::kUpsert, IsInSecondGeneration, 1);
  cluster.CheckpointAllReplicas();
  for (int count = 0; count < 30; ++count) ScanRows(client, std::nullopt);
  cluster.world().RunFor(15s);
  EXPECT_GT(cluster.SumMetric("storage_merges_total"), 0);
  WriteRows(cluster, Operation::kDelete, IsDeletedBeforeCheckpoint, 0);
  timestamps.checkpointed_write = SendCounterWrite(cluster, 1, timestamps.first_generation);
  cluster.CheckpointAllReplicas();

  // The rest is only in the logs.
  ASSERT_THAT(client.CreateTable(DefineHashTable(1)), IsOk());
  ASSERT_THAT(client.DropTable(), IsOk());
  timestamps.logged_write = SendCounterWrite(cluster, 2, timestamps.first_generation);
  Column priority = MakeColumn("priority");
  priority.default_bytes = schema::EncodeCell(priority.type, kDefaultPriority).value();
  ASSERT_THAT(client.OpenTable("draft"), IsOk());
  ASSERT_THAT(client.AlterTable({.new_name = "shipments",
                                 .columns = {.drop_columns = {"obsolete"},
                                             .rename_columns = {{"label", "city"}},
                                             .add_columns = {priority}}}),
              IsOk());
  WriteRows(cluster, Operation::kUpsert, IsInThirdGeneration, 2);
  WriteRows(cluster, Operation::kDelete, IsDeletedInLog, 0);
  cluster.SaveDirectories(directory);
  std::ofstream(directory / kTimestampFileName) << timestamps.first_generation << '\n'
                                                << timestamps.checkpointed_write << '\n'
                                                << timestamps.logged_write << '\n';
}

void CheckShipments(TestClient& client, const Timestamps& timestamps, bool has_name_history) {
  ASSERT_THAT(client.OpenTable("shipments"), IsOk());
  const TableDescriptionRef table = client.table().GetDescription();
  EXPECT_EQ(table->schema->columns()[8].name, "city");
  EXPECT_EQ(table->ranges.size(), 2);
  const RowsById expected_rows = ComputeExpectedRows(/*is_first_generation=*/false);
  EXPECT_EQ(ScanRows(client, std::nullopt), expected_rows);
  if (!has_name_history) {
    EXPECT_THAT(client.OpenScan({.timestamp = timestamps.first_generation}),
                HasError(absl::StatusCode::kOutOfRange, "its oldest recorded alteration"));
  }
  // No name of this table was reused, so the stored history can be read without the client's limit.
  Timestamp& min_scan_timestamp =
      std::const_pointer_cast<TableDescription>(table)->min_scan_timestamp;
  const Timestamp original_timestamp = min_scan_timestamp;
  if (!has_name_history) min_scan_timestamp = 0;
  EXPECT_EQ(ScanRows(client, timestamps.first_generation),
            ComputeExpectedRows(/*is_first_generation=*/true));
  min_scan_timestamp = original_timestamp;

  // A lookup also depends on the partition hash, the key encoding and the key filters.
  for (int64_t id = 0; id < kRowCount; ++id) {
    const auto result = client.Run<absl::StatusOr<GetResult>>([&](auto on_done) {
      client.core().GetRows(client.table(), {PrimaryKey{id, MakeRow(id, 0)[1]}}, 60s, on_done);
    });
    EXPECT_EQ(result.value().rows.at(0).value_or(Row()),
              expected_rows.contains(id) ? expected_rows.at(id) : Row());
  }
}

void CheckCluster(const fs::path& directory) {
  SCOPED_TRACE(directory);
  Timestamps timestamps;
  ASSERT_TRUE(std::ifstream(directory / kTimestampFileName) >> timestamps.first_generation >>
              timestamps.checkpointed_write >> timestamps.logged_write);
  StoredCluster cluster(directory);
  TestClient& client = cluster.client();
  EXPECT_GT(cluster.SumMetric("tablet_writes_applied_total"), 0) << "no log entry was replayed";
  EXPECT_GT(cluster.SumMetric("tablet_segments"), 0);
  EXPECT_TRUE(absl::IsNotFound(client.OpenTable("events")));
  EXPECT_TRUE(absl::IsNotFound(client.OpenTable("draft")));
  const bool has_name_history = directory.filename() != "0.1.0" && directory.filename() != "0.2.0";
  CheckShipments(client, timestamps, has_name_history);

  EXPECT_EQ(SendCounterWrite(cluster, 1, timestamps.first_generation),
            timestamps.checkpointed_write);
  EXPECT_EQ(SendCounterWrite(cluster, 2, timestamps.first_generation), timestamps.logged_write);
  EXPECT_EQ(client.GetAmount(1), 2);

  // The rows also survive being written again in this build's formats.
  ASSERT_THAT(client.Write(Operation::kIncrement, {{1, 1}}), IsOk());
  EXPECT_EQ(client.GetAmount(1), 3);
  cluster.CheckpointAllReplicas();
  cluster.world().RunFor(15s);
  CheckShipments(client, timestamps, has_name_history);
  EXPECT_TRUE(client.CheckCluster().is_healthy);
  EXPECT_EQ(cluster.SumMetric("data_directories_discarded_total"), 0);
  EXPECT_EQ(cluster.SumMetric("copies_installed_total"), 0);

  // The children inherit the stored partition, whose upper bound release 0.1.0 left empty.
  ASSERT_THAT(client.Run<absl::StatusOr<uint32_t>>(
                  [&](auto on_done) { client.core().FinalizeUpgrade(60s, on_done); }),
              IsOk());
  ASSERT_THAT(client.OpenTable("counters"), IsOk());
  ASSERT_THAT(client.SplitTablets({5}), IsOk());
  ASSERT_THAT(client.Write(Operation::kIncrement, {{1, 1}}), IsOk());
  ASSERT_THAT(client.Write(Operation::kInsert, {{7, 9}}), IsOk());
  EXPECT_EQ(client.ScanSorted().value(), (Pairs{{1, 4}, {7, 9}}));
}

TEST(StoredDataTest, OpensEveryRelease) {
  ASSERT_FALSE(fs::is_empty(RELEASES_DIRECTORY));
  for (const fs::directory_entry& release : fs::directory_iterator(RELEASES_DIRECTORY)) {
    CheckCluster(release.path());
  }
}

// The cluster stays at feature level 4, at which no leader master skips IDs.
class UnfinalizedClusterTest : public SimulatedClusterFixture {
 protected:
  UnfinalizedClusterTest() : SimulatedClusterFixture(/*tserver_count=*/3, /*seed=*/2) {}

  void SetUp() override {
    StartServers();
    RestoreDisks();
    AddClient();
  }

  void RestoreDisks() {
    const fs::path directory = fs::path(RELEASES_DIRECTORY) / "0.5.0";
    const auto names = {"master0", "master1", "master2", "tserver0", "tserver1", "tserver2"};
    for (const char* name : names) GetNode(name).Crash(simulation::CrashKind::kKill);
    for (const char* name : names) {
      GetNode(name).disk().RestoreImage(LoadDiskImage(directory / name));
      GetNode(name).clock().SetWallSkew(5min);
      GetNode(name).Start();
    }
    world().RunFor(20s);
  }
};

// An expected failure: see journal/bugs/restored-catalog-reuses-ids.md.
TEST_F(UnfinalizedClusterTest, KnownIssueClientOfAnUndoneTableReadsAnotherOne) {
  TestClient& stale_client = AddClient();
  ASSERT_THAT(stale_client.CreateTable(DefineHashTable(2)), IsOk());
  ASSERT_THAT(stale_client.Write(Operation::kInsert, MakePairs(0, 10, 1)), IsOk());
  RestoreDisks();
  TableDefinition definition = DefineHashTable(2);
  definition.name = "other";
  CreateTable(definition, MakePairs(0, 10, 7));
  const absl::StatusOr<Pairs> rows = stale_client.ScanSorted();
  const bool reads_other_table = rows.ok() && *rows == MakePairs(0, 10, 7);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(reads_other_table), "reads_other_table");
}

// Release 0.5.0 does not know `omitted_schema_version`, and reads this file after a rollback.
class RollbackDescriptionTest : public UnfinalizedClusterTest {
 protected:
  // Returns the altered table's entry in the file of a tablet server.
  proto::TableInfo AddColumnAndReadDescription(const Column& column) {
    CreateTable(DefineHashTable(2));
    EXPECT_THAT(client().AlterTable({.columns = {.add_columns = {column}}}), IsOk());
    world().RunFor(2s);
    const tserver::StateFile file(GetNode("tserver0").disk(), "/data/current",
                                  "table-descriptions");
    const std::string contents = file.ReadContents(1 * kMiB).value();
    ByteReader reader(contents);
    proto::TableInfo info;
    while (info.name() != "events" && !reader.empty()) {
      EXPECT_TRUE(info.ParseFromString(std::string(reader.ReadLengthPrefixed())));
    }
    EXPECT_EQ(info.name(), "events");
    return info;
  }
};

TEST_F(RollbackDescriptionTest, SchemaWithoutADefaultIsStored) {
  EXPECT_NE(AddColumnAndReadDescription(MakeColumn("note", TypeKind::kString)).schema(), "");
}

// An expected failure: see journal/bugs/rollback-reads-description-without-schema.md.
TEST_F(RollbackDescriptionTest, KnownIssueSchemaWithADefaultIsOmittedBeforeTheFinalization) {
  Column column = MakeColumn("note", TypeKind::kString);
  column.default_bytes = "new";
  const proto::TableInfo info = AddColumnAndReadDescription(column);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(info.omitted_schema_version(), 0), "omitted_schema_version");
}

// Keeps its files if $NYALA_STORED_DATA_OUTPUT names a directory for them.
TEST(StoredDataTest, OpensThisBuild) {
  const char* output_directory = std::getenv("NYALA_STORED_DATA_OUTPUT");
  std::string directory = testing::TempDir() + "nyala-stored-data-XXXXXX";
  if (output_directory != nullptr) {
    directory = output_directory;
    ASSERT_TRUE(fs::create_directories(directory)) << directory << " exists already";
  } else {
    ASSERT_NE(mkdtemp(directory.data()), nullptr);
  }
  WriteCluster(directory);
  CheckCluster(directory);
  if (output_directory == nullptr) fs::remove_all(directory);
}

}  // namespace
}  // namespace nyala::client
