#include "storage/open_file_cache.h"

#include <gtest/gtest.h>

#include <memory>

#include "unit/storage/test_server.h"

namespace nyala::storage {
namespace {

TEST(OpenFileCacheTest, ClosesTheLeastRecentlyUsedFileAndAllModesOfAnErasedOne) {
  TestServer server({});
  OpenFileCache cache(3);
  const auto insert_file = [&](uint64_t file_id, CacheMode mode) {
    const std::shared_ptr<File> file =
        server.node().disk().OpenFile("/file", OpenMode::kCreateNew).value();
    EXPECT_TRUE(server.node().disk().Remove("/file").ok());
    cache.InsertFile(file_id, mode, file);
    return std::weak_ptr(file);
  };
  const auto oldest = insert_file(1, CacheMode::kSequential);
  const auto unused = insert_file(2, CacheMode::kRandom);
  const auto other_mode = insert_file(1, CacheMode::kBypass);
  EXPECT_TRUE(insert_file(1, CacheMode::kBypass).expired());
  EXPECT_EQ(cache.FindFile(1, CacheMode::kRandom), nullptr);
  EXPECT_EQ(cache.FindFile(1, CacheMode::kSequential), oldest.lock());

  const auto newest = insert_file(3, CacheMode::kRandom);
  EXPECT_TRUE(unused.expired());
  EXPECT_FALSE(oldest.expired() || other_mode.expired());
  cache.EraseFile(1);
  EXPECT_TRUE(oldest.expired() && other_mode.expired());
  EXPECT_FALSE(newest.expired());
}

}  // namespace
}  // namespace nyala::storage
