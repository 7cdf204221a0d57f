// Serves requests.
#pragma once

#include <google/protobuf/message_lite.h>

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"
#include "proto/method.pb.h"
#include "rpc/envelope.h"
#include "rpc/frame_connection.h"
#include "runtime/runtime.h"

namespace nyala::rpc {

// The body of a response frame.
struct EncodedResponse {
  std::string prefix;
  std::vector<SharedBuffer> attachment;
  std::optional<uint64_t> checksum;
};

class ServerCall;

struct CallOutcome {
  const ServerCall& call;
  const absl::Status& status;
  Duration duration{};
  uint64_t attachment_bytes = 0;  // Of the request and all responses.
};

// One incoming call, used on the loop. Responses are dropped if the connection has closed. The
// responses of one loop iteration to one connection share a write. Destroying a call before its
// final response answers Unavailable.
class ServerCall {
 public:
  using CompletionCallback = absl::AnyInvocable<void(const CallOutcome&)>;

  virtual ~ServerCall() = default;

  virtual const SharedBuffer& attachment() const = 0;

  // When the caller stops waiting, by this server's clock.
  virtual MonotonicTime deadline() const = 0;

  virtual uint32_t caller_id() const = 0;
  // Set if grants limit the call: the caller has the role kUser, or acts for such a user.
  virtual const std::optional<std::string>& user_name() const = 0;
  // See Stream::DescribePeer(). For a relayed call, names the relay.
  virtual std::string DescribeCaller() const = 0;

  // Calls FrameConnection::SetMaxTargetDelay() on the connection of this call.
  virtual void SetMaxTargetDelay(Duration delay) = 0;

  // `callback` runs just before the final response, or when the call is destroyed without one.
  virtual void AddCompletionCallback(CompletionCallback callback) = 0;

  virtual void RespondPartially(const google::protobuf::MessageLite& response,
                                std::vector<SharedBuffer> attachment = {}) = 0;
  virtual void Respond(const google::protobuf::MessageLite& response,
                       std::vector<SharedBuffer> attachment = {}) = 0;
  virtual void RespondWithError(const absl::Status& status) = 0;

  // Thread-safe. Lets the thread that produced a large response compute its checksum, while the
  // bytes are in that processor's cache.
  virtual EncodedResponse PrepareResponse(const google::protobuf::MessageLite& response,
                                          std::vector<SharedBuffer> attachment) const = 0;
  virtual void SendResponse(EncodedResponse response, bool is_last) = 0;
};

using ServerCallPtr = std::unique_ptr<ServerCall>;

using RawHandler = absl::AnyInvocable<void(std::string_view request, ServerCallPtr)>;

class Authorizer;

struct RpcServerOptions {
  // Bounds the incomplete requests and unsent responses of all connections together. Above it, the
  // connections that hold the most are closed.
  uint64_t max_buffered_bytes = 2 * kMaxFrameBytes;
  // This much of the connection that holds the most does not count.
  uint64_t max_excess_buffered_bytes = 0;
  // Requests of at least `min_large_request_bytes` are not read while those being received or
  // served hold this much. Clients send them on the bulk lane, so they delay no small request.
  uint64_t large_request_budget_bytes = 2 * kMaxFrameBytes;
  uint64_t min_large_request_bytes = 128 * kKiB;
  // A large request that takes longer to arrive stops counting against that budget.
  Duration large_request_receive_timeout = 1s;
  // Above this count, new connections are closed at once.
  size_t max_connection_count = 50'000;
  // A connection is closed if it takes this long for its first frame, to accept any byte of a
  // response, or for a request frame that arrives at less than `min_request_bytes_per_second`.
  Duration stall_timeout = 30s;
  uint64_t min_request_bytes_per_second = 1 * kKiB;
  // A connection without traffic is closed after this time. Clients ping during a call.
  Duration idle_timeout = 300s;
  // While bytes keep arriving and nothing is sent, a pong is sent at this interval, because the
  // client's ping may be queued behind a large request.
  Duration keepalive_interval = 50ms;
};

// Used on the loop only. Answers pings itself.
class RpcServer {
 public:
  using RelayHandler =
      absl::AnyInvocable<void(const RequestHeader&, std::string_view request, ServerCallPtr)>;
  using RequestObserver = absl::AnyInvocable<void(const RequestHeader&)>;
  using EpochValidator = absl::AnyInvocable<absl::Status(std::optional<Timestamp> master_epoch)>;
  using PeerHandler =
      absl::AnyInvocable<void(std::unique_ptr<FrameConnection>, SharedBuffer hello)>;

  static absl::StatusOr<std::unique_ptr<RpcServer>> Listen(const Runtime& runtime,
                                                           const std::string& address,
                                                           RpcServerOptions options = {});

  virtual ~RpcServer() = default;

  virtual std::string GetAddress() const = 0;

  // From now on, a request that names another cluster gets PermissionDenied, and one that names
  // another server gets Unavailable. A zero ID in a request matches anything.
  virtual void SetIdentity(ClusterId cluster_id, ServerId server_id) = 0;

  // `handler` is called as handler(Request, ServerCallPtr).
  template <typename Request, typename Handler>
  void RegisterMethod(proto::Method method, Handler handler) {
    RegisterRawMethod(
        method, [handler = std::move(handler)](std::string_view bytes, ServerCallPtr call) mutable {
          Request request;
          if (ParseRequest(bytes, request, *call)) handler(std::move(request), std::move(call));
        });
  }

  // For a handler that parses the request later. Its bytes are valid only during the handler.
  virtual void RegisterRawMethod(proto::Method method, RawHandler handler) = 0;

  // Returns false, and answers `call` with an error, if `bytes` are malformed.
  template <typename Request>
  static bool ParseRequest(std::string_view bytes, Request& request, ServerCall& call) {
    if (request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return true;
    call.RespondWithError(absl::InvalidArgumentError("malformed request"));
    return false;
  }

  // Takes over each connection whose first frame is kPeerHello and whose role is kNode. `handler`
  // calls SetCallbacks() on the connection, or destroys it, before it returns.
  virtual void SetPeerHandler(PeerHandler handler) = 0;

  // Takes the requests with Route::kToRelay for another server, once the caller's role has been
  // checked against their method.
  virtual void SetRelayHandler(RelayHandler handler) = 0;

  // Without an authorizer, users are refused, and no certificate is revoked.
  virtual void SetAuthorizer(Authorizer& authorizer) = 0;

  // A master's command is refused with the error that `validator` gives for its CommandHeader.
  virtual void SetEpochValidator(EpochValidator validator) = 0;

  // Sees each admitted request before its handler does.
  virtual void SetRequestObserver(RequestObserver observer) = 0;
};

}  // namespace nyala::rpc
