// Masters as witnesses.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "diagnosis/health_summary.h"
#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"

namespace nyala::master {
namespace {

using simulation::CrashKind;

bool ChangeMasters(TestCluster& cluster, const proto::ChangeMastersRequest& request) {
  return cluster.PollUntil([&] {
    const auto response =
        cluster.CallLeader<proto::ChangeMastersResponse>(proto::METHOD_CHANGE_MASTERS, request);
    return response.ok() && response->is_complete();
  });
}

void ReplaceMaster(TestCluster& cluster, TestServer& old_master) {
  proto::ChangeMastersRequest request;
  request.set_add_address(cluster.AddMaster().GetAddress());
  cluster.world.RunFor(2s);
  ASSERT_TRUE(ChangeMasters(cluster, request));
  request.set_remove_address(old_master.GetAddress());
  ASSERT_TRUE(ChangeMasters(cluster, request));
}

// Adds a master, and removes and stops `old_master`, which is possible only once `silent_server`
// has started.
void ExpectRefusalUntilStart(TestCluster& cluster, TestServer& old_master,
                             TestServer& silent_server) {
  proto::ChangeMastersRequest request;
  request.set_add_address(cluster.AddMaster().GetAddress());
  cluster.world.RunFor(2s);
  ASSERT_TRUE(ChangeMasters(cluster, request));
  request.set_remove_address(old_master.GetAddress());
  absl::Status status;
  ASSERT_TRUE(cluster.PollUntil([&] {
    status = cluster.CallLeader<proto::ChangeMastersResponse>(proto::METHOD_CHANGE_MASTERS, request)
                 .status();
    return !status.ok();
  }));
  EXPECT_THAT(status.ToString(), testing::HasSubstr(silent_server.GetAddress() + " is not live"));

  silent_server.node.Start();
  ASSERT_TRUE(cluster.world.RunUntil([&] { return silent_server.GetHost().IsActive(); }, 30s));
  cluster.world.RunFor(3s);
  ASSERT_TRUE(ChangeMasters(cluster, request));
  old_master.node.Crash(CrashKind::kKill);
}

void ExpectNewTableToSurviveWithoutMasters(TestCluster& cluster) {
  const auto table = cluster.CreateTable(MakeCreateRequest("a", 12));
  ASSERT_TRUE(table.ok());
  const std::vector<proto::TabletLocation> locations = cluster.ListLocations(*table);
  cluster.world.RunFor(200ms);

  for (TestServer& master : cluster.masters) master.node.Crash(CrashKind::kKill);
  cluster.tservers[0].node.Crash(CrashKind::kKill);
  cluster.world.RunFor(10s);
  for (const proto::TabletLocation& location : locations) {
    EXPECT_NE(cluster.FindLeader(TabletId(location.tablet_id())), nullptr) << location.tablet_id();
  }
}

TEST(MasterWitnessTest, RemovedMasterIsNoWitnessWhenItsRemovalReturns) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("a", 4)).ok());
  proto::ChangeMastersRequest request;
  for (int count = 0; count < 3; ++count) {
    request.set_add_address(cluster.AddMaster().GetAddress());
    cluster.world.RunFor(2s);
    ASSERT_TRUE(ChangeMasters(cluster, request));
  }
  for (const int index : {0, 1, 2}) {
    request.set_remove_address(cluster.masters[index].GetAddress());
    ASSERT_TRUE(ChangeMasters(cluster, request));
  }
  for (const int index : {0, 1, 2}) cluster.masters[index].node.Crash(CrashKind::kKill);
  cluster.world.RunFor(10s);
  for (const int index : {0, 1, 2}) {
    for (TestServer* server : {&cluster.masters[3 + index], &cluster.tservers[index]}) {
      EXPECT_EQ(server->node.metrics().GetMetric("silent_witnesses").value(), 0)
          << server->GetAddress();
    }
  }
}

TEST(MasterWitnessTest, MastersTolerateAFailureAfterADeadOneIsReplaced) {
  TestCluster cluster(0);
  cluster.InitializeCluster();
  cluster.world.RunFor(3s);
  cluster.masters[0].node.Crash(CrashKind::kKill);
  ASSERT_NO_FATAL_FAILURE(ReplaceMaster(cluster, cluster.masters[0]));
  cluster.masters[1].node.Crash(CrashKind::kKill);
  EXPECT_EQ(cluster.GetTable("a").status().code(), absl::StatusCode::kNotFound);
}

TEST(MasterWitnessTest, DeadMasterStaysTheThirdWitnessUnlessItIsRemoved) {
  TestCluster cluster(1);
  cluster.InitializeCluster();
  cluster.world.RunFor(3s);
  cluster.masters[0].node.Crash(CrashKind::kKill);
  cluster.world.RunFor(30s);
  EXPECT_EQ(cluster.masters[1].node.metrics().GetMetric("witnesses").value(), 3);
}

TEST(MasterWitnessTest, TabletServerDropsADeadMasterAsItsThirdWitnessOnceItIsRemoved) {
  TestCluster cluster(1);
  cluster.InitializeCluster();
  cluster.world.RunFor(3s);
  cluster.masters[0].node.Crash(CrashKind::kKill);
  cluster.world.RunFor(10s);
  EXPECT_EQ(cluster.tservers[0].node.metrics().GetMetric("silent_witnesses").value(), 1);
  proto::ChangeMastersRequest request;
  request.set_remove_address(cluster.masters[0].GetAddress());
  ASSERT_TRUE(ChangeMasters(cluster, request));
  cluster.world.RunFor(10s);
  EXPECT_EQ(cluster.tservers[0].node.metrics().GetMetric("silent_witnesses").value(), 0);
}

TEST(MasterWitnessTest, RemovalThatWouldTakeTheWitnessQuorumOfASilentMasterIsRefused) {
  TestCluster cluster(4);
  cluster.InitializeCluster();
  cluster.world.RunFor(4s);
  TestServer& restarted_master = cluster.masters[2];
  restarted_master.node.Crash(CrashKind::kKill);
  ASSERT_NO_FATAL_FAILURE(ReplaceMaster(cluster, cluster.masters[0]));
  cluster.masters[0].node.Crash(CrashKind::kKill);
  ExpectRefusalUntilStart(cluster, cluster.masters[1], restarted_master);
}

TEST(MasterWitnessTest, RemovalThatWouldTakeTheWitnessQuorumOfASilentTabletServerIsRefused) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  const proto::TableInfo table = cluster.CreateTable(MakeCreateRequest("a", 6)).value();
  cluster.world.RunFor(4s);
  cluster.tservers[2].node.Crash(CrashKind::kKill);
  for (const int index : {0, 1}) {
    ASSERT_NO_FATAL_FAILURE(ReplaceMaster(cluster, cluster.masters[index]));
    cluster.masters[index].node.Crash(CrashKind::kKill);
  }
  // No running master has had a heartbeat of the silent server.
  cluster.masters[2].node.Crash(CrashKind::kKill);
  cluster.masters[2].node.Start();
  cluster.world.RunFor(5s);
  ExpectRefusalUntilStart(cluster, cluster.masters[2], cluster.tservers[2]);

  cluster.tservers[0].node.Crash(CrashKind::kKill);
  cluster.world.RunFor(10s);
  for (const proto::TabletLocation& location : cluster.ListLocations(table)) {
    EXPECT_NE(cluster.FindLeader(TabletId(location.tablet_id())), nullptr) << location.tablet_id();
  }
}

// This and the next are expected failures: see journal/bugs/down-server-keeps-removed-witnesses.md.
TEST(MasterWitnessTest, KnownIssueMasterThatWasDownWaitsForOneThatWasStoppedBeforeItsRemoval) {
  TestCluster cluster(4);
  cluster.InitializeCluster();
  cluster.world.RunFor(4s);
  TestServer& restarted_master = cluster.masters[2];
  restarted_master.node.Crash(CrashKind::kKill);
  ASSERT_NO_FATAL_FAILURE(ReplaceMaster(cluster, cluster.masters[0]));
  cluster.masters[0].node.Crash(CrashKind::kKill);
  // With two more masters, three of five remain without the stopped one.
  proto::ChangeMastersRequest request;
  for (int count = 0; count < 2; ++count) {
    request.set_add_address(cluster.AddMaster().GetAddress());
    cluster.world.RunFor(2s);
    ASSERT_TRUE(ChangeMasters(cluster, request));
  }
  cluster.world.RunFor(5s);
  cluster.masters[1].node.Crash(CrashKind::kKill);
  cluster.world.RunFor(10s);
  request.set_remove_address(cluster.masters[1].GetAddress());
  ASSERT_TRUE(ChangeMasters(cluster, request));

  restarted_master.node.Start();
  const auto is_active = [&] { return restarted_master.GetHost().IsActive(); };
  const bool has_started = cluster.world.RunUntil(is_active, 30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_started), "has_started");
  cluster.masters[0].node.Start();
  EXPECT_TRUE(cluster.world.RunUntil(is_active, 10s));
}

TEST(MasterWitnessTest, KnownIssueTabletServerThatWasDownKeepsStoppedMastersAsWitnesses) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  const auto locations =
      cluster.ListLocations(cluster.CreateTable(MakeCreateRequest("a", 6)).value());
  const auto have_leaders = [&] {
    return std::ranges::all_of(locations, [&](const proto::TabletLocation& location) {
      return cluster.FindLeader(TabletId(location.tablet_id())) != nullptr;
    });
  };
  cluster.world.RunFor(4s);
  cluster.tservers[2].node.Crash(CrashKind::kKill);
  for (const int index : {0, 1, 2}) {
    proto::ChangeMastersRequest request;
    request.set_add_address(cluster.AddMaster().GetAddress());
    cluster.world.RunFor(2s);
    ASSERT_TRUE(ChangeMasters(cluster, request));
    cluster.masters[index].node.Crash(CrashKind::kKill);
    cluster.world.RunFor(10s);
    request.set_remove_address(cluster.masters[index].GetAddress());
    ASSERT_TRUE(ChangeMasters(cluster, request));
  }
  cluster.tservers[2].node.Start();
  cluster.world.RunFor(20s);
  ASSERT_TRUE(have_leaders());

  cluster.tservers[0].node.Crash(CrashKind::kKill);
  cluster.world.RunFor(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(have_leaders()), "have_leaders");
}

TEST(MasterWitnessTest, ServerThatIsDeclaredLostPreventsNoRemoval) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("a", 2)).ok());
  cluster.world.RunFor(4s);
  cluster.tservers[2].node.Crash(CrashKind::kKill);
  cluster.world.RunFor(4s);
  proto::RecoverTabletsRequest request;
  request.add_lost_addresses(cluster.tservers[2].GetAddress());
  ASSERT_TRUE(
      cluster.CallLeader<proto::RecoverTabletsResponse>(proto::METHOD_RECOVER_TABLETS, request)
          .ok());
  for (const int index : {0, 1, 2}) {
    ASSERT_NO_FATAL_FAILURE(ReplaceMaster(cluster, cluster.masters[index]));
  }
}

TEST(MasterWitnessTest, StartWaitsForTheRemainingMastersButNotForRemovedOnes) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  proto::ChangeMastersRequest request;
  for (int count = 0; count < 2; ++count) {
    request.set_add_address(cluster.AddMaster().GetAddress());
    cluster.world.RunFor(2s);
    ASSERT_TRUE(ChangeMasters(cluster, request));
  }
  cluster.world.RunFor(15s);
  TestServer& restarted_master = cluster.masters[0];
  restarted_master.node.Crash(CrashKind::kKill);
  for (const int index : {3, 4}) {
    request.set_remove_address(cluster.masters[index].GetAddress());
    ASSERT_TRUE(ChangeMasters(cluster, request));
    cluster.masters[index].node.Crash(CrashKind::kKill);
  }
  cluster.masters[1].node.Crash(CrashKind::kKill);
  restarted_master.node.Start();
  const auto is_active = [&] { return restarted_master.GetHost().IsActive(); };
  EXPECT_FALSE(cluster.world.RunUntil(is_active, 10s));
  cluster.masters[1].node.Start();
  EXPECT_TRUE(cluster.world.RunUntil(is_active, 10s));
}

void WaitForHealthyVerdict(TestCluster& cluster) {
  const Duration deadline = cluster.world.now() + 1min;
  while (true) {
    const proto::GetClusterStatusResponse status = cluster.GetClusterStatus();
    if (std::ranges::count_if(status.tservers(), &proto::ServerStatus::is_live) ==
            std::ssize(cluster.tservers) &&
        diagnosis::AssessCluster(status).GetState() <= HealthState::kWarning) {
      return;
    }
    ASSERT_LT(cluster.world.now(), deadline);
    cluster.world.RunFor(5ms);
  }
}

TEST(MasterWitnessTest, VerdictAfterInitializationWaitsForTheChoiceOfWitnesses) {
  TestCluster cluster(0);
  cluster.InitializeCluster();
  cluster.world.RunFor(1s);
  std::vector<TestServer*> followers;
  for (TestServer& master : cluster.masters) {
    if (&master != &cluster.WaitForLeaderMaster()) followers.push_back(&master);
  }
  TestServer& restarted_master = *followers[0];
  // The first heartbeats of the tablet servers miss this master.
  for (int count = 0; count < 3; ++count) {
    cluster.world.network().SetLinkBlocked(cluster.AddTabletServer().node.name(),
                                           restarted_master.node.name(), true);
  }
  cluster.world.events().ScheduleAfter(5s, [&] { cluster.world.network().Heal(); });
  WaitForHealthyVerdict(cluster);
  restarted_master.node.Crash(CrashKind::kKill);
  followers[1]->node.Crash(CrashKind::kKill);
  restarted_master.node.Start();
  EXPECT_TRUE(cluster.world.RunUntil([&] { return restarted_master.GetHost().IsActive(); }, 30s))
      << restarted_master.GetHost().DescribeInactivity();
}

TEST(MasterWitnessTest, HealthyVerdictAfterTheRepairOfAWipedServerSurvivesTheNextFailure) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    TestCluster cluster(3, seed);
    cluster.InitializeCluster();
    const auto locations =
        cluster.ListLocations(cluster.CreateTable(MakeCreateRequest("a", 4)).value());
    cluster.world.RunFor(4s + static_cast<int>(seed) * 200ms);
    cluster.tservers[1].RestartWithEmptyDisk();
    cluster.WaitUntil([&] { return cluster.HasHealthyTablets(4); });
    WaitForHealthyVerdict(cluster);
    cluster.tservers[2].node.Crash(CrashKind::kKill);
    cluster.world.RunFor(10s);
    for (const proto::TabletLocation& location : locations) {
      EXPECT_NE(cluster.FindLeader(TabletId(location.tablet_id())), nullptr) << "seed " << seed;
    }
  }
}

// The other servers take the returning one as a witness again, up to 10 s later.
TEST(MasterWitnessTest, HealthyVerdictAfterTheReturnOfAServerLasts) {
  for (int seed = 1; seed <= 16; ++seed) {
    SCOPED_TRACE(seed);
    TestCluster cluster(3 + seed % 4, seed);
    cluster.InitializeCluster();
    ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("a", 12)).ok());
    cluster.world.RunFor(4s);
    // With slow syncs, heartbeats are sent during a change.
    for (TestServer& server : cluster.tservers) server.node.executor().SetMaxWorkDelay(100ms);
    cluster.tservers[1].node.Crash(CrashKind::kKill);
    cluster.world.RunFor(10s + seed * 130ms);
    seed <= 8 ? cluster.tservers[1].node.Start() : cluster.tservers[1].RestartWithEmptyDisk();
    WaitForHealthyVerdict(cluster);
    for (const Duration end_time = cluster.world.now() + 12s; cluster.world.now() < end_time;) {
      cluster.world.RunFor(20ms);
      const diagnosis::HealthSummary summary = diagnosis::AssessCluster(cluster.GetClusterStatus());
      ASSERT_EQ(summary.CountFindings(diagnosis::FindingKind::kChangingWitnesses), 0);
    }
  }
}

TEST(MasterWitnessTest, ServerThatRefusedAProbeWhileJoiningSoonReplacesAMaster) {
  TestCluster cluster(2);
  cluster.InitializeCluster();
  TestServer& slow_server = cluster.AddTabletServer();
  slow_server.node.SetDiskHanging(true);
  TestServer& last_server = cluster.AddTabletServer();
  cluster.WaitUntil(
      [&] { return last_server.node.metrics().GetMetric("witness_changes_total").value() != 0; });
  ASSERT_EQ(last_server.GetHost().GetServerAddress(slow_server.GetHost().GetServerId()),
            slow_server.GetAddress());
  cluster.world.RunFor(20ms);
  slow_server.node.SetDiskHanging(false);
  ExpectNewTableToSurviveWithoutMasters(cluster);
}

TEST(MasterWitnessTest, ServerThatIsFirstKnownFromItsHelloSoonReplacesAMaster) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    TestCluster cluster(3, seed);
    cluster.InitializeCluster();
    cluster.world.RunFor(3s);
    for (const TestServer& master : cluster.masters) {
      cluster.world.network().SetLinkDelay(master.node.name(), "tserver1", 30ms);
    }
    cluster.AddTabletServer();
    cluster.world.RunFor(30ms);
    ExpectNewTableToSurviveWithoutMasters(cluster);
  }
}

}  // namespace
}  // namespace nyala::master
