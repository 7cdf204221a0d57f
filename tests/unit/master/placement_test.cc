#include "master/placement/placement.h"

#include <gtest/gtest.h>

#include "master/placement/imbalance_survey.h"
#include "master/placement/leader_balancer.h"
#include "unit/master/model/cluster_model.h"

namespace nyala::master {
namespace {

int64_t GetSpread(CountRange range) { return range.maximum - range.minimum; }

TEST(PlacementTest, SpreadsReplicasAndLeadersOfEachTable) {
  ClusterModel model;
  model.AddServers(6);
  for (const uint32_t bucket_count : {24, 4000, 2, 6}) {
    const TableId table_id = model.CreateTable(absl::StrCat("table", bucket_count), bucket_count);
    EXPECT_LE(GetSpread(model.GetReplicaCountRange(table_id)), 1) << bucket_count;
  }
  EXPECT_LE(GetSpread(model.GetReplicaCountRange()), 2);
  EXPECT_LE(GetSpread(model.GetLeaderCountRange()), 2);
}

TEST(PlacementTest, SpreadsManySingleTabletTables) {
  ClusterModel model;
  model.AddServers(10);
  for (int index = 0; index < 200; ++index) model.CreateTable(absl::StrCat("table", index), 1);
  EXPECT_LE(GetSpread(model.GetReplicaCountRange()), 2);
  EXPECT_LE(GetSpread(model.GetLeaderCountRange()), 1);
}

TEST(PlacementTest, SeparatesLocationsEvenIfTheyDifferInSize) {
  ClusterModel model;
  model.AddServers(9, 3);
  model.AddServers(5, 1);
  model.CreateTable("events", 600);
  EXPECT_EQ(model.CountTabletsWithSharedLocation(), 0);
  BalanceReplicas(model);
  EXPECT_EQ(model.CountTabletsWithSharedLocation(), 0);
}

TEST(PlacementTest, BoundsPeersAndNeedsNoRebalancing) {
  ClusterModel model;
  model.AddServers(150, 3);
  model.CreateTable("events", 400, 50);
  model.CreateTable("shipments", 2000);
  EXPECT_LE(model.GetPeerCountRange().maximum, 40);
  EXPECT_EQ(model.CountTabletsWithSharedLocation(), 0);
  EXPECT_EQ(BalanceReplicas(model), 0);
  EXPECT_EQ(BalanceLeaders(model), 0);
}

TEST(PlacementTest, NeverUsesASilentServer) {
  ClusterModel model;
  model.AddServers(4);
  const auto place_tablet = [&] {
    model.AdvanceTime(model.options.liveness_timeout);
    return Placer(model.catalog, model.view, {}, model.options, model.random)
        .PlaceTablet(TableId(1), 3, 1);
  };
  model.StopServer(ServerId(1));
  EXPECT_EQ(std::ranges::count(place_tablet(), ServerId(1)), 0);
  model.StopServer(ServerId(2));

  EXPECT_TRUE(place_tablet().empty());
}

TEST(BalancingTest, NewServersFillToWithinATenthOfTheMean) {
  ClusterModel model;
  model.AddServers(60, 3);
  const TableId table_id = model.CreateTable("events", 100, 80);
  model.CreateTable("shipments", 1600);
  model.AddServers(12, 3);
  const size_t move_count = BalanceReplicas(model);
  constexpr int64_t kMean = 3 * 9600 / 72;
  EXPECT_GE(model.GetReplicaCountRange().minimum, kMean * 9 / 10);
  EXPECT_LE(model.GetReplicaCountRange().maximum, kMean * 11 / 10);
  EXPECT_GE(model.GetReplicaCountRange(table_id).minimum, 3 * 8000 / 72 * 9 / 10);
  EXPECT_LE(move_count, 12 * kMean * 5 / 4);
  EXPECT_EQ(model.CountTabletsWithSharedLocation(), 0);
  EXPECT_EQ(BalanceReplicas(model), 0);

  BalanceLeaders(model);
  EXPECT_GE(model.GetLeaderCountRange().minimum, kMean / 3 * 9 / 10);
  EXPECT_EQ(BalanceLeaders(model), 0);
}

TEST(BalancingTest, NewServerStaysNearThePeerBound) {
  ClusterModel model({.max_peer_count = 8, .batch_tablet_count = 32});
  model.AddServers(200);
  model.CreateTable("events", 20'000);
  model.AddServer();
  BalanceReplicas(model);
  EXPECT_GE(model.GetReplicaCountRange().minimum, 300 * 8 / 10);
  EXPECT_LE(model.GetPeerCountRange().maximum, 3 * model.options.max_peer_count);
}

TEST(BalancingTest, NewServerGetsItsShareOfTheLatestRange) {
  ClusterModel model;
  model.AddServers(5);
  const TableId table_id = model.CreateTable("events", 120, 10);
  const ServerId new_id = model.AddServer();
  BalanceReplicas(model);
  const std::vector<TabletId>& tablet_ids = model.catalog.GetTable(table_id).tablet_ids;
  const auto count = std::count_if(tablet_ids.end() - 120, tablet_ids.end(), [&](TabletId id) {
    return model.GetConfiguration(id).FindMember(new_id) != nullptr;
  });
  EXPECT_NEAR(static_cast<double>(count), 60, 15);
}

TEST(BalancingTest, SeparatesReplicasWhenALocationIsAdded) {
  ClusterModel model;
  model.AddServers(4, 2);
  model.CreateTable("events", 200);
  ASSERT_EQ(model.CountTabletsWithSharedLocation(), 200);
  model.AddServer("zone2");
  model.AddServer("zone2");
  BalanceReplicas(model);
  EXPECT_EQ(model.CountTabletsWithSharedLocation(), 0);
}

TEST(BalancingTest, RestartedServerGetsItsLeadershipsBack) {
  ClusterModel model;
  model.AddServers(6);
  model.CreateTable("events", 4000);
  model.StopServer(ServerId(1));
  model.AdvanceTime(5s);
  model.ResumeServer(ServerId(1));
  model.AdvanceTime(100ms);
  ASSERT_EQ(model.GetLeaderCountRange().minimum, 0);
  EXPECT_LE(BalanceLeaders(model), 800);
  EXPECT_LE(GetSpread(model.GetLeaderCountRange()), 30);
}

TEST(BalancingTest, RoundLimitsTransfersForBalanceButNotThoseForMaintenance) {
  ClusterModel model;
  model.AddServers(3);
  model.CreateTable("events", 900);
  model.StopServer(ServerId(1));
  model.AdvanceTime(5s);
  model.ResumeServer(ServerId(1));
  model.AdvanceTime(5s);
  LeaderBalancer balancer(model.catalog, model.view, model.ledger, model.options, model.random);
  const auto run_round = [&] {
    model.AdvanceTime(model.options.command_retry_interval);
    balancer.NoteChanges(model.view.TakeChanges());
    for (const LeadershipTransfer& transfer : balancer.PlanTransfers()) {
      model.ElectLeader(transfer.tablet_id, transfer.new_leader_id);
    }
  };
  for (const uint32_t expected_count : {16, 16 + 32, 16 + 32 + 64}) {
    run_round();
    EXPECT_EQ(model.view.FindServer(ServerId(1))->leader_count, expected_count);
  }

  model.SetServerMode(ServerId(2), proto::SERVER_MODE_MAINTENANCE);
  run_round();
  EXPECT_EQ(model.view.FindServer(ServerId(2))->leader_count, 0);
  BalanceLeaders(model);
  EXPECT_LE(GetSpread(model.GetLeaderCountRange()), 450 * 4 / 100);
}

TEST(BalancingTest, RoundLimitsTheTransfersOfAllServersTogether) {
  ClusterModel model;
  model.AddServers(300);
  model.CreateTable("events", 12'000);
  for (uint64_t id = 1; id <= 100; ++id) model.StopServer(ServerId(id));
  model.AdvanceTime(5s);
  for (uint64_t id = 1; id <= 100; ++id) model.ResumeServer(ServerId(id));
  model.AdvanceTime(5s);
  LeaderBalancer balancer(model.catalog, model.view, model.ledger, model.options, model.random);
  balancer.NoteChanges(model.view.TakeChanges());
  size_t transfer_count = 0;
  for (int step = 0; step < 1000; ++step) transfer_count += balancer.PlanTransfers().size();
  EXPECT_EQ(transfer_count, 1000);
}

TEST(BalancingTest, ServerThatReplacesOnlyFollowersGetsLeaderships) {
  ClusterModel model;
  model.AddServers(3);
  const TableId table_id = model.CreateTable("events", 30);
  const ServerId new_id = model.AddServer();
  LeaderBalancer balancer(model.catalog, model.view, model.ledger, model.options, model.random);
  const auto count_transfers = [&] {
    model.AdvanceTime(10s);
    balancer.NoteChanges(model.view.TakeChanges());
    return balancer.PlanTransfers().size();
  };
  EXPECT_EQ(count_transfers(), 0);
  for (const TabletId tablet_id : model.catalog.GetTable(table_id).tablet_ids) {
    model.CompleteReplacement(
        {tablet_id, 0, model.GetConfiguration(tablet_id).members[1].id.server_id, new_id});
  }
  EXPECT_GT(count_transfers(), 0);
}

TEST(BalancingTest, SurveyListsOnlyTheServersThatAMoveMayInvolve) {
  ClusterModel model({.max_peer_count = 8});
  model.AddServers(100);
  model.CreateTable("events", 5000);
  const auto count_listed_servers = [&] {
    ImbalanceSurvey survey(model.catalog, model.view, model.random);
    while (!survey.RunStep()) {
    }
    return survey.server_ids().size();
  };
  EXPECT_EQ(count_listed_servers(), 0);
  model.AddServer();
  EXPECT_GT(count_listed_servers(), 0);
  EXPECT_LE(count_listed_servers(), 8);
}

TEST(BalancingTest, ServerInMaintenanceLeadsNothingAndKeepsItsReplicas) {
  ClusterModel model;
  model.AddServers(4);
  model.CreateTable("events", 400);
  model.SetServerMode(ServerId(1), proto::SERVER_MODE_MAINTENANCE);
  BalanceLeaders(model);
  EXPECT_EQ(model.view.FindServer(ServerId(1))->leader_count, 0);
  EXPECT_EQ(BalanceReplicas(model), 0);
}

}  // namespace
}  // namespace nyala::master
