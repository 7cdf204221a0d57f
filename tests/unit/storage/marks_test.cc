// Tests the joins that find superseded rows, in scans and in the background.
#include <gtest/gtest.h>

#include <array>
#include <unordered_map>

#include "storage/segment/fingerprint_index.h"
#include "storage/segment/key_filter.h"
#include "unit/storage/test_server.h"

namespace nyala::storage {
namespace {

constexpr const char* kPreparationMetric = "storage_scan_preparations_total";
constexpr const char* kIncompletePreparationMetric = "storage_incomplete_scan_preparations_total";

ModelRow MakeRow(int64_t id, int64_t value) {
  ModelRow row;
  AppendFixed(row[1].emplace(), id);
  AppendFixed(row[2].emplace(), value);
  return row;
}

struct MarksFixture {
  explicit MarksFixture(const StorageOptions& options = {}) : server(options) {}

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

TEST(MarksTest, KeysWithOneFingerprintDoNotSupersedeEachOther) {
  const std::array<int64_t, 2> ids = MarksFixture().FindIdsWithOneFingerprint();
  // Each of four writes has a bit for its key, and one for a flush after it.
  for (int choices = 0; choices < 256; ++choices) {
    SCOPED_TRACE(testing::Message() << "choices " << choices);
    MarksFixture fixture;
    for (int shift = 0; shift < 8; shift += 2) {
      // These rows make the key ranges of all segments overlap.
      fixture.WriteRows(-1, 2, ids[1] + 2);
      fixture.WriteRows(ids[choices >> shift & 1], 1);
      if ((choices >> shift & 2) != 0) fixture.server.CheckpointAll();
    }
    fixture.ExpectScanMatchesModel(fixture.tablet.last_timestamp);
  }
}

TEST(MarksTest, SparseBlockIsJoinedWithAllNewerBlocksThatItSpans) {
  MarksFixture fixture({.min_prepared_row_count = UINT64_MAX, .min_tier_bytes = kGiB});
  std::vector<Timestamp> timestamps;
  for (const int64_t step : {100, 1, 7}) {
    timestamps.push_back(fixture.WriteRows(0, 20'000 / step, step));
    fixture.server.CheckpointAll();
  }
  ASSERT_EQ(fixture.tablet.store->GetStatistics().segment_count, 3);
  std::ranges::reverse(timestamps);
  for (const Timestamp timestamp : timestamps) fixture.ExpectScanMatchesModel(timestamp);
}

TEST(MarksTest, PreparationWaitsForAShareOfTheTabletUnlessTheWriteRateIsLow) {
  for (const bool is_write_rate_low : {false, true}) {
    MarksFixture fixture({.low_write_rate = is_write_rate_low ? UINT64_MAX : 0});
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

TEST(MarksTest, FollowerIsPreparedOnceItLeads) {
  MarksFixture fixture;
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

TEST(MarksTest, PreparationLeavesUncachedSegmentsToTheScan) {
  MarksFixture fixture;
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

}  // namespace
}  // namespace nyala::storage
