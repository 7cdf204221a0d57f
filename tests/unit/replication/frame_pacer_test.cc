#include "replication/transport/frame_pacer.h"

#include <gtest/gtest.h>

#include "unit/replication/list_cluster.h"

namespace nyala::replication {
namespace {

Duration GetSteadyInterval(Duration queueing_delay, size_t byte_count) {
  FramePacer pacer;
  for (int frame = 0; frame < 20'000; ++frame) pacer.RecordFrame(queueing_delay, byte_count);
  return std::chrono::round<std::chrono::milliseconds>(pacer.GetInterval());
}

TEST(FramePacerTest, OnlySmallFramesThatQueueArePaced) {
  EXPECT_EQ(GetSteadyInterval(2ms, 400), 12ms);
  EXPECT_EQ(GetSteadyInterval(10s, 400), 20ms);
  EXPECT_EQ(GetSteadyInterval(900us, 400), 0ms);
  EXPECT_EQ(GetSteadyInterval(5ms, 8 * kKiB), 0ms);
}

TEST(FramePacerTest, DelayExcludesAConstantOffsetAndAnOldClockStep) {
  QueueingDelayEstimator estimator;
  const MonotonicTime start_time(1h);
  EXPECT_EQ(estimator.MeasureDelay(-24h, start_time), 0ms);
  EXPECT_EQ(estimator.MeasureDelay(-24h - 7ms, start_time + 1s), 7ms);
  EXPECT_EQ(estimator.MeasureDelay(-25h, start_time + 4s), 1h);
  EXPECT_EQ(estimator.MeasureDelay(-25h, start_time + 7s), 0ms);
}

TEST(FramePacerTest, ServersPaceFramesOnlyWhileTheirLinksQueue) {
  ListCluster cluster(3);
  cluster.CreateTablets(3, /*spreads_leaders=*/true);
  const auto append_commands = [&] {
    for (int round = 0; round < 1000; ++round) cluster.AppendToAll(1);
  };
  append_commands();
  EXPECT_EQ(cluster.GetCounter("peer_delayed_flushes_total"), 0);

  for (size_t server = 0; server < 3; ++server) {
    cluster.world().network().SetLinkDelay(cluster.GetNode(server).name(),
                                           cluster.GetNode((server + 1) % 3).name(), 20ms);
  }
  append_commands();
  EXPECT_GT(cluster.GetCounter("peer_delayed_flushes_total"), 0);
  EXPECT_TRUE(cluster.world().RunUntil([&] { return cluster.HasConverged(); }));

  cluster.world().network().Heal();
  append_commands();
  EXPECT_EQ(cluster.GetHost(0).GetFrameInterval(), 0ms);
  EXPECT_EQ(cluster.GetCounter("elections_started_total"), 3);
}

TEST(FramePacerTest, EntriesThatArriveDuringASyncShareAFrame) {
  constexpr int kEntryCount = 2000;
  ListCluster cluster(3);
  cluster.CreateTablets(1);
  cluster.AppendToAll(1);
  Replica& leader = cluster.GetLeader(cluster.tablet_ids().front());
  const int64_t earlier_count = cluster.GetCounter("peer_frames_sent_total");
  for (int index = 0; index < kEntryCount; ++index) {
    ASSERT_TRUE(leader.Propose(SharedBuffer(std::to_string(index))).ok());
    cluster.world().RunFor(20us);
  }
  EXPECT_TRUE(cluster.world().RunUntil([&] { return cluster.HasConverged(); }));
  EXPECT_LT(cluster.GetCounter("peer_frames_sent_total") - earlier_count, kEntryCount / 2);
}

}  // namespace
}  // namespace nyala::replication
