// Disks that are rolled back, and the witnesses that expose them.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "proto/witness.pb.h"
#include "unit/replication/list_cluster.h"
#include "unit/replication/scenario_steps.h"

namespace nyala::replication {
namespace {

using simulation::CrashKind;
using simulation::DiskImage;

// Tells every server all addresses, as the masters would, and lets it choose its witnesses.
void CreateWitnessedTablets(ListCluster& cluster, uint64_t tablet_count = 6) {
  for (size_t server = 0; server < cluster.server_count(); ++server) {
    const ServerId server_id = cluster.GetHost(server).GetServerId();
    const std::string address = cluster.GetHost(server).GetServerAddress(server_id);
    for (size_t other = 0; other < cluster.server_count(); ++other) {
      cluster.GetHost(other).SetServerAddress(server_id, address);
    }
  }
  cluster.CreateTablets(tablet_count, /*spreads_leaders=*/true);
  cluster.world().RunFor(2s);
}

void CutAllPower(ListCluster& cluster) {
  for (size_t server = 0; server < cluster.server_count(); ++server) {
    cluster.GetNode(server).Crash(CrashKind::kPowerLoss);
  }
}

void StartServersFrom(ListCluster& cluster, size_t first_server) {
  for (size_t server = first_server; server < cluster.server_count(); ++server) {
    cluster.GetNode(server).Start();
  }
}

void ExpectCommandCount(ListCluster& cluster, size_t server, size_t expected_count) {
  for (const TabletId tablet_id : cluster.tablet_ids()) {
    EXPECT_EQ(cluster.FindList(server, tablet_id)->commands().size(), expected_count);
  }
}

// Only servers 0 and 1 get a command. All lose power at the instant of its commit, and server 1
// returns with `image`, long before server 0.
void ExpectRollbackToLoseNothing(ListCluster& cluster, const DiskImage& image) {
  cluster.AppendToAll(1);
  CutAllPower(cluster);
  cluster.world().network().Heal();
  cluster.GetNode(1).disk().RestoreImage(image);
  StartServersFrom(cluster, 1);
  EXPECT_FALSE(cluster.world().RunUntil(
      [&] {
        return std::ranges::any_of(cluster.tablet_ids(), [&](TabletId tablet_id) {
          return cluster.FindLeader(tablet_id).has_value();
        });
      },
      10s));
  cluster.GetNode(0).Start();
  cluster.world().RunFor(10s);
  ExpectCommandCount(cluster, 2, 1);
}

TEST(RollbackTest, LosesNothingThatOnlyTwoReplicasHold) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(absl::StrCat("seed ", seed));
    ListCluster cluster(3 + seed % 5, {}, seed);
    CreateWitnessedTablets(cluster);
    if (seed % 2 == 0) {
      cluster.GetNode(2).Crash(CrashKind::kKill);
    } else {
      cluster.world().network().Partition({"server2"});
    }
    cluster.world().RunFor(2s);
    ExpectRollbackToLoseNothing(cluster, cluster.GetNode(1).disk().SaveImage());
  }
}

TEST(RollbackTest, DiskFromBeforeAChangeOfWitnessesIsExposedByTheOldOnes) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(absl::StrCat("seed ", seed));
    ListCluster cluster(10, {}, seed);
    CreateWitnessedTablets(cluster);
    const DiskImage image = cluster.GetNode(1).disk().SaveImage();
    for (const size_t server : {2, 3, 4, 5, 6, 7}) {
      cluster.GetNode(server).Crash(CrashKind::kPowerLoss);
      cluster.world().RunFor(8s);
    }
    ExpectRollbackToLoseNothing(cluster, image);
  }
}

TEST(RollbackTest, ServerThatForgetsOnlyWhatAllReplicasHoldGetsItAgain) {
  int kept_count = 0;
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    ListCluster cluster(4, {}, seed);
    CreateWitnessedTablets(cluster);
    cluster.world().RunFor(seed * 70ms);
    const ServerId server_id = cluster.GetHost(1).GetServerId();
    const DiskImage image = cluster.GetNode(1).disk().SaveImage();
    cluster.AppendToAll(1);
    cluster.GetNode(1).Crash(CrashKind::kKill);
    cluster.GetNode(1).disk().RestoreImage(image);
    cluster.GetNode(1).Start();
    cluster.world().RunFor(5s);
    if (cluster.GetHost(1).GetServerId() != server_id) continue;
    ++kept_count;
    ExpectCommandCount(cluster, 1, 1);
  }
  EXPECT_GT(kept_count, 0);
}

TEST(RollbackTest, FourOrMoreServersRecoverFromAPowerLossWithoutOne) {
  for (size_t server_count = 4; server_count <= 7; ++server_count) {
    ListCluster cluster(server_count);
    CreateWitnessedTablets(cluster);
    cluster.AppendToAll(1);
    CutAllPower(cluster);
    StartServersFrom(cluster, 1);
    ASSERT_TRUE(cluster.world().RunUntil([&] { return cluster.HasAllLeaders(); }, 10s));
    cluster.AppendToAll(1);
    cluster.world().RunFor(1s);
    ExpectCommandCount(cluster, 2, 2);
  }
}

TEST(RollbackTest, ThreeServersNeedTheThirdOrItsReplacementOrAnOperator) {
  for (const bool is_replaced : {false, true}) {
    ListCluster cluster(3);
    CreateWitnessedTablets(cluster);
    const ServerId lost_id = cluster.GetHost(0).GetServerId();
    CutAllPower(cluster);
    StartServersFrom(cluster, 1);
    EXPECT_FALSE(cluster.world().RunUntil([&] { return cluster.GetHost(1).IsActive(); }, 10s));
    if (is_replaced) {
      cluster.GetNode(0).disk().Wipe();
      cluster.GetNode(0).Start();
    } else {
      for (const size_t server : {1, 2}) cluster.GetHost(server).DeclareServerLost(lost_id);
    }
    EXPECT_TRUE(cluster.world().RunUntil([&] { return cluster.HasAllLeaders(); }, 10s));
  }
}

TEST(RollbackTest, OnlyWitnessIsReplacedByItsSuccessor) {
  ListCluster cluster(2);
  cluster.CreateTablet({1});
  CreateWitnessedTablets(cluster, /*tablet_count=*/0);
  cluster.GetNode(0).Crash(CrashKind::kKill);
  cluster.GetNode(0).disk().Wipe();
  cluster.GetNode(0).Start();
  cluster.world().RunFor(5s);
  RestartAfterPowerLoss(cluster, {1});
  EXPECT_TRUE(cluster.world().RunUntil([&] { return cluster.GetHost(1).IsActive(); }, 5s));
}

TEST(RollbackTest, ServerWithOneOfFourWitnessesWipedAndOneDownWaitsForThatOneOrAnOperator) {
  for (const bool is_declared_lost : {false, true}) {
    ListCluster cluster(5);
    CreateWitnessedTablets(cluster);
    const ServerId down_id = cluster.GetHost(0).GetServerId();
    CutAllPower(cluster);
    cluster.GetNode(4).disk().Wipe();
    StartServersFrom(cluster, 1);
    EXPECT_FALSE(cluster.world().RunUntil([&] { return cluster.GetHost(1).IsActive(); }, 10s));
    if (is_declared_lost) {
      for (const size_t server : {1, 2}) cluster.GetHost(server).DeclareServerLost(down_id);
    } else {
      cluster.GetNode(0).Start();
    }
    EXPECT_TRUE(cluster.world().RunUntil([&] { return cluster.HasAllLeaders(); }, 10s));
  }
}

// Server 1 is rolled back, and of the witnesses that saw its last position only `silent_servers`
// remember it. `lagging_servers` were down.
void ExpectNoLossWithForgetfulWitnesses(ListCluster& cluster,
                                        std::initializer_list<size_t> lagging_servers,
                                        std::initializer_list<size_t> silent_servers,
                                        absl::FunctionRef<void()> destroy_witness_records) {
  for (const size_t server : lagging_servers) cluster.GetNode(server).Crash(CrashKind::kKill);
  const DiskImage image = cluster.GetNode(1).disk().SaveImage();
  cluster.world().RunFor(1s);
  cluster.AppendToAll(1);
  cluster.world().RunFor(1s);
  CutAllPower(cluster);
  cluster.GetNode(1).disk().RestoreImage(image);
  destroy_witness_records();
  for (size_t server = 0; server < cluster.server_count(); ++server) {
    if (std::ranges::count(silent_servers, server) == 0) cluster.GetNode(server).Start();
  }
  EXPECT_FALSE(cluster.world().RunUntil([&] { return cluster.GetHost(1).IsActive(); }, 10s));
  for (const size_t server : silent_servers) cluster.GetNode(server).Start();
  cluster.world().RunFor(10s);
  ExpectCommandCount(cluster, 2, 1);
}

TEST(RollbackTest, RollbackOfAServerAndOneOfItsFiveWitnessesLosesNothing) {
  ListCluster cluster(6);
  CreateWitnessedTablets(cluster);
  const DiskImage image = cluster.GetNode(3).disk().SaveImage();
  ExpectNoLossWithForgetfulWitnesses(cluster, {2, 5}, {0, 4},
                                     [&] { cluster.GetNode(3).disk().RestoreImage(image); });
}

TEST(RollbackTest, RollbackOfAServerWithAWipedWitnessLosesNothing) {
  ListCluster cluster(5);
  CreateWitnessedTablets(cluster);
  ExpectNoLossWithForgetfulWitnesses(cluster, {2, 4}, {0},
                                     [&] { cluster.GetNode(3).disk().Wipe(); });
}

TEST(RollbackTest, RollbackOfAServerWithAWipedQuorumOfWitnessesLosesNothing) {
  ListCluster cluster(7);
  // Server 1 chooses its five witnesses before it knows server 0.
  for (size_t witness = 2; witness < 7; ++witness) {
    const ServerId server_id = cluster.GetHost(witness).GetServerId();
    cluster.GetHost(1).SetServerAddress(server_id,
                                        cluster.GetHost(witness).GetServerAddress(server_id));
  }
  cluster.world().RunFor(1s);
  CreateWitnessedTablets(cluster);
  ExpectNoLossWithForgetfulWitnesses(cluster, {2, 6}, {0}, [&] {
    for (const size_t server : {3, 4, 5}) cluster.GetNode(server).disk().Wipe();
  });
}

TEST(RollbackTest, DiskThatNamesNoWitnessesWaitsForAllVoters) {
  ListCluster cluster(5);
  cluster.world().network().Partition({"server2"});
  cluster.CreateTablet({0, 1, 2});
  bool is_synced = false;
  cluster.GetHost(1).RunAfterSync([&] { is_synced = true; });
  ASSERT_TRUE(cluster.world().RunUntil([&] { return is_synced; }));
  const DiskImage image = cluster.GetNode(1).disk().SaveImage();
  CreateWitnessedTablets(cluster, /*tablet_count=*/0);
  cluster.AppendToAll(1);
  const ServerId server_id = cluster.GetHost(1).GetServerId();
  CutAllPower(cluster);
  cluster.world().network().Heal();
  cluster.GetNode(1).disk().RestoreImage(image);
  StartServersFrom(cluster, 1);
  EXPECT_FALSE(cluster.world().RunUntil([&] { return cluster.GetHost(1).IsActive(); }, 10s));
  cluster.GetNode(0).Start();
  cluster.world().RunFor(10s);
  EXPECT_NE(cluster.GetHost(1).GetServerId(), server_id);
  ExpectCommandCount(cluster, 2, 1);
}

// An expected failure: see journal/bugs/upgrade-from-0-2-waits-for-every-peer.md.
TEST(RollbackTest, KnownIssueIntactDiskThatNamesNoWitnessesWaitsForAllVoters) {
  ListCluster cluster(5);
  cluster.CreateTablet({0, 1, 2});
  bool is_synced = false;
  cluster.GetHost(1).RunAfterSync([&] { is_synced = true; });
  ASSERT_TRUE(cluster.world().RunUntil([&] { return is_synced; }));
  CutAllPower(cluster);
  StartServersFrom(cluster, 1);
  const auto is_active = [&] { return cluster.GetHost(1).IsActive(); };
  const bool has_started = cluster.world().RunUntil(is_active, 30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_started), "has_started");
  cluster.GetNode(0).Start();
  EXPECT_TRUE(cluster.world().RunUntil(is_active, 10s));
}

TEST(RollbackTest, ServerThatRestartedWithoutWitnessesChoosesThemAfterItHasGainedVoters) {
  ListCluster cluster(3);
  cluster.world().RunFor(1s);
  cluster.GetNode(0).Crash(CrashKind::kKill);
  cluster.GetNode(0).Start();
  ASSERT_TRUE(cluster.world().RunUntil([&] { return cluster.GetHost(0).IsActive(); }, 5s));
  cluster.CreateTablet({0, 1, 2});
  cluster.world().RunFor(5s);
  EXPECT_EQ(cluster.GetNode(0).metrics().GetMetric("witnesses").value(), 2);
}

TEST(RollbackTest, StartDoesNotWaitForVotersThatWereDrainedAndStopped) {
  ListCluster cluster(6);
  CreateWitnessedTablets(cluster);
  const std::vector<ServerId> server_ids = {cluster.GetHost(0).GetServerId(),
                                            cluster.GetHost(2).GetServerId()};
  for (const size_t server : {0, 1, 2}) cluster.GetNode(server).Crash(CrashKind::kKill);
  cluster.GetNode(1).Start();
  const auto is_active = [&] { return cluster.GetHost(1).IsActive(); };
  cluster.GetHost(1).SetDrainingServers(server_ids, /*drained_ids=*/{server_ids[0]});
  EXPECT_FALSE(cluster.world().RunUntil(is_active, 10s));
  cluster.GetHost(1).SetDrainingServers(server_ids, /*drained_ids=*/server_ids);
  EXPECT_TRUE(cluster.world().RunUntil(is_active, 5s));
}

TEST(RollbackTest, ServersRecoverFromAPowerLossThatFollowsALongNetworkOutage) {
  ListCluster cluster(6);
  CreateWitnessedTablets(cluster);
  for (size_t server = 0; server < cluster.server_count(); ++server) {
    cluster.world().network().Partition({cluster.GetNode(server).name()});
  }
  cluster.world().RunFor(80s);
  CutAllPower(cluster);
  cluster.world().network().Heal();
  StartServersFrom(cluster, 1);
  EXPECT_TRUE(cluster.world().RunUntil([&] { return cluster.HasAllLeaders(); }, 10s));
}

TEST(RollbackTest, ServerRestartsAfterMostOfItsWitnessesWereWiped) {
  ListCluster cluster(6);
  CreateWitnessedTablets(cluster);
  CutAllPower(cluster);
  for (const size_t server : {3, 4, 5}) cluster.GetNode(server).disk().Wipe();
  StartServersFrom(cluster, 0);
  EXPECT_TRUE(cluster.world().RunUntil([&] { return cluster.HasAllLeaders(); }, 10s));
}

TEST(RollbackTest, EmptyServerDoesNotDependOnTheFirstServerThatItLearnsOf) {
  ListCluster cluster(4);
  const ServerId first_id = cluster.GetHost(3).GetServerId();
  cluster.GetHost(1).SetServerAddress(first_id, cluster.GetHost(3).GetServerAddress(first_id));
  cluster.world().RunFor(1s);
  cluster.GetNode(3).Crash(CrashKind::kKill);
  cluster.CreateTablets(1);
  cluster.world().RunFor(2s);
  RestartAfterPowerLoss(cluster, {1});
  EXPECT_TRUE(cluster.world().RunUntil([&] { return cluster.GetHost(1).IsActive(); }, 5s));
}

TEST(RollbackTest, SuccessorOfAWipedWitnessExposesADiskFromBeforeTheWipe) {
  ListCluster cluster(3);
  CreateWitnessedTablets(cluster, /*tablet_count=*/0);
  const ServerId server_id = cluster.GetHost(1).GetServerId();
  cluster.GetNode(2).Crash(CrashKind::kKill);
  const DiskImage image = cluster.GetNode(1).disk().SaveImage();
  cluster.GetNode(0).Crash(CrashKind::kKill);
  cluster.GetNode(0).disk().Wipe();
  cluster.GetNode(0).Start();
  cluster.world().RunFor(5s);
  CutAllPower(cluster);
  cluster.GetNode(1).disk().RestoreImage(image);
  StartServersFrom(cluster, 0);
  cluster.world().RunFor(5s);
  EXPECT_NE(cluster.GetHost(1).GetServerId(), server_id);
}

TEST(RollbackTest, ServerThatMissedARestoreOfAllOthersStaysOut) {
  ListCluster cluster(5);
  CreateWitnessedTablets(cluster, /*tablet_count=*/0);
  std::vector<ServerId> server_ids;
  std::vector<DiskImage> images;
  for (size_t server = 0; server < 4; ++server) {
    server_ids.push_back(cluster.GetHost(server).GetServerId());
    images.push_back(cluster.GetNode(server).disk().SaveImage());
  }
  RestartAfterPowerLoss(cluster, {0, 1, 2, 3, 4});
  cluster.world().RunFor(5s);
  CutAllPower(cluster);
  for (size_t server = 0; server < 4; ++server) {
    cluster.GetNode(server).disk().RestoreImage(images[server]);
    cluster.GetNode(server).Start();
  }
  cluster.world().RunFor(2s);
  cluster.GetNode(4).Start();
  cluster.world().RunFor(5s);
  EXPECT_FALSE(cluster.GetHost(4).IsActive());
  // Nor does it count against a later boot.
  RestartAfterPowerLoss(cluster, {0, 1, 2, 3});
  cluster.world().RunFor(5s);
  for (size_t server = 0; server < 4; ++server) {
    EXPECT_EQ(cluster.GetHost(server).GetServerId(), server_ids[server]);
    EXPECT_TRUE(cluster.GetHost(server).IsActive());
  }
}

TEST(RollbackTest, ServerThatWasSilentFromTheStartFormsAMajorityAtOnce) {
  ListCluster cluster(3);
  cluster.world().network().Partition({"server2"});
  cluster.CreateTablets(1);
  cluster.world().RunFor(5s);
  cluster.GetNode(0).Crash(CrashKind::kKill);
  cluster.world().network().Heal();
  EXPECT_TRUE(cluster.world().RunUntil([&] { return cluster.HasAllLeaders(); }, 10s));
}

// The witnesses hold a later position of the same boot, as if the process had run on meanwhile.
TEST(RollbackTest, ProcessThatResumesFromAnOldMemoryImageNeverServesAgain) {
  for (const bool is_clock_frozen : {false, true}) {
    ListCluster cluster(6);
    CreateWitnessedTablets(cluster);
    simulation::SimulatedNode& node = cluster.GetNode(1);
    const ServerId server_id = cluster.GetHost(1).GetServerId();
    proto::WitnessRequest request;
    request.set_sender_id(server_id.value());
    *request.mutable_boot_history() = cluster.GetHost(1).GetBootHistory();
    proto::LogPosition& position = *request.mutable_boot_history()->mutable_positions()->rbegin();
    position.set_offset(position.offset() + 1);
    // After the pause, this takes the log past that position.
    cluster.GetHost(1).FindReplica(kTablet)->RequestCheckpoint();
    node.SetDiskHanging(true);
    node.Pause(is_clock_frozen);
    for (const size_t witness : {2, 3, 4}) {
      const Host& host = cluster.GetHost(witness);
      cluster.GetRpcClient(0).Call<proto::WitnessResponse>(
          {.address = host.GetServerAddress(host.GetServerId())}, proto::METHOD_WITNESS, request,
          {}, [](const auto& reply) { EXPECT_TRUE(reply.ok()); });
    }
    cluster.world().RunFor(10s);
    cluster.world().network().Partition({"server3", "server4", "server2"});
    node.Resume();
    node.clock().SetWallSkew(0s);
    ASSERT_TRUE(cluster.world().RunUntil([&] { return !cluster.GetHost(1).IsActive(); }, 500ms));
    node.SetDiskHanging(false);
    EXPECT_FALSE(cluster.world().RunUntil([&] { return cluster.GetHost(1).IsActive(); }, 2s));
    cluster.world().network().Heal();
    cluster.world().RunFor(10s);
    EXPECT_NE(cluster.GetHost(1).GetServerId(), server_id);
  }
}

TEST(RollbackTest, OldMemoryImageIsExposedWithoutAClockGapAfterItsLogHasOvertakenThePosition) {
  ListCluster cluster(6);
  CreateWitnessedTablets(cluster);
  const ServerId server_id = cluster.GetHost(1).GetServerId();
  proto::BootHistory history = cluster.GetHost(1).GetBootHistory();
  history.set_witnessed_offset(history.witnessed_offset() + 1);
  for (const size_t witness : {2, 3, 4}) {
    ASSERT_EQ(cluster.GetHost(witness).CheckBootHistory(server_id, history),
              proto::HISTORY_ACCEPTED);
  }
  cluster.GetHost(1).FindReplica(kTablet)->RequestCheckpoint();
  cluster.world().RunFor(5s);
  EXPECT_NE(cluster.GetHost(1).GetServerId(), server_id);
}

TEST(RollbackTest, ServerWithoutAWitnessQuorumCommitsInLargeQuorumsAfterAPause) {
  ListCluster cluster(6);
  CreateWitnessedTablets(cluster);
  for (const size_t server : {3, 4, 5}) cluster.GetNode(server).Crash(CrashKind::kKill);
  cluster.GetNode(1).Pause();
  cluster.world().RunFor(4s);
  cluster.GetNode(1).Resume();
  cluster.world().RunFor(10s);
  ASSERT_TRUE(cluster.HasAllLeaders());
  cluster.AppendToAll(1);
}

// An expected failure: see journal/decisions/restored-checks.md.
TEST(RollbackTest, KnownIssueMajorityCommitsNothingAfterTheLossOfThreeWitnesses) {
  ListCluster cluster(6);
  CreateWitnessedTablets(cluster, /*tablet_count=*/1);
  cluster.AppendToAll(1);
  Replica& leader = cluster.GetLeader(kTablet);
  for (const size_t server : {2, 3, 4}) cluster.GetNode(server).Crash(CrashKind::kPowerLoss);
  ASSERT_TRUE(leader.Propose(SharedBuffer("command")).ok());
  cluster.world().RunFor(30s);
  const size_t command_count = cluster.FindList(0, kTablet)->commands().size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(command_count, 2), "command_count");
}

TEST(RollbackTest, PausedServerIsReconfirmedWithinARoundTrip) {
  ListCluster cluster(6);
  CreateWitnessedTablets(cluster);
  cluster.GetNode(1).Pause();
  cluster.world().RunFor(15s);
  cluster.GetNode(1).Resume();
  cluster.world().RunFor(20ms);
  EXPECT_EQ(cluster.GetCounter("boot_reconfirmations_total"), 1);
  EXPECT_TRUE(cluster.GetHost(1).IsActive());
}

TEST(RollbackTest, SecondOfThreeServersServesAgainAfterAPause) {
  ListCluster cluster(3);
  CreateWitnessedTablets(cluster);
  cluster.GetNode(0).Crash(CrashKind::kPowerLoss);
  cluster.GetNode(1).Pause();
  cluster.world().RunFor(15s);
  cluster.GetNode(1).Resume();
  cluster.world().RunFor(3s);
  ASSERT_TRUE(cluster.HasAllLeaders());
  cluster.AppendToAll(1);
}

TEST(RollbackTest, SlowFollowerDelaysOnlyTheFirstCommit) {
  ListCluster cluster(6);
  CreateWitnessedTablets(cluster);
  const size_t leader = cluster.FindLeader(kTablet).value();
  cluster.GetNode((leader + 1) % 3).SetDiskHanging(true);
  const int64_t initial_timeout_count = cluster.GetCounter("straggler_timeouts_total");
  for (size_t count = 1; count <= 20; ++count) {
    ASSERT_TRUE(cluster.GetLeader(kTablet).Propose(SharedBuffer("command")).ok());
    ASSERT_TRUE(cluster.world().RunUntil(
        [&] { return cluster.FindList(leader, kTablet)->commands().size() == count; }, 30ms));
  }
  EXPECT_LE(cluster.GetCounter("straggler_timeouts_total"), initial_timeout_count + 1);
}

TEST(RollbackTest, SecondLeaderInATermCostsOnlyOneReplicaACopy) {
  ListCluster cluster(3);
  cluster.CreateTablets(2);
  cluster.AppendToAll(3);
  cluster.world().RunFor(1s);
  HostedReplica& leader = GetReplica(cluster, 0);
  leader.ReceiveMessage(GetReplica(cluster, 1).group().self(), leader.GetTerm(),
                        raft::AppendRequest{});
  EXPECT_TRUE(leader.is_corrupt());
  EXPECT_FALSE(leader.IsReadyLeader());
  EXPECT_TRUE(WaitForConvergence(cluster, 60s));
  EXPECT_EQ(cluster.GetCounter("copies_installed_in_place_total"), 1);
}

}  // namespace
}  // namespace nyala::replication
