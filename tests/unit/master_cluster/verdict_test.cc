// A machine or a location fails at the moment that the verdict turns healthy, or that a server may
// be stopped.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "absl/strings/str_cat.h"
#include "diagnosis/health_summary.h"
#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"

namespace nyala::master {
namespace {

using simulation::CrashKind;
using testing::HasSubstr;

std::vector<std::string> ListMessages(const diagnosis::HealthSummary& summary) {
  std::vector<std::string> messages;
  for (const HealthFinding& finding : summary.ListFindings()) messages.push_back(finding.message);
  return messages;
}

// Each machine has a tablet server, and the first three have a master too.
class HealthyVerdictTest : public testing::TestWithParam<int> {
 protected:
  HealthyVerdictTest() : cluster_(0, GetParam(), {.repair_delay = 4s}) {}

  std::vector<TestServer*> ListServers(size_t machine_index) {
    std::vector<TestServer*> servers = {&cluster_.tservers[machine_index]};
    if (machine_index < cluster_.masters.size())
      servers.push_back(&cluster_.masters[machine_index]);
    return servers;
  }

  void StopMachine(size_t machine_index) {
    for (TestServer* server : ListServers(machine_index)) {
      if (server->node.is_running()) server->node.Crash(CrashKind::kPowerLoss);
    }
  }

  void StartMachine(size_t machine_index) {
    for (TestServer* server : ListServers(machine_index)) server->node.Start();
  }

  static std::string GetLocation(size_t machine_index) {
    return absl::StrCat("rack", machine_index % 3);
  }

  void AddMachine(bool has_location = false) {
    const size_t index = cluster_.tservers.size();
    cluster_.AddTabletServer();
    StopMachine(index);
    for (TestServer* server : ListServers(index)) {
      server->machine_id = absl::StrCat("machine", index);
      server->location = has_location ? GetLocation(index) : "";
      server->node.disk().Wipe();
    }
    StartMachine(index);
  }

  void StartCluster(size_t machine_count, bool has_locations = false) {
    while (cluster_.tservers.size() < machine_count) AddMachine(has_locations);
    cluster_.InitializeCluster();
    tablets_ = cluster_.ListLocations(cluster_.CreateTable(MakeCreateRequest("a", 24)).value());
    cluster_.world.RunFor(12s + GetParam() * 130ms);
  }

  // The masters must first have noticed each start and stop.
  void WaitForHealthyVerdict() {
    const Duration deadline = cluster_.world.now() + 2min;
    while (true) {
      const proto::GetClusterStatusResponse status = cluster_.GetClusterStatus();
      const auto is_noticed = [&](const TestServer& server) {
        const auto entry = std::ranges::find_if(status.tservers(), [&](const auto& other) {
          return other.is_live() && other.server().address() == server.GetAddress();
        });
        if (entry == status.tservers().end()) return !server.node.is_running();
        return server.node.is_running() && entry->location() == server.location &&
               entry->server().server_id() == server.GetHost().GetServerId().value();
      };
      const diagnosis::HealthSummary summary = diagnosis::AssessCluster(status);
      if (std::ranges::all_of(cluster_.tservers, is_noticed) &&
          summary.GetState() <= HealthState::kWarning) {
        return;
      }
      ASSERT_LT(cluster_.world.now(), deadline) << testing::PrintToString(ListMessages(summary));
      cluster_.world.RunFor(5ms);
    }
  }

  void SetMode(size_t machine_index, proto::ServerMode mode) {
    proto::SetServerModeRequest request;
    request.set_address(cluster_.tservers[machine_index].GetAddress());
    request.set_mode(mode);
    ASSERT_TRUE(
        cluster_.CallLeader<proto::SetServerModeResponse>(proto::METHOD_SET_SERVER_MODE, request)
            .ok());
  }

  proto::ServerStatus GetStatus(size_t machine_index) {
    const proto::GetClusterStatusResponse status = cluster_.GetClusterStatus();
    return *std::ranges::find_if(status.tservers(), [&](const auto& server) {
      return server.server().address() == cluster_.tservers[machine_index].GetAddress();
    });
  }

  void ExpectAvailableTablets() {
    cluster_.world.RunFor(10s);
    for (const proto::TabletLocation& tablet : tablets_) {
      ASSERT_NE(cluster_.FindLeader(TabletId(tablet.tablet_id())), nullptr) << tablet.tablet_id();
    }
    EXPECT_TRUE(cluster_.GetTable("a").ok());
  }

  void ExpectSurvivalOfLocation(size_t location_index) {
    for (size_t index = location_index; index < cluster_.tservers.size(); index += 3) {
      StopMachine(index);
    }
    ExpectAvailableTablets();
  }

  TestCluster cluster_;
  std::vector<proto::TabletLocation> tablets_;
};

TEST_P(HealthyVerdictTest, FollowsTheReplacementOfADeadWitnessWithoutReplicas) {
  StartCluster(3);
  AddMachine();
  cluster_.world.RunFor(3s);
  StopMachine(3);
  ASSERT_NO_FATAL_FAILURE(WaitForHealthyVerdict());
  StopMachine(GetParam() % 3);
  ExpectAvailableTablets();
}

TEST_P(HealthyVerdictTest, FollowsTheReplacementOfADrainedWitness) {
  StartCluster(4);
  SetMode(3, proto::SERVER_MODE_DRAINING);
  ASSERT_NO_FATAL_FAILURE(WaitForHealthyVerdict());
  ASSERT_EQ(GetStatus(3).replica_count(), 0);
  StopMachine(3);
  StopMachine(GetParam() % 3);
  ExpectAvailableTablets();
}

TEST_P(HealthyVerdictTest, DrainEndsAfterTheReplacementOfTheWitness) {
  StartCluster(3);
  AddMachine();
  cluster_.world.RunFor(3s);
  SetMode(3, proto::SERVER_MODE_DRAINING);
  ASSERT_TRUE(cluster_.PollUntil([&] { return GetStatus(3).stop_blocked_reason().empty(); }));
  ASSERT_EQ(GetStatus(3).replica_count(), 0);
  StopMachine(3);
  StopMachine(GetParam() % 3);
  ExpectAvailableTablets();
}

TEST_P(HealthyVerdictTest, SecondServerInMaintenanceMustNotBeStopped) {
  StartCluster(3);
  SetMode(0, proto::SERVER_MODE_MAINTENANCE);
  EXPECT_EQ(GetStatus(0).stop_blocked_reason(), "");
  SetMode(1, proto::SERVER_MODE_MAINTENANCE);
  EXPECT_THAT(GetStatus(1).stop_blocked_reason(), HasSubstr("needs it for a majority"));
  SetMode(0, proto::SERVER_MODE_NORMAL);
  EXPECT_EQ(GetStatus(1).stop_blocked_reason(), "");
}

TEST_P(HealthyVerdictTest, MaintenanceWaitsForTheReplacementOfADeadWitness) {
  StartCluster(3);
  AddMachine();
  cluster_.world.RunFor(3s);
  StopMachine(3);
  ASSERT_TRUE(cluster_.PollUntil([&] { return !GetStatus(3).is_live(); }));
  SetMode(0, proto::SERVER_MODE_MAINTENANCE);
  cluster_.world.RunFor(5s);
  ASSERT_TRUE(cluster_.PollUntil([&] { return GetStatus(0).stop_blocked_reason().empty(); }));
  cluster_.tservers[0].node.Crash(CrashKind::kKill);
  ExpectAvailableTablets();
}

TEST_P(HealthyVerdictTest, FollowsTheChoiceOfAFourthMachineAfterADiskWasReplaced) {
  StartCluster(3);
  cluster_.tservers[2].RestartWithEmptyDisk();
  cluster_.world.RunFor(15s);
  AddMachine();
  ASSERT_NO_FATAL_FAILURE(WaitForHealthyVerdict());
  for (size_t index = 0; index < 4; ++index) StopMachine(index);
  for (int index = 0; index < 4; ++index) {
    if (index != GetParam() % 3) StartMachine(index);
  }
  ExpectAvailableTablets();
}

TEST_P(HealthyVerdictTest, FollowsTheReturnOfReplicasToARestoredLocation) {
  StartCluster(6, /*has_locations=*/true);
  for (const size_t index : {2, 5}) StopMachine(index);
  cluster_.world.RunFor(20s);
  ASSERT_EQ(GetStatus(2).replica_count() + GetStatus(5).replica_count(), 0);
  for (const size_t index : {2, 5}) StartMachine(index);
  ASSERT_NO_FATAL_FAILURE(WaitForHealthyVerdict());
  ExpectSurvivalOfLocation(GetParam() % 2);
}

TEST_P(HealthyVerdictTest, FollowsTheChoiceOfWitnessesByNewLocations) {
  StartCluster(12);
  for (size_t location_index = 0; location_index < 3; ++location_index) {
    for (size_t index = location_index; index < cluster_.tservers.size(); index += 3) {
      for (TestServer* server : ListServers(index)) {
        server->location = GetLocation(index);
        server->node.Crash(CrashKind::kKill);
        server->node.Start();
        cluster_.world.RunFor(1s);
        ASSERT_NO_FATAL_FAILURE(WaitForHealthyVerdict());
      }
    }
  }
  ExpectSurvivalOfLocation(1 + GetParam() % 2);
}

// In most of these layouts, no choice of witnesses or replicas withstands the loss of each machine
// and location. Servers with one machine ID are containers.
TEST_P(HealthyVerdictTest, IsReachedAndLastsWithUnevenMachinesAndLocations) {
  std::mt19937_64 random(GetParam());
  const size_t machine_count = 3 + random() % 10;
  const size_t kernel_count = 1 + random() % 8;
  const size_t location_count = 1 + random() % 4;
  for (size_t index = 0; index < machine_count; ++index) {
    AddMachine();
    StopMachine(index);
    for (TestServer* server : ListServers(index)) {
      const size_t kernel_index = random() % kernel_count;
      server->machine_id = absl::StrCat("kernel", kernel_index);
      if (random() % 5 != 0) server->location = absl::StrCat("rack", kernel_index % location_count);
      server->node.disk().Wipe();
    }
    StartMachine(index);
  }
  StartCluster(machine_count);
  ASSERT_NO_FATAL_FAILURE(WaitForHealthyVerdict());
  for (int count = 0; count < 100; ++count) {
    cluster_.world.RunFor(150ms);
    ASSERT_EQ(diagnosis::AssessCluster(cluster_.GetClusterStatus())
                  .CountFindings(diagnosis::FindingKind::kChangingWitnesses),
              0);
  }
}

TEST_P(HealthyVerdictTest, IsReachedWithOneServerOnAThirdMachine) {
  constexpr size_t kServerCount = 37;
  for (size_t index = 0; index < kServerCount; ++index) {
    AddMachine();
    StopMachine(index);
    for (TestServer* server : ListServers(index)) {
      server->machine_id = absl::StrCat("kernel", index == kServerCount - 1 ? 2 : index % 2);
    }
    StartMachine(index);
  }
  cluster_.InitializeCluster();
  cluster_.world.RunFor(20s);
  WaitForHealthyVerdict();
}

INSTANTIATE_TEST_SUITE_P(Seeds, HealthyVerdictTest, testing::Range(1, 7));

}  // namespace
}  // namespace nyala::master
