// Seeded random numbers that are the same on every platform, and the workload's distributions.
#pragma once

#include <cmath>
#include <cstdint>
#include <vector>

namespace nyala::bench {

// Rows are derived with this hash, so changing it changes every workload's data.
inline uint64_t MixBits(uint64_t left, uint64_t right) {
  __uint128_t product =
      static_cast<__uint128_t>(left ^ 0x9e3779b97f4a7c15) * (right ^ 0xd1b54a32d192ed03);
  product = static_cast<__uint128_t>(static_cast<uint64_t>(product) ^ 0xa0761d6478bd642f) *
            (static_cast<uint64_t>(product >> 64) ^ 0xe7037ed1a0b428db);
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

// Maps `bits` to [0, 1).
inline double ToFraction(uint64_t bits) { return static_cast<double>(bits >> 11) * 0x1p-53; }

// Maps `bits` to [0, limit).
inline uint64_t ToBounded(uint64_t bits, uint64_t limit) {
  return static_cast<uint64_t>((static_cast<__uint128_t>(bits) * limit) >> 64);
}

class Random {
 public:
  explicit Random(uint64_t seed) : seed_(seed) {}

  uint64_t DrawBits() { return MixBits(seed_, ++counter_); }
  double DrawFraction() { return ToFraction(DrawBits()); }
  uint64_t DrawBelow(uint64_t limit) { return ToBounded(DrawBits(), limit); }

  // The time between two events of a Poisson process.
  double DrawInterval(double events_per_second) {
    return -std::log1p(-DrawFraction()) / events_per_second;
  }

  // An integer in [minimum, maximum] whose logarithm is uniform.
  uint32_t DrawLogUniform(uint32_t minimum, uint32_t maximum);

 private:
  uint64_t seed_;
  uint64_t counter_ = 0;
};

double GetLogUniformMean(uint32_t minimum, uint32_t maximum);

// The ranks slice_index, slice_index + slice_count, ... of a Zipf distribution. Drawing from each
// slice in proportion to its weight gives the whole distribution, with one owner for each key.
class ZipfSlice {
 public:
  ZipfSlice(uint32_t slice_index, uint32_t slice_count, uint64_t key_count, double exponent);

  // Returns an index in [0, key_count); 0 is the most frequent.
  uint64_t DrawIndex(Random& random) const;
  double weight() const { return weight_; }

 private:
  double IntegrateWeight(double index) const;

  uint64_t key_count_;
  double offset_;
  double power_;
  // Exact for the first indexes. An integral approximates the rest to better than 0.01%.
  std::vector<double> cumulative_weights_;
  double tail_start_;
  double weight_;
};

}  // namespace nyala::bench
