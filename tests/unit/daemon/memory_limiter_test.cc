#include "daemon/memory_limiter.h"

#include <gtest/gtest.h>

#include "simulation/runtime/simulated_world.h"

namespace nyala::daemon {
namespace {

// The limit is 100 MiB, and the budgets total 50 MiB.
class MemoryLimiterTest : public testing::Test {
 protected:
  uint64_t GetResidentBytes() const {
    return fixed_bytes_ + free_bytes_ + std::max(frozen_bytes_, budget_percent_ * kMiB / 2);
  }

  uint64_t fixed_bytes_ = 10 * kMiB;
  uint64_t free_bytes_ = 0;
  uint64_t frozen_bytes_ = 0;  // Of the budgets; stays allocated when they shrink.
  uint32_t budget_percent_ = 100;
  simulation::SimulatedWorld world_{1};
  MemoryLimiter limiter_{world_.AddNode("server").runtime(),
                         100 * kMiB,
                         {[this] { return GetResidentBytes(); }, [this] { free_bytes_ = 0; },
                          [this](uint32_t percent) { budget_percent_ = percent; }}};
};

TEST_F(MemoryLimiterTest, ReleasesFreeMemoryBeforeItShrinksTheBudgets) {
  free_bytes_ = 30 * kMiB;
  world_.RunFor(1s);
  EXPECT_EQ(free_bytes_, 0);
  EXPECT_EQ(budget_percent_, 100);
}

TEST_F(MemoryLimiterTest, SmallExcessThatFlushesDoNotFreeLeavesMostOfTheBudgets) {
  frozen_bytes_ = 50 * kMiB;
  fixed_bytes_ = 27 * kMiB;
  world_.RunFor(10s);
  EXPECT_EQ(budget_percent_, 84);
  fixed_bytes_ = 20 * kMiB;
  world_.RunFor(2s);
  EXPECT_EQ(budget_percent_, 100);
}

TEST_F(MemoryLimiterTest, BudgetsShrinkAndRecover) {
  fixed_bytes_ = 55 * kMiB;
  world_.RunFor(1s);
  EXPECT_LT(GetResidentBytes(), 85 * kMiB);
  EXPECT_GT(budget_percent_, MemoryLimiter::kMinBudgetPercent);
  fixed_bytes_ = 200 * kMiB;
  world_.RunFor(1s);
  EXPECT_EQ(budget_percent_, MemoryLimiter::kMinBudgetPercent);
  fixed_bytes_ = 10 * kMiB;
  world_.RunFor(30s);
  EXPECT_EQ(budget_percent_, 100);
}

}  // namespace
}  // namespace nyala::daemon
