// Large requests wait in their sockets while their budget is in use.
#include "unit/rpc/rpc_fixture.h"

namespace nyala::rpc {
namespace {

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

}  // namespace
}  // namespace nyala::rpc
