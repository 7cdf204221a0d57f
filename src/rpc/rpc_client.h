// Sends requests.
#pragma once

#include <google/protobuf/message_lite.h>

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"
#include "base/shared_buffer.h"
#include "proto/method.pb.h"
#include "rpc/envelope.h"
#include "runtime/runtime.h"

namespace nyala::rpc {

// Each lane to an address has its own connection, so bulk data never delays a small request.
enum class Lane {
  kInteractive,
  kBulk,        // For large requests.
  kBackground,  // For large responses, which yield to all other traffic on their path.
};

// A server may leave a request of twice this size in its socket, with any point read behind it.
inline constexpr uint64_t kMinBulkRequestBytes = 64 * kKiB;

struct CallOptions {
  std::string address;
  ClusterId cluster_id;  // Zero matches any cluster.
  ServerId server_id;    // Zero matches any server.
  Duration timeout = 10s;
  Lane lane = Lane::kInteractive;
  Route route = Route::kDirect;     // With kToRelay, `address` is the relay's.
  uint32_t original_caller_id = 0;  // With kFromRelay.
  std::string target_address;       // See RequestHeader.
  // `timeout` starts once the server has the request, and does not end while the connection
  // delivers responses that may precede this call's. A retry would only queue behind those bytes.
  bool excludes_transfer_time = false;
  std::string user_name;  // See RequestHeader. If empty, that of RpcClientOptions applies.
  std::optional<Timestamp> master_epoch;  // See proto::CommandHeader.
};

template <typename Response>
struct Reply {
  Response message;
  SharedBuffer attachment;
  bool is_last = true;
};

struct RpcClientOptions {
  // A connection with calls in progress is pinged when it has been silent for `ping_interval`.
  // After `silence_timeout` the server is suspect, and those calls fail. Silence counts only while
  // this process runs. The timeout grows by a few round trips once a server has proved distant.
  Duration ping_interval = 100ms;
  Duration silence_timeout = 400ms;
  Duration idle_connection_timeout = 60s;
  // A saturated link loses and delays the packets of all connections. So `silence_timeout` also
  // grows by the time for which a request or a response has been in transit, up to this bound.
  Duration max_transfer_delay{};
  std::string user_name;  // See RequestHeader.
};

// Whether a call failed before it had a connection to the server that it names, so that it was not
// executed.
bool WasNeverSent(const absl::Status& status);

// Whether a call failed because no process listens at the address.
bool WasConnectionRefused(const absl::Status& status);

// Used on the loop only. The requests of one loop iteration to one connection share a write.
// Nothing is retried here. Destroying the client drops the callbacks of calls in progress.
class RpcClient {
 public:
  static std::unique_ptr<RpcClient> Create(const Runtime& runtime, RpcClientOptions options = {});

  virtual ~RpcClient() = default;

  // `on_reply` takes absl::StatusOr<Reply<Response>>. It runs once per response, never inside this
  // call, and for the last time with `is_last` or an error. Unavailable (refused, reset, silent or
  // another server) and DeadlineExceeded leave open whether the request was executed.
  // Unauthenticated means that a TLS certificate, its role or its grants were refused.
  template <typename Response, typename OnReply>
  void Call(const CallOptions& options, proto::Method method,
            const google::protobuf::MessageLite& request, std::vector<SharedBuffer> attachment,
            OnReply on_reply) {
    CallRaw(options, method, request, std::move(attachment),
            [on_reply = std::move(on_reply)](absl::StatusOr<Reply<std::string_view>> raw) mutable {
              using Result = absl::StatusOr<Reply<Response>>;
              if (!raw.ok()) {
                on_reply(Result(std::move(raw).status()));
                return false;
              }
              Reply<Response> reply{{}, std::move(raw->attachment), raw->is_last};
              const bool is_valid = reply.message.ParseFromArray(
                  raw->message.data(), static_cast<int>(raw->message.size()));
              on_reply(is_valid ? Result(std::move(reply))
                                : Result(absl::UnavailableError("malformed response")));
              return is_valid;
            });
  }

  // Runs `on_input` once, when the next bytes arrive on the connection of the calls in progress to
  // `address` in `lane`. It replaces an earlier callback, and must not use this client.
  virtual void WatchConnection(const std::string& address, Lane lane, Task on_input) = 0;

  // Whether the connection to `address` in `lane` exists, and its server has answered on it.
  virtual bool IsConnected(const std::string& address, Lane lane) const = 0;

  // Whether the calls to `address` in `lane` wait for a slow link to carry their connection's
  // bytes.
  virtual bool IsTransferring(const std::string& address, Lane lane) const = 0;

 protected:
  // Returns whether the call may continue.
  using RawCallback = absl::AnyInvocable<bool(absl::StatusOr<Reply<std::string_view>>)>;

 private:
  virtual void CallRaw(const CallOptions& options, proto::Method method,
                       const google::protobuf::MessageLite& request,
                       std::vector<SharedBuffer> attachment, RawCallback on_reply) = 0;
};

}  // namespace nyala::rpc
