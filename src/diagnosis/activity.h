// Ranks and merges the reports of proto/activity.proto.
#pragma once

#include <cstddef>
#include <span>

#include "proto/activity.pb.h"

namespace nyala::diagnosis {

// The mean number of requests in progress, by which clients are ranked.
double GetConcurrency(const proto::RequestTraffic& traffic);
double GetBytesPerSecond(const proto::RequestTraffic& traffic);

// Sorts the scans and the clients, and keeps the `max_entry_count` heaviest of each.
void KeepHeaviestEntries(proto::GetActivityResponse& activity, size_t max_entry_count);

// Sums the reports of several servers. A scan or a client that is in several becomes one entry.
proto::GetActivityResponse MergeActivity(std::span<const proto::GetActivityResponse> reports,
                                         size_t max_entry_count);

}  // namespace nyala::diagnosis
