// Runs random operations on tablet stores and on a model, and compares every answer.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <deque>
#include <set>

#include "storage/store_split.h"
#include "storage/tablet_contents.h"
#include "unit/storage/test_server.h"
#include "unit/storage/version_check.h"

namespace nyala::storage {
namespace {

StorageOptions GenerateOptions(SeededRandom& random, const SegmentOptions& segment_options) {
  StorageOptions options{.segment = segment_options};
  options.memtable_budget_bytes = random.GenerateLogUniform(4 * kKiB, 1 * kMiB);
  options.max_memtable_version_count = random.GenerateLogUniform(8, 2048);
  options.cache_bytes = random.GenerateLogUniform(1 * kKiB, 64 * kMiB);
  options.segment.block_row_count = random.GenerateLogUniform(1, 512);
  options.segment.block_bytes = random.GenerateLogUniform(512, 1 * kMiB);
  options.segment.fast_encodings = random.ChooseElement(kEncodingSets);
  options.segment.compact_encodings = random.ChooseElement(kEncodingSets);
  options.segment.string_page_bytes = random.GenerateLogUniform(16, 16 * kKiB);
  options.segment.max_chunked_cell_bytes = random.GenerateLogUniform(1, 1 * kKiB);
  options.segment.stripe_bytes = random.GenerateLogUniform(1 * kKiB, 1 * kMiB);
  options.segment.shared_chunk_bytes = random.GenerateLogUniform(1, 64 * kKiB);
  options.segment.min_row_group_segment_bytes = random.GenerateLogUniform(1, 64 * kKiB);
  options.segment.row_group_bytes = random.GenerateLogUniform(16, 4 * kKiB);
  options.segment.max_row_group_overhead_percent = random.GenerateLogUniform(25, 10'000);
  options.segment.min_derived_row_count = random.GenerateLogUniform(1, 256);
  options.segment.min_compact_segment_bytes = random.GenerateLogUniform(1, 16 * kKiB);
  options.min_clipped_bytes = options.segment.block_bytes / 64;
  options.packed_file_bytes = random.GenerateLogUniform(1 * kKiB, 1 * kMiB);
  options.min_prepared_row_count = random.GenerateLogUniform(1, 16'384);
  options.probed_rows_per_new_row = random.GenerateLogUniform(1, 256);
  options.low_write_rate = random.GenerateLogUniform(1, 10'000) - 1;
  options.flush_retry_interval = 20ms;
  options.compaction_fan_in = random.GenerateInRange(2, 8);
  options.min_tier_bytes = random.GenerateLogUniform(64, 64 * kKiB);
  options.history_segment_bytes = random.GenerateLogUniform(1 * kKiB, 1 * kMiB);
  options.compaction_step_bytes = random.GenerateLogUniform(1, 1 * kMiB);
  options.maintenance_interval = random.GenerateDuration(20ms, 2s);
  options.segment_visit_bytes = random.GenerateLogUniform(1, 4 * kKiB);
  options.idle_memtable_scan_count = random.GenerateLogUniform(1, 64);
  options.scan_pin_duration = random.GenerateDuration(1ms, 200ms);
  options.max_scan_page_excess_bytes = random.GenerateLogUniform(1, 32 * kMiB);
  options.max_scan_page_row_count = random.GenerateLogUniform(8, 8192);
  return options;
}

class ModelRun {
 public:
  explicit ModelRun(uint64_t seed, const SegmentOptions& segment_options = {})
      : random_(seed), server_(GenerateOptions(random_, segment_options), seed) {
    for (size_t count = random_.GenerateInRange(1, 3); count > 0; --count) {
      server_.AddTablet(GenerateSchema(random_), random_.GenerateDuration(1ms, 20s));
    }
  }

  void RunOperations(int count) {
    for (int index = 0; index < count && !testing::Test::HasFailure(); ++index) RunOperation();
    server_.node().disk().SetFull(false);
    server_.node().disk().SetSyncFailing(false);
    while (!scans_.empty() && !testing::Test::HasFailure()) ContinueScan();
    for (const auto& tablet : server_.tablets()) EXPECT_EQ(tablet->corruption_count, 0);
  }

  // Adds two children of a random tablet. The parent continues, so all three share extents.
  void SplitTablet() {
    TestTablet& parent = *random_.ChooseElement(server_.tablets());
    std::string key = parent.EncodeKey(GenerateRow(*parent.store->GetSchema()));
    if (const auto middle_key =
            FindMiddleKey(*parent.store->CaptureContents(), parent.keys).value()) {
      ASSERT_TRUE(parent.keys.Contains(*middle_key) && *middle_key != parent.keys.lower);
      if (!parent.keys.Contains(key) || random_.GenerateBool(50)) key = *middle_key;
    }
    if (!parent.keys.Contains(key) || key == parent.keys.lower) return;
    server_.CheckpointAll();
    for (const auto& keys : {schema::KeyRange{parent.keys.lower, key}, {key, parent.keys.upper}}) {
      TestTablet& child =
          server_.AddTablet(parent.checkpoint.schema, parent.options.history_retention);
      child.keys = keys;
      child.model = parent.model;
      child.model.KeepKeys(keys);
      child.checkpoint = parent.checkpoint;
      child.checkpoint.snapshot = ClipSnapshot(parent.checkpoint.snapshot, keys).value();
      server_.ReopenTablet(child);
      if (random_.GenerateBool(20)) continue;
      ASSERT_EQ(MeasureClips(*child.store->CaptureContents()), absl::OkStatus());
      EXPECT_FALSE(HasUnmeasuredClips(*child.store->CaptureContents()));
    }
  }

  // Purges a random tablet among other operations, which may reopen it or fill the disk.
  void PurgeTablet() {
    TestTablet& tablet = *random_.ChooseElement(server_.tablets());
    purge_timestamp_ = server_.IssueTimestamp();
    const PurgeBounds bounds{purge_timestamp_, random_.GenerateBool() ? purge_timestamp_ : 0};
    for (int count = 0; !tablet.store->GetPurgedBounds().Covers(bounds); ++count) {
      ASSERT_TRUE(count < 1000 && !testing::Test::HasFailure());
      tablet.store->StartPurge(bounds);
      RunOperations(random_.GenerateInRange(1, 8));
      server_.world().RunFor(random_.GenerateDuration(1us, 100ms));
    }
    server_.ReopenTablet(tablet);
    EXPECT_TRUE(tablet.store->GetPurgedBounds().Covers(bounds));
    const auto contents = tablet.store->CaptureContents();
    for (const SegmentRef& segment : contents->segments->history) {
      EXPECT_GT(segment->summary.max_timestamp, purge_timestamp_);
    }
  }

  // Inverts a bit of a file. Afterwards every answer must be right or DataLoss.
  void CorruptAndRead() {
    server_.CheckpointAll();
    const auto files = server_.ListFiles();
    if (files.empty()) return;
    for (int count = 0; count < 3; ++count) {
      const auto& [path, size] = random_.ChooseElement(files);
      if (size > 0) server_.node().disk().FlipBit(path, random_.GenerateBelow(size * 8));
    }
    server_.Restart(simulation::CrashKind::kKill);
    is_corrupted_ = true;
    for (int count = 0; count < 60 && !testing::Test::HasFailure(); ++count) RunOperation();
  }

  // Gives the first tablet two more replicas, which may lag, damages all three, and joins them.
  // Returns false after DataLoss. Otherwise every answer of the joined store must be right.
  bool JoinDamagedReplicas() {
    TestTablet& base = *server_.tablets()[0];
    std::vector<TestTablet*> replicas = {&base};
    while (replicas.size() < 3) {
      replicas.push_back(
          &server_.AddTablet(base.store->GetSchema(), base.options.history_retention));
    }
    ReplicateOperations(replicas, 60);
    ReplicateOperations(std::span(replicas).first(2), random_.GenerateBelow(4));
    ReplicateOperations(std::span(replicas).first(1), random_.GenerateBelow(8));
    server_.CheckpointAll();
    std::vector<StoreSnapshot> snapshots;
    for (const TestTablet* replica : replicas) {
      const StoreSnapshot& snapshot = snapshots.emplace_back(replica->checkpoint.snapshot);
      if (snapshot.extents.empty()) continue;
      const Extent& extent = *random_.ChooseElement(snapshot.extents);
      server_.node().disk().FlipBit(
          server_.extent_store().GetFilePath(extent),
          8 * extent.location().offset + random_.GenerateBelow(8 * extent.location().size));
    }
    absl::StatusOr<StoreSnapshot> joined =
        base.store->PrepareReconstruction(std::move(snapshots))();
    if (absl::IsDataLoss(joined.status())) return false;
    base.checkpoint.snapshot = std::move(joined).value();
    server_.ReopenTablet(base);
    for (int count = 0; count < 20 && !testing::Test::HasFailure(); ++count) {
      LookUpRows(base);
      CompareChanges(base);
      CompareChecksums(base);
    }
    return true;
  }

  // Destroys the stores, whatever they are doing. No file or memory may remain.
  void CheckSpaceIsReleased() {
    for (const auto& tablet : server_.tablets()) {
      tablet->store.reset();
      tablet->checkpoint = {};
    }
    server_.world().RunFor(30s);
    EXPECT_EQ(server_.ListFiles().size(), 0);
    EXPECT_EQ(server_.engine().GetMemtableBytes(), 0);
  }

  TestServer& server() { return server_; }
  int data_loss_count() const { return data_loss_count_; }

 private:
  // Its pages are read between other operations, from one view.
  struct OpenScan {
    TabletView view;
    schema::ScanSpec spec;
    std::map<std::string, ResultRow> expected_rows;
    std::string start_key;
  };

  void RunOperation() {
    TestTablet& tablet = *random_.ChooseElement(server_.tablets());
    const uint64_t choice = random_.GenerateBelow(200);
    if (choice < 60) return WriteRows(std::array{&tablet});
    if (choice < 85) return LookUpRows(tablet);
    if (choice < 90) return CompareChanges(tablet);
    if (choice < 105) return StartScan(tablet);
    if (choice < 135) return ContinueScan();
    if (choice < 139) return CompareChecksums(tablet);
    if (choice < 165) return server_.world().RunFor(random_.GenerateDuration(1us, 300ms));
    if (choice < 190) return tablet.RequestCheckpoint();
    if (choice < 193)
      return tablet.store->SetSchema(GenerateNextSchema(random_, *tablet.store->GetSchema()));
    if (choice < 195) return server_.ReopenTablet(tablet);
    SetDiskFaults(choice < 199);
    if (choice == 199) {
      scans_.clear();
      server_.Restart(simulation::CrashKind::kPowerLoss);
    }
  }

  // Each replica flushes at its own times.
  void ReplicateOperations(std::span<TestTablet* const> replicas, uint64_t count) {
    for (; count > 0; --count) {
      const uint64_t choice = random_.GenerateBelow(20);
      if (choice < 8) {
        WriteRows(replicas);
      } else if (choice < 15) {
        random_.ChooseElement(replicas)->RequestCheckpoint();
      } else if (choice < 19) {
        server_.world().RunFor(random_.GenerateDuration(1us, 1s));
      } else {
        const auto schema = GenerateNextSchema(random_, *replicas[0]->store->GetSchema());
        for (TestTablet* replica : replicas) replica->store->SetSchema(schema);
      }
    }
  }

  void SetDiskFaults(bool is_enabled) {
    server_.node().disk().SetFull(is_enabled && random_.GenerateBool(10));
    server_.node().disk().SetSyncFailing(is_enabled && random_.GenerateBool(10));
  }

  ModelRow GenerateRow(const schema::Schema& schema) {
    SeededRandom key_random(random_.GenerateLogUniform(1, key_count_));
    ModelRow row;
    for (const uint32_t index : schema.key_column_indexes()) {
      row[schema.column(index).id] = GenerateCellBytes(key_random, schema.column(index).type);
    }
    for (const uint32_t index : schema.value_column_indexes()) {
      row[schema.column(index).id] = GenerateCell(random_, schema.column(index), ++cell_count_ / 8);
    }
    return row;
  }

  void WriteRows(std::span<TestTablet* const> replicas) {
    Timestamp timestamp = server_.IssueTimestamp();
    const uint64_t delete_percent = random_.GenerateLogUniform(1, 100);
    for (size_t count = random_.GenerateLogUniform(1, 256); count > 0; --count) {
      if (random_.GenerateBool(20)) timestamp = server_.IssueTimestamp();
      const bool is_delete = random_.GenerateBool(delete_percent);
      const ModelRow row = GenerateRow(*replicas[0]->store->GetSchema());
      if (!replicas[0]->keys.Contains(replicas[0]->EncodeKey(row))) continue;
      for (TestTablet* replica : replicas) replica->WriteRow(timestamp, row, is_delete);
      timestamps_.push_back(timestamp);
    }
  }

  // Returns whether `status` is OK. Only corruption excuses an error.
  bool CheckReadStatus(const absl::Status& status) {
    if (status.ok()) return true;
    EXPECT_TRUE(is_corrupted_ && absl::IsDataLoss(status)) << status;
    ++data_loss_count_;
    return false;
  }

  void LookUpRows(TestTablet& tablet) {
    const schema::Schema& schema = *tablet.store->GetSchema();
    for (int count = 0; count < 10; ++count) {
      const std::string key = tablet.EncodeKey(GenerateRow(schema));
      if (!tablet.keys.Contains(key)) continue;
      const auto value = tablet.LookUpRow(key);
      if (!CheckReadStatus(value.status())) continue;
      const ModelRow* row = tablet.model.FindRow(key, tablet.last_timestamp);
      ASSERT_EQ(*value,
                row == nullptr ? std::nullopt : std::optional(EncodeRowValue(*row, schema)));
    }
  }

  Timestamp ChooseTimestamp(const TestTablet& tablet) {
    if (timestamps_.empty() || random_.GenerateBool(30))
      return server_.IssueTimestamp() + 1'000'000;
    if (random_.GenerateBool(15)) return tablet.store->GetHistoryFloor();
    const size_t age = random_.GenerateLogUniform(1, timestamps_.size());
    return timestamps_[timestamps_.size() - age] - random_.GenerateBelow(2);
  }

  void StartScan(TestTablet& tablet) {
    const Timestamp timestamp = ChooseTimestamp(tablet);
    const Timestamp floor = tablet.store->GetHistoryFloor();
    ASSERT_LE(floor,
              std::max<Timestamp>(purge_timestamp_, server_.IssueTimestamp() -
                                                        tablet.options.history_retention.count()));
    absl::StatusOr<TabletView> view = tablet.store->CreateScanView(timestamp);
    ASSERT_EQ(view.status().code(),
              timestamp < floor ? absl::StatusCode::kOutOfRange : absl::StatusCode::kOk);
    if (!view.ok()) return;
    schema::ScanSpec spec = GenerateScanSpec(random_, *view->schema());
    if (random_.GenerateBool(10)) spec.projection.clear();
    auto expected_rows = tablet.model.Scan(*view->schema(), spec, timestamp);
    scans_.push_back({*std::move(view), std::move(spec), std::move(expected_rows), ""});
  }

  void ContinueScan() {
    if (scans_.empty()) return;
    OpenScan scan = std::move(scans_.front());
    scans_.pop_front();
    const bool is_ordered = random_.GenerateBool(30);
    auto page = ReadPage(scan.view, {{*scan.view.schema(), scan.spec},
                                     scan.start_key,
                                     random_.GenerateLogUniform(1, 4 * kMiB) - 1,
                                     is_ordered});
    if (!CheckReadStatus(page.status())) return;
    std::vector<ResultRow> expected_rows;
    for (const auto& [key, row] : scan.expected_rows) {
      if (key >= scan.start_key && (!page->resume_key || key < *page->resume_key))
        expected_rows.push_back(row);
    }
    if (!is_ordered) {
      std::ranges::sort(expected_rows);
      std::ranges::sort(page->rows);
    }
    ASSERT_EQ(page->rows, expected_rows);
    if (!page->resume_key) return;
    ASSERT_GT(*page->resume_key, scan.start_key);
    scan.start_key = *page->resume_key;
    scans_.push_back(std::move(scan));
  }

  // Applying the changes to the rows at their start gives those at their end, and applying the
  // states at the start reverses that.
  void CompareChanges(TestTablet& tablet) {
    const Timestamp start =
        std::max({ChooseTimestamp(tablet), tablet.store->GetHistoryFloor(), Timestamp{1}});
    const Timestamp end = std::max(ChooseTimestamp(tablet), start);
    // A generator of its own keeps the other operations of each seed.
    SeededRandom page_random(start ^ end);
    if (!CheckReadStatus(CompareVersionPages(tablet, start, end, page_random))) return;
    CompareChangeScan(tablet, start, end, /*returns_start_states=*/false, random_);
    if (page_random.GenerateBool(25)) {
      CompareChangeScan(tablet, start, end, /*returns_start_states=*/true, page_random);
    }
  }

  void CompareChangeScan(TestTablet& tablet, Timestamp start, Timestamp end,
                         bool returns_start_states, SeededRandom& page_random) {
    const TabletView view = tablet.store->CreateScanView(end).value();
    const schema::Schema& schema = *view.schema();
    schema::ScanSpec spec = ProjectAllColumns(schema);
    auto rows = tablet.model.Scan(schema, spec, start);
    auto expected_rows = tablet.model.Scan(schema, spec, end);
    if (returns_start_states) std::swap(rows, expected_rows);
    spec.change_start = start;
    spec.returns_start_states = returns_start_states;
    std::set<std::string> returned_keys;
    for (std::optional<std::string> start_key = ""; start_key;) {
      auto page =
          ReadPage(view, {{schema, spec}, *start_key, page_random.GenerateLogUniform(1, kMiB)});
      if (!CheckReadStatus(page.status())) return;
      start_key = page->resume_key;
      for (ResultRow& row : page->rows) {
        const bool is_deleted = row.back() == "\x01";
        row.pop_back();
        ModelRow key_cells;
        for (const uint32_t index : schema.key_column_indexes()) {
          key_cells[schema.column(index).id] = row[index];
        }
        const std::string key = tablet.EncodeKey(key_cells);
        ASSERT_TRUE(returned_keys.insert(key).second);
        ASSERT_TRUE(tablet.model.HasVersionBetween(key, start, end));
        rows.erase(key);
        if (!is_deleted) rows[key] = row;
      }
    }
    ASSERT_EQ(rows, expected_rows);
  }

  // A new store with the same rows in one memtable has the same checksum.
  void CompareChecksums(TestTablet& tablet) {
    const Timestamp timestamp = std::max(ChooseTimestamp(tablet), tablet.store->GetHistoryFloor());
    const schema::SchemaRef schema = tablet.store->GetSchema();
    const auto checksum = tablet.store->CreateScanView(timestamp)->ComputeRowChecksum(*schema);
    if (!CheckReadStatus(checksum.status())) return;
    TestTablet listener;
    const auto copy = server_.engine().OpenTabletStore(schema, {}, listener, {}).value();
    const auto rows = tablet.model.Scan(*schema, {}, timestamp);
    for (const auto& [key, cells] : rows) {
      copy->StageRow(1, key, EncodeRowValue(*tablet.model.FindRow(key, timestamp), *schema));
    }
    copy->AccountStagedRows();
    EXPECT_EQ(checksum->row_count, rows.size());
    EXPECT_EQ(*checksum, copy->CreateScanView(1)->ComputeRowChecksum(*schema).value());
  }

  SeededRandom random_;
  TestServer server_;
  const uint64_t key_count_ = random_.GenerateLogUniform(4, 100'000);
  uint64_t cell_count_ = 0;
  std::vector<Timestamp> timestamps_;
  Timestamp purge_timestamp_ = 0;
  std::deque<OpenScan> scans_;
  bool is_corrupted_ = false;
  int data_loss_count_ = 0;
};

// NYALA_FIRST_SEED and NYALA_SEED_COUNT select other seeds for a longer run.
uint64_t GetSetting(const char* name, uint64_t default_value) {
  const char* value = std::getenv(name);
  return value == nullptr ? default_value : std::stoull(value);
}

TEST(StorageModelTest, RandomOperationsMatchTheModel) {
  const uint64_t first_seed = GetSetting("NYALA_FIRST_SEED", 1);
  const uint64_t end_seed = first_seed + GetSetting("NYALA_SEED_COUNT", 100);
  std::map<std::string, int64_t> totals;
  for (uint64_t seed = first_seed; seed < end_seed && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    ModelRun run(seed);
    run.RunOperations(400);
    run.CheckSpaceIsReleased();
    for (const auto& [name, value] : run.server().node().metrics().GetValues())
      totals[name] += value;
  }
  if (end_seed - first_seed < 100) return;
  for (const char* name :
       {"storage_merges_total", "storage_relocated_segments_total", "storage_memory_pressure_total",
        "storage_flush_failures_total", "storage_compaction_failures_total",
        "storage_delete_vector_bytes_total", "storage_delete_vector_failures_total",
        "storage_scan_preparations_total", "storage_incomplete_scan_preparations_total"}) {
    EXPECT_GT(totals[name], 0) << name;
  }
}

TEST(StorageModelTest, TruncatedIndexKeysChangeNoResult) {
  const uint64_t first_seed = GetSetting("NYALA_FIRST_SEED", 1);
  const uint64_t end_seed = first_seed + GetSetting("NYALA_SEED_COUNT", 24);
  for (uint64_t seed = first_seed; seed < end_seed && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    ModelRun(seed, {.max_index_key_bytes = static_cast<uint32_t>(1 + seed % 12)})
        .RunOperations(400);
  }
}

TEST(StorageModelTest, RepeatedlySplitTabletsMatchTheModel) {
  const uint64_t first_seed = GetSetting("NYALA_FIRST_SEED", 1);
  const uint64_t end_seed = first_seed + GetSetting("NYALA_SEED_COUNT", 60);
  for (uint64_t seed = first_seed; seed < end_seed && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    SegmentOptions options;
    if (seed % 2 == 0) options.max_index_key_bytes = 1 + seed % 13;
    ModelRun run(seed, options);
    for (int count = 0; count < 4; ++count) {
      run.RunOperations(count == 0 ? 150 : 30);
      run.SplitTablet();
    }
    run.RunOperations(300);
    run.CheckSpaceIsReleased();
  }
}

TEST(StorageModelTest, PurgedTabletsMatchTheModel) {
  const uint64_t first_seed = GetSetting("NYALA_FIRST_SEED", 1);
  const uint64_t end_seed = first_seed + GetSetting("NYALA_SEED_COUNT", 40);
  for (uint64_t seed = first_seed; seed < end_seed && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    ModelRun run(seed);
    for (int count = 0; count < 3; ++count) {
      run.RunOperations(100);
      if (count == 1) run.SplitTablet();
      run.PurgeTablet();
    }
    run.RunOperations(100);
    run.CheckSpaceIsReleased();
  }
}

TEST(StorageModelTest, CorruptedBytesGiveDataLossAndNeverAWrongRow) {
  const uint64_t first_seed = GetSetting("NYALA_FIRST_SEED", 1);
  const uint64_t end_seed = first_seed + GetSetting("NYALA_SEED_COUNT", 100);
  int data_loss_count = 0;
  for (uint64_t seed = first_seed; seed < end_seed && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    ModelRun run(seed);
    run.RunOperations(100);
    run.CorruptAndRead();
    data_loss_count += run.data_loss_count();
  }
  EXPECT_TRUE(data_loss_count > 0 || end_seed - first_seed < 100);
}

TEST(StorageModelTest, JoinedReplicasMatchTheModel) {
  const uint64_t first_seed = GetSetting("NYALA_FIRST_SEED", 1);
  const uint64_t seed_count = GetSetting("NYALA_SEED_COUNT", 100);
  uint64_t joined_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    if (ModelRun(seed).JoinDamagedReplicas()) ++joined_count;
    ModelRun(seed, {.max_index_key_bytes = static_cast<uint32_t>(1 + seed % 12)})
        .JoinDamagedReplicas();
  }
  RecordProperty("joined_count", static_cast<int>(joined_count));
  EXPECT_GE(joined_count, seed_count / 4);
}

}  // namespace
}  // namespace nyala::storage
