#include "simulation/runtime/simulated_connection.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/checksum.h"
#include "simulation/runtime/simulated_network.h"

namespace nyala::simulation {

class SimulatedConnection::EndStream final : public Stream {
 public:
  EndStream(std::shared_ptr<SimulatedConnection> connection, size_t side)
      : connection_(std::move(connection)), side_(side) {}
  ~EndStream() override { connection_->Close(side_, /*notify_peer=*/true); }

  void Start(StreamHandler& handler) override {
    connection_->ends_[side_].handler = &handler;
    connection_->SchedulePoll(side_);
  }
  void SetReadingPaused(bool is_paused) override {
    connection_->ends_[side_].is_reading_paused = is_paused;
    if (!is_paused) connection_->SchedulePoll(side_);
  }
  void Write(std::vector<SharedBuffer> buffers) override {
    connection_->Write(side_, std::move(buffers));
  }
  size_t GetQueuedWriteBytes() const override {
    return connection_->ends_[side_].write_queue_bytes;
  }

 private:
  std::shared_ptr<SimulatedConnection> connection_;
  size_t side_;
};

SimulatedConnection::SimulatedConnection(SimulatedNetwork& network, std::string address,
                                         uint32_t port)
    : network_(network),
      address_(std::move(address)),
      port_(port),
      socket_buffer_bytes_(network.options().socket_buffer_bytes) {}

std::unique_ptr<Stream> SimulatedConnection::Connect(SimulatedNetwork& network,
                                                     SimulatedHost& client, SimulatedHost* server,
                                                     std::string address, uint32_t port) {
  auto connection = std::make_shared<SimulatedConnection>(network, std::move(address), port);
  connection->ends_[kClientSide].host = &client;
  connection->ends_[kServerSide].host = server;
  if (!client.executor().is_running()) {
    connection->ends_[kClientSide].is_closed = true;
  } else if (server == nullptr) {
    connection->Fail(kClientSide,
                     absl::UnavailableError(absl::StrCat("cannot resolve ", connection->address_)));
  } else {
    network.AddConnection(connection);
    network.events().ScheduleAfter(
        network.GenerateLatency(client, *server) + network.GenerateLatency(*server, client),
        [connection] { connection->CompleteHandshake(); });
  }
  return std::make_unique<EndStream>(std::move(connection), kClientSide);
}

bool SimulatedConnection::HasEndOn(const SimulatedHost& host) const {
  return ends_[kClientSide].host == &host || ends_[kServerSide].host == &host;
}

void SimulatedConnection::Reset() {
  if (!is_established_) return;
  for (const size_t side : {kClientSide, kServerSide}) {
    ends_[side].sent_segments.clear();
    if (network_.random().GenerateBool()) ends_[side].received_buffers.clear();
    Fail(side, absl::UnavailableError(absl::StrCat("connection to ", address_, " was reset")));
  }
}

void SimulatedConnection::CloseEndsOn(const SimulatedHost& host, bool notify_peer) {
  for (const size_t side : {kClientSide, kServerSide}) {
    End& end = ends_[side];
    if (end.host != &host || (side == kServerSide && !is_established_)) continue;
    if (!notify_peer || network_.random().GenerateBool()) {
      // Segments that had not left the socket buffer are lost.
      const bool was_finished = end.is_closed && !end.sent_segments.empty();
      end.sent_segments.resize(network_.random().GenerateBelow(end.sent_segments.size() + 1));
      if (notify_peer && was_finished) SendSegment(side, Segment::Kind::kFinish);
    }
    Close(side, notify_peer);
  }
}

void SimulatedConnection::CompleteHandshake() {
  SimulatedHost& client = *ends_[kClientSide].host;
  SimulatedHost& server = *ends_[kServerSide].host;
  if (ends_[kClientSide].is_closed) return;
  if (!network_.CanConnect(client, server)) {
    network_.RetryAfterTopologyChange([self = shared_from_this()] { self->CompleteHandshake(); });
    return;
  }
  if (!server.IsListening(port_)) {
    Fail(kClientSide, absl::NotFoundError(absl::StrCat("connection to ", address_, " refused")));
    return;
  }
  is_established_ = true;
  server.Accept(port_, std::make_unique<EndStream>(shared_from_this(), kServerSide));
  SchedulePoll(kClientSide);
}

void SimulatedConnection::Write(size_t side, std::vector<SharedBuffer> buffers) {
  End& end = ends_[side];
  if (end.is_closed || end.close_status) return;
  const bool was_queue_empty = end.write_queue.empty();
  const size_t previous_bytes = end.write_queue_bytes;
  for (SharedBuffer& buffer : buffers) {
    if (buffer.empty()) continue;
    network_.events().AddToTrace(ComputeChecksum(buffer.view()));
    end.write_queue_bytes += buffer.size();
    end.write_queue.push_back(std::move(buffer));
  }
  end.host->ChargeSocketCall(end.write_queue_bytes - previous_bytes);
  if (is_established_ && was_queue_empty) FillSocketBuffer(side);
}

void SimulatedConnection::FillSocketBuffer(size_t side) {
  End& end = ends_[side];
  while (!end.write_queue.empty() && end.unread_sent_bytes < socket_buffer_bytes_) {
    SharedBuffer& buffer = end.write_queue.front();
    const size_t size = std::min(buffer.size(), socket_buffer_bytes_ - end.unread_sent_bytes);
    end.unread_sent_bytes += size;
    end.write_queue_bytes -= size;
    if (size == buffer.size()) {
      SendSegment(side, Segment::Kind::kData, std::move(buffer));
      end.write_queue.pop_front();
    } else {
      SendSegment(side, Segment::Kind::kData, buffer.Slice(buffer.view().substr(0, size)));
      buffer = buffer.Slice(buffer.view().substr(size));
    }
  }
}

void SimulatedConnection::SendSegment(size_t side, Segment::Kind kind, SharedBuffer bytes) {
  End& end = ends_[side];
  const Duration latency = network_.GenerateLatency(*end.host, *ends_[1 - side].host);
  const Duration send_time = end.host->ReserveLinks(*ends_[1 - side].host, bytes.size());
  end.sent_segments.push_back({kind, send_time + latency, std::move(bytes)});
  ScheduleDelivery(side);
}

void SimulatedConnection::ScheduleDelivery(size_t side) {
  End& end = ends_[side];
  if (end.sent_segments.empty() || std::exchange(end.is_delivery_scheduled, true)) return;
  network_.events().ScheduleAt(end.sent_segments.front().arrival_time,
                               [self = shared_from_this(), side] { self->DeliverSegments(side); });
}

void SimulatedConnection::DeliverSegments(size_t side) {
  End& sender = ends_[side];
  End& receiver = ends_[1 - side];
  if (!sender.sent_segments.empty() && !network_.IsReachable(*sender.host, *receiver.host)) {
    network_.RetryAfterTopologyChange(
        [self = shared_from_this(), side] { self->DeliverSegments(side); });
    return;
  }
  sender.is_delivery_scheduled = false;
  while (!sender.sent_segments.empty() &&
         sender.sent_segments.front().arrival_time <= network_.events().now()) {
    Segment segment = std::move(sender.sent_segments.front());
    sender.sent_segments.pop_front();
    if (segment.kind != Segment::Kind::kData) {
      const char* verb = segment.kind == Segment::Kind::kFinish ? "closed" : "reset";
      Fail(1 - side,
           absl::UnavailableError(absl::StrCat("connection to ", address_, " was ", verb)));
    } else if (receiver.is_closed) {
      SendSegment(1 - side, Segment::Kind::kReset);
    } else if (!receiver.close_status) {
      receiver.received_buffers.push_back(std::move(segment.bytes));
      SchedulePoll(1 - side);
    }
  }
  ScheduleDelivery(side);
}

void SimulatedConnection::Fail(size_t side, absl::Status status) {
  End& end = ends_[side];
  if (end.close_status) return;
  end.close_status = std::move(status);
  end.write_queue.clear();
  end.write_queue_bytes = 0;
  SchedulePoll(side);
}

void SimulatedConnection::Close(size_t side, bool notify_peer) {
  End& end = ends_[side];
  if (std::exchange(end.is_closed, true)) return;
  end.write_queue.clear();
  end.write_queue_bytes = 0;
  end.received_buffers.clear();
  if (!is_established_) return;
  if (notify_peer) {
    SendSegment(side, Segment::Kind::kFinish);
  } else if (ends_[1 - side].unread_sent_bytes > 0) {
    SendSegment(1 - side, Segment::Kind::kData);  // A retransmission, which provokes a reset.
  }
}

void SimulatedConnection::SchedulePoll(size_t side) {
  End& end = ends_[side];
  if (end.is_closed || end.handler == nullptr || std::exchange(end.is_poll_scheduled, true)) return;
  end.host->executor().PostIoEvent([self = shared_from_this(), side] { self->Poll(side); });
}

// Each call of the handler may close this end.
void SimulatedConnection::Poll(size_t side) {
  End& end = ends_[side];
  end.is_poll_scheduled = false;
  while (!end.is_closed && !end.is_reading_paused && !end.received_buffers.empty()) ReadChunk(side);
  if (!end.is_closed && !end.close_status && !end.write_queue.empty() && is_established_) {
    FillSocketBuffer(side);
    if (end.write_queue.empty()) end.handler->OnWriteQueueEmpty();
  }
  if (!end.is_closed && !end.is_reading_paused && end.close_status) {
    Close(side, /*notify_peer=*/true);
    end.handler->OnClosed(*end.close_status);
  }
}

void SimulatedConnection::ReadChunk(size_t side) {
  End& end = ends_[side];
  std::span<char> target = end.handler->GetReadBuffer();
  if (network_.random().GenerateBool(network_.options().short_read_percent)) {
    target = target.first(network_.random().GenerateLogUniform(1, target.size()));
  }
  size_t byte_count = 0;
  while (byte_count < target.size() && !end.received_buffers.empty()) {
    SharedBuffer& buffer = end.received_buffers.front();
    const size_t size = buffer.view().copy(target.data() + byte_count, target.size() - byte_count);
    byte_count += size;
    if (size == buffer.size()) {
      end.received_buffers.pop_front();
    } else {
      buffer = buffer.Slice(buffer.view().substr(size));
    }
  }
  ends_[1 - side].unread_sent_bytes -= byte_count;
  if (!ends_[1 - side].write_queue.empty()) SchedulePoll(1 - side);
  end.host->ChargeSocketCall(byte_count);
  end.handler->OnBytesRead(byte_count);
}

}  // namespace nyala::simulation
