#include "runtime/posix/tcp_network.h"

#include <netinet/tcp.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <array>
#include <bit>
#include <cerrno>
#include <climits>
#include <deque>
#include <iterator>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "runtime/posix/address.h"
#include "runtime/posix/host_name_watcher.h"
#include "runtime/posix/socket_sender.h"
#include "runtime/posix/sockets.h"
#include "runtime/posix/tcp_connector.h"

namespace nyala::posix {
namespace {

// After this many bytes from one socket, the other sockets and the timers get their turn.
constexpr size_t kMaxReadBytesPerIteration = 1 * kMiB;
constexpr size_t kMaxBuffersPerWrite = IOV_MAX;
// A write of this size takes far longer than a wake-up, so even an idle loop offloads it.
constexpr size_t kMinLargeWriteBytes = 512 * kKiB;
constexpr int kMaxAcceptsPerIteration = 256;
constexpr Duration kAcceptRetryDelay = 100ms;

// The top quarter of the descriptors is kept for files and outgoing connections, so that a flood of
// incoming ones cannot make a log write fail. The kernel always assigns the lowest free number.
bool IsReservedDescriptor(int descriptor) {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 &&
         static_cast<rlim_t>(descriptor) >= limit.rlim_cur - limit.rlim_cur / 4;
}

// Shared between its stream and its tasks. A connection has a read buffer only while it has bytes
// to read.
class TcpSocket : public std::enable_shared_from_this<TcpSocket> {
 public:
  TcpSocket(EventLoop& loop, SocketSenders& senders)
      : loop_(loop), senders_(senders), socket_(loop.poller(), [this](uint32_t events) {
          shared_from_this()->HandleEvents(events);
        }) {}

  void Connect(const std::string& address, HostResolver& resolver, bool discards_unsent_bytes) {
    absl::StatusOr<HostAndPort> parsed = ParseAddress(address);
    if (!parsed.ok()) {
      Fail(parsed.status());
      return;
    }
    const auto connector =
        std::make_shared<TcpConnector>(loop_, resolver, *parsed,
                                       [this, &resolver, host = parsed->host,
                                        discards_unsent_bytes](absl::StatusOr<Descriptor> socket) {
                                         const std::shared_ptr<TcpSocket> self = shared_from_this();
                                         connector_.reset();
                                         if (!socket.ok()) return Fail(socket.status());
                                         if (discards_unsent_bytes) ResetOnClose(socket->number());
                                         WatchHostName(resolver, host, socket->number());
                                         HandleConnected(*std::move(socket));
                                       });
    connector_ = connector;
    connector->Start();
  }

  // An option fails only on a broken socket, which the first read reports.
  void HandleConnected(Descriptor socket) {
    has_connected_ = true;
    SetSocketOption(socket.number(), IPPROTO_TCP, TCP_NODELAY, 1);
    socket_.Exchange(std::move(socket));
    UpdateReadWatch();
    if (!write_queue_.empty()) ResumeWriting();
  }

  void Start(StreamHandler& handler) {
    handler_ = &handler;
    if (!failure_.ok()) {
      loop_.Post([self = shared_from_this()] { self->Fail(self->failure_); });
    } else {
      UpdateReadWatch();
    }
  }

  void Write(std::vector<SharedBuffer> buffers) {
    if (!failure_.ok()) return;
    const bool was_empty = write_queue_.empty();
    for (SharedBuffer& buffer : buffers) {
      queued_bytes_ += buffer.size();
      if (!buffer.empty()) write_queue_.push_back(std::move(buffer));
    }
    if (send_operation_) {
      if (!HasLargeWrite()) ContinueAfterOffloadedSend();
    } else if (was_empty && has_connected_) {
      SendQueuedBuffers(loop_.ShouldOffload());
    }
  }

  void SetReadingPaused(bool is_paused) {
    is_reading_paused_ = is_paused;
    UpdateReadWatch();
  }

  void Close() {
    is_closed_ = true;
    connector_.reset();
    name_watcher_.reset();
    handler_ = nullptr;
    if (send_operation_) FinishOffloadedSend();
    ClearWriteQueue();
    socket_.Close();
  }

  size_t queued_bytes() const { return queued_bytes_; }
  bool has_connected() const { return has_connected_; }
  bool IsResolving() const { return connector_ && connector_->is_resolving(); }

  std::string GetRemoteAddress() const {
    const std::optional<Endpoint> endpoint = GetEndpoint(socket_.number(), getpeername);
    if (!endpoint) return "a closed connection";
    return HostAndPort{endpoint->address().to_string(), endpoint->port()}.ToString();
  }

 private:
  void WatchHostName(HostResolver& resolver, const std::string& host, int descriptor) {
    const std::optional<Endpoint> peer = GetEndpoint(descriptor, getpeername);
    if (!peer || IsIpAddress(host)) return;
    name_watcher_ =
        std::make_shared<HostNameWatcher>(loop_, resolver, host, peer->address(), [this] {
          shared_from_this()->Fail(
              absl::UnavailableError("the host name has moved to another IP address"));
        });
    name_watcher_->ScheduleCheck();
  }

  void WatchEvents(uint32_t events) {
    if (socket_.Watch(events)) return;
    loop_.Post([self = shared_from_this(), message = DescribeError(errno)] {
      self->Fail(absl::UnavailableError("cannot watch the socket: " + message));
    });
  }

  void UpdateReadWatch() {
    if (handler_ == nullptr || is_reading_paused_) return socket_.Unwatch(EPOLLIN);
    WatchEvents(EPOLLIN);
  }

  void HandleEvents(uint32_t events) {
    if ((events & EPOLLOUT) != 0) {
      socket_.Unwatch(EPOLLOUT);
      ResumeWriting();
    }
    if ((events & EPOLLIN) != 0) ReadBytes();
  }

  void ReadBytes() {
    for (size_t total_bytes = 0;
         total_bytes < kMaxReadBytesPerIteration && !is_closed_ && !is_reading_paused_;) {
      const std::span<char> buffer = handler_->GetReadBuffer();
      const ssize_t count = recv(socket_.number(), buffer.data(), buffer.size(), MSG_DONTWAIT);
      if (count < 0 && (errno == EAGAIN || errno == EINTR)) break;
      if (count <= 0) {
        Fail(absl::UnavailableError(count == 0 ? "connection closed by the peer"
                                               : DescribeError(errno)));
        return;
      }
      handler_->OnBytesRead(count);
      if (static_cast<size_t>(count) < buffer.size()) break;
      total_bytes += count;
    }
  }

  void ResumeWriting() {
    SendQueuedBuffers(loop_.ShouldOffload());
    ReportEmptyWriteQueue();
  }

  void ReportEmptyWriteQueue() {
    if (write_queue_.empty() && handler_ != nullptr) handler_->OnWriteQueueEmpty();
  }

  using VectorArray = std::array<iovec, kMaxBuffersPerWrite>;

  std::span<iovec> ListQueuedBuffers(VectorArray& vectors) const {
    const size_t count = std::min(vectors.size(), write_queue_.size());
    std::ranges::transform(write_queue_.begin(),
                           write_queue_.begin() + static_cast<ptrdiff_t>(count), vectors.begin(),
                           [](const SharedBuffer& buffer) {
                             return iovec{const_cast<char*>(buffer.data()), buffer.size()};
                           });
    return std::span(vectors).first(count);
  }

  // If the queue is not empty afterwards, a wait for the socket or `send_operation_` is pending.
  void SendQueuedBuffers(bool should_offload) {
    while (!write_queue_.empty()) {
      VectorArray storage;
      const std::span<iovec> vectors = ListQueuedBuffers(storage);
      if (HasLargeWrite()) return OffloadSend(senders_.large, vectors);
      if (should_offload) return OffloadSend(senders_.small, vectors);
      if (!HandleSendResult(SendVectors(socket_.number(), vectors))) return;
    }
  }

  // Returns false if the socket is full, after starting a wait for it.
  bool HandleSendResult(ssize_t result) {
    if (result >= 0) {
      ConsumeQueuedBytes(result);
    } else if (result == -EAGAIN || result == -EINTR) {
      WatchEvents(EPOLLOUT);
      return false;
    } else {
      // The read side delivers what has arrived, and then reports the failure.
      shutdown(socket_.number(), SHUT_RDWR);
      ClearWriteQueue();
    }
    return true;
  }

  bool HasLargeWrite() const {
    return queued_bytes_ >= kMinLargeWriteBytes && loop_.offload_thread_count() >= 2;
  }

  void OffloadSend(SocketSender& sender, std::span<const iovec> vectors) {
    send_operation_ = std::make_shared<SendOperation>(socket_.number(), vectors);
    // Both the sender and this socket hold the operation, so its address identifies it.
    sender.Submit(send_operation_, [self = shared_from_this(), operation = send_operation_.get()] {
      if (self->send_operation_.get() == operation) self->ContinueAfterOffloadedSend();
      self->ReportEmptyWriteQueue();
    });
  }

  // An operation that has not started is cancelled, and the loop sends its bytes. So an offload
  // thread that gets no CPU delays a small write only until the next one, such as a heartbeat.
  void ContinueAfterOffloadedSend() {
    const std::optional<ssize_t> result = send_operation_->TryTakeResult();
    if (!result) return;
    const size_t offered_bytes = std::exchange(send_operation_, nullptr)->GetByteCount();
    if (!HandleSendResult(*result)) return;
    // After a short write the socket is full, and another operation would only find that out.
    if (*result > 0 && std::cmp_less(*result, offered_bytes)) return WatchEvents(EPOLLOUT);
    SendQueuedBuffers(*result > 0 && loop_.ShouldOffload());
  }

  // Sends what the socket takes at once, as Write() would have done without offloading.
  void FinishOffloadedSend() {
    ssize_t result = std::exchange(send_operation_, nullptr)->TakeResult();
    while (result >= 0) {
      ConsumeQueuedBytes(result);
      if (write_queue_.empty()) return;
      VectorArray storage;
      result = SendVectors(socket_.number(), ListQueuedBuffers(storage));
    }
  }

  void ConsumeQueuedBytes(size_t byte_count) {
    queued_bytes_ -= byte_count;
    while (byte_count > 0) {
      SharedBuffer& buffer = write_queue_.front();
      if (byte_count < buffer.size()) {
        buffer = buffer.Slice(buffer.view().substr(byte_count));
        return;
      }
      byte_count -= buffer.size();
      write_queue_.pop_front();
    }
  }

  void ClearWriteQueue() {
    write_queue_.clear();
    queued_bytes_ = 0;
  }

  // Before Start(), the failure is kept for it.
  void Fail(absl::Status status) {
    failure_ = status;
    StreamHandler* handler = handler_;
    if (handler == nullptr) return;
    Close();
    handler->OnClosed(std::move(status));
  }

  EventLoop& loop_;
  SocketSenders& senders_;
  WatchedDescriptor socket_;
  std::shared_ptr<TcpConnector> connector_;        // Until an outgoing connection is established.
  std::shared_ptr<HostNameWatcher> name_watcher_;  // Afterwards, if its address has a name.
  StreamHandler* handler_ = nullptr;
  std::deque<SharedBuffer> write_queue_;
  size_t queued_bytes_ = 0;
  std::shared_ptr<SendOperation> send_operation_;  // Of the first buffers in `write_queue_`.
  absl::Status failure_;
  bool has_connected_ = false;
  bool is_closed_ = false;
  bool is_reading_paused_ = false;
};

class TcpStream final : public Stream {
 public:
  explicit TcpStream(std::shared_ptr<TcpSocket> socket) : socket_(std::move(socket)) {}
  ~TcpStream() override { socket_->Close(); }

  void Start(StreamHandler& handler) override { socket_->Start(handler); }
  void SetReadingPaused(bool is_paused) override { socket_->SetReadingPaused(is_paused); }
  void Write(std::vector<SharedBuffer> buffers) override { socket_->Write(std::move(buffers)); }
  size_t GetQueuedWriteBytes() const override { return socket_->queued_bytes(); }
  bool HasConnected() const override { return socket_->has_connected(); }
  bool IsResolving() const override { return socket_->IsResolving(); }
  std::string DescribePeer() const override { return socket_->GetRemoteAddress(); }

 private:
  const std::shared_ptr<TcpSocket> socket_;
};

// Shared between its listener and its tasks.
class TcpAcceptor : public std::enable_shared_from_this<TcpAcceptor> {
 public:
  TcpAcceptor(EventLoop& loop, SocketSenders& senders, Logger& logger, Metrics& metrics,
              Network::AcceptCallback on_accept)
      : loop_(loop),
        senders_(senders),
        logger_(logger),
        metrics_(metrics),
        acceptor_(loop.poller(), [this](uint32_t) { shared_from_this()->AcceptConnections(); }),
        on_accept_(std::move(on_accept)) {}

  // Replaces a zero `address.port` with the actual one. A failure sets `errno`.
  bool Listen(const IpAddress& ip_address, HostAndPort& address) {
    const Endpoint endpoint(ip_address, address.port);
    acceptor_.Exchange(OpenSocket(endpoint));
    if (!acceptor_.is_valid() ||
        !SetSocketOption(acceptor_.number(), SOL_SOCKET, SO_REUSEADDR, 1) ||
        bind(acceptor_.number(), endpoint.data(), endpoint.size()) != 0 ||
        listen(acceptor_.number(), SOMAXCONN) != 0 || !acceptor_.Watch(EPOLLIN)) {
      return false;
    }
    address.port = GetEndpoint(acceptor_.number(), getsockname).value_or(endpoint).port();
    return true;
  }

  void Close() { acceptor_.Close(); }

 private:
  void AcceptConnections() {
    for (int count = 0; count < kMaxAcceptsPerIteration && acceptor_.is_valid(); ++count) {
      Descriptor accepted(
          accept4(acceptor_.number(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!accepted.is_valid()) {
        if (errno == ECONNABORTED || errno == EINTR) continue;
        if (errno != EAGAIN) PauseAfterFailure(errno);
        return;
      }
      if (IsReservedDescriptor(accepted.number())) {
        RecordRefusal();
        continue;
      }
      auto socket = std::make_shared<TcpSocket>(loop_, senders_);
      socket->HandleConnected(std::move(accepted));
      on_accept_(std::make_unique<TcpStream>(std::move(socket)));
    }
  }

  // Peers retry, so only the events whose number is a power of two are logged.
  void RecordRefusal() {
    metrics_.CountEvent("rpc_refused_connections_total");
    if (!std::has_single_bit(++refusal_count_)) return;
    logger_.LogWarning(
        "Refused connection %d: three quarters of the limit of open file descriptors are in use; "
        "raise it (ulimit -n, or LimitNOFILE in systemd)",
        refusal_count_);
  }

  // Usually the process is out of descriptors. The connection stays in the backlog.
  void PauseAfterFailure(int error_number) {
    acceptor_.Unwatch(EPOLLIN);
    loop_.ScheduleTimer(std::chrono::steady_clock::now() + kAcceptRetryDelay,
                        [self = shared_from_this()] {
                          if (!self->acceptor_.Watch(EPOLLIN)) self->PauseAfterFailure(errno);
                        });
    if (!std::has_single_bit(++failure_count_)) return;
    logger_.LogWarning("Failure %d to accept a connection: %s", failure_count_,
                       DescribeError(error_number));
  }

  EventLoop& loop_;
  SocketSenders& senders_;
  Logger& logger_;
  Metrics& metrics_;
  WatchedDescriptor acceptor_;
  Network::AcceptCallback on_accept_;
  uint64_t refusal_count_ = 0;
  uint64_t failure_count_ = 0;
};

class TcpListener final : public Listener {
 public:
  TcpListener(std::shared_ptr<TcpAcceptor> acceptor, std::string address)
      : acceptor_(std::move(acceptor)), address_(std::move(address)) {}
  ~TcpListener() override { acceptor_->Close(); }

  std::string GetAddress() const override { return address_; }

 private:
  const std::shared_ptr<TcpAcceptor> acceptor_;
  const std::string address_;
};

class TcpNetwork final : public Network {
 public:
  TcpNetwork(EventLoop& loop, Logger& logger, Metrics& metrics, bool discards_unsent_bytes)
      : loop_(loop),
        logger_(logger),
        metrics_(metrics),
        discards_unsent_bytes_(discards_unsent_bytes) {}

  absl::StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                                   AcceptCallback on_accept) override {
    NYALA_ASSIGN_OR_RETURN(HostAndPort parsed, ParseAddress(address));
    NYALA_ASSIGN_OR_RETURN(const IpAddresses ip_addresses, ResolveAddress(parsed));
    auto acceptor =
        std::make_shared<TcpAcceptor>(loop_, senders_, logger_, metrics_, std::move(on_accept));
    if (!acceptor->Listen(ip_addresses.front(), parsed)) {
      return absl::UnavailableError(
          absl::StrFormat("cannot listen on %s: %s", address, DescribeError(errno)));
    }
    return std::make_unique<TcpListener>(std::move(acceptor), parsed.ToString());
  }

  std::unique_ptr<Stream> Connect(const std::string& address) override {
    auto socket = std::make_shared<TcpSocket>(loop_, senders_);
    socket->Connect(address, resolver_, discards_unsent_bytes_);
    return std::make_unique<TcpStream>(std::move(socket));
  }

 private:
  EventLoop& loop_;
  Logger& logger_;
  Metrics& metrics_;
  const bool discards_unsent_bytes_;
  SocketSenders senders_{loop_};
  HostResolver resolver_{loop_};
};

}  // namespace

std::unique_ptr<Network> CreateTcpNetwork(EventLoop& loop, Logger& logger, Metrics& metrics,
                                          bool discards_unsent_bytes) {
  return std::make_unique<TcpNetwork>(loop, logger, metrics, discards_unsent_bytes);
}

}  // namespace nyala::posix
