// Placement by load, bytes and range, together with the balancers of counts.
#include "master/placement/load_balancer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "unit/master/model/cluster_model.h"

namespace nyala::master {
namespace {

class LoadBalancerTest : public ::testing::Test {
 protected:
  std::vector<TabletId> CreateTablets(uint32_t count) {
    const std::string name = absl::StrCat("table", model_.catalog.tables().size());
    return model_.catalog.GetTable(model_.CreateTable(name, count)).tablet_ids;
  }

  std::vector<TabletId> ListReplicas(ServerId server_id) const {
    std::vector<TabletId> tablet_ids;
    for (const auto& [tablet_id, index] : model_.view.FindServer(server_id)->inventory) {
      tablet_ids.push_back(tablet_id);
    }
    return tablet_ids;
  }

  void SetTabletBytes(TabletId tablet_id, uint64_t byte_count) {
    model_.tablet_bytes[tablet_id] = byte_count;
    model_.ElectLeader(tablet_id, model_.view.GetLeader(tablet_id).server_id);
  }

  // Runs all balancers once a second, and returns the number of their changes. Each report differs
  // from `loads_` by up to `noise_percent`.
  size_t RunBalancers(int round_count, int64_t noise_percent = 0) {
    size_t change_count = 0;
    for (int round = 0; round < round_count; ++round) {
      std::map<TabletId, TabletLoad> loads = loads_;
      for (auto& [tablet_id, load] : loads) {
        const auto percent = static_cast<int64_t>(
            model_.random.GenerateInRange(100 - noise_percent, 100 + noise_percent));
        load = {load.replica_load * percent / 100, load.leader_load * percent / 100};
      }
      model_.ReportLoads(loads);
      model_.AdvanceTime(1s);
      model_.ledger.Recompute(model_.pending, model_.options);
      const BalancingPlan plan = balancer_.PlanRound(/*may_move_replicas=*/true);
      for (const auto& transfer : plan.transfers)
        model_.ElectLeader(transfer.tablet_id, transfer.new_leader_id);
      for (const Replacement& move : plan.moves) model_.CompleteReplacement(move);
      move_count_ += plan.moves.size();
      change_count += plan.transfers.size() + plan.moves.size();
      if (round % 10 == 9) change_count += BalanceReplicas(model_) + BalanceLeaders(model_);
    }
    return change_count;
  }

  // Of what the servers report, over the mean.
  template <typename Field>
  double GetMaxRatio(Field ServerView::*field) {
    model_.ReportLoads(loads_);
    model_.AdvanceTime(100ms);
    double sum = 0;
    double maximum = 0;
    for (const auto& [server_id, server] : model_.view.servers()) {
      sum += static_cast<double>(server.*field);
      maximum = std::max(maximum, static_cast<double>(server.*field));
    }
    return maximum * static_cast<double>(model_.view.servers().size()) / sum;
  }

  ClusterModel model_;
  LoadBalancer balancer_{model_.catalog, model_.view,    model_.pending,
                         model_.ledger,  model_.options, model_.random};
  std::map<TabletId, TabletLoad> loads_;
  size_t move_count_ = 0;
};

TEST_F(LoadBalancerTest, BalancedClusterMovesNothingDespiteNoise) {
  model_.AddServers(12);
  for (const TabletId tablet_id : CreateTablets(48)) {
    loads_[tablet_id] = {20'000, 20'000};
    SetTabletBytes(tablet_id, 1 * kGiB);
  }
  EXPECT_EQ(RunBalancers(200, 25), 0);
}

TEST_F(LoadBalancerTest, BusyReplicasLeaveTheirServerAndStayAway) {
  model_.AddServers(12, 3);
  CreateTablets(120);
  for (const TabletId tablet_id : ListReplicas(ServerId(1))) loads_[tablet_id] = {10'000, 10'000};
  ASSERT_GT(GetMaxRatio(&ServerView::load), 3);
  EXPECT_EQ(RunBalancers(2), 0);
  RunBalancers(40, 10);
  EXPECT_LE(GetMaxRatio(&ServerView::load), 1.2);
  EXPECT_LE(move_count_, loads_.size() * 3 / 2);
  EXPECT_EQ(model_.CountTabletsWithSharedLocation(), 0);
  EXPECT_EQ(RunBalancers(100, 10), 0);
}

TEST_F(LoadBalancerTest, ReadLoadMovesOnlyLeaderships) {
  model_.AddServers(3);
  for (const TabletId tablet_id : CreateTablets(36)) {
    if (model_.view.GetLeader(tablet_id).server_id == ServerId(1)) loads_[tablet_id] = {0, 50'000};
  }
  RunBalancers(20);
  EXPECT_DOUBLE_EQ(GetMaxRatio(&ServerView::load), 1);
  EXPECT_EQ(model_.GetLeaderCountRange().maximum, 12);
  EXPECT_EQ(move_count_, 0);
  EXPECT_EQ(RunBalancers(50), 0);
}

TEST_F(LoadBalancerTest, OneBusyTabletAndLightLoadMoveNothing) {
  model_.AddServers(6);
  const std::vector<TabletId> tablet_ids = CreateTablets(24);
  loads_[tablet_ids[0]] = {400'000, 400'000};
  EXPECT_EQ(RunBalancers(50, 25), 0);
  loads_.clear();
  for (const TabletId tablet_id : ListReplicas(ServerId(1))) loads_[tablet_id] = {1000, 1000};
  EXPECT_EQ(RunBalancers(50), 0);
}

TEST_F(LoadBalancerTest, AddedServersGetTheirShareOfTheBytes) {
  model_.AddServers(3);
  const std::vector<TabletId> tablet_ids = CreateTablets(64);
  for (size_t index = 0; index < 8; ++index) SetTabletBytes(tablet_ids[index], 100 * kMiB);
  model_.AddServers(5);
  RunBalancers(100);
  EXPECT_LE(GetMaxRatio(&ServerView::data_bytes), 1.25);
  EXPECT_LE(model_.GetReplicaCountRange().maximum - model_.GetReplicaCountRange().minimum, 2);
  EXPECT_EQ(RunBalancers(100), 0);
}

TEST_F(LoadBalancerTest, RandomLoadsAndSizesSettle) {
  model_.AddServers(20, 4);
  for (const TabletId tablet_id : CreateTablets(300)) {
    const auto load = static_cast<int64_t>(model_.random.GenerateLogUniform(10, 40'000));
    loads_[tablet_id] = {load, load};
    SetTabletBytes(tablet_id, model_.random.GenerateLogUniform(1 * kMiB, 4 * kGiB));
  }
  RunBalancers(200);
  EXPECT_LE(GetMaxRatio(&ServerView::load), 1.2);
  EXPECT_LE(GetMaxRatio(&ServerView::data_bytes), 1.2);
  EXPECT_EQ(RunBalancers(100), 0);
}

TEST_F(LoadBalancerTest, AddedRangeIsEvenAfterAScaleOut) {
  model_.AddServers(3);
  const TableId table_id = model_.CreateTable("events", 12, 90);
  model_.AddServers(3);
  RunBalancers(10);
  for (int index = 90; index < 94; ++index) {
    proto::AlterTableRequest request;
    request.set_table_id(table_id.value());
    *request.add_add_ranges() = MakeTimeRange(10 * index, 10 * index + 10);
    model_.FinishOperation(model_.BeginOperation(request).value());
    std::map<ServerId, int> leader_counts;
    std::map<ServerId, int> replica_counts;
    for (const TabletId tablet_id : model_.catalog.GetTable(table_id).GetRangeRoots(index)) {
      ++leader_counts[model_.view.GetLeader(tablet_id).server_id];
      for (const Member& member : model_.GetConfiguration(tablet_id).members)
        ++replica_counts[member.id.server_id];
    }
    EXPECT_THAT(leader_counts, testing::Each(testing::Pair(testing::_, 2)));
    EXPECT_THAT(replica_counts, testing::Each(testing::Pair(testing::_, testing::Le(7))));
  }
}

}  // namespace
}  // namespace nyala::master
