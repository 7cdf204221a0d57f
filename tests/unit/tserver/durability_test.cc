// State that a tablet server must take from its disk or from a copy before it answers.
#include "unit/tserver/tserver_fixture.h"

#include "proto/tserver_admin.pb.h"

namespace nyala::tserver {
namespace {

class TabletDurabilityTest : public TserverFixture {
 protected:
  void TransferLeadership(int new_leader) {
    proto::TransferLeadershipRequest request;
    auto& transfer = *request.add_transfers();
    transfer.set_tablet_id(kTabletId.value());
    transfer.set_new_leader_id(GetHost(new_leader).GetServerId().value());
    const int old_leader = WaitForLeader();
    StartCall<proto::TransferLeadershipResponse>(old_leader, proto::METHOD_TRANSFER_LEADERSHIP,
                                                 request);
    ASSERT_EQ(WaitForLeader(old_leader), new_leader);
  }
};

TEST_F(TabletDurabilityTest, CreationIsAnsweredOnlyAfterItsSync) {
  StartCluster();
  nodes_[0]->SetDiskHanging(true);
  const auto call = StartCall<proto::CreateReplicasResponse>(0, proto::METHOD_CREATE_REPLICAS,
                                                             MakeCreateRequest(0, TabletId(3)));
  world_.RunFor(500ms);
  EXPECT_FALSE(call->is_done);
  nodes_[0]->SetDiskHanging(false);
  EXPECT_EQ(WaitForCall(call).status, absl::OkStatus());
}

TEST_F(TabletDurabilityTest, RetryFloorArrivesWithACopyThatLacksTheRecord) {
  options_.retry_record_lifetime = 10s;
  options_.host.log_file_bytes = 1 * kKiB;
  options_.host.max_retained_entry_count = 0;
  StartCluster();
  WriteRows(EncodeRow(Operation::kInsert, 1, 0));
  const int follower = (WaitForLeader() + 1) % kServerCount;
  nodes_[follower]->Crash(simulation::CrashKind::kKill);
  const WriteMessage write = MakeWrite(EncodeRow(Operation::kIncrement, 1, 1), /*writer_id=*/2);
  ASSERT_FALSE(SendWrite(write).has_error());
  // The record expires, and the leader drops the entry as its log grows.
  for (int round = 0; round < 150; ++round) {
    GetHost(WaitForLeader()).FindReplica(kTabletId)->RequestCheckpoint();
    world_.RunFor(100ms);
  }
  ASSERT_EQ(GetMetric(WaitForLeader(), "retry_records"), 0);

  nodes_[follower]->Start();
  ASSERT_TRUE(world_.RunUntil([&] { return GetMetric(follower, "copies_installed_total") > 0; }));
  world_.RunFor(1s);
  TransferLeadership(follower);
  EXPECT_EQ(SendWrite(write).error().code(), TabletError::RETRY_RECORD_EXPIRED);
  EXPECT_EQ(GetRow(1), "1,none");
}

TEST_F(TabletDurabilityTest, ScanBelowTheHistoryFloorIsRefusedAfterARestartWithEarlierClocks) {
  history_retention_ms_ = 1000;
  StartCluster();
  const Timestamp timestamp = WriteRows(EncodeRow(Operation::kInsert, 1, 1)).timestamp();
  WriteRows(EncodeRow(Operation::kUpdate, 1, 2));
  world_.RunFor(5s);
  CheckpointAllReplicas();
  for (simulation::SimulatedNode* node : nodes_) node->clock().SetWallSkew(-1h);
  RestartAllServers();
  EXPECT_EQ(ScanRows(timestamp).error, TabletError::SNAPSHOT_EXPIRED);
}

TEST_F(TabletDurabilityTest, FormerLeaderAnswersNoReadAfterATransferOrARestart) {
  StartCluster();
  WriteRows(EncodeRow(Operation::kInsert, 1, 0));
  for (int64_t count = 1; count <= 6; ++count) {
    const int old_leader = WaitForLeader();
    TransferLeadership((old_leader + 1) % kServerCount);
    IsolateServer(old_leader);
    if (count % 2 == 0) {
      nodes_[old_leader]->Crash(simulation::CrashKind::kKill);
      nodes_[old_leader]->Start();
      world_.RunFor(10ms);
    }
    ASSERT_FALSE(WriteRows(EncodeRow(Operation::kUpdate, 1, count)).has_error());
    EXPECT_TRUE(WaitForResult(StartGet(old_leader, 1)).has_error());
    EXPECT_EQ(GetRow(1), absl::StrCat(count, ",none"));
    world_.network().Heal();
    world_.RunFor(3s);
  }
}

}  // namespace
}  // namespace nyala::tserver
