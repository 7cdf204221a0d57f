// Tablet splits, without a master.
#include <array>
#include <string>

#include "base/release.h"
#include "proto/tserver_split.pb.h"
#include "schema/schema_alteration.h"
#include "unit/tserver/tserver_fixture.h"

namespace nyala::tserver {
namespace {

constexpr TabletId kLeftId{10};
constexpr TabletId kRightId{11};

// The tablet starts with the IDs 0 to 99, of which the even ones are in a segment.
class SplitTest : public TserverFixture {
 protected:
  void SetUp() override {
    heartbeat_response_.set_feature_level(kRelease06FeatureLevel);
    StartCluster();
    for (const int first_id : {0, 1}) {
      CheckpointAllReplicas();
      std::string rows;
      for (int id = first_id; id < 100; id += 2) rows += EncodeRow(Operation::kInsert, id, id);
      ASSERT_FALSE(WriteRows(rows).has_error());
    }
  }

  std::string EncodeId(int64_t id) const {
    return *schema::EncodeKey(*schema_, {{schema::Value(id)}});
  }

  CallRef<proto::SplitTabletsResponse> StartSplit(int64_t first_right_id,
                                                  TabletId left_id = kLeftId) {
    proto::SplitTabletsRequest request;
    auto& tablet = *request.add_tablets();
    tablet.set_tablet_id(tablet_id_.value());
    tablet.mutable_split()->set_split_key(EncodeId(first_right_id));
    tablet.mutable_split()->set_left_tablet_id(left_id.value());
    tablet.mutable_split()->set_right_tablet_id(left_id.value() + 1);
    return StartCall<proto::SplitTabletsResponse>(WaitForLeader(), proto::METHOD_SPLIT_TABLETS,
                                                  request);
  }

  void SplitTablet(int64_t first_right_id, TabletId left_id = kLeftId) {
    const auto result = WaitForResult(StartSplit(first_right_id, left_id));
    ASSERT_EQ(result.split().voter_ids_size(), kServerCount) << result.error().message();
  }

  void ReleaseParentRows() {
    tablet_id_ = kTabletId;
    proto::AlterTabletsRequest request;
    request.add_tablet_ids(kTabletId.value());
    request.set_release_rows(true);
    ASSERT_FALSE(WaitForResult(StartCall<proto::AlterTabletsResponse>(
                                   WaitForLeader(), proto::METHOD_ALTER_TABLETS, request))
                     .has_error());
    world_.RunFor(2s);
  }

  // Later requests address `tablet_id`.
  void ExpectRows(TabletId tablet_id, int64_t first_id, int64_t end_id) {
    tablet_id_ = tablet_id;
    CountsById expected;
    for (int64_t id = first_id; id < end_id; ++id) expected[id] = id;
    EXPECT_EQ(ScanRows(GetTimestamp(WaitForLeader())).counts, expected);
    ExpectEqualChecksums(end_id - first_id);
  }

  int64_t SumMetric(std::string_view name) {
    return GetMetric(0, name) + GetMetric(1, name) + GetMetric(2, name);
  }
};

TEST_F(SplitTest, RepeatedSplitsShareTheExtentsAcrossARestart) {
  CheckpointAllReplicas();
  const storage::ExtentUsage usage = GetHost(0).GetExtentStore().GetUsage();
  SplitTablet(50);
  tablet_id_ = kRightId;
  SplitTablet(75, TabletId(20));
  world_.RunFor(100ms);
  EXPECT_EQ(SumMetric("child_replicas_created_total"), 4 * kServerCount);
  EXPECT_EQ(GetHost(0).GetExtentStore().GetUsage().file_bytes, usage.file_bytes);
  RestartAllServers();
  ExpectRows(kLeftId, 0, 50);
  ExpectRows(TabletId(20), 50, 75);
  ExpectRows(TabletId(21), 75, 100);
  EXPECT_EQ(SumMetric("copies_started_total"), 0);
  EXPECT_EQ(SumMetric("child_replicas_created_total"), 4 * kServerCount);
}

TEST_F(SplitTest, ChildKeepsTheHistoryAndRefusesTheKeysOfItsSibling) {
  const Timestamp scan_timestamp = GetTimestamp(WaitForLeader());
  WriteRows(EncodeRow(Operation::kDelete, 7));
  SplitTablet(50);
  tablet_id_ = kLeftId;
  EXPECT_GT(WriteRows(EncodeRow(Operation::kIncrement, 49, 1)).timestamp(), scan_timestamp);
  EXPECT_EQ(GetRow(49), "50,none");
  EXPECT_EQ(GetRow(7), "absent");
  EXPECT_EQ(ScanRows(scan_timestamp).counts.size(), 50);
  EXPECT_EQ(GetRow(50), "INVALID_REQUEST");
  EXPECT_EQ(WriteRows(EncodeRow(Operation::kDelete, 50)).error().code(),
            TabletError::INVALID_REQUEST);
}

// A client accepts a result with a term if a follower has that term, which a split does not raise.
TEST_F(SplitTest, GetIsNotLeftToTheClientToConfirmWhileTheSplitIsProposed) {
  const int leader = WaitForLeader();
  proto::GetRequest request;
  request.set_confirmation(proto::GetRequest::BY_CLIENT);
  auto& read = *request.add_reads();
  read.set_tablet_id(kTabletId.value());
  read.set_schema_version(schema_->version());
  read.add_encoded_keys(EncodeId(1));
  const auto start_get = [&] {
    return StartCall<proto::GetResponse>(leader, proto::METHOD_GET, request);
  };
  ASSERT_NE(WaitForResult(start_get()).term(), 0);

  const replication::Replica& replica = *GetHost(leader).FindReplica(kTabletId);
  const LogIndex flush_index = replica.GetAppliedEntry().index + 1;
  StartSplit(50);
  ASSERT_TRUE(world_.RunUntil([&] { return replica.GetAppliedEntry().index == flush_index; }));
  // The leader flushes and proposes the split, which cannot commit.
  for (int server = 0; server < kServerCount; ++server)
    nodes_[server]->SetDiskHanging(server != leader);
  world_.RunFor(100ms);
  const int64_t get_count = GetMetric(leader, "get_requests_total");
  const auto get = start_get();
  ASSERT_TRUE(world_.RunUntil([&] { return GetMetric(leader, "get_requests_total") > get_count; }));
  ASSERT_EQ(SumMetric("splits_applied_total"), 0);
  for (const auto& node : nodes_) node->SetDiskHanging(false);
  EXPECT_EQ(WaitForResult(get).term(), 0);
  ExpectRows(kLeftId, 0, 50);
}

TEST_F(SplitTest, EveryReplicaOfAReleasedParentAnswersRetries) {
  WriteMessage applied = MakeWrite(EncodeRow(Operation::kIncrement, 1, 1));
  WriteMessage unapplied = MakeWrite(EncodeRow(Operation::kIncrement, 1, 1), /*writer_id=*/2);
  const Timestamp timestamp = SendWrite(applied).timestamp();
  SplitTablet(50);
  ReleaseParentRows();
  RestartAllServers();
  EXPECT_EQ(SendWrite(unapplied).error().code(), TabletError::INVALID_REQUEST);
  unapplied.request.mutable_header()->set_supports_splits(true);
  for (int server = 0; server < kServerCount; ++server) {
    EXPECT_EQ(WaitForResult(StartWrite(server, applied)).timestamp(), timestamp);
    const TabletError error = WaitForResult(StartWrite(server, unapplied)).error();
    EXPECT_EQ(error.code(), TabletError::TABLET_SPLIT);
    EXPECT_EQ(error.split().right_tablet_id(), kRightId.value());
    EXPECT_EQ(error.right_hint().voters_size(), kServerCount);
  }
}

TEST_F(SplitTest, ReleaseFreesTheExtentsThatNoChildUses) {
  SplitTablet(50);
  world_.RunFor(1s);
  for (const TabletId id : {kLeftId, kRightId}) GetHost(0).DeleteDroppedReplica(id);
  world_.RunFor(1s);
  EXPECT_GT(GetHost(0).GetExtentStore().GetUsage().file_bytes, 0);
  ReleaseParentRows();
  EXPECT_EQ(GetHost(0).GetExtentStore().GetUsage().file_bytes, 0);
}

TEST_F(SplitTest, ParentWithoutAMajorityReleasesItsRows) {
  SplitTablet(50);
  world_.RunFor(1s);
  for (const TabletId id : {kLeftId, kRightId}) GetHost(0).DeleteDroppedReplica(id);
  for (const int server : {1, 2}) nodes_[server]->Crash(simulation::CrashKind::kKill);
  world_.RunFor(5s);
  EXPECT_GT(GetHost(0).GetExtentStore().GetUsage().file_bytes, 0);
  proto::AlterTabletsRequest request;
  request.add_tablet_ids(kTabletId.value());
  request.set_release_rows(true);
  const auto call = StartCall<proto::AlterTabletsResponse>(0, proto::METHOD_ALTER_TABLETS, request);
  world_.RunFor(2s);
  EXPECT_EQ(GetHost(0).GetExtentStore().GetUsage().file_bytes, 0);
}

TEST_F(SplitTest, SuggestedKeyHalvesTheRowsWithinTheBounds) {
  const auto suggest_key = [&](uint64_t min_data_bytes = 1) {
    proto::SuggestSplitKeysRequest request;
    request.set_tablet_id(tablet_id_.value());
    request.set_min_data_bytes(min_data_bytes);
    const auto call = StartCall<proto::SuggestSplitKeysResponse>(
        WaitForLeader(), proto::METHOD_SUGGEST_SPLIT_KEYS, request);
    const auto keys = WaitForCall(call).response.primary_keys();
    return keys.empty() ? "" : keys[0];
  };
  EXPECT_EQ(suggest_key(1 * kMiB), "");
  EXPECT_GE(suggest_key(), EncodeId(45));
  EXPECT_LE(suggest_key(), EncodeId(55));
  SplitTablet(80);
  tablet_id_ = kRightId;
  EXPECT_EQ(suggest_key(), EncodeId(90));
  SplitTablet(99, TabletId(20));
  tablet_id_ = TabletId(21);
  EXPECT_EQ(suggest_key(), "");
}

TEST_F(SplitTest, ParentRefusesLaterChanges) {
  SplitTablet(50);
  EXPECT_EQ(WaitForResult(StartSplit(60, TabletId(20))).split().split_key(), EncodeId(50));
  EXPECT_EQ(WaitForResult(StartAlteration(nullptr)).error().code(), TabletError::TABLET_SPLIT);
  const int leader = WaitForLeader();
  proto::ReplaceReplicaRequest::Replacement removal;
  removal.set_old_server_id(GetHost((leader + 1) % kServerCount).GetServerId().value());
  EXPECT_EQ(GetHost(leader).FindReplica(kTabletId)->ReplaceReplica(removal),
            absl::FailedPreconditionError("the tablet has logged a split"));
}

TEST_F(SplitTest, KeyAtOrBeyondABoundAndSealedTabletAreRefused) {
  SplitTablet(50);
  tablet_id_ = kRightId;
  for (const int id : {49, 50}) {
    EXPECT_EQ(WaitForResult(StartSplit(id, TabletId(20))).error().code(),
              TabletError::INVALID_REQUEST);
  }
  WaitForResult(StartAlteration(nullptr));
  EXPECT_EQ(WaitForResult(StartSplit(60, TabletId(20))).error().code(),
            TabletError::TABLET_DROPPED);
}

TEST_F(SplitTest, ServerThatMissedTwoSplitsCreatesItsReplicasWithoutACopy) {
  const int follower = (WaitForLeader() + 1) % kServerCount;
  nodes_[follower]->Crash(simulation::CrashKind::kPowerLoss);
  SplitTablet(50);
  tablet_id_ = kLeftId;
  SplitTablet(25, TabletId(20));
  world_.RunFor(1s);
  nodes_[follower]->Start();
  world_.network().ResetConnections("client");
  world_.RunFor(10s);
  ExpectRows(TabletId(21), 25, 50);
  EXPECT_EQ(GetMetric(follower, "child_replicas_created_total"), 4);
  EXPECT_EQ(GetMetric(follower, "copies_started_total"), 0);
}

TEST_F(SplitTest, ServerThatMissedTheReleaseCopiesTheChildren) {
  const int follower = (WaitForLeader() + 1) % kServerCount;
  nodes_[follower]->Crash(simulation::CrashKind::kPowerLoss);
  SplitTablet(50);
  ReleaseParentRows();
  nodes_[follower]->Start();
  world_.network().ResetConnections("client");
  world_.RunFor(10s);
  ExpectRows(kLeftId, 0, 50);
  EXPECT_EQ(GetMetric(follower, "copies_installed_total"), 2);
}

TEST_F(SplitTest, ParentDoesNotRecreateADeletedChildAfterARestart) {
  SplitTablet(50);
  world_.RunFor(1s);
  for (int server = 0; server < kServerCount; ++server)
    GetHost(server).DeleteDroppedReplica(kLeftId);
  for (int count = 0; count < 2; ++count) {
    world_.RunFor(1s);
    RestartAllServers();
    for (int server = 0; server < kServerCount; ++server) {
      EXPECT_EQ(GetHost(server).FindReplica(kLeftId), nullptr);
    }
  }
}

TEST_F(SplitTest, PowerLossBeforeAnyChildExistsOnlyDelaysThem) {
  StartSplit(50);
  ASSERT_TRUE(world_.RunUntil([&] { return SumMetric("splits_applied_total") > 0; }));
  ASSERT_EQ(SumMetric("child_replicas_created_total"), 0);
  RestartAllServers();
  ExpectRows(kLeftId, 0, 50);
  ExpectRows(kRightId, 50, 100);
}

TEST_F(SplitTest, ReplicasAreDerivedFromAnAncestorThatLacksTheSplit) {
  world_.RunFor(1s);
  proto::DeriveReplicasRequest request;
  auto& tablet = *request.add_tablets();
  tablet.set_ancestor_tablet_id(kTabletId.value());
  tablet.mutable_lineage()->set_tablet_id(kLeftId.value());
  tablet.mutable_lineage()->set_root_tablet_id(kTabletId.value());
  tablet.mutable_lineage()->set_key_start(EncodeId(20));
  tablet.mutable_lineage()->set_key_end(EncodeId(30));
  *tablet.mutable_configuration() =
      GetHost(0).FindReplica(kTabletId)->GetStatus().committed_configuration();
  for (int server = 0; server < kServerCount; ++server) {
    request.set_boot_id(GetHost(server).GetBootId().value());
    ASSERT_EQ(WaitForCall(StartCall<proto::DeriveReplicasResponse>(
                              server, proto::METHOD_DERIVE_REPLICAS, request))
                  .status,
              absl::OkStatus());
  }
  ExpectRows(kLeftId, 20, 30);
}

}  // namespace
}  // namespace nyala::tserver
