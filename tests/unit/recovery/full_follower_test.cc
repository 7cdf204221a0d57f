// A tablet whose majority needs a follower that has lagged on a full disk.
#include <bit>

#include "proto/replica_storage.pb.h"
#include "rpc/rpc_client.h"
#include "tserver/tablet_server_options.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using simulation::CrashKind;
using simulation::SimulatedDisk;
using simulation::SimulatedNode;

constexpr int64_t kOldRowCount = 100;
constexpr int64_t kRowsPerWrite = 4000;

// The table has one tablet, with old rows on all three servers. The `full_` one lacks later rows.
class FullFollowerTest : public SimulatedClusterFixture {
 protected:
  explicit FullFollowerTest(int tserver_count = 3) : SimulatedClusterFixture(tserver_count) {}

  void ConfigureTabletServer(tserver::TabletServerOptions& options) const override {
    options.host.space = {.min_reserve_bytes = 2 * kMiB, .min_available_bytes = 256 * kKiB};
  }

  void SetUp() override {
    SimulatedClusterFixture::SetUp();
    TableDefinition definition = DefineHashTable(0);
    definition.hash_columns.clear();
    CreateTable(definition);
    WriteRows(kOldRowCount);
    world().RunFor(3s);
    const TabletLocation tablet = LocateId(0);
    std::vector<std::string> addresses = tablet.voter_addresses;
    std::erase(addresses, leader_ = tablet.leader_address);
    follower_ = addresses.at(0);
    full_ = addresses.at(1);
  }

  void WriteRows(int64_t row_count) {
    Pairs pairs = MakePairs(std::ssize(rows_), std::ssize(rows_) + row_count);
    for (auto& [id, amount] : pairs) amount = std::bit_cast<int64_t>(random_.GenerateUint64());
    ASSERT_THAT(client().Write(Operation::kInsert, pairs), IsOk());
    rows_.insert(rows_.end(), pairs.begin(), pairs.end());
  }

  void FillDiskAndWriteBacklog() {
    SimulatedDisk& disk = GetNode(full_).disk();
    disk.SetCapacity(disk.GetUsedBytes());
    world().RunFor(3s);
    ASSERT_EQ(GetMetric(full_, "disk_is_full"), 1);
    for (int write = 0; write < 25; ++write) WriteRows(kRowsPerWrite);
    world().RunFor(1s);
  }

  // Leaves a write that only the leader has logged.
  void KillFollowerDuringWrite() {
    GetNode(follower_).Pause();
    rows_.emplace_back(std::ssize(rows_), 7);
    Pending<WriteResult> write = client().StartWrite(Operation::kInsert, MakeRows({rows_.back()}));
    world().RunFor(5ms);
    GetNode(follower_).Crash(CrashKind::kKill);
    ASSERT_THAT(write.Await(world()), IsOk());
  }

  void RestartServer(const std::string& address, CrashKind kind) {
    GetNode(address).Crash(kind);
    GetNode(address).Start();
  }

  void FreeDisk() { GetNode(full_).disk().SetCapacity(SimulatedDisk::kDefaultCapacityBytes); }

  void ExpectAllRows(ScanOptions options = {}) {
    const absl::StatusOr<Pairs> pairs = client().ScanSorted(std::move(options));
    ASSERT_THAT(pairs, IsOk());
    EXPECT_TRUE(*pairs == rows_) << pairs->size() << " rows instead of " << rows_.size();
  }

  void ExpectRepair() {
    world().RunFor(kRepairDelay + 20s);
    WriteRows(1);
    ExpectAllRows();
    const ClusterHealth health = client().CheckCluster();
    EXPECT_EQ(health.under_replicated_count + health.unavailable_count, 0);
    EXPECT_EQ(health.checksum_mismatch_count, 0);
  }

  TabletRecoveryResult RecoverTablet(const std::vector<std::string>& lost_addresses) {
    return client()
        .Run<absl::StatusOr<std::vector<TabletRecoveryResult>>>([&](auto on_done) {
          client().core().RecoverTablets(lost_addresses, /*is_dry_run=*/false, 60s, on_done);
        })
        .value()
        .at(0);
  }

  int64_t GetMetric(const std::string& address, std::string_view name) {
    return GetNode(address).metrics().GetMetric(name).value();
  }

  simulation::SeededRandom random_{1};
  std::string leader_;
  std::string follower_;
  std::string full_;
  Pairs rows_;
};

TEST_F(FullFollowerTest, ScansAndDropsContinueAfterTheLossOfTheLeader) {
  FillDiskAndWriteBacklog();
  GetNode(leader_).Crash(CrashKind::kKill);
  ExpectAllRows();
  EXPECT_EQ(GetMetric(full_, "backlogs_skipped_total"), 1);
  EXPECT_THAT(client().DropTable(), IsOk());
}

TEST_F(FullFollowerTest, OutdatedStateServesNoScanAndIsReplacedByACopy) {
  FillDiskAndWriteBacklog();
  KillFollowerDuringWrite();
  ASSERT_EQ(GetMetric(full_, "backlogs_skipped_total"), 1);
  for (const bool is_restarted : {false, true}) {
    if (is_restarted) RestartServer(full_, CrashKind::kPowerLoss);
    world().RunFor(5s);
    for (int scan = 0; scan < 10; ++scan) ExpectAllRows({.replicas = ScanReplicas::kFollower});
  }
  FreeDisk();
  world().RunFor(10s);
  EXPECT_EQ(GetMetric(full_, "copies_installed_in_place_total"), 1);
  WriteRows(1);
  GetNode(follower_).Start();
  ExpectRepair();
}

TEST_F(FullFollowerTest, CopyThatAwaitedItsFlushDuringTheSkipGetsNoState) {
  SimulatedNode& node = GetNode(full_);
  node.SetFlushesHanging(true);
  FillDiskAndWriteBacklog();
  const Runtime runtime = world().AddNode("receiver").runtime();
  rpc::RpcClient& receiver = GetNode("receiver").Own(rpc::RpcClient::Create(runtime));
  proto::BeginCopyRequest request;
  request.add_tablets()->set_tablet_id(LocateId(0).tablet_id);
  Pending<absl::StatusOr<rpc::Reply<proto::BeginCopyResponse>>> reply;
  receiver.Call<proto::BeginCopyResponse>({.address = full_, .timeout = 60s},
                                          proto::METHOD_BEGIN_COPY, request, {},
                                          reply.MakeCallback());
  KillFollowerDuringWrite();
  ASSERT_EQ(GetMetric(full_, "backlogs_skipped_total"), 1);
  ASSERT_FALSE(reply.is_ready());
  node.SetFlushesHanging(false);
  EXPECT_EQ(reply.Await(world()).value().message.checkpoints_size(), 0);
}

// After its restart, the leader cannot tell whether the third replica has skipped entries too.
TEST_F(FullFollowerTest, SkipNeedsEvidenceThatTheThirdReplicaIsIntact) {
  FillDiskAndWriteBacklog();
  GetNode(follower_).Crash(CrashKind::kKill);
  RestartServer(leader_, CrashKind::kKill);
  world().RunFor(20s);
  EXPECT_EQ(GetMetric(full_, "backlogs_skipped_total"), 0);
  GetNode(follower_).Start();
  ExpectAllRows();
}

TEST_F(FullFollowerTest, ShortOutageCausesNoSkip) {
  FillDiskAndWriteBacklog();
  GetNode(leader_).Crash(CrashKind::kKill);
  world().RunFor(2s);
  GetNode(leader_).Start();
  world().RunFor(10s);
  FreeDisk();
  ExpectRepair();
  EXPECT_EQ(GetMetric(full_, "backlogs_skipped_total"), 0);
}

// The full follower is the second server with that write, and then has the longest log.
TEST_F(FullFollowerTest, WriteThatItAcknowledgedOutlastsTheLossOfTheLeader) {
  FillDiskAndWriteBacklog();
  KillFollowerDuringWrite();
  ASSERT_EQ(GetMetric(full_, "backlogs_skipped_total"), 1);

  world().RunFor(30s);
  GetNode(leader_).Crash(CrashKind::kKill);
  RestartServer(full_, CrashKind::kPowerLoss);
  GetNode(follower_).Start();
  world().RunFor(20s);
  ExpectAllRows();
}

// The full follower has logged a write since its first skip, which a second one would discard.
class SecondSkipTest : public FullFollowerTest {
 protected:
  void SetUp() override {
    FullFollowerTest::SetUp();
    FillDiskAndWriteBacklog();
    KillFollowerDuringWrite();
    GetNode(follower_).Start();
    world().RunFor(5s);
    for (int write = 0; write < 25; ++write) WriteRows(kRowsPerWrite);
    world().RunFor(1s);
    ASSERT_EQ(LocateId(0).leader_address, leader_);
  }
};

TEST_F(SecondSkipTest, FollowsIfTheLeaderKnowsThatTheThirdServerHasThatWrite) {
  KillFollowerDuringWrite();
  EXPECT_EQ(GetMetric(full_, "backlogs_skipped_total"), 2);
  RestartServer(full_, CrashKind::kPowerLoss);
  world().RunFor(5s);
  ExpectAllRows();
}

TEST_F(SecondSkipTest, IsRefusedOtherwise) {
  GetNode(follower_).Crash(CrashKind::kKill);
  RestartServer(leader_, CrashKind::kKill);
  world().RunFor(20s);
  EXPECT_EQ(GetMetric(full_, "backlogs_skipped_total"), 1);
  GetNode(follower_).Start();
  ExpectAllRows();
}

class OutdatedSurvivorTest : public FullFollowerTest,
                             public testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(OutdatedSurvivorTest, ForcedRecoveryGetsItsOldRows) {
  const auto [is_restarted, is_quarantined] = GetParam();
  FillDiskAndWriteBacklog();
  KillFollowerDuringWrite();
  ASSERT_EQ(GetMetric(full_, "backlogs_skipped_total"), 1);
  GetNode(leader_).Crash(CrashKind::kKill);
  FreeDisk();
  std::vector<std::string> lost_addresses = {leader_, follower_};
  if (is_quarantined) {
    ASSERT_THAT(GetNode(full_).disk().Rename("/data/current", "/data/discarded-1"), IsOk());
    lost_addresses.push_back(full_);
  }
  if (is_restarted) RestartServer(full_, CrashKind::kKill);
  world().RunFor(10s);
  const TabletRecoveryResult result = RecoverTablet(lost_addresses);
  ASSERT_EQ(result.refusal, "");
  EXPECT_FALSE(result.is_corrupt);
  rows_.resize(kOldRowCount);
  ExpectAllRows();
}

INSTANTIATE_TEST_SUITE_P(RunningRestartedOrQuarantined, OutdatedSurvivorTest,
                         testing::Values(std::tuple(false, false), std::tuple(true, false),
                                         std::tuple(true, true)));

class FullFollowerWithSpareServersTest : public FullFollowerTest {
 protected:
  FullFollowerWithSpareServersTest() : FullFollowerTest(/*tserver_count=*/5) {}
};

TEST_F(FullFollowerWithSpareServersTest, RepairReplacesTheLostServerAndTheFullOne) {
  std::vector<SimulatedNode*> spare_nodes;
  for (int index = 0; index < 5; ++index) {
    SimulatedNode& node = GetNode(absl::StrCat("tserver", index));
    if (&node == &GetNode(leader_) || &node == &GetNode(follower_) || &node == &GetNode(full_)) {
      continue;
    }
    spare_nodes.emplace_back(&node)->Crash(CrashKind::kKill);
  }
  world().RunFor(10s);
  FillDiskAndWriteBacklog();
  GetNode(follower_).Crash(CrashKind::kKill);
  for (SimulatedNode* node : spare_nodes) node->Start();
  world().RunFor(kRepairDelay);
  ExpectRepair();
  EXPECT_EQ(GetMetric(full_, "backlogs_skipped_total"), 1);
  EXPECT_THAT(LocateId(0).voter_addresses, testing::Not(testing::Contains(full_)));
}

}  // namespace
}  // namespace nyala::client
