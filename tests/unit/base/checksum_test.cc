#include "base/checksum.h"

#include <gtest/gtest.h>

#include <string>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace nyala {
namespace {

TEST(ChecksumTest, EveryInstructionSetAndSplitGivesXxh3) {
  std::string bytes;
  for (size_t size = 0; size < 5000; ++size) {
    const uint64_t seed = size % 2 * size;
    const uint64_t expected = XXH3_64bits_withSeed(bytes.data(), size, seed);
    ASSERT_EQ(ComputeChecksum(bytes, seed), expected) << size;
    ChecksumBuilder builder(seed);
    builder.Append(bytes.substr(0, size / 8));
    builder.Append(bytes.substr(size / 8));
    ASSERT_EQ(builder.GetChecksum(), expected) << size;
    bytes.push_back(static_cast<char>(expected));
  }
}

}  // namespace
}  // namespace nyala
