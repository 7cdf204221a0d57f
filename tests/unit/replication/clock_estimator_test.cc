#include "replication/clock_estimator.h"

#include <gtest/gtest.h>

namespace nyala::replication {
namespace {

constexpr Duration kFastOffset = 48h;

TEST(ClockEstimatorTest, MasterWithoutACatalogDoesNotTrustTheServerOnItsMachine) {
  ClockEstimator estimator(/*is_master=*/true);
  const ClockEstimator::Population population{.has_heard_running_servers = true,
                                              .max_sample_age = 2s};
  estimator.SetPeerOffsets({kFastOffset});
  estimator.AddTabletServerSample("fast", kFastOffset, {}, population);
  EXPECT_FALSE(estimator.estimate());
  estimator.AddTabletServerSample("right", 0s, {}, population);
  EXPECT_EQ(estimator.estimate().value().offset, 0s);
}

TEST(ClockEstimatorTest, IsolatedMasterKeepsItsEstimate) {
  ClockEstimator estimator(/*is_master=*/true);
  const ClockEstimator::Population population{.server_count = 3,
                                              .has_heard_running_servers = true,
                                              .is_sole_master = true,
                                              .max_sample_age = 2s};
  for (const char* address : {"first", "second", "third"}) {
    estimator.AddTabletServerSample(address, 0s, {}, population);
  }
  estimator.SetPeerOffsets({kFastOffset});
  estimator.AddTabletServerSample("first", kFastOffset, MonotonicTime(10s), population);
  EXPECT_EQ(estimator.estimate().value().offset, 0s);
}

TEST(ClockEstimatorTest, EarlierEstimateDecidesBetweenTwoClocksUnlessTheyAgree) {
  ClockEstimator estimator(/*is_master=*/false);
  estimator.SetPeerOffsets({0s, 0s, kFastOffset});
  for (const Duration wrong_offset : {kFastOffset, -kFastOffset}) {
    estimator.SetPeerOffsets({wrong_offset, 0s});
    EXPECT_EQ(estimator.estimate().value().offset, 0s);
  }
  estimator.SetPeerOffsets({kFastOffset, kFastOffset});
  EXPECT_EQ(estimator.estimate().value().offset, kFastOffset);
}

}  // namespace
}  // namespace nyala::replication
