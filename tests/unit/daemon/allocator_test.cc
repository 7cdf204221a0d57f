#include "daemon/allocator.h"

#include <gtest/gtest.h>

#include <string>

#include "daemon/process_usage.h"

namespace nyala::daemon {
namespace {

int64_t CountFaultsOfLargeBlocks(uint64_t memory_limit_bytes) {
  SizeAllocator(memory_limit_bytes);
  const int64_t start_count = GetCpuUsage().page_fault_count;
  for (int round = 0; round < 20; ++round) {
    EXPECT_EQ(std::string(12 * kMiB, 'x').find('y'), std::string::npos);
  }
  return GetCpuUsage().page_fault_count - start_count;
}

TEST(AllocatorTest, LargeBlocksAreReusedOnlyUnderALargeMemoryLimit) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizers bring their own allocator";
#endif
  const int64_t small_limit_count = CountFaultsOfLargeBlocks(64 * kMiB);
  EXPECT_LT(CountFaultsOfLargeBlocks(2 * kGiB), small_limit_count / 2);
}

}  // namespace
}  // namespace nyala::daemon
