// Lost log records cost only the replicas that they belong to.
#include <gtest/gtest.h>

#include "unit/replication/scenario_steps.h"

namespace nyala::replication {
namespace {

using simulation::CrashKind;
using simulation::DiskImage;

constexpr const char* kFirstLogPath = "/data/current/log/000000000001.wal";
constexpr TabletId kOtherTablet{2};
constexpr size_t kCommandBytes = 16 * kKiB;  // More than parity restores.

// Server 1 is the one that is damaged.
class LogRebuildTest : public testing::Test {
 protected:
  LogRebuildTest() {
    cluster_.CreateTablets(2);
    for (size_t server = 0; server < 3; ++server) {
      for (const size_t witness : {3, 4}) {
        const Host& host = cluster_.GetHost(witness);
        cluster_.GetHost(server).SetServerAddress(host.GetServerId(),
                                                  host.GetServerAddress(host.GetServerId()));
      }
    }
    cluster_.world().RunFor(2s);
    server_id_ = cluster_.GetHost(1).GetServerId();
  }

  // A summary follows the command.
  void AppendLargeCommand() {
    ASSERT_TRUE(cluster_.GetLeader(kTablet).Propose(SharedBuffer(std::string(command_))).ok());
    cluster_.world().RunFor(2s);
  }

  size_t FindLargeCommand() {
    return node_.disk().SaveImage().files.at(kFirstLogPath).find(command_);
  }

  void DestroyLargeCommand() {
    node_.Crash(CrashKind::kKill);
    DiskImage image = node_.disk().SaveImage();
    image.files.at(kFirstLogPath).replace(FindLargeCommand(), kCommandBytes, kCommandBytes, '\0');
    node_.disk().RestoreImage(image);
  }

  // Requires that the server has kept its identity.
  bool HasDamagedLog() {
    EXPECT_EQ(cluster_.GetHost(1).GetServerId(), server_id_);
    return node_.disk().ListDirectory("/data/current")->front().starts_with("damaged-log-");
  }

  std::string GenerateCommand() {
    std::string command(kCommandBytes, '\0');
    for (char& byte : command) byte = static_cast<char>(cluster_.world().random().GenerateUint64());
    return command;
  }

  ListCluster cluster_{5};
  simulation::SimulatedNode& node_ = cluster_.GetNode(1);
  const std::string command_ = GenerateCommand();
  ServerId server_id_;
};

TEST_F(LogRebuildTest, ReplicaWithALostEntryElectsNoPeerThatLacksIt) {
  cluster_.GetNode(2).Crash(CrashKind::kKill);
  AppendLargeCommand();
  cluster_.GetNode(0).Crash(CrashKind::kKill);
  DestroyLargeCommand();
  cluster_.GetNode(2).Start();
  for (int boot = 0; boot < 2; ++boot) {
    RestartAfterPowerLoss(cluster_, {1});
    cluster_.world().RunFor(10s);
    EXPECT_FALSE(cluster_.FindLeader(kTablet));
    EXPECT_TRUE(cluster_.FindLeader(kOtherTablet));
    EXPECT_TRUE(HasDamagedLog());
  }
  EXPECT_EQ(cluster_.GetCounter("replicas_with_lost_records_total"), 1);

  cluster_.GetNode(0).Start();
  cluster_.world().RunFor(5s);
  EXPECT_EQ(cluster_.FindList(1, kTablet)->commands(), std::vector{command_});
  EXPECT_FALSE(HasDamagedLog());
}

TEST_F(LogRebuildTest, EntryThatALostRecordReplacedIsNotApplied) {
  GetReplica(cluster_, 1).GetGroupForInput().Campaign();
  cluster_.world().RunFor(1s);
  cluster_.world().network().Partition({"server1"});
  // The next leader's no-op and the large command replace these two.
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(GetReplica(cluster_, 1).Propose(SharedBuffer("uncommitted")).ok());
  }
  cluster_.world().RunFor(2s);
  AppendLargeCommand();
  const size_t begin = cluster_.GetHost(1).GetBootHistory().positions(0).offset();
  cluster_.world().network().Heal();
  ASSERT_TRUE(WaitForConvergence(cluster_));
  cluster_.AppendToAll(1);
  cluster_.world().RunFor(2s);

  node_.Crash(CrashKind::kKill);
  DiskImage image = node_.disk().SaveImage();
  const size_t size = FindLargeCommand() + kCommandBytes - begin;
  image.files.at(kFirstLogPath).replace(begin, size, size, '\0');
  node_.disk().RestoreImage(image);
  node_.Start();
  EXPECT_TRUE(WaitForConvergence(cluster_));
  EXPECT_EQ(cluster_.GetCounter("log_rebuilds_total"), 1);
}

TEST_F(LogRebuildTest, ReplicasWithoutACheckpointAreCopied) {
  AppendLargeCommand();
  RestartAfterPowerLoss(cluster_, {1});
  cluster_.world().RunFor(2s);
  ASSERT_TRUE(node_.disk().Remove(kFirstLogPath).ok());
  node_.Crash(CrashKind::kKill);
  node_.Start();
  EXPECT_TRUE(cluster_.GetHost(1).ListTablets().empty());
  cluster_.world().RunFor(5s);
  EXPECT_TRUE(cluster_.HasConverged());
  EXPECT_FALSE(HasDamagedLog());
}

TEST_F(LogRebuildTest, UnreadableBlockCostsNoReplica) {
  AppendLargeCommand();
  node_.Crash(CrashKind::kKill);
  // The rebuilt log's first file has the same path.
  node_.disk().SetReadFault([&, position = FindLargeCommand() + kCommandBytes / 2](
                                const std::string& path, uint64_t offset, uint64_t size) {
    return cluster_.GetCounter("log_rebuilds_total") == 0 && path == kFirstLogPath &&
           offset <= position && position < offset + size;
  });
  node_.Start();
  cluster_.world().RunFor(2s);
  EXPECT_EQ(cluster_.GetCounter("log_rebuilds_total"), 1);
  EXPECT_EQ(cluster_.GetCounter("replicas_with_lost_records_total"), 0);
  EXPECT_TRUE(cluster_.HasConverged());
  EXPECT_FALSE(HasDamagedLog());
}

TEST_F(LogRebuildTest, DamageAfterTheLastSummaryQuarantinesTheServer) {
  ASSERT_TRUE(cluster_.GetLeader(kTablet).Propose(SharedBuffer(std::string(command_))).ok());
  cluster_.world().RunFor(100ms);
  DestroyLargeCommand();
  node_.Start();
  EXPECT_TRUE(cluster_.GetHost(1).HasQuarantinedData());
}

TEST_F(LogRebuildTest, RebuildDoesNotHideARollback) {
  AppendLargeCommand();
  AppendLargeCommand();
  const DiskImage image = node_.disk().SaveImage();
  cluster_.AppendToAll(1);
  cluster_.world().RunFor(900ms);
  node_.Crash(CrashKind::kKill);
  node_.disk().RestoreImage(image);
  DestroyLargeCommand();
  node_.Start();
  cluster_.world().RunFor(2s);
  EXPECT_EQ(cluster_.GetCounter("log_rebuilds_total"), 1);
  EXPECT_TRUE(cluster_.GetHost(1).HasQuarantinedData());
}

}  // namespace
}  // namespace nyala::replication
