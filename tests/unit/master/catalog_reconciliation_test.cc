// Copies of the catalog and sets of replicas that are hard to produce in a running cluster.
#include "master/recovery/catalog_reconciliation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/check.h"
#include "master/catalog/name_history.h"
#include "schema/partition_schema.h"
#include "unit/master/model/cluster_model.h"

namespace nyala::master {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr Timestamp kRecoveryTimestamp = 1'800'000'000'000'000'000;

struct TabletSpec {
  uint64_t id = 0;
  uint32_t bucket = 0;
  bool has_rows = false;
  bool is_sealed = false;
  uint64_t table_id = 1;
  int64_t lower_bound = 10;
};

// Each table has two buckets. The copy's table 1 has the range [0, 10), with the tablets 2 and 3.
class CatalogReconciliationTest : public ::testing::Test {
 protected:
  CatalogReconciliationTest() {
    copy_.AddServers(3);
    copy_.CreateTable("events", 2);
  }

  void BeginRangeAddition() {
    proto::AlterTableRequest request;
    request.set_table_id(1);
    *request.add_add_ranges() = MakeTimeRange(10, 20);
    ASSERT_TRUE(copy_.BeginOperation(request).ok());
  }

  void Reconcile(std::vector<TabletSpec> tablets, FeatureLevel feature_level = 0) {
    ASSERT_EQ(TryReconcile(std::move(tablets), feature_level), absl::OkStatus());
  }

  // All three servers have the copy's tablets and `tablets`.
  absl::Status TryReconcile(std::vector<TabletSpec> tablets, FeatureLevel feature_level = 0) {
    tablets.push_back({.id = 2, .bucket = 0, .lower_bound = 0});
    tablets.push_back({.id = 3, .bucket = 1, .lower_bound = 0});
    const proto::TableInfo& info = copy_.catalog.GetTable(TableId(1)).info;
    proto::DescribeTabletsResponse response;
    response.set_feature_level(feature_level);
    for (const TabletSpec& tablet : tablets) {
      auto& table = *response.add_tables();
      table.set_table_id(tablet.table_id);
      table.set_schema(info.schema());
      table.set_partition_schema(info.partition_schema());
      const proto::KeyRange range = MakeTimeRange(tablet.lower_bound, tablet.lower_bound + 10);
      const auto partition = schema::MakePartition(tablet.bucket, {range.lower(), range.upper()});
      auto& output = *response.add_tablets();
      output.set_tablet_id(tablet.id);
      output.set_table_id(tablet.table_id);
      output.set_partition_start(partition.lower);
      output.set_partition_end(partition.upper);
      output.set_bucket_count(2);
      output.set_schema_version(schema::Schema::Decode(info.schema()).value()->version());
      output.set_has_rows(tablet.has_rows);
      output.set_is_sealed(tablet.is_sealed);
      *output.mutable_configuration() = ToProto(copy_.GetConfiguration(TabletId(2)));
    }
    proto::QuarantinedDirectory& directory = *response.add_quarantined_directories();
    directory.set_cluster_id(1);
    for (const uint64_t id : quarantined_ids_) directory.add_replicas()->set_tablet_id(id);
    TabletInventory inventory;
    inventory.lost_names = lost_names_;
    if (lost_names_.contains("4")) {
      inventory.server_addresses[ServerId(4)] = "4";
      inventory.lost_server_ids.emplace(4);
    }
    for (const uint64_t server_id : {1, 2, 3}) {
      response.set_server_id(server_id);
      inventory.server_addresses[ServerId(server_id)] = std::to_string(server_id);
      NYALA_RETURN_IF_ERROR(inventory.AddResponse(response, ClusterId(1)));
    }
    const auto reconciled = ReconcileCatalog(copy_.catalog, inventory, kRecoveryTimestamp,
                                             /*first_unused_number=*/1000);
    NYALA_RETURN_IF_ERROR(reconciled.status());
    findings_ = reconciled->findings;
    return result_.RestoreSnapshot(reconciled->snapshot.SerializeAsString());
  }

  // Those of table 1 after its first range.
  std::vector<uint64_t> ListAddedTablets() const {
    std::vector<uint64_t> ids;
    for (const TabletId id : result_.GetTable(TableId(1)).tablet_ids) {
      if (id.value() > 3) ids.push_back(id.value());
    }
    return ids;
  }

  std::set<std::string> lost_names_;
  std::vector<uint64_t> quarantined_ids_;
  std::vector<std::string> findings_;
  ClusterModel copy_;
  ClusterModel result_model_;
  Catalog& result_ = result_model_.catalog;
};

// A quarantined replica may have later columns, which the catalog adopts only from a higher
// version.
TEST_F(CatalogReconciliationTest, StandbyWithoutReportedTabletsKeepsItsSchemaVersion) {
  proto::CreateTableRequest request = MakeCreateRequest("standby", 2);
  request.mutable_standby()->set_source_table_id(1);
  const TableId table_id = copy_.BeginOperation(request).value();
  copy_.FinishOperation(table_id);
  TabletInventory inventory;
  for (const uint64_t server_id : {1, 2, 3}) {
    inventory.lost_names.insert(std::to_string(server_id));
    inventory.server_addresses[ServerId(server_id)] = std::to_string(server_id);
    inventory.lost_server_ids.emplace(server_id);
  }
  proto::DescribeTabletsResponse response;  // Its replicas are quarantined.
  response.set_server_id(4);
  proto::QuarantinedDirectory& directory = *response.add_quarantined_directories();
  directory.set_cluster_id(1);
  for (const TabletId tablet_id : copy_.catalog.GetTable(table_id).tablet_ids) {
    proto::QuarantinedReplica& replica = *directory.add_replicas();
    replica.set_tablet_id(tablet_id.value());
    *replica.mutable_configuration() = ToProto(copy_.GetConfiguration(tablet_id));
  }
  inventory.server_addresses[ServerId(4)] = "4";
  ASSERT_EQ(inventory.AddResponse(response, ClusterId(1)), absl::OkStatus());
  const auto reconciled =
      ReconcileCatalog(copy_.catalog, inventory, kRecoveryTimestamp, /*first_unused_number=*/1000);
  ASSERT_EQ(result_.RestoreSnapshot(reconciled.value().snapshot.SerializeAsString()),
            absl::OkStatus());
  EXPECT_TRUE(result_.GetTable(table_id).info.standby().is_damaged());
  EXPECT_EQ(result_.GetTable(table_id).info.schema(),
            copy_.catalog.GetTable(table_id).info.schema());
}

TEST_F(CatalogReconciliationTest, NamesNewTabletsThatOnlyAQuarantineHas) {
  quarantined_ids_ = {2, 4};
  Reconcile({{.id = 4}, {.id = 5, .bucket = 1}});
  EXPECT_THAT(findings_, testing::Each(testing::Not(testing::HasSubstr("quarantine"))));

  quarantined_ids_ = {2, 4, 6, 7};
  Reconcile({{.id = 4}, {.id = 5, .bucket = 1}});
  EXPECT_THAT(findings_, testing::Contains(testing::HasSubstr(
                             "only in quarantines, and are not in the new catalog (IDs 6, 7)")));
}

TEST_F(CatalogReconciliationTest, UncommittedPlacementsClaimNoTabletOfAnotherTable) {
  BeginRangeAddition();
  copy_.PlaceBatch(TableId(1));
  Reconcile({{.id = 4, .table_id = 2}, {.id = 5, .bucket = 1, .table_id = 2}});
  EXPECT_THAT(ListAddedTablets(), IsEmpty());
  EXPECT_EQ(result_.tablets().Find(TabletId(4))->table_id, TableId(2));
}

// Below feature level 5, the next leader assigns the same table ID.
TEST_F(CatalogReconciliationTest, UncommittedCreationNamesNoOtherTable) {
  ASSERT_TRUE(copy_.BeginOperation(MakeCreateRequest("abandoned", 2)).ok());
  Reconcile({{.id = 4, .table_id = 2}, {.id = 5, .bucket = 1, .table_id = 2}});
  EXPECT_EQ(result_.GetTable(TableId(2)).info.name(), "recovered_2");
}

TEST_F(CatalogReconciliationTest, UncommittedReplacementOfATabletDeletesNothing) {
  BeginRangeAddition();
  copy_.PlaceBatch(TableId(1));
  proto::CatalogCommand command;
  command.mutable_place_tablets()->set_table_id(1);
  command.mutable_place_tablets()->add_slots(2);
  for (const uint64_t id : {1, 2, 3}) command.mutable_place_tablets()->add_server_ids(id);
  copy_.ApplyCommand(command);
  ASSERT_TRUE(copy_.catalog.IsTabletDropped(TabletId(4)));

  Reconcile({{.id = 4, .has_rows = true}, {.id = 5, .bucket = 1}});
  EXPECT_THAT(ListAddedTablets(), ElementsAre(4, 5));
  Reconcile({});
  EXPECT_FALSE(result_.IsTabletDropped(TabletId(4)));
}

TEST_F(CatalogReconciliationTest, GenerationsOfARangeAreNotMixed) {
  // The successor is incomplete.
  Reconcile({{.id = 4, .has_rows = true}, {.id = 5, .bucket = 1}, {.id = 7, .bucket = 1}});
  EXPECT_THAT(ListAddedTablets(), ElementsAre(4, 5));
  // The drop has begun.
  Reconcile({{.id = 4, .is_sealed = true},
             {.id = 5, .bucket = 1, .has_rows = true},
             {.id = 6},
             {.id = 7, .bucket = 1}});
  EXPECT_THAT(ListAddedTablets(), ElementsAre(6, 7));
  EXPECT_TRUE(result_.IsTabletDropped(TabletId(4)));
  EXPECT_FALSE(result_.IsTabletDropped(TabletId(5)));
  // One bucket of the visible generation is missing.
  lost_names_ = {"table-1"};
  Reconcile({{.id = 4, .has_rows = true}, {.id = 6}, {.id = 7, .bucket = 1}});
  EXPECT_THAT(ListAddedTablets(), ElementsAre(4, 1000));
}

// The witness records of release 0.4.0 have no addresses, so the survey can miss a server.
TEST_F(CatalogReconciliationTest, BucketOnAnUnknownServerIsAwaitedUntilItsTableIsNamed) {
  EXPECT_TRUE(absl::IsFailedPrecondition(TryReconcile({{.id = 4, .has_rows = true}})));
  lost_names_ = {"4", "other:1", "table-2"};
  EXPECT_THAT(TryReconcile({{.id = 4, .has_rows = true}}).ToString(),
              testing::HasSubstr("table-1 (table 'events')"));
  lost_names_ = {"table-1"};
  Reconcile({{.id = 4, .has_rows = true}});
  EXPECT_THAT(ListAddedTablets(), ElementsAre(4, 1000));
  // The remainder of an unfinished creation has no rows.
  Reconcile({{.id = 4}});
  EXPECT_THAT(ListAddedTablets(), IsEmpty());
}

TEST_F(CatalogReconciliationTest, RangeWithRowsPrecedesAnEmptyOneWithOtherBounds) {
  Reconcile({{.id = 4, .has_rows = true, .lower_bound = 15},
             {.id = 5, .bucket = 1, .lower_bound = 15},
             {.id = 6},
             {.id = 7, .bucket = 1}});
  EXPECT_THAT(ListAddedTablets(), ElementsAre(4, 5));
}

TEST_F(CatalogReconciliationTest, FeatureLevelIsThatOfTheTabletServers) {
  Reconcile({}, /*feature_level=*/2);
  EXPECT_EQ(result_.feature_level(), 2);
}

TEST_F(CatalogReconciliationTest, CopyFromBeforeDropsWereRecordedMayLackARangeInEachGap) {
  ASSERT_LT(copy_.catalog.feature_level(), kFencingFeatureLevel);
  Reconcile({});
  EXPECT_EQ(result_.GetTable(TableId(1)).info.dropped_ranges_size(), 2);
}

TEST_F(CatalogReconciliationTest, ProvisionalDropStaysConfirmableAfterGapsAreRecorded) {
  proto::CatalogSnapshot snapshot;
  ASSERT_TRUE(snapshot.ParseFromString(copy_.catalog.EncodeSnapshot()));
  auto& record = *snapshot.mutable_tables(0)->mutable_info()->add_dropped_ranges();
  *record.mutable_range() = MakeTimeRange(10, 20);
  record.set_is_provisional(true);
  ASSERT_EQ(copy_.catalog.RestoreSnapshot(snapshot.SerializeAsString()), absl::OkStatus());
  Reconcile({});
  ASSERT_EQ(result_.GetTable(TableId(1)).info.dropped_ranges_size(), 3);
  EXPECT_TRUE(result_.GetTable(TableId(1)).HasProvisionalDrop());
}

TEST_F(CatalogReconciliationTest, RangeThatAnEarlierReleaseOmittedIsNeitherAdoptedNorDeleted) {
  proto::CatalogSnapshot snapshot;
  ASSERT_TRUE(snapshot.ParseFromString(copy_.catalog.EncodeSnapshot()));
  snapshot.set_next_tablet_id(500);
  for (const uint64_t bound : {4, 500}) snapshot.add_unknown_tablet_id_bounds(bound);
  ASSERT_EQ(copy_.catalog.RestoreSnapshot(snapshot.SerializeAsString()), absl::OkStatus());
  Reconcile({{.id = 4, .has_rows = true}, {.id = 5, .bucket = 1, .has_rows = true}});
  EXPECT_THAT(ListAddedTablets(), IsEmpty());
  for (const uint64_t id : {4, 5, 6}) EXPECT_FALSE(result_.IsTabletDropped(TabletId(id))) << id;
}

TEST_F(CatalogReconciliationTest, TabletsWithSkippedIdsAreAdoptedOrKept) {
  for (const uint64_t first_id : {100, 500}) {
    proto::CatalogCommand command;
    command.mutable_skip_ids()->set_first_id(first_id);
    copy_.ApplyCommand(command);
  }
  EXPECT_THAT(copy_.catalog.skipped_tablet_id_bounds(), ElementsAre(4, 500));
  EXPECT_FALSE(copy_.catalog.IsTabletDropped(TabletId(4)));
  Reconcile({{.id = 4, .has_rows = true},
             {.id = 5, .bucket = 1, .has_rows = true},
             {.id = 6, .lower_bound = 20}});
  EXPECT_THAT(ListAddedTablets(), ElementsAre(4, 5));
  EXPECT_THAT(result_.unknown_tablet_id_bounds(), ElementsAre(6, 1000));
  EXPECT_THAT(result_.skipped_tablet_id_bounds(), IsEmpty());
}

TEST(NameHistoryTest, ExpiredColumnNameDoesNotLowerTheMinimumScanTimestamp) {
  proto::TableInfo info;
  info.set_history_retention_ms(1000);
  info.add_former_column_names()->set_end_timestamp(kRecoveryTimestamp / 2);
  info.set_min_scan_timestamp(kRecoveryTimestamp);
  CompleteNameHistory(kRecoveryTimestamp + 1, kRelease06FeatureLevel, info);
  EXPECT_EQ(info.former_column_names_size(), 0);
  EXPECT_EQ(info.min_scan_timestamp(), kRecoveryTimestamp);
}

}  // namespace
}  // namespace nyala::master
