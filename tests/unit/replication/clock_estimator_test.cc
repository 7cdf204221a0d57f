#include "replication/clock_estimator.h"

#include <gtest/gtest.h>

namespace nyala::replication {
namespace {

constexpr Duration kFastOffset = 48h;
constexpr Duration kSlowOffset = -2h;

Duration GetOldTimestampOffset() { return -1000h; }

TEST(ClockEstimatorTest, MasterWithoutACatalogDoesNotTrustTheServerOnItsMachine) {
  ClockEstimator estimator(/*is_master=*/true, GetOldTimestampOffset);
  const ClockEstimator::Population population{.has_heard_running_servers = true,
                                              .max_sample_age = 2s};
  estimator.SetPeerOffsets({kFastOffset});
  estimator.AddTabletServerSample("fast", kFastOffset, {}, population);
  EXPECT_FALSE(estimator.estimate());
  estimator.AddTabletServerSample("right", 0s, {}, population);
  EXPECT_EQ(estimator.estimate().value().offset, 0s);
}

TEST(ClockEstimatorTest, IsolatedMasterKeepsItsEstimate) {
  ClockEstimator estimator(/*is_master=*/true, GetOldTimestampOffset);
  const ClockEstimator::Population population{.machine_count = 3,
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

TEST(ClockEstimatorTest, ServersOfOneMachineShareOneVote) {
  ClockEstimator estimator(/*is_master=*/true, GetOldTimestampOffset);
  const ClockEstimator::Population population{
      .machine_count = 3, .has_heard_running_servers = true, .max_sample_age = 2s};
  MonotonicTime now;
  for (const char* address : {"fast:1", "fast:2", "fast:3"}) {
    estimator.AddTabletServerSample(address, kFastOffset, now += 200ms, population);
    EXPECT_FALSE(estimator.estimate());
  }
  for (const char* address : {"second:1", "third:1"}) {
    estimator.AddTabletServerSample(address, 0s, now += 200ms, population);
    EXPECT_EQ(estimator.estimate().value().offset, 0s);
    EXPECT_EQ(estimator.estimate().value().max_offset, 0s);
  }
}

TEST(ClockEstimatorTest, EarlierEstimateDecidesBetweenTwoClocksUnlessTheyAgree) {
  ClockEstimator estimator(/*is_master=*/false, GetOldTimestampOffset);
  estimator.SetPeerOffsets({0s, 0s, kFastOffset});
  for (const Duration wrong_offset : {kFastOffset, -kFastOffset}) {
    estimator.SetPeerOffsets({wrong_offset, 0s});
    EXPECT_EQ(estimator.estimate().value().offset, 0s);
  }
  estimator.SetPeerOffsets({kFastOffset, kFastOffset});
  EXPECT_EQ(estimator.estimate().value().offset, kFastOffset);
}

TEST(ClockEstimatorTest, RestartedMasterWithASlowClockLowersNoEstimate) {
  for (const std::vector<Duration>& offsets : {std::vector<Duration>{0s}, {0s, kSlowOffset}}) {
    ClockEstimator estimator(/*is_master=*/false, GetOldTimestampOffset);
    estimator.SetPeerOffsets(offsets);
    estimator.SetMasterEstimate({0s, 0s});
    estimator.SetMasterEstimate({kSlowOffset, kSlowOffset});
    EXPECT_EQ(estimator.estimate().value().offset, 0s) << offsets.size();
  }
}

TEST(ClockEstimatorTest, MasterEstimateReplacesAnUnconfirmedOffset) {
  ClockEstimator estimator(/*is_master=*/false, GetOldTimestampOffset);
  estimator.SetPeerOffsets({kFastOffset});
  estimator.SetUnconfirmedOffset(kFastOffset);
  estimator.SetMasterEstimate({0s, 0s});
  EXPECT_EQ(estimator.estimate().value().offset, 0s);
}

TEST(ClockEstimatorTest, LatestTimestampDecidesBetweenTwoClocksAfterARestart) {
  for (const Duration wrong_offset : {kSlowOffset, kFastOffset, Duration(12s)}) {
    for (const Duration timestamp_offset : {-1min, 0min}) {
      ClockEstimator estimator(/*is_master=*/false, [&] { return timestamp_offset + 10s; });
      estimator.SetPeerOffsets({wrong_offset, 0s});
      EXPECT_EQ(estimator.estimate().value().offset, 0s);
    }
  }
}

TEST(ClockEstimatorTest, EarlierEstimateDecidesBetweenASoleMasterAndASoleTabletServer) {
  ClockEstimator estimator(/*is_master=*/true, GetOldTimestampOffset);
  const ClockEstimator::Population population{
      .machine_count = 1, .is_sole_master = true, .has_tablets = true, .max_sample_age = 2s};
  for (const Duration master_offset : {Duration(), kSlowOffset, kFastOffset}) {
    estimator.SetPeerOffsets({master_offset});
    estimator.AddTabletServerSample("right", 0s, {}, population);
    EXPECT_EQ(estimator.estimate().value().offset, 0s);
  }
}

TEST(ClockEstimatorTest, SoleMasterTrustsASingleTabletServerOnlyOnceTabletsExist) {
  ClockEstimator estimator(/*is_master=*/true, GetOldTimestampOffset);
  ClockEstimator::Population population{
      .machine_count = 1, .is_sole_master = true, .max_sample_age = 2s};
  estimator.SetPeerOffsets({kFastOffset});
  estimator.AddTabletServerSample("first", kFastOffset, {}, population);
  EXPECT_FALSE(estimator.estimate());
  population.has_tablets = true;
  estimator.AddTabletServerSample("first", kFastOffset, {}, population);
  EXPECT_EQ(estimator.estimate().value().offset, kFastOffset);
}

TEST(ClockEstimatorTest, RestartedSoleMasterDoesNotTrustOneOfSeveralMachines) {
  for (const size_t machine_count : {2, 3}) {
    ClockEstimator estimator(/*is_master=*/true, GetOldTimestampOffset);
    const ClockEstimator::Population population{.machine_count = machine_count,
                                                .has_heard_running_servers = true,
                                                .is_sole_master = true,
                                                .has_tablets = true,
                                                .max_sample_age = 2s};
    estimator.SetPeerOffsets({kFastOffset});
    estimator.AddTabletServerSample("fast", kFastOffset, {}, population);
    EXPECT_FALSE(estimator.estimate());
    estimator.AddTabletServerSample("right", 0s, {}, population);
    EXPECT_EQ(estimator.estimate().value().offset, 0s);
  }
}

TEST(ClockEstimatorTest, PeersUnderOneKernelShareOneVoteIfTheClusterHasAnother) {
  const ServerValues<std::optional<Duration>> servers = {{"first", "fast", kFastOffset},
                                                         {"second", "fast", kFastOffset},
                                                         {"second", "", kFastOffset},
                                                         {"silent", "", std::nullopt}};
  EXPECT_EQ(SelectOffsetPerMachine(servers, /*spans_kernels=*/true).size(), 1);
  EXPECT_EQ(SelectOffsetPerMachine(servers, /*spans_kernels=*/false).size(), 2);
}

}  // namespace
}  // namespace nyala::replication
