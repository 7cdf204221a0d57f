#include "storage/scan/version_page.h"

#include <gtest/gtest.h>

#include "absl/strings/str_cat.h"
#include "schema/change_columns.h"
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

}  // namespace
}  // namespace nyala::storage
