// Tests the joins that find superseded rows, in scans and in the background, and their stored
// results.
#include <gtest/gtest.h>

#include <array>
#include <string>
#include <unordered_map>
#include <vector>

#include "storage/segment/fingerprint_index.h"
#include "storage/segment/key_filter.h"
#include "storage/tablet_contents.h"
#include "unit/storage/test_server.h"

namespace nyala::storage {
namespace {

constexpr const char* kPreparationMetric = "storage_scan_preparations_total";
constexpr const char* kIncompletePreparationMetric = "storage_incomplete_scan_preparations_total";
constexpr const char* kUpdateMetric = "storage_delete_vector_updates_total";

ModelRow MakeRow(int64_t id, int64_t value) {
  ModelRow row;
  AppendFixed(row[1].emplace(), id);
  AppendFixed(row[2].emplace(), value);
  return row;
}

struct DeleteVectorFixture {
  explicit DeleteVectorFixture(const StorageOptions& options = {}) : server(options) {}

  Timestamp WriteRows(int64_t first_id, int64_t count, int64_t step = 1) {
    const Timestamp timestamp = server.IssueTimestamp();
    for (int64_t index = 0; index < count; ++index) {
      tablet.WriteRow(timestamp, MakeRow(first_id + index * step, ++write_count));
    }
    return timestamp;
  }

  void ExpectScanMatchesModel(Timestamp timestamp) {
    for (const schema::ScanSpec& spec : {ProjectAllColumns(*schema), schema::ScanSpec()}) {
      std::vector<ResultRow> expected;
      for (auto& [key, row] : tablet.model.Scan(*schema, spec, timestamp)) expected.push_back(row);
      const TabletView view = tablet.store->CreateScanView(timestamp).value();
      std::vector<ResultRow> rows = ReadPage(view, {{*schema, spec}, "", kGiB}).value().rows;
      std::ranges::sort(rows);
      std::ranges::sort(expected);
      EXPECT_TRUE(rows == expected) << "timestamp " << timestamp;
    }
  }

  // Leaves a segment and two smaller ones that supersede its rows. Returns their timestamps.
  std::vector<Timestamp> WriteSegments() {
    std::vector<Timestamp> timestamps;
    for (const int64_t step : {2, 38, 46}) {
      timestamps.push_back(WriteRows(0, 40'000 / step, step));
      server.CheckpointAll();
    }
    server.world().RunFor(60s);
    return timestamps;
  }

  // Returns the bytes that a count of the latest rows reads from the disk.
  uint64_t MeasureCountBytes() {
    uint64_t byte_count = 0;
    server.node().disk().SetReadFault(
        [&](const std::string& /*path*/, uint64_t /*offset*/, uint64_t size) {
          byte_count += size;
          return false;
        });
    const TabletView view = tablet.store->CreateScanView(tablet.last_timestamp).value();
    EXPECT_EQ(ReadPage(view, {{*schema, {}}, "", kGiB}).value().rows.size(),
              tablet.model.Scan(*schema, {}, tablet.last_timestamp).size());
    server.node().disk().SetReadFault(nullptr);
    return byte_count;
  }

  std::array<int64_t, 2> FindIdsWithOneFingerprint() const {
    std::unordered_map<Fingerprint, int64_t> ids;
    for (int64_t id = 0;; ++id) {
      const Fingerprint fingerprint = GetFingerprint(HashKey(tablet.EncodeKey(MakeRow(id, 0))));
      if (const auto [found, is_new] = ids.emplace(fingerprint, id); !is_new) {
        return {found->second, id};
      }
    }
  }

  const schema::SchemaRef schema =
      schema::Schema::Create(
          {{"id", {schema::TypeKind::kInt64}}, {"value", {schema::TypeKind::kInt64}}}, {"id"})
          .value();
  TestServer server;
  TestTablet& tablet = server.AddTablet(schema);
  int64_t write_count = 0;
};

TEST(DeleteVectorTest, KeysWithOneFingerprintDoNotSupersedeEachOther) {
  const std::array<int64_t, 2> ids = DeleteVectorFixture().FindIdsWithOneFingerprint();
  // Each of four writes has a bit for its key, and one for a flush after it.
  for (int choices = 0; choices < 256; ++choices) {
    SCOPED_TRACE(testing::Message() << "choices " << choices);
    DeleteVectorFixture fixture;
    for (int shift = 0; shift < 8; shift += 2) {
      // These rows make the key ranges of all segments overlap.
      fixture.WriteRows(-1, 2, ids[1] + 2);
      fixture.WriteRows(ids[choices >> shift & 1], 1);
      if ((choices >> shift & 2) != 0) fixture.server.CheckpointAll();
    }
    fixture.ExpectScanMatchesModel(fixture.tablet.last_timestamp);
  }
}

TEST(DeleteVectorTest, SparseBlockIsJoinedWithAllNewerBlocksThatItSpans) {
  DeleteVectorFixture fixture({.min_prepared_row_count = UINT64_MAX, .min_tier_bytes = kGiB});
  std::vector<Timestamp> timestamps;
  for (const int64_t step : {100, 1, 7}) {
    timestamps.push_back(fixture.WriteRows(0, 20'000 / step, step));
    fixture.server.CheckpointAll();
  }
  ASSERT_EQ(fixture.tablet.store->GetStatistics().segment_count, 3);
  std::ranges::reverse(timestamps);
  for (const Timestamp timestamp : timestamps) fixture.ExpectScanMatchesModel(timestamp);
}

TEST(DeleteVectorTest, PreparationWaitsForAShareOfTheTabletUnlessTheWriteRateIsLow) {
  for (const bool is_write_rate_low : {false, true}) {
    DeleteVectorFixture fixture({.low_write_rate = is_write_rate_low ? UINT64_MAX : 0});
    fixture.WriteRows(0, 16 * 512);
    fixture.server.CheckpointAll();
    fixture.server.world().RunFor(1s);
    const int64_t initial_count = fixture.server.GetMetric(kPreparationMetric);
    for (int64_t first_id = 0; first_id < 1024; first_id += 16) {
      fixture.WriteRows(first_id, 16);
      fixture.server.world().RunFor(1s);
    }
    EXPECT_EQ(fixture.server.GetMetric(kPreparationMetric) - initial_count,
              is_write_rate_low ? 32 : 2);
    EXPECT_EQ(fixture.server.GetMetric(kIncompletePreparationMetric), 0);
    fixture.ExpectScanMatchesModel(fixture.tablet.last_timestamp);
  }
}

TEST(DeleteVectorTest, FollowerIsPreparedOnceItLeads) {
  DeleteVectorFixture fixture;
  fixture.tablet.store->SetScansExpected(false);
  fixture.WriteRows(0, 4096);
  fixture.server.CheckpointAll();
  fixture.WriteRows(0, 1024, 3);
  for (const bool is_leader : {false, true}) {
    fixture.tablet.store->SetScansExpected(is_leader);
    fixture.server.world().RunFor(1s);
    EXPECT_EQ(fixture.server.GetMetric(kPreparationMetric), is_leader ? 1 : 0);
  }
  EXPECT_EQ(fixture.server.GetMetric(kIncompletePreparationMetric), 0);
  fixture.ExpectScanMatchesModel(fixture.tablet.last_timestamp);
}

TEST(DeleteVectorTest, PreparationLeavesUncachedSegmentsToTheScan) {
  DeleteVectorFixture fixture;
  fixture.WriteRows(0, 4096);
  fixture.server.CheckpointAll();
  fixture.server.Restart(simulation::CrashKind::kKill);
  // The first scan caches what the second preparation needs.
  for (const int64_t first_id : {0, 1}) {
    fixture.WriteRows(first_id, 256, 16);
    fixture.server.world().RunFor(1s);
    EXPECT_EQ(fixture.server.GetMetric(kIncompletePreparationMetric), 1);
    fixture.ExpectScanMatchesModel(fixture.tablet.last_timestamp);
  }
}

// These rows compress to almost nothing, so only stored fingerprints make a join measurable.
const StorageOptions kStoredFingerprints{.segment = {.min_derived_row_count = UINT32_MAX}};
// The fingerprints of WriteSegments() alone take 80,000 bytes.
constexpr uint64_t kMaxBytesWithoutJoin = 32 * kKiB;

TEST(DeleteVectorTest, CountAfterARestartReadsNoKeys) {
  DeleteVectorFixture fixture(kStoredFingerprints);
  const std::vector<Timestamp> timestamps = fixture.WriteSegments();
  fixture.server.Restart(simulation::CrashKind::kPowerLoss);
  EXPECT_LT(fixture.MeasureCountBytes(), kMaxBytesWithoutJoin);
  // These need the end timestamps, which the count has not read.
  for (const size_t index : {1, 0, 2}) fixture.ExpectScanMatchesModel(timestamps[index]);
  fixture.server.world().RunFor(600s);
  EXPECT_EQ(fixture.server.GetMetric(kUpdateMetric), 1);
}

TEST(DeleteVectorTest, SegmentsThatShareNoKeyAreRecordedWithoutAnExtent) {
  DeleteVectorFixture fixture(kStoredFingerprints);
  for (const int64_t first_id : {0, 1, 2}) {
    fixture.WriteRows(first_id, 20'000, 3);
    fixture.server.CheckpointAll();
  }
  fixture.server.world().RunFor(60s);
  fixture.server.Restart(simulation::CrashKind::kPowerLoss);
  EXPECT_EQ(fixture.tablet.checkpoint.snapshot.extents.size(), 3);
  EXPECT_LT(fixture.MeasureCountBytes(), kMaxBytesWithoutJoin);
}

TEST(DeleteVectorTest, IdleFollowerStoresWhatItsMemtableSupersedes) {
  DeleteVectorFixture fixture(kStoredFingerprints);
  fixture.tablet.store->SetScansExpected(false);
  fixture.WriteRows(0, 140'000);
  fixture.server.CheckpointAll();
  const Timestamp timestamp = fixture.WriteRows(0, 1400, 100);
  fixture.server.world().RunFor(60s);
  fixture.server.Restart(simulation::CrashKind::kPowerLoss);
  ASSERT_EQ(fixture.tablet.last_timestamp, timestamp);
  EXPECT_LT(fixture.MeasureCountBytes(), kMaxBytesWithoutJoin);
}

TEST(DeleteVectorTest, LostOrDamagedVectorsAreRecomputed) {
  for (const bool is_lost : {false, true}) {
    DeleteVectorFixture fixture(kStoredFingerprints);
    fixture.WriteSegments();
    const ExtentLocation location = fixture.tablet.checkpoint.snapshot.extents.back()->location();
    ASSERT_TRUE(location.IsDerived());
    const std::string path = GetExtentFilePath(TestServer::kDirectory, location.file_id);
    if (is_lost) {
      ASSERT_TRUE(fixture.server.node().disk().Remove(path).ok());
    } else {
      for (uint64_t offset = 0; offset < location.size; offset += 64) {
        fixture.server.node().disk().FlipBit(path, 8 * (location.offset + offset));
      }
    }
    fixture.server.Restart(simulation::CrashKind::kKill);
    EXPECT_GT(fixture.MeasureCountBytes(), kMaxBytesWithoutJoin);
    fixture.server.world().RunFor(20s);
    fixture.server.Restart(simulation::CrashKind::kKill);
    EXPECT_LT(fixture.MeasureCountBytes(), kMaxBytesWithoutJoin);
    EXPECT_EQ(fixture.tablet.corruption_count, 0);
  }
}

TEST(DeleteVectorTest, SnapshotBelowFeatureLevel4HasNoVectors) {
  DeleteVectorFixture fixture({.get_feature_level = [] { return kFencingFeatureLevel; }});
  fixture.WriteSegments();
  ASSERT_EQ(fixture.server.GetMetric(kUpdateMetric), 1);
  fixture.server.CheckpointAll();
  EXPECT_EQ(fixture.tablet.checkpoint.snapshot.state[0], 1);
  EXPECT_EQ(fixture.tablet.checkpoint.snapshot.extents.size(), 3);
}

TEST(DeleteVectorTest, GarbageCountSurvivesARestart) {
  DeleteVectorFixture fixture(kStoredFingerprints);
  fixture.WriteSegments();
  fixture.server.Restart(simulation::CrashKind::kPowerLoss);
  const SegmentRef oldest = fixture.tablet.store->CaptureContents()->segments->live[0];
  EXPECT_NEAR(
      static_cast<double>(oldest->garbage.removed_bytes) / static_cast<double>(oldest->GetSize()),
      1.0 / 19 + 1.0 / 23 - 1.0 / (19 * 23), 0.001);
}

TEST(DeleteVectorTest, JoinedRowsPerWrittenRowDoNotGrowWithTheTablet) {
  constexpr int64_t kFlushCount = 200;
  constexpr int64_t kFlushedRowCount = 1000;
  DeleteVectorFixture fixture(kStoredFingerprints);
  fixture.tablet.store->SetScansExpected(false);
  int64_t joined_row_count = 0;
  for (int64_t index = 0; index < kFlushCount; ++index) {
    const int64_t previous_count = fixture.server.GetMetric(kUpdateMetric);
    fixture.WriteRows(index, kFlushedRowCount, kFlushCount);
    fixture.server.CheckpointAll();
    fixture.server.world().RunFor(1s);
    joined_row_count +=
        (fixture.server.GetMetric(kUpdateMetric) - previous_count) * fixture.write_count;
    ASSERT_LE(joined_row_count, 5 * fixture.write_count);
  }
  EXPECT_GT(joined_row_count, fixture.write_count);
}

}  // namespace
}  // namespace nyala::storage
