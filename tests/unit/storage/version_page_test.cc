#include "storage/scan/version_page.h"

#include <gtest/gtest.h>

#include <map>

#include "absl/strings/str_cat.h"
#include "schema/change_columns.h"
#include "storage/scan/version_search.h"
#include "unit/storage/test_server.h"

namespace nyala::storage {
namespace {

constexpr size_t kRowCount = 1000;

// Returns the bytes that the disk reads for all versions of a segment with about 60 blocks.
uint64_t CountReadBytes(bool has_common_prefix) {
  TestServer server({.segment = {.block_bytes = 16 * kKiB}});
  TestTablet& tablet = server.AddTablet(
      schema::Schema::Create({{"key", {schema::TypeKind::kBinary}}}, {"key"}).value());
  const Timestamp start = server.IssueTimestamp();
  const Timestamp end = server.IssueTimestamp();
  SeededRandom random(1);
  for (size_t index = 0; index < kRowCount; ++index) {
    // The random part keeps the keys out of the cached chunks.
    std::string key = has_common_prefix ? "" : absl::StrCat(index);
    key.append(600, 'x');
    while (key.size() < 1000) AppendFixed(key, random.GenerateUint64());
    tablet.WriteRow(end, {{1, key}});
  }
  server.CheckpointAll();

  const std::shared_ptr<const TabletContents> contents = tablet.store->CaptureContents();
  uint64_t read_bytes = 0;
  server.node().disk().SetReadFault([&](const std::string&, uint64_t, uint64_t size) {
    read_bytes += size;
    return false;
  });
  VersionPageRequest request{
      .position = {start}, .complete_timestamp = end, .max_bytes = 32 * kKiB};
  size_t row_count = 0;
  while (request.position.timestamp < end) {
    schema::ColumnBatchBuilder builder(schema::ListChangeTypes(*contents->schema));
    request.position = ReadVersionPage(*contents, request, builder).value();
    row_count += builder.row_count();
  }
  EXPECT_EQ(row_count, kRowCount);
  return read_bytes;
}

TEST(VersionPageTest, KeysWithALongCommonPrefixAreNotReadForEachPage) {
  EXPECT_LT(CountReadBytes(/*has_common_prefix=*/true),
            3 * CountReadBytes(/*has_common_prefix=*/false));
}

// Most deletes have no effect, and their keys are spread over many blocks.
TEST(VersionSearchTest, DeletesArePersistentExactlyIfOneOfThemRemovedARow) {
  TestServer server({.segment = {.block_row_count = 4}});
  TestTablet& tablet = server.AddTablet(
      schema::Schema::Create({{"key", {schema::TypeKind::kBinary}}}, {"key"}).value());
  SeededRandom random(1);
  std::map<Timestamp, bool> has_effect_by_timestamp;
  for (int write_index = 0; write_index < 200; ++write_index) {
    const Timestamp timestamp = server.IssueTimestamp();
    const bool is_delete = write_index % 8 != 0;
    bool& has_effect = has_effect_by_timestamp[timestamp] = !is_delete;
    for (int row_index = 0; row_index < 12; ++row_index) {
      const ModelRow row = {{1, absl::StrCat(random.GenerateBelow(2000))}};
      has_effect |= tablet.model.FindRow(tablet.EncodeKey(row), timestamp - 1) != nullptr;
      tablet.WriteRow(timestamp, row, is_delete);
    }
    if (write_index % 10 != 9) continue;
    for (const bool is_flushed : {false, true}) {
      if (is_flushed) server.CheckpointAll();
      const auto contents = tablet.store->CaptureContents();
      for (const auto& [write_timestamp, expected] : has_effect_by_timestamp) {
        ASSERT_EQ(HasPersistentVersionAt(*contents, {}, write_timestamp).value(), expected);
        ASSERT_TRUE(!expected || HasVersionAt(*contents, write_timestamp).value());
        ASSERT_FALSE(HasPersistentVersionAt(*contents, {"a", ""}, write_timestamp).value());
      }
    }
  }
}

}  // namespace
}  // namespace nyala::storage
