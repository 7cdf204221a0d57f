// Lightweight compression of integer sequences. See docs/formats/segment.md.
#pragma once

#include <cstdint>
#include <span>

#include "base/coding.h"
#include "storage/pod_buffer.h"

namespace nyala::storage {

inline constexpr size_t kMaxSequenceLength = 65'535;

enum class IntegerEncoding : uint8_t {
  kBitPacked = 0,
  kDelta = 1,
  kRunLength = 2,
  kDictionary = 3,
};

inline void AppendVarintTo(PodBuffer<char>& output, uint64_t value) {
  char* end = StoreVarint(output.Extend(kMaxVarintBytes), value);
  output.Resize(end - output.data());
}

// Appends between 1 and kMaxSequenceLength values in the encoding that is estimated to be smallest.
// The first byte is an IntegerEncoding. The length is not stored.
void EncodeIntegers(std::span<const int64_t> values, PodBuffer<char>& output);

// Fills `values`, which is not empty, from untrusted bytes. Malformed input fails `reader`.
void DecodeIntegers(ByteReader& reader, std::span<int64_t> values);

}  // namespace nyala::storage
