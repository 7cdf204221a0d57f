// Keeps the resident memory of a tablet server below its limit. See
// journal/decisions/memory-limit.md.
#pragma once

#include <cstdint>

#include "absl/functional/any_invocable.h"
#include "runtime/runtime.h"

namespace nyala::daemon {

// The budgets of a server leave out its connections, its replicas and the allocator's free memory.
// So this measures the process. Near the limit it first returns the free memory to the kernel, and
// if that is not enough, it shrinks the budgets until there is room again.
class MemoryLimiter {
 public:
  static constexpr uint32_t kMinBudgetPercent = 20;

  struct Callbacks {
    absl::AnyInvocable<uint64_t()> get_resident_bytes;
    absl::AnyInvocable<void()> release_free_memory;  // Runs on a worker.
    absl::AnyInvocable<void(uint32_t percent)> set_budget_percent;
  };

  MemoryLimiter(const Runtime& runtime, uint64_t limit_bytes, Callbacks callbacks);

 private:
  uint64_t MeasureUsedPercent() { return callbacks_.get_resident_bytes() * 100 / limit_bytes_; }
  void CheckMemory();
  void HandleReleasedMemory();
  void SetBudgetPercent(uint32_t percent);
  void ScheduleCheck(Duration delay);

  const Runtime runtime_;
  const uint64_t limit_bytes_;
  Callbacks callbacks_;
  Timer timer_;
  uint32_t budget_percent_ = 100;
  bool has_warned_ = false;
};

}  // namespace nyala::daemon
