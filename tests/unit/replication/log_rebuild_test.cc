// Lost log records cost only the replicas that they belong to.
#include <gtest/gtest.h>

#include "replication/log/damaged_logs.h"
#include "replication/log/log_record.h"
#include "unit/replication/scenario_steps.h"
#include "wal/damaged_log.h"
#include "wal/log_builder.h"
#include "wal/log_replay.h"

namespace nyala::replication {
namespace {

using simulation::CrashKind;
using simulation::DiskImage;

constexpr const char* kLogDirectory = "/data/current/log";
constexpr const char* kFirstLogPath = "/data/current/log/000000000001.wal";
constexpr TabletId kOtherTablet{2};
constexpr size_t kCommandBytes = 16 * kKiB;  // More than parity restores.

// Server 1 is the one that is damaged.
class LogRebuildTest : public testing::Test {
 protected:
  explicit LogRebuildTest(HostOptions options = {}) : cluster_(5, std::move(options)) {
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

  // By default, a summary follows the command.
  void AppendLargeCommand(Duration wait_duration = 2s) {
    ASSERT_TRUE(cluster_.GetLeader(kTablet).Propose(SharedBuffer(std::string(command_))).ok());
    cluster_.world().RunFor(wait_duration);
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

  ListCluster cluster_;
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

TEST_F(LogRebuildTest, DestroyedEndOfAnUnusedRebuiltLogIsNoTornWrite) {
  AppendLargeCommand();
  DestroyLargeCommand();
  node_.Start();
  node_.Crash(CrashKind::kPowerLoss);
  DiskImage image = node_.disk().SaveImage();
  std::string& contents = image.files.at(kFirstLogPath);
  std::fill(contents.begin() + 1 * kKiB, contents.end(), '\0');
  simulation::SimulatedDisk& disk = cluster_.world().AddNode("reader").disk();
  disk.RestoreImage(image);

  const auto ignore_record = [](wal::RecordLocation /*location*/, std::string_view /*record*/) {
    return absl::OkStatus();
  };
  const wal::LogDirectory directory(disk, kLogDirectory);
  EXPECT_EQ(wal::ReplayLog(directory, ignore_record).status().code(), absl::StatusCode::kDataLoss);
}

class TruncatedRebuiltLogTest : public LogRebuildTest, public testing::WithParamInterface<size_t> {
 protected:
  static constexpr size_t kCommandCount = 80;  // They fill two files and a half.

  TruncatedRebuiltLogTest() : LogRebuildTest({.log_file_bytes = 512 * kKiB}) {}

  // Server 2 lacks the commands of kTablet, and no witness knows a boot of server 1 since the
  // rebuild. Afterwards only server 0 is down.
  void RestartWithTruncatedLog(size_t remaining_file_count) {
    ASSERT_TRUE(cluster_.GetLeader(kOtherTablet).Propose(SharedBuffer(std::string(command_))).ok());
    cluster_.world().RunFor(1s);
    cluster_.GetNode(2).Crash(CrashKind::kKill);
    for (size_t count = 0; count < kCommandCount; ++count) {
      ASSERT_TRUE(cluster_.GetLeader(kTablet).Propose(SharedBuffer(GenerateCommand())).ok());
      cluster_.world().RunFor(10ms);
    }
    cluster_.world().RunFor(2s);
    for (const size_t server : {0, 3, 4}) cluster_.GetNode(server).Crash(CrashKind::kKill);
    DestroyLargeCommand();
    node_.Start();
    cluster_.world().RunFor(2s);
    ASSERT_EQ(cluster_.GetCounter("log_rebuilds_total"), 1);
    const std::vector<std::string> names = node_.disk().ListDirectory(kLogDirectory).value();
    for (size_t index = remaining_file_count; index < names.size(); ++index) {
      ASSERT_TRUE(node_.disk().Remove(absl::StrCat(kLogDirectory, "/", names[index])).ok());
    }
    node_.Crash(CrashKind::kKill);
    for (const size_t server : {1, 2, 3, 4}) cluster_.GetNode(server).Start();
    cluster_.world().RunFor(10s);
  }
};

TEST_P(TruncatedRebuiltLogTest, IsQuarantinedAndElectsNoLaggingReplica) {
  ASSERT_NO_FATAL_FAILURE(RestartWithTruncatedLog(GetParam()));
  EXPECT_TRUE(cluster_.GetHost(1).HasQuarantinedData());
  ASSERT_FALSE(cluster_.FindLeader(kTablet));
  cluster_.GetNode(0).Start();
  cluster_.world().RunFor(10s);
  EXPECT_EQ(cluster_.FindList(2, kTablet)->commands().size(), kCommandCount);
}

INSTANTIATE_TEST_SUITE_P(RemainingFileCounts, TruncatedRebuiltLogTest, testing::Values(0, 1, 2));

TEST_F(TruncatedRebuiltLogTest, LossOfTheRedundantLastFileCostsNothing) {
  ASSERT_NO_FATAL_FAILURE(RestartWithTruncatedLog(3));
  EXPECT_EQ(cluster_.GetHost(1).GetServerId(), server_id_);
  EXPECT_EQ(cluster_.FindList(2, kTablet)->commands().size(), kCommandCount);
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

TEST_F(LogRebuildTest, DamageAfterTheLastSummaryCostsOnlyItsReplica) {
  cluster_.GetNode(2).Crash(CrashKind::kKill);
  cluster_.world().RunFor(5s);
  AppendLargeCommand(/*wait_duration=*/100ms);
  cluster_.GetNode(0).Crash(CrashKind::kKill);
  DestroyLargeCommand();
  node_.Start();
  cluster_.GetNode(2).Start();
  cluster_.world().RunFor(10s);
  EXPECT_TRUE(HasDamagedLog());
  EXPECT_FALSE(cluster_.FindLeader(kTablet));
  EXPECT_TRUE(cluster_.FindLeader(kOtherTablet));

  cluster_.GetNode(0).Start();
  ASSERT_TRUE(WaitForConvergence(cluster_));
  EXPECT_EQ(cluster_.FindList(2, kTablet)->commands(), std::vector{command_});
}

TEST_F(LogRebuildTest, SummaryDirectlyAfterTheDamageIsUsed) {
  AppendLargeCommand();
  // The last summary starts with the last record that has the identity.
  wal::LogOffset summary_offset = 0;
  const auto find_summary = [&](wal::RecordLocation location, std::string_view record) {
    proto::HostRecord message;
    if (record.starts_with(EncodeRecordType(RecordType::kServer)) &&
        message.ParseFromString(std::string(record.substr(1))) && message.has_identity()) {
      summary_offset = location.offset;
    }
    return absl::OkStatus();
  };
  const wal::LogOffset end_offset =
      wal::SalvageLog(node_.disk(), kLogDirectory, find_summary)->end_offset;
  node_.Crash(CrashKind::kKill);
  DiskImage image = node_.disk().SaveImage();
  std::string& contents = image.files.at(kFirstLogPath);
  const size_t size = summary_offset - wal::kBatchHeaderBytes - FindLargeCommand();
  contents.replace(FindLargeCommand(), size, size, '\0');
  contents.resize(end_offset + wal::kBatchHeaderBytes);  // Removes the tail summary.
  node_.disk().RestoreImage(image);
  node_.Start();
  EXPECT_EQ(cluster_.GetCounter("log_rebuilds_total"), 1);
  EXPECT_EQ(cluster_.GetHost(1).GetServerId(), server_id_);
}

TEST_F(LogRebuildTest, LargeSharedStateDoesNotPostponeTheSummary) {
  cluster_.GetServer(1).SetSharedState(std::string(1 * kMiB, 's'));
  cluster_.AppendToAll(1);
  cluster_.world().RunFor(2s);
  const int64_t summary_bytes = cluster_.GetCounter("log_summaries_bytes_total");
  ASSERT_GT(summary_bytes, 1 * kMiB);
  AppendLargeCommand();
  EXPECT_LT(cluster_.GetCounter("log_summaries_bytes_total"), summary_bytes + 16 * kKiB);
  const auto ignore_record = [](wal::RecordLocation, std::string_view) { return absl::OkStatus(); };
  const wal::LogOffset end_offset =
      wal::SalvageLog(node_.disk(), kLogDirectory, ignore_record)->end_offset;
  DestroyLargeCommand();
  DiskImage image = node_.disk().SaveImage();
  image.files.at(kFirstLogPath).resize(end_offset + wal::kBatchHeaderBytes);  // No tail summary.
  node_.disk().RestoreImage(image);
  node_.Start();
  EXPECT_EQ(cluster_.GetCounter("log_rebuilds_total"), 1);
  EXPECT_EQ(cluster_.GetHost(1).GetServerId(), server_id_);
  EXPECT_TRUE(WaitForConvergence(cluster_));
}

TEST_F(LogRebuildTest, StartDoesNotConfirmTheEndOfATruncatedLog) {
  AppendLargeCommand();
  for (const size_t server : {0, 1, 2, 3, 4}) cluster_.GetNode(server).Crash(CrashKind::kKill);
  DiskImage image = node_.disk().SaveImage();
  image.files.at(kFirstLogPath).resize(FindLargeCommand());
  node_.disk().RestoreImage(image);
  node_.Start();
  cluster_.world().RunFor(2s);
  EXPECT_TRUE(SalvageAllLogs(node_.disk(), "/data/current").value().files.is_end_unconfirmed);
}

TEST_F(LogRebuildTest, ConfirmedBootRemovesTheMarkOfAnUnconfirmedEnd) {
  node_.Crash(CrashKind::kKill);
  DiskImage image = node_.disk().SaveImage();
  image.files.at("/data/current/log/000000000002.wal").clear();  // The spare.
  node_.disk().RestoreImage(image);
  node_.Start();
  EXPECT_TRUE(wal::HasUnconfirmedEnd(node_.disk(), kLogDirectory));
  cluster_.world().RunFor(2s);
  EXPECT_FALSE(wal::HasUnconfirmedEnd(node_.disk(), kLogDirectory));
}

TEST_F(LogRebuildTest, DamageThatIncludesTheTailSummaryQuarantinesTheServer) {
  AppendLargeCommand(/*wait_duration=*/100ms);
  const auto ignore_record = [](wal::RecordLocation, std::string_view) { return absl::OkStatus(); };
  const std::string annotation =
      wal::SalvageLog(node_.disk(), kLogDirectory, ignore_record)->annotation;
  DestroyLargeCommand();
  node_.disk().FlipBit(kFirstLogPath,
                       8 * node_.disk().SaveImage().files.at(kFirstLogPath).rfind(annotation));
  node_.Start();
  EXPECT_TRUE(cluster_.GetHost(1).HasQuarantinedData());
}

TEST_F(LogRebuildTest, QuarantineOnAFullDiskWaitsForSpace) {
  AppendLargeCommand();
  DestroyLargeCommand();
  node_.disk().SetCapacity(1);
  node_.Start();
  cluster_.world().RunFor(2s);
  ASSERT_TRUE(node_.is_running());
  const ServerId new_server_id = cluster_.GetHost(1).GetServerId();
  EXPECT_NE(new_server_id, server_id_);

  node_.disk().SetCapacity(simulation::SimulatedDisk::kDefaultCapacityBytes);
  cluster_.world().RunFor(2s);
  RestartAfterPowerLoss(cluster_, {1});
  EXPECT_EQ(cluster_.GetHost(1).GetServerId(), new_server_id);
}

// Release 0.3.0 wrote such logs.
TEST_F(LogRebuildTest, StartReleasesALogWithoutTermStarts) {
  AppendLargeCommand();
  RestartAfterPowerLoss(cluster_, {1});
  cluster_.world().RunFor(2s);
  ASSERT_NE(FindLargeCommand(), std::string::npos);

  {
    const std::string directory = "/data/current/rebuilt-log";
    ASSERT_EQ(node_.disk().CreateDirectories(directory), absl::OkStatus());
    wal::LogBuilder builder(node_.runtime(), {directory}, /*start_offset=*/1 * kMiB);
    const auto copy_record = [&](wal::RecordLocation, std::string_view record) {
      proto::HostRecord message;
      const bool is_term_start = record.starts_with(EncodeRecordType(RecordType::kServer)) &&
                                 message.ParseFromString(std::string(record.substr(1))) &&
                                 message.has_term_start();
      return is_term_start ? absl::OkStatus() : builder.AppendRecord({record});
    };
    ASSERT_TRUE(wal::SalvageLog(node_.disk(), kLogDirectory, copy_record).ok());
    ASSERT_EQ(builder.SyncRecords(), absl::OkStatus());
  }
  ASSERT_EQ(node_.disk().Rename(kLogDirectory, "/data/original-log"), absl::OkStatus());
  node_.Crash(CrashKind::kKill);
  node_.Start();
  cluster_.world().RunFor(2s);
  EXPECT_FALSE(node_.disk().SaveImage().files.contains(kFirstLogPath));

  RestartAfterPowerLoss(cluster_, {1});
  EXPECT_TRUE(WaitForConvergence(cluster_));
  EXPECT_EQ(cluster_.GetHost(1).GetServerId(), server_id_);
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
