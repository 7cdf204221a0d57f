// An RPC server and a client on real loops and loopback sockets.
#pragma once

#include <future>
#include <memory>
#include <string>

#include "proto/common.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "unit/posix_runtime/test_support.h"

namespace nyala::posix {

// Answers every method with the request's attachment, and peer connections with a pong.
class EchoServer {
 public:
  explicit EchoServer(const std::string& certificate_directory = "")
      : loop_({.certificate_directory = certificate_directory}) {
    address_ = loop_.RunAndWait([&] {
      server_ = *rpc::RpcServer::Listen(loop_.runtime(), "127.0.0.1:0");
      for (int method = 1; method <= proto::Method_MAX; ++method) {
        server_->RegisterMethod<proto::LogPosition>(
            static_cast<proto::Method>(method), [](const auto& request, rpc::ServerCallPtr call) {
              call->Respond(request, {call->attachment()});
            });
      }
      server_->SetPeerHandler([](std::unique_ptr<rpc::FrameConnection> peer, const SharedBuffer&) {
        peer->QueueFrame(rpc::FrameType::kPong, {});
        peer->Flush();
      });
      return server_->GetAddress();
    });
  }
  ~EchoServer() { loop_.Stop(); }

  const std::string& address() const { return address_; }
  const Runtime& runtime() { return loop_.runtime(); }

 private:
  LoopThread loop_;
  std::unique_ptr<rpc::RpcServer> server_;
  std::string address_;
};

class EchoClient {
 public:
  // By default, a loaded test machine does not look like a silent server.
  explicit EchoClient(const std::string& certificate_directory = "", Duration silence_timeout = 60s)
      : loop_({.certificate_directory = certificate_directory}),
        client_(rpc::RpcClient::Create(loop_.runtime(), {.silence_timeout = silence_timeout})) {}
  ~EchoClient() { loop_.Stop(); }

  absl::StatusOr<std::string> Call(const std::string& address, const std::string& attachment = "",
                                   proto::Method method = proto::METHOD_GET,
                                   const std::string& relay_target = "") {
    std::promise<absl::StatusOr<std::string>> result;
    loop_.RunAndWait([&] {
      client_->Call<proto::LogPosition>(
          {.address = address,
           .timeout = 60s,
           .route = relay_target.empty() ? rpc::Route::kDirect : rpc::Route::kToRelay,
           .target_address = relay_target},
          method, proto::LogPosition(), {SharedBuffer(attachment)}, [&](const auto& reply) {
            result.set_value(reply.ok() ? absl::StatusOr<std::string>(reply->attachment.view())
                                        : reply.status());
          });
    });
    absl::StatusOr<std::string> response = result.get_future().get();
    loop_.RunAndWait([] {});  // The callback has returned.
    return response;
  }

  bool IsAcceptedAsPeer(const std::string& address) {
    std::promise<bool> result;
    std::unique_ptr<rpc::FrameConnection> connection;
    const auto finish = [&](bool is_accepted) {
      connection.reset();
      result.set_value(is_accepted);
    };
    loop_.RunAndWait([&] {
      const Runtime& runtime = loop_.runtime();
      connection = rpc::FrameConnection::Create(runtime, runtime.network.Connect(address));
      connection->SetCallbacks({[&](rpc::FrameType, const SharedBuffer&) { finish(true); },
                                [&](const absl::Status&) { finish(false); }});
      connection->QueueFrame(rpc::FrameType::kPeerHello, {});
      connection->Flush();
    });
    const bool is_accepted = result.get_future().get();
    loop_.RunAndWait([] {});
    return is_accepted;
  }

 private:
  LoopThread loop_;
  std::unique_ptr<rpc::RpcClient> client_;
};

inline std::string GenerateBytes(size_t size) {
  std::string bytes(size, '\0');
  for (size_t index = 0; index < size; ++index) bytes[index] = static_cast<char>(index % 251);
  return bytes;
}

}  // namespace nyala::posix
