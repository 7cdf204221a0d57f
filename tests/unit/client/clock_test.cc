// Wrong and skewed wall clocks.
#include <algorithm>
#include <array>

#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using simulation::CrashKind;

class ClockFixture : public SimulatedClusterFixture {
 protected:
  using SimulatedClusterFixture::SimulatedClusterFixture;

  Timestamp GetTrueTime() {
    return (simulation::SimulatedClock::kInitialWallTime + world().now()).count();
  }

  // master0 and tserver0 share a machine.
  void SetMachineSkew(Duration skew) {
    for (const char* name : {"master0", "tserver0"}) GetNode(name).clock().SetWallSkew(skew);
  }

  void ExpectCurrentWriteTimestamps() {
    for (int64_t id = 0; id < 24; ++id) {
      const WriteResult result = client().Write(Operation::kUpsert, {{id, 1}});
      ASSERT_THAT(result, IsOk());
      ASSERT_LT(std::chrono::abs(Duration(result.timestamp - GetTrueTime())) / 1s, 3) << id;
    }
  }
};

class WrongClockTest : public ClockFixture {
 protected:
  WrongClockTest() : ClockFixture(/*tserver_count=*/3) {}
};

TEST_F(WrongClockTest, MachineThatBootsFirstWithAFastClockMovesNoTimestamp) {
  CreateTable(DefineHashTable(), MakePairs(0, 24));
  const std::vector<std::string> other_names = {"master1", "master2", "tserver1", "tserver2"};
  for (const std::string& name : other_names) GetNode(name).Crash(CrashKind::kKill);
  SetMachineSkew(48h);
  for (const char* name : {"master0", "tserver0"}) {
    GetNode(name).Crash(CrashKind::kKill);
    GetNode(name).Start();
  }
  EXPECT_FALSE(client().GetRows({0, 1, 2, 3, 4, 5}, 3s).ok());
  for (const std::string& name : other_names) {
    GetNode(name).Start();
    world().RunFor(3s);
  }
  ASSERT_THAT(client().AlterTable({.columns = {.add_columns = {MakeColumn("extra")}}}), IsOk());
  ExpectCurrentWriteTimestamps();
}

TEST_F(WrongClockTest, SlowClockAtBootStopsNoTimestampWhileAnotherMachineIsDown) {
  CreateTable(DefineHashTable(), MakePairs(0, 24));
  for (const char* name : {"master2", "tserver2"}) GetNode(name).Crash(CrashKind::kKill);
  world().RunFor(4s);
  for (const char* name : {"master0", "tserver0"}) GetNode(name).Crash(CrashKind::kKill);
  SetMachineSkew(-48h);
  for (const char* name : {"master0", "tserver0"}) GetNode(name).Start();
  world().RunFor(20s);
  ExpectCurrentWriteTimestamps();
  world().RunFor(20s);
  EXPECT_THAT(client().ScanSorted({.timestamp = GetTrueTime()}), IsOk());
}

TEST_F(WrongClockTest, FastClocksOfAllMastersMoveNoTimestamp) {
  for (const std::string& address : master_addresses()) GetNode(address).clock().SetWallSkew(48h);
  world().RunFor(5s);
  CreateTable(DefineHashTable());
  ExpectCurrentWriteTimestamps();
}

TEST_F(WrongClockTest, ServerWithoutPeersFollowsTheOtherTabletServers) {
  TableDefinition definition = DefineHashTable();
  definition.replication_factor = 1;
  CreateTable(definition);
  for (const Duration skew : {48h, -48h}) {
    GetNode("tserver0").Crash(CrashKind::kKill);
    SetMachineSkew(skew);
    world().RunFor(10s);
    GetNode("tserver0").Start();
    ExpectCurrentWriteTimestamps();
  }
}

TEST_F(WrongClockTest, ServerWithoutPeersAndMastersFollowsItsWitnesses) {
  TableDefinition definition = DefineHashTable();
  definition.replication_factor = 1;
  CreateTable(definition, MakePairs(0, 24));
  int64_t id = 0;
  while (GetNode(LocateId(id).leader_address).name() != "tserver0") ++id;
  CrashMasters();
  for (const Duration skew : {0h, 48h, -48h}) {
    GetNode("tserver0").Crash(CrashKind::kKill);
    SetMachineSkew(skew);
    world().RunFor(1min);
    GetNode("tserver0").Start();
    // A write to another server would let the client carry a current timestamp.
    const WriteResult result = client().Write(Operation::kUpsert, {{id, 1}});
    ASSERT_THAT(result, IsOk());
    EXPECT_LT(std::chrono::abs(Duration(result.timestamp - GetTrueTime())) / 1s, 3);
  }
}

TEST_F(WrongClockTest, MachineWithASlowClockStopsNoRollingRange) {
  TableDefinition definition = DefineHashTable(2);
  definition.columns[0].type.kind = TypeKind::kTimestamp;
  definition.range_columns = {"id"};
  definition.rolling_ranges = {10s, 1h, /*ahead_count=*/2};
  CreateTable(definition);
  for (const std::string& address : master_addresses()) GetNode(address).clock().SetWallSkew(-1h);
  SetMachineSkew(-1h);
  world().RunFor(45s);
  EXPECT_THAT(client().Write(Operation::kInsert, {{GetTrueTime() / 1000, 1}}), IsOk());
}

// The masters and three of five tablet servers are containers on one machine.
class SharedKernelTest : public ClockFixture {
 protected:
  std::string GetMachineId(const std::string& node_name) const override {
    return std::ranges::count(kContainerNames, node_name) != 0 ? "shared" : node_name;
  }

  static constexpr std::array kContainerNames = {"master0",  "master1",  "master2",
                                                 "tserver0", "tserver1", "tserver2"};
};

TEST_F(SharedKernelTest, FastClockMovesNoTimestampAndDropsNoRollingRange) {
  TableDefinition definition = DefineHashTable();
  definition.columns[0].type.kind = TypeKind::kTimestamp;
  definition.range_columns = {"id"};
  definition.rolling_ranges = {1h, 2h, /*ahead_count=*/1};
  const Pairs rows = {{GetTrueTime() / 1000, 1}};
  CreateTable(definition, rows);
  const auto expect_current_time = [&] {
    world().RunFor(20s);
    EXPECT_EQ(client().ScanSorted().value(), rows);
    const WriteResult result = client().Write(Operation::kUpsert, rows);
    EXPECT_LT(std::chrono::abs(Duration(result.timestamp - GetTrueTime())) / 1s, 3);
  };
  for (const char* name : kContainerNames) GetNode(name).clock().SetWallSkew(48h);
  expect_current_time();

  // After this start, only the disks know of the other kernels.
  world().network().Partition({"tserver3", "tserver4"});
  for (const char* name : kContainerNames) GetNode(name).Crash(CrashKind::kPowerLoss);
  for (const char* name : kContainerNames) GetNode(name).Start();
  world().RunFor(10s);
  world().network().Heal();
  expect_current_time();
}

// Two tablets without a common server, whose clocks learn nothing from each other between two
// heartbeats.
class ClockSkewTest : public ClockFixture {
 protected:
  ClockSkewTest() : ClockFixture(/*tserver_count=*/6) {}

  void CreateSkewedTablets(Duration skew) {
    CreateTable(DefineHashTable(2), MakePairs(0, 24));
    const TabletLocation fast_tablet = LocateId(0);
    while (LocateId(slow_id_).tablet_id == fast_tablet.tablet_id) ++slow_id_;
    for (const std::string& address : fast_tablet.voter_addresses) {
      ASSERT_THAT(LocateId(slow_id_).voter_addresses, testing::Not(testing::Contains(address)));
      GetNode(address).clock().SetWallSkew(skew);
    }
    world().RunFor(5s);
  }

  int64_t slow_id_ = 1;
};

TEST_F(ClockSkewTest, WriteAfterAScanHasOpenedIsAboveItsTimestamp) {
  CreateSkewedTablets(200ms);
  TestClient& reader = OpenOtherClient();
  TestClient& slow_writer = OpenOtherClient();
  ASSERT_THAT(slow_writer.Write(Operation::kUpsert, {{slow_id_, 1}}), IsOk());
  const std::vector<std::function<Timestamp()>> take_snapshots = {
      [&] { return reader.OpenScan({.limit = 0}).value()->GetTimestamp(); },
      [&] { return reader.OpenScan({.defers_read_ahead = true}).value()->GetTimestamp(); },
      [&] {
        const Timestamp timestamp = GetTrueTime() + Duration(300ms).count();
        return reader.OpenScan({.timestamp = timestamp, .limit = 0}).value()->GetTimestamp();
      },
      [&] {
        return reader
            .Run<absl::StatusOr<ScanTokens>>(
                [&](auto on_done) { reader.core().CreateScanTokens(reader.table(), {}, on_done); })
            ->timestamp;
      }};
  for (size_t index = 0; index < take_snapshots.size(); ++index) {
    world().RunFor(1s);
    ASSERT_THAT(client().Write(Operation::kUpsert, {{0, 1}}), IsOk());
    const Timestamp snapshot_timestamp = take_snapshots[index]();
    EXPECT_GT(slow_writer.Write(Operation::kUpsert, {{slow_id_, 2}}).timestamp, snapshot_timestamp)
        << index;
  }
}

TEST_F(ClockSkewTest, ServersWithSlowClocksAcceptTheOthersTimestampsAtOnce) {
  CreateSkewedTablets(1min);
  for (int count = 0; count < 20; ++count) {
    world().RunFor(130ms);
    ASSERT_THAT(client().Write(Operation::kUpsert, {{0, 1}}, 50ms), IsOk());
    ASSERT_THAT(client().Write(Operation::kUpsert, {{slow_id_, 1}}, 50ms), IsOk());
  }
}

TEST_F(ClockSkewTest, TimestampsAheadOfAllClocksDelayNoWrite) {
  CreateSkewedTablets(24h);
  ASSERT_THAT(client().Write(Operation::kUpsert, {{0, 1}}), IsOk());
  for (const auto& node : world().nodes()) node->clock().SetWallSkew(0s);
  world().RunFor(10s);
  for (int count = 0; count < 20; ++count) {
    ASSERT_THAT(client().Write(Operation::kUpsert, {{0, 1}}, 50ms), IsOk());
    ASSERT_THAT(client().Write(Operation::kUpsert, {{slow_id_, 1}}, 50ms), IsOk());
  }
}

}  // namespace
}  // namespace nyala::client
