// Tablets whose most recent replicas all have a damaged extent, and their forced recoveries.
#include "proto/replication.pb.h"
#include "rpc/rpc_client.h"
#include "simulation/cluster/log_damage.h"
#include "tserver/tablet_server_options.h"
#include "unit/client/simulated_cluster_fixture.h"
#include "unit/recovery/retained_directories.h"

namespace nyala::client {
namespace {

using simulation::CrashKind;
using Addresses = std::vector<std::string>;

constexpr int64_t kRowCount = 262'144;  // Fills a memtable.

// With the default options, such narrow rows omit their fingerprints and key filters, and an extent
// has 290 kB. With those parts it has 1.7 MB.
enum class Layout { kDefault, kStoredFingerprints };

class DamagedSurvivorTest : public SimulatedClusterFixture,
                            public testing::WithParamInterface<Layout> {
 protected:
  DamagedSurvivorTest() : SimulatedClusterFixture(/*tserver_count=*/8) {}

  static bool HasDefaultLayout() { return GetParam() == Layout::kDefault; }

  void ConfigureTabletServer(tserver::TabletServerOptions& options) const override {
    if (!HasDefaultLayout()) options.storage.segment.min_derived_row_count = UINT32_MAX;
  }

  // Flushes `rows_` into one extent on each server of a tablet.
  void CreateFlushedTablet(uint32_t replication_factor) {
    TableDefinition definition = DefineHashTable(0);
    definition.hash_columns.clear();
    definition.replication_factor = replication_factor;
    for (int64_t id = 0; id < kRowCount; ++id) rows_.emplace_back(id, id * id % 251);
    CreateTable(definition, rows_);
    world().RunFor(3s);
  }

  void LoseMajority(uint32_t replication_factor) {
    CreateFlushedTablet(replication_factor);
    for (const std::string& address : LocateId(0).voter_addresses) {
      (survivors_.size() < replication_factor / 2 ? survivors_ : lost_servers_).push_back(address);
    }
    for (const std::string& address : lost_servers_) GetNode(address).Crash(CrashKind::kKill);
    world().RunFor(5s);
  }

  std::string GetExtentPath(const std::string& address) {
    const std::string directory = "/data/current/extents";
    return directory + "/" + GetNode(address).disk().ListDirectory(directory)->at(0);
  }

  // Returns the bytes of the damaged file.
  std::string DamageExtent(const std::string& address, uint64_t offset) {
    GetNode(address).disk().FlipBit(GetExtentPath(address), 8 * offset);
    return GetNode(address).disk().SaveImage().files.at(GetExtentPath(address));
  }

  void MakeByteUnreadable(const std::string& address, uint64_t failing_offset) {
    GetNode(address).disk().SetReadFault(
        [failing_offset, failing_path = GetExtentPath(address)](const std::string& path,
                                                                uint64_t offset, uint64_t size) {
          return path == failing_path && offset <= failing_offset && failing_offset < offset + size;
        });
  }

  void MakeExtentsUnreadable(const std::string& address) {
    GetNode(address).disk().SetReadFault(
        [](const std::string& path, uint64_t /*offset*/, uint64_t /*size*/) {
          return path.ends_with(".extents");
        });
  }

  // Repeats the command every second while it is refused.
  TabletRecoveryResult RecoverTablet(int max_attempt_count = 60, bool accepts_loss = false) {
    while (true) {
      const auto results =
          client().Run<absl::StatusOr<std::vector<TabletRecoveryResult>>>([&](auto on_done) {
            client().core().RecoverTablets(lost_servers_, /*is_dry_run=*/false, 60s, on_done,
                                           accepts_loss);
          });
      if (results.value().at(0).refusal.empty() || --max_attempt_count == 0) return results->at(0);
      world().RunFor(1s);
    }
  }

  // Returns the extent files, once the masters have had the time to remove the other survivors.
  std::vector<std::string> ReadRetainedFiles() {
    world().RunFor(5s);
    std::vector<std::string> files;
    for (const std::string& address : survivors_) {
      for (const auto& [path, bytes] : GetNode(address).disk().SaveImage().files) {
        if (path.starts_with("/data/retained-") && path.ends_with(".extents"))
          files.push_back(bytes);
      }
    }
    return files;
  }

  void CheckNewWriteOutlivesTheSurvivor() {
    ASSERT_THAT(client().Write(Operation::kUpsert, {{kRowCount, 7}}), IsOk());
    world().RunFor(90s);
    ASSERT_EQ(LocateId(0).voter_addresses.size(), 3);
    GetNode(survivors_[0]).Crash(CrashKind::kKill);
    EXPECT_EQ(client().GetAmount(kRowCount), 7);
    EXPECT_EQ(client().GetAmount(kRowCount - 1), rows_.back().second);
    EXPECT_THAT(client().Write(Operation::kUpsert, {{kRowCount, 8}}), IsOk());
    EXPECT_FALSE(client().ScanSorted().ok());
  }

  // Both survivors have long been corrupt. For the first 20 s of the recovery, one of them cannot
  // read the rows that the other one lacks.
  void LoseMajorityWithTransientReadError(bool is_on_source, Duration error_duration = 20s) {
    constexpr uint64_t kDamagedOffsets[] = {50'000, 150'000};
    LoseMajority(/*replication_factor=*/5);
    for (const size_t index : {0, 1}) {
      damaged_files_.push_back(DamageExtent(survivors_[index], kDamagedOffsets[index]));
    }
    world().RunFor(60s);
    const size_t index = is_on_source ? 0 : 1;
    MakeByteUnreadable(survivors_[index], kDamagedOffsets[1 - index]);
    world().events().ScheduleAfter(
        error_duration, [this, index] { GetNode(survivors_[index]).disk().SetReadFault(nullptr); });
  }

  // Leaves two survivors, of which only the first has the last write. With
  // `has_damaged_new_rows`, more rows follow, and their extent is damaged on the first.
  void LoseMajorityWithALaggingSurvivor(bool has_damaged_new_rows = false) {
    CreateFlushedTablet(/*replication_factor=*/5);
    const Addresses voters = LocateId(0).voter_addresses;
    survivors_ = {voters[0], voters[1]};
    lost_servers_ = {voters[2], voters[3], voters[4]};
    GetNode(survivors_[1]).Crash(CrashKind::kKill);
    ASSERT_THAT(client().Write(Operation::kUpsert, {rows_.emplace_back(kRowCount, 7)}), IsOk());
    if (has_damaged_new_rows) {
      Pairs new_rows;
      for (const auto& [id, amount] : rows_) new_rows.emplace_back(kRowCount + 1 + id, amount);
      ASSERT_THAT(client().Write(Operation::kUpsert, new_rows), IsOk());
      world().RunFor(3s);
      simulation::SimulatedDisk& disk = GetNode(survivors_[0]).disk();
      const std::string directory = "/data/current/extents/";
      disk.FlipBit(directory + disk.ListDirectory(directory)->back(), 400'000);
    }
    // Within 1 s, a scrub would find the damage in the smaller extent, and a copy would repair it.
    if (!has_damaged_new_rows || !HasDefaultLayout()) world().RunFor(1s);
    for (const std::string& address : lost_servers_) GetNode(address).Crash(CrashKind::kKill);
    world().RunFor(5s);
    GetNode(survivors_[1]).Start();
    world().RunFor(5s);
  }

  // Each of 30 blocks of the copied survivor fails `failure_percent` of its reads. The other
  // survivor has a checksum mismatch in other rows.
  void LoseMajorityWithIntermittentBlocks(uint64_t failure_percent) {
    LoseMajorityWithALaggingSurvivor();
    // In the default layout, the failing blocks include the directories of the first stripe.
    DamageExtent(survivors_[0], HasDefaultLayout() ? 280'000 : 20'000);
    GetNode(survivors_[1])
        .disk()
        .SetReadFault([this, failure_percent, failing_path = GetExtentPath(survivors_[1])](
                          const std::string& path, uint64_t offset, uint64_t size) {
          if (path != failing_path) return false;
          for (uint64_t block_index = 20; block_index < 50; ++block_index) {
            const uint64_t block_offset = block_index * kDeviceBlockBytes;
            if (offset < block_offset + kDeviceBlockBytes && block_offset < offset + size &&
                world().random().GenerateUint64() % 100 < failure_percent) {
              return true;
            }
          }
          return false;
        });
  }

  void QuarantineServer(const std::string& address) {
    simulation::SimulatedNode& node = GetNode(address);
    node.Crash(CrashKind::kKill);
    simulation::QuarantineManually(node.disk(), world().random());
    node.Start();
    lost_servers_.push_back(address);
    world().RunFor(10s);
  }

  std::string ReadExtentFile(const std::string& address) {
    return GetNode(address).disk().SaveImage().files.at(GetExtentPath(address));
  }

  bool IsFileRetained(const std::string& bytes) {
    return std::ranges::count(ReadRetainedFiles(), bytes) > 0;
  }

  // Only the first voter is intact, and misses a flushed write. It returns after the others were
  // killed, and `restarted_count` of them have started again.
  void DamageAllButALaggingReplica(size_t restarted_count = 2) {
    CreateFlushedTablet(/*replication_factor=*/3);
    Addresses voters = LocateId(0).voter_addresses;
    const std::string paths[] = {GetExtentPath(voters[1]), GetExtentPath(voters[2])};
    GetNode(voters[0]).Crash(CrashKind::kKill);
    Pairs new_rows;
    for (int64_t id = kRowCount; id < 2 * kRowCount; ++id) new_rows.emplace_back(id, 1);
    for (const size_t index : {1, 2})
      GetNode(voters[index]).disk().FlipBit(paths[index - 1], 400'000);
    EXPECT_THAT(client().Write(Operation::kUpsert, new_rows), IsOk());
    std::ranges::copy(new_rows, std::back_inserter(rows_));
    world().RunFor(3s);
    for (const size_t index : {1, 2}) GetNode(voters[index]).Crash(CrashKind::kKill);
    for (size_t index = 1; index <= restarted_count; ++index) GetNode(voters[index]).Start();
    world().RunFor(5s);
    GetNode(voters[0]).Start();
    world().RunFor(5s);
  }

  Pairs rows_;
  Addresses survivors_;
  Addresses lost_servers_;
  std::vector<std::string> damaged_files_;
};

INSTANTIATE_TEST_SUITE_P(Layouts, DamagedSurvivorTest,
                         testing::Values(Layout::kDefault, Layout::kStoredFingerprints));

TEST_P(DamagedSurvivorTest, SoleSurvivorWithAChecksumMismatchIsReplicated) {
  LoseMajority(/*replication_factor=*/3);
  DamageExtent(survivors_[0], 50'000);
  ASSERT_EQ(RecoverTablet().refusal, "");
  CheckNewWriteOutlivesTheSurvivor();
}

TEST_P(DamagedSurvivorTest, SoleSurvivorWithAReadErrorIsReplicated) {
  LoseMajority(/*replication_factor=*/3);
  MakeByteUnreadable(survivors_[0], 50'000);
  ASSERT_EQ(RecoverTablet().refusal, "");
  CheckNewWriteOutlivesTheSurvivor();
}

TEST_P(DamagedSurvivorTest, SurvivorsWithDifferentReadErrorsAreJoinedOnceThoseHaveLasted) {
  LoseMajority(/*replication_factor=*/5);
  MakeByteUnreadable(survivors_[0], 50'000);
  MakeByteUnreadable(survivors_[1], 150'000);
  const TabletRecoveryResult result = RecoverTablet();
  ASSERT_EQ(result.refusal, "");
  EXPECT_FALSE(result.is_corrupt);
  world().RunFor(20s);
  EXPECT_EQ(LocateId(0).voter_addresses.size(), 5);
  EXPECT_TRUE(client().ScanSorted().value() == rows_);
  EXPECT_EQ(ReadRetainedFiles().size(), 1);
}

TEST_P(DamagedSurvivorTest, JoinOutlastsATransientReadErrorOnTheOtherSurvivor) {
  LoseMajorityWithTransientReadError(/*is_on_source=*/false);
  const TabletRecoveryResult result = RecoverTablet();
  ASSERT_EQ(result.refusal, "");
  ASSERT_EQ(result.survivor_address, survivors_[0]);
  EXPECT_TRUE(client().ScanSorted().value() == rows_);
}

TEST_P(DamagedSurvivorTest, JoinOutlastsATransientReadErrorOnTheSource) {
  LoseMajorityWithTransientReadError(/*is_on_source=*/true);
  const TabletRecoveryResult result = RecoverTablet();
  ASSERT_EQ(result.refusal, "");
  ASSERT_EQ(result.survivor_address, survivors_[0]);
  EXPECT_FALSE(result.is_corrupt);
  EXPECT_TRUE(client().ScanSorted().value() == rows_);
}

TEST_P(DamagedSurvivorTest, JoinIsRefusedUntilALongReadErrorOnTheOtherSurvivorEnds) {
  LoseMajorityWithTransientReadError(/*is_on_source=*/false, /*error_duration=*/200s);
  RecoverTablet(/*max_attempt_count=*/1);
  world().RunFor(60s);
  EXPECT_THAT(RecoverTablet(/*max_attempt_count=*/1).refusal, testing::HasSubstr("--accept-loss"));
  const TabletRecoveryResult result = RecoverTablet(/*max_attempt_count=*/200);
  ASSERT_EQ(result.refusal, "");
  EXPECT_FALSE(result.is_corrupt);
  EXPECT_TRUE(client().ScanSorted().value() == rows_);
}

TEST_P(DamagedSurvivorTest, JoinIsRefusedUntilALongReadErrorOnTheSourceEnds) {
  LoseMajorityWithTransientReadError(/*is_on_source=*/true, /*error_duration=*/100s);
  const TabletRecoveryResult result = RecoverTablet(/*max_attempt_count=*/200);
  ASSERT_EQ(result.refusal, "");
  EXPECT_FALSE(result.is_corrupt);
  EXPECT_TRUE(client().ScanSorted().value() == rows_);
}

TEST_P(DamagedSurvivorTest, JoinThatALongReadErrorDefeatsChangesNoFile) {
  LoseMajorityWithTransientReadError(/*is_on_source=*/true, /*error_duration=*/50s);
  const TabletRecoveryResult result =
      RecoverTablet(/*max_attempt_count=*/70, /*accepts_loss=*/true);
  ASSERT_EQ(result.refusal, "");
  ASSERT_EQ(result.survivor_address, survivors_[0]);
  EXPECT_TRUE(result.is_corrupt);
  world().RunFor(60s);
  EXPECT_TRUE(ReadExtentFile(survivors_[0]) == damaged_files_[0]);
  EXPECT_TRUE(IsFileRetained(damaged_files_[1]));
}

class RepeatedReadErrorTest : public DamagedSurvivorTest {
 protected:
  // A join outlasts its command, so it may have ended before a later one.
  void RunCommandDuringReadError(bool is_first) {
    const TabletRecoveryResult result = RecoverTablet(/*max_attempt_count=*/1);
    EXPECT_TRUE(!is_first || !result.refusal.empty());
  }

  void ExpectCompleteJoin() {
    const TabletRecoveryResult result = RecoverTablet();
    ASSERT_EQ(result.refusal, "");
    EXPECT_FALSE(result.is_corrupt);
    EXPECT_TRUE(client().ScanSorted().value() == rows_);
  }

  // Both survivors are corrupt. Twice, a minute apart, one of them cannot read the rows that the
  // other one lacks, during a command and for `extra_duration` after it.
  void CheckJoinAfterTwoReadErrors(size_t survivor_index, Duration extra_duration) {
    constexpr uint64_t kDamagedOffsets[] = {50'000, 150'000};
    LoseMajority(/*replication_factor=*/5);
    for (const size_t index : {0, 1}) DamageExtent(survivors_[index], kDamagedOffsets[index]);
    for (int error_index = 0; error_index < 2; ++error_index) {
      world().RunFor(60s);
      MakeByteUnreadable(survivors_[survivor_index], kDamagedOffsets[1 - survivor_index]);
      RunCommandDuringReadError(/*is_first=*/error_index == 0);
      world().RunFor(extra_duration);
      GetNode(survivors_[survivor_index]).disk().SetReadFault(nullptr);
    }
    ExpectCompleteJoin();
  }

  // One survivor has an unreadable block for good, and twice fails every read of an extent. The
  // other one has a checksum mismatch in other rows.
  void CheckJoinBesideAPersistentReadError(size_t survivor_index) {
    LoseMajority(/*replication_factor=*/5);
    DamageExtent(survivors_[1 - survivor_index], 50'000);
    for (const Duration delay : {60s, 0s}) {
      MakeExtentsUnreadable(survivors_[survivor_index]);
      RunCommandDuringReadError(/*is_first=*/delay != 0s);
      MakeByteUnreadable(survivors_[survivor_index], 150'000);
      world().RunFor(delay);
    }
    ExpectCompleteJoin();
  }
};

INSTANTIATE_TEST_SUITE_P(Layouts, RepeatedReadErrorTest, testing::Values(Layout::kDefault));

TEST_P(RepeatedReadErrorTest, JoinOutlastsTwoReadErrorsOnTheFirstSurvivor) {
  CheckJoinAfterTwoReadErrors(/*survivor_index=*/0, /*extra_duration=*/0s);
}

TEST_P(RepeatedReadErrorTest, JoinOutlastsTwoReadErrorsOnTheSecondSurvivor) {
  CheckJoinAfterTwoReadErrors(/*survivor_index=*/1, /*extra_duration=*/0s);
}

TEST_P(RepeatedReadErrorTest, JoinOutlastsTwoLongReadErrorsOnTheFirstSurvivor) {
  CheckJoinAfterTwoReadErrors(/*survivor_index=*/0, /*extra_duration=*/40s);
}

TEST_P(RepeatedReadErrorTest, JoinOutlastsTwoLongReadErrorsOnTheSecondSurvivor) {
  CheckJoinAfterTwoReadErrors(/*survivor_index=*/1, /*extra_duration=*/40s);
}

TEST_P(RepeatedReadErrorTest, JoinOutlastsAReadErrorBesideAPersistentOneOnTheFirstSurvivor) {
  CheckJoinBesideAPersistentReadError(/*survivor_index=*/0);
}

TEST_P(RepeatedReadErrorTest, JoinOutlastsAReadErrorBesideAPersistentOneOnTheSecondSurvivor) {
  CheckJoinBesideAPersistentReadError(/*survivor_index=*/1);
}

TEST_P(DamagedSurvivorTest, UnreadableBlocksOfASurvivorShareOneTimeout) {
  LoseMajority(/*replication_factor=*/5);
  for (const std::string& address : survivors_) {
    GetNode(address).disk().SetReadFault(
        [failing_path = GetExtentPath(address)](const std::string& path, uint64_t offset,
                                                uint64_t size) {
          constexpr uint64_t kStrideBytes = 20'000;
          return path == failing_path && offset < 150'000 &&
                 offset % kStrideBytes + size >= kStrideBytes;
        });
  }
  ASSERT_EQ(RecoverTablet(/*max_attempt_count=*/70, /*accepts_loss=*/true).refusal, "");
  EXPECT_EQ(ReadRetainedFiles().size(), 1);
}

TEST_P(DamagedSurvivorTest, SurvivorWhosePersistentReadErrorOverlapsIsRetained) {
  LoseMajority(/*replication_factor=*/5);
  for (const std::string& address : survivors_) MakeByteUnreadable(address, 50'000);
  const TabletRecoveryResult result =
      RecoverTablet(/*max_attempt_count=*/70, /*accepts_loss=*/true);
  ASSERT_EQ(result.refusal, "");
  EXPECT_TRUE(result.is_corrupt);
  EXPECT_EQ(ReadRetainedFiles().size(), 1);
}

TEST_P(DamagedSurvivorTest, JoinIsRepeatedAfterAPowerLoss) {
  LoseMajority(/*replication_factor=*/5);
  DamageExtent(survivors_[0], 50'000);
  DamageExtent(survivors_[1], 150'000);
  Pending<absl::StatusOr<std::vector<TabletRecoveryResult>>> recovery;
  client().core().RecoverTablets(lost_servers_, /*is_dry_run=*/false, 60s, recovery.MakeCallback());
  const auto has_received_bytes = [&](const std::string& address) {
    return GetNode(address).metrics().GetMetric("copy_bytes_received_total").value() != 0;
  };
  ASSERT_TRUE(
      world().RunUntil([&] { return std::ranges::any_of(survivors_, has_received_bytes); }, 10s));
  for (const std::string& address : survivors_) {
    GetNode(address).Crash(CrashKind::kPowerLoss);
    GetNode(address).Start();
  }
  world().RunFor(10s);
  ASSERT_EQ(RecoverTablet().refusal, "");
  EXPECT_TRUE(client().ScanSorted().value() == rows_);
}

TEST_P(DamagedSurvivorTest, SurvivorWhoseDamageOverlapsIsRetained) {
  LoseMajority(/*replication_factor=*/5);
  const std::string files[] = {DamageExtent(survivors_[0], 50'000),
                               DamageExtent(survivors_[1], 50'001)};
  const TabletRecoveryResult result = RecoverTablet();
  ASSERT_EQ(result.refusal, "");
  EXPECT_TRUE(result.is_corrupt);
  GetNode(result.survivor_address).Crash(CrashKind::kPowerLoss);
  GetNode(result.survivor_address).Start();
  world().RunFor(30s);
  EXPECT_EQ(LocateId(0).voter_addresses.size(), 5);
  EXPECT_TRUE(ReadRetainedFiles() ==
              std::vector{files[result.survivor_address == survivors_[0] ? 1 : 0]});
}

TEST_P(DamagedSurvivorTest, TabletThatIsRebuiltDuringReadErrorsHasAllRowsOnceTheyEnd) {
  LoseMajorityWithALaggingSurvivor();
  MakeExtentsUnreadable(survivors_[0]);
  ASSERT_EQ(RecoverTablet(/*max_attempt_count=*/6, /*accepts_loss=*/true).refusal, "");
  world().RunFor(60s);
  ASSERT_EQ(LocateId(0).voter_addresses.size(), 5);
  GetNode(survivors_[0]).disk().SetReadFault(nullptr);
  world().RunFor(120s);
  GetNode(survivors_[0]).Crash(CrashKind::kKill);
  EXPECT_TRUE(client().ScanSorted().value() == rows_);
}

TEST_P(DamagedSurvivorTest, OlderIntactSurvivorRepairsAPersistentReadError) {
  LoseMajorityWithALaggingSurvivor();
  MakeByteUnreadable(survivors_[0], 50'000);
  ASSERT_EQ(RecoverTablet().refusal, "");
  EXPECT_TRUE(client().ScanSorted().value() == rows_);
}

TEST_P(DamagedSurvivorTest, OlderIntactSurvivorRepairsAChecksumMismatch) {
  LoseMajorityWithALaggingSurvivor();
  DamageExtent(survivors_[0], 50'000);
  const TabletRecoveryResult result = RecoverTablet(/*max_attempt_count=*/6);
  ASSERT_EQ(result.refusal, "");
  EXPECT_FALSE(result.is_corrupt);
  world().RunFor(20s);
  EXPECT_EQ(LocateId(0).voter_addresses.size(), 5);
  EXPECT_TRUE(client().ScanSorted().value() == rows_);
}

TEST_P(DamagedSurvivorTest, MostRecentSurvivorIsChosenAlthoughItsIndexIsUnreadable) {
  LoseMajorityWithALaggingSurvivor();
  // No join repairs a segment's index, which ends its extent.
  const std::string path = GetExtentPath(survivors_[0]);
  MakeByteUnreadable(survivors_[0],
                     GetNode(survivors_[0]).disk().SaveImage().files.at(path).size() - 1);
  const std::string intact_file = ReadExtentFile(survivors_[1]);
  const TabletRecoveryResult result = RecoverTablet(/*max_attempt_count=*/6, /*accepts_loss=*/true);
  ASSERT_EQ(result.refusal, "");
  EXPECT_TRUE(result.is_corrupt);
  EXPECT_EQ(client().GetAmount(kRowCount), 7);
  EXPECT_TRUE(IsFileRetained(intact_file));
}

TEST_P(DamagedSurvivorTest, FailedJoinKeepsTheNewestWritesAndTheOlderIntactSurvivor) {
  LoseMajorityWithALaggingSurvivor(/*has_damaged_new_rows=*/true);
  const std::string intact_file = ReadExtentFile(survivors_[1]);
  ASSERT_EQ(RecoverTablet(/*max_attempt_count=*/6).refusal, "");
  EXPECT_EQ(client().GetAmount(kRowCount - 1), rows_[kRowCount - 1].second);
  EXPECT_EQ(client().GetAmount(kRowCount), 7);
  world().RunFor(3 * kRepairDelay);
  EXPECT_EQ(LocateId(0).voter_addresses.size(), 5);
  EXPECT_TRUE(IsFileRetained(intact_file));
  EXPECT_TRUE(RecoverTablet(/*max_attempt_count=*/6).is_corrupt);
}

// The request is that of a master of release 0.4.0, which does not set `retains_replica`.
TEST_P(DamagedSurvivorTest, FailedJoinIsRefusedUnlessTheOtherSurvivorRetainsItsReplica) {
  LoseMajorityWithALaggingSurvivor(/*has_damaged_new_rows=*/true);
  proto::RecoverReplicasRequest request;
  request.add_tablet_ids(LocateId(0).tablet_id);
  auto& survivor = *request.add_damaged_survivors();
  survivor.set_tablet_id(request.tablet_ids(0));
  survivor.mutable_server()->set_address(survivors_[1]);
  const ClusterHealth health = client().CheckCluster();
  for (const auto& server : health.status.tservers) {
    if (server.address == survivors_[1]) survivor.mutable_server()->set_server_id(server.server_id);
    if (std::ranges::count(lost_servers_, server.address) != 0) {
      request.add_lost_server_ids(server.server_id);
    }
  }
  simulation::SimulatedNode& node = world().AddNode("previous-master");
  const Pending<absl::StatusOr<rpc::Reply<proto::RecoverReplicasResponse>>> reply;
  node.Own(rpc::RpcClient::Create(node.runtime()))
      .Call<proto::RecoverReplicasResponse>({.address = survivors_[0], .timeout = 60s},
                                            proto::METHOD_RECOVER_REPLICAS, request, {},
                                            reply.MakeCallback());
  EXPECT_THAT(reply.Await(world()).value().message.results(0).refusal(),
              testing::HasSubstr("upgrade"));
  EXPECT_TRUE(ReadRetainedFiles().empty());
  ASSERT_EQ(RecoverTablet().refusal, "");
  EXPECT_EQ(client().GetAmount(kRowCount), 7);
}

TEST_P(DamagedSurvivorTest, RetainedReplicaOutlivesTheOnlyReplicaOfTheRebuiltTablet) {
  LoseMajorityWithALaggingSurvivor();
  const uint64_t tablet_id = LocateId(0).tablet_id;
  const std::string intact_file = ReadExtentFile(survivors_[1]);
  simulation::SimulatedNode& node = GetNode(survivors_[1]);
  const Pending<absl::StatusOr<std::vector<TabletRecoveryResult>>> pending;
  client().core().RecoverTablets(lost_servers_, /*is_dry_run=*/false, 60s, pending.MakeCallback());
  ASSERT_TRUE(world().RunUntil(
      [&] { return node.metrics().GetMetric("replicas_deleted_total").value() > 0; }, 30s));
  GetNode(survivors_[0]).Crash(CrashKind::kKill);
  GetNode(survivors_[0]).disk().Wipe();
  node.Crash(CrashKind::kPowerLoss);
  node.Start();
  EXPECT_TRUE(IsFileRetained(intact_file));
  const std::string path = ListRetainedDirectories(node.disk()).at(0);
  EXPECT_EQ(ReadRetainedReplica(node.disk(), path, tablet_id).checkpoint->extents_size(), 1);
}

TEST_P(DamagedSurvivorTest, RetentionSurvivesAPowerLossBeforeEachDiskOperation) {
  LoseMajorityWithALaggingSurvivor();
  const uint64_t tablet_id = LocateId(0).tablet_id;
  const std::string intact_file = ReadExtentFile(survivors_[1]);
  simulation::SimulatedNode& node = GetNode(survivors_[1]);
  const auto is_retaining = [&] {
    return std::ranges::any_of(node.disk().ListDirectory("/data").value(), [](const auto& name) {
      return name.starts_with("incomplete-retained-");
    });
  };
  // Each attempt gets one operation further than the one before.
  int crash_count = 0;
  int operation_count = 0;
  std::function<void()> count_operation = [&] {
    node.disk().RunBeforeOperation(1, count_operation);
    if (!is_retaining() || operation_count++ < crash_count) return;
    ++crash_count;
    operation_count = 0;
    node.Crash(CrashKind::kPowerLoss);
    world().events().ScheduleAfter(100ms, [&] {
      node.Start();
      count_operation();
    });
  };
  count_operation();
  ASSERT_EQ(RecoverTablet().refusal, "");
  world().RunFor(60s);
  node.disk().RunBeforeOperation(0, nullptr);
  EXPECT_GT(crash_count, 8);
  EXPECT_FALSE(is_retaining());
  EXPECT_TRUE(IsFileRetained(intact_file));
  for (const std::string& path : ListRetainedDirectories(node.disk())) {
    EXPECT_TRUE(ReadRetainedReplica(node.disk(), path, tablet_id).IsComplete());
  }
}

TEST_P(DamagedSurvivorTest, SupersededReplicaStaysWhileItsDiskIsFull) {
  LoseMajorityWithALaggingSurvivor();
  const std::string intact_file = ReadExtentFile(survivors_[1]);
  simulation::SimulatedNode& node = GetNode(survivors_[1]);
  node.disk().SetFull(true);
  ASSERT_EQ(RecoverTablet().refusal, "");
  world().RunFor(30s);
  EXPECT_EQ(node.metrics().GetMetric("replicas_deleted_total").value(), 0);
  node.disk().SetFull(false);
  world().RunFor(30s);
  EXPECT_TRUE(IsFileRetained(intact_file));
}

TEST_P(DamagedSurvivorTest, CorruptQuarantinedReplicaIsJoinedWithAnOlderSurvivor) {
  LoseMajorityWithALaggingSurvivor();
  DamageExtent(survivors_[0], 50'000);
  QuarantineServer(survivors_[0]);
  const TabletRecoveryResult result = RecoverTablet();
  ASSERT_EQ(result.refusal, "");
  EXPECT_FALSE(result.is_corrupt);
  EXPECT_TRUE(client().ScanSorted().value() == rows_);
}

TEST_P(DamagedSurvivorTest, QuarantinedReplicaWithAMissingFileKeepsTheRowsOfItsLog) {
  LoseMajorityWithALaggingSurvivor();
  ASSERT_THAT(GetNode(survivors_[0]).disk().Remove(GetExtentPath(survivors_[0])), IsOk());
  QuarantineServer(survivors_[0]);
  const TabletRecoveryResult result = RecoverTablet();
  ASSERT_EQ(result.refusal, "");
  EXPECT_TRUE(result.is_corrupt);
  EXPECT_EQ(client().GetAmount(kRowCount), 7);
  EXPECT_TRUE(absl::IsDataLoss(client().GetRows({0}, 5s).status()));
}

TEST_P(DamagedSurvivorTest, RecoveryOutlastsAFullDiskOnTheSource) {
  LoseMajorityWithALaggingSurvivor();
  DamageExtent(survivors_[0], 50'000);
  simulation::SimulatedDisk& disk = GetNode(survivors_[0]).disk();
  uint64_t used_bytes = 0;
  for (const auto& [path, bytes] : disk.SaveImage().files) used_bytes += bytes.size();
  // The log can grow, but no copy fits.
  disk.SetCapacity(used_bytes + ReadExtentFile(survivors_[1]).size() / 2);
  world().RunFor(10s);
  EXPECT_THAT(RecoverTablet(/*max_attempt_count=*/1).refusal,
              testing::HasSubstr("repeat the command"));
  disk.SetCapacity(100 * kGiB);
  ASSERT_EQ(RecoverTablet().refusal, "");
  EXPECT_TRUE(client().ScanSorted().value() == rows_);
}

TEST_P(DamagedSurvivorTest, JoinReadsBlocksThatFailMostReads) {
  LoseMajorityWithIntermittentBlocks(/*failure_percent=*/95);
  ASSERT_EQ(RecoverTablet().refusal, "");
  EXPECT_TRUE(client().ScanSorted().value() == rows_);
}

TEST_P(DamagedSurvivorTest, ManyRarelyReadableBlocksDoNotPreventTheRecovery) {
  LoseMajorityWithIntermittentBlocks(/*failure_percent=*/99);
  ASSERT_EQ(RecoverTablet().refusal, "");
  EXPECT_TRUE(client().ScanSorted().value() == rows_);
}

TEST_P(DamagedSurvivorTest, LaggingIntactReplicaRestoresTheDamagedOnes) {
  DamageAllButALaggingReplica();
  world().RunFor(60s);
  EXPECT_TRUE(client().ScanSorted().value() == rows_);
}

TEST_P(DamagedSurvivorTest, MajorityOfADamagedAndALaggingReplicaCommitsAndRepairs) {
  DamageAllButALaggingReplica(/*restarted_count=*/1);
  ASSERT_THAT(client().Write(Operation::kUpsert, {rows_.emplace_back(2 * kRowCount, 7)}), IsOk());
  world().RunFor(20s);
  EXPECT_TRUE(client().ScanSorted().value() == rows_);
}

TEST_P(DamagedSurvivorTest, SecondRecoveryVerifiesTheSurvivorAgain) {
  LoseMajority(/*replication_factor=*/5);
  ASSERT_EQ(RecoverTablet().refusal, "");
  world().RunFor(120s);
  lost_servers_ = LocateId(0).voter_addresses;
  for (const std::string& address : survivors_) ASSERT_EQ(std::erase(lost_servers_, address), 1);
  ASSERT_EQ(lost_servers_.size(), 3);

  GetNode(survivors_[1]).Crash(CrashKind::kKill);
  ASSERT_THAT(client().Write(Operation::kUpsert, {rows_.emplace_back(kRowCount, 7)}), IsOk());
  world().RunFor(1s);
  for (const std::string& address : lost_servers_) GetNode(address).Crash(CrashKind::kKill);
  world().RunFor(5s);
  GetNode(survivors_[1]).Start();
  world().RunFor(5s);
  DamageExtent(survivors_[0], 50'000);

  ASSERT_EQ(RecoverTablet().refusal, "");
  const auto rows = client().ScanSorted();
  ASSERT_THAT(rows.status(), IsOk());
  EXPECT_TRUE(*rows == rows_);
}

}  // namespace
}  // namespace nyala::client
