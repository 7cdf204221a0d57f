// Represents floating-point numbers as integer numerators of a power of ten. The idea is that of
// ALP (Afroozeh, Kuffo and Boncz, SIGMOD 2024). Numbers are results of ConvertCellToInteger().
#pragma once

#include <cstdint>
#include <optional>
#include <span>

namespace nyala::storage {

inline constexpr uint8_t kMaxDecimalExponent = 12;

struct DecimalFormat {
  bool is_float32 = false;
  uint8_t exponent = 0;  // At most kMaxDecimalExponent.
};

// Returns the format that stores `sample` in the fewest bits, if any represents most of it.
std::optional<DecimalFormat> ChooseDecimalFormat(std::span<const int64_t> sample, bool is_float32);

// Replaces each number by its rounded numerator. The format represents a number only if
// ConvertNumeratorsToFloats() restores it; the numerators of the others are arbitrary.
void ConvertFloatsToNumerators(DecimalFormat format, std::span<int64_t> values);

// Accepts any integers.
void ConvertNumeratorsToFloats(DecimalFormat format, std::span<int64_t> values);

}  // namespace nyala::storage
