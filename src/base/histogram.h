// A histogram of durations.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/units.h"

namespace nyala {

// Thread-safe. The buckets' upper bounds double from 125 us to 16.384 s, and the last is infinite.
class Histogram {
 public:
  static constexpr size_t kBucketCount = 19;

  static double GetUpperBoundSeconds(size_t bucket_index);

  // Interpolates within a bucket, as Prometheus does. Returns 0 if all of `counts` are zero.
  static double EstimateQuantileSeconds(std::span<const uint64_t> counts, double quantile);

  Histogram();
  Histogram(Histogram&&) noexcept;
  Histogram& operator=(Histogram&&) noexcept;
  ~Histogram();

  void RecordDuration(Duration duration);

  std::vector<uint64_t> GetCounts() const;  // By bucket; not cumulative.
  Duration GetSum() const;

 private:
  struct State;  // Keeps Boost.Histogram out of this widely included header.

  std::unique_ptr<State> state_;
};

}  // namespace nyala
