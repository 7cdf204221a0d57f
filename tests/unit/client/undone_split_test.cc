// A running client knows a split, or other DDL, that a restore of all disks has undone.
#include <gtest/gtest-spi.h>

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

constexpr int64_t kRowCount = 1000;
constexpr int kServerCount = 3;

// The parameter is the stale client's `scan_window_tablet_count`.
class UndoneSplitTest : public SimulatedClusterFixture,
                        public testing::WithParamInterface<uint32_t> {
 protected:
  UndoneSplitTest() : SimulatedClusterFixture(kServerCount) {}

  using DiskImages = std::map<simulation::SimulatedNode*, simulation::DiskImage>;

  DiskImages SaveDisks() {
    world().RunFor(5s);
    DiskImages images;
    for (int index = 0; index < kServerCount; ++index) {
      for (const char* role : {"master", "tserver"}) {
        simulation::SimulatedNode& node = GetNode(absl::StrCat(role, index, ":7051"));
        images[&node] = node.disk().SaveImage();
      }
    }
    return images;
  }

  void RestoreDisks(const DiskImages& images) {
    for (const auto& [node, image] : images) node->Crash(simulation::CrashKind::kKill);
    for (const auto& [node, image] : images) node->disk().RestoreImage(image);
    for (int index = 0; index < kServerCount; ++index) {
      for (const char* role : {"master", "tserver"}) {
        GetNode(absl::StrCat(role, index, ":7051")).Start();
      }
    }
    world().RunFor(20s);
  }

  // Returns a client that has cached the children of a split at 700.
  TestClient& SplitAndRestoreDisks() {
    const DiskImages images = SaveDisks();
    TestClient& stale_client = OpenOtherClient({.scan_window_tablet_count = GetParam()});
    EXPECT_THAT(stale_client.SplitTablets({700}), IsOk());
    EXPECT_EQ(stale_client.ScanSorted().value(), MakePairs(0, kRowCount, 1));
    RestoreDisks(images);
    return stale_client;
  }

  void CreateFilledTable() { CreateTable(DefineHashTable(1), MakePairs(0, kRowCount, 1)); }

  // Gives the IDs of the undone split to the tablets of another table, with the same key bounds.
  TestClient& ReuseIdsInOtherTable() {
    CreateFilledTable();
    TableDefinition definition = DefineHashTable(1);
    definition.name = "other";
    EXPECT_THAT(client().CreateTable(definition), IsOk());
    EXPECT_THAT(client().Write(Operation::kInsert, MakePairs(0, kRowCount, 7)), IsOk());
    TestClient& stale_client = SplitAndRestoreDisks();
    EXPECT_THAT(client().SplitTablets({700}), IsOk());
    return stale_client;
  }
};

TEST_P(UndoneSplitTest, ScanHasAllRowsAfterASplitAtAnotherKey) {
  CreateFilledTable();
  TestClient& stale_client = SplitAndRestoreDisks();
  ASSERT_THAT(client().SplitTablets({300}), IsOk());
  EXPECT_EQ(stale_client.ScanSorted().value(), MakePairs(0, kRowCount, 1));
}

TEST_P(UndoneSplitTest, WriteSucceedsAfterASplitAtAnotherKey) {
  CreateFilledTable();
  TestClient& stale_client = SplitAndRestoreDisks();
  ASSERT_THAT(client().SplitTablets({300}), IsOk());
  EXPECT_THAT(stale_client.Write(Operation::kIncrement, MakePairs(0, kRowCount, 1)), IsOk());
  EXPECT_EQ(client().ScanSorted().value(), MakePairs(0, kRowCount, 2));
}

TEST_P(UndoneSplitTest, ClientReturnsToTheParent) {
  CreateFilledTable();
  EXPECT_EQ(SplitAndRestoreDisks().ScanSorted().value(), MakePairs(0, kRowCount, 1));
}

TEST_P(UndoneSplitTest, ScanReadsNoOtherTable) {
  EXPECT_EQ(ReuseIdsInOtherTable().ScanSorted().value(), MakePairs(0, kRowCount, 1));
}

TEST_P(UndoneSplitTest, GetReadsNoOtherTable) {
  EXPECT_EQ(ReuseIdsInOtherTable().GetAmount(500), 1);
}

TEST_P(UndoneSplitTest, WriteChangesNoOtherTable) {
  EXPECT_THAT(ReuseIdsInOtherTable().Write(Operation::kUpsert, {{500, 2}}), IsOk());
  EXPECT_EQ(client().GetAmount(500), 7);
  EXPECT_EQ(OpenOtherClient().GetAmount(500), 2);
}

TEST_P(UndoneSplitTest, UndoneRangeIsNoRangeOfAnotherTable) {
  CreateTable(DefineRangeTable());
  TableDefinition definition = DefineRangeTable();
  definition.name = "other";
  ASSERT_THAT(client().CreateTable(definition), IsOk());
  const DiskImages images = SaveDisks();
  TestClient& stale_client = OpenOtherClient({.scan_window_tablet_count = GetParam()});
  ASSERT_THAT(stale_client.AlterTable({.add_ranges = {MakeRange(200, 300)}}), IsOk());
  ASSERT_THAT(stale_client.Write(Operation::kInsert, MakePairs(200, 300, 1)), IsOk());
  RestoreDisks(images);
  ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(200, 300)}}), IsOk());
  ASSERT_THAT(client().Write(Operation::kInsert, MakePairs(200, 300, 7)), IsOk());

  EXPECT_EQ(stale_client.ScanSorted().value_or(Pairs()), Pairs());
  EXPECT_THAT(stale_client.Write(Operation::kUpsert, MakePairs(200, 300, 2)), testing::Not(IsOk()));
  EXPECT_EQ(client().ScanSorted().value(), MakePairs(200, 300, 7));
}

TEST_P(UndoneSplitTest, UndoneTableIsNoOtherTable) {
  const DiskImages images = SaveDisks();
  TestClient& stale_client = AddClient({.scan_window_tablet_count = GetParam()});
  ASSERT_THAT(stale_client.CreateTable(DefineHashTable(2)), IsOk());
  ASSERT_THAT(stale_client.Write(Operation::kInsert, MakePairs(0, 10, 1)), IsOk());
  const uint64_t undone_tablet_id = stale_client.ListTablets().back().tablet_id;
  RestoreDisks(images);
  CreateTable(DefineHashTable(2), MakePairs(0, 10, 7));

  EXPECT_GT(client().ListTablets().front().tablet_id, undone_tablet_id);
  EXPECT_TRUE(absl::IsNotFound(stale_client.ScanSorted().status()));
  EXPECT_THAT(stale_client.Write(Operation::kUpsert, MakePairs(0, 10, 2)), testing::Not(IsOk()));
  EXPECT_EQ(client().ScanSorted().value(), MakePairs(0, 10, 7));
}

TEST_P(UndoneSplitTest, UndoneColumnIsNoOtherColumn) {
  CreateTable(DefineHashTable(1), {{1, 1}});
  const DiskImages images = SaveDisks();
  TestClient& stale_client = OpenOtherClient({.scan_window_tablet_count = GetParam()});
  ASSERT_THAT(stale_client.AlterTable({.columns = {.add_columns = {MakeColumn("price")}}}), IsOk());
  ASSERT_EQ(stale_client.GetAmount(1), 1);
  RestoreDisks(images);
  ASSERT_THAT(client().AlterTable({.columns = {.add_columns = {MakeColumn("count")}}}), IsOk());

  EXPECT_FALSE(stale_client.ScanSorted({.columns = {{"id", "price"}}}).ok());
  RowBatchBuilder rows({"id", "price"});
  rows.AddRow({1, 777});
  const WriteResult result =
      stale_client.StartWrite(Operation::kUpdate, rows.Finish()).Await(world());
  EXPECT_THAT(result, testing::Not(IsOk()));
}

TEST_P(UndoneSplitTest, ScanHasARangeThatWasAddedInsteadOfAnUndoneOne) {
  CreateTable(DefineRangeTable(), MakePairs(190, 200));
  const DiskImages images = SaveDisks();
  TestClient& stale_client = OpenOtherClient({.scan_window_tablet_count = GetParam()});
  ASSERT_THAT(stale_client.AlterTable({.drop_ranges = {MakeRange(0, 100)}}), IsOk());
  ASSERT_EQ(stale_client.ScanSorted().value(), MakePairs(190, 200));
  RestoreDisks(images);
  ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(200, 300)}}), IsOk());
  ASSERT_THAT(client().Write(Operation::kInsert, MakePairs(200, 210)), IsOk());
  EXPECT_EQ(stale_client.ScanSorted().value(), MakePairs(190, 210));
}

TEST_P(UndoneSplitTest, ScanHasTheRangeOfAnUndoneDrop) {
  CreateTable(DefineRangeTable(), MakePairs(90, 110));
  const DiskImages images = SaveDisks();
  TestClient& stale_client = OpenOtherClient({.scan_window_tablet_count = GetParam()});
  ASSERT_THAT(stale_client.AlterTable({.drop_ranges = {MakeRange(0, 100)}}), IsOk());
  ASSERT_EQ(stale_client.ScanSorted().value(), MakePairs(100, 110));
  RestoreDisks(images);
  EXPECT_EQ(stale_client.ScanSorted().value(), MakePairs(90, 110));
}

TEST_P(UndoneSplitTest, ClientReturnsToARangeWhoseReplacementWasUndone) {
  CreateTable(DefineRangeTable(), MakePairs(90, 110, 1));
  const DiskImages images = SaveDisks();
  TestClient& stale_client = OpenOtherClient({.scan_window_tablet_count = GetParam()});
  ASSERT_THAT(stale_client.AlterTable({.drop_ranges = {MakeRange(0, 100)}}), IsOk());
  ASSERT_THAT(stale_client.AlterTable({.add_ranges = {MakeRange(0, 100)}}), IsOk());
  ASSERT_THAT(stale_client.Write(Operation::kUpsert, {{95, 5}}), IsOk());
  RestoreDisks(images);
  EXPECT_EQ(stale_client.GetRows({95}).value().rows[0], (Row{int64_t{95}, int64_t{1}}));
  ASSERT_THAT(stale_client.Write(Operation::kIncrement, MakePairs(90, 110, 1)), IsOk());
  EXPECT_EQ(stale_client.ScanSorted().value(), MakePairs(90, 110, 2));
}

TEST_P(UndoneSplitTest, ReopenedTableLacksAnUndoneColumn) {
  CreateTable(DefineHashTable(1), {{1, 1}});
  const DiskImages images = SaveDisks();
  TestClient& stale_client = OpenOtherClient({.scan_window_tablet_count = GetParam()});
  ASSERT_THAT(stale_client.AlterTable({.columns = {.add_columns = {MakeColumn("price")}}}), IsOk());
  ASSERT_THAT(stale_client.Write(Operation::kUpsert, {{1, 5}}), IsOk());
  RestoreDisks(images);
  ASSERT_THAT(stale_client.OpenTable(), IsOk());
  EXPECT_EQ(stale_client.table().GetDescription()->schema->column_count(), 2);
  ASSERT_THAT(stale_client.Write(Operation::kIncrement, {{1, 1}}), IsOk());
  EXPECT_EQ(stale_client.ScanSorted().value(), (Pairs{{1, 2}}));
}

TEST_P(UndoneSplitTest, ScanWithoutMastersMissesNoRangeThatWasAddedAfterTheRestore) {
  TableDefinition definition = DefineHashTable(1);
  definition.columns[0].type.kind = TypeKind::kTimestamp;
  definition.range_columns = {"id"};
  definition.rolling_ranges = {24h, {}, /*ahead_count=*/2};
  CreateTable(definition);
  const DiskImages images = SaveDisks();
  TestClient& stale_client = OpenOtherClient({.scan_window_tablet_count = GetParam()});
  ASSERT_THAT(stale_client.AlterTable({.hash_bucket_count = 2}), IsOk());
  ASSERT_THAT(stale_client.OpenTable(), IsOk());
  for (const char* name : {"master0", "master1", "master2"}) {
    world().network().SetLinkBlocked(stale_client.name(), name, true);
  }
  RestoreDisks(images);
  ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(0, 100)}}), IsOk());
  ASSERT_THAT(client().Write(Operation::kInsert, {{1, 1}}), IsOk());
  EXPECT_THAT(stale_client.ScanSorted({.timeout = 10s}),
              HasError(absl::StatusCode::kUnavailable, ""));
}

class UndoneDropTest : public UndoneSplitTest {
 protected:
  // The range that DropRange() drops has the row of 1, and another one that of 101.
  void SetUp() override {
    UndoneSplitTest::SetUp();
    TableDefinition definition = DefineHashTable(1);
    definition.columns[0].type.kind = TypeKind::kTimestamp;
    definition.range_columns = {"id"};
    definition.rolling_ranges = {24h, {}, /*ahead_count=*/2};
    CreateTable(definition);
    ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(0, 100), MakeRange(100, 200)}}),
                IsOk());
    ASSERT_THAT(client().Write(Operation::kInsert, {{1, 1}, {101, 1}}), IsOk());
  }

  // Returns a client that knows the drop.
  TestClient& DropRange() {
    EXPECT_THAT(client().AlterTable({.drop_ranges = {MakeRange(0, 100)}}), IsOk());
    return OpenOtherClient({.scan_window_tablet_count = GetParam()});
  }

  void SetMastersBlocked(const TestClient& reader, bool is_blocked) {
    for (const char* name : {"master0", "master1", "master2"}) {
      world().network().SetLinkBlocked(reader.name(), name, is_blocked);
    }
  }

  void RestartTabletServer(int index) {
    simulation::SimulatedNode& node = GetNode(absl::StrCat("tserver", index, ":7051"));
    node.Crash(simulation::CrashKind::kKill);
    node.Start();
    world().RunFor(5s);
  }
};

TEST_P(UndoneDropTest, ScanWithoutMastersMissesNoRange) {
  const DiskImages images = SaveDisks();
  TestClient& stale_client = DropRange();
  SetMastersBlocked(stale_client, true);
  RestoreDisks(images);
  for (const Duration delay : {0min, 5min}) {
    world().RunFor(delay);
    EXPECT_THAT(stale_client.ScanSorted({.timeout = 10s}),
                HasError(absl::StatusCode::kUnavailable, "master"));
  }
  SetMastersBlocked(stale_client, false);
  EXPECT_EQ(stale_client.ScanSorted().value(), (Pairs{{1, 1}, {101, 1}}));
}

TEST_P(UndoneDropTest, ScanNeedsNoMasterAfterTheRestartOfOneServer) {
  TestClient& reader = DropRange();
  CrashMasters();
  RestartTabletServer(0);
  EXPECT_EQ(reader.ScanSorted({.timeout = 10s}).value_or(Pairs()), (Pairs{{101, 1}}));
}

TEST_P(UndoneDropTest, ScanNeedsNoMasterIfOneHasAnsweredSinceAllServersRestarted) {
  TestClient& reader = DropRange();
  for (int index = 0; index < kServerCount; ++index) RestartTabletServer(index);
  world().RunFor(2min);
  CrashMasters();
  EXPECT_EQ(reader.ScanSorted({.timeout = 10s}).value_or(Pairs()), (Pairs{{101, 1}}));
}

TEST_P(UndoneDropTest, ScanWithoutDroppedRangesNeedsNoMasterAfterAllServersRestarted) {
  TestClient& reader = OpenOtherClient({.scan_window_tablet_count = GetParam()});
  SetMastersBlocked(reader, true);
  for (int index = 0; index < kServerCount; ++index) RestartTabletServer(index);
  EXPECT_EQ(reader.ScanSorted({.timeout = 10s}).value_or(Pairs()), (Pairs{{1, 1}, {101, 1}}));
}

class RestoredStreamTest : public UndoneSplitTest {
 protected:
  absl::Status OpenStream(const std::string& cursor = "") {
    NYALA_ASSIGN_OR_RETURN(
        source_, client().Run<absl::StatusOr<std::shared_ptr<ChangeSource>>>([&](auto on_done) {
          client().core().OpenChangeStream(client().table(), {.cursor = cursor}, on_done);
        }));
    return absl::OkStatus();
  }

  // Until the resolved timestamp is 2 s after the call.
  absl::Status ReadStream() {
    const Timestamp end = (simulation::SimulatedClock::kInitialWallTime + world().now() + 2s) / 1ns;
    while (true) {
      NYALA_ASSIGN_OR_RETURN(const ChangeBatch batch,
                             client().Run<absl::StatusOr<ChangeBatch>>(
                                 [&](auto on_done) { source_->ReadBatch(60s, on_done); }));
      cursor_ = batch.cursor.Encode();
      if (batch.cursor.GetResolvedTimestamp() >= end) return absl::OkStatus();
    }
  }

  // The stream has read `change`, which a restore has undone.
  template <typename Change>
  void UndoStreamedChange(Change change) {
    CreateTable(DefineRangeTable());
    ASSERT_THAT(OpenStream(), IsOk());
    ASSERT_THAT(client().Write(Operation::kInsert, MakePairs(0, 10)), IsOk());
    const DiskImages images = SaveDisks();
    change();
    ASSERT_THAT(ReadStream(), IsOk());
    RestoreDisks(images);
    ASSERT_THAT(OpenOtherClient().Write(Operation::kUpsert, MakePairs(0, 200, 9)), IsOk());
  }

  // The key is (amount, id), so the `pairs` of one atomic write have the same amount.
  void CreateGroupTable(const Pairs& pairs) {
    CreateTable({.name = "events",
                 .columns = {MakeColumn("id"), MakeColumn("amount")},
                 .primary_key = {"amount", "id"},
                 .atomic_key_columns = {"amount"}},
                pairs);
  }

  // Both have one timestamp.
  WriteResult UpsertAndDelete(const Pairs& pairs) {
    std::vector<RowOperation> operations;
    operations.push_back({Operation::kUpsert, MakeRows(pairs)});
    operations.push_back({Operation::kDelete, MakeRows(pairs)});
    return client().Run<WriteResult>([&](auto on_done) {
      client().core().Write(PrepareAtomicWrite(client().table(), std::move(operations)), 60s,
                            on_done);
    });
  }

  void ExpectLostHistory() {
    const std::string cursor = cursor_;
    const auto is_lost = HasError(absl::StatusCode::kFailedPrecondition, "has lost history");
    EXPECT_THAT(ReadStream(), is_lost);
    const absl::Status status = OpenStream(cursor);
    EXPECT_THAT(status.ok() ? ReadStream() : status, is_lost);
  }

  std::shared_ptr<ChangeSource> source_;
  std::string cursor_;
};

TEST_P(RestoredStreamTest, FailsAfterAnUndoneRow) {
  UndoStreamedChange([&] { ASSERT_THAT(client().Write(Operation::kUpsert, {{3, 7}}), IsOk()); });
  ExpectLostHistory();
}

TEST_P(RestoredStreamTest, FailsAfterAnUndoneDelete) {
  UndoStreamedChange([&] { ASSERT_THAT(client().Write(Operation::kDelete, {{3, 0}}), IsOk()); });
  ExpectLostHistory();
}

TEST_P(RestoredStreamTest, FailsAfterAnUndoneRowOfAnUndoneChild) {
  UndoStreamedChange([&] {
    ASSERT_THAT(client().SplitTablets({5}), IsOk());
    ASSERT_THAT(client().Write(Operation::kUpsert, {{7, 7}}), IsOk());
  });
  ExpectLostHistory();
}

TEST_P(RestoredStreamTest, FailsAfterAnUndoneRange) {
  UndoStreamedChange([&] {
    ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(200, 300)}}), IsOk());
    ASSERT_THAT(client().Write(Operation::kUpsert, {{250, 7}}), IsOk());
  });
  ExpectLostHistory();
}

TEST_P(RestoredStreamTest, FailsAfterAnUndoneDeleteThatFollowsAbsentKeys) {
  TableDefinition definition = DefineHashTable(1);
  definition.version_column = "amount";
  CreateTable(definition, {{9, 1}});
  ASSERT_THAT(OpenStream(), IsOk());
  const DiskImages images = SaveDisks();
  ASSERT_THAT(client().Write(Operation::kDelete, MakePairs(0, 10, 2)), IsOk());
  ASSERT_THAT(ReadStream(), IsOk());
  RestoreDisks(images);
  ExpectLostHistory();
}

TEST_P(RestoredStreamTest, FailsAfterAnUndoneVersionedDeleteOfAnAbsentKey) {
  TableDefinition definition = DefineHashTable(1);
  definition.version_column = "amount";
  CreateTable(definition);
  ASSERT_THAT(OpenStream(), IsOk());
  const DiskImages images = SaveDisks();
  ASSERT_THAT(client().Write(Operation::kDelete, {{3, 2}}), IsOk());
  ASSERT_THAT(ReadStream(), IsOk());
  RestoreDisks(images);
  ExpectLostHistory();
}

TEST_P(RestoredStreamTest, FailsAfterAnUndoneDeleteThatFollowsKeysOfItsOwnEntry) {
  CreateGroupTable({{9, 1}});
  ASSERT_THAT(OpenStream(), IsOk());
  const DiskImages images = SaveDisks();
  ASSERT_THAT(UpsertAndDelete(MakePairs(0, 10, 1)), IsOk());
  ASSERT_THAT(ReadStream(), IsOk());
  RestoreDisks(images);
  ExpectLostHistory();
}

// A known issue: the leader checks only the last timestamp of the deletes.
TEST_P(RestoredStreamTest, FailsAfterAnUndoneDeleteThatPrecedesAWriteWithoutEffect) {
  CreateGroupTable({{9, 1}});
  ASSERT_THAT(OpenStream(), IsOk());
  ASSERT_THAT(ReadStream(), IsOk());
  source_ = nullptr;
  const DiskImages images = SaveDisks();
  ASSERT_THAT(UpsertAndDelete({{9, 1}}), IsOk());
  ASSERT_THAT(UpsertAndDelete({{3, 1}}), IsOk());
  ASSERT_THAT(OpenStream(cursor_), IsOk());
  ASSERT_THAT(ReadStream(), IsOk());
  RestoreDisks(images);
  const bool has_failed = !ReadStream().ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_failed), "has_failed");
}

TEST_P(RestoredStreamTest, FailsAfterAnUndoneDrop) {
  UndoStreamedChange(
      [&] { ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(100, 200)}}), IsOk()); });
  ExpectLostHistory();
}

TEST_P(RestoredStreamTest, CursorFailsAfterAnUndoneRowAndALaterSplit) {
  UndoStreamedChange([&] { ASSERT_THAT(client().Write(Operation::kUpsert, {{3, 7}}), IsOk()); });
  ASSERT_THAT(client().SplitTablets({2, 5}), IsOk());
  ASSERT_THAT(OpenStream(cursor_), IsOk());
  EXPECT_THAT(ReadStream(), HasError(absl::StatusCode::kFailedPrecondition, "has lost history"));
}

TEST_P(RestoredStreamTest, CursorContinuesAfterASplit) {
  UndoStreamedChange([] {});
  ASSERT_THAT(client().SplitTablets({2, 5, 50}), IsOk());
  ASSERT_THAT(OpenStream(cursor_), IsOk());
  EXPECT_THAT(ReadStream(), IsOk());
}

// The history floor is not replicated. Here the saved disks have a lower one, and all rows.
TEST_P(RestoredStreamTest, ContinuesIfAChildWithoutTheRowHasSkippedItsSearch) {
  for (const int64_t id : {3, 7}) {
    TableDefinition definition = DefineHashTable(1);
    definition.name = absl::StrCat("events", id);
    definition.history_retention = 30s;
    CreateTable(definition, MakePairs(0, 10));
    ASSERT_THAT(OpenStream(), IsOk());
    ASSERT_THAT(client().Write(Operation::kUpsert, MakePairs(0, 10, 1)), IsOk());
    ASSERT_THAT(client().Write(Operation::kUpsert, {{id, 2}}), IsOk());
    ASSERT_THAT(ReadStream(), IsOk());
    source_ = nullptr;
    ASSERT_THAT(client().SplitTablets({5}), IsOk());
    const DiskImages images = SaveDisks();
    world().RunFor(1min);
    ASSERT_THAT(OpenStream(cursor_), IsOk());
    ASSERT_THAT(ReadStream(), IsOk());
    RestoreDisks(images);
    EXPECT_THAT(ReadStream(), IsOk()) << "id " << id;
  }
}

TEST_P(RestoredStreamTest, FailsAfterAnUndoneRowThatAChildHadFound) {
  UndoStreamedChange([&] {
    ASSERT_THAT(client().Write(Operation::kUpsert, {{3, 7}}), IsOk());
    ASSERT_THAT(ReadStream(), IsOk());
    ASSERT_THAT(client().SplitTablets({2, 5}), IsOk());
  });
  ExpectLostHistory();
}

TEST_P(RestoredStreamTest, CursorOfChildrenContinuesInAClientThatKnowsOnlyTheParent) {
  CreateTable(DefineHashTable(1));
  TestClient& stale_client = OpenOtherClient();
  ASSERT_THAT(client().SplitTablets({50}), IsOk());
  ASSERT_THAT(OpenStream(), IsOk());
  ASSERT_THAT(client().Write(Operation::kInsert, {{70, 1}}), IsOk());
  const auto read_batch = [&](auto on_done) { source_->ReadBatch(60s, on_done); };
  for (size_t row_count = 0; row_count == 0;) {
    const ChangeBatch batch = client().Run<absl::StatusOr<ChangeBatch>>(read_batch).value();
    row_count = batch.rows.row_count();
    cursor_ = batch.cursor.Encode();
  }
  source_ = stale_client
                .Run<absl::StatusOr<std::shared_ptr<ChangeSource>>>([&](auto on_done) {
                  stale_client.core().OpenChangeStream(stale_client.table(), {.cursor = cursor_},
                                                       on_done);
                })
                .value();
  EXPECT_THAT(ReadStream(), IsOk());
}

TEST_P(RestoredStreamTest, ContinuesIfNoChangeWasUndone) {
  UndoStreamedChange([] {});
  const std::string cursor = cursor_;
  EXPECT_THAT(ReadStream(), IsOk());
  ASSERT_THAT(OpenStream(cursor), IsOk());
  EXPECT_THAT(ReadStream(), IsOk());
}

INSTANTIATE_TEST_SUITE_P(ScanWindows, RestoredStreamTest, testing::Values(1000));
INSTANTIATE_TEST_SUITE_P(ScanWindows, UndoneDropTest, testing::Values(1, 1000));
INSTANTIATE_TEST_SUITE_P(ScanWindows, UndoneSplitTest, testing::Values(1, 1000));

}  // namespace
}  // namespace nyala::client
