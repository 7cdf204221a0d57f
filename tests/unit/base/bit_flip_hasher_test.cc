#include "base/bit_flip_hasher.h"

#include <gtest/gtest.h>

#include <string>

#include "base/checksum.h"

namespace nyala {
namespace {

TEST(BitFlipHasherTest, EqualsTheChecksumOfTheFlippedBytes) {
  for (const size_t size : {1, 17, 240, 241, 256, 257, 1023, 1024, 1025, 1088, 1089, 2048, 5000}) {
    std::string bytes;
    while (bytes.size() < size) bytes.push_back(static_cast<char>(ComputeChecksum(bytes)));
    BitFlipHasher hasher(bytes);
    for (size_t byte_index = 0; byte_index < size; ++byte_index) {
      for (int bit_index = 0; bit_index < 8; ++bit_index) {
        std::string flipped = bytes;
        flipped[byte_index] ^= static_cast<char>(1 << bit_index);
        ASSERT_EQ(hasher.ComputeFlippedChecksum(byte_index, bit_index), ComputeChecksum(flipped))
            << "size " << size << ", byte " << byte_index << ", bit " << bit_index;
      }
    }
  }
}

}  // namespace
}  // namespace nyala
