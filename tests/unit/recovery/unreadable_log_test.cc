// Forced recoveries of tablets and of the catalog while a tablet server's log gives read errors.

#include "simulation/cluster/log_damage.h"
#include "unit/client/simulated_cluster_fixture.h"
#include "unit/recovery/retained_directories.h"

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

  simulation::LogFileSizes GetLogSizes(const std::string& address) {
    return simulation::ListUsedLogFiles(GetNode(address).disk());
  }

  // Makes the records that `write_records` logs unreadable on a server of `client()`'s tablet.
  void FailReadsOfRecords(const std::function<void()>& write_records) {
    std::map<std::string, simulation::LogFileSizes> old_sizes;
    for (const std::string& address : addresses_) old_sizes[address] = GetLogSizes(address);
    write_records();
    damaged_address_ =
        LocateId(0).voter_addresses.size() == 1 ? LocateId(0).voter_addresses[0] : addresses_[2];
    simulation::SimulatedNode& node = GetNode(damaged_address_);
    // By file name. The records may continue in a new file.
    std::map<std::string, std::pair<uint64_t, uint64_t>> byte_ranges;
    for (const auto& [path, size] : GetLogSizes(damaged_address_)) {
      const uint64_t old_size = old_sizes[damaged_address_][path];
      if (old_size < size) byte_ranges[path.substr(path.rfind('/'))] = {old_size, size};
    }
    const auto count_rebuilds = [&node] {
      return node.metrics().GetMetric("log_rebuilds_total").value();
    };
    node.disk().SetReadFault([count_rebuilds, rebuild_count = count_rebuilds(), byte_ranges](
                                 const std::string& path, uint64_t offset, uint64_t size) {
      // A rebuilt log has the path of the old one.
      const bool is_rebuilt =
          path.starts_with("/data/current/log/") && count_rebuilds() > rebuild_count;
      const auto range = byte_ranges.find(path.substr(path.rfind('/')));
      if (is_rebuilt || range == byte_ranges.end()) return false;
      const auto [start_offset, end_offset] = range->second;
      return offset < end_offset && start_offset < offset + size;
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
      ASSERT_THAT(writer.Write(Operation::kUpsert, MakePairs(id, id + 1)), IsOk());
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
  std::string RecoverTablets(int lost_count, int attempt_count = 12, bool accepts_loss = false) {
    std::string refusal = "no result";
    for (int attempt = 0; attempt < attempt_count; ++attempt) {
      world().RunFor(5s);
      const auto results =
          client().Run<absl::StatusOr<std::vector<TabletRecoveryResult>>>([&](auto on_done) {
            client().core().RecoverTablets({addresses_.begin(), addresses_.begin() + lost_count},
                                           /*is_dry_run=*/false, 60s, on_done, accepts_loss);
          });
      for (const TabletRecoveryResult& result : results.value()) {
        if (result.table_name == "events") refusal = result.refusal;
      }
    }
    return refusal;
  }

  // However long the read errors last, the command is refused until the operator accepts the loss.
  std::string RecoverWithLoss(int lost_count) {
    EXPECT_THAT(RecoverTablets(lost_count), HasSubstr("--accept-loss"));
    return RecoverTablets(lost_count, /*attempt_count=*/12, /*accepts_loss=*/true);
  }

  // Returns after the cluster has had the time to remove unneeded files.
  absl::Status RecoverMasters(const simulation::DiskImage& backup,
                              const std::vector<std::string>& lost_servers = {}) {
    CrashMasters();
    for (const std::string& address : master_addresses()) GetNode(address).disk().Wipe();
    GetNode(master_addresses()[0]).disk().RestoreImage(backup);
    QuarantineServer(master_addresses()[0]);
    for (const int index : {1, 2}) GetNode(master_addresses()[index]).Start();
    world().RunFor(4s);
    const auto result = client().Run<absl::StatusOr<MasterRecoveryResult>>(
        [&](auto on_done) { client().core().RecoverMasters(lost_servers, false, 2min, on_done); });
    world().RunFor(2 * kRepairDelay);
    return result.status();
  }

  simulation::DiskImage BackUpMaster() { return GetNode(master_addresses()[0]).disk().SaveImage(); }

  void ExpectRows(const std::string& table_name, const Pairs& expected) {
    TestClient& reader = AddClient();
    ASSERT_THAT(reader.OpenTable(table_name), IsOk());
    EXPECT_EQ(reader.ScanSorted().value(), expected);
  }

  // Leaves only server 2, with unreadable entries of `events` and a flipped bit in its extent.
  void LoseAllButACorruptSurvivor() {
    CreateTablet("events", 3);
    Pairs rows;
    for (int64_t id = 10; id < kFlushedRowCount; ++id) rows.emplace_back(id, id * id % 251);
    ASSERT_THAT(client().Write(Operation::kInsert, rows), IsOk());
    world().RunFor(3s);
    AppendReadableRecords();
    FailReadsOfRecords([&] {
      ASSERT_THAT(client().Write(Operation::kInsert, MakePairs(-3000, 0)), IsOk());
      world().RunFor(1s);
    });
    AppendReadableRecords();
    for (const int index : {0, 1}) GetNode(addresses_[index]).Crash(CrashKind::kKill);
    simulation::SimulatedDisk& disk = GetNode(damaged_address_).disk();
    const std::string directory = "/data/current/extents/";
    disk.FlipBit(directory + disk.ListDirectory(directory)->at(0), 800'000);
    RestartDamagedServer();
  }

  // Of a dry run that names the first two servers, for table `events`.
  TabletRecoveryResult PlanRecovery() {
    const auto results =
        client().Run<absl::StatusOr<std::vector<TabletRecoveryResult>>>([&](auto on_done) {
          client().core().RecoverTablets({addresses_[0], addresses_[1]}, /*is_dry_run=*/true, 60s,
                                         on_done);
        });
    return *std::ranges::find(results.value(), "events", &TabletRecoveryResult::table_name);
  }

  bool HasDamagedLog() {
    return std::ranges::any_of(
        GetNode(damaged_address_).disk().SaveImage().directories,
        [](const std::string& path) { return path.starts_with(kDamagedLogPathPrefix); });
  }

  // `events` is dropped while a replica is absent, whose server then removes its damaged log and
  // restarts. The masters are recovered from a copy that predates the table.
  void RecoverMastersAfterLogRemoval() {
    const simulation::DiskImage backup = BackUpMaster();
    FailReadsOfRecords([&] { CreateTablet("events", 3); });
    AppendReadableRecords();
    GetNode(damaged_address_).Crash(CrashKind::kKill);
    ASSERT_THAT(client().DropTable(), IsOk());
    world().RunFor(5s);
    GetNode(damaged_address_).Start();
    ASSERT_TRUE(world().RunUntil([&] { return HasDamagedLog(); }, 5s));
    world().RunFor(2 * kRepairDelay);
    ASSERT_FALSE(HasDamagedLog());
    EndReadErrors();
    ASSERT_THAT(RecoverMasters(backup), IsOk());
    RestartDamagedServer();
  }

  static constexpr int64_t kFlushedRowCount = 270'000;  // Fills a memtable.
  static constexpr const char* kDamagedLogPathPrefix = "/data/current/damaged-log-";

  std::vector<std::string> addresses_;
  std::string damaged_address_;
};

TEST_F(UnreadableLogTest, MasterRecoveryWaitsForAnAbsentReplica) {
  const simulation::DiskImage older_backup = BackUpMaster();
  FailReadsOfRecords([&] { CreateTablet("events", 1); });
  AppendReadableRecords();
  RestartDamagedServer();
  for (const simulation::DiskImage& backup : {BackUpMaster(), older_backup}) {
    EXPECT_THAT(RecoverMasters(backup),
                HasError(absl::StatusCode::kFailedPrecondition, "in an unreadable log"));
  }
  EndReadErrors();
  ASSERT_THAT(RecoverMasters(older_backup), IsOk());
  ExpectRows("recovered_2", MakePairs(0, 10));
}

TEST_F(UnreadableLogTest, MasterRecoveryNeedsNoAbsentReplicaOfATabletWithAMajority) {
  FailReadsOfRecords([&] { CreateTablet("events", 3); });
  AppendReadableRecords();
  const simulation::DiskImage backup = BackUpMaster();
  world().network().Partition({"master0", "master1", "master2"});
  RestartDamagedServer();
  world().network().Heal();
  ASSERT_THAT(RecoverMasters(backup), IsOk());
  ExpectRows("events", MakePairs(0, 10));
}

TEST_F(UnreadableLogTest, MasterRecoveryBansANamedServerWithAnAbsentReplicaAndKeepsItsFiles) {
  FailReadsOfRecords([&] { CreateTablet("events", 1); });
  AppendReadableRecords();
  RestartDamagedServer();
  ASSERT_THAT(RecoverMasters(BackUpMaster(), {damaged_address_}), IsOk());
  ExpectRows("other", MakePairs(0, 200));
  EXPECT_THAT(AddClient().DropTable(), IsOk());
  EXPECT_THAT(GetNode(damaged_address_).disk().SaveImage().directories,
              Contains(testing::ContainsRegex("discarded-.*/damaged-log-")));
}

TEST_F(UnreadableLogTest, QuarantineOfAnUnreadableCheckpointKeepsTheReadableRows) {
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
  EXPECT_EQ(PlanRecovery().unreadable_log_address, damaged_address_);
  QuarantineServer(damaged_address_);
  EXPECT_EQ(RecoverWithLoss(3), "");
  ExpectRows("events", MakePairs(0, 110));
  ExpectRows("other", MakePairs(0, 200));
}

TEST_F(UnreadableLogTest, RecoveryOutlastsTransientErrorsOfEntriesThatNoCandidateHas) {
  CreateTablet("events", 3);
  GetNode(addresses_[1]).Crash(CrashKind::kKill);
  FailReadsOfRecords(
      [&] { ASSERT_THAT(client().Write(Operation::kInsert, MakePairs(10, 3000)), IsOk()); });
  LoseMajority();
  EXPECT_THAT(RecoverTablets(2, /*attempt_count=*/5), HasSubstr("read errors"));
  EndReadErrors();
  EXPECT_EQ(RecoverTablets(2), "");
  ExpectRows("events", MakePairs(0, 3000));
}

TEST_F(UnreadableLogTest, RecoveryOutlastsLongErrorsOfALiveOrQuarantinedLog) {
  CreateTablet("events", 3);
  GetNode(addresses_[1]).Crash(CrashKind::kKill);
  FailReadsOfRecords(
      [&] { ASSERT_THAT(client().Write(Operation::kInsert, MakePairs(10, 3000)), IsOk()); });
  LoseMajority();
  EXPECT_THAT(RecoverTablets(2, /*attempt_count=*/24), HasSubstr("--accept-loss"));
  QuarantineServer(damaged_address_);
  EXPECT_THAT(RecoverTablets(3, /*attempt_count=*/24), HasSubstr("--accept-loss"));
  EndReadErrors();
  EXPECT_EQ(RecoverTablets(3), "");
  ExpectRows("events", MakePairs(0, 3000));
}

TEST_F(UnreadableLogTest, UnreadableEntriesThatNoCandidateHasAreRetained) {
  CreateTablet("events", 3);
  const uint64_t tablet_id = LocateId(0).tablet_id;
  GetNode(addresses_[1]).Crash(CrashKind::kKill);
  Timestamp timestamp = 0;
  FailReadsOfRecords(
      [&] { timestamp = client().Write(Operation::kInsert, MakePairs(10, 3000)).timestamp; });
  LoseMajority();
  EXPECT_EQ(PlanRecovery().unreadable_log_address, damaged_address_);
  EXPECT_EQ(RecoverWithLoss(2), "");
  ExpectRows("other", MakePairs(0, 200));
  EndReadErrors();
  ASSERT_FALSE(HasDamagedLog());
  simulation::SimulatedDisk& disk = GetNode(damaged_address_).disk();
  EXPECT_THAT(ReadRetainedReplica(disk, ListRetainedDirectories(disk).back(), tablet_id).entries,
              Contains(testing::Field(&raft::Entry::timestamp, timestamp)));
}

TEST_F(UnreadableLogTest, RecoveryDoesNotWaitForUnreadableEntriesThatACandidateHas) {
  CreateTablet("events", 3);
  // The tablet's checkpoint must not share a block with the unreadable entries.
  AppendReadableRecords();
  FailReadsOfRecords(
      [&] { ASSERT_THAT(client().Write(Operation::kInsert, MakePairs(10, 3000)), IsOk()); });
  world().RunFor(3s);
  // The candidate must not lead, or its crash would lead to an election entry that it lacks.
  if (LocateId(0).leader_address == addresses_[1]) std::swap(addresses_[0], addresses_[1]);
  GetNode(addresses_[1]).Crash(CrashKind::kKill);
  LoseMajority();
  EXPECT_EQ(PlanRecovery().unreadable_log_address, "");
  EXPECT_EQ(RecoverTablets(2), "");
  ExpectRows("events", MakePairs(0, 3000));
}

// The election entry that follows the unreadable ones is only in the damaged log.
TEST_F(UnreadableLogTest, CandidateThatLedKeepsTheRowsOfUnreadableEntries) {
  CreateTablet("events", 3);
  std::iter_swap(addresses_.begin() + 1, std::ranges::find(addresses_, LocateId(0).leader_address));
  AppendReadableRecords();
  FailReadsOfRecords(
      [&] { ASSERT_THAT(client().Write(Operation::kInsert, MakePairs(10, 3000)), IsOk()); });
  world().RunFor(3s);
  ASSERT_EQ(LocateId(0).leader_address, addresses_[1]);
  GetNode(addresses_[1]).Crash(CrashKind::kKill);
  LoseMajority();
  EXPECT_EQ(RecoverWithLoss(2), "");
  ExpectRows("events", MakePairs(0, 3000));
}

TEST_F(UnreadableLogTest, CorruptSoleSurvivorWithAnUnreadableLogKeepsTheReadableRows) {
  LoseAllButACorruptSurvivor();
  ASSERT_EQ(RecoverWithLoss(2), "");
  EXPECT_EQ(client().GetAmount(10), 100);
  ExpectRows("other", MakePairs(0, 200));
}

TEST_F(UnreadableLogTest, CorruptSoleSurvivorKeepsItsEntriesUntilTheReadErrorsEnd) {
  LoseAllButACorruptSurvivor();
  EXPECT_THAT(RecoverTablets(2, /*attempt_count=*/5), HasSubstr("read errors"));
  EndReadErrors();
  ASSERT_EQ(RecoverTablets(2), "");
  EXPECT_EQ(client().GetAmount(-1), MakePairs(-1, 0)[0].second);
}

TEST_F(UnreadableLogTest, CorruptQuarantinedReplicaKeepsItsReadableRows) {
  LoseAllButACorruptSurvivor();
  QuarantineServer(damaged_address_);
  ASSERT_EQ(RecoverWithLoss(3), "");
  EXPECT_EQ(client().GetAmount(10), 100);
  EXPECT_TRUE(absl::IsDataLoss(client().ScanSorted().status()));
}

TEST_F(UnreadableLogTest, ReplicaIsNotAbsentAfterTheRemovalOfItsDamagedLog) {
  ASSERT_NO_FATAL_FAILURE(RecoverMastersAfterLogRemoval());
  const ClusterHealth health = client().CheckCluster();
  ASSERT_EQ(health.status.tservers.size(), 3);
  for (const auto& server : health.status.tservers) EXPECT_EQ(server.omitted_replica_count, 0);
}

TEST_F(UnreadableLogTest, FormerlyAbsentReplicaRetainsNoLaterDamagedLog) {
  ASSERT_NO_FATAL_FAILURE(RecoverMastersAfterLogRemoval());
  FailReadsOfRecords([&] { CreateTablet("second", 3); });
  AppendReadableRecords();
  RestartDamagedServer();
  ASSERT_EQ(GetNode(damaged_address_).metrics().GetMetric("log_rebuilds_total").value(), 2);
  world().RunFor(2 * kRepairDelay);
  EXPECT_FALSE(HasDamagedLog());
}

}  // namespace
}  // namespace nyala::client
