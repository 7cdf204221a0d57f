#include "storage/encoding/integer_encoding.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/cpu_dispatch.h"
#include "storage/encoding/dictionary_builder.h"

namespace nyala::storage {
namespace {

// An encoding other than kBitPacked holds nested sequences, down to this depth.
constexpr int kMaxDepth = 2;
// Shorter sequences are always bit-packed.
constexpr size_t kMinNestingLength = 8;
// A wider field may not fit in the eight bytes at its byte offset, so it is stored in 64 bits.
constexpr int kMaxPackedBits = 56;
// Narrower values gain too little from a dictionary to pay for the attempt.
constexpr int kMinDictionaryBits = 32;
constexpr size_t kNestedHeaderBits = 96;
constexpr size_t kShortRunLength = 8;

int64_t SubtractWrapping(int64_t left, int64_t right) {
  return static_cast<int64_t>(static_cast<uint64_t>(left) - static_cast<uint64_t>(right));
}

void AppendSigned(PodBuffer<char>& output, int64_t value) {
  AppendVarintTo(output, (static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63));
}

uint64_t ReadSigned(ByteReader& reader) {
  const uint64_t zigzag = reader.ReadVarint();
  return (zigzag >> 1) ^ (0 - (zigzag & 1));
}

struct Profile {
  int64_t minimum = 0;
  int bit_count = 0;
  size_t run_count = 1;
};

// Profiles get_value(index) for each index below `count`, which is positive.
template <typename GetValue>
Profile ComputeProfile(size_t count, GetValue get_value) {
  int64_t minimum = get_value(0);
  int64_t maximum = minimum;
  size_t run_count = 1;
  for (size_t index = 1; index < count; ++index) {
    const int64_t value = get_value(index);
    minimum = std::min(minimum, value);
    maximum = std::max(maximum, value);
    run_count += value != get_value(index - 1) ? 1 : 0;
  }
  const int bit_count = std::bit_width(static_cast<uint64_t>(SubtractWrapping(maximum, minimum)));
  return {minimum, bit_count > kMaxPackedBits ? 64 : bit_count, run_count};
}

NYALA_VECTORIZED Profile ProfileValues(std::span<const int64_t> values) {
  return ComputeProfile(values.size(), [&](size_t index) { return values[index]; });
}

NYALA_VECTORIZED Profile ProfileDeltas(std::span<const int64_t> values) {
  return ComputeProfile(values.size() - 1, [&](size_t index) {
    return SubtractWrapping(values[index + 1], values[index]);
  });
}

size_t EstimateRunLengthBits(size_t count, const Profile& profile) {
  const size_t length_bits = std::bit_width(count / profile.run_count) + 3;
  return profile.run_count * (profile.bit_count + length_bits) + kNestedHeaderBits;
}

NYALA_VECTORIZED void EncodeBitPacked(std::span<const int64_t> values, const Profile& profile,
                                      PodBuffer<char>& output) {
  output.Append(static_cast<char>(IntegerEncoding::kBitPacked));
  output.Append(static_cast<char>(profile.bit_count));
  AppendSigned(output, profile.minimum);
  const unsigned bit_count = profile.bit_count;
  const int64_t minimum = profile.minimum;
  if (bit_count == 0) return;
  char* target = output.Extend((values.size() * bit_count + 7) / 8);
  if (bit_count == 64) {
    for (size_t index = 0; index < values.size(); ++index) {
      StoreFixed(target + 8 * index, SubtractWrapping(values[index], minimum));
    }
    return;
  }
  uint64_t pending = 0;
  unsigned pending_bits = 0;  // Below 8 between values. The stores may reach into the padding.
  for (const int64_t value : values) {
    pending |= static_cast<uint64_t>(SubtractWrapping(value, minimum)) << pending_bits;
    pending_bits += bit_count;
    StoreFixed(target, pending);
    target += pending_bits / 8;
    pending >>= pending_bits & ~7U;
    pending_bits %= 8;
  }
}

// Unpacks groups of eight values, each of which takes `kBitCount` bytes. With constant offsets and
// shifts this is faster than the general loop.
template <size_t kBitCount>
void UnpackGroups(const char* packed, size_t group_count, uint64_t base,
                  int64_t* __restrict values) {
  constexpr uint64_t kMask = (uint64_t{1} << kBitCount) - 1;
  for (; group_count > 0; --group_count, packed += kBitCount, values += 8) {
#pragma GCC unroll 8
    for (size_t index = 0; index < 8; ++index) {
      const size_t bit = index * kBitCount;
      values[index] = static_cast<int64_t>(
          base + ((LoadFixed<uint64_t>(packed + bit / 8) >> (bit % 8)) & kMask));
    }
  }
}

template <size_t... kBitCounts>
constexpr auto ListUnpackers(std::index_sequence<kBitCounts...> /*bit_counts*/) {
  return std::array{&UnpackGroups<kBitCounts>...};
}
constexpr auto kUnpackers = ListUnpackers(std::make_index_sequence<kMaxPackedBits + 1>());

NYALA_VECTORIZED void DecodeBitPacked(ByteReader& reader, std::span<int64_t> values) {
  const size_t bit_count = reader.ReadFixed<uint8_t>();
  const uint64_t base = ReadSigned(reader);
  if (bit_count > kMaxPackedBits && bit_count != 64) reader.MarkFailed();
  const std::string_view packed = reader.ReadBytes((values.size() * bit_count + 7) / 8);
  if (packed.empty()) {
    std::ranges::fill(values, base);
    return;
  }
  if (bit_count == 64) {
    for (size_t index = 0; index < values.size(); ++index) {
      values[index] = static_cast<int64_t>(base + LoadFixed<uint64_t>(packed.data() + 8 * index));
    }
    return;
  }
  // The leading groups whose eight-byte loads stay inside `packed`.
  const size_t group_count = packed.size() < 8 ? 0 : (packed.size() - 8) / bit_count;
  kUnpackers[bit_count](packed.data(), group_count, base, values.data());
  // The remaining values load at most the last eight bytes, or a padded copy if there are fewer.
  char padded[8] = {};
  if (packed.size() < 8) packed.copy(padded, packed.size());
  const char* words = packed.size() < 8 ? padded : packed.data();
  const size_t last_offset = std::max<size_t>(packed.size(), 8) - 8;
  const uint64_t mask = (uint64_t{1} << bit_count) - 1;
  for (size_t index = 8 * group_count; index < values.size(); ++index) {
    const size_t bit = index * bit_count;
    const size_t offset = std::min(bit / 8, last_offset);
    const auto word = LoadFixed<uint64_t>(words + offset);
    values[index] = static_cast<int64_t>(base + ((word >> (bit - 8 * offset)) & mask));
  }
}

void EncodeSequence(std::span<const int64_t> values, int depth, PodBuffer<char>& output);
void DecodeSequence(ByteReader& reader, int depth, std::span<int64_t> values);

void EncodeDelta(std::span<const int64_t> values, int depth, PodBuffer<char>& output) {
  PodBuffer<int64_t> deltas(values.size() - 1);
  for (size_t index = 0; index < deltas.size(); ++index) {
    deltas[index] = SubtractWrapping(values[index + 1], values[index]);
  }
  output.Append(static_cast<char>(IntegerEncoding::kDelta));
  AppendSigned(output, values[0]);
  EncodeSequence(deltas, depth + 1, output);
}

void DecodeDelta(ByteReader& reader, int depth, std::span<int64_t> values) {
  if (values.size() < 2) return reader.MarkFailed();
  uint64_t sum = 0;
  values[0] = static_cast<int64_t>(ReadSigned(reader));
  DecodeSequence(reader, depth + 1, values.subspan(1));
  if (!reader.ok()) return;
  for (int64_t& value : values) value = static_cast<int64_t>(sum += value);
}

void EncodeRunLength(std::span<const int64_t> values, size_t run_count, int depth,
                     PodBuffer<char>& output) {
  PodBuffer<int64_t> run_values(run_count);
  PodBuffer<int64_t> run_lengths(run_count);  // Holds the end of each run at first.
  for (size_t index = 0, run = 0; index < values.size(); ++index) {
    run += index != 0 && values[index] != values[index - 1] ? 1 : 0;
    run_values[run] = values[index];
    run_lengths[run] = static_cast<int64_t>(index + 1);
  }
  for (size_t run = run_count - 1; run > 0; --run) run_lengths[run] -= run_lengths[run - 1];
  output.Append(static_cast<char>(IntegerEncoding::kRunLength));
  AppendVarintTo(output, run_count);
  EncodeSequence(run_values, depth + 1, output);
  EncodeSequence(run_lengths, kMaxDepth, output);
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
  DecodeSequence(reader, kMaxDepth, run_lengths);
  if (!reader.ok()) return;
  if (!ExpandRuns(run_values, run_lengths.data(), values)) reader.MarkFailed();
}

bool TryEncodeDictionary(std::span<const int64_t> values, PodBuffer<char>& output) {
  Dictionary dictionary;
  if (!BuildDictionary(
          values.size(), [&](uint32_t row) { return MixHashBits(values[row]); },
          [&](uint32_t left, uint32_t right) { return values[left] == values[right]; },
          [](uint32_t) { return true; }, dictionary)) {
    return false;
  }
  PodBuffer<int64_t> entries;
  for (const uint32_t row : dictionary.first_rows) entries.Append(values[row]);
  output.Append(static_cast<char>(IntegerEncoding::kDictionary));
  AppendVarintTo(output, entries.size());
  EncodeSequence(entries, kMaxDepth, output);
  EncodeSequence(dictionary.codes, kMaxDepth, output);
  return true;
}

void DecodeDictionary(ByteReader& reader, std::span<int64_t> values) {
  const uint64_t entry_count = reader.ReadVarint();
  if (entry_count == 0 || entry_count > values.size()) return reader.MarkFailed();
  PodBuffer<int64_t> entries(entry_count);
  DecodeSequence(reader, kMaxDepth, entries);
  DecodeSequence(reader, kMaxDepth, values);
  if (!reader.ok()) return;
  for (int64_t& value : values) {
    if (static_cast<uint64_t>(value) >= entry_count) return reader.MarkFailed();
    value = entries[value];
  }
}

void EncodeSequence(std::span<const int64_t> values, int depth, PodBuffer<char>& output) {
  const size_t count = values.size();
  const Profile profile = ProfileValues(values);
  if (depth == kMaxDepth || count < kMinNestingLength || profile.bit_count == 0) {
    return EncodeBitPacked(values, profile, output);
  }
  const Profile deltas = ProfileDeltas(values);
  size_t delta_bits = count * deltas.bit_count;
  if (depth + 1 < kMaxDepth)
    delta_bits = std::min(delta_bits, EstimateRunLengthBits(count, deltas));
  delta_bits += kNestedHeaderBits;
  const size_t run_length_bits = EstimateRunLengthBits(count, profile);
  // Bit packing decodes fastest, so another encoding has to save an eighth.
  const size_t packed_bits = count * profile.bit_count * 7 / 8;
  const size_t best_bits = std::min({packed_bits, delta_bits, run_length_bits});

  if (depth == 0 && best_bits >= count * kMinDictionaryBits &&
      TryEncodeDictionary(values, output)) {
    return;
  }
  if (best_bits == packed_bits) return EncodeBitPacked(values, profile, output);
  if (best_bits == delta_bits) return EncodeDelta(values, depth, output);
  EncodeRunLength(values, profile.run_count, depth, output);
}

void DecodeSequence(ByteReader& reader, int depth, std::span<int64_t> values) {
  const auto encoding = static_cast<IntegerEncoding>(reader.ReadFixed<uint8_t>());
  if (encoding == IntegerEncoding::kBitPacked) return DecodeBitPacked(reader, values);
  if (depth == kMaxDepth) return reader.MarkFailed();
  if (encoding == IntegerEncoding::kDelta) return DecodeDelta(reader, depth, values);
  if (encoding == IntegerEncoding::kRunLength) return DecodeRunLength(reader, depth, values);
  if (encoding == IntegerEncoding::kDictionary) return DecodeDictionary(reader, values);
  reader.MarkFailed();
}

}  // namespace

void EncodeIntegers(std::span<const int64_t> values, PodBuffer<char>& output) {
  EncodeSequence(values, 0, output);
}

void DecodeIntegers(ByteReader& reader, std::span<int64_t> values) {
  DecodeSequence(reader, 0, values);
}

}  // namespace nyala::storage
