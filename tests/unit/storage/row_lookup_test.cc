// What lookups read from the disk. StorageModelTest compares their results for random shapes.
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "absl/strings/str_cat.h"
#include "base/coding.h"
#include "storage/tablet_contents.h"
#include "unit/storage/test_server.h"

namespace nyala::storage {
namespace {

constexpr int64_t kRowCount = 20'000;
constexpr schema::ColumnId kPayloadColumn = 2;
constexpr schema::ColumnId kColumnCount = 12;

// The table has a key, a payload and ten small integers.
class RowLookupTest : public testing::Test {
 protected:
  void LoadTablet(StorageOptions options, size_t payload_bytes) {
    std::vector<schema::Column> columns = {{"id", {schema::TypeKind::kInt64}},
                                           {"payload", {schema::TypeKind::kBinary}}};
    while (columns.size() < kColumnCount) {
      columns.push_back({absl::StrCat("column_", columns.size()), {schema::TypeKind::kInt16}});
    }
    options.segment.min_row_group_segment_bytes = 256 * kKiB;
    server_.emplace(options);
    tablet_ = &server_->AddTablet(schema::Schema::Create(columns, {"id"}).value());
    payload_bytes_ = payload_bytes;
    WriteAllRows();
  }

  void WriteAllRows() {
    const Timestamp timestamp = server_->IssueTimestamp();
    SeededRandom random(timestamp);
    keys_.clear();
    expected_values_.clear();
    for (int64_t id = 0; id < kRowCount; ++id) {
      ModelRow row;
      AppendFixed(row[1].emplace(), id);
      std::string& payload = row[kPayloadColumn].emplace();
      while (payload.size() < payload_bytes_) AppendFixed(payload, random.GenerateUint64());
      for (schema::ColumnId column = kPayloadColumn + 1; column <= kColumnCount; ++column) {
        AppendFixed(row[column].emplace(), static_cast<int16_t>(random.GenerateUint64()));
      }
      tablet_->WriteRow(timestamp, row);
      keys_.push_back(tablet_->EncodeKey(row));
      expected_values_.push_back(tablet_->LookUpRow(keys_.back()).value());  // From the memtable.
    }
    server_->CheckpointAll();
  }

  // It directly follows the key of `id`, and ends with an ID that exists.
  std::string GetAbsentKey(int64_t id) const { return keys_[id] + keys_[id]; }

  // Afterwards, only the index and the first block's key filter are cached.
  void ClearCaches() {
    server_->Restart(simulation::CrashKind::kKill);
    server_->node().disk().SetTransferCallback([this](uint64_t) { ++read_count_; });
    EXPECT_EQ(tablet_->LookUpRow(GetAbsentKey(0)).value(), std::nullopt);
  }

  // Checks the values.
  int CountLookupReads(const std::vector<int64_t>& ids) {
    std::vector<std::string> keys;
    std::vector<std::optional<std::string>> expected_values;
    for (const int64_t id : ids) {
      keys.push_back(keys_[id]);
      expected_values.push_back(expected_values_[id]);
    }
    read_count_ = 0;
    EXPECT_EQ(tablet_->store->CreateLookupView().LookUpRows(keys).value(), expected_values);
    return read_count_;
  }

  int read_count_ = 0;
  std::optional<TestServer> server_;
  TestTablet* tablet_ = nullptr;
  size_t payload_bytes_ = 0;
  std::vector<std::string> keys_;
  std::vector<std::optional<std::string>> expected_values_;
};

TEST_F(RowLookupTest, ColdRowTakesTwoReadsAndItsExistenceOne) {
  LoadTablet({}, 200);
  ClearCaches();
  EXPECT_EQ(CountLookupReads({1000}), 2);
  read_count_ = 0;
  const auto values =
      tablet_->store->CreateLookupView().LookUpRows({&keys_[500], 1}, {.key_count = 0});
  EXPECT_EQ(values.value().at(0), "");
  EXPECT_EQ(read_count_, 1);
}

TEST_F(RowLookupTest, RowGroupsNeedFeatureLevel4) {
  LoadTablet({.get_feature_level = [] { return kFencingFeatureLevel; }}, 200);
  ClearCaches();
  EXPECT_GE(CountLookupReads({1000}), kColumnCount);
}

TEST_F(RowLookupTest, NeighborsShareReads) {
  LoadTablet({}, 200);
  ClearCaches();
  EXPECT_EQ(CountLookupReads({100, 0}), 2);
}

TEST_F(RowLookupTest, ThirdCloseLookupOfABlockCachesItsPages) {
  LoadTablet({}, 200);
  ClearCaches();
  EXPECT_EQ(CountLookupReads({7}), 2);
  EXPECT_EQ(CountLookupReads({7}), 2);
  EXPECT_GT(CountLookupReads({7}), 2);
  EXPECT_EQ(CountLookupReads({7}), 0);
}

TEST_F(RowLookupTest, BlocksThatExceedTheCacheAreNotAdmitted) {
  LoadTablet({.cache_bytes = 1 * kMiB}, 200);
  ClearCaches();
  for (int64_t id = 0; id < kRowCount; id += 2048) CountLookupReads({id});  // Loads the filters.
  for (int64_t first_id = 100; first_id < 1000; first_id += 100) {
    for (int64_t id = first_id; id < kRowCount; id += 2048) EXPECT_EQ(CountLookupReads({id}), 2);
  }
}

TEST_F(RowLookupTest, FiltersAreSkippedOnlyWhileLookupsFindTheirKeys) {
  LoadTablet({.cache_bytes = 1 * kMiB}, 200);
  ClearCaches();
  const auto count_absent_key_reads = [&] {
    read_count_ = 0;
    EXPECT_EQ(tablet_->LookUpRow(GetAbsentKey(1000)).value(), std::nullopt);
    return read_count_;
  };
  EXPECT_EQ(count_absent_key_reads(), 0);
  for (int64_t index = 0; index < 100; ++index) CountLookupReads({index * 2048 % kRowCount});
  EXPECT_GT(count_absent_key_reads(), 0);
  for (int count = 0; count < 16; ++count) count_absent_key_reads();
  EXPECT_EQ(count_absent_key_reads(), 0);
}

TEST_F(RowLookupTest, OmittedFilterIsComputedByTheFirstLookup) {
  LoadTablet({}, 0);
  ClearCaches();
  for (const int expected_read_count : {2, 0}) {
    read_count_ = 0;
    EXPECT_EQ(tablet_->LookUpRow(GetAbsentKey(9000)).value(), std::nullopt);
    EXPECT_EQ(read_count_, expected_read_count);
  }
}

TEST_F(RowLookupTest, NarrowRowsGetRowGroupsOnlyAfterColdLookups) {
  for (const bool is_cache_small : {false, true}) {
    LoadTablet({.cache_bytes = is_cache_small ? 256 * kKiB : kGiB}, 0);
    WriteAllRows();
    server_->world().RunFor(2min);
    server_->CheckpointAll();
    ClearCaches();
    for (int64_t index = 0; index < 1000; ++index) CountLookupReads({index * 2049 % kRowCount});
    server_->world().RunFor(20s);
    server_->CheckpointAll();
    ClearCaches();
    EXPECT_EQ(CountLookupReads({1000}) == 1, is_cache_small);
    const uint64_t live_bytes = SumSegmentBytes(tablet_->store->CaptureContents()->segments->live);
    EXPECT_EQ(live_bytes < kRowCount * 21, !is_cache_small);
  }
}

TEST_F(RowLookupTest, UnreadableRowGroupGivesDataLoss) {
  LoadTablet({}, 200);
  ClearCaches();
  server_->node().disk().SetReadStatus(absl::DataLossError("bad sector"));
  EXPECT_TRUE(absl::IsDataLoss(tablet_->LookUpRow(keys_[1000]).status()));
}

TEST(TimeSeriesLookupTest, NewTimeReadsOnlyTheIndex) {
  TestServer server({});
  TestTablet& tablet =
      server.AddTablet(schema::Schema::Create({{"sensor", {schema::TypeKind::kInt64}},
                                               {"time", {schema::TypeKind::kInt64}}},
                                              {"sensor", "time"})
                           .value());
  const auto make_row = [](int64_t sensor, int64_t time) {
    ModelRow row;
    AppendFixed(row[1].emplace(), sensor);
    AppendFixed(row[2].emplace(), time);
    return row;
  };
  const Timestamp timestamp = server.IssueTimestamp();
  SeededRandom random(1);
  for (int64_t index = 0; index < kRowCount; ++index) {
    tablet.WriteRow(timestamp, make_row(random.GenerateBelow(1'000'000) + 1, index % 100 - 50));
  }
  tablet.WriteRow(timestamp, make_row(0, -50));
  tablet.WriteRow(timestamp, make_row(0, 49));
  server.CheckpointAll();
  server.Restart(simulation::CrashKind::kKill);
  int read_count = 0;
  server.node().disk().SetTransferCallback([&](uint64_t) { ++read_count; });
  for (const int64_t time : {-51, 50}) {
    EXPECT_FALSE(tablet.LookUpRow(tablet.EncodeKey(make_row(500'000, time))).value());
  }
  EXPECT_EQ(read_count, 1);
  for (const int64_t time : {-50, 49}) {
    EXPECT_TRUE(tablet.LookUpRow(tablet.EncodeKey(make_row(0, time))).value());
  }
  server.node().disk().SetTransferCallback(nullptr);
}

}  // namespace
}  // namespace nyala::storage
