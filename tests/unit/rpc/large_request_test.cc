// Large requests wait in their sockets while their budget is in use.
#include <array>

#include "unit/rpc/rpc_fixture.h"

namespace nyala::rpc {
namespace {

class DiscardingHandler final : public StreamHandler {
 public:
  std::span<char> GetReadBuffer() override { return buffer_; }
  void OnBytesRead(size_t /*byte_count*/) override {}
  void OnWriteQueueEmpty() override {}
  void OnClosed(absl::Status /*status*/) override {}

 private:
  std::array<char, 256> buffer_{};
};

class RpcLargeRequestTest : public RpcFixture {
 protected:
  RpcLargeRequestTest() { StartServer({.large_request_budget_bytes = 1 * kMiB}); }

  const Results& StartBulkCall(proto::Method method, size_t byte_count) {
    return StartCall(method, {.address = kAddress, .timeout = 5min, .lane = Lane::kBulk},
                     std::string(byte_count, 'x'));
  }
};

TEST_F(RpcLargeRequestTest, RequestWaitsUntilTheHeldCallEndsAndSmallCallsDoNot) {
  StartBulkCall(kHoldMethod, 2 * kMiB);
  WaitForHeldCalls(1);
  const Results& waiting_results = StartBulkCall(kEchoMethod, 1 * kMiB);
  world_.RunFor(1min);  // Longer than the silence timeout and the stall timeout.
  EXPECT_TRUE(waiting_results.empty());
  EXPECT_EQ(WaitForStatus(StartCall(kEchoMethod)), absl::OkStatus());

  held_calls_.clear();
  ASSERT_EQ(WaitForStatus(waiting_results), absl::OkStatus());
  EXPECT_EQ(waiting_results.front()->attachment.size(), 1 * kMiB);
  EXPECT_EQ(GetServerMetric("rpc_delayed_large_requests_total"), 1);
}

TEST_F(RpcLargeRequestTest, CallPastItsDeadlineBlocksNoOtherRequest) {
  StartCall(kHoldMethod, {.address = kAddress, .timeout = 2s}, std::string(2 * kMiB, 'x'));
  WaitForHeldCalls(1);
  const Duration start_time = world_.now();
  EXPECT_EQ(WaitForStatus(StartBulkCall(kEchoMethod, 1 * kMiB)), absl::OkStatus());
  EXPECT_GT(world_.now() - start_time, 1s);
  EXPECT_LT(world_.now() - start_time, 3s);
}

TEST_F(RpcLargeRequestTest, StoppedSenderBlocksOthersForTheReceiveTimeoutOnly) {
  simulation::SimulatedNode& stopped_node = world_.AddNode("stopped");
  const std::unique_ptr<FrameConnection> connection = FrameConnection::Create(
      stopped_node.runtime(), stopped_node.runtime().network.Connect(kAddress));
  connection->SetCallbacks(
      {.on_frame = [](FrameType, const SharedBuffer&) {}, .on_closed = [](const absl::Status&) {}});
  world_.RunFor(100ms);
  connection->QueueFrame(FrameType::kRequest, {SharedBuffer(std::string(32 * kMiB, 'x'))});
  connection->Flush();
  stopped_node.Pause();
  world_.RunFor(100ms);

  const Duration start_time = world_.now();
  EXPECT_EQ(WaitForStatus(StartBulkCall(kEchoMethod, 1 * kMiB)), absl::OkStatus());
  EXPECT_LT(world_.now() - start_time, 2s);
  EXPECT_EQ(GetServerMetric("rpc_slow_large_requests_total"), 1);
}

TEST_F(RpcLargeRequestTest, OneConnectionMayExceedTheBufferLimit) {
  StartServer({.max_buffered_bytes = 1 * kMiB, .max_excess_buffered_bytes = 16 * kMiB});
  EXPECT_EQ(WaitForStatus(StartBulkCall(kEchoMethod, 8 * kMiB)), absl::OkStatus());
  EXPECT_FALSE(WaitForStatus(StartBulkCall(kEchoMethod, 32 * kMiB)).ok());
}

TEST_F(RpcLargeRequestTest, ManySlowSendersDoNotDelayAFastOne) {
  constexpr int kSenderCount = 100;
  FrameEncoder encoder;
  encoder.AddFrame(FrameType::kRequest, "", {SharedBuffer(std::string(2 * kMiB, 'x'))});
  const SharedBuffer frame_header = encoder.TakeBuffers().front();
  DiscardingHandler handler;
  std::vector<std::unique_ptr<Stream>> streams;
  simulation::SimulatedNode& slow_node = world_.AddNode("slow");
  for (int index = 0; index < kSenderCount; ++index) {
    streams.push_back(slow_node.runtime().network.Connect(kAddress));
    streams.back()->Start(handler);
    streams.back()->Write({frame_header});
  }
  world_.RunFor(100ms);
  ASSERT_GE(GetServerMetric("rpc_delayed_large_requests_total"), kSenderCount - 1);

  for (int count = 0; count < 10; ++count) {
    const Duration start_time = world_.now();
    EXPECT_EQ(WaitForStatus(StartBulkCall(kEchoMethod, 1 * kMiB)), absl::OkStatus());
    EXPECT_LT(world_.now() - start_time, 500ms);
  }
}

TEST_F(RpcLargeRequestTest, RequestsThatWaitInTheSlowLaneComplete) {
  constexpr int kSenderCount = 6;
  FrameEncoder encoder;
  encoder.AddFrame(FrameType::kRequest, "", {SharedBuffer(std::string(2 * kMiB, 'x'))});
  const std::vector<SharedBuffer> buffers = encoder.TakeBuffers();
  DiscardingHandler handler;
  std::vector<std::unique_ptr<Stream>> streams;
  for (int index = 0; index < kSenderCount; ++index) {
    streams.push_back(client_node_.runtime().network.Connect(kAddress));
    streams.back()->Start(handler);
    streams.back()->Write({buffers[0]});
  }
  world_.RunFor(600ms);
  ASSERT_EQ(GetServerMetric("rpc_slow_large_requests_total"), kSenderCount - 1);
  for (const std::unique_ptr<Stream>& stream : streams) stream->Write({buffers[1]});
  // Only a complete frame is decoded, and found to be malformed or for an unknown method.
  EXPECT_TRUE(world_.RunUntil(
      [&] {
        return GetServerMetric("rpc_malformed_frames_total") +
                   GetServerMetric("rpc_requests_total") ==
               kSenderCount;
      },
      5s));
}

}  // namespace
}  // namespace nyala::rpc
