// A leader that resumes from an old memory image without a gap in its clocks.
#include <gtest/gtest.h>

#include <string>
#include <utility>
#include <vector>

#include "base/coding.h"
#include "base/release.h"
#include "replication/proto_conversion.h"
#include "replication/replicas/hosted_replica.h"
#include "replication/transport/frame_header.h"
#include "replication/transport/message_coding.h"
#include "rpc/frame_connection.h"
#include "unit/replication/list_cluster.h"
#include "unit/replication/scenario_steps.h"

namespace nyala::replication {
namespace {

// Acts as the original process of server 0, which replicates and commits one more entry after the
// image was taken. Server 3 only lends its network interface.
void ReplicateAsOriginalProcess(ListCluster& cluster, MonotonicTime image_time) {
  Host& leader = cluster.GetHost(0);
  const raft::Group& group = dynamic_cast<HostedReplica&>(*leader.FindReplica(kTablet)).group();
  const raft::Entry entry{.term = group.term(),
                          .timestamp = leader.GetHybridClock().GetLatestTimestamp() + 1,
                          .payload = SharedBuffer("original"),
                          .type = raft::EntryType::kCommand};
  const Runtime& runtime = cluster.GetNode(3).runtime();
  std::vector<std::unique_ptr<rpc::FrameConnection>> connections;
  for (const size_t follower : {1, 2}) {
    const ServerId follower_id = cluster.GetHost(follower).GetServerId();
    proto::PeerHello hello;
    hello.set_max_feature_level(kLatestFeatureLevel);
    hello.set_cluster_id(leader.GetClusterId().value());
    // A new address lets the connection replace one that is still heard.
    *hello.mutable_sender() = MakeServerAddress(leader.GetServerId(), "server0:7001");
    hello.set_recipient_id(follower_id.value());
    *hello.mutable_boot_history() = leader.GetBootHistory();
    MessageWriter writer;
    writer.Write({.tablet_id = kTablet, .term = group.term()},
                 raft::AppendRequest{.previous_index = group.log().last_index(),
                                     .previous_term = group.term(),
                                     .commit_index = group.log().last_index() + 1,
                                     .entries = {&entry, 1}});
    std::vector<SharedBuffer> pieces;
    writer.MovePiecesTo(pieces);
    std::string header;
    AppendFixed(header, FrameHeader{.flags = FrameHeader::kIsServing,
                                    .heartbeat_interval_millis = 1000,
                                    .send_time_nanos = static_cast<uint64_t>(
                                        (image_time + 1ns).time_since_epoch().count()),
                                    .wall_time_nanos = runtime.clock.GetWallTimeNanos()});
    rpc::FrameConnection& connection = *connections.emplace_back(rpc::FrameConnection::Create(
        runtime, runtime.network.Connect(leader.GetServerAddress(follower_id))));
    connection.SetCallbacks(
        {.on_frame = [](auto, const auto&) {}, .on_closed = [](const auto&) {}});
    connection.QueueFrame(rpc::FrameType::kPeerHello, {SharedBuffer(hello.SerializeAsString())});
    connection.QueueFrame(rpc::FrameType::kPeerMessages, header, std::move(pieces));
    connection.Flush();
    ASSERT_TRUE(cluster.world().RunUntil(
        [&] { return cluster.FindList(follower, kTablet)->commands().size() == 2; }, 1s));
  }
}

TEST(MemoryImageTest, LeaderDoesNotReuseAnIndexOfItsTerm) {
  ListCluster cluster(4);
  cluster.CreateTablets(1);
  cluster.AppendToAll(1);
  cluster.world().RunFor(5s);
  ASSERT_EQ(cluster.FindLeader(kTablet), 0);
  const ServerId server_id = cluster.GetHost(0).GetServerId();
  simulation::SimulatedNode& node = cluster.GetNode(0);
  const MonotonicTime image_time = node.runtime().clock.GetMonotonicTime();
  node.Pause(/*freeze_clock=*/true);
  ASSERT_NO_FATAL_FAILURE(ReplicateAsOriginalProcess(cluster, image_time));
  ASSERT_TRUE(cluster.GetHost(0).FindReplica(kTablet)->Propose(SharedBuffer("image")).ok());
  node.Resume();
  cluster.world().RunFor(5s);
  EXPECT_NE(cluster.GetHost(0).GetServerId(), server_id);
  EXPECT_TRUE(cluster.HasAllLeaders(/*excluded_server=*/0));
}

TEST(MemoryImageTest, LostFramesAndConnectionsAreNoRollback) {
  ListCluster cluster(3);
  cluster.CreateTablets(6, /*spreads_leaders=*/true);
  for (size_t round = 0; round < 60; ++round) {
    cluster.AppendToAll(1);
    cluster.world().network().ResetConnections(cluster.GetNode(round % 3).name());
  }
  EXPECT_TRUE(cluster.world().RunUntil([&] { return cluster.HasConverged(); }));
  EXPECT_EQ(cluster.GetCounter("data_directories_discarded_total"), 0);
}

}  // namespace
}  // namespace nyala::replication
