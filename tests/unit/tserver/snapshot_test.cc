// Linearizable reads, snapshot scans and alterations.
#include "schema/schema_alteration.h"
#include "unit/tserver/tserver_fixture.h"

namespace nyala::tserver {
namespace {

using SnapshotTest = TserverFixture;
using AlterationTest = TserverFixture;

TEST_F(SnapshotTest, IsolatedLeaderAnswersNoRead) {
  StartCluster();
  const Timestamp timestamp = WriteRows(EncodeRow(Operation::kInsert, 1, 1)).timestamp();
  const int leader = WaitForLeader();
  IsolateServer(leader);
  const auto get = StartGet(leader, 1);
  const auto scan = StartScan(leader, timestamp + Duration(1s).count(), "", kMiB);
  EXPECT_EQ(WaitForResult(get).error().code(), TabletError::NOT_LEADER);
  EXPECT_EQ(WaitForResult(scan).error().code(), TabletError::NOT_LEADER);
}

TEST_F(SnapshotTest, NewLeaderWritesAboveAServedScan) {
  StartCluster();
  const int leader = WaitForLeader();
  WriteRows(EncodeRow(Operation::kInsert, 1, 1));
  const Timestamp timestamp = GetTimestamp(leader) + Duration(8s).count();
  EXPECT_EQ(ScanRows(timestamp).counts, (CountsById{{1, 1}}));
  nodes_[leader]->Crash(simulation::CrashKind::kKill);
  EXPECT_GT(WriteRows(EncodeRow(Operation::kInsert, 2, 2)).timestamp(), timestamp);
  EXPECT_EQ(ScanRows(timestamp).counts, (CountsById{{1, 1}}));
}

TEST_F(SnapshotTest, ScanRepeatsAfterARestartWithAnEmptyLogAndEarlierClocks) {
  StartCluster();
  WriteRows(EncodeRow(Operation::kInsert, 1, 1));
  CheckpointAllReplicas();
  const Timestamp timestamp = GetTimestamp(WaitForLeader());
  EXPECT_EQ(ScanRows(timestamp).counts, (CountsById{{1, 1}}));
  for (simulation::SimulatedNode* node : nodes_) node->clock().SetWallSkew(-1h);
  RestartAllServers();
  EXPECT_GT(WriteRows(EncodeRow(Operation::kUpdate, 1, 2)).timestamp(), timestamp);
  EXPECT_EQ(ScanRows(timestamp).counts, (CountsById{{1, 1}}));
}

TEST_F(SnapshotTest, ScanWaitsForAnUncommittedWriteBelowItsTimestamp) {
  StartCluster();
  const int leader = WaitForLeader();
  const WriteMessage write = MakeWrite(EncodeRow(Operation::kUpsert, 1, 1, "a"));
  for (simulation::SimulatedNode* node : nodes_) node->SetDiskHanging(true);
  const auto write_call = StartWrite(leader, write);
  world_.RunFor(10ms);
  const auto scan = StartScan(leader, GetHost(leader).GetHybridClock().GetTimestamp(), "", kMiB);
  world_.RunFor(100ms);
  EXPECT_FALSE(write_call->is_done || scan->is_done);
  for (simulation::SimulatedNode* node : nodes_) node->SetDiskHanging(false);
  EXPECT_GT(WaitForResult(scan).batch_size(), 0);
}

TEST_F(SnapshotTest, ScanResumesOnAnotherLeaderAndOutlivesTheRetention) {
  history_retention_ms_ = 5000;
  options_.storage.segment.block_row_count = 16;
  options_.storage.compaction_fan_in = 2;
  options_.storage.maintenance_interval = 1s;
  options_.storage.scan_pin_duration = 10s;
  StartCluster();
  const auto write_all_rows = [&](int64_t count) {
    std::string rows;
    for (int64_t id = 0; id < 200; ++id) rows += EncodeRow(Operation::kUpsert, id, count, "a");
    return WriteRows(rows).timestamp();
  };
  const Timestamp timestamp = write_all_rows(7);
  ScanResult scan;
  for (std::optional<std::string> key = ""; key;) {
    key = ReadScanPage(timestamp, *key, 100, scan);
    write_all_rows(8);
    if (scan.page_count == 1) {
      const int leader = WaitForLeader();
      nodes_[leader]->Crash(simulation::CrashKind::kKill);
      WaitForLeader();
      nodes_[leader]->Start();
    } else {
      CheckpointAllReplicas();
    }
  }
  EXPECT_EQ(scan.error, TabletError::UNSPECIFIED);
  EXPECT_GT(scan.page_count, 4);
  ASSERT_EQ(scan.counts.size(), 200);
  for (const auto& [id, count] : scan.counts) EXPECT_EQ(count, 7) << id;

  world_.RunFor(30s);
  write_all_rows(9);
  CheckpointAllReplicas();
  EXPECT_EQ(ScanRows(timestamp).error, TabletError::SNAPSHOT_EXPIRED);
}

TEST_F(SnapshotTest, FutureScanDoesNotShortenTheRetention) {
  history_retention_ms_ = 5000;
  StartCluster();
  const Timestamp timestamp = WriteRows(EncodeRow(Operation::kInsert, 1, 1)).timestamp();
  EXPECT_EQ(ScanRows(timestamp + Duration(9s).count()).counts, (CountsById{{1, 1}}));
  WriteRows(EncodeRow(Operation::kUpdate, 1, 2));
  CheckpointAllReplicas();
  EXPECT_EQ(ScanRows(timestamp).counts, (CountsById{{1, 1}}));
}

TEST_F(AlterationTest, AlteredRetentionTakesEffectAndSurvivesARestart) {
  history_retention_ms_ = 5000;
  options_.storage.compaction_fan_in = 2;
  options_.storage.maintenance_interval = 1s;
  options_.storage.scan_pin_duration = 1s;
  StartCluster();
  const Timestamp timestamp = WriteRows(EncodeRow(Operation::kInsert, 1, 1)).timestamp();
  const auto alter_retention = [&](uint64_t retention_ms) {
    history_retention_ms_ = retention_ms;
    schema_ = *schema::SchemaAlteration().ApplyTo(*schema_);
    EXPECT_FALSE(WaitForResult(StartAlteration(schema_)).has_error());
  };
  const auto scan_after_overwrites = [&] {
    for (int count = 2; count < 5; ++count) {
      world_.RunFor(10s);
      WriteRows(EncodeRow(Operation::kUpdate, 1, count));
      CheckpointAllReplicas();
    }
    return ScanRows(timestamp);
  };
  alter_retention(3'600'000);
  EXPECT_EQ(scan_after_overwrites().counts, (CountsById{{1, 1}}));
  RestartAllServers();
  EXPECT_EQ(scan_after_overwrites().counts, (CountsById{{1, 1}}));
  alter_retention(5000);
  EXPECT_EQ(scan_after_overwrites().error, TabletError::SNAPSHOT_EXPIRED);
}

TEST_F(AlterationTest, WritesAroundAnAlterationSurviveReplayInTheirOwnSchema) {
  StartCluster();
  const int leader = WaitForLeader();
  const schema::SchemaRef new_schema =
      *schema::SchemaAlteration{{"note"}, {}, {{"note", {schema::TypeKind::kString}, true, "new"}}}
           .ApplyTo(*schema_);
  const auto earlier_call = StartWrite(leader, MakeWrite(EncodeRow(Operation::kInsert, 1, 1, "a")));
  const auto alteration = StartAlteration(new_schema);
  const auto stale_call = StartWrite(leader, MakeWrite(EncodeRow(Operation::kInsert, 2, 2), 2));
  schema_ = new_schema;
  const auto later_call = StartWrite(leader, MakeWrite(EncodeRow(Operation::kIncrement, 1, 1), 3));
  EXPECT_FALSE(WaitForResult(earlier_call).has_error());
  EXPECT_FALSE(WaitForResult(alteration).has_error());
  EXPECT_EQ(WaitForResult(stale_call).error().code(), TabletError::SCHEMA_OUTDATED);
  EXPECT_FALSE(WaitForResult(later_call).has_error());
  RestartAllServers();
  EXPECT_EQ(GetRow(1), "2,new");
  CheckpointAllReplicas();
  RestartAllServers();
  EXPECT_EQ(GetRow(1), "2,new");
  ExpectEqualChecksums(1);
}

TEST_F(AlterationTest, RefusedOrRepeatedAlterationChangesNothing) {
  StartCluster();
  WriteRows(EncodeRow(Operation::kInsert, 1, 1));
  std::vector<schema::Column> columns = schema_->columns();
  columns[1].type.kind = schema::TypeKind::kInt64;
  const schema::SchemaRef incompatible =
      *schema::Schema::CreateVersion(2, schema_->next_column_id(), columns, {columns[0].id});
  EXPECT_EQ(WaitForResult(StartAlteration(incompatible)).error().code(),
            TabletError::INVALID_REQUEST);
  EXPECT_FALSE(WaitForResult(StartAlteration(schema_)).has_error());
  RestartAllServers();
  EXPECT_EQ(GetRow(1), "1,none");
  schema_ = *schema::SchemaAlteration{{}, {}, {{"added"}}}.ApplyTo(*schema_);
  EXPECT_EQ(GetRow(1), "SCHEMA_NOT_YET_APPLIED");
}

TEST_F(AlterationTest, SealIsDurableAndAboveEveryServedScan) {
  StartCluster();
  const Timestamp timestamp = GetTimestamp(WaitForLeader()) + Duration(5s).count();
  EXPECT_EQ(ScanRows(timestamp).error, TabletError::UNSPECIFIED);
  const auto seal = StartAlteration(nullptr);
  EXPECT_FALSE(WaitForResult(seal).has_error());
  EXPECT_GT(seal->response.server_timestamp(), timestamp);
  CheckpointAllReplicas();
  RestartAllServers();
  EXPECT_EQ(ScanRows(timestamp).error, TabletError::TABLET_DROPPED);
  EXPECT_EQ(GetRow(1), "TABLET_DROPPED");
  EXPECT_FALSE(WaitForResult(StartAlteration(nullptr)).has_error());
}

}  // namespace
}  // namespace nyala::tserver
