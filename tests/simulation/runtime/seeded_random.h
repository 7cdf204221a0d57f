// The simulator's source of randomness.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <iterator>

#include "runtime/runtime.h"

namespace nyala::simulation {

// SplitMix64. Its output is the same with every compiler and standard library.
class SeededRandom final : public Random {
 public:
  explicit SeededRandom(uint64_t seed) : state_(seed) {}

  uint64_t GenerateUint64() override {
    uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

  // Returns true with a probability of `percent` / 100.
  bool GenerateBool(uint64_t percent = 50) { return GenerateBelow(100) < percent; }

  // Both bounds are inclusive, here and below.
  uint64_t GenerateInRange(uint64_t minimum, uint64_t maximum) {
    return minimum + GenerateBelow(maximum - minimum + 1);
  }

  // Each power of two between `minimum`, which must be positive, and `maximum` is equally likely.
  uint64_t GenerateLogUniform(uint64_t minimum, uint64_t maximum) {
    const uint64_t octave = GenerateBelow(std::bit_width(maximum / minimum));
    const uint64_t lower_bound = minimum << octave;
    return GenerateInRange(lower_bound, std::min(maximum, 2 * lower_bound));
  }

  // Log-uniform. `minimum` must be positive.
  Duration GenerateDuration(Duration minimum, Duration maximum) {
    return Duration(GenerateLogUniform(minimum.count(), maximum.count()));
  }

  // `container` must not be empty.
  template <typename Container>
  auto& ChooseElement(Container& container) {
    return *std::next(std::begin(container), GenerateBelow(std::size(container)));
  }

 private:
  uint64_t state_;
};

}  // namespace nyala::simulation
