// Decides whether a scan would give the rows that it gave, or would have given, at its timestamp.
#pragma once

#include "absl/status/status.h"
#include "client/read/scan_plan.h"

namespace nyala::client {

// Fails if the timestamp of `plan` precedes the table or its retention at `current_timestamp`, or
// if a name that the scan uses had another meaning then. Unavailable means that the description
// cannot tell until an alteration has finished.
absl::Status ValidateSnapshot(const ScanQuery& query, const ScanPlan& plan,
                              Timestamp current_timestamp);

}  // namespace nyala::client
