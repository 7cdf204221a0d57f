// Gets the leader's verdict for the pages of a follower master.
#pragma once

#include <optional>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "diagnosis/health_summary.h"
#include "master/master_context.h"

namespace nyala::master {

// Callers share calls, so any number of open pages costs the leader at most one per second.
class VerdictFetcher {
 public:
  // Gets no verdict if the leader has not answered.
  using Callback = absl::AnyInvocable<void(const std::optional<diagnosis::HealthSummary>&)>;

  explicit VerdictFetcher(const MasterContext& context) : context_(context) {}

  // May call `on_done` inside this call.
  void FetchVerdict(const proto::ServerAddress& leader, Callback on_done);

 private:
  const MasterContext& context_;
  std::optional<diagnosis::HealthSummary> verdict_;
  MonotonicTime expiry_time_;
  std::vector<Callback> waiters_;  // Of the call in progress.
};

}  // namespace nyala::master
