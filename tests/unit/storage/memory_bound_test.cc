// Pages and merges stay small whatever the schema, and scans end when their caller has.
#include <gtest/gtest.h>
#include <malloc.h>

#include <numeric>

#include "absl/strings/str_cat.h"
#include "schema/schema_alteration.h"
#include "unit/storage/test_server.h"

namespace nyala::storage {
namespace {

constexpr schema::ColumnId kIdColumn = 1;
constexpr schema::ColumnId kPayloadColumn = 2;

class MemoryBoundTest : public testing::Test {
 protected:
  void WriteRows(int64_t first_id, int64_t end_id, int64_t step, size_t payload_bytes) {
    const Timestamp timestamp = server_.IssueTimestamp();
    for (int64_t id = first_id; id < end_id; id += step) {
      std::string id_bytes;
      AppendFixed(id_bytes, id);
      std::string payload = absl::StrCat(id);
      payload.resize(payload_bytes, 'x');
      tablet_.WriteRow(timestamp, {{kIdColumn, id_bytes}, {kPayloadColumn, payload}});
    }
  }

  void AlterSchema(const schema::SchemaAlteration& alteration) {
    tablet_.store->SetSchema(alteration.ApplyTo(*tablet_.store->GetSchema()).value());
  }

  TabletView CreateView() { return tablet_.store->CreateScanView(tablet_.last_timestamp).value(); }

  // Returns the row count of each page.
  std::vector<size_t> ScanPages(uint64_t max_bytes, bool is_ordered,
                                const std::function<bool()>& should_end_page = nullptr) {
    const TabletView view = CreateView();
    const schema::ScanSpec spec = ProjectAllColumns(*view.schema());
    const CompiledScan scan(*view.schema(), spec);
    std::vector<size_t> row_counts;
    for (std::optional<std::string> start_key = ""; start_key;) {
      ResultPage page =
          ReadPage(view, {scan, *start_key, max_bytes, is_ordered, {}, should_end_page}).value();
      start_key = std::move(page.resume_key);
      row_counts.push_back(page.rows.size());
    }
    return row_counts;
  }

  TestServer server_{{}};
  TestTablet& tablet_ = server_.AddTablet(
      schema::Schema::Create(
          {{"id", {schema::TypeKind::kInt64}}, {"payload", {schema::TypeKind::kBinary}}}, {"id"})
          .value());
};

size_t SumRowCounts(const std::vector<size_t>& row_counts) {
  return std::reduce(row_counts.begin(), row_counts.end());
}

TEST_F(MemoryBoundTest, OrderedPageHasAboutItsRequestedSize) {
  for (int first_id = 0; first_id < 3; ++first_id) {
    server_.CheckpointAll();
    WriteRows(first_id, 3000, 3, 1 * kKiB);
  }
  const std::vector<size_t> row_counts = ScanPages(32 * kKiB, /*is_ordered=*/true);
  EXPECT_EQ(SumRowCounts(row_counts), 3000);
  EXPECT_LE(std::ranges::max(row_counts), 64);
  EXPECT_LE(row_counts.size(), 3000 / 16);
}

TEST_F(MemoryBoundTest, CopiesOfADefaultTakeAtMostTwoBlocks) {
  WriteRows(0, 1000, 1, 8);
  server_.CheckpointAll();
  AlterSchema(
      {.add_columns = {{"note", {schema::TypeKind::kBinary}, true, std::string(16 * kKiB, 'x')}}});
  const std::vector<size_t> row_counts = ScanPages(64 * kKiB, /*is_ordered=*/false);
  EXPECT_EQ(SumRowCounts(row_counts), 1000);
  EXPECT_LE(std::ranges::max(row_counts) * 16 * kKiB, 2 * SegmentOptions().block_bytes);
}

TEST_F(MemoryBoundTest, PageAndChecksumEndAtTheirCallersRequest) {
  WriteRows(0, 5000, 1, 8);
  server_.CheckpointAll();
  const auto is_abandoned = [] { return true; };
  EXPECT_EQ(ScanPages(1 * kMiB, /*is_ordered=*/false, is_abandoned),
            (std::vector<size_t>{2048, 2048, 904}));
  const TabletView view = CreateView();
  EXPECT_TRUE(absl::IsAborted(view.ComputeRowChecksum(*view.schema(), is_abandoned).status()));
}

size_t GetHeapBytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

TEST(MergeMemoryTest, AddedColumnsTakeNoMemoryForEachRowOfAnInput) {
  constexpr int kSegmentCount = 4;
  // Each step of the merge returns to the loop, where the heap is measured.
  TestServer server({.compaction_step_bytes = 256 * kKiB});
  const auto narrow_schema =
      schema::Schema::Create(
          {{"id", {schema::TypeKind::kInt64}}, {"old", {schema::TypeKind::kInt64}}}, {"id"})
          .value();
  TestTablet& tablet = server.AddTablet(narrow_schema);
  for (int64_t first_id = 0; first_id < kSegmentCount; ++first_id) {
    const Timestamp timestamp = server.IssueTimestamp();
    for (int64_t id = first_id; id < 2100 * kSegmentCount; id += kSegmentCount) {
      std::string cell;
      AppendFixed(cell, id);
      tablet.WriteRow(timestamp, {{1, cell}, {2, cell}});
    }
    server.CheckpointAll();
  }
  schema::SchemaAlteration alteration{.drop_columns = {"old"}};
  for (int index = 0; index < 500; ++index) {
    alteration.add_columns.push_back({absl::StrCat("flag", index), {schema::TypeKind::kBool}});
  }
  const size_t initial_bytes = GetHeapBytes();
  tablet.store->SetSchema(alteration.ApplyTo(*narrow_schema).value());
  size_t peak_bytes = initial_bytes;
  ASSERT_TRUE(server.world().RunUntil(
      [&] {
        peak_bytes = std::max(peak_bytes, GetHeapBytes());
        return server.GetMetric("storage_merges_total") > 0;
      },
      1min));
  // A block of all columns would take 9 MiB in each input, and in the writer.
  EXPECT_LT(peak_bytes - initial_bytes, 6 * kMiB);
}

TEST(MergeMemoryTest, HoldsOneLargeRowAtATime) {
  constexpr int64_t kSegmentCount = 8;
  constexpr size_t kRowBytes = 4 * kMiB;
  TestServer server({.compaction_step_bytes = 1});
  TestTablet& tablet =
      server.AddTablet(schema::Schema::Create({{"id", {schema::TypeKind::kInt64}},
                                               {"payload", {schema::TypeKind::kBinary}},
                                               {"old", {schema::TypeKind::kBinary}}},
                                              {"id"})
                           .value());
  const auto make_row = [](int64_t id, size_t byte_count) {
    std::string id_bytes;
    AppendFixed(id_bytes, id);
    return ModelRow{{kIdColumn, id_bytes},
                    {kPayloadColumn, std::string(byte_count, static_cast<char>('a' + id))}};
  };
  for (int64_t id = 0; id + 1 < kSegmentCount; ++id) {
    tablet.WriteRow(server.IssueTimestamp(), make_row(id, 10));
    tablet.WriteRow(server.IssueTimestamp(), make_row(kSegmentCount + id, kRowBytes));
    server.CheckpointAll();
  }
  server.world().RunFor(1s);
  ASSERT_EQ(server.GetMetric("storage_merges_total"), 0);
  const size_t initial_bytes = GetHeapBytes();
  tablet.store->SetSchema(schema::SchemaAlteration{.drop_columns = {"old"}}
                              .ApplyTo(*tablet.store->GetSchema())
                              .value());
  size_t peak_bytes = initial_bytes;
  ASSERT_TRUE(server.world().RunUntil(
      [&] {
        peak_bytes = std::max(peak_bytes, GetHeapBytes());
        return server.GetMetric("storage_merges_total") > 0;
      },
      1min));
  EXPECT_LT(peak_bytes - initial_bytes, 2 * kRowBytes);
  for (int64_t id = 0; id + 1 < kSegmentCount; ++id) {
    for (const ModelRow& row : {make_row(id, 10), make_row(kSegmentCount + id, kRowBytes)}) {
      EXPECT_TRUE(tablet.LookUpRow(tablet.EncodeKey(row)).value() ==
                  EncodeRowValue(row, *tablet.store->GetSchema()));
    }
  }
}

}  // namespace
}  // namespace nyala::storage
