#include "master/catalog/catalog.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "master/ddl/table_limits.h"
#include "unit/master/model/cluster_model.h"

namespace nyala::master {
namespace {

using Operation = proto::TableOperation;
using ::testing::HasSubstr;

class CatalogTest : public ::testing::Test {
 protected:
  CatalogTest() { model_.AddServers(4); }

  static proto::AlterTableRequest MakeAlterRequest(TableId table_id) {
    proto::AlterTableRequest request;
    request.set_table_id(table_id.value());
    return request;
  }

  static proto::DropTableRequest MakeDropRequest(const std::string& name) {
    proto::DropTableRequest request;
    request.set_name(name);
    return request;
  }

  void ExpectSnapshotRoundTrip() {
    const std::string snapshot = catalog_.EncodeSnapshot();
    const CountRange counts = model_.GetReplicaCountRange();
    ASSERT_TRUE(catalog_.RestoreSnapshot(snapshot).ok());
    EXPECT_EQ(catalog_.EncodeSnapshot(), snapshot);
    EXPECT_EQ(model_.GetReplicaCountRange().maximum, counts.maximum);
  }

  ClusterModel model_;
  Catalog& catalog_ = model_.catalog;
};

TEST_F(CatalogTest, NewTableIsInvisibleAndItsNameLockedUntilCreationEnds) {
  const TableId table_id = *model_.BeginOperation(MakeCreateRequest("events", 4));
  const uint64_t request_id = model_.last_request_id;
  model_.AdvanceOperation(table_id);  // Has no effect while a tablet is unplaced.
  const std::vector<TabletId> tablet_ids = model_.PlaceBatch(table_id);
  EXPECT_EQ(catalog_.FindVisibleTable("events"), nullptr);
  EXPECT_TRUE(catalog_.GetTable(table_id).IsCreatingTablet(tablet_ids[0]));
  EXPECT_TRUE(catalog_.IsRequestRunning(request_id));
  EXPECT_TRUE(absl::IsUnavailable(model_.BeginOperation(MakeCreateRequest("events", 4)).status()));

  model_.AdvanceOperation(table_id);
  EXPECT_EQ(catalog_.FindVisibleTable("events")->tablet_ids, tablet_ids);
  EXPECT_EQ(catalog_.FindFinishedRequest(request_id)->table_id(), table_id.value());
  EXPECT_TRUE(
      absl::IsAlreadyExists(model_.BeginOperation(MakeCreateRequest("events", 4)).status()));
}

TEST_F(CatalogTest, DropOfAnotherTableHidesNoHistoryOfARenamedTable) {
  const TableId kept_id = model_.CreateTable("kept", 1);
  const TableId dropped_id = model_.CreateTable("dropped", 4);
  ASSERT_TRUE(model_.BeginOperation(MakeDropRequest("dropped")).ok());
  model_.AdvanceOperation(dropped_id);
  proto::CatalogCommand command;  // Removes no tablet yet.
  command.mutable_advance_operation()->set_table_id(dropped_id.value());
  command.mutable_advance_operation()->set_stage(Operation::SEALING);
  model_.ApplyCommand(command);
  ASSERT_EQ(catalog_.GetTable(dropped_id).operation->stage(), Operation::REMOVING);

  proto::AlterTableRequest request = MakeAlterRequest(kept_id);
  request.set_new_name("unused");
  ASSERT_TRUE(model_.BeginOperation(request).ok());
  model_.FinishOperation(kept_id);
  EXPECT_EQ(catalog_.GetTable(kept_id).info.name_timestamp(), 0);
}

TEST_F(CatalogTest, UnfinishedTableIsDroppedWithoutBecomingVisible) {
  const TableId table_id = *model_.BeginOperation(MakeCreateRequest("events", 4));
  const std::vector<TabletId> tablet_ids = model_.PlaceBatch(table_id);
  ASSERT_TRUE(model_.BeginOperation(MakeDropRequest("events")).ok());
  ASSERT_EQ(catalog_.RestoreSnapshot(catalog_.EncodeSnapshot()), absl::OkStatus());
  EXPECT_EQ(catalog_.FindVisibleTable("events"), nullptr);
  EXPECT_TRUE(catalog_.GetTable(table_id).IsCreatingTablet(tablet_ids[0]));
  model_.AdvanceOperation(table_id);
  EXPECT_TRUE(catalog_.IsTabletDropped(tablet_ids[0]));
  EXPECT_FALSE(catalog_.IsNameLocked("events"));
}

TEST_F(CatalogTest, AlterationBecomesVisibleInOneStepAfterTheSeal) {
  const TableId table_id = model_.CreateTable("events", 2, 3);
  const std::vector<TabletId> old_ids = catalog_.GetTable(table_id).tablet_ids;
  const std::string old_info = catalog_.GetTable(table_id).info.SerializeAsString();
  proto::AlterTableRequest request = MakeAlterRequest(table_id);
  request.set_new_name("renamed");
  request.set_schema_alteration(EncodeColumnAddition("note"));
  *request.add_drop_ranges() = MakeTimeRange(0, 20);
  *request.add_add_ranges() = MakeTimeRange(0, 10);
  ASSERT_TRUE(model_.BeginOperation(request).ok());
  ExpectSnapshotRoundTrip();
  const std::vector<TabletId> new_ids = model_.PlaceBatch(table_id);
  model_.AdvanceOperation(table_id);
  ExpectSnapshotRoundTrip();

  EXPECT_EQ(catalog_.GetTable(table_id).operation->stage(), Operation::SEALING);
  EXPECT_EQ(catalog_.GetTable(table_id).info.SerializeAsString(), old_info);
  EXPECT_EQ(catalog_.GetTable(table_id).ListDroppedTablets(),
            std::vector(old_ids.begin(), old_ids.begin() + 4));
  EXPECT_FALSE(catalog_.IsTabletDropped(old_ids[0]));
  EXPECT_TRUE(catalog_.IsNameLocked("renamed"));

  model_.AdvanceOperation(table_id);
  ExpectSnapshotRoundTrip();
  const Table& table = *catalog_.FindVisibleTable("renamed");
  EXPECT_EQ(catalog_.FindVisibleTable("events"), nullptr);
  EXPECT_EQ(table.operation->stage(), Operation::ALTERING);
  EXPECT_EQ(table.tablet_ids, std::vector({new_ids[0], new_ids[1], old_ids[4], old_ids[5]}));
  EXPECT_EQ(table.ListKeptTablets(), std::vector({old_ids[4], old_ids[5]}));
  EXPECT_EQ(table.info.version(), 2);
  ASSERT_EQ(table.info.dropped_ranges_size(), 2);
  EXPECT_EQ(table.info.dropped_ranges(0).timestamp(), model_.last_timestamp);
  EXPECT_TRUE(catalog_.IsTabletDropped(old_ids[0]));

  model_.AdvanceOperation(table_id);
  EXPECT_TRUE(catalog_.changing_table_ids().empty());
}

TEST_F(CatalogTest, RepeatedAdvanceCommandSkipsNoStage) {
  const TableId table_id = model_.CreateTable("events", 2);
  ASSERT_TRUE(model_.BeginOperation(MakeDropRequest("events")).ok());
  proto::CatalogCommand command;
  command.mutable_advance_operation()->set_table_id(table_id.value());
  command.mutable_advance_operation()->set_stage(Operation::CREATING);
  model_.ApplyCommand(command);
  model_.ApplyCommand(command);
  EXPECT_EQ(catalog_.GetTable(table_id).operation->stage(), Operation::SEALING);
}

TEST_F(CatalogTest, DropFreesTheNameAndNeverReusesIds) {
  const TableId table_id = model_.CreateTable("events", 2);
  const TabletId last_id = catalog_.GetTable(table_id).tablet_ids.back();
  model_.FinishOperation(*model_.BeginOperation(MakeDropRequest("events")));
  ExpectSnapshotRoundTrip();
  EXPECT_EQ(model_.GetReplicaCountRange().maximum, 0);
  EXPECT_EQ(model_.GetLeaderCountRange().maximum, 0);
  EXPECT_EQ(catalog_.FindLastTableInfo(table_id)->name(), "events");
  EXPECT_TRUE(catalog_.IsTabletDropped(last_id));
  EXPECT_FALSE(catalog_.IsTabletDropped(TabletId(last_id.value() + 1)));
  EXPECT_FALSE(catalog_.IsTabletDropped(kCatalogTabletId));

  const TableId new_id = model_.CreateTable("events", 2);
  EXPECT_GT(new_id, table_id);
  EXPECT_GT(catalog_.GetTable(new_id).tablet_ids.front(), last_id);
}

TEST_F(CatalogTest, DroppedTableIsInvisibleWhileItsTabletsLeaveInBatches) {
  const TableId table_id = model_.CreateTable("events", 5);
  model_.options.batch_tablet_count = 2;
  ASSERT_TRUE(model_.BeginOperation(MakeDropRequest("events")).ok());
  model_.AdvanceOperation(table_id);
  for (const size_t expected_count : {3, 1, 0}) {
    model_.AdvanceOperation(table_id);
    ExpectSnapshotRoundTrip();
    EXPECT_EQ(catalog_.tablets().size(), expected_count);
    EXPECT_EQ(catalog_.FindVisibleTable("events"), nullptr);
    EXPECT_EQ(catalog_.FindVisibleTable(table_id), nullptr);
    EXPECT_EQ(catalog_.FindLastTableInfo(table_id)->name(), "events");
  }
  EXPECT_TRUE(catalog_.tables().empty());
}

TEST_F(CatalogTest, ConfigurationsOnlyMoveForward) {
  const TabletId tablet_id = catalog_.GetTable(model_.CreateTable("events", 1)).tablet_ids[0];
  Configuration stale = model_.GetConfiguration(tablet_id);
  model_.CommitConfiguration(tablet_id, stale);
  model_.CommitConfiguration(tablet_id, stale);
  stale.index = 1;
  stale.members.pop_back();
  proto::CatalogCommand command;
  AppendVarint(*command.mutable_update_configurations(), tablet_id.value());
  ConfigurationEncoder().AppendConfiguration(*command.mutable_update_configurations(), stale);
  model_.ApplyCommand(command);
  EXPECT_EQ(model_.GetConfiguration(tablet_id).members.size(), 3);
}

TEST_F(CatalogTest, ExpiredDroppedRangesMergeIntoOneRecord) {
  const TableId table_id = model_.CreateTable("events", 1, 6);
  for (int64_t lower = 0; lower < 50; lower += 10) {
    model_.last_timestamp += Duration(25h).count();
    proto::AlterTableRequest request = MakeAlterRequest(table_id);
    *request.add_drop_ranges() = MakeTimeRange(lower, lower + 10);
    model_.FinishOperation(*model_.BeginOperation(request));
  }
  const auto& records = catalog_.GetTable(table_id).info.dropped_ranges();
  ASSERT_EQ(records.size(), 2);
  EXPECT_EQ(records[0].range().SerializeAsString(), MakeTimeRange(0, 40).SerializeAsString());
}

TEST_F(CatalogTest, KeepsABoundedNumberOfRequestRecords) {
  proto::CatalogCommand command;
  for (uint64_t request_id = 1; request_id <= kMaxRequestRecordCount + 1; ++request_id) {
    command.mutable_refuse_request()->set_request_id(request_id);
    model_.ApplyCommand(command);
  }
  EXPECT_EQ(catalog_.FindFinishedRequest(1), nullptr);
  EXPECT_NE(catalog_.FindFinishedRequest(2), nullptr);
}

TEST_F(CatalogTest, SuspendedOperationSurvivesASnapshotAndKeepsTheAddedRange) {
  const TableId table_id = model_.CreateTable("events", 2, 2);
  const Table* table = &catalog_.GetTable(table_id);
  proto::AlterTableRequest request = MakeAlterRequest(table_id);
  request.set_new_name("renamed");
  request.set_schema_alteration(EncodeColumnAddition("note"));
  *request.add_drop_ranges() = MakeTimeRange(0, 10);
  *request.add_add_ranges() = MakeTimeRange(30, 40);
  ASSERT_TRUE(model_.BeginOperation(request).ok());
  model_.PlaceBatch(table_id);
  model_.AdvanceOperation(table_id);
  Ranges ranges;
  *ranges.Add() = MakeTimeRange(20, 30);
  *ranges.Add() = MakeTimeRange(35, 45);  // Overlaps the target, and is omitted.
  proto::CatalogCommand addition;
  *addition.mutable_begin_operation() =
      PlanSuspendingAddition({catalog_, model_.view, model_.options}, *table, ranges).value();
  model_.ApplyCommand(addition);
  model_.PlaceBatch(table_id);
  ExpectSnapshotRoundTrip();
  EXPECT_TRUE(catalog_.IsRequestRunning(model_.last_request_id));
  EXPECT_TRUE(catalog_.IsNameLocked("renamed"));

  model_.AdvanceOperation(table_id);
  table = &catalog_.GetTable(table_id);
  EXPECT_EQ(table->info.ranges_size(), 3);
  EXPECT_EQ(table->ListKeptTablets().size(), 6);
  model_.ApplyCommand(addition);  // Was planned for an earlier version.
  EXPECT_EQ(table->operation->stage(), Operation::SEALING);
  model_.FinishOperation(table_id);
  EXPECT_EQ(table->info.name(), "renamed");
  EXPECT_EQ(table->info.ranges_size(), 3);
  EXPECT_EQ(table->info.ranges(1).lower(), ranges[0].lower());
  EXPECT_EQ(catalog_.tablets().size(), 6);
}

class RenameTest : public CatalogTest {
 protected:
  RenameTest() {
    model_.CreateTable("dropped", 1);
    model_.FinishOperation(*model_.BeginOperation(MakeDropRequest("dropped")));
    table_id_ = model_.CreateTable("events", 1);
    proto::CatalogCommand command;
    for (size_t count = 0; count < kMaxRequestRecordCount; ++count) {
      command.mutable_refuse_request()->set_request_id(++model_.last_request_id);
      model_.ApplyCommand(command);
    }
  }

  // Returns the timestamp below which scans are refused.
  Timestamp RenameTo(const std::string& name) {
    proto::AlterTableRequest request = MakeAlterRequest(table_id_);
    request.set_new_name(name);
    model_.FinishOperation(*model_.BeginOperation(request));
    return catalog_.GetTable(table_id_).info.name_timestamp();
  }

  TableId table_id_;
};

TEST_F(RenameTest, OnlyAReusedNameHidesTheHistoryAfterManyRequests) {
  ExpectSnapshotRoundTrip();
  EXPECT_EQ(RenameTo("unused"), 0);
  const Timestamp name_timestamp = RenameTo("dropped");
  EXPECT_EQ(name_timestamp, model_.last_timestamp);
}

TEST_F(RenameTest, SnapshotWithoutDroppedNamesHidesOnlyTheHistoryBeforeIt) {
  proto::CatalogSnapshot snapshot;
  ASSERT_TRUE(snapshot.ParseFromString(catalog_.EncodeSnapshot()));
  snapshot.clear_dropped_names();
  ASSERT_TRUE(catalog_.RestoreSnapshot(snapshot.SerializeAsString()).ok());
  const Timestamp upgrade_timestamp = model_.last_timestamp + 1;
  model_.CreateTable("other", 1);
  EXPECT_EQ(RenameTo("dropped"), upgrade_timestamp);
}

TEST(DroppedNameListTest, EvictedNameRaisesTheHorizon) {
  DroppedNameList names;
  proto::TableInfo info;
  for (size_t number = 1; number <= kMaxDroppedNameCount + 1; ++number) {
    info.set_name(std::to_string(number));
    info.set_timestamp(number);
    names.AddTable(info);
  }
  EXPECT_FALSE(names.ContainsName("1"));
  EXPECT_TRUE(names.ContainsName("2"));
  EXPECT_EQ(names.horizon_timestamp(), 1);
}

TEST_F(CatalogTest, SizeIsLimitedAndDroppedTablesFreeIt) {
  const auto get_name = [](size_t number) { return "table" + std::to_string(number); };
  proto::CreateTableRequest request = MakeWideCreateRequest(1, 63);
  size_t table_count = 0;
  for (; table_count < 50; ++table_count) {
    request.set_name(get_name(table_count));
    const absl::StatusOr<TableId> table_id = model_.BeginOperation(request);
    if (absl::IsResourceExhausted(table_id.status())) break;
    model_.FinishOperation(table_id.value());
  }
  EXPECT_EQ(table_count, kMaxCatalogBytes / request.schema().size());
  for (size_t number = 0; number < table_count; ++number) {
    model_.FinishOperation(*model_.BeginOperation(MakeDropRequest(get_name(number))));
  }
  EXPECT_LT(catalog_.EncodeSnapshot().size(), kMaxDroppedSchemaBytes + kMiB);
  EXPECT_EQ(catalog_.FindLastTableInfo(TableId(table_count))->schema(), request.schema());
  EXPECT_TRUE(model_.BeginOperation(request).ok());
}

TEST_F(CatalogTest, RefusesInvalidRequests) {
  const TableId table_id = model_.CreateTable("events", 2, 2);
  const auto get_error = [&](const auto& request) {
    return model_.BeginOperation(request).status().ToString();
  };
  EXPECT_THAT(get_error(MakeCreateRequest("", 2)), HasSubstr("table name"));
  EXPECT_THAT(get_error(MakeCreateRequest("a\nb", 2)), HasSubstr("control character"));
  EXPECT_THAT(get_error(MakeCreateRequest("a", 2, 1, 2)), HasSubstr("must be odd"));
  EXPECT_THAT(get_error(MakeCreateRequest("a", 1'000'000, 3)), HasSubstr("limit is 2000000"));
  model_.AdvanceTime(model_.options.liveness_timeout);
  EXPECT_THAT(get_error(MakeCreateRequest("a", 2, 1, 5)), HasSubstr("only 4 live tablet servers"));
  proto::CreateTableRequest malformed = MakeCreateRequest("a", 2);
  malformed.set_schema("garbage");
  EXPECT_FALSE(model_.BeginOperation(malformed).ok());
  EXPECT_THAT(get_error(MakeDropRequest("missing")), HasSubstr("NOT_FOUND"));

  proto::AlterTableRequest overlap = MakeAlterRequest(table_id);
  *overlap.add_add_ranges() = MakeTimeRange(15, 30);
  EXPECT_THAT(get_error(overlap), HasSubstr("overlaps"));
  proto::AlterTableRequest partial = MakeAlterRequest(table_id);
  *partial.add_drop_ranges() = MakeTimeRange(0, 15);
  EXPECT_THAT(get_error(partial), HasSubstr("only part"));
  proto::AlterTableRequest absent = MakeAlterRequest(table_id);
  *absent.add_drop_ranges() = MakeTimeRange(20, 30);
  EXPECT_THAT(get_error(absent), HasSubstr("covers no range"));
  EXPECT_TRUE(catalog_.changing_table_ids().empty());
}

TEST_F(CatalogTest, RejectsDamagedSnapshotsAndUnknownVersions) {
  model_.CreateTable("events", 3, 2);
  const std::string snapshot = catalog_.EncodeSnapshot();
  for (size_t size = 0; size < snapshot.size(); ++size) {
    ClusterModel other;
    if (other.catalog.RestoreSnapshot(snapshot.substr(0, size)).ok()) {
      EXPECT_TRUE(other.catalog.tables().empty()) << size;
    }
  }
  proto::CatalogCommand command;
  command.set_format_version(kCatalogFormatVersion + 1);
  EXPECT_TRUE(absl::IsFailedPrecondition(catalog_.ApplyCommand(command, 1)));
}

TEST(ReplicaLoadTest, ListsEachTabletOfAServerAndBoundsTheRemovedOnes) {
  ClusterModel model;
  model.AddServers(3);
  model.CreateTable("events", 300);
  model.AddServers(9);
  BalanceReplicas(model);
  for (const auto& [server_id, server] : model.view.servers()) {
    const std::vector<TabletId>& listed_ids =
        model.catalog.load().GetServerLoad(server_id).tablet_ids;
    for (const auto& [tablet_id, added_index] : server.inventory) {
      EXPECT_GE(std::ranges::count(listed_ids, tablet_id), 1);
    }
    EXPECT_LE(listed_ids.size(), 3 * server.inventory.size());
  }
}

TEST(CatalogSnapshotTest, EncoderIgnoresLaterCommands) {
  ClusterModel model;
  model.AddServers(3);
  const TabletId tablet_id = model.catalog.GetTable(model.CreateTable("events", 200)).tablet_ids[0];
  model.CreateTable("shipments", 200);
  const std::string expected_snapshot = model.catalog.EncodeSnapshot();
  auto encode_snapshot = model.catalog.CreateSnapshotEncoder();

  model.AddLearner({tablet_id, 0, ServerId(1), model.AddServer()});
  model.CreateTable("sensors", 10);
  proto::DropTableRequest drop;
  drop.set_name("shipments");
  model.FinishOperation(model.BeginOperation(drop).value());
  EXPECT_EQ(encode_snapshot(), expected_snapshot);
}

}  // namespace
}  // namespace nyala::master
