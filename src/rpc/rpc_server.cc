#include "rpc/rpc_server.h"

#include <algorithm>
#include <optional>

#include "absl/container/btree_map.h"
#include "absl/container/inlined_vector.h"
#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "absl/strings/strip.h"
#include "base/check.h"
#include "base/coding.h"
#include "proto/common.pb.h"
#include "rpc/authorization.h"
#include "rpc/authorizer.h"
#include "rpc/envelope.h"
#include "rpc/large_request_gate.h"
#include "rpc/refusal_log.h"
#include "rpc/request_limits.h"

namespace nyala::rpc {
namespace {

// A connection that waits with a large request holds about this much of it.
constexpr size_t kMaxClientReadBytes = 32 * kKiB;

// Such as "create_table".
std::string GetMethodName(proto::Method method) {
  return absl::AsciiStrToLower(absl::StripPrefix(proto::Method_Name(method), "METHOD_"));
}

struct RegisteredMethod {
  RawHandler handler;
  Histogram* durations = nullptr;  // Only for the methods that clients call.
};

class FrameRpcServer;

struct Connection final : LargeRequestGate::Waiter, std::enable_shared_from_this<Connection> {
  Connection(FrameRpcServer& server, uint64_t id, std::unique_ptr<FrameConnection> frames)
      : server(server), id(id), frames(std::move(frames)) {}

  void SendKeepalive() override;
  void ResumeReading() override;
  void PauseReading() override;
  uint64_t GetArrivedBytes() const override { return frames ? frames->GetBufferedBytes() : 0; }

  FrameRpcServer& server;
  uint64_t id;
  std::unique_ptr<FrameConnection> frames;  // Null once closed or handed to the peer handler.
  const Stream* stream = nullptr;           // Owned by `frames`.
  uint64_t frame_count = 0;
  size_t accounted_bytes = 0;         // Its share of the server's `buffered_bytes_`.
  size_t max_queued_frame_bytes = 0;  // Since its send queue was last empty.
  // When the first bytes arrived after the last frame was sent.
  std::optional<MonotonicTime> unanswered_since;
  LargeRequestGate::ReservationRef reservation;  // Of the partial frame.
  bool is_reading_paused = false;

  // As of the last sweep.
  uint64_t swept_frame_count = 0;
  uint64_t swept_sent_byte_count = 0;
  uint64_t swept_received_byte_count = 0;
  int stalled_sweep_count = 0;
  int idle_sweep_count = 0;
};

class FrameRpcServer final : public RpcServer {
 public:
  FrameRpcServer(const Runtime& runtime, RpcServerOptions options)
      : runtime_(runtime),
        options_(options),
        request_count_(runtime.metrics.GetMetric("rpc_requests_total")),
        connection_count_(runtime.metrics.GetMetric("rpc_connections")),
        gate_(runtime, {options.large_request_budget_bytes, options.keepalive_interval,
                        options.large_request_receive_timeout}),
        sweep_timer_(runtime.executor) {}

  absl::Status StartListening(const std::string& address) {
    NYALA_ASSIGN_OR_RETURN(listener_,
                           runtime_.network.Listen(address, [this](std::unique_ptr<Stream> stream) {
                             AcceptConnection(std::move(stream));
                           }));
    return absl::OkStatus();
  }

  std::string GetAddress() const override { return listener_->GetAddress(); }

  void SetIdentity(ClusterId cluster_id, ServerId server_id) override {
    cluster_id_ = cluster_id;
    server_id_ = server_id;
  }

  void SetPeerHandler(PeerHandler handler) override { peer_handler_ = std::move(handler); }
  void SetRelayHandler(RelayHandler handler) override { relay_handler_ = std::move(handler); }
  void SetAuthorizer(Authorizer& authorizer) override { authorizer_ = &authorizer; }
  void SetEpochValidator(EpochValidator validator) override {
    epoch_validator_ = std::move(validator);
  }
  void SetRequestObserver(RequestObserver observer) override {
    request_observer_ = std::move(observer);
  }

  // May close `connection`.
  void SendFrame(Connection& connection, FrameType type, std::string_view prefix,
                 std::vector<SharedBuffer> attachment,
                 std::optional<uint64_t> checksum = std::nullopt);

  // May close `connection`.
  void SendPong(Connection& connection);

  void ResumeReading(Connection& connection);

 private:
  static constexpr int kSweepsPerStallTimeout = 4;

  void RegisterRawMethod(proto::Method method, RawHandler handler) override {
    handlers_[method].handler = std::move(handler);
    if (GetRequiredRole(method) == PeerRole::kNode) return;
    handlers_[method].durations = &runtime_.metrics.GetHistogram(
        "request_duration_seconds" + FormatLabels({{"method", GetMethodName(method)}}));
  }

  void AcceptConnection(std::unique_ptr<Stream> stream);
  std::unique_ptr<FrameConnection> RemoveConnection(Connection& connection);
  void HandleFrame(const std::shared_ptr<Connection>& connection, FrameType type,
                   SharedBuffer body);
  void HandleRequest(const std::shared_ptr<Connection>& connection, const SharedBuffer& body);
  void HandlePeerHello(Connection& connection, SharedBuffer hello);
  absl::Status AdmitRequest(const Connection& connection, const RequestHeader& header) const;
  absl::Status AdmitUser(const RequestHeader& header) const;
  absl::Status AdmitCommand(std::string_view request);
  void RecordRefusal(const ServerCall& call, proto::Method method, const absl::Status& status);
  bool ShouldRelay(const RequestHeader& header) const {
    return header.route == Route::kToRelay && relay_handler_ &&
           (header.server_id != server_id_ || !header.target_address.empty());
  }
  void HandlePartialFrame(const std::shared_ptr<Connection>& connection);
  bool NeedsReservation(const Connection& connection) const;
  void NoteInput(Connection& connection);
  void UpdateBufferedBytes(Connection& connection);
  void EnforceBufferLimit();
  void ScheduleSweep();
  void SweepConnections();

  const Runtime runtime_;
  const RpcServerOptions options_;
  Metric& request_count_;
  Metric& connection_count_;
  LargeRequestGate gate_;
  ClusterId cluster_id_;
  ServerId server_id_;
  absl::btree_map<uint64_t, RegisteredMethod> handlers_;
  PeerHandler peer_handler_;
  RelayHandler relay_handler_;
  RequestObserver request_observer_;
  EpochValidator epoch_validator_;
  Authorizer* authorizer_ = nullptr;
  RefusalLog refusal_log_{runtime_};
  // The only owners, apart from running callbacks.
  absl::btree_map<uint64_t, std::shared_ptr<Connection>> connections_;
  uint64_t next_connection_id_ = 1;
  // An upper bound: a write queue that drains is noticed at the next update.
  uint64_t buffered_bytes_ = 0;
  Timer sweep_timer_;
  std::unique_ptr<Listener> listener_;
};

class FrameServerCall final : public ServerCall {
 public:
  FrameServerCall(const Clock& clock, const std::shared_ptr<Connection>& connection,
                  const RequestHeader& header, SharedBuffer attachment,
                  LargeRequestGate::ReservationRef reservation)
      : clock_(clock),
        connection_(connection),
        call_id_(header.call_id),
        caller_id_(header.caller_id),
        is_relayed_(header.route == Route::kFromRelay),
        start_time_(clock.GetMonotonicTime()),
        deadline_(start_time_ + header.timeout),
        attachment_(std::move(attachment)),
        reservation_(std::move(reservation)) {
    if (reservation_) LargeRequestGate::MarkReceived(*reservation_, deadline_);
    if (const PeerIdentity& identity = connection->stream->GetPeerIdentity();
        identity.role == PeerRole::kUser) {
      user_name_ = identity.name;
    } else if (!header.user_name.empty()) {
      user_name_ = header.user_name;
    }
  }

  ~FrameServerCall() override {
    if (!is_complete_) SendError(absl::UnavailableError("the server dropped the call"));
  }

  void set_duration_histogram(Histogram* histogram) { duration_histogram_ = histogram; }

  void AddCompletionCallback(CompletionCallback callback) override {
    completion_callbacks_.push_back(std::move(callback));
  }

  std::string DescribeCaller() const override {
    const std::shared_ptr<Connection> connection = connection_.lock();
    if (!connection || !connection->frames) return "a closed connection";
    std::string text = (is_relayed_ ? "the relay " : "") + connection->stream->DescribePeer();
    if (user_name_ && connection->stream->GetPeerRole() != PeerRole::kUser) {
      absl::StrAppend(&text, " for user \"",
                      absl::Utf8SafeCEscape(user_name_->substr(0, kMaxLoggedNameBytes)), "\"");
    }
    return text;
  }

  const std::optional<std::string>& user_name() const override { return user_name_; }

  uint32_t caller_id() const override { return caller_id_; }
  const SharedBuffer& attachment() const override { return attachment_; }
  MonotonicTime deadline() const override { return deadline_; }

  void SetMaxTargetDelay(Duration delay) override {
    const std::shared_ptr<Connection> connection = connection_.lock();
    if (connection && connection->frames) connection->frames->SetMaxTargetDelay(delay);
  }

  void RespondPartially(const google::protobuf::MessageLite& response,
                        std::vector<SharedBuffer> attachment) override {
    SendResponse({EncodeResponse(call_id_, response), std::move(attachment)}, /*is_last=*/false);
  }

  void Respond(const google::protobuf::MessageLite& response,
               std::vector<SharedBuffer> attachment) override {
    SendResponse({EncodeResponse(call_id_, response), std::move(attachment)}, /*is_last=*/true);
  }

  void RespondWithError(const absl::Status& status) override { SendError(status); }

  EncodedResponse PrepareResponse(const google::protobuf::MessageLite& response,
                                  std::vector<SharedBuffer> attachment) const override {
    EncodedResponse encoded{EncodeResponse(call_id_, response), std::move(attachment)};
    encoded.checksum = ComputeBodyChecksum(encoded.prefix, encoded.attachment);
    return encoded;
  }

  void SendResponse(EncodedResponse response, bool is_last) override {
    if (const absl::Status status = CheckBodySize(response.prefix, response.attachment);
        !status.ok()) {
      // Not InvalidArgument, since the request was executed.
      SendError(absl::InternalError(status.message()));
      return;
    }
    for (const SharedBuffer& piece : response.attachment) response_bytes_ += piece.size();
    if (is_last) ReportCompletion(absl::OkStatus());
    SendFrame(is_last ? FrameType::kResponse : FrameType::kPartialResponse, std::move(response));
  }

 private:
  static constexpr size_t kMaxLoggedNameBytes = 256;

  void ReportCompletion(const absl::Status& status) {
    if (std::exchange(is_complete_, true)) return;
    const CallOutcome outcome{*this, status, clock_.GetMonotonicTime() - start_time_,
                              attachment_.size() + response_bytes_};
    if (duration_histogram_ != nullptr) duration_histogram_->RecordDuration(outcome.duration);
    for (CompletionCallback& callback : completion_callbacks_) callback(outcome);
  }

  void SendError(const absl::Status& status) {
    ReportCompletion(status);
    SendFrame(FrameType::kResponse, {EncodeErrorResponse(call_id_, status)});
  }

  void SendFrame(FrameType type, EncodedResponse response) {
    const std::shared_ptr<Connection> connection = connection_.lock();
    if (type == FrameType::kResponse) connection_.reset();
    if (connection && connection->frames) {
      connection->server.SendFrame(*connection, type, response.prefix,
                                   std::move(response.attachment), response.checksum);
    }
  }

  const Clock& clock_;
  std::weak_ptr<Connection> connection_;  // Reset by the final response.
  const uint64_t call_id_;
  const uint32_t caller_id_;
  const bool is_relayed_;
  std::optional<std::string> user_name_;
  bool is_complete_ = false;
  const MonotonicTime start_time_;
  const MonotonicTime deadline_;
  const SharedBuffer attachment_;
  const LargeRequestGate::ReservationRef reservation_;
  uint64_t response_bytes_ = 0;
  Histogram* duration_histogram_ = nullptr;
  absl::InlinedVector<CompletionCallback, 1> completion_callbacks_;
};

void Connection::SendKeepalive() {
  if (frames) server.SendPong(*this);
}

void Connection::ResumeReading() {
  if (frames) server.ResumeReading(*this);
}

void Connection::PauseReading() {
  is_reading_paused = true;
  if (frames) frames->SetReadingPaused(true);
}

void FrameRpcServer::AcceptConnection(std::unique_ptr<Stream> stream) {
  if (connections_.size() >= options_.max_connection_count) {
    runtime_.metrics.CountEvent("rpc_refused_connections_total");
    return;
  }
  const Stream* accepted_stream = stream.get();
  const auto connection = std::make_shared<Connection>(
      *this, next_connection_id_++, FrameConnection::Create(runtime_, std::move(stream)));
  connection->stream = accepted_stream;
  connection->frames->SetMaxReadBytes(kMaxClientReadBytes);
  connections_.emplace(connection->id, connection);
  connection_count_.Add(1);
  runtime_.metrics.CountEvent("rpc_accepted_connections_total");
  const std::weak_ptr<Connection> weak = connection;
  connection->frames->SetCallbacks({
      .on_frame = [this, weak](
                      FrameType type,
                      SharedBuffer body) { HandleFrame(weak.lock(), type, std::move(body)); },
      .on_closed = [this, weak](const absl::Status&) { RemoveConnection(*weak.lock()); },
      .on_partial_frame = [this, weak] { HandlePartialFrame(weak.lock()); },
  });
  if (!sweep_timer_.is_pending()) ScheduleSweep();
}

// The caller keeps `connection` alive. Discarding the result closes the connection.
std::unique_ptr<FrameConnection> FrameRpcServer::RemoveConnection(Connection& connection) {
  buffered_bytes_ -= std::exchange(connection.accounted_bytes, 0);
  connection_count_.Add(-1);
  connections_.erase(connection.id);
  return std::move(connection.frames);
}

void FrameRpcServer::HandleFrame(const std::shared_ptr<Connection>& connection, FrameType type,
                                 SharedBuffer body) {
  ++connection->frame_count;
  if (type != FrameType::kRequest) connection->reservation.reset();
  if (type == FrameType::kPeerHello && connection->frame_count == 1) {
    HandlePeerHello(*connection, std::move(body));
  } else if (type == FrameType::kPing) {
    SendPong(*connection);
  } else if (type == FrameType::kRequest) {
    NoteInput(*connection);
    if (connection->frames) HandleRequest(connection, body);
  } else {
    runtime_.metrics.CountEvent("rpc_malformed_frames_total");
    RemoveConnection(*connection);
  }
}

void FrameRpcServer::HandlePeerHello(Connection& connection, SharedBuffer hello) {
  std::unique_ptr<FrameConnection> frames = RemoveConnection(connection);
  if (frames->GetPeerRole() != PeerRole::kNode) {
    runtime_.metrics.CountEvent("rpc_unauthorized_requests_total");
  } else if (peer_handler_) {
    frames->SetReadingPaused(false);
    frames->SetMaxReadBytes(FrameDecoder::kMaxReadBytes);
    frames->SetCallbacks({
        .on_frame = [](FrameType, const SharedBuffer&) { NYALA_CHECK(false, "no peer callbacks"); },
        .on_closed = [](const absl::Status&) {},
    });
    peer_handler_(std::move(frames), std::move(hello));
  }
}

void FrameRpcServer::HandleRequest(const std::shared_ptr<Connection>& connection,
                                   const SharedBuffer& body) {
  const std::optional<RequestEnvelope> request = DecodeRequest(body.view());
  if (!request) {
    runtime_.metrics.CountEvent("rpc_malformed_frames_total");
    RemoveConnection(*connection);
    return;
  }
  request_count_.Add();
  const RequestHeader& header = request->header;
  auto call = std::make_unique<FrameServerCall>(
      runtime_.clock, connection, header,
      request->attachment.empty() ? SharedBuffer() : body.Slice(request->attachment),
      std::move(connection->reservation));
  const auto method = static_cast<proto::Method>(header.method);
  absl::Status status = AdmitRequest(*connection, header);
  if (status.ok() && call->user_name()) status = AdmitUser(header);
  if (status.ok()) status = CheckRequestLimits(method, request->message);
  if (status.ok() && epoch_validator_ && IsMasterCommand(method) && !ShouldRelay(header)) {
    status = AdmitCommand(request->message);
  }
  if (!status.ok()) {
    if (absl::IsUnauthenticated(status)) RecordRefusal(*call, method, status);
    return call->RespondWithError(status);
  }
  if (request_observer_) request_observer_(header);
  if (ShouldRelay(header)) {
    runtime_.metrics.CountEvent("rpc_relayed_requests_total");
    if (GetRequiredRole(method) == PeerRole::kAdmin && method != proto::METHOD_WRITE_REPLICATED) {
      runtime_.logger.LogInfo("Audit: client %08x at %s: relaying %s", header.caller_id,
                              call->DescribeCaller(), GetMethodName(method));
    }
    return relay_handler_(header, request->message, std::move(call));
  }
  RegisteredMethod& registered = handlers_.at(header.method);
  call->set_duration_histogram(registered.durations);
  if (!call->user_name()) return registered.handler(request->message, std::move(call));
  call->AddCompletionCallback([this, method](const CallOutcome& outcome) {
    if (absl::IsUnauthenticated(outcome.status))
      RecordRefusal(outcome.call, method, outcome.status);
  });
  authorizer_->AuthorizeUserCall(method, request->message, std::move(call), registered.handler);
}

absl::Status FrameRpcServer::AdmitRequest(const Connection& connection,
                                          const RequestHeader& header) const {
  if (header.cluster_id && cluster_id_ && header.cluster_id != cluster_id_) {
    return absl::PermissionDeniedError(
        absl::StrFormat("the request names cluster %016x, but %s belongs to cluster %016x",
                        header.cluster_id.value(), GetAddress(), cluster_id_.value()));
  }
  if (header.server_id && server_id_ && header.server_id != server_id_ && !ShouldRelay(header)) {
    return absl::UnavailableError(
        absl::StrFormat("%s%016x, but %s is server %016x", std::string(kOtherServerMessagePrefix),
                        header.server_id.value(), GetAddress(), server_id_.value()));
  }
  if (!handlers_.contains(header.method) && !ShouldRelay(header)) {
    return absl::UnimplementedError(
        absl::StrFormat("%s does not serve method %d; check whether it is a master or a tablet "
                        "server",
                        GetAddress(), header.method));
  }
  const auto method = static_cast<proto::Method>(header.method);
  const PeerIdentity& identity = connection.stream->GetPeerIdentity();
  if (authorizer_ != nullptr) NYALA_RETURN_IF_ERROR(authorizer_->CheckCertificate(identity));
  PeerRole required_role = GetRequiredRole(method);
  if (header.route == Route::kFromRelay || !header.target_address.empty()) {
    required_role = PeerRole::kNode;
  } else if (!header.user_name.empty()) {
    required_role = PeerRole::kAdmin;
  } else if (identity.role == PeerRole::kUser) {
    required_role = PeerRole::kUser;
  }
  return identity.role < required_role ? MakeMissingRoleError(method, required_role, identity.role)
                                       : absl::OkStatus();
}

absl::Status FrameRpcServer::AdmitCommand(std::string_view request) {
  proto::CommandHeader header;
  if (!header.ParseFromArray(request.data(), static_cast<int>(request.size()))) {
    return absl::InvalidArgumentError("malformed request");
  }
  return epoch_validator_(header.has_master_epoch() ? std::optional(header.master_epoch())
                                                    : std::nullopt);
}

void FrameRpcServer::RecordRefusal(const ServerCall& call, proto::Method method,
                                   const absl::Status& status) {
  refusal_log_.RecordRefusal(
      absl::StrFormat("client %08x at %s", call.caller_id(), call.DescribeCaller()),
      GetMethodName(method), status);
}

// A server of release 0.5.0 cannot decode a user name, and the first grant needs feature level 5.
absl::Status FrameRpcServer::AdmitUser(const RequestHeader& header) const {
  const AccessPolicy* policy = authorizer_ != nullptr ? authorizer_->FindPolicy() : nullptr;
  if (policy != nullptr && (policy->version() != 0 || !ShouldRelay(header))) return {};
  return absl::UnavailableError("the server has no access policy");
}

void FrameRpcServer::SendFrame(Connection& connection, FrameType type, std::string_view prefix,
                               std::vector<SharedBuffer> attachment,
                               std::optional<uint64_t> checksum) {
  connection.unanswered_since.reset();
  const size_t queued_bytes = connection.frames->GetQueuedWriteBytes();
  connection.frames->QueueFrame(type, prefix, std::move(attachment), checksum);
  const size_t total_bytes = connection.frames->GetQueuedWriteBytes();
  connection.max_queued_frame_bytes =
      std::max(queued_bytes == 0 ? 0 : connection.max_queued_frame_bytes,
               total_bytes - std::min(total_bytes, queued_bytes));
  connection.frames->FlushAfterIo();
  UpdateBufferedBytes(connection);
  EnforceBufferLimit();
}

void FrameRpcServer::SendPong(Connection& connection) {
  std::string body;
  AppendFixed(body, connection.frames->GetReceivedByteCount());
  SendFrame(connection, FrameType::kPong, body, {});
}

void FrameRpcServer::HandlePartialFrame(const std::shared_ptr<Connection>& connection) {
  if (!connection->is_reading_paused && NeedsReservation(*connection)) {
    if (gate_.CanAdmit()) {
      connection->reservation =
          gate_.Reserve(connection->frames->GetPartialFrameBytes(), connection);
    } else {
      connection->PauseReading();
      gate_.AddWaiter(connection);
    }
  }
  NoteInput(*connection);
}

bool FrameRpcServer::NeedsReservation(const Connection& connection) const {
  return !connection.reservation &&
         connection.frames->GetPartialFrameBytes() >= options_.min_large_request_bytes;
}

void FrameRpcServer::ResumeReading(Connection& connection) {
  if (NeedsReservation(connection)) {
    connection.reservation =
        gate_.Reserve(connection.frames->GetPartialFrameBytes(), connection.weak_from_this());
  }
  connection.is_reading_paused = false;
  connection.frames->SetReadingPaused(false);
}

// May close `connection`.
void FrameRpcServer::NoteInput(Connection& connection) {
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  if (!connection.unanswered_since) connection.unanswered_since = now;
  if (now - *connection.unanswered_since >= options_.keepalive_interval) {
    SendPong(connection);
  } else {
    UpdateBufferedBytes(connection);
    EnforceBufferLimit();
  }
}

void FrameRpcServer::UpdateBufferedBytes(Connection& connection) {
  buffered_bytes_ -= connection.accounted_bytes;
  const FrameConnection& frames = *connection.frames;
  // A paused connection does not touch the rest of its buffer.
  connection.accounted_bytes =
      (connection.is_reading_paused ? frames.GetBufferedBytes() : frames.GetReadBufferBytes()) +
      frames.GetQueuedWriteBytes();
  buffered_bytes_ += connection.accounted_bytes;
}

void FrameRpcServer::EnforceBufferLimit() {
  while (buffered_bytes_ > options_.max_buffered_bytes) {
    std::shared_ptr<Connection> largest;
    for (const auto& [id, connection] : connections_) {
      UpdateBufferedBytes(*connection);
      if (!largest || connection->accounted_bytes > largest->accounted_bytes) largest = connection;
    }
    const uint64_t excess_bytes = std::min<uint64_t>(
        {largest->accounted_bytes, options_.max_excess_buffered_bytes,
         largest->frames->GetReadBufferBytes() + largest->max_queued_frame_bytes});
    if (buffered_bytes_ - excess_bytes <= options_.max_buffered_bytes) return;
    runtime_.metrics.CountEvent("rpc_evicted_connections_total");
    RemoveConnection(*largest);
  }
}

void FrameRpcServer::ScheduleSweep() {
  sweep_timer_.Start(
      runtime_.clock.GetMonotonicTime() + options_.stall_timeout / kSweepsPerStallTimeout,
      [this] { SweepConnections(); });
}

// Timeouts are counted in sweeps, so a pause of this process closes no connection.
void FrameRpcServer::SweepConnections() {
  const Duration sweep_interval = options_.stall_timeout / kSweepsPerStallTimeout;
  const uint64_t min_received_bytes = options_.min_request_bytes_per_second * sweep_interval / 1s;
  std::vector<std::shared_ptr<Connection>> expired_connections;
  for (const auto& [id, connection] : connections_) {
    const FrameConnection& frames = *connection->frames;
    const uint64_t received_bytes =
        frames.GetReceivedByteCount() -
        std::exchange(connection->swept_received_byte_count, frames.GetReceivedByteCount());
    const bool has_received = std::exchange(connection->swept_frame_count,
                                            connection->frame_count) != connection->frame_count ||
                              received_bytes > min_received_bytes;
    const bool has_sent = std::exchange(connection->swept_sent_byte_count,
                                        frames.GetSentByteCount()) != frames.GetSentByteCount();
    const bool is_stalled = (!has_received && !connection->is_reading_paused &&
                             (frames.HasPartialFrame() || connection->frame_count == 0)) ||
                            (!has_sent && frames.GetQueuedWriteBytes() > 0);
    connection->stalled_sweep_count = is_stalled ? connection->stalled_sweep_count + 1 : 0;
    connection->idle_sweep_count = has_received || has_sent ? 0 : connection->idle_sweep_count + 1;
    if (connection->stalled_sweep_count > kSweepsPerStallTimeout ||
        connection->idle_sweep_count * sweep_interval >= options_.idle_timeout) {
      expired_connections.push_back(connection);
    }
  }
  for (const auto& connection : expired_connections) {
    runtime_.metrics.CountEvent("rpc_expired_connections_total");
    RemoveConnection(*connection);
  }
  if (!connections_.empty()) ScheduleSweep();
}

}  // namespace

absl::StatusOr<std::unique_ptr<RpcServer>> RpcServer::Listen(const Runtime& runtime,
                                                             const std::string& address,
                                                             RpcServerOptions options) {
  auto server = std::make_unique<FrameRpcServer>(runtime, options);
  NYALA_RETURN_IF_ERROR(server->StartListening(address));
  return server;
}

}  // namespace nyala::rpc
