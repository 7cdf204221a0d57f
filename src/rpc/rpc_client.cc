#include "rpc/rpc_client.h"

#include <algorithm>
#include <array>
#include <optional>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "absl/strings/cord.h"
#include "absl/strings/str_format.h"
#include "base/callback_guard.h"
#include "rpc/envelope.h"
#include "rpc/frame_connection.h"

namespace nyala::rpc {
namespace {

constexpr char kNeverSentPayloadKey[] = "nyala.rpc/never_sent";

class FrameRpcClient final : public RpcClient {
 public:
  FrameRpcClient(const Runtime& runtime, RpcClientOptions options)
      : runtime_(runtime), options_(options) {}

  ~FrameRpcClient() override {
    guard_.Cancel();
    for (auto& lane_connections : connections_) {
      for (auto& [address, connection] : lane_connections) {
        connection->frames.reset();
        connection->timer.Cancel();
      }
    }
  }

  void WatchConnection(const std::string& address, Lane lane, Task on_input) override {
    const auto& connections = connections_.at(static_cast<size_t>(lane));
    if (const auto entry = connections.find(address); entry != connections.end()) {
      entry->second->on_input = std::move(on_input);
    }
  }

 private:
  struct PendingCall {
    MonotonicTime deadline;
    RawCallback on_reply;
  };

  // One timer serves the deadlines, the silence check and the idle timeout. It is moved only when
  // it must fire earlier, so most calls do not touch it.
  struct Connection : std::enable_shared_from_this<Connection> {
    explicit Connection(Executor& executor) : timer(executor) {}

    void ReportInput() {
      if (on_input) std::exchange(on_input, nullptr)();
    }

    // Names the cause if the connection has got no further than its host name.
    std::string ExplainDelay(std::string reason) const {
      return stream->IsResolving() ? "no name server has resolved the host name yet"
                                   : std::move(reason);
    }

    std::string address;
    Lane lane = Lane::kInteractive;
    std::unique_ptr<FrameConnection> frames;  // Null once closed.
    const Stream* stream = nullptr;           // Owned by `frames`.
    absl::btree_map<uint64_t, PendingCall> calls;
    absl::btree_set<std::pair<MonotonicTime, uint64_t>> deadlines;
    Timer timer;
    Task on_input;

    // The server had been silent for `silence` at `check_time`, after `received_byte_count` bytes.
    MonotonicTime check_time;
    Duration silence{};
    uint64_t received_byte_count = 0;
    bool is_ping_sent = false;
  };

  void CallRaw(const CallOptions& options, proto::Method method,
               const google::protobuf::MessageLite& request, std::vector<SharedBuffer> attachment,
               RawCallback on_reply) override;

  Connection& GetConnection(const std::string& address, Lane lane);
  void HandleFrame(Connection& connection, FrameType type, const SharedBuffer& body);
  void CloseConnection(Connection& connection, absl::StatusCode code, std::string_view reason);
  void ResetSilence(Connection& connection) const;
  void ScheduleCheck(Connection& connection);
  void CheckConnection(Connection& connection, MonotonicTime scheduled_time);

  const Runtime runtime_;
  const RpcClientOptions options_;
  const uint32_t caller_id_ = static_cast<uint32_t>(runtime_.random.GenerateUint64());
  // A callback may destroy the client; whoever runs one checks this afterwards.
  CallbackGuard guard_;
  // By lane, then by address. The only owners, apart from running callbacks.
  std::array<absl::btree_map<std::string, std::shared_ptr<Connection>>, 3> connections_;
  uint64_t next_call_id_ = 1;
};

void FrameRpcClient::CallRaw(const CallOptions& options, proto::Method method,
                             const google::protobuf::MessageLite& request,
                             std::vector<SharedBuffer> attachment, RawCallback on_reply) {
  const uint64_t call_id = next_call_id_++;
  const Duration timeout = std::clamp(options.timeout, Duration::zero(), kMaxCallTimeout);
  const std::string prefix = EncodeRequest(
      {call_id, static_cast<uint64_t>(method), timeout, options.cluster_id, options.server_id,
       options.route == Route::kFromRelay ? options.original_caller_id : caller_id_, options.route,
       options.target_address},
      request);
  if (absl::Status status = CheckBodySize(prefix, attachment); !status.ok()) {
    status.SetPayload(kNeverSentPayloadKey, absl::Cord());
    runtime_.executor.Post(
        [token = guard_.GetToken(), on_reply = std::move(on_reply), status]() mutable {
          if (!token.IsCancelled()) on_reply(status);
        });
    return;
  }

  Connection& connection = GetConnection(options.address, options.lane);
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  // Time without calls is not silence, but the silence during calls that have expired still is.
  if (connection.calls.empty()) connection.check_time = now;
  const MonotonicTime deadline = now + timeout;
  connection.calls.emplace_hint(connection.calls.end(), call_id,
                                PendingCall{deadline, std::move(on_reply)});
  connection.deadlines.emplace(deadline, call_id);
  connection.frames->QueueFrame(FrameType::kRequest, prefix, std::move(attachment));
  connection.frames->FlushAfterIo();
  ScheduleCheck(connection);
}

FrameRpcClient::Connection& FrameRpcClient::GetConnection(const std::string& address, Lane lane) {
  std::shared_ptr<Connection>& entry = connections_.at(static_cast<size_t>(lane))[address];
  if (entry) return *entry;
  entry = std::make_shared<Connection>(runtime_.executor);
  Connection* connection = entry.get();
  connection->address = address;
  connection->lane = lane;
  std::unique_ptr<Stream> stream = runtime_.network.Connect(address);
  connection->stream = stream.get();
  connection->frames = FrameConnection::Create(runtime_, std::move(stream));
  connection->frames->SetCallbacks({
      .on_frame =
          [this, connection](FrameType type, const SharedBuffer& body) {
            HandleFrame(*connection->shared_from_this(), type, body);
          },
      .on_closed =
          [this, connection](const absl::Status& status) {
            CloseConnection(
                *connection->shared_from_this(),
                absl::IsUnauthenticated(status) ? status.code() : absl::StatusCode::kUnavailable,
                {status.message().data(), status.message().size()});
          },
      .on_partial_frame = [connection] { connection->ReportInput(); },
  });
  if (lane == Lane::kBackground) connection->frames->RequestBackgroundDelivery();
  return *connection;
}

// Here and below, the caller keeps `connection` alive.
void FrameRpcClient::HandleFrame(Connection& connection, FrameType type, const SharedBuffer& body) {
  ResetSilence(connection);
  connection.ReportInput();
  if (type == FrameType::kPong) return;
  const std::optional<ResponseEnvelope> response = DecodeResponse(body.view());
  if ((type != FrameType::kResponse && type != FrameType::kPartialResponse) || !response) {
    runtime_.metrics.CountEvent("rpc_malformed_frames_total");
    CloseConnection(connection, absl::StatusCode::kUnavailable, "malformed response frame");
    return;
  }
  const auto found = connection.calls.find(response->call_id);
  if (found == connection.calls.end()) return;  // Its deadline has passed.
  PendingCall call = std::move(found->second);
  const auto erase_call = [&] {
    connection.calls.erase(response->call_id);
    connection.deadlines.erase({call.deadline, response->call_id});
  };

  if (response->code != absl::StatusCode::kOk) {
    erase_call();
    call.on_reply(absl::Status(response->code, std::string(response->message)));
    return;
  }
  const bool is_last = type == FrameType::kResponse;
  if (is_last) erase_call();
  const bool may_continue = call.on_reply(Reply<std::string_view>{
      response->message,
      response->attachment.empty() ? SharedBuffer() : body.Slice(response->attachment), is_last});
  if (is_last || !connection.frames) return;
  if (may_continue) {
    connection.calls.at(response->call_id).on_reply = std::move(call.on_reply);
  } else {
    erase_call();
  }
}

void FrameRpcClient::CloseConnection(Connection& connection, absl::StatusCode code,
                                     std::string_view reason) {
  absl::Status status(code, absl::StrFormat("%s: %s", connection.address, reason));
  if (!connection.frames->HasConnected()) status.SetPayload(kNeverSentPayloadKey, absl::Cord());
  connection.frames.reset();
  connection.timer.Cancel();
  connections_.at(static_cast<size_t>(connection.lane)).erase(connection.address);
  const CancellationToken token = guard_.GetToken();
  for (auto& [call_id, call] : connection.calls) {
    if (!token.IsCancelled()) call.on_reply(status);
  }
}

void FrameRpcClient::ResetSilence(Connection& connection) const {
  connection.check_time = runtime_.clock.GetMonotonicTime();
  connection.silence = Duration::zero();
  connection.received_byte_count = connection.frames->GetReceivedByteCount();
  connection.is_ping_sent = false;
}

void FrameRpcClient::ScheduleCheck(Connection& connection) {
  MonotonicTime time = connection.check_time + options_.idle_connection_timeout;
  if (!connection.calls.empty()) {
    const Duration remaining = options_.silence_timeout - connection.silence;
    time = std::min(connection.deadlines.begin()->first,
                    connection.check_time + std::min(options_.ping_interval, remaining));
  }
  if (connection.timer.is_pending() && connection.timer.deadline() <= time) return;
  connection.timer.Start(time, [this, time, weak = connection.weak_from_this()] {
    // A response that is already in the socket must be seen first.
    runtime_.executor.RunAfterIo([this, time, weak] {
      const std::shared_ptr<Connection> checked = weak.lock();
      if (checked && checked->frames) CheckConnection(*checked, time);
    });
  });
}

void FrameRpcClient::CheckConnection(Connection& connection, MonotonicTime scheduled_time) {
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  if (connection.calls.empty()) {
    if (now >= connection.check_time + options_.idle_connection_timeout) {
      CloseConnection(connection, absl::StatusCode::kUnavailable, "idle connection");
    } else {
      ScheduleCheck(connection);
    }
    return;
  }

  if (connection.frames->GetReceivedByteCount() != connection.received_byte_count) {
    ResetSilence(connection);
  } else if (scheduled_time > connection.check_time) {
    // The time by which this check is late was spent paused or busy, and does not count.
    connection.silence += scheduled_time - connection.check_time;
    connection.check_time = now;
  }
  if (connection.silence >= options_.silence_timeout) {
    runtime_.metrics.CountEvent("rpc_silent_servers_total");
    CloseConnection(connection, absl::StatusCode::kUnavailable,
                    connection.ExplainDelay(absl::StrFormat("the server was silent for %d ms",
                                                            options_.silence_timeout / 1ms)));
    return;
  }
  if (connection.silence >= options_.ping_interval && !connection.is_ping_sent) {
    connection.is_ping_sent = true;
    connection.frames->QueueFrame(FrameType::kPing, {});
    connection.frames->Flush();
  }

  std::vector<RawCallback> expired_callbacks;
  while (!connection.deadlines.empty() && connection.deadlines.begin()->first <= now) {
    auto call = connection.calls.extract(connection.deadlines.begin()->second);
    expired_callbacks.push_back(std::move(call.mapped().on_reply));
    connection.deadlines.erase(connection.deadlines.begin());
  }
  ScheduleCheck(connection);
  for (RawCallback& on_reply : expired_callbacks) {
    if (!connection.frames) return;
    on_reply(absl::DeadlineExceededError(absl::StrFormat(
        "%s: %s", connection.address, connection.ExplainDelay("no response before the deadline"))));
  }
}

}  // namespace

bool WasNeverSent(const absl::Status& status) {
  return status.GetPayload(kNeverSentPayloadKey).has_value();
}

std::unique_ptr<RpcClient> RpcClient::Create(const Runtime& runtime, RpcClientOptions options) {
  return std::make_unique<FrameRpcClient>(runtime, options);
}

}  // namespace nyala::rpc
