// Sends the input to an RPC server and to an RPC client. Each piece of it is either raw bytes or
// the body of a frame whose checksums are right. The server must answer another client afterwards,
// and each call must end exactly once.
#include <array>
#include <cstdint>

#include "base/check.h"
#include "base/coding.h"
#include "proto/common.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "simulation/runtime/simulated_world.h"

namespace nyala::rpc {
namespace {

using Message = proto::LocationHint;

class ByteSender final : private StreamHandler {
 public:
  ByteSender(std::unique_ptr<Stream> stream, std::vector<SharedBuffer> buffers)
      : stream_(std::move(stream)) {
    stream_->Start(*this);
    stream_->Write(std::move(buffers));
  }

 private:
  std::span<char> GetReadBuffer() override { return buffer_; }
  void OnBytesRead(size_t) override {}
  void OnWriteQueueEmpty() override {}
  void OnClosed(absl::Status) override {}

  std::unique_ptr<Stream> stream_;
  std::array<char, 1024> buffer_{};
};

std::vector<SharedBuffer> BuildBuffers(ByteReader input) {
  std::vector<SharedBuffer> buffers;
  while (!input.empty()) {
    const auto type = static_cast<uint8_t>(input.ReadFixed<uint8_t>() % 9);
    const std::string_view bytes = input.ReadLengthPrefixed();
    if (type == 0) {
      buffers.push_back(SharedBuffer::CopyFrom(bytes));
      continue;
    }
    FrameEncoder encoder;
    encoder.AddFrame(static_cast<FrameType>(type), bytes, {});
    buffers.push_back(encoder.TakeBuffers().front());
  }
  return buffers;
}

void FuzzConnections(std::string_view input) {
  const std::vector<SharedBuffer> buffers = BuildBuffers(ByteReader(input));
  simulation::SimulatedWorld world(1);
  const Runtime& runtime = world.AddNode("node").runtime();
  const auto server = *RpcServer::Listen(runtime, "node:1");
  server->RegisterMethod<Message>(proto::METHOD_GET,
                                  [](const Message& request, ServerCallPtr call) {
                                    call->Respond(request, {call->attachment()});
                                  });
  const ByteSender bad_client(runtime.network.Connect("node:1"), buffers);

  std::unique_ptr<ByteSender> bad_server;
  const auto listener = *runtime.network.Listen("node:2", [&](std::unique_ptr<Stream> stream) {
    bad_server = std::make_unique<ByteSender>(std::move(stream), buffers);
  });
  const auto client = RpcClient::Create(runtime);
  std::array<bool, 3> has_ended{};
  for (bool& call_has_ended : has_ended) {
    client->Call<Message>({"node:2"}, proto::METHOD_GET, Message(), {}, [&](const auto& reply) {
      NYALA_CHECK(!call_has_ended);
      call_has_ended = !reply.ok() || reply->is_last;
    });
  }
  NYALA_CHECK(world.RunUntil([&] { return has_ended == std::array{true, true, true}; }));

  bool is_answered = false;
  client->Call<Message>({"node:1"}, proto::METHOD_GET, Message(), {},
                        [&](const auto& reply) { is_answered = reply.ok(); });
  NYALA_CHECK(world.RunUntil([&] { return is_answered; }));
}

}  // namespace
}  // namespace nyala::rpc

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  nyala::rpc::FuzzConnections({reinterpret_cast<const char*>(data), size});
  return 0;
}
