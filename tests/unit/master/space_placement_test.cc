// Placement, repair and balancing by disk space and by host.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "unit/master/model/cluster_model.h"

namespace nyala::master {
namespace {

using ::testing::HasSubstr;

void SetTabletBytes(ClusterModel& model, TabletId tablet_id, uint64_t byte_count) {
  model.tablet_bytes[tablet_id] = byte_count;
  model.ElectLeader(tablet_id, model.view.GetLeader(tablet_id).server_id);
}

int32_t CountReplicas(const ClusterModel& model, uint64_t server_number) {
  return model.catalog.load().GetServerLoad(ServerId(server_number)).member_count;
}

void LoseServer(ClusterModel& model, uint64_t server_number) {
  model.StopServer(ServerId(server_number));
  model.AdvanceTime(model.options.repair_delay + 1s);
}

// Four servers, each with 30 replicas of 1 GiB.
class SpacePlacementTest : public testing::Test {
 protected:
  SpacePlacementTest() {
    model_.AddServers(4);
    for (const TabletId tablet_id :
         model_.catalog.GetTable(model_.CreateTable("events", 40)).tablet_ids) {
      SetTabletBytes(model_, tablet_id, 1 * kGiB);
    }
  }

  void SetCapacitiesInGib(std::initializer_list<uint64_t> capacities) {
    uint64_t server_number = 0;
    for (const uint64_t capacity : capacities)
      model_.SetDiskCapacity(ServerId(++server_number), capacity * kGiB);
    model_.AdvanceTime(model_.options.command_retry_interval);
  }

  ClusterModel model_;
  RepairPlanner planner_{model_.catalog, model_.view, model_.pending, model_.options,
                         model_.random};
};

TEST_F(SpacePlacementTest, LowServerGetsNoReplicasAndGivesAwayReplicasButKeepsLeading) {
  SetCapacitiesInGib({32, 200, 200, 200});
  model_.CreateTable("shipments", 20);
  EXPECT_EQ(CountReplicas(model_, 1), 30);
  BalanceLeaders(model_);
  EXPECT_GE(model_.view.FindServer(ServerId(1))->leader_count, 10);
  BalanceReplicas(model_);
  const proto::DiskStatus disk =
      model_.view.FindServer(ServerId(1))->disk.value_or(proto::DiskStatus());
  EXPECT_EQ(disk.stored_bytes(), 17 * kGiB);
  EXPECT_EQ(BalanceReplicas(model_), 0);
}

TEST_F(SpacePlacementTest, OnlyAFullDiskMovesLeaderships) {
  SetCapacitiesInGib({200, 200, 200, 200});
  BalanceLeaders(model_);
  SetCapacitiesInGib({32, 32, 200, 200});
  EXPECT_EQ(BalanceLeaders(model_), 0);
  SetCapacitiesInGib({30, 32, 200, 200});
  BalanceLeaders(model_);
  EXPECT_EQ(model_.view.FindServer(ServerId(1))->leader_count, 0);
}

TEST_F(SpacePlacementTest, ServerThatWasFullLeadsAgainWhileAllDisksAreLow) {
  SetCapacitiesInGib({30, 32, 32, 32});
  BalanceLeaders(model_);
  EXPECT_EQ(model_.view.FindServer(ServerId(1))->leader_count, 0);
  SetCapacitiesInGib({32, 32, 32, 32});
  BalanceLeaders(model_);
  EXPECT_GE(model_.view.FindServer(ServerId(1))->leader_count, 9);
}

TEST_F(SpacePlacementTest, RepairFillsOnlyTheSpareSpaceAndResumesWhenDisksGrow) {
  SetCapacitiesInGib({38, 38, 38, 38});
  LoseServer(model_, 4);
  const std::vector<Replacement> repairs = PlanAllRepairs(model_, planner_);
  EXPECT_EQ(repairs.size(), 9);
  // The learners have yet to copy, so the reported space does not show them.
  for (const Replacement& repair : repairs) model_.AddLearner(repair);
  RepairPlanner next_planner(model_.catalog, model_.view, model_.pending, model_.options,
                             model_.random);
  EXPECT_TRUE(PlanAllRepairs(model_, next_planner).empty());
  EXPECT_THAT(next_planner.DescribeBlockedRepair(),
              HasSubstr("21 tablets need a new replica, but no tablet server that could take one "
                        "has enough free disk space"));

  for (const Replacement& repair : repairs) model_.CompleteReplacement(repair);
  SetCapacitiesInGib({50, 50, 50, 50});
  EXPECT_EQ(
      PlanAllRepairs(model_, next_planner).size() + PlanAllRepairs(model_, next_planner).size(),
      21);
  EXPECT_EQ(next_planner.DescribeBlockedRepair(), "");
}

TEST(FailedCopyTest, BlockedRepairNamesTheDiskSpaceOnlyIfTheCopyDoesNotFit) {
  for (const bool has_space : {false, true}) {
    ClusterModel model;
    model.AddServers(3);
    const TabletId tablet_id =
        *model.catalog.GetTable(model.CreateTable("events", 1)).tablet_ids.begin();
    SetTabletBytes(model, tablet_id, 10 * kGiB);
    model.SetDiskCapacity(ServerId(3), (has_space ? 100 : 15) * kGiB);
    model.AdvanceTime(model.options.command_retry_interval);
    model.ReportReplica(ServerId(1), tablet_id, model.GetConfiguration(tablet_id), Term(100),
                        /*failed_voter_id=*/ServerId(3));
    RepairPlanner planner(model.catalog, model.view, model.pending, model.options, model.random);
    EXPECT_TRUE(PlanAllRepairs(model, planner).empty());
    EXPECT_THAT(planner.DescribeBlockedRepair(),
                HasSubstr(has_space ? "already holds one" : "free disk space"));
  }
}

TEST_F(SpacePlacementTest, EvensOutBytesWhenCountsAreEqual) {
  for (const auto& [tablet_id, added_index] : model_.view.FindServer(ServerId(1))->inventory) {
    SetTabletBytes(model_, tablet_id, 5 * kGiB);
  }
  SetCapacitiesInGib({180, 180, 180, 180});
  EXPECT_GT(BalanceReplicas(model_), 0);
  for (const auto& [server_id, server] : model_.view.servers()) {
    // The mean is 120 GiB, and the tolerance a tenth of the capacity.
    EXPECT_LE(server.disk.value_or(proto::DiskStatus()).stored_bytes(), 138 * kGiB);
  }
  EXPECT_EQ(BalanceReplicas(model_), 0);
}

TEST_F(SpacePlacementTest, ClusterOfLowServersMovesNothingAndRefusesNewTables) {
  SetCapacitiesInGib({31, 32, 33, 33});
  EXPECT_EQ(BalanceReplicas(model_), 0);
  EXPECT_EQ(BalanceLeaders(model_), 0);
  EXPECT_THAT(
      std::string(
          model_.BeginOperation(MakeCreateRequest("shipments", 1, 1, 3)).status().message()),
      HasSubstr("4 are low on disk space"));
}

TEST(RepairPlacementTest, SpreadsTheBytesOfAFewLargeTabletsEvenly) {
  ClusterModel model;
  model.AddServers(9);
  for (const TabletId tablet_id :
       model.catalog.GetTable(model.CreateTable("events", 2400)).tablet_ids) {
    SetTabletBytes(model, tablet_id, model.random.GenerateBelow(10) == 0 ? kGiB : kMiB);
  }
  RepairPlanner planner(model.catalog, model.view, model.pending, model.options, model.random);
  LoseServer(model, 9);
  std::map<ServerId, uint64_t> bytes_by_target;
  for (const Replacement& repair : PlanAllRepairs(model, planner)) {
    bytes_by_target[repair.new_server_id] += model.tablet_bytes[repair.tablet_id];
  }
  ASSERT_EQ(bytes_by_target.size(), 8);
  const auto [lowest, highest] = std::ranges::minmax_element(
      bytes_by_target, {}, [](const auto& entry) { return entry.second; });
  EXPECT_LT(highest->second - lowest->second, 2 * kGiB);
}

void AddHost(ClusterModel& model, const std::string& host, int server_count) {
  for (int port = 1; port <= server_count; ++port)
    model.AddServer("", absl::StrCat(host, ":", port));
}

size_t CountTabletsWithSharedHost(const ClusterModel& model) {
  size_t tablet_count = 0;
  model.catalog.tablets().VisitAll([&](TabletId, const Tablet& tablet) {
    std::set<std::string> hosts;
    for (const Member& member : tablet.configuration.members)
      hosts.insert(model.view.FindServer(member.id.server_id)->host);
    if (hosts.size() < tablet.configuration.members.size()) ++tablet_count;
  });
  return tablet_count;
}

TEST(HostPlacementTest, ServersOnOneHostShareNoTablet) {
  ClusterModel model;
  AddHost(model, "10.0.0.1", 1);
  AddHost(model, "10.0.0.2", 2);
  EXPECT_THAT(
      std::string(model.BeginOperation(MakeCreateRequest("events", 1, 1, 3)).status().message()),
      HasSubstr("not reported yet"));
  model.AdvanceTime(model.options.liveness_timeout);
  EXPECT_THAT(
      std::string(model.BeginOperation(MakeCreateRequest("events", 1, 1, 3)).status().message()),
      HasSubstr("on 2 hosts"));
  AddHost(model, "[fd00::3]", 5);
  model.CreateTable("events", 100);
  BalanceReplicas(model);
  EXPECT_EQ(CountTabletsWithSharedHost(model), 0);

  LoseServer(model, 1);
  RepairPlanner planner(model.catalog, model.view, model.pending, model.options, model.random);
  EXPECT_TRUE(PlanAllRepairs(model, planner).empty());
  EXPECT_THAT(planner.DescribeBlockedRepair(), HasSubstr("on another host"));
}

TEST(HostPlacementTest, ClusterOnOneHostSeparatesItsTabletsWhenHostsJoin) {
  ClusterModel model;
  AddHost(model, "10.0.0.1", 3);
  model.CreateTable("events", 30);
  AddHost(model, "10.0.0.2", 1);
  AddHost(model, "10.0.0.3", 1);
  BalanceReplicas(model);
  EXPECT_EQ(CountTabletsWithSharedHost(model), 0);
}

}  // namespace
}  // namespace nyala::master
