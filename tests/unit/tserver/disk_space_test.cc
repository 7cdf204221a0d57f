// Tablet servers on small or failing disks.
#include <gmock/gmock.h>

#include "schema/schema_alteration.h"
#include "tserver/tablet.h"
#include "tserver/tablet_errors.h"
#include "unit/tserver/tserver_fixture.h"

namespace nyala::tserver {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

class DiskSpaceTest : public TserverFixture {
 protected:
  DiskSpaceTest() {
    options_.memory_limit_bytes = 1 * kGiB;
    options_.host.space = {.min_reserve_bytes = 256 * kKiB, .min_available_bytes = 256 * kKiB};
  }

  void SetCapacities(uint64_t capacity_bytes) {
    for (simulation::SimulatedNode* node : nodes_) node->disk().SetCapacity(capacity_bytes);
    world_.RunFor(2s);
  }

  std::string MakeRandomText(size_t byte_count) {
    std::string text(byte_count, ' ');
    for (char& letter : text) letter = static_cast<char>('!' + random_.GenerateBelow(90));
    return text;
  }

  // Returns false if the write is refused for a minute.
  bool UpsertRow(int64_t id, const std::string& note) {
    for (int attempt = 0; attempt < 60; ++attempt) {
      if (!WriteRows(EncodeRow(Operation::kUpsert, id, 1, note)).has_error()) return true;
      world_.RunFor(1s);
    }
    return false;
  }

  void SetRetention(Duration retention) {
    history_retention_ms_ = retention / 1ms;
    schema_ = schema::SchemaAlteration().ApplyTo(*schema_).value();
    ASSERT_FALSE(WaitForResult(StartAlteration(schema_)).has_error());
  }

  // Returns after the 5 s at which a start first reports missing witnesses.
  void RestartWithBlockedLog(int server) {
    nodes_[server]->Crash(simulation::CrashKind::kKill);
    nodes_[server]->Start();
    world_.RunFor(10s);
    EXPECT_FALSE(GetHost(server).IsActive());
  }

  simulation::SeededRandom random_{1};
};

TEST_F(DiskSpaceTest, CompressibleMemtablesAreFlushedBeforeTheyFillTheDisk) {
  StartCluster();
  SetCapacities(8 * kMiB);
  for (int64_t id = 0; id < 200; ++id) {
    ASSERT_TRUE(UpsertRow(id, std::string(60 * kKiB, 'x'))) << "row " << id;
    world_.RunFor(100ms);
  }
}

TEST_F(DiskSpaceTest, OverwritesOfAThirdOfTheDiskContinue) {
  constexpr int64_t kRowCount = 128;
  history_retention_ms_ = 1000;
  heartbeat_response_.mutable_clock_estimate();
  StartCluster();
  SetCapacities(12 * kMiB);
  for (int64_t index = 0; index < 4 * kRowCount; ++index) {
    ASSERT_TRUE(UpsertRow(index * 37 % kRowCount, MakeRandomText(28 * kKiB))) << "write " << index;
    world_.RunFor(50ms);
  }
  world_.RunFor(30s);
  ExpectEqualChecksums(kRowCount);
}

TEST_F(DiskSpaceTest, ServerWhoseFlushesFailCountsAsFullUntilTheySucceed) {
  StartCluster();
  const int server = WaitForLeader();
  simulation::SimulatedDisk& disk = nodes_[server]->disk();
  ASSERT_TRUE(UpsertRow(1, "first"));
  ASSERT_TRUE(disk.Rename("/data/current/extents", "/data/moved").ok());
  CheckpointAllReplicas();
  world_.RunFor(5s);
  EXPECT_EQ(GetMetric(server, "disk_is_full"), 1);
  EXPECT_NE(WaitForLeader(), server);
  ASSERT_TRUE(UpsertRow(2, "second"));
  ASSERT_TRUE(disk.Rename("/data/moved", "/data/current/extents").ok());
  world_.RunFor(10s);
  EXPECT_EQ(GetMetric(server, "disk_is_low"), 0);
  ExpectEqualChecksums(2);
}

TEST_F(DiskSpaceTest, ServerWhoseFlushesHangGivesUpItsLeadershipsAndLaterCountsAsFull) {
  StartCluster();
  const int server = WaitForLeader();
  ASSERT_TRUE(UpsertRow(1, "first"));
  nodes_[server]->SetFlushesHanging(true);
  GetHost(server).FindReplica(kTabletId)->RequestCheckpoint();
  world_.RunFor(3s);
  EXPECT_EQ(WaitForLeader(), server);
  world_.RunFor(5s);
  EXPECT_NE(WaitForLeader(), server);
  for (const int observer : {0, 1, 2}) {
    EXPECT_EQ(GetHost(observer).GetDegradation(GetHost(server).GetServerId()).reason(),
              proto::Degradation::HUNG_FLUSH);
  }
  ASSERT_TRUE(UpsertRow(2, "second"));
  EXPECT_EQ(GetMetric(server, "disk_is_full"), 0);
  world_.RunFor(60s);
  EXPECT_EQ(GetMetric(server, "disk_is_full"), 1);

  nodes_[server]->SetFlushesHanging(false);
  world_.RunFor(10s);
  EXPECT_EQ(GetMetric(server, "server_is_degraded"), 0);
  EXPECT_EQ(GetMetric(server, "disk_is_low"), 0);
  ExpectEqualChecksums(2);
}

TEST_F(DiskSpaceTest, PauseDuringAFlushIsNoHang) {
  StartCluster();
  ASSERT_TRUE(UpsertRow(1, "first"));
  world_.RunFor(1s);
  nodes_[0]->SetFlushesHanging(true);
  GetHost(0).FindReplica(kTabletId)->RequestCheckpoint();
  world_.RunFor(500ms);
  nodes_[0]->Pause();
  world_.RunFor(20s);
  nodes_[0]->Resume();
  world_.RunFor(2s);
  EXPECT_EQ(GetMetric(0, "storage_hung_flushes_total"), 0);
  world_.RunFor(3s);
  EXPECT_EQ(GetMetric(0, "storage_hung_flushes_total"), 1);
}

TEST_F(DiskSpaceTest, ErrorWithAPathThatIsNotUtf8CanBeParsed) {
  const TabletError error = MakeStorageError(absl::DataLossError("cannot read /donn\xe9\x65s"));
  TabletError parsed;
  ASSERT_TRUE(parsed.ParseFromString(error.SerializeAsString()));
  EXPECT_THAT(parsed.message(), HasSubstr("cannot read /donn\\xe9"));
}

TEST_F(DiskSpaceTest, ServerStartsWithoutAReserveAndResumesOnceThereIsSpace) {
  StartCluster();
  const int server = WaitForLeader();
  ASSERT_TRUE(UpsertRow(1, "first"));
  nodes_[server]->disk().SetFull(true);
  for (int start_count = 0; start_count < 4; ++start_count) {
    nodes_[server]->Crash(simulation::CrashKind::kKill);
    nodes_[server]->Start();
    world_.RunFor(1s);
    ASSERT_TRUE(nodes_[server]->is_running()) << nodes_[server]->termination_reason();
  }
  EXPECT_EQ(GetMetric(server, "disk_is_full"), 1);
  ASSERT_TRUE(UpsertRow(2, "second"));
  nodes_[server]->disk().SetFull(false);
  world_.RunFor(10s);
  ExpectEqualChecksums(2);
}

TEST_F(DiskSpaceTest, StartWithoutSpaceNamesTheFullDiskInsteadOfTheWitnesses) {
  StartCluster();
  ASSERT_TRUE(UpsertRow(1, "first"));
  nodes_[0]->disk().SetFull(true);
  RestartWithBlockedLog(0);
  EXPECT_THAT(GetHost(0).DescribeInactivity(),
              AllOf(HasSubstr("the disk of /data is full"), Not(HasSubstr("witness"))));
  EXPECT_EQ(GetHost(0).GetServerInfo().missing_witnesses(), "");
  nodes_[0]->disk().SetFull(false);
  world_.RunFor(2s);
  EXPECT_TRUE(GetHost(0).IsActive());
}

TEST_F(DiskSpaceTest, StartOnAHangingDiskNamesTheLogInsteadOfTheWitnesses) {
  StartCluster();
  ASSERT_TRUE(UpsertRow(1, "first"));
  nodes_[1]->Crash(simulation::CrashKind::kKill);
  nodes_[0]->SetDiskHanging(true);
  RestartWithBlockedLog(0);
  EXPECT_THAT(GetHost(0).DescribeInactivity(),
              AllOf(HasSubstr("first sync of the log in /data"), Not(HasSubstr("witness"))));
  EXPECT_EQ(GetHost(0).GetServerInfo().missing_witnesses(), "");
}

TEST_F(DiskSpaceTest, IsolatedReplicaKeepsTheHistoryOfARetentionThatItMissed) {
  history_retention_ms_ = 15'000;
  heartbeat_response_.mutable_clock_estimate();
  StartCluster();
  const int follower = (WaitForLeader() + 1) % kServerCount;
  const Timestamp timestamp = WriteRows(EncodeRow(Operation::kInsert, 1, 1)).timestamp();
  WriteRows(EncodeRow(Operation::kUpdate, 1, 2));
  CheckpointAllReplicas();
  IsolateServer(follower);
  SetRetention(24h);
  world_.RunFor(1min);
  world_.network().Heal();
  world_.RunFor(30s);
  for (int server = 0; server < kServerCount; ++server) {
    auto& tablet = static_cast<Tablet&>(GetHost(server).FindReplica(kTabletId)->GetStateMachine());
    EXPECT_LE(tablet.store().GetHistoryFloor(), timestamp) << "server " << server;
  }
}

TEST_F(DiskSpaceTest, HistoryOfAnIdleTabletExpiresOnEveryReplica) {
  history_retention_ms_ = 15'000;
  heartbeat_response_.mutable_clock_estimate();
  StartCluster();
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(UpsertRow(1, MakeRandomText(28 * kKiB)));
  CheckpointAllReplicas();
  world_.RunFor(40s);
  for (int server = 0; server < kServerCount; ++server) {
    EXPECT_LT(GetMetric(server, "tablet_stored_bytes"), 30 * kKiB) << "server " << server;
  }
}

TEST_F(DiskSpaceTest, FullReplicaFreesTheHistoryOfARetentionThatItMissed) {
  options_.host.log_file_bytes = 64 * kKiB;
  options_.host.max_log_bytes = 256 * kKiB;
  heartbeat_response_.mutable_clock_estimate();
  StartCluster();
  const int follower = (WaitForLeader() + 1) % kServerCount;
  for (int count = 0; count < 200; ++count) ASSERT_TRUE(UpsertRow(1, MakeRandomText(28 * kKiB)));
  CheckpointAllReplicas();
  simulation::SimulatedDisk& disk = nodes_[follower]->disk();
  // Another program takes what the shrinking log frees.
  for (int count = 0; count < 5; ++count) {
    disk.SetCapacity(disk.GetUsedBytes());
    world_.RunFor(2s);
    ASSERT_TRUE(UpsertRow(2, "withheld"));
    world_.RunFor(10s);
  }
  ASSERT_EQ(GetMetric(follower, "disk_is_full"), 1);
  SetRetention(1s);
  world_.RunFor(40s);
  EXPECT_EQ(GetMetric(follower, "disk_is_full"), 0);
  ExpectEqualChecksums(2);
}

}  // namespace
}  // namespace nyala::tserver
