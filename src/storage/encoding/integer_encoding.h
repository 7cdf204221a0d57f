// Lightweight compression of integer sequences. See docs/formats/segment.md.
#pragma once

#include <cstdint>
#include <span>

#include "base/coding.h"
#include "schema/types.h"
#include "storage/encoding/bit_packing.h"
#include "storage/encoding/encoding_set.h"
#include "storage/pod_buffer.h"

namespace nyala::storage {

inline constexpr size_t kMaxSequenceLength = 65'535;

enum class IntegerEncoding : uint8_t {
  kBitPacked = 0,
  kDelta = 1,
  kRunLength = 2,
  kDictionary = 3,
  // From EncodingSet::kFast:
  kPatched = 4,
  kScaled = 5,
  kDecimalFloat64 = 6,
  kDecimalFloat32 = 7,
};

// Appends between 1 and kMaxSequenceLength values in the encoding that is estimated to be smallest.
// The first byte is an IntegerEncoding. The length is not stored.
void EncodeIntegers(std::span<const int64_t> values, EncodingSet encodings,
                    PodBuffer<char>& output);

// Like EncodeIntegers(), for results of ConvertCellToInteger() with `kind`.
void EncodeCellIntegers(std::span<const int64_t> values, schema::TypeKind kind,
                        EncodingSet encodings, PodBuffer<char>& output);

// Fills `values`, which is not empty, from untrusted bytes. Malformed input fails `reader`.
void DecodeIntegers(ByteReader& reader, std::span<int64_t> values);

}  // namespace nyala::storage
