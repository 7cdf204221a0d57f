// Metrics in Prometheus's text format, version 0.0.4. journal/decisions/metrics.md says why no
// library writes it. metric_descriptions.tsv has each family's help text, and the roles that export
// it.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/metrics.h"

namespace nyala::daemon {

// Each name gets the prefix "nyala_", and times are converted to seconds. A counter of `role` that
// has not counted yet is written as 0, so that a rate shows its first event.
std::string FormatMetrics(const MetricValues& values, const std::string& role);

std::string FormatHistograms(const std::map<std::string, const Histogram*>& histograms);

// The CPU time, memory, threads, descriptors and start time of this process.
std::string FormatProcessMetrics(uint64_t start_wall_time_nanos);

}  // namespace nyala::daemon
