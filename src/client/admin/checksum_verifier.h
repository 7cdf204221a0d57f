// Compares the rows of all replicas of each tablet at one timestamp.
#pragma once

#include <string>
#include <vector>

#include "client/admin/tablet_health.h"
#include "client/core_context.h"

namespace nyala::client {

struct ChecksumTarget {
  TabletId tablet_id;
  ServerIds servers;  // The leader first.
};

struct ChecksumOutcome {
  bool is_mismatch = false;
  std::string problem;   // Empty if all replicas agree.
  absl::Status refusal;  // Not OK if a server refused the caller's role.
};

// Gives one outcome per target. `survey` supplies the addresses, and outlives the callback. Targets
// are verified in batches with one leader, of which a bounded number are in progress.
void VerifyChecksums(CoreContext& context, const ReplicaSurvey& survey,
                     std::vector<ChecksumTarget> targets, Duration batch_timeout,
                     absl::AnyInvocable<void(std::vector<ChecksumOutcome>)> on_done);

}  // namespace nyala::client
