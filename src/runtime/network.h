// The network interface: reliable, ordered byte streams.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "absl/status/status.h"
#include "absl/status/statusor.h"
#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "base/shared_buffer.h"

namespace nyala {

// Receives a stream's events on the loop, never inside a call to the stream. Any method except
// GetReadBuffer() may destroy the stream.
class StreamHandler {
 public:
  virtual ~StreamHandler() = default;

  // Returns non-empty space for the next bytes. Called only when bytes may be available.
  virtual std::span<char> GetReadBuffer() = 0;

  // `byte_count` bytes were stored at the start of the last read buffer.
  virtual void OnBytesRead(size_t byte_count) = 0;

  // The write queue, which could not be written at once, has become empty.
  virtual void OnWriteQueueEmpty() = 0;

  // The last event. IsConnectionRefused(status) tells whether nothing listens at the address.
  virtual void OnClosed(absl::Status status) = 0;
};

inline bool IsConnectionRefused(const absl::Status& status) { return absl::IsNotFound(status); }

// The role in a peer's certificate. Each role may do everything that the ones before it may,
// except that grants decide what a user may do.
enum class PeerRole { kNone, kUser, kReader, kWriter, kAdmin, kNode };

// Returns "none", "user", "reader", "writer", "admin" or "node".
inline const char* GetRoleName(PeerRole role) {
  constexpr const char* kNames[] = {"none", "user", "reader", "writer", "admin", "node"};
  return kNames[static_cast<int>(role)];
}

// From a peer's certificate.
struct PeerIdentity {
  PeerRole role = PeerRole::kNone;
  std::string name;
  std::string serial_number;  // Lowercase hexadecimal, without leading zeros.
};

// Such as `(user "alice")`.
inline std::string DescribeIdentity(const PeerIdentity& identity) {
  return absl::StrCat("(", GetRoleName(identity.role), " \"", absl::Utf8SafeCEscape(identity.name),
                      "\")");
}

// Used on the loop only. The destructor closes the connection, drops the write queue and
// suppresses all further events.
class Stream {
 public:
  virtual ~Stream() = default;

  // Starts delivering events. `handler` must outlive the stream.
  virtual void Start(StreamHandler& handler) = 0;

  // While paused, received bytes and the close stay in the socket, apart from bytes that were
  // already read and are being delivered.
  virtual void SetReadingPaused(bool is_paused) = 0;

  // Writes what the socket takes at once, and queues the rest. Allowed while still connecting. A
  // large write, or any on a busy loop, may be queued whole; the destructor then writes what the
  // socket takes.
  virtual void Write(std::vector<SharedBuffer> buffers) = 0;

  virtual size_t GetQueuedWriteBytes() const = 0;

  // False only if no written byte can have reached the peer.
  virtual bool HasConnected() const { return true; }

  // Known once bytes have been read. Without TLS, every peer has the highest role.
  virtual const PeerIdentity& GetPeerIdentity() const {
    static const PeerIdentity kUnauthenticatedPeer{.role = PeerRole::kNode};
    return kUnauthenticatedPeer;
  }
  PeerRole GetPeerRole() const { return GetPeerIdentity().role; }

  // For operators: the remote address, and the peer's identity.
  virtual std::string DescribePeer() const { return "an unknown address"; }

  // True while the connection waits for the addresses of its host name.
  virtual bool IsResolving() const { return false; }

  // True during a TLS handshake, which the next connection to the address continues.
  virtual bool IsHandshaking() const { return false; }
};

// The destructor stops listening.
class Listener {
 public:
  virtual ~Listener() = default;

  // HOST:PORT, with the actual port if port 0 was requested.
  virtual std::string GetAddress() const = 0;
};

class Network {
 public:
  using AcceptCallback = absl::AnyInvocable<void(std::unique_ptr<Stream>)>;

  virtual ~Network() = default;

  virtual absl::StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                                           AcceptCallback on_accept) = 0;

  // Returns at once. A failure to resolve or connect to `address` (HOST:PORT) arrives through
  // StreamHandler::OnClosed(). There is no connect timeout.
  virtual std::unique_ptr<Stream> Connect(const std::string& address) = 0;

  // When this process's certificate or its authority expires, in seconds since the Unix epoch.
  // Zero without TLS.
  virtual int64_t GetCertificateExpiryTime() const { return 0; }
};

}  // namespace nyala
