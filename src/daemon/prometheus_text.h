// Metrics in Prometheus's text format, version 0.0.4.
#pragma once

#include <cstdint>
#include <string>

#include "base/metrics.h"

namespace nyala::daemon {

// Each name gets the prefix "nyala_".
std::string FormatMetrics(const MetricValues& values);

// The CPU time, memory, threads, descriptors and start time of this process.
std::string FormatProcessMetrics(uint64_t start_wall_time_nanos);

}  // namespace nyala::daemon
