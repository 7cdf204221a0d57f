// One simulated TCP connection.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "base/units.h"
#include "runtime/network.h"

namespace nyala::simulation {

class SimulatedNetwork;
class SimulatedHost;

// Bytes are delayed but never lost, duplicated or reordered while the connection lives.
class SimulatedConnection : public std::enable_shared_from_this<SimulatedConnection> {
 public:
  // Starts to connect, and returns the client's end. `server` is null if the name is unknown.
  static std::unique_ptr<Stream> Connect(SimulatedNetwork& network, SimulatedHost& client,
                                         SimulatedHost* server, std::string address, uint32_t port);

  SimulatedConnection(SimulatedNetwork& network, std::string address, uint32_t port);

  bool HasEndOn(const SimulatedHost& host) const;

  // Both ends get an error, and the bytes in flight are lost.
  void Reset();

  // Closes the ends on `host`. Without `notify_peer`, as after a power loss, a peer finds out only
  // when its bytes reach the restarted host.
  void CloseEndsOn(const SimulatedHost& host, bool notify_peer);

 private:
  class EndStream;

  struct Segment {
    enum class Kind { kData, kFinish, kReset };
    Kind kind;
    Duration arrival_time;
    SharedBuffer bytes;
  };

  struct End {
    SimulatedHost* host = nullptr;
    StreamHandler* handler = nullptr;
    bool is_closed = false;
    bool is_reading_paused = false;
    bool is_poll_scheduled = false;
    bool is_delivery_scheduled = false;
    std::deque<SharedBuffer> write_queue;
    size_t write_queue_bytes = 0;
    std::deque<Segment> sent_segments;
    size_t unread_sent_bytes = 0;  // Bounded by the socket buffer.
    std::deque<SharedBuffer> received_buffers;
    std::optional<absl::Status> close_status;  // Reported after the received bytes.
  };

  static constexpr size_t kClientSide = 0;
  static constexpr size_t kServerSide = 1;

  void CompleteHandshake();
  void Write(size_t side, std::vector<SharedBuffer> buffers);
  void FillSocketBuffer(size_t side);
  void SendSegment(size_t side, Segment::Kind kind, SharedBuffer bytes = {});
  void ScheduleDelivery(size_t side);
  void DeliverSegments(size_t side);
  void Fail(size_t side, absl::Status status);
  void Close(size_t side, bool notify_peer);
  void SchedulePoll(size_t side);
  void Poll(size_t side);
  void ReadChunk(size_t side);

  SimulatedNetwork& network_;
  std::string address_;
  uint32_t port_;
  size_t socket_buffer_bytes_;
  bool is_established_ = false;
  std::array<End, 2> ends_;
};

}  // namespace nyala::simulation
