// Three machines that each run a master and one or several tablet servers.
#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "absl/strings/str_cat.h"
#include "diagnosis/health_summary.h"
#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"

namespace nyala::master {
namespace {

using simulation::CrashKind;

constexpr size_t kMachineCount = 3;

// The parameter is the number of tablet servers on each machine.
class ThreeMachinesTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    for (auto* servers : {&cluster_.masters, &cluster_.tservers}) {
      for (size_t index = 0; index < servers->size(); ++index) {
        TestServer& server = *servers_.emplace_back(&(*servers)[index]);
        server.location = server.machine_id = absl::StrCat("machine", index % kMachineCount);
        server.RestartWithEmptyDisk();
      }
    }
    cluster_.InitializeCluster();
    tablets_ = cluster_.ListLocations(cluster_.CreateTable(MakeCreateRequest("a", 24)).value());
    WaitForHealthyVerdict();
  }

  // `servers_` has the masters first, so an index modulo kMachineCount is that of the machine.
  void StopMachine(size_t machine_index) {
    for (size_t index = machine_index; index < servers_.size(); index += kMachineCount) {
      servers_[index]->node.Crash(CrashKind::kPowerLoss);
    }
  }

  void StartServersExcept(const TestServer* failed_server) {
    for (TestServer* server : servers_) {
      if (server != failed_server && !server->node.is_running()) server->node.Start();
    }
  }

  void WaitForHealthyVerdict() {
    cluster_.world.RunFor(3s);
    ASSERT_TRUE(cluster_.PollUntil([&] {
      return diagnosis::AssessCluster(cluster_.GetClusterStatus()).GetState() ==
             HealthState::kHealthy;
    }));
  }

  void ExpectAvailableTablets() {
    cluster_.world.RunFor(5s);
    for (TestServer* server : servers_) {
      ASSERT_TRUE(!server->node.is_running() || server->GetHost().IsActive())
          << server->GetAddress() << ": " << server->GetHost().DescribeInactivity();
    }
    for (const proto::TabletLocation& tablet : tablets_) {
      ASSERT_NE(cluster_.FindLeader(TabletId(tablet.tablet_id())), nullptr) << tablet.tablet_id();
    }
  }

  TestCluster cluster_{kMachineCount * GetParam()};
  std::vector<TestServer*> servers_;
  std::vector<proto::TabletLocation> tablets_;
};

TEST_P(ThreeMachinesTest, RestartAfterAPowerLossToleratesAnyOneFailedDisk) {
  for (const TestServer* failed_server : servers_) {
    SCOPED_TRACE(failed_server->GetAddress());
    for (size_t index = 0; index < kMachineCount; ++index) StopMachine(index);
    StartServersExcept(failed_server);
    ASSERT_NO_FATAL_FAILURE(ExpectAvailableTablets());
    EXPECT_TRUE(cluster_.GetTable("a").ok());
    StartServersExcept(nullptr);
    ASSERT_NO_FATAL_FAILURE(WaitForHealthyVerdict());
  }
}

TEST_P(ThreeMachinesTest, EachMachineMayFail) {
  for (size_t index = 0; index < kMachineCount; ++index) {
    StopMachine(index);
    ASSERT_NO_FATAL_FAILURE(ExpectAvailableTablets());
    EXPECT_TRUE(cluster_.GetTable("a").ok());
    StartServersExcept(nullptr);
    ASSERT_NO_FATAL_FAILURE(WaitForHealthyVerdict());
  }
}

TEST_P(ThreeMachinesTest, TabletServerMayFailDuringAnOutageOfTheMasters) {
  for (TestServer& master : cluster_.masters) master.node.Crash(CrashKind::kKill);
  cluster_.world.RunFor(6s);
  cluster_.tservers[0].node.Crash(CrashKind::kKill);
  ExpectAvailableTablets();
}

TEST_P(ThreeMachinesTest, RestartToleratesOneMachineWithEmptyDisks) {
  for (size_t index = 0; index < kMachineCount; ++index) StopMachine(index);
  for (size_t index = 0; index < servers_.size(); index += kMachineCount) {
    servers_[index]->node.disk().Wipe();
  }
  StartServersExcept(nullptr);
  cluster_.world.RunFor(10s);
  for (const proto::TabletLocation& tablet : tablets_) {
    ASSERT_NE(cluster_.FindLeader(TabletId(tablet.tablet_id())), nullptr) << tablet.tablet_id();
  }
  EXPECT_TRUE(cluster_.GetTable("a").ok());
}

// The second machine then refuses the original for good, though it still answers its probes.
TEST_P(ThreeMachinesTest, VerdictStaysTrueAfterACopyOfADiskHasReachedOneMachine) {
  TestServer& original = cluster_.tservers[0];
  TestServer& copy = cluster_.AddTabletServer();
  copy.node.Crash(CrashKind::kKill);
  copy.location = copy.machine_id = original.machine_id;
  for (size_t index = 0; index < servers_.size(); ++index) {
    if (index % kMachineCount == 1) continue;
    cluster_.world.network().SetLinkBlocked(copy.node.name(), servers_[index]->node.name(), true);
  }
  original.node.Pause();
  copy.node.disk().RestoreImage(original.node.disk().SaveImage());
  copy.node.Start();
  cluster_.world.RunFor(200ms);
  copy.node.Crash(CrashKind::kKill);
  original.node.Resume();

  cluster_.world.RunFor(30s);
  const Metric& change_count = original.node.metrics().GetMetric("witness_changes_total");
  const int64_t initial_change_count = change_count.value();
  const bool is_healthy = cluster_.PollUntil([&] {
    return diagnosis::AssessCluster(cluster_.GetClusterStatus()).GetState() <=
           HealthState::kWarning;
  });
  EXPECT_LE(change_count.value() - initial_change_count, 2);
  if (!is_healthy) return;
  StopMachine(2);
  ExpectAvailableTablets();
}

INSTANTIATE_TEST_SUITE_P(ServerCounts, ThreeMachinesTest, testing::Values(1, 2, 4));

}  // namespace
}  // namespace nyala::master
