#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <optional>

#include "runtime/posix/address.h"
#include "unit/posix_runtime/echo_peers.h"

namespace nyala::posix {
namespace {

TEST(AddressTest, ParsesHostAndPort) {
  for (const char* address : {"host:7051", "127.0.0.1:0", "[::1]:65535"}) {
    EXPECT_EQ(ParseAddress(address)->ToString(), address);
  }
  for (const char* address : {"", "host", "7051", ":7051", "host:", "host:65536", "host:-1"}) {
    EXPECT_FALSE(ParseAddress(address).ok()) << address;
  }
}

TEST(AddressTest, TellsLoopbackFromOtherAddresses) {
  EXPECT_EQ(*GetAddressScope("localhost:1"), AddressScope::kLoopback);
  EXPECT_EQ(*GetAddressScope("127.0.0.2:1"), AddressScope::kLoopback);
  EXPECT_EQ(*GetAddressScope("0.0.0.0:1"), AddressScope::kAllInterfaces);
  EXPECT_EQ(*GetAddressScope("192.0.2.1:1"), AddressScope::kExternal);
}

TEST(TcpNetworkTest, CarriesMessagesLargerThanTheSocketBuffers) {
  const EchoServer server;
  EchoClient client;
  for (const size_t size : {0UL, 1UL, 2032UL, 70 * kKiB, 40 * kMiB, 5UL}) {
    const std::string bytes = GenerateBytes(size);
    const absl::StatusOr<std::string> response = client.Call(server.address(), bytes);
    ASSERT_TRUE(response.ok()) << response.status();
    EXPECT_TRUE(*response == bytes) << size;
  }
}

TEST(TcpNetworkTest, ResolvesHostNames) {
  const EchoServer server;
  const std::string address =
      HostAndPort{"localhost", ParseAddress(server.address())->port}.ToString();
  EXPECT_EQ(EchoClient().Call(address).status(), absl::OkStatus());
}

TEST(TcpNetworkTest, StoppedServerRefusesConnections) {
  std::optional<EchoServer> server(std::in_place);
  const std::string address = server->address();
  server.reset();
  const absl::Status status = EchoClient().Call(address).status();
  EXPECT_THAT(status.ToString(), testing::HasSubstr(address + ": connection refused"));
  EXPECT_TRUE(rpc::WasNeverSent(status));
}

TEST(TcpNetworkTest, MalformedAddressFailsTheCall) {
  const absl::Status status = EchoClient().Call("no-port").status();
  EXPECT_THAT(status.ToString(), testing::HasSubstr("HOST:PORT"));
  EXPECT_TRUE(rpc::WasNeverSent(status));
}

TEST(TcpNetworkTest, AddressInUseIsReported) {
  const EchoServer server;
  const auto runtime = *PosixRuntime::Create({});
  const auto listener = runtime->GetRuntime().network.Listen(server.address(), [](auto) {});
  EXPECT_THAT(listener.status().ToString(),
              testing::HasSubstr("cannot listen on " + server.address()));
}

TEST(TcpNetworkTest, RunAfterIoSeesEveryConnectionThatWasReady) {
  // More than one call of epoll_wait() returns.
  constexpr size_t kConnectionCount = 300;
  const auto loop = *PosixRuntime::Create({});
  const Runtime& runtime = loop->GetRuntime();
  std::vector<std::unique_ptr<rpc::FrameConnection>> senders;
  std::vector<std::unique_ptr<rpc::FrameConnection>> receivers;
  size_t frame_count = 0;
  const auto send_frames = [&] {
    for (const auto& sender : senders) {
      sender->QueueFrame(rpc::FrameType::kPing, {});
      sender->Flush();
    }
  };
  const auto on_frame = [&](rpc::FrameType, const SharedBuffer&) {
    if (++frame_count != kConnectionCount) return;
    send_frames();
    std::this_thread::sleep_for(200ms);  // A busy loop.
    runtime.executor.RunAfterIo([&] { loop->Stop(); });
  };
  const auto listener = *runtime.network.Listen("127.0.0.1:0", [&](std::unique_ptr<Stream> stream) {
    receivers.push_back(rpc::FrameConnection::Create(runtime, std::move(stream)));
    receivers.back()->SetCallbacks({on_frame, [](const absl::Status&) {}});
  });
  for (size_t index = 0; index < kConnectionCount; ++index) {
    senders.push_back(
        rpc::FrameConnection::Create(runtime, runtime.network.Connect(listener->GetAddress())));
  }
  send_frames();
  loop->Run();
  EXPECT_EQ(frame_count, 2 * kConnectionCount);
}

}  // namespace
}  // namespace nyala::posix
