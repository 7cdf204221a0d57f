// An RPC server and a client on two simulated nodes.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "proto/common.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "simulation/runtime/simulated_world.h"

namespace nyala::rpc {

class RpcFixture : public testing::Test {
 protected:
  using Message = proto::ServerAddress;
  using Results = std::vector<absl::StatusOr<Reply<Message>>>;

  static constexpr char kAddress[] = "server:7000";
  static constexpr proto::Method kEchoMethod = proto::METHOD_GET;
  static constexpr proto::Method kHoldMethod = proto::METHOD_SCAN;  // Fills `held_calls_`.

  RpcFixture() { StartServer({}); }

  void StartServer(RpcServerOptions options) {
    server_.reset();
    server_ = *RpcServer::Listen(server_node_.runtime(), kAddress, options);
    server_->RegisterMethod<Message>(kEchoMethod, [](const Message& request, ServerCallPtr call) {
      call->Respond(request, {call->attachment()});
    });
    server_->RegisterMethod<Message>(kHoldMethod, [this](const Message&, ServerCallPtr call) {
      held_calls_.push_back(std::move(call));
    });
  }

  // The result gets one element per reply, and lives as long as the fixture.
  const Results& StartCall(proto::Method method, const CallOptions& options = {kAddress},
                           std::string attachment = "") {
    Results& results = results_.emplace_back();
    Message request;
    request.set_address("request");
    client_->Call<Message>(
        options, method, request, {SharedBuffer(std::move(attachment))},
        [&results](absl::StatusOr<Reply<Message>> reply) { results.push_back(std::move(reply)); });
    return results;
  }

  absl::Status WaitForStatus(const Results& results) {
    if (!world_.RunUntil([&] { return !results.empty(); }, 1000s)) {
      return absl::UnknownError("no reply");
    }
    return results.front().status();
  }

  void WaitForHeldCalls(size_t call_count) {
    ASSERT_TRUE(world_.RunUntil([&] { return held_calls_.size() == call_count; }));
  }

  int64_t GetServerMetric(std::string_view name) {
    return server_node_.metrics().GetMetric(name).value();
  }

  simulation::SimulatedWorld world_{1};
  simulation::SimulatedNode& server_node_ = world_.AddNode("server");
  simulation::SimulatedNode& client_node_ = world_.AddNode("client");
  std::unique_ptr<RpcServer> server_;
  std::vector<ServerCallPtr> held_calls_;
  std::deque<Results> results_;
  std::unique_ptr<RpcClient> client_ = RpcClient::Create(client_node_.runtime());
};

}  // namespace nyala::rpc
