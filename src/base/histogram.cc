#include "base/histogram.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <numeric>
#include <tuple>

#include <boost/histogram/accumulators/count.hpp>
#include <boost/histogram/axis/regular.hpp>
#include <boost/histogram/histogram.hpp>
#include <boost/histogram/storage_adaptor.hpp>

namespace nyala {
namespace {

namespace histogram = boost::histogram;

using Axis =
    histogram::axis::regular<double, histogram::axis::transform::log, histogram::axis::null_type>;
using Storage = histogram::storage_adaptor<std::array<
    histogram::accumulators::count<uint64_t, /*ThreadSafe=*/true>, Histogram::kBucketCount>>;

// The first and the last bucket are the axis's underflow and overflow bins.
Axis MakeAxis() { return {Histogram::kBucketCount - 2, 125e-6, 16.384}; }

}  // namespace

struct Histogram::State {
  histogram::histogram<std::tuple<Axis>, Storage> counts{std::tuple(MakeAxis()), Storage()};
  std::atomic<int64_t> sum_nanos = 0;
};

double Histogram::GetUpperBoundSeconds(size_t bucket_index) {
  return MakeAxis().value(static_cast<double>(bucket_index));
}

double Histogram::EstimateQuantileSeconds(std::span<const uint64_t> counts, double quantile) {
  double rank = quantile * static_cast<double>(std::reduce(counts.begin(), counts.end()));
  if (rank == 0) return 0;
  double lower_bound = 0;
  for (size_t index = 0; index < std::min(counts.size(), kBucketCount - 1); ++index) {
    const double upper_bound = GetUpperBoundSeconds(index);
    const auto count = static_cast<double>(counts[index]);
    if (rank <= count) return lower_bound + (upper_bound - lower_bound) * rank / count;
    rank -= count;
    lower_bound = upper_bound;
  }
  return lower_bound;
}

Histogram::Histogram() : state_(std::make_unique<State>()) {}
Histogram::Histogram(Histogram&&) noexcept = default;
Histogram& Histogram::operator=(Histogram&&) noexcept = default;
Histogram::~Histogram() = default;

void Histogram::RecordDuration(Duration duration) {
  state_->counts(ToSeconds(std::max<Duration>(duration, 1ns)));
  state_->sum_nanos.fetch_add(duration.count(), std::memory_order_relaxed);
}

std::vector<uint64_t> Histogram::GetCounts() const {
  std::vector<uint64_t> counts;
  for (const auto& count : state_->counts) counts.push_back(count.value());
  return counts;
}

Duration Histogram::GetSum() const {
  return Duration(state_->sum_nanos.load(std::memory_order_relaxed));
}

}  // namespace nyala
