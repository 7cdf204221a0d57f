#include "master/placement/repair_planner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "unit/master/model/cluster_model.h"

namespace nyala::master {
namespace {

constexpr ServerId kVictimId{1};

class RepairPlannerTest : public ::testing::Test {
 protected:
  std::vector<Replacement> PlanAfter(Duration duration) {
    model_.AdvanceTime(duration);
    return PlanAllRepairs(model_, planner_);
  }

  size_t CountReplicas(ServerId server_id) const {
    return model_.catalog.load().GetServerLoad(server_id).member_count;
  }

  ClusterModel model_{{.batch_tablet_count = 64}};
  RepairPlanner planner_{model_.catalog, model_.view, model_.pending, model_.options,
                         model_.random};
};

TEST_F(RepairPlannerTest, WaitsForTheDelayThenSpreadsAllRepairsAtOnce) {
  model_.AddServers(6);
  model_.CreateTable("events", 1000);
  model_.StopServer(kVictimId);
  EXPECT_TRUE(PlanAfter(15s).empty());
  EXPECT_EQ(planner_.CountTablets(TabletCondition::kWaitingForDelay), 500);

  const std::vector<Replacement> repairs = PlanAfter(16s);
  ASSERT_EQ(repairs.size(), 500);
  EXPECT_TRUE(PlanAfter(5s).empty()) << "a second command while the first is in flight";
  std::map<ServerId, int> counts_by_target;
  for (const Replacement& repair : repairs) {
    EXPECT_EQ(repair.old_server_id, kVictimId);
    EXPECT_TRUE(repair.is_repair);
    ++counts_by_target[repair.new_server_id];
    model_.CompleteReplacement(repair);
  }
  for (const auto& [target_id, count] : counts_by_target) EXPECT_NEAR(count, 100, 3);
  EXPECT_TRUE(PlanAfter(1s).empty());
  EXPECT_TRUE(planner_.problems().empty());
  EXPECT_EQ(planner_.under_replicated_count(), 0);
}

TEST_F(RepairPlannerTest, RepairWindowDoublesAsRepairsFinish) {
  model_.options.initial_repair_window = 50;
  model_.AddServers(6);
  model_.CreateTable("events", 1000);
  model_.StopServer(kVictimId);
  std::vector<Replacement> repairs = PlanAfter(31s);
  for (const size_t expected_count : {50, 100, 200, 150}) {
    ASSERT_EQ(repairs.size(), expected_count);
    EXPECT_TRUE(PlanAfter(2s).empty());
    for (const Replacement& repair : repairs) model_.CompleteReplacement(repair);
    repairs = PlanAfter(100ms);
  }
  EXPECT_TRUE(planner_.problems().empty());
}

TEST_F(RepairPlannerTest, LostCommandsHalveTheRepairWindowOnce) {
  model_.options.initial_repair_window = 200;
  model_.AddServers(6);
  model_.CreateTable("events", 1000);
  model_.StopServer(kVictimId);
  for (const Replacement& repair : PlanAfter(31s)) planner_.NoteLostReplacement(repair);
  model_.pending.clear();
  EXPECT_EQ(PlanAfter(100ms).size(), 100);
}

TEST_F(RepairPlannerTest, OneLostCommandBarelyShrinksTheRepairWindow) {
  model_.options.initial_repair_window = 200;
  model_.AddServers(6);
  model_.CreateTable("events", 1000);
  model_.StopServer(kVictimId);
  const std::vector<Replacement> repairs = PlanAfter(31s);
  model_.pending.erase(repairs[0].tablet_id);
  planner_.NoteLostReplacement(repairs[0]);
  model_.CompleteReplacement(repairs[1]);
  EXPECT_GE(PlanAfter(100ms).size(), 2);
}

class UnevenTargetTest : public RepairPlannerTest {
 protected:
  static constexpr ServerId kSlowId{2};

  void AddServerWithDisk() { model_.SetDiskCapacity(model_.AddServer(), 1000 * kGiB); }

  void CreateTableOfLargeTablets(size_t server_count, uint32_t tablet_count) {
    for (size_t count = 0; count < server_count; ++count) AddServerWithDisk();
    const TableId table_id = model_.CreateTable("events", tablet_count);
    for (const TabletId tablet_id : model_.catalog.GetTable(table_id).tablet_ids) {
      model_.tablet_bytes[tablet_id] = 8 * kMiB;
      model_.ElectLeader(tablet_id, model_.view.FindLiveLeader(tablet_id));
    }
  }

  // Each target finishes up to 8 copies, and the slow one up to `slow_copy_count`.
  void RunTick(size_t slow_copy_count) {
    for (const Replacement& repair : PlanAfter(100ms)) {
      model_.AddLearner(repair);
      running_repairs_[repair.new_server_id].push_back(repair);
    }
    for (auto& [target_id, repairs] : running_repairs_) {
      for (size_t count = target_id == kSlowId ? slow_copy_count : 8; count > 0 && !repairs.empty();
           --count, repairs.pop_front()) {
        model_.CompleteReplacement(repairs.front());
      }
    }
  }

  std::map<ServerId, std::deque<Replacement>> running_repairs_;
};

TEST_F(UnevenTargetTest, TargetWithHalfOfTheSpeedDoesNotLengthenTheRepair) {
  CreateTableOfLargeTablets(9, 6000);
  model_.StopServer(kVictimId);
  model_.AdvanceTime(31s);
  int tick_count = 0;
  for (; CountReplicas(kVictimId) > 0 && tick_count < 1000; ++tick_count) RunTick(4);
  // The 2,000 copies need 34 ticks at 60 per tick. With even shares, they take 63.
  EXPECT_LE(tick_count, 38);
}

TEST_F(UnevenTargetTest, StalledTargetDelaysOnlyTheTabletsThatHaveNoOtherTarget) {
  CreateTableOfLargeTablets(4, 2000);
  const size_t blocked_count = 2000 - CountReplicas(kSlowId);
  model_.StopServer(kVictimId);
  model_.AdvanceTime(31s);
  for (int count = 0; count < 100; ++count) RunTick(0);
  EXPECT_EQ(CountReplicas(kVictimId), blocked_count);
  for (int count = 0; count < 100; ++count) RunTick(8);
  EXPECT_EQ(CountReplicas(kVictimId), 0);
}

TEST_F(UnevenTargetTest, LearnersOfUnavailableTabletsDoNotBlockTheirTarget) {
  CreateTableOfLargeTablets(3, 100);
  AddServerWithDisk();
  model_.StopServer(kVictimId);
  for (const Replacement& repair : PlanAfter(31s)) {
    model_.AddLearner(repair);
    model_.ReportReplica(model_.view.FindLiveLeader(repair.tablet_id), repair.tablet_id,
                         model_.GetConfiguration(repair.tablet_id));
  }
  for (int count = 0; count < 100; ++count) RunTick(8);
  EXPECT_GT(planner_.CountUnavailableTablets(), 0);
  EXPECT_EQ(CountReplicas(kVictimId), planner_.CountUnavailableTablets());
}

TEST_F(RepairPlannerTest, DegradedServerIsNoTargetWhileOthersHaveFewCopies) {
  model_.AddServers(8);
  model_.CreateTable("events", 200);
  model_.StopServer(kVictimId);
  model_.AdvanceTime(31s);
  proto::HeartbeatRequest heartbeat = model_.MakeHeartbeat(ServerId(2));
  heartbeat.mutable_degradation()->set_reason(proto::Degradation::SLOW_DISK);
  model_.view.ApplyHeartbeat(heartbeat);
  const std::vector<Replacement> repairs = PlanAllRepairs(model_, planner_);
  EXPECT_EQ(repairs.size(), 75);
  EXPECT_EQ(std::ranges::count(repairs, ServerId(2), &Replacement::new_server_id), 0);
}

TEST(TabletWorklistTest, VisitsOnlyTheTabletsThatAChangeAffects) {
  ClusterModel model;
  model.AddServers(30);
  model.CreateTable("events", 3000);
  model.view.TakeChanges();
  TabletWorklist worklist(model.catalog, model.view);
  const auto count_visits = [&] {
    worklist.NoteChanges(model.view.TakeChanges());
    std::set<TabletId> tablet_ids;
    while (!worklist.empty())
      worklist.VisitTablets(64, [&](TabletId tablet_id) { tablet_ids.insert(tablet_id); });
    return tablet_ids.size();
  };
  EXPECT_EQ(count_visits(), 3000);
  model.StopServer(kVictimId);
  model.AdvanceTime(5s);
  EXPECT_EQ(count_visits(), model.catalog.load().GetServerLoad(kVictimId).member_count);
  model.CreateTable("shipments", 7);
  EXPECT_EQ(count_visits(), 7);
}

TEST_F(RepairPlannerTest, EmptyDiskIsRepairedAtOnceAndNotOnlyOntoTheNewServer) {
  model_.AddServers(8);
  model_.CreateTable("events", 800);
  model_.StopServer(kVictimId);
  const ServerId new_id = model_.AddServer("", "server1:1");
  const std::vector<Replacement> repairs = PlanAfter(100ms);
  EXPECT_EQ(repairs.size(), 300);
  EXPECT_LT(std::ranges::count(repairs, new_id, &Replacement::new_server_id), 50);
}

TEST_F(RepairPlannerTest, NewMasterLeavesStartedRepairsAloneAndCountsTheirLearners) {
  model_.AddServers(6);
  model_.CreateTable("events", 400);
  model_.StopServer(kVictimId);
  size_t started_count = 0;
  for (const Replacement& repair : PlanAfter(31s)) {
    if (repair.new_server_id != ServerId(2)) continue;
    model_.AddLearner(repair);
    ++started_count;
  }

  model_.pending.clear();
  RepairPlanner successor(model_.catalog, model_.view, model_.pending, model_.options,
                          model_.random);
  const std::vector<Replacement> repairs = PlanAllRepairs(model_, successor);
  EXPECT_EQ(repairs.size(), 200 - started_count);
  EXPECT_LE(std::ranges::count(repairs, ServerId(2), &Replacement::new_server_id), 3);
  for (const Replacement& repair : repairs) EXPECT_EQ(repair.expected_configuration_index, 0);
}

TEST_F(RepairPlannerTest, DroppedLearnerIsFollowedByAnotherTarget) {
  model_.AddServers(3);
  const TabletId tablet_id = model_.catalog.GetTable(model_.CreateTable("events", 1)).tablet_ids[0];
  const Configuration original = model_.GetConfiguration(tablet_id);
  model_.AddServers(2);
  model_.StopServer(kVictimId);
  model_.AdvanceTime(31s);
  ServerId previous_target_id;
  for (int attempt = 0; attempt < 10; ++attempt) {
    const std::vector<Replacement> repairs = PlanAfter(100ms);
    ASSERT_EQ(repairs.size(), 1);
    EXPECT_NE(repairs[0].new_server_id, previous_target_id);
    previous_target_id = repairs[0].new_server_id;
    model_.AddLearner(repairs[0]);
    EXPECT_TRUE(PlanAfter(100ms).empty());
    model_.CommitConfiguration(tablet_id, original);
  }
}

TEST_F(RepairPlannerTest, TabletsWithTheFewestLiveVotersGoFirst) {
  model_.AddServers(8);
  model_.CreateTable("events", 400, 1, 5);
  model_.StopServer(ServerId(1));
  model_.StopServer(ServerId(2));
  const std::vector<Replacement> repairs = PlanAfter(31s);
  const auto has_lost_two = [&](const Replacement& repair) {
    const Configuration& configuration = model_.GetConfiguration(repair.tablet_id);
    return configuration.FindMember(ServerId(1)) != nullptr &&
           configuration.FindMember(ServerId(2)) != nullptr;
  };
  EXPECT_TRUE(has_lost_two(repairs.front()));
  EXPECT_FALSE(has_lost_two(repairs.back()));
  EXPECT_TRUE(std::ranges::is_partitioned(repairs, has_lost_two));
}

TEST_F(RepairPlannerTest, SaysWhyRepairWaitsAndResumesWithANewServer) {
  model_.AddServers(3);
  model_.CreateTable("events", 10);
  model_.StopServer(kVictimId);
  EXPECT_TRUE(PlanAfter(31s).empty());
  EXPECT_THAT(planner_.DescribeBlockedRepair(), ::testing::HasSubstr("10 tablets need"));
  model_.AddServer();
  EXPECT_EQ(PlanAfter(100ms).size(), 10);
  EXPECT_EQ(planner_.DescribeBlockedRepair(), "");
}

TEST_F(RepairPlannerTest, RefusedRepairIsRetriedAfterTheInterval) {
  model_.AddServers(3);
  model_.CreateTable("events", 1);
  model_.AddServer();
  model_.StopServer(kVictimId);
  const TabletId tablet_id = PlanAfter(31s).at(0).tablet_id;
  model_.pending.clear();
  planner_.NoteRefusal(tablet_id, model_.view.FindLiveLeader(tablet_id));
  EXPECT_TRUE(PlanAfter(100ms).empty());
  EXPECT_EQ(PlanAfter(1s).size(), 1);
}

TEST_F(RepairPlannerTest, RepairThatAFormerLeaderRefusedIsRetriedAtOnce) {
  model_.AddServers(3);
  model_.CreateTable("events", 1);
  model_.AddServer();
  model_.StopServer(kVictimId);
  const TabletId tablet_id = PlanAfter(31s).at(0).tablet_id;
  const ServerId former_leader_id = model_.view.FindLiveLeader(tablet_id);
  model_.ElectLeader(tablet_id, former_leader_id == ServerId(2) ? ServerId(3) : ServerId(2));
  EXPECT_TRUE(PlanAfter(100ms).empty());
  model_.pending.clear();
  planner_.NoteRefusal(tablet_id, former_leader_id);
  EXPECT_EQ(PlanAfter(100ms).size(), 1);
}

TEST_F(RepairPlannerTest, TabletWithoutAMajorityIsReportedAndNotChanged) {
  model_.AddServers(3);
  model_.CreateTable("events", 1);
  model_.AddServers(2);
  for (const uint64_t server_id : {1, 2, 3}) model_.StopServer(ServerId(server_id));
  EXPECT_TRUE(PlanAfter(60s).empty());
  EXPECT_EQ(planner_.CountTablets(TabletCondition::kNoMajority), 1);
}

TEST_F(RepairPlannerTest, LeaderChangeIsAnOutageOnlyAfterTheLivenessTimeout) {
  model_.AddServers(3);
  const TabletId tablet_id = model_.catalog.GetTable(model_.CreateTable("events", 1)).tablet_ids[0];
  const ServerId leader_id = model_.view.FindLiveLeader(tablet_id);
  model_.ReportReplica(leader_id, tablet_id, model_.GetConfiguration(tablet_id));
  PlanAfter(100ms);
  EXPECT_EQ(planner_.CountTablets(TabletCondition::kChangingLeader), 1);
  EXPECT_EQ(planner_.CountUnavailableTablets(), 0);

  PlanAfter(model_.view.GetLivenessTimeout());
  EXPECT_EQ(planner_.CountUnavailableTablets(), 1);
  model_.StopServer(leader_id);
  PlanAfter(5s);
  EXPECT_EQ(planner_.CountUnavailableTablets(), 1) << "a new diagnosis has restarted the timeout";
}

TEST_F(RepairPlannerTest, TabletIsNotRepairedWhileItIsBeingCreated) {
  model_.AddServers(3);
  const TableId table_id = *model_.BeginOperation(MakeCreateRequest("events", 1));
  const TabletId tablet_id = model_.PlaceBatch(table_id)[0];
  model_.AddServer();
  model_.ElectLeader(tablet_id, ServerId(2));
  model_.StopServer(kVictimId);
  EXPECT_TRUE(PlanAfter(60s).empty());
  model_.AdvanceOperation(table_id);
  EXPECT_EQ(PlanAfter(100ms).size(), 1);
}

TEST_F(RepairPlannerTest, MaintenanceModeSuspendsRepair) {
  model_.AddServers(4);
  model_.CreateTable("events", 40);
  model_.SetServerMode(kVictimId, proto::SERVER_MODE_MAINTENANCE);
  model_.StopServer(kVictimId);
  EXPECT_TRUE(PlanAfter(5min).empty());
  EXPECT_EQ(planner_.CountTablets(TabletCondition::kInMaintenance), 30);
  model_.SetServerMode(kVictimId, proto::SERVER_MODE_NORMAL);
  EXPECT_EQ(PlanAfter(100ms).size(), 30);
}

TEST_F(RepairPlannerTest, DrainIsPacedAndYieldsToRepair) {
  model_.AddServers(8);
  model_.CreateTable("events", 1600);
  const ServerId drained_id(8);
  model_.SetServerMode(drained_id, proto::SERVER_MODE_DRAINING);
  const std::vector<Replacement> moves = PlanAfter(100ms);
  EXPECT_LE(moves.size(), 7 * model_.options.max_moves_per_server);
  for (const Replacement& move : moves) model_.CompleteReplacement(move);

  model_.StopServer(kVictimId);
  const std::vector<Replacement> repairs = PlanAfter(31s);
  EXPECT_EQ(repairs.size(), CountReplicas(kVictimId));
  EXPECT_TRUE(std::ranges::all_of(repairs, &Replacement::is_repair));
  for (const Replacement& repair : repairs) model_.CompleteReplacement(repair);
  for (int round = 0; round < 100; ++round) {
    for (const Replacement& move : PlanAfter(100ms)) model_.CompleteReplacement(move);
  }
  EXPECT_EQ(CountReplicas(drained_id), 0);
  EXPECT_TRUE(planner_.problems().empty());
}

}  // namespace
}  // namespace nyala::master
