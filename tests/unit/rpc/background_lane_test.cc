#include <algorithm>
#include <tuple>

#include "base/coding.h"
#include "rpc/frame_connection.h"
#include "unit/rpc/rpc_fixture.h"

namespace nyala::rpc {
namespace {

// The parameters are the link's time for 1 MiB, and the one-way latency.
class BackgroundLaneTest : public RpcFixture,
                           public testing::WithParamInterface<std::tuple<Duration, Duration>> {
 protected:
  struct Measurement {
    double link_utilization;
    Duration median_call_latency;
  };

  BackgroundLaneTest() {
    server_node_.SetCapacity({.link = {.per_mib = time_per_mib_}});
    world_.network().options() = {.min_latency = latency_,
                                  .max_latency = latency_ * 11 / 10,
                                  .socket_buffer_bytes = 16 * kMiB};
    server_->RegisterMethod<Message>(
        proto::METHOD_FETCH_COPY,
        [this](const Message& request, ServerCallPtr call) { call->Respond(request, {chunk_}); });
  }

  void FetchChunks(RpcClient& client, Lane lane) {
    client.Call<Message>({.address = kAddress, .timeout = 60s, .lane = lane},
                         proto::METHOD_FETCH_COPY, Message(), {},
                         [this, &client, lane](const absl::StatusOr<Reply<Message>>& reply) {
                           ASSERT_EQ(reply.status(), absl::OkStatus());
                           ASSERT_TRUE(reply->attachment.view() == chunk_.view());
                           fetched_bytes_ += chunk_.size();
                           FetchChunks(client, lane);
                         });
  }

  // Four transfers start one after the other, so the later ones find a queue.
  Measurement MeasureTransfers(Lane lane) {
    for (int index = 0; index < 4; ++index) {
      RpcClient& client =
          client_node_.Own(RpcClient::Create(client_node_.runtime(), {.silence_timeout = 60s}));
      for (int chunk_index = 0; chunk_index < 8; ++chunk_index) FetchChunks(client, lane);
      world_.RunFor(300ms);
    }
    world_.RunFor(3s);
    client_ = RpcClient::Create(client_node_.runtime(), {.silence_timeout = 60s});
    fetched_bytes_ = 0;
    const Duration start_time = world_.now();
    std::vector<Duration> latencies;
    while (world_.now() < start_time + 3s) {
      const Duration call_time = world_.now();
      EXPECT_EQ(WaitForStatus(StartCall(kEchoMethod)), absl::OkStatus());
      latencies.push_back(world_.now() - call_time);
      world_.RunFor(10ms);
    }
    std::ranges::sort(latencies);
    return {
        static_cast<double>(fetched_bytes_) / kMiB * time_per_mib_ / (world_.now() - start_time),
        latencies[latencies.size() / 2]};
  }

  // Twice the idle round trip, the target delay, and the four minimal windows.
  Duration GetToleratedLatency() const { return 4 * latency_ + 2ms + time_per_mib_ / 16; }

  const Duration time_per_mib_ = std::get<0>(GetParam());
  const Duration latency_ = std::get<1>(GetParam());
  const SharedBuffer chunk_{std::string(128 * kKiB, 'a') + std::string(128 * kKiB, 'b')};
  uint64_t fetched_bytes_ = 0;
};

TEST_P(BackgroundLaneTest, FillsTheLinkWithoutDelayingOtherCalls) {
  const Measurement measurement = MeasureTransfers(Lane::kBackground);
  EXPECT_GT(measurement.link_utilization, 0.7);
  EXPECT_LT(measurement.median_call_latency / 1us, GetToleratedLatency() / 1us);
}

TEST_P(BackgroundLaneTest, BulkLaneDelaysOtherCalls) {
  EXPECT_GT(MeasureTransfers(Lane::kBulk).median_call_latency, 2 * GetToleratedLatency());
}

TEST_P(BackgroundLaneTest, SmallResponseOnAnIdleConnectionTakesOneRoundTrip) {
  server_->RegisterMethod<Message>(
      proto::METHOD_SCAN, [](const Message& request, ServerCallPtr call) {
        call->Respond(request, {SharedBuffer(std::string(128 * kKiB, 'a'))});
      });
  const auto measure_call = [&](Lane lane) {
    world_.RunFor(200ms);
    const Duration start_time = world_.now();
    bool is_done = false;
    client_->Call<Message>(
        {.address = kAddress, .timeout = 60s, .lane = lane}, proto::METHOD_SCAN, Message(), {},
        [&](const absl::StatusOr<Reply<Message>>& reply) { is_done = reply.ok(); });
    EXPECT_TRUE(world_.RunUntil([&] { return is_done; }));
    return world_.now() - start_time;
  };
  for (int index = 0; index < 2; ++index) {
    EXPECT_LT(measure_call(Lane::kBackground), measure_call(Lane::kBulk) * 1.15);
  }
}

INSTANTIATE_TEST_SUITE_P(Links, BackgroundLaneTest,
                         testing::Values(std::tuple(800ms, 1ms), std::tuple(16ms, 1ms),
                                         std::tuple(8ms, 50us), std::tuple(80ms, 20ms)));

TEST_F(RpcFixture, ReceiptForUnsentBytesClosesTheConnection) {
  for (const bool is_background : {false, true}) {
    const auto connection = FrameConnection::Create(
        client_node_.runtime(), client_node_.runtime().network.Connect(kAddress));
    bool is_closed = false;
    connection->SetCallbacks({.on_frame = [](FrameType, const SharedBuffer&) {},
                              .on_closed = [&](const absl::Status&) { is_closed = true; }});
    if (is_background) connection->RequestBackgroundDelivery();
    std::string body;
    AppendFixed(body, uint64_t{5000});
    connection->QueueFrame(FrameType::kReceipt, body, {});
    connection->Flush();
    EXPECT_TRUE(world_.RunUntil([&] { return is_closed; }, 1s));
  }
  EXPECT_EQ(GetServerMetric("rpc_malformed_frames_total"), 2);
}

}  // namespace
}  // namespace nyala::rpc
