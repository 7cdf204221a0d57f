#include <algorithm>

#include "base/cpu_dispatch.h"
#include "storage/encoding/decimal_floats.h"
#include "storage/encoding/integer_encoding.h"

namespace nyala::storage {
namespace {

// An encoding other than kBitPacked holds nested sequences, down to this depth.
constexpr int kMaxDepth = 8;
constexpr size_t kShortRunLength = 8;

void DecodeSequence(ByteReader& reader, int depth, std::span<int64_t> values);

void DecodeDelta(ByteReader& reader, int depth, std::span<int64_t> values) {
  if (values.size() < 2) return reader.MarkFailed();
  uint64_t sum = 0;
  values[0] = static_cast<int64_t>(ReadSigned(reader));
  DecodeSequence(reader, depth + 1, values.subspan(1));
  if (!reader.ok()) return;
  for (int64_t& value : values) value = static_cast<int64_t>(sum += value);
}

// Returns whether the runs fill `values` exactly.
NYALA_VECTORIZED bool ExpandRuns(std::span<const int64_t> run_values, const int64_t* run_lengths,
                                 std::span<int64_t> values) {
  for (const int64_t value : run_values) {
    const auto length = static_cast<uint64_t>(*run_lengths++);
    if (length > values.size()) return false;
    // A loop of constant length is not mispredicted. The next run overwrites the excess.
    if (length <= kShortRunLength && kShortRunLength <= values.size()) {
      std::fill_n(values.data(), kShortRunLength, value);
    } else {
      std::fill_n(values.data(), length, value);
    }
    values = values.subspan(length);
  }
  return values.empty();
}

void DecodeRunLength(ByteReader& reader, int depth, std::span<int64_t> values) {
  const uint64_t run_count = reader.ReadVarint();
  if (run_count == 0 || run_count > values.size()) return reader.MarkFailed();
  PodBuffer<int64_t> run_values(run_count);
  PodBuffer<int64_t> run_lengths(run_count);
  DecodeSequence(reader, depth + 1, run_values);
  DecodeSequence(reader, depth + 1, run_lengths);
  if (!reader.ok()) return;
  if (!ExpandRuns(run_values, run_lengths.data(), values)) reader.MarkFailed();
}

void DecodeDictionary(ByteReader& reader, int depth, std::span<int64_t> values) {
  const uint64_t entry_count = reader.ReadVarint();
  if (entry_count == 0 || entry_count > values.size()) return reader.MarkFailed();
  PodBuffer<int64_t> entries(entry_count);
  DecodeSequence(reader, depth + 1, entries);
  DecodeSequence(reader, depth + 1, values);
  if (!reader.ok()) return;
  for (int64_t& value : values) {
    if (static_cast<uint64_t>(value) >= entry_count) return reader.MarkFailed();
    value = entries[value];
  }
}

void DecodePatched(ByteReader& reader, int depth, std::span<int64_t> values) {
  const uint64_t patch_count = reader.ReadVarint();
  if (patch_count == 0 || patch_count > values.size()) return reader.MarkFailed();
  PodBuffer<int64_t> indexes(patch_count);
  PodBuffer<int64_t> patch_values(patch_count);
  DecodeSequence(reader, depth + 1, indexes);
  DecodeSequence(reader, depth + 1, patch_values);
  DecodeSequence(reader, depth + 1, values);
  if (!reader.ok()) return;
  for (size_t patch = 0; patch < patch_count; ++patch) {
    if (static_cast<uint64_t>(indexes[patch]) >= values.size()) return reader.MarkFailed();
    values[indexes[patch]] = patch_values[patch];
  }
}

NYALA_VECTORIZED void ScaleValues(uint64_t base, uint64_t factor, std::span<int64_t> values) {
  for (int64_t& value : values) value = static_cast<int64_t>(base + factor * value);
}

void DecodeScaled(ByteReader& reader, int depth, std::span<int64_t> values) {
  const uint64_t base = ReadSigned(reader);
  const uint64_t factor = reader.ReadVarint();
  DecodeSequence(reader, depth + 1, values);
  if (reader.ok()) ScaleValues(base, factor, values);
}

void DecodeDecimalFloats(ByteReader& reader, int depth, bool is_float32,
                         std::span<int64_t> values) {
  const auto exponent = reader.ReadFixed<uint8_t>();
  if (exponent > kMaxDecimalExponent) return reader.MarkFailed();
  DecodeSequence(reader, depth + 1, values);
  if (reader.ok()) ConvertNumeratorsToFloats({is_float32, exponent}, values);
}

void DecodeSequence(ByteReader& reader, int depth, std::span<int64_t> values) {
  const auto encoding = static_cast<IntegerEncoding>(reader.ReadFixed<uint8_t>());
  if (depth > kMaxDepth) return reader.MarkFailed();
  switch (encoding) {
    case IntegerEncoding::kBitPacked:
      return UnpackBits(reader, values);
    case IntegerEncoding::kDelta:
      return DecodeDelta(reader, depth, values);
    case IntegerEncoding::kRunLength:
      return DecodeRunLength(reader, depth, values);
    case IntegerEncoding::kDictionary:
      return DecodeDictionary(reader, depth, values);
    case IntegerEncoding::kPatched:
      return DecodePatched(reader, depth, values);
    case IntegerEncoding::kScaled:
      return DecodeScaled(reader, depth, values);
    case IntegerEncoding::kDecimalFloat64:
      return DecodeDecimalFloats(reader, depth, /*is_float32=*/false, values);
    case IntegerEncoding::kDecimalFloat32:
      return DecodeDecimalFloats(reader, depth, /*is_float32=*/true, values);
  }
  reader.MarkFailed();
}

}  // namespace

void DecodeIntegers(ByteReader& reader, std::span<int64_t> values) {
  DecodeSequence(reader, 0, values);
}

}  // namespace nyala::storage
