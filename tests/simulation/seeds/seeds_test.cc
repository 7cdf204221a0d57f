// A fixed set of seeds. `nyala-simulate --seed N --log info` replays one.
#include <gtest/gtest.h>

#include "absl/strings/match.h"
#include "simulation/cluster/cluster_simulation.h"

namespace nyala::simulation {
namespace {

#ifdef __SANITIZE_ADDRESS__
constexpr uint64_t kSeedsPerTest = 2;  // A seed takes over ten times as long.
#else
constexpr uint64_t kSeedsPerTest = 10;
#endif
constexpr uint64_t kTestCount = 20;

class SeedRangeTest : public testing::TestWithParam<uint64_t> {};

TEST_P(SeedRangeTest, KeepsEveryPromise) {
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    EXPECT_EQ(SimulateCluster(seed).status, absl::OkStatus()) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(FirstSeed, SeedRangeTest,
                         testing::Range<uint64_t>(1, kTestCount* kSeedsPerTest + 1, kSeedsPerTest),
                         testing::PrintToStringParamName());

// In some seeds, the slow disk already fails the creation of the tables.
TEST(StallTest, SlowDiskExceedsTheWriteLatencyLimit) {
  const SimulationOptions typical{.fault_names = std::set<std::string>(),
                                  .page_cache_bytes = 64 * kKiB,
                                  .max_write_latency = 5s};
  SimulationOptions slow = typical;
  slow.server_capacity.disk.per_mib = 32s;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    if (absl::StrContains(SimulateCluster(seed, slow).status.message(), "max_write_latency") &&
        SimulateCluster(seed, typical).status.ok()) {
      return;
    }
  }
  FAIL() << "no seed stalls only with the slow disk";
}

// Abseil's hash containers and the allocator give other orders and addresses in the second run.
TEST(DeterminismTest, SameSeedGivesSameTrace) {
  for (uint64_t seed = 1; seed <= kSeedsPerTest; ++seed) {
    const SimulationResult first = SimulateCluster(seed);
    const SimulationResult second = SimulateCluster(seed);
    EXPECT_EQ(first.trace_hash, second.trace_hash) << "seed " << seed;
    EXPECT_EQ(first.counters, second.counters) << "seed " << seed;
  }
}

}  // namespace
}  // namespace nyala::simulation
