// Compares the rows of all replicas of tablets at one timestamp.
#pragma once

#include <string>
#include <vector>

#include "client/admin/tablet_health.h"
#include "client/core_context.h"

namespace nyala::client {

struct ChecksumTarget {
  TabletId tablet_id;
  std::vector<ServerId> servers;  // The leader first.
};

struct ChecksumOutcome {
  bool is_mismatch = false;
  std::string problem;  // Empty if all replicas agree.
};

// Gives one outcome per target. `survey` supplies the addresses, and outlives the callback.
void VerifyChecksums(CoreContext& context, const ReplicaSurvey& survey,
                     std::vector<ChecksumTarget> targets, MonotonicTime deadline,
                     absl::AnyInvocable<void(std::vector<ChecksumOutcome>)> on_done);

}  // namespace nyala::client
