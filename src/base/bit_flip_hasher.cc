#include "base/bit_flip_hasher.h"

#include "base/checksum.h"
#include "base/coding.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace nyala {
namespace {

constexpr size_t kLaneCount = 8;
constexpr size_t kLaneBytes = sizeof(uint64_t);
constexpr size_t kStripeBytes = kLaneCount * kLaneBytes;
constexpr size_t kBlockBytes = 16 * kStripeBytes;

// Offsets in XXH3's default secret.
constexpr size_t kScrambleSecretOffset = 128;
constexpr size_t kLastStripeSecretOffset = 121;
constexpr size_t kMergeSecretOffset = 11;

uint64_t LoadKey(size_t secret_offset, size_t lane) {
  return XXH_readLE64(XXH3_kSecret + secret_offset + lane * kLaneBytes);
}

size_t GetSecretOffset(size_t byte_index) {
  return byte_index % kBlockBytes / kStripeBytes * kLaneBytes;
}

uint64_t MultiplyHalves(uint64_t value) { return (value & UINT32_MAX) * (value >> 32); }

uint64_t ScrambleAccumulator(uint64_t value, uint64_t key) {
  return (value ^ value >> 47 ^ key) * XXH_PRIME32_1;
}

}  // namespace

BitFlipHasher::BitFlipHasher(std::string_view bytes) : bytes_(bytes) {
  if (bytes.size() <= XXH3_MIDSIZE_MAX) return;
  blocks_.resize((bytes.size() - 1) / kBlockBytes + 1);
  const auto add_stripe = [&](Block& block, size_t byte_index, size_t secret_offset) {
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      const auto word = LoadFixed<uint64_t>(&bytes[byte_index + lane * kLaneBytes]);
      block.addends[lane] += MultiplyHalves(word ^ LoadKey(secret_offset, lane));
      block.addends[lane ^ 1] += word;
    }
  };
  for (size_t index = 0; index + kStripeBytes < bytes.size(); index += kStripeBytes) {
    add_stripe(blocks_[index / kBlockBytes], index, GetSecretOffset(index));
  }
  add_stripe(blocks_.back(), bytes.size() - kStripeBytes, kLastStripeSecretOffset);
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    scramble_keys_[lane] = LoadKey(kScrambleSecretOffset, lane);
  }
  Accumulators accumulators = XXH3_INIT_ACC;
  for (Block& block : blocks_) {
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      block.sums[lane] = accumulators[lane] + block.addends[lane];
      accumulators[lane] = ScrambleAccumulator(block.sums[lane], scramble_keys_[lane]);
    }
  }
}

uint64_t BitFlipHasher::ComputeFlippedChecksum(size_t byte_index, int bit_index) {
  // The last stripe overlaps its predecessor.
  if (blocks_.empty() || byte_index + kStripeBytes >= bytes_.size()) {
    const char original = bytes_[byte_index];
    bytes_[byte_index] = static_cast<char>(original ^ (1 << bit_index));
    const uint64_t checksum = ComputeChecksum(bytes_);
    bytes_[byte_index] = original;
    return checksum;
  }
  const size_t lane = byte_index % kStripeBytes / kLaneBytes;
  const uint64_t key = LoadKey(GetSecretOffset(byte_index), lane);
  const auto word = LoadFixed<uint64_t>(&bytes_[byte_index - byte_index % kLaneBytes]);
  const uint64_t flipped_word = word ^ uint64_t { 1 } << (byte_index % kLaneBytes * 8 + bit_index);
  const Accumulators& sums = blocks_[byte_index / kBlockBytes].sums;
  uint64_t sum = sums[lane] - MultiplyHalves(word ^ key) + MultiplyHalves(flipped_word ^ key);
  uint64_t neighbor_sum = sums[lane ^ 1] - word + flipped_word;
  for (size_t index = byte_index / kBlockBytes + 1; index < blocks_.size(); ++index) {
    sum = ScrambleAccumulator(sum, scramble_keys_[lane]) + blocks_[index].addends[lane];
    neighbor_sum = ScrambleAccumulator(neighbor_sum, scramble_keys_[lane ^ 1]) +
                   blocks_[index].addends[lane ^ 1];
  }
  Accumulators accumulators = blocks_.back().sums;
  accumulators[lane] = sum;
  accumulators[lane ^ 1] = neighbor_sum;
  return XXH3_mergeAccs(accumulators.data(), XXH3_kSecret + kMergeSecretOffset,
                        bytes_.size() * XXH_PRIME64_1);
}

}  // namespace nyala
