// Splits in the catalog, in location pages, and the validation of their keys.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "master/ddl/garbage_collector.h"
#include "master/ddl/table_limits.h"
#include "master/locations.h"
#include "master/split/split_keys.h"
#include "rpc/location_page.h"
#include "unit/master/model/cluster_model.h"

namespace nyala::master {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

// The table has two buckets in each of the ranges [0, 10) and [10, 20).
class SplitCatalogTest : public ::testing::Test {
 protected:
  SplitCatalogTest() {
    model_.AddServers(3);
    table_id_ = model_.CreateTable("events", 2, 2);
    root_ids_ = GetTable().root_ids;
    alteration_.set_table_id(table_id_.value());
  }

  const Table& GetTable() const { return catalog_.GetTable(table_id_); }

  void ExpectSnapshotRoundTrip() {
    const std::string snapshot = catalog_.EncodeSnapshot();
    const std::vector<TabletId> tablet_ids = GetTable().tablet_ids;
    ASSERT_EQ(catalog_.RestoreSnapshot(snapshot), absl::OkStatus());
    EXPECT_EQ(catalog_.EncodeSnapshot(), snapshot);
    EXPECT_EQ(GetTable().tablet_ids, tablet_ids);
  }

  int CountDeletions() {
    return FindGarbageReplicas(catalog_, *model_.view.FindServer(ServerId(1)), 100, {})
        .request.deletions_size();
  }

  void ForgetSplit(TabletId parent_id) {
    proto::CatalogCommand command;
    command.mutable_forget_splits()->set_table_id(table_id_.value());
    command.mutable_forget_splits()->add_splits()->set_parent_tablet_id(parent_id.value());
    model_.ApplyCommand(command);
  }

  ClusterModel model_;
  Catalog& catalog_ = model_.catalog;
  TableId table_id_;
  std::vector<TabletId> root_ids_;
  proto::AlterTableRequest alteration_;
};

TEST_F(SplitCatalogTest, NoReplicaIsGarbageBeforeTheSplitIsForgotten) {
  model_.ReserveSplit(root_ids_[0], 50);
  model_.ReserveSplit(root_ids_[0], 60);
  ExpectSnapshotRoundTrip();
  const proto::TabletSplit split = catalog_.reserved_splits().at(root_ids_[0]).split;
  EXPECT_EQ(split.split_key(), EncodePrimaryKey(50));
  EXPECT_FALSE(catalog_.IsTabletDropped(TabletId(split.left_tablet_id())));
  EXPECT_EQ(GetTable().tablet_ids, root_ids_);
  EXPECT_EQ(catalog_.CountPlannedTablets(), 5);

  const auto [left_id, right_id] = model_.PublishSplit(root_ids_[0]);
  ExpectSnapshotRoundTrip();
  EXPECT_THAT(GetTable().tablet_ids,
              ElementsAre(left_id, right_id, root_ids_[1], root_ids_[2], root_ids_[3]));
  EXPECT_EQ(GetTable().info.version(), 1);
  EXPECT_EQ(CountDeletions(), 0);
  ForgetSplit(root_ids_[0]);
  ExpectSnapshotRoundTrip();
  EXPECT_EQ(CountDeletions(), 1);
}

TEST_F(SplitCatalogTest, KeyOutsideTheParentReservesNothing) {
  const auto [left_id, right_id] = model_.SplitTablet(root_ids_[0], 50);
  model_.ReserveSplit(left_id, 50);
  model_.ReserveSplit(right_id, 50);
  EXPECT_TRUE(catalog_.reserved_splits().empty());
}

TEST_F(SplitCatalogTest, AlterationCoversTheSplitsOfEveryStage) {
  alteration_.set_schema_alteration(EncodeColumnAddition("note"));
  *alteration_.add_drop_ranges() = MakeTimeRange(0, 10);
  *alteration_.add_add_ranges() = MakeTimeRange(20, 30);
  ASSERT_TRUE(model_.BeginOperation(alteration_).ok());
  const std::vector<TabletId> new_ids = model_.PlaceBatch(table_id_);
  const auto kept_ids = model_.SplitTablet(root_ids_[2], 50);
  EXPECT_FALSE(GetTable().IsCreatingTablet(kept_ids[0]));
  ExpectSnapshotRoundTrip();

  model_.AdvanceOperation(table_id_);
  const auto dropped_ids = model_.SplitTablet(root_ids_[0], 50);
  model_.ReserveSplit(dropped_ids[1], 70);
  const TabletId reserved_id(catalog_.next_tablet_id().value() - 1);
  ExpectSnapshotRoundTrip();
  EXPECT_THAT(GetTable().ListDroppedTablets(),
              ElementsAre(dropped_ids[0], dropped_ids[1], root_ids_[1]));
  ForgetSplit(root_ids_[0]);
  EXPECT_TRUE(catalog_.published_splits().contains(root_ids_[0]));

  model_.AdvanceOperation(table_id_);
  ExpectSnapshotRoundTrip();
  EXPECT_TRUE(catalog_.IsTabletDropped(dropped_ids[1]));
  EXPECT_TRUE(catalog_.IsTabletDropped(reserved_id));
  EXPECT_THAT(GetTable().ListKeptTablets(), ElementsAre(kept_ids[0], kept_ids[1], root_ids_[3]));
  EXPECT_THAT(GetTable().tablet_ids,
              ElementsAre(kept_ids[0], kept_ids[1], root_ids_[3], new_ids[0], new_ids[1]));
}

TEST_F(SplitCatalogTest, TableDropRemovesEverySplit) {
  const auto child_ids = model_.SplitTablet(root_ids_[0], 50);
  model_.ReserveSplit(child_ids[0], 20);
  proto::DropTableRequest request;
  request.set_name("events");
  model_.FinishOperation(*model_.BeginOperation(request));
  for (uint64_t id = root_ids_[0].value(); id < catalog_.next_tablet_id().value(); ++id) {
    EXPECT_TRUE(catalog_.IsTabletDropped(TabletId(id))) << id;
  }
}

TEST_F(SplitCatalogTest, PageEndsOnlyBetweenPartitions) {
  EXPECT_EQ(CheckSplitSupport(GetTable(), {}), absl::OkStatus());
  model_.SplitTablet(model_.SplitTablet(root_ids_[0], 50)[0], 20);
  EXPECT_THAT(CheckSplitSupport(GetTable(), {}).ToString(), HasSubstr("upgrade this client"));

  auto page = ListLocations(catalog_, model_.view, GetTable(), {}, /*max_tablet_count=*/2, true);
  EXPECT_TRUE(page.has_more());
  std::vector<std::string> start_keys;
  const auto locations = rpc::DecodeLocations(page);
  for (const rpc::IndexedLocation& location : locations.value()) {
    EXPECT_EQ(location.lineage->root_tablet_id(), root_ids_[0].value());
    start_keys.push_back(location.lineage->key_start());
  }
  EXPECT_THAT(start_keys, ElementsAre("", EncodePrimaryKey(20), EncodePrimaryKey(50)));
  page.mutable_lineages()->RemoveLast();
  EXPECT_FALSE(rpc::DecodeLocations(page).ok());
}

TEST_F(SplitCatalogTest, InvalidKeysAreNamed) {
  proto::SplitTableRequest request = MakeSplitRequest(table_id_.value(), {7}, /*time=*/20);
  const SplitPoint point = DecodeSplitPoints(GetTable().info, request).value()[0];
  EXPECT_THAT(FindTabletToSplit(GetTable(), point).status().ToString(),
              HasSubstr("cannot be split at (id=7, time=20)"));
  request.add_primary_keys("x");
  EXPECT_THAT(DecodeSplitPoints(GetTable().info, request).status().ToString(),
              HasSubstr("primary_keys[1] is not a primary key of table 'events'"));
  request = MakeSplitRequest(table_id_.value(), std::vector<int64_t>(kMaxSplitRequestKeyCount + 1));
  EXPECT_TRUE(absl::IsInvalidArgument(DecodeSplitPoints(GetTable().info, request).status()));
}

TEST_F(SplitCatalogTest, LimitsCountReservedSplits) {
  model_.options.max_tablet_count = 6;
  const DdlEnvironment environment{catalog_, model_.view, model_.options};
  EXPECT_EQ(CheckSplitCapacity(environment, GetTable(), 2, kMaxSplitKeyBytes), absl::OkStatus());
  model_.ReserveSplit(root_ids_[0], 50);
  EXPECT_TRUE(absl::IsResourceExhausted(CheckSplitCapacity(environment, GetTable(), 2, 0)));
  EXPECT_TRUE(
      absl::IsInvalidArgument(CheckSplitCapacity(environment, GetTable(), 1, kMaxSplitKeyBytes)));
}

}  // namespace
}  // namespace nyala::master
