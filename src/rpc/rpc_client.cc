#include "rpc/rpc_client.h"

#include <algorithm>
#include <array>
#include <optional>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "absl/strings/cord.h"
#include "absl/strings/str_format.h"
#include "base/callback_guard.h"
#include "base/coding.h"
#include "proto/common.pb.h"
#include "rpc/envelope.h"
#include "rpc/frame_connection.h"
#include "rpc/round_trip_prober.h"

namespace nyala::rpc {
namespace {

constexpr char kNeverSentPayloadKey[] = "nyala.rpc/never_sent";
constexpr char kRefusedPayloadKey[] = "nyala.rpc/refused";
// TCP, TLS and the first request take one round trip each, and one more is a margin.
constexpr int kRoundTripsPerSilenceTimeout = 4;
// A smaller frame that arrives in parts shows a lost packet rather than a slow link.
constexpr size_t kMinTransferBytes = 16 * kKiB;
constexpr Duration kMaxExpectedUploadDelay = 2s;

std::string EncodeCommandHeader(std::optional<Timestamp> master_epoch) {
  if (!master_epoch) return "";
  proto::CommandHeader header;
  header.set_master_epoch(*master_epoch);
  return header.SerializeAsString();
}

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

  bool IsConnected(const std::string& address, Lane lane) const override {
    const Connection* connection = FindConnection(address, lane);
    return connection != nullptr && connection->frames->GetReceivedByteCount() > 0;
  }

  bool IsTransferring(const std::string& address, Lane lane) const override {
    const Connection* connection = FindConnection(address, lane);
    return connection != nullptr && connection->last_transfer_time + 2 * GetTransferDelay() >
                                        runtime_.clock.GetMonotonicTime();
  }

 private:
  struct PendingCall {
    MonotonicTime deadline;  // Its key in Connection::deadlines.
    RawCallback on_reply;
    Duration timeout;
    bool excludes_transfer_time;
    MonotonicTime send_time;
    MonotonicTime last_upload_time;  // When the server was last seen to be receiving the request.
    uint64_t start_offset;           // Of the request in the connection's bytes.
    uint64_t end_offset;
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

    uint64_t delivered_byte_count = 0;                        // In the server's last pong.
    std::optional<MonotonicTime> frame_start_time;            // Of a large, partial response.
    MonotonicTime last_transfer_time = MonotonicTime::min();  // Of a part of a frame, either way.
    MonotonicTime last_response_time = MonotonicTime::min();  // Of a response, or a part of one.
    MonotonicTime last_answered_send_time = MonotonicTime::min();
  };

  void CallRaw(const CallOptions& options, proto::Method method,
               const google::protobuf::MessageLite& request, std::vector<SharedBuffer> attachment,
               RawCallback on_reply) override;

  const Connection* FindConnection(const std::string& address, Lane lane) const {
    const auto& connections = connections_.at(static_cast<size_t>(lane));
    const auto entry = connections.find(address);
    return entry != connections.end() ? entry->second.get() : nullptr;
  }
  Connection& GetConnection(const std::string& address, Lane lane);
  void HandleFrame(Connection& connection, FrameType type, const SharedBuffer& body);
  void CloseConnection(Connection& connection, absl::StatusCode code, std::string_view reason,
                       bool is_refused = false);
  void HandlePartialFrame(Connection& connection);
  void HandlePong(Connection& connection, std::string_view body);
  void RecordTransfer(Connection& connection, MonotonicTime start_time);
  Duration GetTransferDelay() const;
  Duration GetSilenceTimeout(const Connection& connection) const;
  MonotonicTime ExtendDeadline(const Connection& connection, const PendingCall& call,
                               MonotonicTime now) const;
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
  RoundTripProber round_trip_prober_{runtime_};
  Duration peak_transfer_delay_{};
  MonotonicTime peak_transfer_time_;
  // The first burst of an upload can stall a slow link before any pong shows its speed, so the
  // latency of the previous bulk call stands in for the transfer delay meanwhile.
  Duration expected_upload_delay_ = kMaxExpectedUploadDelay;
  MonotonicTime upload_start_time_ = MonotonicTime::min();
};

void FrameRpcClient::CallRaw(const CallOptions& options, proto::Method method,
                             const google::protobuf::MessageLite& request,
                             std::vector<SharedBuffer> attachment, RawCallback on_reply) {
  const uint64_t call_id = next_call_id_++;
  const Duration timeout = std::clamp(options.timeout, Duration::zero(), kMaxCallTimeout);
  const std::string prefix = EncodeRequest(
      {call_id, static_cast<uint64_t>(method), timeout, options.cluster_id, options.server_id,
       options.route == Route::kFromRelay ? options.original_caller_id : caller_id_, options.route,
       options.target_address, options.user_name.empty() ? options_.user_name : options.user_name},
      request, EncodeCommandHeader(options.master_epoch));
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
  if (connection.calls.empty() && options.lane != Lane::kInteractive) {
    connection.last_transfer_time = now;
    if (options.lane == Lane::kBulk) upload_start_time_ = now;
  }
  const uint64_t start_offset = connection.frames->GetEncodedByteCount();
  connection.frames->QueueFrame(FrameType::kRequest, prefix, std::move(attachment));
  connection.calls.emplace_hint(
      connection.calls.end(), call_id,
      PendingCall{deadline, std::move(on_reply), timeout, options.excludes_transfer_time, now, now,
                  start_offset, connection.frames->GetEncodedByteCount()});
  connection.deadlines.emplace(deadline, call_id);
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
                {status.message().data(), status.message().size()}, IsConnectionRefused(status));
          },
      .on_partial_frame = [this, connection] { HandlePartialFrame(*connection); },
  });
  if (lane == Lane::kBackground) connection->frames->RequestBackgroundDelivery();
  return *connection;
}

// Here and below, the caller keeps `connection` alive.
void FrameRpcClient::HandleFrame(Connection& connection, FrameType type, const SharedBuffer& body) {
  ResetSilence(connection);
  connection.ReportInput();
  connection.frame_start_time.reset();
  if (type == FrameType::kPong) return HandlePong(connection, body.view());
  connection.last_response_time = connection.check_time;
  const std::optional<ResponseEnvelope> response = DecodeResponse(body.view());
  if ((type != FrameType::kResponse && type != FrameType::kPartialResponse) || !response) {
    runtime_.metrics.CountEvent("rpc_malformed_frames_total");
    CloseConnection(connection, absl::StatusCode::kUnavailable, "malformed response frame");
    return;
  }
  const auto found = connection.calls.find(response->call_id);
  if (found == connection.calls.end()) return;  // Its deadline has passed.
  PendingCall call = std::move(found->second);
  connection.last_answered_send_time = std::max(connection.last_answered_send_time, call.send_time);
  const Duration latency = connection.last_response_time - call.send_time;
  round_trip_prober_.RecordLatency(connection.address, latency);
  if (call.end_offset - call.start_offset >= kMinBulkRequestBytes) {
    expected_upload_delay_ = std::min(latency, kMaxExpectedUploadDelay);
  }
  const auto erase_call = [&] {
    connection.calls.erase(response->call_id);
    connection.deadlines.erase({call.deadline, response->call_id});
  };

  if (response->code != absl::StatusCode::kOk) {
    erase_call();
    absl::Status status(response->code, std::string(response->message));
    if (absl::IsUnavailable(status) && response->message.starts_with(kOtherServerMessagePrefix)) {
      status.SetPayload(kNeverSentPayloadKey, absl::Cord());
    }
    call.on_reply(std::move(status));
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

void FrameRpcClient::HandlePartialFrame(Connection& connection) {
  if (connection.frames->GetPartialFrameBytes() >= kMinTransferBytes) {
    connection.last_response_time = runtime_.clock.GetMonotonicTime();
    if (!connection.frame_start_time) connection.frame_start_time = connection.last_response_time;
    RecordTransfer(connection, *connection.frame_start_time);
  }
  connection.ReportInput();
}

// `body` has the number of bytes that the server has received. Earlier releases leave it empty.
void FrameRpcClient::HandlePong(Connection& connection, std::string_view body) {
  const auto byte_count = ByteReader(body).ReadFixed<uint64_t>();
  if (byte_count <= connection.delivered_byte_count) return;
  connection.delivered_byte_count = byte_count;
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  for (auto entry = connection.calls.rbegin();
       entry != connection.calls.rend() && entry->second.end_offset > byte_count; ++entry) {
    PendingCall& call = entry->second;
    call.last_upload_time = now;
    if (call.start_offset < byte_count) RecordTransfer(connection, call.send_time);
  }
}

void FrameRpcClient::RecordTransfer(Connection& connection, MonotonicTime start_time) {
  const MonotonicTime now = connection.last_transfer_time = runtime_.clock.GetMonotonicTime();
  const Duration delay = std::min(now - start_time, options_.max_transfer_delay);
  if (delay < GetTransferDelay()) return;
  peak_transfer_delay_ = delay;
  peak_transfer_time_ = now;
}

// The longest time for which a frame of any connection has recently been in transit.
Duration FrameRpcClient::GetTransferDelay() const {
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  const auto get_unexpired = [&](Duration delay, MonotonicTime time) {
    return now < time + options_.silence_timeout + 2 * delay ? delay : Duration::zero();
  };
  return std::min(std::max(get_unexpired(peak_transfer_delay_, peak_transfer_time_),
                           get_unexpired(expected_upload_delay_, upload_start_time_)),
                  options_.max_transfer_delay);
}

Duration FrameRpcClient::GetSilenceTimeout(const Connection& connection) const {
  return options_.silence_timeout + GetTransferDelay() +
         kRoundTripsPerSilenceTimeout * round_trip_prober_.GetRoundTripTime(connection.address);
}

// Returns at most `now` if `call`, whose deadline has passed, expires. Responses arrive in
// the order in which they were produced, so the answer to a request that was sent after the
// deadline shows that the server has not answered in time.
MonotonicTime FrameRpcClient::ExtendDeadline(const Connection& connection, const PendingCall& call,
                                             MonotonicTime now) const {
  if (!call.excludes_transfer_time) return call.deadline;
  const MonotonicTime deadline = call.last_upload_time + call.timeout;
  const bool may_be_in_transit =
      connection.last_answered_send_time < deadline &&
      connection.last_response_time + GetSilenceTimeout(connection) > now;
  return deadline <= now && may_be_in_transit ? now + options_.ping_interval : deadline;
}

void FrameRpcClient::CloseConnection(Connection& connection, absl::StatusCode code,
                                     std::string_view reason, bool is_refused) {
  absl::Status status(code, absl::StrFormat("%s: %s", connection.address, reason));
  if (!connection.frames->HasConnected()) status.SetPayload(kNeverSentPayloadKey, absl::Cord());
  if (is_refused) status.SetPayload(kRefusedPayloadKey, absl::Cord());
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
    const Duration remaining =
        std::max(GetSilenceTimeout(connection) - connection.silence, Duration::zero());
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
  if (const Duration timeout = GetSilenceTimeout(connection); connection.silence >= timeout) {
    runtime_.metrics.CountEvent("rpc_silent_servers_total");
    if (!connection.stream->IsHandshaking()) round_trip_prober_.StartProbe(connection.address);
    CloseConnection(
        connection, absl::StatusCode::kUnavailable,
        connection.ExplainDelay(absl::StrFormat("the server was silent for %d ms", timeout / 1ms)));
    return;
  }
  if (connection.silence >= options_.ping_interval && !connection.is_ping_sent) {
    connection.is_ping_sent = true;
    connection.frames->QueueFrame(FrameType::kPing, {});
    connection.frames->Flush();
  }

  std::vector<RawCallback> expired_callbacks;
  while (!connection.deadlines.empty() && connection.deadlines.begin()->first <= now) {
    const uint64_t call_id = connection.deadlines.begin()->second;
    connection.deadlines.erase(connection.deadlines.begin());
    PendingCall& call = connection.calls.at(call_id);
    call.deadline = ExtendDeadline(connection, call, now);
    if (call.deadline > now) {
      connection.deadlines.emplace(call.deadline, call_id);
    } else {
      expired_callbacks.push_back(std::move(call.on_reply));
      connection.calls.erase(call_id);
    }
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

bool WasConnectionRefused(const absl::Status& status) {
  return status.GetPayload(kRefusedPayloadKey).has_value();
}

std::unique_ptr<RpcClient> RpcClient::Create(const Runtime& runtime, RpcClientOptions options) {
  return std::make_unique<FrameRpcClient>(runtime, options);
}

}  // namespace nyala::rpc
