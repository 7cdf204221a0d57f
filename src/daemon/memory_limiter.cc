#include "daemon/memory_limiter.h"

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace nyala::daemon {
namespace {

// Of the limit. The margin above kCriticalPercent is for what is allocated between two checks.
constexpr uint64_t kHighPercent = 75;
constexpr uint64_t kCriticalPercent = 85;
constexpr Duration kMinCheckInterval = 20ms;
constexpr Duration kMaxCheckInterval = 1s;
// Checks are frequent enough for memory that grows at this rate.
constexpr uint64_t kMaxGrowthBytesPerMillisecond = 256 * kKiB;

// A smaller budget frees memory only once flushes have ended, and multiplies their number. So the
// budgets fall in proportion to the excess, not with the time for which it lasts.
uint32_t ComputeTargetBudgetPercent(uint64_t used_percent) {
  const uint64_t excess = std::clamp(used_percent, kHighPercent, kCriticalPercent) - kHighPercent;
  return static_cast<uint32_t>(100 - (100 - MemoryLimiter::kMinBudgetPercent) * excess /
                                         (kCriticalPercent - kHighPercent));
}

}  // namespace

MemoryLimiter::MemoryLimiter(const Runtime& runtime, uint64_t limit_bytes, Callbacks callbacks)
    : runtime_(runtime),
      limit_bytes_(limit_bytes),
      callbacks_(std::move(callbacks)),
      timer_(runtime.executor) {
  SetBudgetPercent(100);
  ScheduleCheck(kMinCheckInterval);
}

void MemoryLimiter::CheckMemory() {
  const uint64_t used_percent = MeasureUsedPercent();
  if (used_percent >= kHighPercent) {
    runtime_.metrics.CountEvent("memory_releases_total");
    // It holds the lock of the loop's arena, so it must not run at a low priority.
    return runtime_.executor.RunOnWorker(
        WorkQueue::kRead, [this] { callbacks_.release_free_memory(); },
        [this] { HandleReleasedMemory(); });
  }
  if (budget_percent_ < 100) SetBudgetPercent(budget_percent_ + 1);
  const uint64_t free_bytes = limit_bytes_ / 100 * (kHighPercent - used_percent);
  ScheduleCheck(std::chrono::milliseconds(free_bytes / kMaxGrowthBytesPerMillisecond));
}

void MemoryLimiter::HandleReleasedMemory() {
  const uint64_t used_percent = MeasureUsedPercent();
  const bool was_at_minimum = budget_percent_ == kMinBudgetPercent;
  const uint32_t budget_percent = std::clamp(ComputeTargetBudgetPercent(used_percent),
                                             budget_percent_ * 9 / 10, budget_percent_ + 1);
  if (budget_percent != budget_percent_) SetBudgetPercent(budget_percent);
  if (used_percent > 100 && was_at_minimum && !std::exchange(has_warned_, true)) {
    runtime_.logger.LogWarning(
        "resident memory is %d%% of --memory-limit with the smallest memtables and caches; raise "
        "the limit for this number of replicas and connections",
        used_percent);
  }
  // Memory that no budget covers is not worth 50 releases per second.
  ScheduleCheck(was_at_minimum ? 5 * kMinCheckInterval : kMinCheckInterval);
}

void MemoryLimiter::SetBudgetPercent(uint32_t percent) {
  budget_percent_ = percent;
  runtime_.metrics.GetMetric("memory_budget_percent").Set(percent);
  callbacks_.set_budget_percent(percent);
}

void MemoryLimiter::ScheduleCheck(Duration delay) {
  timer_.Start(
      runtime_.clock.GetMonotonicTime() + std::clamp(delay, kMinCheckInterval, kMaxCheckInterval),
      [this] { CheckMemory(); });
}

}  // namespace nyala::daemon
