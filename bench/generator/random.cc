#include "generator/random.h"

#include <algorithm>

namespace nyala::bench {
namespace {

constexpr uint64_t kExactIndexCount = 32;

}  // namespace

uint32_t Random::DrawLogUniform(uint32_t minimum, uint32_t maximum) {
  const double value = minimum * std::pow((maximum + 1.0) / minimum, DrawFraction());
  return std::clamp(static_cast<uint32_t>(value), minimum, maximum);
}

double GetLogUniformMean(uint32_t minimum, uint32_t maximum) {
  double sum = 0;
  for (uint32_t value = minimum; value <= maximum; ++value) sum += value * std::log1p(1.0 / value);
  return sum / std::log((maximum + 1.0) / minimum);
}

ZipfSlice::ZipfSlice(uint32_t slice_index, uint32_t slice_count, uint64_t key_count,
                     double exponent)
    : key_count_(key_count), offset_((slice_index + 1.0) / slice_count), power_(1 - exponent) {
  double sum = 0;
  for (uint64_t index = 0; index < std::min(key_count, kExactIndexCount); ++index) {
    sum += std::pow(static_cast<double>(index) + offset_, -exponent);
    cumulative_weights_.push_back(sum);
  }
  tail_start_ = IntegrateWeight(static_cast<double>(cumulative_weights_.size()));
  weight_ = sum + IntegrateWeight(static_cast<double>(key_count)) - tail_start_;
}

double ZipfSlice::IntegrateWeight(double index) const {
  return std::pow(index - 0.5 + offset_, power_) / power_;
}

uint64_t ZipfSlice::DrawIndex(Random& random) const {
  const double position = random.DrawFraction() * weight_;
  if (position < cumulative_weights_.back()) {
    return std::ranges::upper_bound(cumulative_weights_, position) - cumulative_weights_.begin();
  }
  const double integral = position - cumulative_weights_.back() + tail_start_;
  const double index = std::pow(integral * power_, 1 / power_) + 0.5 - offset_;
  return std::min(static_cast<uint64_t>(index), key_count_ - 1);
}

}  // namespace nyala::bench
