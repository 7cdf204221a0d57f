// Computes the checksum that a string would have with one flipped bit.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace nyala {

// XXH3 adds each block of 1 KiB to eight accumulators, and then scrambles them. One bit affects
// only two of them, so a flip costs two multiplications per later block, and reads no other input.
class BitFlipHasher {
 public:
  explicit BitFlipHasher(std::string_view bytes);

  // Returns ComputeChecksum() of `bytes` with the bit `bit_index` of the byte `byte_index` flipped.
  uint64_t ComputeFlippedChecksum(size_t byte_index, int bit_index);

 private:
  using Accumulators = std::array<uint64_t, 8>;

  struct Block {
    Accumulators addends{};
    Accumulators sums{};  // After this block's addends, and before its scramble.
  };

  std::string bytes_;
  Accumulators scramble_keys_{};
  std::vector<Block> blocks_;  // Empty if XXH3 hashes `bytes_` without accumulators.
};

}  // namespace nyala
