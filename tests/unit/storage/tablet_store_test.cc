#include "storage/tablet_store.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include "runtime/scheduler.h"
#include "schema/row.h"
#include "schema/schema_alteration.h"
#include "storage/scan/row_sink.h"
#include "storage/segment/key_filter.h"
#include "storage/segment/segment.h"
#include "storage/store_split.h"
#include "unit/storage/test_server.h"

namespace nyala::storage {
namespace {

using simulation::CrashKind;

constexpr schema::ColumnId kIdColumn = 1;
constexpr schema::ColumnId kPayloadColumn = 2;
constexpr size_t kPayloadBytes = 400;

schema::SchemaRef MakeSchema(const std::vector<std::string>& primary_key = {"id"}) {
  return schema::Schema::Create(
             {{"id", {schema::TypeKind::kInt64}}, {"payload", {schema::TypeKind::kBinary}}},
             primary_key)
      .value();
}

// The payload does not compress.
ModelRow MakeRow(int64_t id, uint64_t payload_seed = 0) {
  std::string id_bytes;
  AppendFixed(id_bytes, id);
  std::string payload;
  SeededRandom random(id * 1'000'003 + payload_seed);
  while (payload.size() < kPayloadBytes) AppendFixed(payload, random.GenerateUint64());
  return {{kIdColumn, id_bytes}, {kPayloadColumn, payload}};
}

// Returns the timestamp of the writes.
Timestamp WriteRows(TestServer& server, TestTablet& tablet, int64_t first_id, int64_t count,
                    bool is_delete = false) {
  const Timestamp timestamp = server.IssueTimestamp();
  for (int64_t id = first_id; id < first_id + count; ++id) {
    tablet.WriteRow(timestamp, MakeRow(id, timestamp), is_delete);
  }
  return timestamp;
}

absl::StatusOr<RowChecksum> ComputeChecksumAt(TestTablet& tablet, Timestamp timestamp) {
  const absl::StatusOr<TabletView> view = tablet.store->CreateScanView(timestamp);
  if (!view.ok()) return view.status();
  return view->ComputeRowChecksum(*view->schema());
}

uint64_t CountRows(TestTablet& tablet) {
  return ComputeChecksumAt(tablet, tablet.last_timestamp).value().row_count;
}

TEST(TabletStoreTest, SmallChildMergesAwayTheRowsOfItsSiblings) {
  TestServer server({.segment = {.block_row_count = 50}});
  TestTablet& parent = server.AddTablet(MakeSchema());
  const Timestamp first_timestamp = WriteRows(server, parent, 0, 2000);
  WriteRows(server, parent, 0, 2000);
  server.CheckpointAll();
  const auto add_child = [&](int64_t end_id) -> TestTablet& {
    TestTablet& child = server.AddTablet(MakeSchema());
    child.checkpoint = parent.checkpoint;
    child.checkpoint.snapshot =
        ClipSnapshot(parent.checkpoint.snapshot, {"", parent.EncodeKey(MakeRow(end_id))}).value();
    server.ReopenTablet(child);
    EXPECT_EQ(MeasureClips(*child.store->CaptureContents()), absl::OkStatus());
    return child;
  };
  const auto count_extent_bytes = [](const TestTablet& tablet) {
    uint64_t byte_count = 0;
    for (const auto& extent : tablet.checkpoint.snapshot.extents)
      byte_count += extent->location().size;
    return byte_count;
  };
  TestTablet& half = add_child(1000);
  TestTablet& tenth = add_child(200);
  EXPECT_TRUE(tenth.store->GetStatistics().has_excess_clipped_bytes);
  server.world().RunFor(1s);
  EXPECT_FALSE(tenth.store->GetStatistics().has_excess_clipped_bytes);
  EXPECT_EQ(count_extent_bytes(half), count_extent_bytes(parent));
  EXPECT_LT(count_extent_bytes(tenth), count_extent_bytes(parent) / 8);
  EXPECT_EQ(ComputeChecksumAt(tenth, first_timestamp).value().row_count, 200);
  EXPECT_EQ(CountRows(tenth), 200);
}

TEST(TabletStoreTest, SnapshotsOfOneLoopIterationShareAFileAndASync) {
  TestServer server({});
  const schema::SchemaRef schema = MakeSchema();
  for (int index = 0; index < 500; ++index) WriteRows(server, server.AddTablet(schema), 0, 3);
  const uint64_t previous_sync_count = server.node().disk().sync_count();
  server.CheckpointAll();
  EXPECT_EQ(server.ListFiles().size(), 1);
  EXPECT_LE(server.node().disk().sync_count() - previous_sync_count, 2);  // With the directory's.
  server.Restart(CrashKind::kPowerLoss);
  for (const auto& tablet : server.tablets()) EXPECT_EQ(CountRows(*tablet), 3);
}

TEST(TabletStoreTest, SnapshotWithNothingNewCompletesInsideTheCall) {
  TestServer server({});
  TestTablet& tablet = server.AddTablet(MakeSchema());
  WriteRows(server, tablet, 0, 3);
  server.CheckpointAll();
  tablet.RequestCheckpoint();
  EXPECT_FALSE(tablet.is_snapshot_running);
  EXPECT_EQ(tablet.checkpoint.snapshot.extents.size(), 1);
}

TEST(TabletStoreTest, SnapshotLeavesOutLaterWrites) {
  TestServer server({});
  TestTablet& tablet = server.AddTablet(MakeSchema());
  WriteRows(server, tablet, 0, 3);
  tablet.RequestCheckpoint();
  const Timestamp later_timestamp = WriteRows(server, tablet, 3, 4);
  ASSERT_TRUE(server.world().RunUntil([&] { return !tablet.is_snapshot_running; }));
  EXPECT_EQ(CountRows(tablet), 7);
  server.Restart(CrashKind::kPowerLoss);
  EXPECT_EQ(ComputeChecksumAt(tablet, later_timestamp)->row_count, 3);
}

TEST(TabletStoreTest, FlushOnAFullDiskIsRetriedAndNotAcknowledged) {
  TestServer server({});
  TestTablet& tablet = server.AddTablet(MakeSchema());
  WriteRows(server, tablet, 0, 10);
  server.node().disk().SetFull(true);
  tablet.RequestCheckpoint();
  server.world().RunFor(30s);
  EXPECT_TRUE(tablet.is_snapshot_running);
  EXPECT_GT(server.engine().GetMemtableBytes(), 10 * kPayloadBytes);
  EXPECT_EQ(CountRows(tablet), 10);
  server.node().disk().SetFull(false);
  ASSERT_TRUE(server.world().RunUntil([&] { return !tablet.is_snapshot_running; }));
  server.Restart(CrashKind::kPowerLoss);
  EXPECT_EQ(CountRows(tablet), 10);
}

TEST(TabletStoreTest, MemoryPressureFlushesTheLargestMemtableOnly) {
  TestServer server({.memtable_budget_bytes = 1 * kMiB});
  TestTablet& small = server.AddTablet(MakeSchema());
  TestTablet& large = server.AddTablet(MakeSchema());
  WriteRows(server, small, 0, 300);
  WriteRows(server, large, 0, 2000);
  EXPECT_TRUE(server.engine().IsOverMemoryBudget());
  server.world().RunFor(5s);
  EXPECT_FALSE(server.engine().IsOverMemoryBudget());
  EXPECT_EQ(large.store->GetStatistics().memtable_bytes, 0);
  EXPECT_EQ(small.store->GetStatistics().memtable_bytes, server.engine().GetMemtableBytes());
  EXPECT_EQ(small.store->GetStatistics().segment_count, 0);
}

TEST(TabletStoreTest, SmallerBudgetFlushesWithoutAWrite) {
  TestServer server({.memtable_budget_bytes = 10 * kMiB});
  WriteRows(server, server.AddTablet(MakeSchema()), 0, 3000);
  server.world().RunFor(5s);
  EXPECT_FALSE(server.engine().IsOverMemoryBudget());
  server.engine().SetBudgetPercent(10);
  EXPECT_TRUE(server.engine().IsOverMemoryReserve());
  server.world().RunFor(5s);
  EXPECT_EQ(server.engine().GetMemtableBytes(), 0);
}

// Short steps make a compaction much slower than a flush.
StorageOptions MakeSlowCompactionOptions(uint32_t job_count, uint32_t max_live_segment_count) {
  return {.segment = {.block_row_count = 2},
          .min_tier_bytes = 1 * kKiB,
          .compaction_step_bytes = 1 * kKiB,
          .max_concurrent_compactions = job_count,
          .max_live_segment_count = max_live_segment_count};
}

// Writes and flushes as fast as the store admits, and returns its highest segment count.
uint64_t MeasureMaxSegmentCount(const StorageOptions& options) {
  TestServer server(options);
  TestTablet& tablet = server.AddTablet(MakeSchema());
  TestTablet& other_tablet = server.AddTablet(MakeSchema());
  uint64_t max_segment_count = 0;
  for (int flush_index = 0; flush_index < 600; ++flush_index) {
    for (Duration delay; (delay = tablet.store->AdmitWrite(4 * kMiB)) > 0s;) {
      EXPECT_EQ(other_tablet.store->AdmitWrite(4 * kMiB), 0s);
      server.world().RunFor(delay);
    }
    WriteRows(server, tablet, flush_index * 20, 20);
    tablet.RequestCheckpoint();
    const Duration start_time = server.world().now();
    EXPECT_TRUE(server.world().RunUntil([&] { return server.engine().GetMemtableBytes() == 0; }));
    EXPECT_LT(server.world().now() - start_time, 100ms) << "flush " << flush_index;
    const uint64_t segment_count = tablet.store->GetStatistics().segment_count;
    max_segment_count = std::max(max_segment_count, segment_count);
    if (segment_count > options.max_live_segment_count) {
      Scheduler& scheduler = server.world().nodes().front()->runtime().scheduler;
      EXPECT_TRUE(server.GetMetric("storage_running_compactions") == 0 ||
                  scheduler.GetWorkerLimit(SchedulingGroup::kCompaction) >=
                      options.max_concurrent_compactions);
    }
  }
  EXPECT_EQ(CountRows(tablet), 600 * 20);
  return max_segment_count;
}

TEST(TabletStoreTest, OnlyWritesOfATabletWhoseCompactionFallsBehindArePaced) {
  EXPECT_LT(2 * MeasureMaxSegmentCount(MakeSlowCompactionOptions(1, 16)),
            MeasureMaxSegmentCount(MakeSlowCompactionOptions(1, 1'000'000)));
}

TEST(TabletStoreTest, CompactionGetsSeveralWorkersWhileWritesArePaced) {
  // MeasureMaxSegmentCount() checks the worker limit whenever the count exceeds its limit.
  EXPECT_GT(MeasureMaxSegmentCount(MakeSlowCompactionOptions(4, 8)), 8);
}

TEST(TabletStoreTest, NewSegmentsAreMergedDuringALongMerge) {
  EXPECT_LT(MeasureMaxSegmentCount(MakeSlowCompactionOptions(4, 1'000'000)),
            MeasureMaxSegmentCount(MakeSlowCompactionOptions(1, 1'000'000)));
}

TEST(TabletStoreTest, StoreThatIsNotPacedReachesTheSegmentLimitOnlyWhileItIsCompacted) {
  TestServer server(MakeSlowCompactionOptions(1, 4));
  TestTablet& tablet = server.AddTablet(MakeSchema());
  for (int index = 0; index < 600 && !server.engine().IsOverSegmentLimit(); ++index) {
    WriteRows(server, tablet, index * 20, 20);
    server.CheckpointAll();
  }
  ASSERT_TRUE(server.engine().IsOverSegmentLimit());
  EXPECT_GT(tablet.store->GetStatistics().segment_count, 3 * 4);
  server.world().RunFor(60s);
  EXPECT_FALSE(server.engine().IsOverSegmentLimit());
}

TEST(TabletStoreTest, WaitingScanReleasesFlushedMemtablesAndKeepsItsRows) {
  TestServer server({});
  TestTablet& tablet = server.AddTablet(MakeSchema(), /*history_retention=*/0s);
  const TabletView view = tablet.store->CreateScanView(WriteRows(server, tablet, 0, 100)).value();
  const RowChecksum expected = view.ComputeRowChecksum(*view.schema()).value();
  for (int round = 0; round < 20; ++round) {
    WriteRows(server, tablet, round * 10, 30, /*is_delete=*/round % 2 == 0);
    server.CheckpointAll();
    server.world().RunFor(1s);
    ASSERT_EQ(server.engine().GetMemtableBytes(), 0);
    ASSERT_EQ(view.ComputeRowChecksum(*view.schema()).value(), expected);
  }
}

TEST(TabletStoreTest, ScanKeepsItsMemtableOnceItsHistoryIsNoLongerPinned) {
  TestServer server({.scan_pin_duration = 1s});
  TestTablet& tablet = server.AddTablet(MakeSchema(), /*history_retention=*/0s);
  const TabletView view = tablet.store->CreateScanView(WriteRows(server, tablet, 0, 100)).value();
  server.world().RunFor(60s);
  WriteRows(server, tablet, 0, 100, /*is_delete=*/true);
  server.CheckpointAll();
  EXPECT_EQ(view.ComputeRowChecksum(*view.schema()).value().row_count, 100);
}

TEST(TabletStoreTest, RowsThatASplitHasClippedAreGarbage) {
  TestServer server({.segment = {.block_row_count = 16}});
  TestTablet& tablet = server.AddTablet(MakeSchema());
  WriteRows(server, tablet, 0, 1000);
  server.CheckpointAll();
  const uint64_t parent_bytes = server.GetDiskBytes();
  tablet.keys = {.upper = tablet.EncodeKey(MakeRow(250))};
  tablet.checkpoint.snapshot = ClipSnapshot(tablet.checkpoint.snapshot, tablet.keys).value();
  server.ReopenTablet(tablet);
  ASSERT_EQ(MeasureClips(*tablet.store->CaptureContents()), absl::OkStatus());
  server.world().RunFor(60s);
  EXPECT_LT(server.GetDiskBytes(), parent_bytes / 3);
  EXPECT_EQ(CountRows(tablet), 250);
}

TEST(TabletStoreTest, HistoryExpiresAndScansBelowTheFloorAreRefused) {
  TestServer server({});
  TestTablet& tablet = server.AddTablet(MakeSchema(), 1min);
  const Timestamp first_timestamp = WriteRows(server, tablet, 0, 1000);
  const Timestamp second_timestamp = WriteRows(server, tablet, 0, 1000);
  server.CheckpointAll();
  EXPECT_GT(server.GetDiskBytes(), 2000 * kPayloadBytes);
  server.world().RunFor(2min);
  EXPECT_LT(tablet.store->GetStatistics().stored_bytes, 1100 * kPayloadBytes);
  server.Restart(CrashKind::kPowerLoss);
  EXPECT_TRUE(absl::IsOutOfRange(ComputeChecksumAt(tablet, first_timestamp).status()));
  EXPECT_EQ(ComputeChecksumAt(tablet, second_timestamp)->row_count, 1000);
}

TEST(TabletStoreTest, ScanPinsTheHistoryOfEveryTabletOfItsTable) {
  TestServer server({});
  TestTablet& scanned = server.AddTablet(MakeSchema(), 1s);
  TestTablet& other = server.AddTablet(MakeSchema(), 1s);
  other.options.table_id = scanned.options.table_id;
  server.ReopenTablet(other);
  const Timestamp timestamp = WriteRows(server, other, 0, 100);
  for (int round = 0; round < 10; ++round) {
    ASSERT_TRUE(ComputeChecksumAt(scanned, timestamp).ok());
    WriteRows(server, other, 0, 100, true);
    server.world().RunFor(50s);
    server.CheckpointAll();
  }
  EXPECT_EQ(ComputeChecksumAt(other, timestamp)->row_count, 100);
  server.world().RunFor(5min);
  EXPECT_TRUE(absl::IsOutOfRange(ComputeChecksumAt(other, timestamp).status()));
}

TEST(TabletStoreTest, DeletedRowsGiveTheirSpaceBack) {
  TestServer server({});
  TestTablet& tablet = server.AddTablet(MakeSchema(), 1s);
  WriteRows(server, tablet, 0, 2000);
  server.CheckpointAll();
  WriteRows(server, tablet, 0, 2000, true);
  server.CheckpointAll();
  server.world().RunFor(1min);
  EXPECT_EQ(server.GetDiskBytes(), 0);
  EXPECT_EQ(CountRows(tablet), 0);
}

TEST(TabletStoreTest, UnflushedDeletesFreeTheirRows) {
  for (const int64_t deleted_count : {2000, 400}) {
    TestServer server({});
    TestTablet& tablet = server.AddTablet(MakeSchema(), 1s);
    WriteRows(server, tablet, 0, 2000);
    server.CheckpointAll();
    WriteRows(server, tablet, 0, deleted_count, true);
    server.world().RunFor(90s);
    EXPECT_LE(server.GetDiskBytes(), (2000 - deleted_count) * kPayloadBytes * 21 / 20);
    EXPECT_EQ(CountRows(tablet), 2000 - deleted_count);
  }
}

TEST(TabletStoreTest, DeletesOfFewLargeRowsFreeThemWhileWritesContinue) {
  TestServer server({});
  TestTablet& tablet = server.AddTablet(MakeSchema(), 1s);
  for (int64_t id = 0; id < 2000; ++id) {
    ModelRow row = MakeRow(id);
    for (uint64_t seed = 1; id % 200 == 100 && seed < 1000; ++seed) {
      *row[kPayloadColumn] += *MakeRow(id, seed)[kPayloadColumn];
    }
    tablet.WriteRow(server.IssueTimestamp(), row);
  }
  server.CheckpointAll();
  for (int64_t id = 100; id < 2000; id += 200) WriteRows(server, tablet, id, 1, true);
  for (int count = 0; count < 40; ++count) {
    WriteRows(server, tablet, 0, 1);
    server.world().RunFor(10s);
  }
  EXPECT_LT(server.GetDiskBytes(), 2200 * kPayloadBytes);
}

// The partition hash of a key of one column is HashKey(), and its high bits select the bucket.
TEST(TabletStoreTest, FirstHashBucketFreesDeletedRows) {
  TestServer server({});
  TestTablet& tablet = server.AddTablet(MakeSchema(), 1s);
  for (const bool is_delete : {false, true}) {
    for (int64_t id = 0; id < 16'000; ++id) {
      if (HashKey(tablet.EncodeKey(MakeRow(id))) >> 61 != 0) continue;
      WriteRows(server, tablet, id, 1, is_delete);
    }
    server.CheckpointAll();
  }
  server.world().RunFor(1min);
  EXPECT_EQ(server.GetDiskBytes(), 0);
}

TEST(TabletStoreTest, VersionedDeletesFreeTheValuesOfTheirRows) {
  TestServer server({});
  const schema::SchemaRef schema =
      schema::Schema::Create({{"id", {schema::TypeKind::kInt64}},
                              {"payload", {schema::TypeKind::kBinary}},
                              {"revision", {schema::TypeKind::kInt64}, false}},
                             {"id"}, "revision")
          .value();
  TestTablet& tablet = server.AddTablet(schema, 1s);
  for (const bool is_delete : {false, true}) {
    for (int64_t id = 0; id < (is_delete ? 1200 : 2000); ++id) {
      ModelRow row = MakeRow(id);
      row[kPayloadColumn + 1] = row[kIdColumn];
      if (is_delete) row[kPayloadColumn] = std::nullopt;
      std::string value = EncodeRowValue(row, *schema);
      if (is_delete) schema::MarkValueDeleted(*schema, value.data());
      tablet.store->StageRow(server.IssueTimestamp(), tablet.EncodeKey(row), value);
    }
    tablet.store->AccountStagedRows();
    server.CheckpointAll();
  }
  server.world().RunFor(1min);
  EXPECT_LT(server.GetDiskBytes(), 900 * kPayloadBytes);
}

TEST(TabletStoreTest, TombstonesOfRowsThatNoSegmentHoldsAreDropped) {
  TestServer server({});
  TestTablet& tablet = server.AddTablet(MakeSchema(), 1ms);
  WriteRows(server, tablet, 0, 100);
  server.CheckpointAll();
  WriteRows(server, tablet, 100, 20'000, true);
  server.CheckpointAll();
  server.world().RunFor(1min);
  EXPECT_LT(server.GetDiskBytes(), 110 * kPayloadBytes);
}

TEST(TabletStoreTest, FullDiskMergesATabletIfTheOutputFits) {
  constexpr uint64_t kLiveBytes = 2000 * kPayloadBytes;
  TestServer server({});
  server.extent_store().SetSpaceBudget({kLiveBytes / 2, 0, true});
  TestTablet& tablet = server.AddTablet(MakeSchema(), 1s);
  for (const int64_t row_count : {2000, 400}) {
    WriteRows(server, tablet, 0, row_count);
    server.CheckpointAll();
  }
  server.world().RunFor(1min);
  EXPECT_EQ(server.GetMetric("storage_merges_total"), 0);
  server.extent_store().SetSpaceBudget({kLiveBytes * 5 / 4, 0, true});
  server.world().RunFor(10s);
  EXPECT_LT(server.GetDiskBytes(), kLiveBytes * 21 / 20);
  EXPECT_EQ(CountRows(tablet), 2000);
}

TEST(TabletStoreTest, LowDiskMergesASmallTabletIfNoSparseFileCanBeRelocated) {
  TestServer server({});
  TestTablet& kept = server.AddTablet(MakeSchema(), 1s);
  TestTablet& dropped = server.AddTablet(MakeSchema(), 1s);
  TestTablet& small = server.AddTablet(MakeSchema(), 1s);
  WriteRows(server, kept, 0, 2000);
  WriteRows(server, dropped, 0, 1500);
  server.CheckpointAll();
  server.extent_store().SetSpaceBudget({1000 * kPayloadBytes, 0, true});
  for (int round = 0; round < 2; ++round) {
    WriteRows(server, small, 0, 400);
    server.CheckpointAll();
  }
  dropped.store.reset();
  dropped.checkpoint = {};
  server.extent_store().SetSpaceBudget({1000 * kPayloadBytes, 0, true});
  const ExtentUsage usage = server.extent_store().GetUsage();
  ASSERT_GT(usage.file_bytes - usage.referenced_bytes, 1000 * kPayloadBytes);
  ASSERT_EQ(server.GetMetric("storage_merges_total"), 0);

  server.world().RunFor(1min);
  EXPECT_EQ(server.GetMetric("storage_relocated_segments_total"), 0);
  EXPECT_GT(server.GetMetric("storage_merges_total"), 0);
  EXPECT_EQ(CountRows(small), 400);
}

TEST(TabletStoreTest, MergeThatTookTheSpaceOfAFlushIsReverted) {
  TestServer server({});
  TestTablet& tablet = server.AddTablet(MakeSchema(), 1ms);
  WriteRows(server, tablet, 0, 1000);
  server.CheckpointAll();
  WriteRows(server, tablet, 0, 700, true);
  server.CheckpointAll();
  WriteRows(server, tablet, 1000, 100);
  ASSERT_TRUE(
      server.world().RunUntil([&] { return server.GetMetric("storage_merges_total") == 1; }));
  server.node().disk().SetCapacity(server.node().disk().GetUsedBytes() + 50 * kPayloadBytes);
  server.world().RunFor(1min);
  EXPECT_GT(server.GetMetric("storage_flush_failures_total"), 0);
  EXPECT_EQ(server.engine().GetMemtableBytes(), 0);
  server.node().disk().SetCapacity(simulation::SimulatedDisk::kDefaultCapacityBytes);
  server.world().RunFor(1min);
  EXPECT_LT(server.GetDiskBytes(), 450 * kPayloadBytes);
  server.Restart(CrashKind::kPowerLoss);
  EXPECT_EQ(CountRows(tablet), 400);
}

TEST(TabletStoreTest, FailedMergeKeepsTheSpaceOfItsOutputReserved) {
  TestServer server({});
  TestTablet& tablet = server.AddTablet(MakeSchema(), 1ms);
  WriteRows(server, tablet, 0, 1000);
  server.CheckpointAll();
  WriteRows(server, tablet, 0, 700, true);
  server.CheckpointAll();
  server.node().disk().SetFull(true);
  ASSERT_TRUE(server.world().RunUntil(
      [&] { return server.GetMetric("storage_compaction_failures_total") == 1; }));
  EXPECT_GT(server.extent_store().GetUsage().pending_writes.merge_bytes, 300 * kPayloadBytes);
  server.node().disk().SetFull(false);
  server.world().RunFor(1min);
  EXPECT_EQ(server.extent_store().GetUsage().pending_writes.merge_bytes, 0);
}

TEST(TabletStoreTest, MergeStoresALargeDefaultOncePerBlock) {
  constexpr int64_t kRowCount = 3000;
  TestServer server(
      {.compaction_fan_in = 2, .min_tier_bytes = 8 * kMiB, .max_scan_page_excess_bytes = 4 * kMiB});
  TestTablet& tablet = server.AddTablet(MakeSchema());
  WriteRows(server, tablet, 0, kRowCount);
  server.CheckpointAll();
  std::string default_cell;
  for (int64_t id = 0; id < 50; ++id) default_cell += *MakeRow(id)[kPayloadColumn];
  const schema::SchemaAlteration alteration{
      .add_columns = {{"note", {schema::TypeKind::kBinary}, true, default_cell}}};
  tablet.store->SetSchema(alteration.ApplyTo(*tablet.store->GetSchema()).value());
  int64_t id = 5;
  for (const auto& cell : {std::optional<std::string>(), {""}, {"text"}, {default_cell}}) {
    ModelRow row = MakeRow(id++);
    row[kPayloadColumn + 1] = cell;
    tablet.WriteRow(server.IssueTimestamp(), row);
    const RowChecksum expected = ComputeChecksumAt(tablet, tablet.last_timestamp).value();
    server.CheckpointAll();
    server.world().RunFor(30s);
    ASSERT_GE(server.GetMetric("storage_merges_total"), id - 5);
    ASSERT_LT(tablet.store->GetStatistics().stored_bytes, kRowCount * kPayloadBytes * 5 / 4);
    EXPECT_EQ(ComputeChecksumAt(tablet, tablet.last_timestamp).value(), expected);
    EXPECT_EQ(tablet.LookUpRow(tablet.EncodeKey(row)).value(),
              EncodeRowValue(row, *tablet.store->GetSchema()));
  }
  const TabletView view = tablet.store->CreateScanView(tablet.last_timestamp).value();
  const schema::ScanSpec spec = ProjectAllColumns(*view.schema());
  const ResultPage page = ReadPage(view, {{*view.schema(), spec}, "", 1 * kMiB}).value();
  EXPECT_LE(page.rows.size() * default_cell.size(), 5 * kMiB);
}

TEST(TabletStoreTest, MergeSharesNoDefaultBeforeTheUpgradeIsFinalized) {
  constexpr int64_t kRowCount = 300;
  StorageOptions options{.compaction_fan_in = 2, .min_tier_bytes = 8 * kMiB};
  options.get_feature_level = [] { return FeatureLevel{kFencingFeatureLevel - 1}; };
  TestServer server(options);
  TestTablet& tablet = server.AddTablet(MakeSchema());
  WriteRows(server, tablet, 0, kRowCount);
  server.CheckpointAll();
  std::string default_cell;
  for (int64_t id = 0; default_cell.size() < 40 * kKiB; ++id)
    default_cell += *MakeRow(id)[kPayloadColumn];
  const schema::SchemaAlteration alteration{
      .add_columns = {{"note", {schema::TypeKind::kBinary}, true, default_cell}}};
  tablet.store->SetSchema(alteration.ApplyTo(*tablet.store->GetSchema()).value());
  tablet.WriteRow(server.IssueTimestamp(), MakeRow(0));
  server.CheckpointAll();
  server.world().RunFor(30s);
  ASSERT_GE(server.GetMetric("storage_merges_total"), 1);
  // Each block ends after about 1 MiB of copies, and stores the default again.
  EXPECT_GT(tablet.store->GetStatistics().stored_bytes,
            kRowCount * kPayloadBytes + 5 * default_cell.size());
}

TEST(TabletStoreTest, IndexOfLongKeysIsSmallAndFindsEveryRow) {
  constexpr int64_t kRowCount = 300;
  TestServer server({.segment = {.block_bytes = 1 * kKiB}});
  TestTablet& tablet =
      server.AddTablet(schema::Schema::Create({{"id", {schema::TypeKind::kInt64}},
                                               {"payload", {schema::TypeKind::kBinary}}},
                                              {"payload", "id"})
                           .value());
  // The segments overlap, and each replaces rows of the one before.
  for (const int64_t step : {1, 2, 3}) {
    const Timestamp timestamp = server.IssueTimestamp();
    for (int64_t id = 0; id < kRowCount; id += step) {
      tablet.WriteRow(timestamp, MakeRow(id), /*is_delete=*/step == 2);
    }
    const RowChecksum expected = ComputeChecksumAt(tablet, timestamp).value();
    server.CheckpointAll();
    EXPECT_EQ(ComputeChecksumAt(tablet, timestamp).value(), expected);
  }
  server.Restart(CrashKind::kKill);
  std::atomic<uint64_t> next_cache_id = 0;
  const DurableState state = DecodeSnapshot(tablet.checkpoint.snapshot, next_cache_id).value();
  ASSERT_FALSE(state.segments.live.empty());
  for (const SegmentRef& segment : state.segments.live) {
    EXPECT_LT(segment->summary.index_size, segment->summary.row_count * kPayloadBytes / 8);
  }
  for (int64_t id = 0; id < 2 * kRowCount; ++id) {
    EXPECT_EQ(tablet.LookUpRow(tablet.EncodeKey(MakeRow(id))).value().has_value(),
              id < kRowCount && (id % 2 != 0 || id % 3 == 0));
  }
  const TabletView view = tablet.store->CreateScanView(tablet.last_timestamp).value();
  const schema::ScanSpec spec = ProjectAllColumns(*view.schema());
  size_t row_count = 0;
  for (std::optional<std::string> start_key = ""; start_key;) {
    ResultPage page = ReadPage(view, {{*view.schema(), spec}, *start_key, 1}).value();
    start_key = std::move(page.resume_key);
    row_count += page.rows.size();
  }
  EXPECT_EQ(row_count, kRowCount * 2 / 3);
}

TEST(TabletStoreTest, IndexOfKeysWithLongPrefixesIsSmallFromFeatureLevel3) {
  constexpr int64_t kRowCount = 200;
  constexpr size_t kPrefixBytes = 8 * kKiB;
  // Ten rows share a prefix, so that some blocks have a short separator and most have none.
  const auto make_row = [](int64_t id) {
    ModelRow row = MakeRow(id);
    row[kPayloadColumn] = std::string(kPrefixBytes, static_cast<char>('a' + id % 20));
    return row;
  };
  for (const bool is_finalized : {false, true}) {
    StorageOptions options{.segment = {.block_bytes = 4 * kPrefixBytes}};
    if (!is_finalized)
      options.get_feature_level = [] { return FeatureLevel{kFencingFeatureLevel - 1}; };
    TestServer server(options);
    TestTablet& tablet = server.AddTablet(MakeSchema({"payload", "id"}));
    for (const int64_t step : {1, 3}) {
      const Timestamp timestamp = server.IssueTimestamp();
      for (int64_t id = 0; id < kRowCount; id += step) {
        tablet.WriteRow(timestamp, make_row(id), /*is_delete=*/step == 3);
      }
      server.CheckpointAll();
    }
    server.Restart(CrashKind::kKill);
    std::atomic<uint64_t> next_cache_id = 0;
    const DurableState state = DecodeSnapshot(tablet.checkpoint.snapshot, next_cache_id).value();
    const SegmentSummary& summary = state.segments.live.at(0)->summary;
    EXPECT_EQ(summary.index_size < summary.row_count * kPrefixBytes / 8, is_finalized);
    for (int64_t id = 0; id < 2 * kRowCount; ++id) {
      EXPECT_EQ(tablet.LookUpRow(tablet.EncodeKey(make_row(id))).value().has_value(),
                id < kRowCount && id % 3 != 0);
    }
    EXPECT_EQ(CountRows(tablet), kRowCount * 2 / 3);
    const StoreSnapshot joined =
        tablet.store->PrepareReconstruction({tablet.checkpoint.snapshot})().value();
    const SegmentSummary joined_summary =
        DecodeSnapshot(joined, next_cache_id).value().segments.live.at(0)->summary;
    EXPECT_EQ(joined_summary.index_size < joined_summary.row_count * kPrefixBytes / 8,
              is_finalized);
  }
}

TEST(TabletStoreTest, ChangeScanEndsAlthoughTheVersionsOfAKeyExceedAPage) {
  TestServer server({.max_scan_page_excess_bytes = 4 * kKiB});
  TestTablet& tablet = server.AddTablet(MakeSchema());
  schema::ScanSpec spec = ProjectAllColumns(*tablet.store->GetSchema());
  spec.change_start = server.IssueTimestamp();
  for (int count = 0; count < 5000; ++count) WriteRows(server, tablet, 7, 1);
  WriteRows(server, tablet, 8, 1);
  for (const bool is_flushed : {false, true}) {
    if (is_flushed) server.CheckpointAll();
    const TabletView view = tablet.store->CreateScanView(tablet.last_timestamp).value();
    size_t row_count = 0;
    for (std::optional<std::string> start_key = ""; start_key;) {
      ResultPage page = ReadPage(view, {{*view.schema(), spec}, *start_key, 1 * kKiB}).value();
      ASSERT_NE(page.resume_key, start_key);
      start_key = std::move(page.resume_key);
      row_count += page.rows.size();
    }
    EXPECT_EQ(row_count, 2);
  }
}

// Counts rows, each of which takes a millisecond.
class SlowSink final : public RowSink {
 public:
  bool NeedsKeys() const override { return false; }
  void AppendCells(size_t /*column*/, const ColumnVector& /*source*/,
                   RowSelection /*selection*/) override {}
  void AddRows(size_t count) override {
    row_count += count;
    elapsed_time += count * 1ms;
  }
  size_t GetByteCount() const override { return 0; }
  void Clear() override { row_count = 0; }
  bool RetainsCells() const override { return false; }
  MonotonicTime GetTime() const override { return MonotonicTime(elapsed_time); }

  size_t row_count = 0;
  Duration elapsed_time{};
};

TEST(TabletStoreTest, PageOfASlowSinkEndsInTime) {
  TestServer server({.segment = {.block_row_count = 100}});
  TestTablet& tablet = server.AddTablet(MakeSchema());
  WriteRows(server, tablet, 0, 6000);
  for (const bool is_flushed : {false, true}) {
    if (is_flushed) server.CheckpointAll();
    const TabletView view = tablet.store->CreateScanView(tablet.last_timestamp).value();
    const schema::ScanSpec spec = ProjectAllColumns(*view.schema());
    size_t row_count = 0;
    for (std::optional<std::string> start_key = ""; start_key;) {
      SlowSink sink;
      start_key = view.ScanIntoSink({{*view.schema(), spec}, *start_key, 1 * kMiB}, sink).value();
      ASSERT_LT(sink.elapsed_time, 2s);
      row_count += sink.row_count;
    }
    EXPECT_EQ(row_count, 6000);
  }
}

TEST(TabletStoreTest, DroppedColumnGivesItsSpaceBack) {
  TestServer server({});
  TestTablet& tablet = server.AddTablet(MakeSchema());
  WriteRows(server, tablet, 0, 2000);
  server.CheckpointAll();
  const schema::Schema& schema = *tablet.store->GetSchema();
  tablet.store->SetSchema(
      schema::Schema::CreateVersion(2, schema.next_column_id(), {schema.column(0)}, {kIdColumn})
          .value());
  server.world().RunFor(1min);
  EXPECT_LT(server.GetDiskBytes(), 2000 * 8);
  EXPECT_EQ(CountRows(tablet), 2000);
}

TEST(TabletStoreTest, SnapshotKeepsAColumnThatIsDroppedAndCompactedDuringItsFlush) {
  TestServer server({.flush_retry_interval = 10min, .compaction_fan_in = 2});
  TestTablet& tablet = server.AddTablet(MakeSchema());
  for (int first_id = 0; first_id < 20; first_id += 10) {
    WriteRows(server, tablet, first_id, 10);
    server.CheckpointAll();
  }
  server.node().disk().SetFull(true);  // Delays the merge briefly, and the next flush for long.
  const Timestamp timestamp = WriteRows(server, tablet, 20, 10);
  const RowChecksum expected = ComputeChecksumAt(tablet, timestamp).value();
  tablet.RequestCheckpoint();
  const schema::SchemaAlteration alteration{.drop_columns = {"payload"}};
  tablet.store->SetSchema(alteration.ApplyTo(*tablet.store->GetSchema()).value());
  server.world().RunFor(5s);
  ASSERT_EQ(server.GetMetric("storage_merges_total"), 0);
  server.node().disk().SetFull(false);
  server.world().RunFor(1min);
  ASSERT_EQ(server.GetMetric("storage_merges_total"), 1);
  ASSERT_TRUE(server.world().RunUntil([&] { return !tablet.is_snapshot_running; }, 20min));
  server.Restart(CrashKind::kPowerLoss);
  EXPECT_EQ(ComputeChecksumAt(tablet, timestamp).value(), expected);
}

TEST(TabletStoreTest, LargeDefaultsDoNotMakeAScanPageUnbounded) {
  TestServer server({.max_scan_page_excess_bytes = 1 * kMiB});
  TestTablet& tablet = server.AddTablet(MakeSchema());
  WriteRows(server, tablet, 0, 300);
  server.CheckpointAll();
  const schema::SchemaAlteration alteration{
      .add_columns = {{"note", {schema::TypeKind::kString}, false, std::string(64 * kKiB, 'x')}}};
  tablet.store->SetSchema(alteration.ApplyTo(*tablet.store->GetSchema()).value());
  const TabletView view = tablet.store->CreateScanView(tablet.last_timestamp).value();
  const schema::ScanSpec spec = ProjectAllColumns(*view.schema());
  size_t row_count = 0;
  for (ResultPage page{.resume_key = ""}; page.resume_key; row_count += page.rows.size()) {
    page = ReadPage(view, {{*view.schema(), spec}, *page.resume_key, 1 * kMiB}).value();
    ASSERT_LE(page.rows.size(), 32);
  }
  EXPECT_EQ(row_count, 300);
}

TEST(TabletStoreTest, SparseFileIsRewritten) {
  TestServer server({});
  for (int index = 0; index < 10; ++index)
    WriteRows(server, server.AddTablet(MakeSchema()), 0, 100);
  server.CheckpointAll();
  TestTablet& survivor = *server.tablets()[0];
  const RowChecksum expected = ComputeChecksumAt(survivor, survivor.last_timestamp).value();
  for (const auto& tablet : std::span(server.tablets()).subspan(1)) {
    tablet->checkpoint.snapshot = {};
    server.ReopenTablet(*tablet);
  }
  server.world().RunFor(1min);
  EXPECT_EQ(server.GetDiskBytes(), survivor.store->GetStatistics().stored_bytes);
  server.Restart(CrashKind::kPowerLoss);
  EXPECT_EQ(ComputeChecksumAt(survivor, survivor.last_timestamp).value(), expected);
}

TEST(TabletStoreTest, InsertsHaveLogarithmicWriteAmplificationAndSegmentCount) {
  TestServer server({.min_tier_bytes = 1 * kKiB});
  TestTablet& tablet = server.AddTablet(MakeSchema());
  for (int flush = 0; flush < 1000; ++flush) {
    WriteRows(server, tablet, flush * 20, 20);
    server.CheckpointAll();
    server.world().RunFor(1s);
    ASSERT_LE(tablet.store->GetStatistics().segment_count, 32);
  }
  EXPECT_LE(server.GetMetric("storage_compaction_bytes_total"),
            4 * server.GetMetric("storage_flush_bytes_total"));
  EXPECT_EQ(CountRows(tablet), 20'000);
}

TEST(TabletStoreTest, OverwritesHaveBoundedSpaceAmplification) {
  TestServer server({});
  TestTablet& tablet = server.AddTablet(MakeSchema(), 1ms);
  for (int flush = 0; flush < 100; ++flush) {
    WriteRows(server, tablet, flush % 10 * 200, 200);
    server.CheckpointAll();
    server.world().RunFor(30s);
    ASSERT_LE(server.GetDiskBytes(), 3 * 2000 * kPayloadBytes);
  }
}

// Damaging the history shows that it is not read.
TEST(TabletStoreTest, RecentReadsOfAnOverwrittenKeyReadNoHistory) {
  TestServer server({});
  TestTablet& tablet = server.AddTablet(MakeSchema());
  const Timestamp first_timestamp = WriteRows(server, tablet, 7, 1);
  for (int count = 0; count < 20'000; ++count) WriteRows(server, tablet, 7, 1);
  server.CheckpointAll();
  ASSERT_EQ(tablet.checkpoint.snapshot.extents.size(), 2);
  EXPECT_LT(tablet.checkpoint.snapshot.extents[0]->location().size, 2 * kPayloadBytes);
  EXPECT_EQ(ComputeChecksumAt(tablet, first_timestamp)->row_count, 1);

  const auto [path, size] = *server.ListFiles().begin();
  server.node().disk().FlipBit(path, size * 8 - 1);
  server.Restart(CrashKind::kKill);
  EXPECT_EQ(CountRows(tablet), 1);
  EXPECT_TRUE(tablet.LookUpRow(tablet.EncodeKey(MakeRow(7))).value().has_value());
  EXPECT_TRUE(absl::IsDataLoss(ComputeChecksumAt(tablet, first_timestamp).status()));
  EXPECT_TRUE(absl::IsDataLoss(ComputeChecksumAt(tablet, first_timestamp).status()));
  server.world().RunFor(1s);
  EXPECT_EQ(tablet.corruption_count, 1);
}

TEST(TabletStoreTest, EveryFlippedByteOfASegmentIsDetectedByALookupOrAMerge) {
  for (uint64_t offset = 0;; ++offset) {
    TestServer server({.compaction_fan_in = 2});
    TestTablet& tablet = server.AddTablet(MakeSchema());
    WriteRows(server, tablet, 0, 1);
    server.CheckpointAll();
    const auto [path, size] = *server.ListFiles().begin();
    if (offset == size) break;
    server.node().disk().FlipBit(path, offset * 8);
    tablet.LookUpRow(tablet.EncodeKey(MakeRow(0))).status().IgnoreError();
    WriteRows(server, tablet, 1, 1);
    server.CheckpointAll();
    server.world().RunFor(30s);
    ASSERT_EQ(tablet.corruption_count, 1) << "offset " << offset;
  }
}

TEST(TabletStoreTest, RepeatedScansFlushAndMergeAnIdleTablet) {
  TestServer server({});
  TestTablet& tablet = server.AddTablet(MakeSchema());
  for (int first_id = 0; first_id < 400; first_id += 100) {
    server.CheckpointAll();
    WriteRows(server, tablet, first_id, 100);
  }
  const auto scan_repeatedly = [&](int scan_count) {
    for (int index = 0; index < scan_count; ++index) {
      EXPECT_EQ(CountRows(tablet), 400);
      server.world().RunFor(1s);
    }
    return tablet.store->GetStatistics();
  };
  EXPECT_EQ(scan_repeatedly(10).segment_count, 3);
  const TabletStoreStatistics statistics = scan_repeatedly(200);
  EXPECT_EQ(statistics.segment_count, 1);
  EXPECT_EQ(statistics.memtable_bytes, 0);
}

TEST(TabletStoreTest, MalformedSnapshotGivesDataLoss) {
  TestServer server({});
  TestTablet& tablet = server.AddTablet(MakeSchema());
  WriteRows(server, tablet, 0, 1);
  server.CheckpointAll();
  StoreSnapshot snapshot = tablet.checkpoint.snapshot;
  while (!snapshot.state.empty()) {
    snapshot.state.pop_back();
    EXPECT_TRUE(absl::IsDataLoss(
        server.engine().OpenTabletStore(MakeSchema(), {}, tablet, snapshot).status()));
  }
}

TEST(TabletStoreTest, IdleAndTricklingStoresAreSmall) {
  constexpr size_t kStoreCount = 2000;
  TestServer server({});
  TestTablet& listener = server.AddTablet(MakeSchema());
  const schema::SchemaRef schema = listener.store->GetSchema();
  const std::string key = listener.EncodeKey(MakeRow(0));
  const std::string value = EncodeRowValue(MakeRow(0), *schema);
  std::vector<std::unique_ptr<TabletStore>> stores(kStoreCount);
  const size_t initial_bytes = mallinfo2().uordblks;
  for (auto& store : stores)
    store = server.engine().OpenTabletStore(schema, {}, listener, {}).value();
  const size_t idle_bytes = mallinfo2().uordblks;
  for (auto& store : stores) {
    for (Timestamp timestamp = 1; timestamp <= 3; ++timestamp) {
      store->StageRow(timestamp, key, value);
    }
    store->AccountStagedRows();
  }
  EXPECT_LE((idle_bytes - initial_bytes) / kStoreCount, 400);
  EXPECT_LE((mallinfo2().uordblks - idle_bytes) / kStoreCount, 3 * value.size() + 600);
}

}  // namespace
}  // namespace nyala::storage
