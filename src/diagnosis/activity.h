// Ranks and merges the reports of proto/activity.proto.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "proto/activity.pb.h"

namespace nyala::diagnosis {

// The mean number of requests in progress, by which clients are ranked.
double GetConcurrency(const proto::RequestTraffic& traffic);
double GetBytesPerSecond(const proto::RequestTraffic& traffic);

// Of one core.
inline double GetLoadPercent(uint64_t load) { return static_cast<double>(load) / 1e4; }

// Sorts each list, and keeps its `max_entry_count` heaviest entries. A list of usages keeps as many
// of the largest too.
void KeepHeaviestEntries(proto::GetActivityResponse& activity, size_t max_entry_count);

// Sums the reports of several servers. A scan, client or table that is in several becomes one
// entry.
proto::GetActivityResponse MergeActivity(std::span<const proto::GetActivityResponse> reports,
                                         size_t max_entry_count);

}  // namespace nyala::diagnosis
