// Read errors that pass cost nothing, and a recovery uses every intact record.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/check.h"
#include "base/coding.h"
#include "proto/replication.pb.h"
#include "replication/log/damaged_logs.h"
#include "replication/log/log_record.h"
#include "replication/log/log_salvage.h"
#include "replication/proto_conversion.h"
#include "replication/replicas/hosted_replica.h"
#include "unit/replication/scenario_steps.h"
#include "wal/log_builder.h"

namespace nyala::replication {
namespace {

using simulation::CrashKind;
using simulation::DiskImage;

constexpr const char* kFirstLogPath = "/data/current/log/000000000001.wal";

class SalvageRecoveryTest : public testing::Test {
 protected:
  SalvageRecoveryTest() {
    cluster_.CreateTablets(1);
    for (size_t server = 0; server < 3; ++server) {
      server_ids_.push_back(cluster_.GetHost(server).GetServerId());
      for (const size_t witness : {3, 4, 5}) {
        const Host& host = cluster_.GetHost(witness);
        cluster_.GetHost(server).SetServerAddress(host.GetServerId(),
                                                  host.GetServerAddress(host.GetServerId()));
      }
    }
    cluster_.world().RunFor(2s);
  }

  // Each command is larger than parity restores. A summary follows them.
  void AppendCommands(size_t count) {
    for (; count > 0; --count) {
      std::string& command = commands_.emplace_back(16 * kKiB, '\0');
      for (char& byte : command)
        byte = static_cast<char>(cluster_.world().random().GenerateUint64());
      ASSERT_TRUE(cluster_.GetLeader(kTablet).Propose(SharedBuffer(std::string(command))).ok());
      cluster_.world().RunFor(100ms);
    }
    cluster_.world().RunFor(2s);
  }

  std::string ReadFirstLog(size_t server) {
    return cluster_.GetNode(server).disk().SaveImage().files.at(kFirstLogPath);
  }

  void DestroyRange(size_t server, size_t position, size_t size) {
    simulation::SimulatedNode& node = cluster_.GetNode(server);
    node.Crash(CrashKind::kKill);
    DiskImage image = node.disk().SaveImage();
    std::string& bytes = image.files.at(kFirstLogPath);
    bytes.replace(position, size, size, 'x');
    // The parity follows the sync marker.
    bytes.resize(bytes.rfind(std::string(8, '\xff'), bytes.rfind(std::string(8, '\xff')) - 8) + 32);
    node.disk().RestoreImage(image);
  }

  void DestroyCommand(size_t server, size_t command_index) {
    const std::string& command = commands_[command_index];
    DestroyRange(server, ReadFirstLog(server).find(command), command.size());
  }

  // Stops `server`, and leaves its log as two rebuilds and a restoration from the older damaged log
  // can: only the server's record has the replica's last term.
  void StoreDamagedReplicaTerm(size_t server, Term term) {
    const Runtime& runtime = cluster_.GetNode(server).runtime();
    std::vector<std::string> records;
    const auto add_record = [&](wal::RecordLocation, std::string_view record) {
      records.emplace_back(record);
      return absl::OkStatus();
    };
    const auto files = wal::SalvageLog(runtime.file_system, "/data/current/log", add_record);
    proto::HostRecord host_record;
    proto::VotingState& state = *host_record.add_damaged_replicas();
    state.set_tablet_id(kTablet.value());
    state.set_term(term.value());
    records.push_back(EncodeRecordType(RecordType::kServer) + host_record.SerializeAsString());

    const std::string directory = "/data/current/rebuilt-log";
    ASSERT_EQ(runtime.file_system.CreateDirectories(directory), absl::OkStatus());
    {
      wal::LogBuilder builder(runtime, {directory, 1 * kMiB}, files.value().end_offset);
      for (const std::string& record : records) {
        ASSERT_EQ(builder.AppendRecord({record}), absl::OkStatus());
      }
      ASSERT_EQ(builder.SyncRecords(), absl::OkStatus());
    }
    ASSERT_EQ(runtime.file_system.Rename("/data/current/log", "/data/current/damaged-log-1"),
              absl::OkStatus());
    cluster_.GetNode(server).Crash(CrashKind::kKill);
  }

  void Quarantine(size_t server) {
    cluster_.GetHost(server).RejoinAsNewServer("test");
    cluster_.world().RunFor(1s);
  }

  template <typename Response>
  absl::StatusOr<Response> CallServer(size_t server, proto::Method method, const auto& request) {
    std::optional<absl::StatusOr<Response>> response;
    cluster_.GetRpcClient(3).Call<Response>(
        {.address = absl::StrCat("server", server, ":7000")}, method, request, {},
        [&](const auto& reply) {
          response = reply.ok() ? absl::StatusOr<Response>(reply->message) : reply.status();
        });
    EXPECT_TRUE(cluster_.world().RunUntil([&] { return response.has_value(); }));
    return response.value();
  }

  absl::StatusOr<proto::InspectQuarantineResponse> InspectQuarantine(size_t server) {
    proto::InspectQuarantineRequest request;
    request.add_tablet_ids(kTablet.value());
    request.set_cluster_id(1);
    return CallServer<proto::InspectQuarantineResponse>(server, proto::METHOD_INSPECT_QUARANTINE,
                                                        request);
  }

  absl::Status ReadSalvagedEntries(size_t server) {
    proto::ReadSalvagedEntriesRequest request;
    request.set_cluster_id(1);
    request.add_tablets()->set_tablet_id(kTablet.value());
    return CallServer<proto::ReadSalvagedEntriesResponse>(
               server, proto::METHOD_READ_SALVAGED_ENTRIES, request)
        .status();
  }

  // Returns the commands of the recovered tablet.
  std::vector<std::string> RecoverTablet(size_t survivor, const std::vector<size_t>& sources) {
    proto::RecoverReplicasRequest request;
    request.add_tablet_ids(kTablet.value());
    for (const ServerId server_id : server_ids_) {
      if (server_id == cluster_.GetHost(survivor).GetServerId()) continue;
      request.add_lost_server_ids(server_id.value());
    }
    *request.mutable_quarantined_replicas() = InspectQuarantine(survivor).value().replicas();
    for (const size_t source : sources) {
      *request.add_entry_sources() = MakeServerAddress(cluster_.GetHost(source).GetServerId(),
                                                       absl::StrCat("server", source, ":7000"));
    }
    const auto response = CallServer<proto::RecoverReplicasResponse>(
        survivor, proto::METHOD_RECOVER_REPLICAS, request);
    EXPECT_EQ(response.value().results(0).refusal(), "");
    RestartAfterPowerLoss(cluster_, {survivor});
    return cluster_.FindList(survivor, kTablet)->commands();
  }

  void FailReads(size_t server, const std::string& path_part, size_t position = 0,
                 size_t size = SIZE_MAX / 2) {
    cluster_.GetNode(server).disk().SetReadFault(
        [=, this](const std::string& path, uint64_t offset, uint64_t read_size) {
          // A rebuilt log has the path of the old one.
          const bool is_rebuilt =
              path.starts_with("/data/current/log/") &&
              cluster_.GetNode(server).metrics().GetMetric("log_rebuilds_total").value() > 0;
          return !is_rebuilt && path.find(path_part) != std::string::npos &&
                 offset < position + size && position < offset + read_size;
        });
  }

  void EndReadErrors() {
    for (size_t server = 0; server < 3; ++server) {
      cluster_.GetNode(server).disk().SetReadFault(nullptr);
    }
  }

  void StoreCheckpoints() {
    for (size_t server = 0; server < 3; ++server) GetReplica(cluster_, server).RequestCheckpoint();
    cluster_.world().RunFor(2s);
  }

  // The second checkpoint deletes the extent of the first. One command follows it.
  void StoreCompactedCheckpoints() {
    ASSERT_TRUE(cluster_.GetLeader(kTablet).Propose(SharedBuffer::CopyFrom(kCompactCommand)).ok());
    commands_.emplace_back(kCompactCommand);
    AppendCommands(1);
    StoreCheckpoints();
    AppendCommands(1);
  }

  // Only the checkpoints repeat the first command.
  void RestartWithUnreadableLastCheckpoints() {
    for (size_t server = 0; server < 3; ++server) cluster_.GetNode(server).Crash(CrashKind::kKill);
    for (size_t server = 0; server < 3; ++server) {
      FailReads(server, "01.wal", ReadFirstLog(server).rfind(commands_[0]), commands_[0].size());
      cluster_.GetNode(server).Start();
    }
    cluster_.world().RunFor(10s);
    ASSERT_EQ(cluster_.GetCounter("log_rebuilds_total"), 3);
  }

  void CheckRecoveryAfterReadErrors(bool expects_corruption) {
    EndReadErrors();
    cluster_.world().RunFor(30s);
    ASSERT_TRUE(WaitForConvergence(cluster_));
    for (size_t server = 0; server < 3; ++server) {
      EXPECT_EQ(GetReplica(cluster_, server).is_corrupt(), expects_corruption) << server;
      EXPECT_TRUE(cluster_.FindList(server, kTablet)->commands() == commands_) << server;
    }
  }

  ListCluster cluster_{6};
  std::vector<ServerId> server_ids_;
  std::vector<std::string> commands_;
};

TEST_F(SalvageRecoveryTest, LogBlocksThatBecomeReadableAreRestored) {
  AppendCommands(3);
  for (size_t server = 0; server < 3; ++server) cluster_.GetNode(server).Crash(CrashKind::kKill);
  for (size_t server = 0; server < 3; ++server) {
    // Server 0 also loses its only checkpoint.
    const size_t end_position = ReadFirstLog(server).find(commands_[1]) + 12 * kKiB;
    const size_t position = server == 0 ? kDeviceBlockBytes : end_position - 12 * kKiB;
    FailReads(server, "01.wal", position, end_position - position);
    cluster_.GetNode(server).Start();
  }
  cluster_.world().RunFor(10s);
  ASSERT_EQ(cluster_.GetCounter("log_rebuilds_total"), 3);
  ASSERT_FALSE(cluster_.FindLeader(kTablet));
  EndReadErrors();
  ASSERT_TRUE(WaitForConvergence(cluster_));
  EXPECT_TRUE(cluster_.FindList(0, kTablet)->commands() == commands_);
}

// A known issue: a running server repeats the restoration only if more blocks become readable.
TEST_F(SalvageRecoveryTest, ReadableLogBlocksAreRestoredOnceTheDiskHasSpace) {
  AppendCommands(3);
  for (size_t server = 0; server < 3; ++server) cluster_.GetNode(server).Crash(CrashKind::kKill);
  for (const size_t server : {1, 2}) {
    FailReads(server, "01.wal", ReadFirstLog(server).find(commands_[1]), 12 * kKiB);
    cluster_.GetNode(server).Start();
  }
  cluster_.world().RunFor(10s);
  ASSERT_EQ(cluster_.GetCounter("log_rebuilds_total"), 2);
  for (const size_t server : {1, 2}) {
    simulation::SimulatedNode& node = cluster_.GetNode(server);
    node.Crash(CrashKind::kKill);
    node.disk().SetReadFault(nullptr);
    node.disk().SetFull(true);
    node.Start();
    node.disk().SetFull(false);
  }
  cluster_.world().RunFor(6min);
  const bool has_leader = cluster_.FindLeader(kTablet).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_leader), "has_leader");

  RestartAfterPowerLoss(cluster_, {1, 2});
  cluster_.world().RunFor(10s);
  EXPECT_TRUE(cluster_.FindList(1, kTablet)->commands() == commands_);
}

TEST_F(SalvageRecoveryTest, UnreadableCheckpointIsNotReplacedByOneWithDeletedExtents) {
  AppendCommands(1);
  StoreCheckpoints();
  StoreCompactedCheckpoints();
  RestartWithUnreadableLastCheckpoints();
  CheckRecoveryAfterReadErrors(/*expects_corruption=*/false);
}

TEST_F(SalvageRecoveryTest, FilesOfADestroyedCheckpointStayUntilItsReplicaIsRestored) {
  AppendCommands(1);
  StoreCheckpoints();
  StoreCompactedCheckpoints();
  simulation::SimulatedNode& node = cluster_.GetNode(0);
  const std::string extent_path = cluster_.GetHost(0).GetExtentStore().GetFilePath(
      *cluster_.FindList(0, kTablet)->extents()[0]);
  for (const size_t server : {1, 2}) FailReads(server, "/extents/");
  DestroyRange(0, ReadFirstLog(0).rfind(commands_[0]), commands_[0].size());
  for (int start_count = 1; start_count <= 2; ++start_count) {
    node.Crash(CrashKind::kKill);
    node.Start();
    cluster_.world().RunFor(20s);
    ASSERT_TRUE(cluster_.GetHost(0).IsActive());
    ASSERT_TRUE(GetReplica(cluster_, 0).is_corrupt());
    EXPECT_TRUE(node.disk().SaveImage().files.contains(extent_path)) << "start " << start_count;
    EXPECT_EQ(ListDamagedLogs(node.disk(), "/data/current")->size(), 1) << "start " << start_count;
  }

  CheckRecoveryAfterReadErrors(/*expects_corruption=*/false);
  EXPECT_FALSE(node.disk().SaveImage().files.contains(extent_path));
  EXPECT_EQ(ListDamagedLogs(node.disk(), "/data/current")->size(), 0);
}

TEST_F(SalvageRecoveryTest, FullDiskReleasesOrphanedFilesOnceTheOtherReplicasAreIntact) {
  AppendCommands(1);
  StoreCheckpoints();
  StoreCompactedCheckpoints();
  simulation::SimulatedNode& node = cluster_.GetNode(0);
  const std::string extent_path = cluster_.GetHost(0).GetExtentStore().GetFilePath(
      *cluster_.FindList(0, kTablet)->extents()[0]);
  DestroyRange(0, ReadFirstLog(0).rfind(commands_[0]), commands_[0].size());
  for (const size_t server : {1, 2}) FailReads(server, "/extents/");
  cluster_.world().RunFor(10s);
  node.Start();
  ASSERT_EQ(cluster_.GetCounter("log_rebuilds_total"), 1);
  node.disk().SetCapacity(10 * kMiB);
  cluster_.world().RunFor(30s);
  ASSERT_EQ(cluster_.GetHost(0).GetSpaceStatus().level, space::SpaceLevel::kFull);
  EXPECT_TRUE(node.disk().SaveImage().files.contains(extent_path)) << "no replica is intact";

  cluster_.GetNode(2).Crash(CrashKind::kKill);
  EndReadErrors();
  cluster_.world().RunFor(2min);
  ASSERT_FALSE(GetReplica(cluster_, 1).is_corrupt());
  EXPECT_TRUE(node.disk().SaveImage().files.contains(extent_path)) << "one replica is intact";

  cluster_.GetNode(2).Start();
  cluster_.world().RunFor(30s);
  ASSERT_TRUE(GetReplica(cluster_, 0).is_corrupt());
  EXPECT_FALSE(node.disk().SaveImage().files.contains(extent_path));
}

TEST_F(SalvageRecoveryTest, ImportOfADamagedTabletLogsNothingBeforeItsCheckpoint) {
  AppendCommands(1);
  for (const size_t server : {1, 2}) cluster_.GetNode(server).Crash(CrashKind::kKill);
  Quarantine(0);
  StoreDamagedReplicaTerm(0, Term(1));
  simulation::SimulatedNode& node = cluster_.GetNode(0);
  node.Start();
  cluster_.world().RunFor(10s);
  proto::RecoverReplicasRequest request;
  request.add_tablet_ids(kTablet.value());
  for (const ServerId server_id : server_ids_) request.add_lost_server_ids(server_id.value());
  *request.mutable_quarantined_replicas() = InspectQuarantine(0).value().replicas();
  cluster_.GetRpcClient(3).Call<proto::RecoverReplicasResponse>(
      {.address = "server0:7000"}, proto::METHOD_RECOVER_REPLICAS, request, {},
      [](const auto& /*reply*/) {});
  ASSERT_TRUE(cluster_.world().RunUntil(
      [&] { return cluster_.GetHost(0).FindReplica(kTablet) != nullptr; }));
  node.SetDiskHanging(true);
  cluster_.world().RunFor(2s);
  node.SetDiskHanging(false);
  cluster_.world().RunFor(2s);

  // A crash can leave any prefix of the log.
  LogReplay replay;
  const auto replay_record = [&](wal::RecordLocation location, std::string_view record) {
    NYALA_RETURN_IF_ERROR(replay.AddRecord(location, record));
    return replay.CheckComplete();
  };
  EXPECT_EQ(wal::SalvageLog(node.disk(), "/data/current/log", replay_record).status(),
            absl::OkStatus());
  EXPECT_TRUE(replay.replicas().contains(kTablet));
}

TEST_F(SalvageRecoveryTest, RecoveryWaitsForAnAbsentReplicaWhoseLogIsReadableAgain) {
  AppendCommands(1);
  StoreCheckpoints();
  StoreCompactedCheckpoints();
  RestartWithUnreadableLastCheckpoints();
  EXPECT_TRUE(absl::IsUnavailable(ReadSalvagedEntries(0)));
  cluster_.world().RunFor(2min);  // The next retry of the blocks is then 30 s away.
  EXPECT_EQ(ReadSalvagedEntries(0), absl::OkStatus());  // Permanent errors block no recovery.

  EndReadErrors();
  ASSERT_EQ(cluster_.GetHost(0).FindReplica(kTablet), nullptr);
  EXPECT_TRUE(absl::IsUnavailable(ReadSalvagedEntries(0)));
  cluster_.world().RunFor(2s);
  EXPECT_NE(cluster_.GetHost(0).FindReplica(kTablet), nullptr);
  EXPECT_EQ(ReadSalvagedEntries(0), absl::OkStatus());
}

TEST_F(SalvageRecoveryTest, RecoveredReplicaKeepsItsTermAfterARestart) {
  constexpr Term kLastTerm(100);
  AppendCommands(1);
  for (const size_t server : {1, 2}) cluster_.GetNode(server).Crash(CrashKind::kKill);
  cluster_.world().RunFor(10s);
  StoreDamagedReplicaTerm(0, kLastTerm);
  for (int start_count = 1; start_count <= 2; ++start_count) {
    cluster_.GetNode(0).Start();
    cluster_.world().RunFor(5s);
    ASSERT_TRUE(cluster_.GetHost(0).IsActive());
    const auto& replica = dynamic_cast<HostedReplica&>(*cluster_.GetHost(0).FindReplica(kTablet));
    EXPECT_EQ(replica.group().term().value(), kLastTerm.value()) << "start " << start_count;
    EXPECT_TRUE(replica.group().hard_state().has_voted);
    cluster_.GetNode(0).Crash(CrashKind::kPowerLoss);
  }
}

TEST_F(SalvageRecoveryTest, ReplicaWithAnUnreadableCheckpointVotesAndIsCopied) {
  AppendCommands(1);
  StoreCheckpoints();
  StoreCompactedCheckpoints();
  for (const size_t server : {0, 1}) cluster_.GetNode(server).Crash(CrashKind::kKill);
  FailReads(0, "01.wal", ReadFirstLog(0).rfind(commands_[0]), commands_[0].size());
  cluster_.GetNode(0).Start();
  cluster_.world().RunFor(60s);
  ASSERT_EQ(cluster_.GetCounter("log_rebuilds_total"), 1);
  ASSERT_EQ(cluster_.FindLeader(kTablet), 2);
  AppendCommands(1);
  EXPECT_TRUE(cluster_.FindList(0, kTablet)->commands() == commands_);
}

TEST_F(SalvageRecoveryTest, VoteOfAnAbsentReplicaSurvivesAPowerLoss) {
  AppendCommands(1);
  StoreCheckpoints();
  StoreCompactedCheckpoints();
  for (const size_t server : {0, 1}) cluster_.GetNode(server).Crash(CrashKind::kKill);
  cluster_.world().RunFor(10s);
  FailReads(0, "01.wal", ReadFirstLog(0).rfind(commands_[0]), commands_[0].size());
  simulation::SimulatedNode& node = cluster_.GetNode(0);
  node.Start();
  const raft::Group& group = GetReplica(cluster_, 2).group();
  ASSERT_TRUE(cluster_.world().RunUntil([&] { return group.is_leader(); }));
  node.Crash(CrashKind::kPowerLoss);
  node.Start();
  SalvagedLog log =
      SalvageReplicas(node.disk(), "/data/current/log", SalvageMode::kProvenEntries).value();
  EXPECT_EQ(log.replay.server().damaged_replicas.at(kTablet).term(), group.term().value());
}

TEST_F(SalvageRecoveryTest, LaggingReplicaNeedsNoCopyAfterCheckpointsAndRestartsOfTheOthers) {
  AppendCommands(1);
  cluster_.GetNode(2).Crash(CrashKind::kKill);
  for (int round = 0; round < 3; ++round) {
    cluster_.world().RunFor(10s);
    AppendCommands(2);
    for (const size_t server : {0, 1}) GetReplica(cluster_, server).RequestCheckpoint();
    cluster_.world().RunFor(2s);
    for (const size_t server : {0, 1}) cluster_.GetNode(server).Crash(CrashKind::kPowerLoss);
    for (const size_t server : {0, 1}) cluster_.GetNode(server).Start();
  }
  cluster_.GetNode(2).Start();
  ASSERT_TRUE(WaitForConvergence(cluster_));
  EXPECT_TRUE(cluster_.FindList(2, kTablet)->commands() == commands_);
  EXPECT_EQ(cluster_.GetCounter("copies_started_total"), 0);
}

TEST_F(SalvageRecoveryTest, AbsentReplicaElectsNoReplicaThatLacksItsEntries) {
  AppendCommands(1);
  StoreCheckpoints();
  StoreCompactedCheckpoints();
  cluster_.GetNode(2).Crash(CrashKind::kKill);
  cluster_.world().RunFor(5s);
  AppendCommands(1);
  for (const size_t server : {0, 1}) cluster_.GetNode(server).Crash(CrashKind::kKill);
  FailReads(0, "01.wal", ReadFirstLog(0).rfind(commands_[0]), commands_[0].size());
  for (const size_t server : {0, 2}) cluster_.GetNode(server).Start();
  cluster_.world().RunFor(60s);
  ASSERT_TRUE(cluster_.GetHost(0).IsActive());
  ASSERT_EQ(cluster_.GetHost(0).FindReplica(kTablet), nullptr);
  EXPECT_EQ(cluster_.GetCounter("absent_replica_votes_total"), 0);
  cluster_.GetNode(1).Start();
  ASSERT_TRUE(WaitForConvergence(cluster_));
  EXPECT_TRUE(cluster_.FindList(2, kTablet)->commands() == commands_);
}

TEST_F(SalvageRecoveryTest, EarlierDamagedLogRestoresNoCheckpointWithDeletedExtents) {
  AppendCommands(1);
  StoreCheckpoints();
  AppendCommands(1);
  const std::vector<std::string> logs = {ReadFirstLog(0), ReadFirstLog(1), ReadFirstLog(2)};
  StoreCompactedCheckpoints();
  RestartWithUnreadableLastCheckpoints();
  for (size_t server = 0; server < 3; ++server) {
    simulation::SimulatedNode& node = cluster_.GetNode(server);
    node.Crash(CrashKind::kKill);
    DiskImage image = node.disk().SaveImage();
    image.directories.insert("/data/current/damaged-log-0");
    image.files["/data/current/damaged-log-0/000000000001.wal"] = logs[server];
    node.disk().RestoreImage(image);
    node.Start();
  }
  cluster_.world().RunFor(5s);
  EXPECT_EQ(cluster_.GetCounter("corrupt_replicas_total"), 0);
  CheckRecoveryAfterReadErrors(/*expects_corruption=*/false);
}

TEST_F(SalvageRecoveryTest, LastCheckpointIsRestoredAlthoughItsExtentIsMissing) {
  AppendCommands(1);
  StoreCheckpoints();
  StoreCompactedCheckpoints();
  for (size_t server = 0; server < 3; ++server) {
    const storage::Extent& extent = *cluster_.FindList(server, kTablet)->extents().at(0);
    const std::string path = cluster_.GetHost(server).GetExtentStore().GetFilePath(extent);
    ASSERT_TRUE(cluster_.GetNode(server).disk().Remove(path).ok());
  }
  RestartWithUnreadableLastCheckpoints();
  CheckRecoveryAfterReadErrors(/*expects_corruption=*/true);
}

TEST_F(SalvageRecoveryTest, ReplicasWhoseExtentsBecomeReadableAreCopySourcesAgain) {
  AppendCommands(1);
  StoreCheckpoints();
  for (size_t server = 0; server < 3; ++server) FailReads(server, "/extents/");
  cluster_.world().RunFor(3s);
  ASSERT_EQ(cluster_.GetCounter("corrupt_replicas_total"), 3);
  EndReadErrors();
  EXPECT_TRUE(MoveReplica(cluster_, 2, 3));
}

TEST_F(SalvageRecoveryTest, InspectionWaitsForReadErrorsToPass) {
  AppendCommands(1);
  StoreCheckpoints();
  AppendCommands(2);
  const LogIndex last_index = GetReplica(cluster_, 1).group().log().last_index();
  for (const size_t server : {0, 2}) cluster_.GetNode(server).Crash(CrashKind::kKill);
  FailReads(1, "01.wal", ReadFirstLog(1).find(commands_[1]), commands_[1].size());
  Quarantine(1);
  EXPECT_TRUE(absl::IsUnavailable(InspectQuarantine(1).status()));
  FailReads(1, "/extents/");
  cluster_.world().RunFor(3s);
  EXPECT_TRUE(absl::IsUnavailable(InspectQuarantine(1).status()));
  cluster_.world().RunFor(30s);
  EXPECT_EQ(InspectQuarantine(1).value().replicas_size(), 0);
  EndReadErrors();
  const proto::InspectQuarantineResponse response = InspectQuarantine(1).value();
  ASSERT_EQ(response.replicas_size(), 1);
  EXPECT_EQ(response.replicas(0).last_index(), last_index);
}

TEST_F(SalvageRecoveryTest, LostRecordBeforeTheFirstEntryOfATermCostsNoEntry) {
  AppendCommands(1);
  cluster_.GetNode(0).Crash(CrashKind::kKill);
  cluster_.world().RunFor(2s);
  AppendCommands(1);
  for (const size_t server : {1, 2}) {
    const Term term = GetReplica(cluster_, server).GetTerm();
    const std::string bytes = ReadFirstLog(server);
    // Finds the term's first entry, whose commit index varies.
    size_t position = std::string::npos;
    for (const LogIndex commit_index : {1, 2}) {
      std::string fields;
      AppendVarint(fields, kTablet.value(), LogIndex{3}, commit_index, term.value(), 0U);
      position = std::min(position, bytes.find(fields, bytes.find(commands_[0]) + 16 * kKiB));
    }
    ASSERT_NE(position, std::string::npos);
    // The padding of the batch before it.
    DestroyRange(server, position / kDeviceBlockBytes * kDeviceBlockBytes - 100, 100);
  }
  for (size_t server = 0; server < 3; ++server) cluster_.GetNode(server).Start();
  EXPECT_EQ(cluster_.GetCounter("log_rebuilds_total"), 2);
  ASSERT_TRUE(WaitForConvergence(cluster_));
  EXPECT_TRUE(cluster_.FindList(0, kTablet)->commands() == commands_);
}

TEST_F(SalvageRecoveryTest, QuarantinedSurvivorGetsItsLostEntryFromAnotherDamagedLog) {
  cluster_.GetNode(2).Crash(CrashKind::kKill);
  AppendCommands(6);
  DestroyCommand(0, 1);
  DestroyCommand(1, 3);
  for (const size_t server : {0, 1}) cluster_.GetNode(server).Start();
  ASSERT_EQ(cluster_.GetCounter("log_rebuilds_total"), 2);
  for (const size_t server : {0, 1}) Quarantine(server);
  EXPECT_TRUE(RecoverTablet(1, {0, 1}) == commands_);
}

TEST_F(SalvageRecoveryTest, RunningSurvivorGetsTheEntriesAfterAGap) {
  AppendCommands(2);
  cluster_.GetNode(2).Crash(CrashKind::kKill);
  AppendCommands(2);
  cluster_.GetNode(0).Crash(CrashKind::kKill);
  DestroyCommand(1, 1);
  cluster_.GetNode(1).Start();
  Quarantine(1);
  cluster_.GetNode(2).Start();
  cluster_.world().RunFor(5s);
  EXPECT_TRUE(RecoverTablet(2, {1, 2}) == commands_);
}

TEST_F(SalvageRecoveryTest, RecoveryWaitsForASurvivorThatDefersApplying) {
  const size_t survivor = (cluster_.FindLeader(kTablet).value() + 1) % 3;
  ListServer& server = cluster_.GetServer(survivor);
  server.SetOverMemoryLimit(true);
  AppendCommands(2);
  for (const size_t offset : {1, 2})
    cluster_.GetNode((survivor + offset) % 3).Crash(CrashKind::kKill);
  cluster_.world().RunFor(5s);
  ASSERT_LT(cluster_.FindList(survivor, kTablet)->commands().size(), commands_.size());
  simulation::SimulatedNode& node = cluster_.GetNode(survivor);
  node.Own(std::make_unique<Timer>(node.runtime().executor))
      .Start(node.runtime().clock.GetMonotonicTime() + 1s,
             [&] { server.SetOverMemoryLimit(false); });
  EXPECT_TRUE(RecoverTablet(survivor, {}) == commands_);
}

TEST_F(SalvageRecoveryTest, RecoveryAppliesNoEntryThatALostRecordReplaced) {
  AppendCommands(1);
  cluster_.world().network().Partition({"server0"});
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(GetReplica(cluster_, 0).Propose(SharedBuffer("uncommitted")).ok());
  }
  cluster_.world().RunFor(3s);
  AppendCommands(2);
  const size_t begin = cluster_.GetHost(0).GetBootHistory().positions(0).offset();
  cluster_.world().network().Heal();
  ASSERT_TRUE(WaitForConvergence(cluster_));
  cluster_.world().RunFor(2s);
  for (const size_t server : {1, 2}) cluster_.GetNode(server).Crash(CrashKind::kKill);
  DestroyRange(0, begin, ReadFirstLog(0).find(commands_[1]) + commands_[1].size() - begin);
  cluster_.GetNode(0).Start();
  Quarantine(0);
  EXPECT_TRUE(RecoverTablet(0, {0}) == std::vector{commands_[0]});
}

TEST_F(SalvageRecoveryTest, FinalizationRaisesTheFormatVersion) {
  const auto read_version = [&](FeatureLevel level) {
    cluster_.GetHost(0).RaiseFeatureLevel(level);
    cluster_.world().RunFor(1s);
    return SalvageReplicas(cluster_.GetNode(0).disk(), "/data/current/log",
                           SalvageMode::kProvenEntries)
        .value()
        .replay.server()
        .identity.value()
        .format_version();
  };
  EXPECT_EQ(read_version(kRangeOptionsFeatureLevel), 2);
  EXPECT_EQ(read_version(kFencingFeatureLevel), 3);
}

// The replica of server 0 has an unreadable checkpoint.
class AbsentVoterTest : public SalvageRecoveryTest {
 protected:
  void StartWithAbsentReplica() {
    AppendCommands(1);
    StoreCheckpoints();
    StoreCompactedCheckpoints();
    for (const size_t server : {0, 1, 2}) cluster_.GetNode(server).Crash(CrashKind::kKill);
    FailReads(0, "01.wal", ReadFirstLog(0).rfind(commands_[0]), commands_[0].size());
    cluster_.GetNode(0).Start();
    cluster_.world().RunFor(10s);
    ASSERT_TRUE(cluster_.GetHost(0).IsActive());
    ASSERT_EQ(cluster_.GetHost(0).FindReplica(kTablet), nullptr);
  }

  void CommitWithoutServer1() {
    cluster_.GetNode(2).Start();
    cluster_.world().RunFor(20s);
    ASSERT_TRUE(cluster_.FindLeader(kTablet));
    AppendCommands(1);
    for (const size_t server : {0, 2}) cluster_.GetNode(server).Crash(CrashKind::kKill);
  }

  void ExpectNoLeaderWithoutServer2() {
    for (const size_t server : {0, 1}) cluster_.GetNode(server).Start();
    cluster_.world().RunFor(60s);
    EXPECT_FALSE(GetReplica(cluster_, 1).group().is_leader());
  }
};

TEST_F(AbsentVoterTest, RollbackToTheAbsentStateElectsNoStaleReplica) {
  ASSERT_NO_FATAL_FAILURE(StartWithAbsentReplica());
  const DiskImage image = cluster_.GetNode(0).disk().SaveImage();
  ASSERT_NO_FATAL_FAILURE(CommitWithoutServer1());
  cluster_.GetNode(0).disk().RestoreImage(image);
  ExpectNoLeaderWithoutServer2();
  EXPECT_NE(cluster_.GetHost(0).GetServerId(), server_ids_[0]);
}

TEST_F(AbsentVoterTest, SecondLossOfTheCheckpointElectsNoStaleReplica) {
  ASSERT_NO_FATAL_FAILURE(StartWithAbsentReplica());
  ASSERT_NO_FATAL_FAILURE(CommitWithoutServer1());
  EndReadErrors();
  DiskImage image = cluster_.GetNode(0).disk().SaveImage();
  for (auto& [path, bytes] : image.files) {
    const size_t position = bytes.rfind(commands_[0]);
    if (!path.starts_with("/data/current/log/") || position == std::string::npos) continue;
    bytes.replace(position, commands_[0].size(), commands_[0].size(), 'x');
  }
  cluster_.GetNode(0).disk().RestoreImage(image);
  ExpectNoLeaderWithoutServer2();
  ASSERT_EQ(cluster_.GetHost(0).GetServerId(), server_ids_[0]);
  ASSERT_EQ(cluster_.GetHost(0).FindReplica(kTablet), nullptr);
  cluster_.GetNode(2).Start();
  ASSERT_TRUE(WaitForConvergence(cluster_));
  EXPECT_TRUE(cluster_.FindList(1, kTablet)->commands() == commands_);
}

TEST_F(AbsentVoterTest, ReplacedAbsentReplicaElectsNoOtherReplacedReplica) {
  ASSERT_NO_FATAL_FAILURE(StartWithAbsentReplica());
  cluster_.GetNode(0).Crash(CrashKind::kKill);
  for (const size_t server : {1, 2}) cluster_.GetNode(server).Start();
  cluster_.world().RunFor(20s);
  ASSERT_EQ(cluster_.ReplaceReplica(kTablet, server_ids_[0], 3), absl::OkStatus());
  cluster_.world().RunFor(20s);
  cluster_.GetNode(1).Crash(CrashKind::kKill);
  cluster_.world().RunFor(20s);
  ASSERT_EQ(cluster_.ReplaceReplica(kTablet, server_ids_[1], 4), absl::OkStatus());
  cluster_.world().RunFor(20s);
  AppendCommands(1);
  cluster_.GetNode(2).Crash(CrashKind::kKill);
  for (const size_t server : {0, 1}) cluster_.GetNode(server).Start();
  cluster_.world().RunFor(60s);
  EXPECT_EQ(cluster_.GetCounter("absent_replica_votes_total"), 0);
  EXPECT_EQ(cluster_.GetHost(0).FindReplica(kTablet), nullptr);
  ASSERT_EQ(cluster_.ReplaceReplica(kTablet, server_ids_[2], 0), absl::OkStatus());
  cluster_.world().RunFor(20s);
  cluster_.GetNode(2).Start();
  ASSERT_TRUE(WaitForConvergence(cluster_));
  EXPECT_TRUE(cluster_.FindList(0, kTablet)->commands() == commands_);
}

}  // namespace
}  // namespace nyala::replication
