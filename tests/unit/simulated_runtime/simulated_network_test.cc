#include <gtest/gtest.h>

#include <array>
#include <optional>

#include "simulation/runtime/simulated_world.h"

namespace nyala::simulation {
namespace {

struct Endpoint : StreamHandler {
  void Attach(std::unique_ptr<Stream> new_stream) {
    stream = std::move(new_stream);
    stream->Start(*this);
  }
  void Send(std::string bytes) const { stream->Write({SharedBuffer(std::move(bytes))}); }

  std::span<char> GetReadBuffer() override { return buffer; }
  void OnBytesRead(size_t byte_count) override { received.append(buffer.data(), byte_count); }
  void OnWriteQueueEmpty() override { ++empty_queue_count; }
  void OnClosed(absl::Status status) override { close_status = status; }

  std::unique_ptr<Stream> stream;
  std::array<char, 4096> buffer{};
  std::string received;
  int empty_queue_count = 0;
  std::optional<absl::Status> close_status;
};

class SimulatedNetworkTest : public testing::Test {
 protected:
  SimulatedNetworkTest() {
    listener_ = *server_node_.runtime().network.Listen(
        "0.0.0.0:1", [this](std::unique_ptr<Stream> stream) { server_.Attach(std::move(stream)); });
    Connect(client_);
  }

  void Connect(Endpoint& endpoint) {
    endpoint.Attach(client_node_.runtime().network.Connect("server:1"));
    world_.RunFor(1s);
  }

  SimulatedWorld world_{1};
  SimulatedNode& server_node_ = world_.AddNode("server");
  SimulatedNode& client_node_ = world_.AddNode("client");
  std::unique_ptr<Listener> listener_;
  Endpoint server_;
  Endpoint client_;
};

TEST_F(SimulatedNetworkTest, QueuesWhatExceedsTheSocketBuffer) {
  std::string bytes(kMiB, '\0');
  for (char& byte : bytes) byte = static_cast<char>(world_.random().GenerateUint64());
  server_node_.Pause();
  client_.Send(bytes);
  world_.RunFor(1s);
  EXPECT_EQ(client_.stream->GetQueuedWriteBytes(), kMiB - 256 * kKiB);
  server_node_.Resume();
  world_.RunFor(1s);
  EXPECT_TRUE(server_.received == bytes);
  EXPECT_EQ(client_.empty_queue_count, 1);
}

TEST_F(SimulatedNetworkTest, OneWayPartitionDelaysOneDirection) {
  world_.network().SetLinkBlocked("client", "server", true);
  client_.Send("request");
  server_.Send("notice");
  world_.RunFor(10s);
  EXPECT_EQ(server_.received, "");
  EXPECT_EQ(client_.received, "notice");
  world_.network().Heal();
  world_.RunFor(1s);
  EXPECT_EQ(server_.received, "request");
}

TEST_F(SimulatedNetworkTest, KillClosesAndRefusesConnections) {
  server_node_.Crash(CrashKind::kKill);
  Endpoint second_client;
  Connect(second_client);
  ASSERT_TRUE(client_.close_status && second_client.close_status);
  EXPECT_FALSE(IsConnectionRefused(*client_.close_status));
  EXPECT_TRUE(IsConnectionRefused(*second_client.close_status));
}

TEST_F(SimulatedNetworkTest, PowerLossIsSilentUntilTheHostReturns) {
  server_node_.Crash(CrashKind::kPowerLoss);
  client_.Send("request");
  Endpoint second_client;
  Connect(second_client);
  EXPECT_FALSE(client_.close_status || second_client.close_status);
  server_node_.Start();
  world_.RunFor(1s);
  EXPECT_TRUE(client_.close_status && second_client.close_status);
}

TEST_F(SimulatedNetworkTest, BytesWrittenBeforeCloseArrive) {
  client_.Send("request");
  client_.stream.reset();
  world_.RunFor(1s);
  EXPECT_EQ(server_.received, "request");
  EXPECT_TRUE(server_.close_status);
}

TEST_F(SimulatedNetworkTest, ResetClosesBothEnds) {
  world_.network().ResetConnections("server");
  world_.RunFor(1s);
  EXPECT_TRUE(client_.close_status && server_.close_status);
}

}  // namespace
}  // namespace nyala::simulation
