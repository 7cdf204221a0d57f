// Named counters, gauges and histograms of one server or client.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/histogram.h"

namespace nyala {

// By name. A name may end in Prometheus labels: table_replicas{table_id="7"}.
using MetricValues = std::map<std::string, int64_t>;

// Pairs of a name and a value, which may be any text.
using MetricLabels = std::vector<std::pair<std::string, std::string>>;
std::string FormatLabels(const MetricLabels& labels);

class Metric {
 public:
  void Add(int64_t amount = 1) { value_.fetch_add(amount, std::memory_order_relaxed); }
  void Set(int64_t value) { value_.store(value, std::memory_order_relaxed); }
  int64_t value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<int64_t> value_ = 0;
};

// Thread-safe. Names follow Prometheus conventions: a counter ends in "_total", and anything else
// is a gauge. The simulator reads the counters to show that rare paths ran.
class Metrics {
 public:
  // Creates the metric on first use. The reference stays valid, so a hot path keeps it.
  Metric& GetMetric(std::string_view name);

  void CountEvent(std::string_view name) { GetMetric(name).Add(); }

  // Like GetMetric(). The name ends in "_seconds", before any labels.
  Histogram& GetHistogram(const std::string& name);

  MetricValues GetValues() const;
  std::map<std::string, const Histogram*> ListHistograms() const;

 private:
  mutable std::mutex mutex_;
  std::map<std::string, Metric, std::less<>> metrics_;
  std::map<std::string, Histogram> histograms_;
};

}  // namespace nyala
