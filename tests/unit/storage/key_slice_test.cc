// String key columns that are stored only in the encoded keys.
#include "storage/segment/key_slice.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "absl/strings/str_cat.h"
#include "unit/storage/test_server.h"

namespace nyala::storage {
namespace {

constexpr int64_t kRowCount = 5000;

// Writes the keys (group, name, sequence), checks a cold scan, and returns the stored bytes.
uint64_t StoreAndScanNames(FeatureLevel feature_level, std::string_view last_name_suffix) {
  const schema::SchemaRef schema = schema::Schema::Create({{"group", {schema::TypeKind::kInt32}},
                                                           {"name", {schema::TypeKind::kBinary}},
                                                           {"sequence", {schema::TypeKind::kInt8}}},
                                                          {"group", "name", "sequence"})
                                       .value();
  TestServer server({.get_feature_level = [=] { return feature_level; }});
  TestTablet& tablet = server.AddTablet(schema);
  const Timestamp timestamp = server.IssueTimestamp();
  SeededRandom random(1);
  for (int32_t index = 0; index < kRowCount; ++index) {
    ModelRow row;
    AppendFixed(row[1].emplace(), index / 100);
    row[2] = absl::StrCat(random.GenerateUint64());
    if (index % 100 == 99) row[2]->append(last_name_suffix);
    AppendFixed(row[3].emplace(), int8_t{1});
    tablet.WriteRow(timestamp, row);
  }
  server.CheckpointAll();
  server.Restart(simulation::CrashKind::kKill);

  const schema::ScanSpec spec = ProjectAllColumns(*schema);
  std::vector<ResultRow> expected;
  for (auto& [key, row] : tablet.model.Scan(*schema, spec, timestamp)) expected.push_back(row);
  const TabletView view = tablet.store->CreateScanView(timestamp).value();
  EXPECT_TRUE(ReadPage(view, {{*schema, spec}, "", kGiB, true}).value().rows == expected);
  return tablet.store->GetStatistics().stored_bytes;
}

TEST(KeySliceTest, NamesAreStoredOnceFromFeatureLevel4) {
  EXPECT_GT(StoreAndScanNames(kFencingFeatureLevel, ""), kRowCount * 40);
  EXPECT_LT(StoreAndScanNames(kRelease06FeatureLevel, ""), kRowCount * 24);
}

TEST(KeySliceTest, BlockWithAnEscapedByteStoresTheColumn) {
  EXPECT_GT(StoreAndScanNames(kRelease06FeatureLevel, {"\0", 1}), kRowCount * 36);
}

TEST(KeySliceTest, SliceThatExceedsAKeyIsRefused) {
  ColumnVector keys(false);
  keys.AppendString("abc");
  ColumnVector cells(false);
  EXPECT_FALSE(AppendSlicedKeys({0, 2, 2}, keys, cells));
  EXPECT_FALSE(AppendSlicedKeys({0, 1, UINT64_MAX}, keys, cells));
  ASSERT_TRUE(AppendSlicedKeys({0, 1, 1}, keys, cells));
  EXPECT_EQ(cells.GetEntry(0), "b");
}

}  // namespace
}  // namespace nyala::storage
