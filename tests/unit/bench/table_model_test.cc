#include "generator/table_model.h"

#include <gtest/gtest.h>
#include <lz4.h>

#include <algorithm>
#include <cmath>
#include <tuple>

#include "base/checksum.h"
#include "generator/key_distribution.h"
#include "generator/random.h"

namespace nyala::bench {
namespace {

constexpr uint32_t kRowCount = 20'000;

TableModel MakeModel(TableKind kind, bool is_typed = false) {
  return {Workload{},
          {.name = "table",
           .kind = kind,
           .time_ranges = kind == TableKind::kEvents ? 10U : 1U,
           .typed_columns = is_typed,
           .writer_count = 8,
           .late_fraction = 0.05,
           .key_ranges = is_typed && kind == TableKind::kShipments ? 100U : 1U}};
}

RowBuffer GenerateRows(const TableModel& model, uint32_t owner) {
  RowBuffer rows = model.NewBatch(model.columns().size(), kRowCount);
  for (uint32_t index = 0; index < kRowCount; ++index)
    model.AppendRow({owner, index}, {3, 2}, rows);
  return rows;
}

class TableModelTest : public testing::TestWithParam<std::tuple<TableKind, bool>> {};

TEST_P(TableModelTest, RecoversIdAndVersion) {
  const TableModel model = std::apply(MakeModel, GetParam());
  for (const uint32_t owner : {5U, model.GetProbeOwner(0, ProbeKind::kUnaffected)}) {
    const RowBuffer rows = GenerateRows(model, owner);
    const BatchView view = rows.GetView();
    for (uint32_t index = 0; index < kRowCount; ++index) {
      const RowId id = model.ParseKey(view, index).value();
      ASSERT_EQ(FormatRowId(id), FormatRowId({owner, index}));
      const RowVersion version = model.ParseVersion(id, view, index).value();
      ASSERT_EQ(version.latest, 3);
      ASSERT_EQ(version.base, 2);
    }
  }
}

TEST_P(TableModelTest, RejectsChangeToAnyColumn) {
  const TableModel model = std::apply(MakeModel, GetParam());
  for (size_t column = 0; column < model.columns().size(); ++column) {
    RowBuffer rows(model.columns().size());
    model.AppendRow({1, 7}, {4, 2}, rows);
    rows.columns[column].data[0] ^= 1;
    const std::optional<RowId> id = model.ParseKey(rows.GetView(), 0);
    EXPECT_FALSE(id && model.ParseVersion(*id, rows.GetView(), 0)) << model.columns()[column].name;
  }
}

INSTANTIATE_TEST_SUITE_P(
    Kinds, TableModelTest,
    testing::Combine(testing::Values(TableKind::kEvents, TableKind::kShipments), testing::Bool()));

class PayloadTest : public testing::TestWithParam<TableKind> {};

TEST_P(PayloadTest, RowsAverage444BytesAndCompressToHalf) {
  size_t byte_count = 0;
  size_t compressed_byte_count = 0;
  for (const ColumnBuffer& column : GenerateRows(MakeModel(GetParam()), 0).columns) {
    const int size = static_cast<int>(column.data.size());
    std::string output(LZ4_compressBound(size), 0);
    byte_count += size;
    compressed_byte_count +=
        LZ4_compress_default(column.data.data(), output.data(), size, LZ4_compressBound(size));
  }
  EXPECT_NEAR(static_cast<double>(byte_count) / kRowCount, 444, 2);
  EXPECT_NEAR(static_cast<double>(byte_count) / static_cast<double>(compressed_byte_count), 2, 0.1);
}

INSTANTIATE_TEST_SUITE_P(Kinds, PayloadTest,
                         testing::Values(TableKind::kEvents, TableKind::kShipments));

// Results of different versions are comparable only while the data stays the same.
TEST(TableDataTest, DataIsStable) {
  ChecksumBuilder checksum;
  for (const TableKind kind : {TableKind::kEvents, TableKind::kShipments}) {
    for (const ColumnBuffer& column : GenerateRows(MakeModel(kind), 0).columns) {
      checksum.Append(column.data);
    }
  }
  EXPECT_EQ(checksum.GetChecksum(), 14247624797671373452U);
}

TEST(TableDataTest, LateRowsAndScanMatchesHaveTheirShares) {
  const TableModel model = MakeModel(TableKind::kEvents);
  const RowBuffer rows = GenerateRows(model, 0);
  const ColumnView times = rows.GetView().columns[1];
  double late_count = 0;
  double match_count = 0;
  for (uint32_t index = 0; index < kRowCount; ++index) {
    const bool is_late =
        times.GetValue<int64_t>(index) <= TableModel::GetRangeStart(model.GetFirstScannedRange(0));
    late_count += is_late ? 1 : 0;
    match_count += !is_late && model.MatchesScan({0, index}) ? 1 : 0;
  }
  EXPECT_NEAR(late_count / kRowCount, 0.05, 0.005);
  EXPECT_NEAR(match_count / kRowCount, 0.095, 0.007);
}

TEST(TableDataTest, RollingRowsFollowTheClockAndAvoidExpiringRanges) {
  const TableModel model({.writers = {.rows_per_second = 1000}}, {.time_ranges = 10,
                                                                  .preload_row_count = 50,
                                                                  .writer_count = 1,
                                                                  .late_fraction = 0.5,
                                                                  .retained_range_count = 4,
                                                                  .range_duration = 20,
                                                                  .max_roll_count = 200});
  for (const uint32_t roll_count : {0, 1, 180}) {
    const double time = 20 * roll_count + 1;
    std::vector<uint32_t> ranges(1000);
    for (uint32_t index = 0; index < ranges.size(); ++index) {
      ranges[index] = model.GetTimeRange({0, model.GetMinAppendIndex(time) + index});
      ASSERT_TRUE(model.IsRangeWritable(ranges[index], time));
    }
    EXPECT_EQ(std::ranges::min(ranges), roll_count + 3);
    EXPECT_EQ(std::ranges::max(ranges), roll_count + 7);
    EXPECT_FALSE(model.IsRangeWritable(roll_count + 2, time));
    EXPECT_FALSE(model.IsRangeWritable(roll_count + 9, time));
  }
}

TEST(DistributionTest, HotRangeMovesThroughTheTablets) {
  const TableModel model({}, {.kind = TableKind::kShipments,
                              .writer_count = 2,
                              .key_ranges = 100,
                              .zipf_exponent = 0,
                              .hot_fraction = 0.2,
                              .hot_width = 0.01,
                              .hot_duration = 30});
  const std::vector<std::string> splits = model.GetKeySplits();
  const KeyDistribution distribution(model.spec(), 1);
  Random random(1);
  for (const int step : {0, 7, 142}) {
    double hot_count = 0;
    for (uint32_t draw = 0; draw < kRowCount; ++draw) {
      RowBuffer key(1);
      model.AppendRow({1, distribution.DrawIndex(random, 30 * step)}, {}, key);
      const auto tablet_index =
          std::ranges::upper_bound(splits, key.columns[0].data) - splits.begin();
      hot_count += tablet_index == step % 100 ? 1 : 0;
    }
    EXPECT_NEAR(hot_count / kRowCount, 0.208, 0.01) << step;
  }
}

TEST(DistributionTest, ZipfSlicesFormOneDistribution) {
  constexpr uint32_t kSliceCount = 4;
  constexpr uint64_t kKeysPerSlice = 1000;
  constexpr int kDrawCount = 500'000;
  std::vector<double> frequencies(kSliceCount * kKeysPerSlice);
  double total_weight = 0;
  Random random(1);
  for (uint32_t slice_index = 0; slice_index < kSliceCount; ++slice_index) {
    const ZipfSlice slice(slice_index, kSliceCount, kKeysPerSlice, 0.99);
    total_weight += slice.weight();
    for (int draw = 0; draw < kDrawCount; ++draw) {
      frequencies.at(slice.DrawIndex(random) * kSliceCount + slice_index) += slice.weight();
    }
  }
  double normalizer = 0;
  for (size_t rank = 1; rank <= frequencies.size(); ++rank) normalizer += std::pow(rank, -0.99);
  double difference = 0;
  for (size_t rank = 1; rank <= frequencies.size(); ++rank) {
    difference +=
        frequencies[rank - 1] / total_weight / kDrawCount - std::pow(rank, -0.99) / normalizer;
    ASSERT_NEAR(difference, 0, 0.002) << "cumulative frequency of rank " << rank;
  }
}

TEST(DistributionTest, LogUniformMeanMatchesDraws) {
  constexpr int kDrawCount = 1'000'000;
  Random random(1);
  double sum = 0;
  for (int draw = 0; draw < kDrawCount; ++draw) sum += random.DrawLogUniform(1, 5000);
  EXPECT_NEAR(sum / kDrawCount, GetLogUniformMean(1, 5000), 5);
  EXPECT_DOUBLE_EQ(GetLogUniformMean(7, 7), 7);
}

}  // namespace
}  // namespace nyala::bench
