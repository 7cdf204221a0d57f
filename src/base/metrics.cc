#include "base/metrics.h"

namespace nyala {

Metric& Metrics::GetMetric(std::string_view name) {
  const std::lock_guard lock(mutex_);
  const auto found = metrics_.find(name);
  return found != metrics_.end() ? found->second : metrics_[std::string(name)];
}

MetricValues Metrics::GetValues() const {
  const std::lock_guard lock(mutex_);
  MetricValues values;
  for (const auto& [name, metric] : metrics_) values.emplace(name, metric.value());
  return values;
}

}  // namespace nyala
