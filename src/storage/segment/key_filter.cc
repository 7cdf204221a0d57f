#include "storage/segment/key_filter.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace nyala::storage {
namespace {

constexpr size_t kBitsPerKey = 12;  // About 1% false positives.

}  // namespace

KeyFilter::KeyFilter(std::span<const uint64_t> key_hashes)
    : words_(key_hashes.size() * kBitsPerKey / 64 + 1) {
  std::ranges::fill(words_, 0);
  for (const uint64_t key_hash : key_hashes) words_[SelectWord(key_hash)] |= SelectBits(key_hash);
}

KeyFilter::KeyFilter(std::string_view bytes) : words_(bytes.size() / sizeof(uint64_t)) {
  std::memcpy(words_.data(), bytes.data(), words_.size() * sizeof(uint64_t));
}

void KeySketch::AddKey(uint64_t key_hash) {
  uint8_t& rank = registers[key_hash % registers.size()];
  rank = std::max<uint8_t>(rank, std::countl_zero(key_hash) + 1);
}

void KeySketch::Include(const KeySketch& other) {
  for (size_t index = 0; index < registers.size(); ++index) {
    registers[index] = std::max(registers[index], other.registers[index]);
  }
}

double KeySketch::EstimateKeyCount() const {
  constexpr double kBiasCorrection = 0.709;  // For 64 registers.
  const auto register_count = static_cast<double>(registers.size());
  double sum = 0;
  for (const uint8_t rank : registers) sum += 1 / static_cast<double>(uint64_t{1} << (rank & 63));
  const double estimate = kBiasCorrection * register_count * register_count / sum;
  const auto empty_count = static_cast<double>(std::ranges::count(registers, 0));
  if (estimate > 2.5 * register_count || empty_count == 0) return estimate;
  return register_count * std::log(register_count / empty_count);
}

}  // namespace nyala::storage
