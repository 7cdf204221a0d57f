#include "unit/rpc/rpc_fixture.h"

namespace nyala::rpc {
namespace {

using RpcCallTest = RpcFixture;

TEST_F(RpcCallTest, ConcurrentCallsGetTheirOwnResponsesOverOneConnection) {
  std::vector<std::string> attachments;
  for (int index = 0; index < 200; ++index) {
    attachments.emplace_back(world_.random().GenerateLogUniform(1, kMiB) - 1,
                             static_cast<char>(index));
    StartCall(kEchoMethod, {kAddress}, attachments.back());
  }
  for (size_t index = 0; index < attachments.size(); ++index) {
    ASSERT_EQ(WaitForStatus(results_[index]), absl::OkStatus());
    EXPECT_EQ(results_[index].front()->message.address(), "request");
    EXPECT_TRUE(results_[index].front()->attachment.view() == attachments[index]);
    if (attachments[index].size() > 256 * kKiB) {
      EXPECT_EQ(reinterpret_cast<uintptr_t>(results_[index].front()->attachment.data()) % 16, 0);
    }
  }
  EXPECT_EQ(GetServerMetric("rpc_connections"), 1);
  EXPECT_TRUE(
      WaitForStatus(StartCall(kEchoMethod, {.address = kAddress, .lane = Lane::kBulk})).ok());
  EXPECT_EQ(GetServerMetric("rpc_connections"), 2);
}

TEST_F(RpcCallTest, PartialResponsesPrecedeTheFinalOne) {
  const Results& results = StartCall(kHoldMethod);
  WaitForHeldCalls(1);
  held_calls_[0]->RespondPartially(Message(), {SharedBuffer("first")});
  held_calls_[0]->Respond(Message(), {SharedBuffer("last")});
  held_calls_.clear();
  world_.RunFor(20s);
  ASSERT_EQ(results.size(), 2);
  EXPECT_FALSE(results[0]->is_last);
  EXPECT_EQ(results[0]->attachment.view(), "first");
  EXPECT_TRUE(results[1]->is_last);
}

TEST_F(RpcCallTest, PreparedResponsesOfAnySizePassTheChecksum) {
  const Results& results = StartCall(kHoldMethod);
  WaitForHeldCalls(1);
  ServerCall& call = *held_calls_[0];
  const std::string large(100'000, 'x');
  call.SendResponse(call.PrepareResponse(Message(), {SharedBuffer("small")}), /*is_last=*/false);
  call.SendResponse(call.PrepareResponse(Message(), {SharedBuffer("a"), SharedBuffer(large)}),
                    /*is_last=*/true);
  world_.RunFor(1s);
  ASSERT_EQ(results.size(), 2);
  EXPECT_EQ(results[0]->attachment.view(), "small");
  EXPECT_EQ(results[1]->attachment.view(), "a" + large);
  EXPECT_TRUE(results[1]->is_last);
}

TEST_F(RpcCallTest, ErrorsAndDroppedCallsReachTheCaller) {
  const Results& failed = StartCall(kHoldMethod);
  const Results& dropped = StartCall(kHoldMethod);
  WaitForHeldCalls(2);
  held_calls_[0]->RespondWithError(absl::NotFoundError("no such table"));
  held_calls_.clear();
  EXPECT_EQ(WaitForStatus(failed), absl::NotFoundError("no such table"));
  EXPECT_TRUE(absl::IsUnavailable(WaitForStatus(dropped)));
  EXPECT_FALSE(WasNeverSent(dropped.front().status()));
  EXPECT_TRUE(absl::IsUnimplemented(WaitForStatus(StartCall(proto::METHOD_WRITE))));
}

TEST_F(RpcCallTest, RequestForAnotherClusterOrServerIsRefused) {
  server_->SetIdentity(ClusterId(1), ServerId(2));
  const auto call = [&](uint64_t cluster_id, uint64_t server_id) {
    return WaitForStatus(
        StartCall(kEchoMethod, {kAddress, ClusterId(cluster_id), ServerId(server_id)}));
  };
  EXPECT_TRUE(call(1, 2).ok());
  EXPECT_TRUE(call(0, 0).ok());
  EXPECT_TRUE(absl::IsPermissionDenied(call(3, 2)));
  EXPECT_TRUE(absl::IsUnavailable(call(1, 3)));
}

TEST_F(RpcCallTest, EachCallExpiresAtItsOwnDeadlineAndIgnoresALateResponse) {
  const Results& long_call = StartCall(kHoldMethod, {.address = kAddress, .timeout = 5s});
  const Results& short_call = StartCall(kHoldMethod, {.address = kAddress, .timeout = 30ms});
  EXPECT_TRUE(absl::IsDeadlineExceeded(WaitForStatus(short_call)));
  EXPECT_EQ(world_.now() / 10ms, 3);
  held_calls_.at(1)->Respond(Message());
  EXPECT_TRUE(absl::IsDeadlineExceeded(WaitForStatus(long_call)));
  EXPECT_EQ(world_.now() / 10ms, 500);
  EXPECT_EQ(short_call.size(), 1);
}

TEST_F(RpcCallTest, OnlyARefusedRequestCountsAsNeverSent) {
  const absl::Status refused = WaitForStatus(StartCall(kEchoMethod, {"server:1"}));
  EXPECT_TRUE(absl::IsUnavailable(refused));
  EXPECT_TRUE(WasNeverSent(refused));

  const Results& results = StartCall(kHoldMethod);
  WaitForHeldCalls(1);
  world_.network().ResetConnections("client");
  EXPECT_TRUE(absl::IsUnavailable(WaitForStatus(results)));
  EXPECT_FALSE(WasNeverSent(results.front().status()));
  held_calls_[0]->Respond(Message());
  EXPECT_TRUE(WaitForStatus(StartCall(kEchoMethod)).ok());
}

TEST_F(RpcCallTest, OversizedMessageFailsOnlyItsCall) {
  const std::vector<SharedBuffer> pieces(257, SharedBuffer(std::string(kMiB, 'x')));
  absl::Status status;
  client_->Call<Message>({kAddress}, kEchoMethod, Message(), pieces,
                         [&](const auto& reply) { status = reply.status(); });
  EXPECT_TRUE(status.ok()) << "the callback ran inside Call()";
  const Results& results = StartCall(kHoldMethod);
  WaitForHeldCalls(1);
  EXPECT_TRUE(absl::IsInvalidArgument(status));
  held_calls_[0]->Respond(Message(), pieces);
  EXPECT_TRUE(absl::IsInternal(WaitForStatus(results)));
}

TEST_F(RpcCallTest, CallbackMayDestroyTheClient) {
  for (const CallOptions& options :
       std::vector<CallOptions>{{kAddress}, {"server:1"}, {.address = kAddress, .timeout = 0s}}) {
    client_ = RpcClient::Create(client_node_.runtime());
    int callback_count = 0;
    for (int index = 0; index < 3; ++index) {
      client_->Call<Message>(options, kEchoMethod, Message(), {}, [&](const auto&) {
        ++callback_count;
        client_.reset();
      });
    }
    world_.RunFor(1s);
    EXPECT_EQ(callback_count, 1);
  }
}

TEST_F(RpcCallTest, IdleConnectionIsClosed) {
  EXPECT_TRUE(WaitForStatus(StartCall(kEchoMethod)).ok());
  world_.RunFor(59s);
  EXPECT_EQ(GetServerMetric("rpc_connections"), 1);
  world_.RunFor(2s);
  EXPECT_EQ(GetServerMetric("rpc_connections"), 0);
}

TEST_F(RpcCallTest, PeerHandlerGetsTheFramesThatFollowTheHello) {
  std::unique_ptr<FrameConnection> accepted;
  std::vector<std::string> bodies;
  server_->SetPeerHandler([&](std::unique_ptr<FrameConnection> connection, SharedBuffer hello) {
    bodies.emplace_back(hello.view());
    accepted = std::move(connection);
    accepted->SetCallbacks({[&](FrameType, SharedBuffer body) { bodies.emplace_back(body.view()); },
                            [](const absl::Status&) {}});
  });
  const Runtime& runtime = client_node_.runtime();
  const auto peer = FrameConnection::Create(runtime, runtime.network.Connect(kAddress));
  peer->SetCallbacks({[](FrameType, const SharedBuffer&) {}, [](const absl::Status&) {}});
  peer->QueueFrame(FrameType::kPeerHello, {SharedBuffer("hello")});
  peer->QueueFrame(FrameType::kPeerMessages, {SharedBuffer("messages")});
  peer->Flush();
  world_.RunFor(1s);
  EXPECT_EQ(bodies, (std::vector<std::string>{"hello", "messages"}));
  EXPECT_EQ(GetServerMetric("rpc_connections"), 0);
}

}  // namespace
}  // namespace nyala::rpc
