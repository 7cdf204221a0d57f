#include "storage/encoding/decimal_floats.h"

#include <array>
#include <bit>
#include <limits>

#include "base/cpu_dispatch.h"
#include "storage/encoding/column_vector.h"

namespace nyala::storage {
namespace {

constexpr std::array<double, kMaxDecimalExponent + 1> kPowersOfTen = {
    1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12};

// The doubles within 2^51 of this one are consecutive integers, and so are their bits. An addition
// therefore converts between both types, with the vector instructions of every processor.
constexpr double kBias = 0x1.8p52;
constexpr auto kBiasBits = std::bit_cast<uint64_t>(kBias);
constexpr uint64_t kMaxNumerator = uint64_t{1} << 48;

template <typename Float, typename Bits>
void MultiplyFloats(double factor, std::span<int64_t> values) {
  for (int64_t& value : values) {
    const double number = std::bit_cast<Float>(FlipFloatBits(static_cast<Bits>(value)));
    const uint64_t numerator = std::bit_cast<uint64_t>(number * factor + kBias) - kBiasBits;
    // Excludes NaN, whose bits not every processor preserves.
    value = numerator + kMaxNumerator < 2 * kMaxNumerator ? static_cast<int64_t>(numerator) : 0;
  }
}

// IEEE 754 rounds a division correctly, so the result is the same on every machine, and is the
// double that a parser gives for the decimal text.
template <typename Float, typename Bits>
void DivideNumerators(double divisor, std::span<int64_t> values) {
  for (int64_t& value : values) {
    const double numerator = std::bit_cast<double>(kBiasBits + value) - kBias;
    value = FlipFloatBits(std::bit_cast<Bits>(static_cast<Float>(numerator / divisor)));
  }
}

size_t CountExceptions(DecimalFormat format, std::span<const int64_t> values) {
  PodBuffer<int64_t> restored;
  restored.AppendAll(values);
  ConvertFloatsToNumerators(format, restored);
  ConvertNumeratorsToFloats(format, restored);
  size_t count = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    count += restored[index] != values[index] ? 1 : 0;
  }
  return count;
}

}  // namespace

NYALA_VECTORIZED void ConvertFloatsToNumerators(DecimalFormat format, std::span<int64_t> values) {
  const double factor = kPowersOfTen[format.exponent];
  if (format.is_float32) return MultiplyFloats<float, int32_t>(factor, values);
  MultiplyFloats<double, int64_t>(factor, values);
}

NYALA_VECTORIZED void ConvertNumeratorsToFloats(DecimalFormat format, std::span<int64_t> values) {
  const double divisor = kPowersOfTen[format.exponent];
  if (format.is_float32) return DivideNumerators<float, int32_t>(divisor, values);
  DivideNumerators<double, int64_t>(divisor, values);
}

std::optional<DecimalFormat> ChooseDecimalFormat(std::span<const int64_t> sample, bool is_float32) {
  constexpr double kBitsPerDigit = 3.32;
  const size_t exception_bits = is_float32 ? 40 : 72;
  std::optional<DecimalFormat> best_format;
  double best_bits = std::numeric_limits<double>::max();
  for (uint8_t exponent = 0; exponent <= kMaxDecimalExponent; ++exponent) {
    const double digit_bits = kBitsPerDigit * static_cast<double>(exponent * sample.size());
    if (digit_bits >= best_bits) break;
    const size_t exception_count = CountExceptions({is_float32, exponent}, sample);
    const double bits = digit_bits + static_cast<double>(exception_count * exception_bits);
    if (3 * exception_count <= sample.size() && bits < best_bits) {
      best_format = {is_float32, exponent};
      best_bits = bits;
    }
  }
  return best_format;
}

}  // namespace nyala::storage
