// Malformed, oversized, idle and slow connections.
#include "rpc/envelope.h"
#include "unit/rpc/rpc_fixture.h"

namespace nyala::rpc {
namespace {

// Writes arbitrary bytes, and discards what it reads.
class RawConnection final : private StreamHandler {
 public:
  RawConnection(const Runtime& runtime, const std::string& address)
      : stream_(runtime.network.Connect(address)) {
    stream_->Start(*this);
  }

  void Write(std::string bytes) {
    if (stream_) stream_->Write({SharedBuffer(std::move(bytes))});
  }
  bool is_closed() const { return stream_ == nullptr; }

 private:
  std::span<char> GetReadBuffer() override { return buffer_; }
  void OnBytesRead(size_t) override {}
  void OnWriteQueueEmpty() override {}
  void OnClosed(absl::Status) override { stream_.reset(); }

  std::unique_ptr<Stream> stream_;
  std::array<char, 4096> buffer_{};
};

std::string EncodeFrame(FrameType type, std::string_view body) {
  FrameEncoder encoder;
  encoder.AddFrame(type, body, {});
  return std::string(encoder.TakeBuffers().front().view());
}

class RpcConnectionLimitsTest : public RpcFixture {
 protected:
  RawConnection& Connect() { return connections_.emplace_back(raw_node_.runtime(), kAddress); }

  void ExpectServerWorks() { EXPECT_EQ(WaitForStatus(StartCall(kEchoMethod)), absl::OkStatus()); }

  simulation::SimulatedNode& raw_node_ = world_.AddNode("raw");
  std::deque<RawConnection> connections_;
};

TEST_F(RpcConnectionLimitsTest, MalformedInputClosesOnlyItsConnection) {
  for (const std::string& bytes :
       {std::string("GET /metrics HTTP/1.1\r\n\r\n"), EncodeFrame(FrameType::kRequest, "\xff"),
        EncodeFrame(FrameType::kResponse, ""), EncodeFrame(FrameType::kPeerMessages, ""),
        EncodeFrame(FrameType::kPing, "") + EncodeFrame(FrameType::kPeerHello, "")}) {
    RawConnection& connection = Connect();
    connection.Write(bytes);
    world_.RunFor(100ms);
    EXPECT_TRUE(connection.is_closed());
  }
  EXPECT_EQ(GetServerMetric("rpc_malformed_frames_total"), 5);
  ExpectServerWorks();
}

TEST_F(RpcConnectionLimitsTest, SilentSlowAndIdleConnectionsExpire) {
  RawConnection& silent = Connect();
  RawConnection& slow = Connect();
  RawConnection& idle = Connect();
  const std::string ping = EncodeFrame(FrameType::kPing, "");
  idle.Write(ping);
  slow.Write(ping);
  const std::string request = EncodeFrame(FrameType::kRequest, std::string(1000, 'x'));
  for (size_t index = 0; index < 50; ++index) {
    if (index <= 30) {
      EXPECT_FALSE(silent.is_closed() || slow.is_closed());
    }
    slow.Write(request.substr(index, 1));
    world_.RunFor(1s);
  }
  EXPECT_TRUE(silent.is_closed());
  EXPECT_TRUE(slow.is_closed());
  EXPECT_FALSE(idle.is_closed());
  world_.RunFor(RpcServerOptions().idle_timeout);
  EXPECT_TRUE(idle.is_closed());
}

TEST_F(RpcConnectionLimitsTest, IncompleteRequestsShareOneBudget) {
  StartServer({.max_buffered_bytes = 4 * kMiB});
  const std::string request = EncodeFrame(FrameType::kRequest, std::string(kMiB, 'x'));
  for (int index = 0; index < 20; ++index) Connect().Write(request.substr(0, kMiB));
  world_.RunFor(1s);
  EXPECT_EQ(GetServerMetric("rpc_connections"), 3);
  ExpectServerWorks();
}

TEST_F(RpcConnectionLimitsTest, ClientThatDoesNotReadIsClosed) {
  StartServer({.max_buffered_bytes = 4 * kMiB});
  const std::string request = EncodeFrame(
      FrameType::kRequest, EncodeRequest({.method = kHoldMethod, .timeout = 1s}, Message()));
  Connect().Write(request + request);
  WaitForHeldCalls(2);
  Connect().Write(request);
  WaitForHeldCalls(3);
  raw_node_.Pause();
  const SharedBuffer attachment(std::string(3 * kMiB, 'x'));
  for (const ServerCallPtr& call : held_calls_) call->Respond(Message(), {attachment});
  EXPECT_EQ(GetServerMetric("rpc_evicted_connections_total"), 1);
  world_.RunFor(50s);
  EXPECT_EQ(GetServerMetric("rpc_expired_connections_total"), 1);
  ExpectServerWorks();
}

TEST_F(RpcConnectionLimitsTest, ConnectionsAboveTheLimitAreClosed) {
  StartServer({.max_connection_count = 3});
  ExpectServerWorks();
  for (int index = 0; index < 10; ++index) Connect();
  world_.RunFor(1s);
  EXPECT_EQ(GetServerMetric("rpc_refused_connections_total"), 8);
  ExpectServerWorks();
}

}  // namespace
}  // namespace nyala::rpc
