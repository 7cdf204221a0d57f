#include "master/view/cluster_view.h"

#include <gtest/gtest.h>

#include "master/ddl/garbage_collector.h"
#include "master/ddl/rolling_ranges.h"
#include "master/view/report_credit.h"
#include "replication/replica_report.h"
#include "unit/master/model/cluster_model.h"

namespace nyala::master {
namespace {

class ClusterViewTest : public ::testing::Test {
 protected:
  ClusterViewTest() {
    model_.AddServers(3);
    tablet_id_ = model_.catalog.GetTable(model_.CreateTable("events", 1)).tablet_ids[0];
    leader_id_ = model_.GetConfiguration(tablet_id_).members[0].id.server_id;
    follower_id_ = model_.GetConfiguration(tablet_id_).members[1].id.server_id;
  }

  ServerState GetState(ServerId server_id) { return view_.FindServer(server_id)->state; }

  InventoryCheckResult FindGarbage(ServerId server_id) {
    return FindGarbageReplicas(model_.catalog, *view_.FindServer(server_id), 100);
  }

  ClusterModel model_;
  ClusterView& view_ = model_.view;
  TabletId tablet_id_;
  ServerId leader_id_;
  ServerId follower_id_;
};

TEST_F(ClusterViewTest, SilentServerIsDeadAfterTheRepairDelay) {
  model_.StopServer(follower_id_);
  model_.AdvanceTime(1s);
  EXPECT_EQ(GetState(follower_id_), ServerState::kLive);
  model_.AdvanceTime(29s);
  EXPECT_EQ(GetState(follower_id_), ServerState::kSilent);
  model_.AdvanceTime(1s);
  EXPECT_EQ(GetState(follower_id_), ServerState::kDead);
  model_.ResumeServer(follower_id_);
  model_.AdvanceTime(100ms);
  EXPECT_EQ(GetState(follower_id_), ServerState::kLive);
}

TEST_F(ClusterViewTest, ReportOfManyCopiesCausesNoInventoryCheckAndNoVisitToTheirTablets) {
  const TableId table_id = model_.CreateTable("shipments", 100);
  const ServerId target_id = model_.AddServer();
  view_.UpdateUnlistedReplicas(target_id);
  replication::ReplicaReportWriter writer;
  for (const TabletId tablet_id : model_.catalog.GetTable(table_id).tablet_ids) {
    Configuration configuration = model_.GetConfiguration(tablet_id);
    configuration.index = 5;
    configuration.members.push_back({{target_id, 5}, Role::kLearner});
    proto::ReplicaStatus status;
    status.set_tablet_id(tablet_id.value());
    status.set_added_index(5);
    *status.mutable_committed_configuration() = ToProto(configuration);
    writer.AddStatus(status);
  }
  proto::HeartbeatRequest heartbeat = model_.MakeHeartbeat(target_id);
  heartbeat.set_replica_report(writer.Finish());
  view_.TakeChanges();
  ASSERT_TRUE(view_.ApplyHeartbeat(heartbeat));

  EXPECT_FALSE(view_.FindServer(target_id)->needs_inventory_check);
  EXPECT_EQ(view_.FindServer(target_id)->unlisted_ids.size(), 100);
  const ClusterChanges changes = view_.TakeChanges();
  EXPECT_TRUE(changes.has_newer_configuration);
  EXPECT_TRUE(changes.tablet_ids.empty());
}

TEST(ClusterTimeTest, ServersOfOneMachineShareOneVote) {
  constexpr Duration kTrueTime = 1000h;
  constexpr Duration kFastTime = kTrueTime + 48h;
  ClusterModel model;
  for (const std::string address : {"fast:1", "fast:2", "fast:3", "second:1", "third:1"}) {
    proto::HeartbeatRequest heartbeat = model.MakeHeartbeat(model.AddServer("", address));
    heartbeat.set_wall_time_ms((address.starts_with("fast") ? kFastTime : kTrueTime) / 1ms);
    model.view.ApplyHeartbeat(heartbeat);
  }
  const ClusterTime time = ComputeClusterTime(model.catalog, model.view, kFastTime.count());
  EXPECT_EQ(time.current, kTrueTime / 1us);
  EXPECT_EQ(time.reached, kTrueTime / 1us);
}

TEST_F(ClusterViewTest, PauseOfTheMasterIsNotSilence) {
  view_.AdvanceTime(1h);
  EXPECT_EQ(view_.CountServersAcceptingReplicas(), 3);
}

TEST_F(ClusterViewTest, RestartedMasterTreatsServersAsUnknownAndHoldsCreation) {
  ClusterModel restarted;
  ASSERT_TRUE(restarted.catalog.RestoreSnapshot(model_.catalog.EncodeSnapshot()).ok());
  EXPECT_EQ(restarted.view.FindServer(leader_id_)->state, ServerState::kUnknown);
  EXPECT_TRUE(absl::IsUnavailable(restarted.BeginOperation(MakeCreateRequest("a", 2)).status()));
  restarted.AdvanceTime(29s);
  EXPECT_EQ(restarted.view.FindServer(leader_id_)->state, ServerState::kSilent);
}

TEST_F(ClusterViewTest, NewIdAtAKnownAddressReplacesTheOldServer) {
  model_.StopServer(follower_id_);
  const std::string address = view_.FindServer(follower_id_)->address;
  const ServerId new_id = model_.AddServer("", address);
  model_.AdvanceTime(100ms);
  EXPECT_EQ(GetState(follower_id_), ServerState::kLost);
  EXPECT_EQ(view_.FindServerByAddress(address)->id, new_id);
}

TEST_F(ClusterViewTest, NewAddressEntersTheDirectory) {
  const uint64_t known_counter = view_.directory().rbegin()->first;
  proto::HeartbeatRequest heartbeat = model_.MakeHeartbeat(leader_id_);
  heartbeat.mutable_server()->set_address("elsewhere:1");
  ASSERT_TRUE(view_.ApplyHeartbeat(heartbeat));
  EXPECT_EQ(view_.directory().size(), 3);
  EXPECT_EQ(view_.directory().upper_bound(known_counter)->second.server_id, leader_id_);
  EXPECT_TRUE(view_.directory().upper_bound(known_counter)->second.has_moved);
  EXPECT_EQ(GetState(leader_id_), ServerState::kLive);
}

TEST_F(ClusterViewTest, ServerIsNeitherLiveNorDeadDuringALongFullReport) {
  model_.StopServer(follower_id_);
  for (Duration elapsed{}; elapsed < 2 * model_.options.repair_delay; elapsed += 500ms) {
    proto::HeartbeatRequest heartbeat = model_.MakeHeartbeat(follower_id_);
    heartbeat.set_is_full_report(elapsed == Duration());
    heartbeat.set_is_full_report_unfinished(true);
    ASSERT_TRUE(view_.ApplyHeartbeat(heartbeat));
    model_.AdvanceTime(500ms);
    ASSERT_EQ(GetState(follower_id_), ServerState::kSilent);
  }
  ASSERT_TRUE(view_.ApplyHeartbeat(model_.MakeHeartbeat(follower_id_)));
  EXPECT_EQ(GetState(follower_id_), ServerState::kLive);
}

TEST(ReportCreditTest, BoundsTheOpenGrantsUntilTheyAreUsedOrExpire) {
  ReportCredit credit(100);
  for (uint64_t server_id = 1; server_id <= ReportCredit::kMaxGrantCount; ++server_id) {
    ASSERT_EQ(credit.RenewGrant(ServerId(server_id), 500, 0s), 100);
  }
  EXPECT_EQ(credit.RenewGrant(ServerId(1000), 500, 0s), 0);
  EXPECT_EQ(credit.RenewGrant(ServerId(1), 400, 0s), 100);
  EXPECT_EQ(credit.RenewGrant(ServerId(1), 0, 0s), 0);
  EXPECT_EQ(credit.RenewGrant(ServerId(1000), 500, 0s), 100);
  EXPECT_EQ(credit.RenewGrant(ServerId(1001), 500, 900ms), 0);
  EXPECT_EQ(credit.RenewGrant(ServerId(1001), 500, 1s), 100);
}

TEST_F(ClusterViewTest, OvertakenReportIsIgnoredAndANewBootNeedsAFullReport) {
  proto::HeartbeatRequest delayed = model_.MakeHeartbeat(leader_id_);
  delayed.set_is_full_report(true);
  EXPECT_TRUE(view_.ApplyHeartbeat(model_.MakeHeartbeat(leader_id_)));
  EXPECT_FALSE(view_.ApplyHeartbeat(delayed));
  EXPECT_EQ(view_.FindLiveLeader(tablet_id_), leader_id_);

  proto::HeartbeatRequest rebooted = model_.MakeHeartbeat(leader_id_);
  rebooted.mutable_boot_history()->add_positions()->set_boot_id(2);
  EXPECT_FALSE(view_.ApplyHeartbeat(rebooted));
  rebooted.set_is_full_report(true);
  rebooted.set_sequence_number(rebooted.sequence_number() + 1);
  EXPECT_TRUE(view_.ApplyHeartbeat(rebooted));
  EXPECT_FALSE(view_.FindLiveLeader(tablet_id_));
  EXPECT_TRUE(view_.FindServer(leader_id_)->inventory.empty());
}

TEST_F(ClusterViewTest, ResumedLeaderOfAnOldTermIsIgnored) {
  model_.ElectLeader(tablet_id_, follower_id_);
  model_.ReportReplica(leader_id_, tablet_id_, model_.GetConfiguration(tablet_id_), Term(1));
  EXPECT_EQ(view_.FindLiveLeader(tablet_id_), follower_id_);
  EXPECT_EQ(view_.FindServer(leader_id_)->leader_count, 0);
}

TEST_F(ClusterViewTest, ExcludedReplicaIsGarbageWhenItsServerReturns) {
  const ServerId new_id = model_.AddServer();
  model_.StopServer(follower_id_);
  const Replacement repair{tablet_id_, 0, follower_id_, new_id, true};
  model_.AddLearner(repair);
  EXPECT_EQ(FindGarbage(follower_id_).request.deletions_size(), 0);
  model_.CompleteReplacement(repair);
  const InventoryCheckResult verdict = FindGarbage(follower_id_);
  ASSERT_EQ(verdict.request.deletions_size(), 1);
  EXPECT_EQ(verdict.request.deletions(0).excluding_configuration().index(), 2);
  EXPECT_EQ(FindGarbage(new_id).request.deletions_size(), 0);
}

TEST_F(ClusterViewTest, ReplicaThatIsAheadOfTheCatalogIsNotGarbage) {
  const ServerId new_id = model_.AddServer();
  Configuration newer = model_.GetConfiguration(tablet_id_);
  newer.index = 7;
  newer.members.push_back({{new_id, 7}, Role::kLearner});
  model_.ReportReplica(new_id, tablet_id_, newer);
  model_.ReportReplica(new_id, TabletId(1000), newer);
  const InventoryCheckResult verdict = FindGarbage(new_id);
  EXPECT_EQ(verdict.request.deletions_size(), 0);
  EXPECT_TRUE(verdict.has_undecided_replica);
}

TEST_F(ClusterViewTest, DroppedTabletIsGarbageOnlyAfterTheSeal) {
  proto::DropTableRequest drop;
  drop.set_name("events");
  const TableId table_id = *model_.BeginOperation(drop);
  model_.AdvanceOperation(table_id);
  EXPECT_EQ(FindGarbage(leader_id_).request.deletions_size(), 0);
  model_.AdvanceOperation(table_id);
  EXPECT_EQ(FindGarbage(leader_id_).request.deletions_size(), 1);
}

}  // namespace
}  // namespace nyala::master
