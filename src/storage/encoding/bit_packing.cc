#include "storage/encoding/bit_packing.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/cpu_dispatch.h"

namespace nyala::storage {
namespace {

// A wider field may not fit in the eight bytes at its byte offset, so it is stored in 64 bits.
constexpr int kMaxPackedBits = 56;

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

}  // namespace

NYALA_VECTORIZED IntegerProfile ProfileIntegers(std::span<const int64_t> values) {
  int64_t minimum = values[0];
  int64_t maximum = minimum;
  size_t run_count = 1;
  for (size_t index = 1; index < values.size(); ++index) {
    const int64_t value = values[index];
    minimum = std::min(minimum, value);
    maximum = std::max(maximum, value);
    run_count += value != values[index - 1] ? 1 : 0;
  }
  const int bit_count = std::bit_width(static_cast<uint64_t>(SubtractWrapping(maximum, minimum)));
  return {minimum, maximum, bit_count > kMaxPackedBits ? 64 : bit_count, run_count};
}

NYALA_VECTORIZED void PackBits(std::span<const int64_t> values, const IntegerProfile& profile,
                               PodBuffer<char>& output) {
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

NYALA_VECTORIZED void UnpackBits(ByteReader& reader, std::span<int64_t> values) {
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

}  // namespace nyala::storage
