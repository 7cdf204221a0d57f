// Measures the time from the suspicion of a server until the tablets that it led have leaders
// again.
#pragma once

#include <vector>

#include "absl/functional/function_ref.h"
#include "base/ids.h"
#include "runtime/runtime.h"

namespace nyala::replication {

class FailoverTimer {
 public:
  explicit FailoverTimer(const Runtime& runtime) : runtime_(runtime) {}

  // Replaces the running measurement, unless `tablet_ids` is empty.
  void StartMeasurement(std::vector<TabletId> tablet_ids);

  // Logs the duration once `has_leader` has been true of every tablet.
  void CheckCompletion(absl::FunctionRef<bool(TabletId)> has_leader);

 private:
  const Runtime& runtime_;
  std::vector<TabletId> pending_tablet_ids_;
  size_t tablet_count_ = 0;
  MonotonicTime start_time_;
};

}  // namespace nyala::replication
