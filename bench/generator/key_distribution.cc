#include "generator/key_distribution.h"

namespace nyala::bench {

KeyDistribution::KeyDistribution(const TableSpec& spec, uint32_t owner)
    : spec_(spec), slice_(owner, spec.writer_count, spec.GetKeysPerWriter(), spec.zipf_exponent) {}

uint32_t KeyDistribution::DrawIndex(Random& random, double time) const {
  if (spec_.hot_fraction == 0 || random.DrawFraction() >= spec_.hot_fraction) {
    return slice_.DrawIndex(random);
  }
  const double position = (time / spec_.hot_duration + random.DrawFraction()) * spec_.hot_width;
  const uint32_t key_count = spec_.GetKeysPerWriter();
  return static_cast<uint64_t>(position * key_count) % key_count;
}

}  // namespace nyala::bench
