// Versioned, checksummed frames over a stream.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "absl/status/status.h"
#include "base/shared_buffer.h"
#include "runtime/runtime.h"

namespace nyala::rpc {

inline constexpr size_t kMaxFrameBytes = 256 * kMiB;

enum class FrameType : uint8_t {
  kRequest = 1,
  kPartialResponse = 2,
  kResponse = 3,
  kPing = 4,
  kPong = 5,
  kPeerHello = 6,  // As a connection's first frame, hands it to the replication layer.
  kPeerMessages = 7,
};

// Used on the loop only. Callbacks never run inside a call to the connection, and may destroy it or
// replace the callbacks. A malformed frame closes the connection.
class FrameConnection {
 public:
  struct Callbacks {
    absl::AnyInvocable<void(FrameType, SharedBuffer body)> on_frame;
    absl::AnyInvocable<void(absl::Status)> on_closed;  // See StreamHandler::OnClosed().
  };

  static std::unique_ptr<FrameConnection> Create(const Runtime& runtime,
                                                 std::unique_ptr<Stream> stream);

  virtual ~FrameConnection() = default;

  // The first call starts reading.
  virtual void SetCallbacks(Callbacks callbacks) = 0;

  // Queues one frame, whose body is the concatenation of `pieces`. Nothing is sent before Flush().
  virtual void QueueFrame(FrameType type, std::vector<SharedBuffer> pieces) = 0;
  virtual void Flush() = 0;

  virtual size_t GetQueuedWriteBytes() const = 0;

  // Counts partial frames too, so a change is a sign of life while a large frame is in transit.
  virtual uint64_t GetReceivedByteCount() const = 0;
};

}  // namespace nyala::rpc
