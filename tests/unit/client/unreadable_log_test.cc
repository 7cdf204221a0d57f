// Forced recoveries of tablets and of the catalog while a tablet server's log gives read errors.
#include "simulation/cluster/log_damage.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using simulation::CrashKind;
using testing::Contains;
using testing::HasSubstr;

class UnreadableLogTest : public SimulatedClusterFixture {
 protected:
  UnreadableLogTest() : SimulatedClusterFixture(3) {}

  // Table `other` has a replica on each server, and its log records stay readable.
  void SetUp() override {
    SimulatedClusterFixture::SetUp();
    CreateTablet("other", 3);
    addresses_ = LocateId(0).voter_addresses;
  }

  void CreateTablet(const std::string& name, int replication_factor) {
    TableDefinition definition = DefineHashTable(0);
    definition.name = name;
    definition.hash_columns.clear();
    definition.replication_factor = replication_factor;
    CreateTable(definition, MakePairs(0, 10));
    world().RunFor(3s);
  }

  size_t GetLogSize(const std::string& address) {
    return simulation::ListUsedLogFiles(GetNode(address).disk()).begin()->second;
  }

  // Makes the records that `write_records` logs unreadable on a server of `client()`'s tablet.
  void FailReadsOfRecords(const std::function<void()>& write_records) {
    std::map<std::string, size_t> start_offsets;
    for (const std::string& address : addresses_) start_offsets[address] = GetLogSize(address);
    write_records();
    damaged_address_ =
        LocateId(0).voter_addresses.size() == 1 ? LocateId(0).voter_addresses[0] : addresses_[2];
    simulation::SimulatedNode& node = GetNode(damaged_address_);
    node.disk().SetReadFault([&node, start_offset = start_offsets[damaged_address_],
                              end_offset = GetLogSize(damaged_address_)](
                                 const std::string& path, uint64_t offset, uint64_t size) {
      // A rebuilt log has the path of the old one.
      const bool is_rebuilt = path.starts_with("/data/current/log/") &&
                              node.metrics().GetMetric("log_rebuilds_total").value() > 0;
      return !is_rebuilt && path.ends_with("01.wal") && offset < end_offset &&
             start_offset < offset + size;
    });
  }

  void RestartDamagedServer() {
    GetNode(damaged_address_).Crash(CrashKind::kKill);
    GetNode(damaged_address_).Start();
    world().RunFor(15s);
  }

  // A summary must follow the unreadable blocks.
  void AppendReadableRecords() {
    TestClient& writer = AddClient();
    ASSERT_THAT(writer.OpenTable("other"), IsOk());
    for (int id = 10; id < 200; ++id) {
      ASSERT_THAT(writer.Write(Operation::kInsert, MakePairs(id, id + 1)), IsOk());
    }
    world().RunFor(3s);
  }

  void EndReadErrors() {
    GetNode(damaged_address_).disk().SetReadFault(nullptr);
    RestartDamagedServer();
  }

  void QuarantineServer(const std::string& address) {
    simulation::SimulatedNode& node = GetNode(address);
    if (node.is_running()) node.Crash(CrashKind::kKill);
    simulation::QuarantineManually(node.disk(), world().random());
    node.Start();
  }

  // Server 0 is lost, and server 1, which is down and lags, is quarantined.
  void LoseMajority() {
    AppendReadableRecords();
    GetNode(addresses_[0]).Crash(CrashKind::kKill);
    QuarantineServer(addresses_[1]);
    RestartDamagedServer();
  }

  // Names the first `lost_count` servers. Returns the last refusal for table `events`.
  std::string RecoverTablets(int lost_count, int attempt_count = 12) {
    std::string refusal = "no result";
    for (int attempt = 0; attempt < attempt_count; ++attempt) {
      world().RunFor(5s);
      const auto results =
          client().Run<absl::StatusOr<std::vector<TabletRecoveryResult>>>([&](auto on_done) {
            client().core().RecoverTablets({addresses_.begin(), addresses_.begin() + lost_count},
                                           /*is_dry_run=*/false, 60s, on_done);
          });
      for (const TabletRecoveryResult& result : results.value()) {
        if (result.table_name == "events") refusal = result.refusal;
      }
    }
    return refusal;
  }

  // Returns the findings, after the cluster has had the time to remove unneeded files.
  std::vector<std::string> RecoverMasters(const simulation::DiskImage& backup) {
    CrashMasters();
    for (const std::string& address : master_addresses()) GetNode(address).disk().Wipe();
    GetNode(master_addresses()[0]).disk().RestoreImage(backup);
    QuarantineServer(master_addresses()[0]);
    for (const int index : {1, 2}) GetNode(master_addresses()[index]).Start();
    world().RunFor(4s);
    const auto result = client().Run<absl::StatusOr<MasterRecoveryResult>>(
        [&](auto on_done) { client().core().RecoverMasters(false, 2min, on_done); });
    world().RunFor(2 * kRepairDelay);
    return result.value().findings;
  }

  simulation::DiskImage BackUpMaster() { return GetNode(master_addresses()[0]).disk().SaveImage(); }

  void ExpectRows(const std::string& table_name, const Pairs& expected) {
    TestClient& reader = AddClient();
    ASSERT_THAT(reader.OpenTable(table_name), IsOk());
    EXPECT_EQ(reader.ScanSorted().value(), expected);
  }

  std::vector<std::string> addresses_;
  std::string damaged_address_;
};

TEST_F(UnreadableLogTest, MasterRecoveryKeepsATableWhoseReplicaIsAbsent) {
  FailReadsOfRecords([&] { CreateTablet("events", 1); });
  AppendReadableRecords();
  RestartDamagedServer();
  EXPECT_THAT(RecoverMasters(BackUpMaster()), Contains(HasSubstr("1 tablets without a majority")));
  EndReadErrors();
  ExpectRows("events", MakePairs(0, 10));
}

TEST_F(UnreadableLogTest, DropAfterAMasterRecoveryWaitsForAnAbsentReplicaUntilItsServerIsNamed) {
  FailReadsOfRecords([&] { CreateTablet("events", 1); });
  AppendReadableRecords();
  RestartDamagedServer();
  RecoverMasters(BackUpMaster());
  EXPECT_TRUE(absl::IsUnavailable(AddClient().DropTable()));
  QuarantineServer(damaged_address_);
  addresses_ = {damaged_address_};
  RecoverTablets(1);
  AddClient().DropTable().IgnoreError();  // The first call may have taken effect.
  EXPECT_TRUE(absl::IsNotFound(AddClient().OpenTable()));
}

TEST_F(UnreadableLogTest, AbsentReplicaThatTheRecoveredCatalogLacksKeepsItsFiles) {
  const simulation::DiskImage backup = BackUpMaster();
  FailReadsOfRecords([&] { CreateTablet("events", 1); });
  AppendReadableRecords();
  RestartDamagedServer();
  EXPECT_THAT(RecoverMasters(backup), Contains(HasSubstr("replicas in damaged logs")));
  EXPECT_THAT(client().CheckCluster().status.tservers,
              Contains(testing::Field(&TabletServerStatus::omitted_replica_count, 1)));
  EndReadErrors();
  RecoverMasters(BackUpMaster());
  ExpectRows("recovered_2", MakePairs(0, 10));
}

TEST_F(UnreadableLogTest, AdviceForAnUnreadableCheckpointKeepsTheReadableRows) {
  FailReadsOfRecords([&] {
    TableDefinition definition = DefineHashTable(0);
    definition.hash_columns.clear();
    CreateTable(definition);
    world().RunFor(3s);
  });
  for (int id = 0; id < 100; ++id) {
    ASSERT_THAT(client().Write(Operation::kInsert, MakePairs(id, id + 1)), IsOk());
  }
  world().RunFor(3s);
  GetNode(addresses_[1]).Crash(CrashKind::kKill);
  ASSERT_THAT(client().Write(Operation::kInsert, MakePairs(100, 110)), IsOk());
  LoseMajority();
  EXPECT_THAT(RecoverTablets(2, /*attempt_count=*/1), HasSubstr("quarantine its data by hand"));
  QuarantineServer(damaged_address_);
  EXPECT_EQ(RecoverTablets(3), "");
  ExpectRows("events", MakePairs(0, 110));
  ExpectRows("other", MakePairs(0, 200));
}

TEST_F(UnreadableLogTest, RecoveryWaitsForUnreadableEntriesThatNoCandidateHas) {
  CreateTablet("events", 3);
  GetNode(addresses_[1]).Crash(CrashKind::kKill);
  FailReadsOfRecords(
      [&] { ASSERT_THAT(client().Write(Operation::kInsert, MakePairs(10, 3000)), IsOk()); });
  LoseMajority();
  EXPECT_THAT(RecoverTablets(2), HasSubstr("unreadable log"));
  ExpectRows("other", MakePairs(0, 200));
  EndReadErrors();
  EXPECT_EQ(RecoverTablets(2), "");
  ExpectRows("events", MakePairs(0, 3000));
}

TEST_F(UnreadableLogTest, RecoveryDoesNotWaitForUnreadableEntriesThatACandidateHas) {
  CreateTablet("events", 3);
  FailReadsOfRecords(
      [&] { ASSERT_THAT(client().Write(Operation::kInsert, MakePairs(10, 3000)), IsOk()); });
  world().RunFor(3s);
  GetNode(addresses_[1]).Crash(CrashKind::kKill);
  LoseMajority();
  EXPECT_EQ(RecoverTablets(2), "");
  ExpectRows("events", MakePairs(0, 3000));
}

}  // namespace
}  // namespace nyala::client
