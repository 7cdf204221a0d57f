// Purges, checked by a search of every byte of every server's disk.
#include <algorithm>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "absl/strings/str_cat.h"
#include "simulation/runtime/markers.h"
#include "tserver/tablet_server_options.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using absl::StatusCode;
using simulation::CrashKind;
using simulation::MakeMarker;
using simulation::SimulatedNode;
using testing::Contains;
using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr int64_t kRowCount = 200;

// The row `id` has the key marker MakeValue(id, 0), and in `generation` the value marker
// MakeValue(id, generation).
std::string MakeValue(int64_t id, int64_t generation) {
  return MakeMarker(generation * 1'000'000 + id);
}

class PurgeTest : public SimulatedClusterFixture {
 protected:
  void ConfigureTabletServer(tserver::TabletServerOptions& options) const override {
    options.storage.max_memtable_version_count = 64;
  }

  // The tests' faults then strike the purge's work.
  void ConfigureMaster(master::MasterOptions& options) const override { options.purge_delay = 0s; }

  static TableDefinition DefineTable(std::string version_column = "") {
    Column value = MakeColumn("value", TypeKind::kBinary);
    value.is_nullable = true;
    return {.name = "events",
            .columns = {MakeColumn("id"), MakeColumn("name", TypeKind::kBinary),
                        MakeColumn("version"), value},
            .primary_key = {"id", "name"},
            .hash_columns = {"id"},
            .hash_bucket_count = 4,
            .range_columns = {"id"},
            .range_splits = {{kRowCount / 2}},
            .version_column = std::move(version_column),
            .auto_split = false};
  }

  void CreateFilledTable(std::string version_column = "") {
    ASSERT_THAT(client().CreateTable(DefineTable(std::move(version_column))), IsOk());
    ASSERT_THAT(WriteRows(Operation::kUpsert, 1), IsOk());
  }

  WriteResult WriteRows(Operation operation, int64_t generation, int64_t end_id = kRowCount) {
    const bool is_delete = operation == Operation::kDelete;
    std::vector<std::string> names = {"id", "name", "version", "value"};
    if (is_delete)
      names.resize(client().table().GetDescription()->schema->version_column_index() ? 3 : 2);
    RowBatchBuilder builder(names);
    for (int64_t id = 0; id < end_id; ++id) {
      std::vector<std::optional<Value>> row = {id, MakeValue(id, 0), generation,
                                               MakeValue(id, generation)};
      row.resize(names.size());
      builder.AddRow(row);
    }
    return client().StartWrite(operation, builder.Finish()).Await(world());
  }

  Pending<absl::Status> StartPurge(PurgeOptions options = {.timeout = 5min}) {
    Pending<absl::Status> pending;
    client().core().PurgeTable(client().table(), options, pending.MakeCallback());
    return pending;
  }
  absl::Status Purge(PurgeOptions options = {.timeout = 5min}) {
    return StartPurge(options).Await(world());
  }

  // Returns the node and path of each file with a marker of the rows below `end_id`.
  std::vector<std::string> FindFiles(int64_t generation, int64_t end_id = kRowCount) {
    std::vector<std::string> markers;
    markers.reserve(end_id);
    for (int64_t id = 0; id < end_id; ++id) markers.push_back(MakeValue(id, generation));
    std::vector<std::string> files;
    for (const auto& node : world().nodes()) {
      for (const std::string& path : simulation::FindMarkers(node->disk(), markers)) {
        files.push_back(absl::StrCat(node->name(), ":", path));
      }
    }
    return files;
  }

  // Returns the ID and the version of each row.
  absl::StatusOr<Pairs> ScanVersions(std::optional<Timestamp> timestamp = std::nullopt) {
    ScanOptions options{.columns = std::vector<std::string>{"id", "version"}};
    if (timestamp) options.timestamp = *timestamp;
    return client().ScanSorted(options);
  }

  void CutPowerOfTabletServers() {
    for (int index = 0; index < 5; ++index) {
      GetNode(absl::StrCat("tserver", index)).Crash(CrashKind::kPowerLoss);
    }
    for (int index = 0; index < 5; ++index) GetNode(absl::StrCat("tserver", index)).Start();
  }

  int64_t SumCounter(std::string_view name) {
    int64_t sum = 0;
    for (const auto& node : world().nodes()) sum += node->metrics().GetMetric(name).value();
    return sum;
  }
};

TEST_F(PurgeTest, ErasesOverwrittenValuesAndDeletedKeysDurably) {
  CreateFilledTable();
  ASSERT_THAT(WriteRows(Operation::kUpsert, 2), IsOk());
  ASSERT_THAT(WriteRows(Operation::kDelete, 3, 50), IsOk());
  ASSERT_THAT(FindFiles(1), Contains(HasSubstr(".wal")));
  ASSERT_THAT(FindFiles(1), Contains(HasSubstr(".extents")));

  ASSERT_THAT(Purge(), IsOk());
  CutPowerOfTabletServers();
  EXPECT_THAT(FindFiles(1), IsEmpty());
  EXPECT_THAT(FindFiles(2, 50), IsEmpty());
  EXPECT_THAT(FindFiles(0, 50), IsEmpty());
  EXPECT_THAT(FindFiles(2), Not(IsEmpty()));
  EXPECT_EQ(ScanVersions().value(), MakePairs(50, kRowCount, 2));
  EXPECT_TRUE(client().CheckCluster().is_healthy);
}

class DelayedPurgeTest : public PurgeTest {
 protected:
  void ConfigureMaster(master::MasterOptions& /*options*/) const override {}
};

TEST_F(DelayedPurgeTest, KeepsTheHistoryUntilStreamsHavePassedItsTimestamp) {
  CreateFilledTable();
  const Timestamp timestamp = WriteRows(Operation::kUpsert, 2).timestamp;
  ASSERT_THAT(WriteRows(Operation::kUpsert, 3), IsOk());
  const Pending<absl::Status> purge = StartPurge();
  world().RunFor(9s);
  EXPECT_EQ(ScanVersions(timestamp).value(), MakePairs(0, kRowCount, 2));
  ASSERT_THAT(purge.Await(world()), IsOk());
  EXPECT_THAT(FindFiles(2), IsEmpty());
}

TEST_F(PurgeTest, ErasesRecycledLogFiles) {
  CreateFilledTable();
  for (int64_t generation = 2; generation < 400; ++generation) {
    ASSERT_THAT(WriteRows(Operation::kUpsert, generation), IsOk());
  }
  ASSERT_GT(SumCounter("wal_recycled_files_total"), 0);
  ASSERT_THAT(Purge(), IsOk());
  for (int64_t generation = 1; generation < 399; generation += 3) {
    ASSERT_THAT(FindFiles(generation), IsEmpty()) << generation;
  }
}

TEST_F(PurgeTest, EarlierSnapshotsExpireDespiteTheirScans) {
  CreateFilledTable();
  const Timestamp timestamp = WriteRows(Operation::kUpsert, 2).timestamp;
  ASSERT_THAT(WriteRows(Operation::kUpsert, 3), IsOk());
  ASSERT_EQ(ScanVersions(timestamp).value(), MakePairs(0, kRowCount, 2));
  ASSERT_THAT(Purge(), IsOk());
  EXPECT_THAT(FindFiles(2), IsEmpty());
  EXPECT_THAT(ScanVersions(timestamp), HasError(StatusCode::kOutOfRange, "history"));
}

TEST_F(PurgeTest, KeepsTheHistoryOfLaterWrites) {
  CreateFilledTable();
  const Pending<absl::Status> purge = StartPurge();
  ASSERT_TRUE(world().RunUntil([&] { return SumCounter("master_purge_rounds_total") > 0; }));
  const Timestamp timestamp = WriteRows(Operation::kUpsert, 2).timestamp;
  ASSERT_THAT(WriteRows(Operation::kDelete, 3), IsOk());
  ASSERT_THAT(purge.Await(world()), IsOk());
  EXPECT_EQ(ScanVersions(timestamp).value(), MakePairs(0, kRowCount, 2));
  EXPECT_THAT(ScanVersions().value(), IsEmpty());
}

TEST_F(PurgeTest, VersionColumnKeepsDeletedKeysUnlessTheyAreForgotten) {
  CreateFilledTable("version");
  ASSERT_THAT(WriteRows(Operation::kDelete, 5), IsOk());
  ASSERT_THAT(Purge(), IsOk());
  EXPECT_THAT(FindFiles(1), IsEmpty());
  EXPECT_THAT(FindFiles(0), Not(IsEmpty()));
  ASSERT_THAT(WriteRows(Operation::kUpsert, 2), IsOk());
  EXPECT_THAT(ScanVersions().value(), IsEmpty());

  ASSERT_THAT(Purge({.forget_deleted_keys = true}), IsOk());
  EXPECT_THAT(FindFiles(0), IsEmpty());
  ASSERT_THAT(WriteRows(Operation::kUpsert, 2), IsOk());
  EXPECT_EQ(ScanVersions().value(), MakePairs(0, kRowCount, 2));
}

TEST_F(PurgeTest, ErasesDroppedColumnsAndRanges) {
  CreateFilledTable();
  ASSERT_THAT(client().AlterTable({.columns = {.drop_columns = {"value"}}}), IsOk());
  ASSERT_THAT(client().AlterTable({.drop_ranges = {{{}, {kRowCount / 2}}}}), IsOk());
  ASSERT_THAT(Purge(), IsOk());
  EXPECT_THAT(FindFiles(1), IsEmpty());
  EXPECT_THAT(FindFiles(0, kRowCount / 2), IsEmpty());
  EXPECT_EQ(ScanVersions().value(), MakePairs(kRowCount / 2, kRowCount, 1));
}

TEST_F(PurgeTest, ErasesTheLastRangeOfATable) {
  CreateFilledTable();
  ASSERT_THAT(client().AlterTable({.drop_ranges = {{{}, {kRowCount / 2}}, {{kRowCount / 2}, {}}}}),
              IsOk());
  ASSERT_THAT(Purge(), IsOk());
  EXPECT_THAT(FindFiles(0), IsEmpty());
}

TEST_F(PurgeTest, ErasesTheSegmentsThatChildrenInherit) {
  CreateFilledTable();
  ASSERT_THAT(WriteRows(Operation::kUpsert, 2), IsOk());
  std::vector<PrimaryKey> keys;
  for (int64_t id = 20; id < kRowCount; id += 20) keys.push_back({id, std::string()});
  const Pending<absl::Status> split;
  client().core().SplitTablets(client().table(), keys, 60s, split.MakeCallback());
  ASSERT_THAT(Purge(), IsOk());
  EXPECT_THAT(FindFiles(1), IsEmpty());
  EXPECT_THAT(split.Await(world()), IsOk());
  EXPECT_EQ(ScanVersions().value(), MakePairs(0, kRowCount, 2));
}

TEST_F(PurgeTest, ErasesADroppedDefaultThatACheckpointHad) {
  CreateFilledTable();
  Column column = MakeColumn("secret", TypeKind::kBinary);
  column.default_bytes = MakeValue(0, 9);
  ASSERT_THAT(client().AlterTable({.columns = {.add_columns = {column}}}), IsOk());
  ASSERT_THAT(Purge(), IsOk());  // Takes a checkpoint of each replica.
  ASSERT_THAT(client().AlterTable({.columns = {.drop_columns = {"secret"}}}), IsOk());
  ASSERT_THAT(Purge(), IsOk());
  CutPowerOfTabletServers();
  EXPECT_THAT(FindFiles(9), Each(HasSubstr("master")));
}

TEST_F(PurgeTest, ErasesADroppedDefaultFromTheParentOfASplit) {
  CreateFilledTable();
  Column column = MakeColumn("secret", TypeKind::kBinary);
  column.default_bytes = MakeValue(0, 9);
  ASSERT_THAT(client().AlterTable({.columns = {.add_columns = {column}}}), IsOk());
  const Pending<absl::Status> split;
  client().core().SplitTablets(client().table(), {{int64_t{20}, std::string()}}, 60s,
                               split.MakeCallback());
  ASSERT_THAT(split.Await(world()), IsOk());
  ASSERT_THAT(client().AlterTable({.columns = {.drop_columns = {"secret"}}}), IsOk());
  ASSERT_THAT(FindFiles(9), Contains(HasSubstr("tserver")));
  ASSERT_THAT(Purge(), IsOk());
  CutPowerOfTabletServers();
  EXPECT_THAT(FindFiles(9), Each(HasSubstr("master")));
  EXPECT_EQ(ScanVersions().value(), MakePairs(0, kRowCount, 1));
  world().RunFor(10s);
  EXPECT_TRUE(client().CheckCluster().is_healthy);
}

TEST_F(PurgeTest, RewritesFilesThatOtherTablesShare) {
  TestClient& other = AddClient();
  TableDefinition definition = DefineHashTable();
  definition.name = "other";
  ASSERT_THAT(other.CreateTable(definition), IsOk());
  ASSERT_THAT(other.Write(Operation::kUpsert, MakePairs(0, 100, 7)), IsOk());
  CreateFilledTable();
  ASSERT_THAT(WriteRows(Operation::kDelete, 2), IsOk());
  // The purge of the other table flushes both into one file.
  ASSERT_THAT(other.Run<absl::Status>(
                  [&](auto on_done) { other.core().PurgeTable(other.table(), {}, on_done); }),
              IsOk());
  ASSERT_THAT(FindFiles(1), Each(HasSubstr(".extents")));

  const Pending<absl::Status> purge = StartPurge();
  for (int64_t amount = 8; !purge.is_ready(); ++amount) {
    ASSERT_THAT(other.Write(Operation::kUpsert, MakePairs(100, 120, amount), 100ms), IsOk());
    world().RunFor(10ms);
  }
  ASSERT_THAT(purge.Await(world()), IsOk());
  EXPECT_THAT(FindFiles(1), IsEmpty());
  EXPECT_EQ(other.GetAmount(99), 7);
  EXPECT_EQ(SumCounter("copies_installed_in_place_total"), 0);
}

TEST_F(PurgeTest, NamesASilentServerAndErasesItOnceItHasReturned) {
  CreateFilledTable();
  SimulatedNode& node = GetNode("tserver2");
  node.Crash(CrashKind::kKill);
  ASSERT_THAT(WriteRows(Operation::kUpsert, 2), IsOk());
  world().RunFor(2 * kRepairDelay);
  EXPECT_THAT(Purge(), HasError(StatusCode::kFailedPrecondition, "tserver2:7051 does not answer"));
  EXPECT_THAT(FindFiles(1), Each(HasSubstr("tserver2")));
  ASSERT_THAT(FindFiles(1), Not(IsEmpty()));

  node.Start();
  ASSERT_THAT(Purge(), IsOk());
  EXPECT_THAT(FindFiles(1), IsEmpty());
}

TEST_F(PurgeTest, NamesAQuarantinedDirectory) {
  CreateFilledTable();
  ASSERT_THAT(WriteRows(Operation::kUpsert, 2), IsOk());
  SimulatedNode& node = GetNode("tserver1");
  node.Crash(CrashKind::kKill);
  simulation::DiskImage image = node.disk().SaveImage();
  image.directories.insert("/data/discarded-1");
  image.files["/data/discarded-1/log"] = MakeValue(0, 1);
  node.disk().RestoreImage(image);
  node.Start();
  EXPECT_THAT(Purge(),
              HasError(StatusCode::kFailedPrecondition, "tserver1:7051 keeps /data/discarded-1"));
  EXPECT_THAT(FindFiles(1), testing::ElementsAre("tserver1:/data/discarded-1/log"));
}

TEST_F(PurgeTest, TimeoutNamesTheRemainingWork) {
  CreateFilledTable();
  GetNode("tserver3").Crash(CrashKind::kKill);
  EXPECT_THAT(Purge({.timeout = 5s}),
              HasError(StatusCode::kUnavailable, "tserver3:7051 is not answering"));
}

TEST_F(PurgeTest, NewLeaderMasterRepeatsNoRewrite) {
  CreateFilledTable();
  ASSERT_THAT(WriteRows(Operation::kUpsert, 2), IsOk());
  const Pending<absl::Status> purge = StartPurge();
  ASSERT_TRUE(world().RunUntil([&] { return SumCounter("master_purge_rounds_total") == 3; }));
  const int64_t rewrite_count = SumCounter("purge_rewritten_replicas_total");
  EXPECT_EQ(rewrite_count, 8 * 3);
  CrashMasters();
  for (const std::string& address : master_addresses()) GetNode(address).Start();
  ASSERT_THAT(purge.Await(world()), IsOk());
  EXPECT_THAT(FindFiles(1), IsEmpty());
  EXPECT_EQ(SumCounter("purge_rewritten_replicas_total"), rewrite_count);
}

class PurgeCrashTest : public PurgeTest, public testing::WithParamInterface<int> {};

TEST_P(PurgeCrashTest, SurvivesAPowerLossAtAnyFileOperation) {
  CreateFilledTable();
  ASSERT_THAT(WriteRows(Operation::kUpsert, 2), IsOk());
  SimulatedNode& node = GetNode("tserver0");
  node.CrashBeforeFileOperation(GetParam(), CrashKind::kPowerLoss);
  const Pending<absl::Status> purge = StartPurge();
  ASSERT_TRUE(world().RunUntil([&] { return !node.is_running() || purge.is_ready(); }, 5min));
  if (!node.is_running()) node.Start();
  ASSERT_THAT(purge.Await(world()), IsOk());
  CutPowerOfTabletServers();
  EXPECT_THAT(FindFiles(1), IsEmpty());
  EXPECT_EQ(ScanVersions().value(), MakePairs(0, kRowCount, 2));
}

INSTANTIATE_TEST_SUITE_P(Operations, PurgeCrashTest, testing::Range(1, 100, 3));

// The parameter is the time from the start of a drain to that of the purge, in milliseconds.
class PurgeCopyTest : public PurgeTest, public testing::WithParamInterface<int> {
 protected:
  void ConfigureTabletServer(tserver::TabletServerOptions& options) const override {
    PurgeTest::ConfigureTabletServer(options);
    options.host.copy_bytes_per_second = 2 * kKiB;
    options.host.copy_chunk_bytes = 256;
  }
};

TEST_P(PurgeCopyTest, ErasesWhatSlowCopiesHaveMoved) {
  CreateFilledTable();
  ASSERT_THAT(WriteRows(Operation::kUpsert, 2), IsOk());
  client().core().SetServerMode("tserver0:7051", ServerMode::kDraining, 20s, [](const auto&) {});
  world().RunFor(GetParam() * 1ms);
  ASSERT_THAT(Purge(), IsOk());
  EXPECT_THAT(FindFiles(1), IsEmpty());
  world().RunFor(1min);
  EXPECT_GT(SumCounter("copies_installed_total"), 0);
  EXPECT_THAT(FindFiles(1), IsEmpty());
  EXPECT_EQ(ScanVersions().value(), MakePairs(0, kRowCount, 2));
}

INSTANTIATE_TEST_SUITE_P(Delays, PurgeCopyTest, testing::Values(0, 50, 200, 1000, 3000, 6000));

}  // namespace
}  // namespace nyala::client
