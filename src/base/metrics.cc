#include "base/metrics.h"

#include "absl/strings/str_cat.h"
#include "absl/strings/str_replace.h"

namespace nyala {

std::string FormatLabels(const MetricLabels& labels) {
  std::string text;
  for (const auto& [name, value] : labels) {
    absl::StrAppend(&text, text.empty() ? "" : ",", name, "=\"",
                    absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}),
                    "\"");
  }
  return absl::StrCat("{", text, "}");
}

Metric& Metrics::GetMetric(std::string_view name) {
  const std::lock_guard lock(mutex_);
  const auto found = metrics_.find(name);
  return found != metrics_.end() ? found->second : metrics_[std::string(name)];
}

Histogram& Metrics::GetHistogram(const std::string& name) {
  const std::lock_guard lock(mutex_);
  return histograms_[name];
}

std::map<std::string, const Histogram*> Metrics::ListHistograms() const {
  const std::lock_guard lock(mutex_);
  std::map<std::string, const Histogram*> histograms;
  for (const auto& [name, histogram] : histograms_) histograms.emplace(name, &histogram);
  return histograms;
}

MetricValues Metrics::GetValues() const {
  const std::lock_guard lock(mutex_);
  MetricValues values;
  for (const auto& [name, metric] : metrics_) values.emplace(name, metric.value());
  return values;
}

}  // namespace nyala
