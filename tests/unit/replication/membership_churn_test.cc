// Constant replacements under crashes and partitions, with tiny limits.
#include <gtest/gtest.h>

#include <map>

#include "unit/replication/list_cluster.h"

namespace nyala::replication {
namespace {

constexpr size_t kServerCount = 5;

class MembershipChurnTest : public testing::TestWithParam<uint64_t> {
 protected:
  size_t PickServer() { return random_.GenerateBelow(kServerCount); }

  void Propose(TabletId tablet_id) {
    Replica& leader = cluster_.GetLeader(tablet_id);
    std::string command = absl::StrCat(++command_count_, std::string(100, '.'));
    ASSERT_TRUE(leader.Propose(SharedBuffer(command)).ok());
    // A fence covers the last appended entry, and fails if leadership is lost first.
    leader.FenceTimestamp(1, [this, tablet_id, command](const absl::StatusOr<LogIndex>& index) {
      if (index.ok()) acknowledged_[tablet_id].push_back(command);
    });
  }

  void StartReplacement(TabletId tablet_id) {
    const proto::Configuration configuration =
        cluster_.GetLeader(tablet_id).GetStatus().committed_configuration();
    const size_t target = PickServer();
    if (!cluster_.GetNode(target).is_running()) return;
    const auto position = static_cast<int>(random_.GenerateBelow(configuration.members_size()));
    cluster_
        .ReplaceReplica(tablet_id, ServerId(configuration.members(position).server_id()), target)
        .IgnoreError();
  }

  void InjectFault() {
    simulation::SimulatedNode& node = cluster_.GetNode(PickServer());
    simulation::SimulatedNetwork& network = cluster_.world().network();
    switch (random_.GenerateBelow(8)) {
      case 0:
        node.Crash(simulation::CrashKind::kPowerLoss);
        break;
      case 1:
        node.Crash(simulation::CrashKind::kKill);
        break;
      case 2:
        network.Partition({node.name()});
        break;
      case 3:
        network.SetLinkBlocked(node.name(), cluster_.GetNode(PickServer()).name(), true);
        break;
      case 4:
        network.ResetConnections(node.name());
        break;
      default:
        Heal();
    }
  }

  void Heal() {
    cluster_.world().network().Heal();
    for (const auto& node : cluster_.world().nodes()) {
      if (!node->is_running()) node->Start();
    }
  }

  // What the master does: it spreads addresses, and shows replicas the proof of their removal.
  void ActAsMaster() {
    for (size_t server = 0; server < kServerCount; ++server) {
      if (!cluster_.GetNode(server).is_running()) continue;
      Host& host = cluster_.GetHost(server);
      for (size_t peer = 0; peer < kServerCount; ++peer) {
        if (!cluster_.GetNode(peer).is_running()) continue;
        const ServerId peer_id = cluster_.GetHost(peer).GetServerId();
        host.SetServerAddress(peer_id, cluster_.GetHost(peer).GetServerAddress(peer_id));
      }
      for (const TabletId tablet_id : host.ListTablets()) {
        if (!cluster_.FindLeader(tablet_id)) continue;
        host.DeleteExcludedReplica(
            tablet_id, cluster_.GetLeader(tablet_id).GetStatus().committed_configuration());
      }
    }
  }

  std::map<TabletId, std::vector<std::string>> acknowledged_;
  uint64_t command_count_ = 0;
  ListCluster cluster_{kServerCount,
                       {.log_file_bytes = 4 * kKiB,
                        .max_log_bytes = 16 * kKiB,
                        .max_retained_entry_count = 20 + GetParam() % 200,
                        .peer_window_bytes = 200 + GetParam() * 977 % 8000,
                        .copy_chunk_bytes = 1 * kKiB,
                        .max_concurrent_copies = 2,
                        .group = {.learner_timeout = 2s}},
                       GetParam()};
  Random& random_ = cluster_.world().random();
};

TEST_P(MembershipChurnTest, KeepsAcknowledgedCommandsAndConverges) {
  cluster_.CreateTablets(4, /*spreads_leaders=*/true);
  cluster_.world().RunFor(1s);
  for (int step = 0; step < 1500; ++step) {
    const TabletId tablet_id(1 + random_.GenerateBelow(4));
    if (cluster_.FindLeader(tablet_id)) {
      Propose(tablet_id);
      if (random_.GenerateBelow(10) == 0) StartReplacement(tablet_id);
    }
    if (random_.GenerateBelow(25) == 0) InjectFault();
    if (random_.GenerateBelow(100) == 0) ActAsMaster();
    cluster_.world().RunFor(Duration(random_.GenerateBelow(Duration(30ms).count())));
  }

  Heal();
  for (int second = 0; second < 15; ++second) {
    ActAsMaster();
    cluster_.world().RunFor(1s);
  }
  ASSERT_TRUE(cluster_.HasConverged()) << cluster_.DescribeReplicas();
  EXPECT_EQ(cluster_.GetCounter("data_directories_discarded_total"), 0);
  EXPECT_GT(cluster_.GetCounter("replacements_finished_total"), 0);
  for (const auto& [tablet_id, commands] : acknowledged_) {
    const auto& stored = cluster_.FindList(*cluster_.FindLeader(tablet_id), tablet_id)->commands();
    for (const std::string& command : commands) ASSERT_EQ(std::ranges::count(stored, command), 1);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MembershipChurnTest, testing::Range<uint64_t>(1, 21));
INSTANTIATE_TEST_SUITE_P(Regressions, MembershipChurnTest, testing::Values(905, 1223, 2060, 2893));

}  // namespace
}  // namespace nyala::replication
