// Integers of one bit width, relative to a base: the leaf of every integer encoding.
#pragma once

#include <cstdint>
#include <span>

#include "base/coding.h"
#include "storage/pod_buffer.h"

namespace nyala::storage {

inline int64_t SubtractWrapping(int64_t left, int64_t right) {
  return static_cast<int64_t>(static_cast<uint64_t>(left) - static_cast<uint64_t>(right));
}

inline void AppendVarintTo(PodBuffer<char>& output, uint64_t value) {
  char* end = StoreVarint(output.Extend(kMaxVarintBytes), value);
  output.Resize(end - output.data());
}

inline void AppendSigned(PodBuffer<char>& output, int64_t value) {
  AppendVarintTo(output, (static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63));
}

inline uint64_t ReadSigned(ByteReader& reader) {
  const uint64_t zigzag = reader.ReadVarint();
  return (zigzag >> 1) ^ (0 - (zigzag & 1));
}

struct IntegerProfile {
  int64_t minimum = 0;
  int64_t maximum = 0;
  int bit_count = 0;  // Of each packed value.
  size_t run_count = 1;
};

// `values` is not empty.
IntegerProfile ProfileIntegers(std::span<const int64_t> values);

// `profile` is that of `values`.
void PackBits(std::span<const int64_t> values, const IntegerProfile& profile,
              PodBuffer<char>& output);

// Malformed input fails `reader`.
void UnpackBits(ByteReader& reader, std::span<int64_t> values);

}  // namespace nyala::storage
