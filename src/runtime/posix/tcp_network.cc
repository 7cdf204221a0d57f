#include "runtime/posix/tcp_network.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <array>
#include <bit>
#include <cerrno>
#include <climits>
#include <deque>
#include <iterator>

#include <boost/asio/ip/tcp.hpp>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "runtime/posix/address.h"
#include "runtime/posix/socket_sender.h"
#include "runtime/posix/tcp_connector.h"

namespace nyala::posix {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

// After this many bytes from one socket, the other sockets and the timers get their turn.
constexpr size_t kMaxReadBytesPerIteration = 1 * kMiB;
constexpr size_t kMaxBuffersPerWrite = IOV_MAX;
// A write of this size takes far longer than a wake-up, so even an idle loop offloads it.
constexpr size_t kMinLargeWriteBytes = 512 * kKiB;
constexpr int kMaxAcceptsPerIteration = 256;
constexpr Duration kAcceptRetryDelay = 100ms;

error_code GetLastError() { return {errno, boost::system::system_category()}; }

void SetCloseOnExec(int descriptor) { fcntl(descriptor, F_SETFD, FD_CLOEXEC); }

// The top quarter of the descriptors is kept for files and outgoing connections, so that a flood of
// incoming ones cannot make a log write fail. The kernel always assigns the lowest free number.
bool IsReservedDescriptor(int descriptor) {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 &&
         static_cast<rlim_t>(descriptor) >= limit.rlim_cur - limit.rlim_cur / 4;
}

// Shared between its stream and its pending operations. Asio only reports readiness, so that a
// connection needs a read buffer only while it has bytes to read.
class TcpSocket : public std::enable_shared_from_this<TcpSocket> {
  // The result keeps this socket alive, and does not call `handler` after Close().
  template <typename Handler>
  auto BindHandler(Handler handler) {
    return loop_.DeferHandler(
        [self = shared_from_this(), handler = std::move(handler)](auto... results) mutable {
          if (!self->is_closed_) handler(results...);
        });
  }

 public:
  TcpSocket(EventLoop& loop, SocketSenders& senders, tcp::socket socket)
      : loop_(loop), senders_(senders), socket_(std::move(socket)) {}

  void Connect(const std::string& address, HostResolver& resolver, bool discards_unsent_bytes) {
    absl::StatusOr<HostAndPort> parsed = ParseAddress(address);
    if (!parsed.ok()) {
      Fail(parsed.status());
      return;
    }
    const auto connector = std::make_shared<TcpConnector>(
        loop_, resolver, *std::move(parsed),
        [this, discards_unsent_bytes](absl::StatusOr<tcp::socket> socket) {
          const std::shared_ptr<TcpSocket> self = shared_from_this();
          connector_.reset();
          if (!socket.ok()) return Fail(socket.status());
          socket_ = *std::move(socket);
          error_code ignored_error;  // As in HandleConnected().
          if (discards_unsent_bytes)
            socket_.set_option(tcp::socket::linger(true, 0), ignored_error);
          HandleConnected();
        });
    connector_ = connector;
    connector->Start();
  }

  void HandleConnected() {
    has_connected_ = true;
    error_code ignored_error;  // Only on a broken socket, which the first read reports.
    socket_.set_option(tcp::no_delay(true), ignored_error);
    if (handler_ != nullptr) WaitUntilReadable();
    if (!write_queue_.empty()) ResumeWriting();
  }

  void Start(StreamHandler& handler) {
    handler_ = &handler;
    if (!failure_.ok()) {
      loop_.Post([self = shared_from_this()] { self->Fail(self->failure_); });
    } else if (has_connected_) {
      WaitUntilReadable();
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
    if (!is_paused && !is_closed_ && std::exchange(has_stopped_reading_, false))
      WaitUntilReadable();
  }

  void Close() {
    is_closed_ = true;
    connector_.reset();
    handler_ = nullptr;
    if (send_operation_) FinishOffloadedSend();
    ClearWriteQueue();
    error_code ignored_error;
    socket_.close(ignored_error);
  }

  size_t queued_bytes() const { return queued_bytes_; }
  bool has_connected() const { return has_connected_; }
  bool IsResolving() const { return connector_ && connector_->is_resolving(); }

  std::string GetRemoteAddress() const {
    error_code error;
    const tcp::endpoint endpoint = socket_.remote_endpoint(error);
    if (error) return "a closed connection";
    return HostAndPort{endpoint.address().to_string(), endpoint.port()}.ToString();
  }

 private:
  void WaitUntilReadable() {
    socket_.async_wait(tcp::socket::wait_read, BindHandler([this](error_code) { ReadBytes(); }));
  }

  void WaitUntilWritable() {
    socket_.async_wait(tcp::socket::wait_write,
                       BindHandler([this](error_code) { ResumeWriting(); }));
  }

  void ReadBytes() {
    for (size_t total_bytes = 0; total_bytes < kMaxReadBytesPerIteration;) {
      if (is_reading_paused_) {
        has_stopped_reading_ = true;
        return;
      }
      const std::span<char> buffer = handler_->GetReadBuffer();
      const ssize_t count =
          recv(socket_.native_handle(), buffer.data(), buffer.size(), MSG_DONTWAIT);
      if (count < 0 && (errno == EAGAIN || errno == EINTR)) break;
      if (count <= 0) {
        Fail(absl::UnavailableError(count == 0 ? "connection closed by the peer"
                                               : GetLastError().message()));
        return;
      }
      handler_->OnBytesRead(count);
      if (is_closed_) return;
      if (static_cast<size_t>(count) < buffer.size()) break;
      total_bytes += count;
    }
    WaitUntilReadable();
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
      if (!HandleSendResult(SendVectors(socket_.native_handle(), vectors))) return;
    }
  }

  // Returns false if the socket is full, after starting a wait for it.
  bool HandleSendResult(ssize_t result) {
    if (result >= 0) {
      ConsumeQueuedBytes(result);
    } else if (result == -EAGAIN || result == -EINTR) {
      WaitUntilWritable();
      return false;
    } else {
      // The read side delivers what has arrived, and then reports the failure.
      shutdown(socket_.native_handle(), SHUT_RDWR);
      ClearWriteQueue();
    }
    return true;
  }

  bool HasLargeWrite() const {
    return queued_bytes_ >= kMinLargeWriteBytes && loop_.offload_thread_count() >= 2;
  }

  void OffloadSend(SocketSender& sender, std::span<const iovec> vectors) {
    send_operation_ = std::make_shared<SendOperation>(socket_.native_handle(), vectors);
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
    if (*result > 0 && std::cmp_less(*result, offered_bytes)) return WaitUntilWritable();
    SendQueuedBuffers(*result > 0 && loop_.ShouldOffload());
  }

  // Sends what the socket takes at once, as Write() would have done without offloading.
  void FinishOffloadedSend() {
    ssize_t result = std::exchange(send_operation_, nullptr)->TakeResult();
    while (result >= 0) {
      ConsumeQueuedBytes(result);
      if (write_queue_.empty()) return;
      VectorArray storage;
      result = SendVectors(socket_.native_handle(), ListQueuedBuffers(storage));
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
  tcp::socket socket_;
  std::shared_ptr<TcpConnector> connector_;  // Until an outgoing connection is established.
  StreamHandler* handler_ = nullptr;
  std::deque<SharedBuffer> write_queue_;
  size_t queued_bytes_ = 0;
  std::shared_ptr<SendOperation> send_operation_;  // Of the first buffers in `write_queue_`.
  absl::Status failure_;
  bool has_connected_ = false;
  bool is_closed_ = false;
  bool is_reading_paused_ = false;
  bool has_stopped_reading_ = false;  // No wait for bytes is pending, because of a pause.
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

// Shared between its listener and its pending operation.
class TcpAcceptor : public std::enable_shared_from_this<TcpAcceptor> {
 public:
  TcpAcceptor(EventLoop& loop, SocketSenders& senders, Logger& logger, Metrics& metrics,
              Network::AcceptCallback on_accept)
      : loop_(loop),
        senders_(senders),
        logger_(logger),
        metrics_(metrics),
        acceptor_(loop.io_context()),
        on_accept_(std::move(on_accept)) {}

  // Replaces a zero `address.port` with the actual one.
  error_code Listen(const IpAddress& ip_address, HostAndPort& address) {
    error_code error;
    const tcp::endpoint endpoint(ip_address, address.port);
    if (acceptor_.open(endpoint.protocol(), error) ||
        acceptor_.set_option(tcp::acceptor::reuse_address(true), error) ||
        acceptor_.non_blocking(true, error) || acceptor_.bind(endpoint, error) ||
        acceptor_.listen(tcp::acceptor::max_listen_connections, error)) {
      return error;
    }
    SetCloseOnExec(acceptor_.native_handle());
    address.port = acceptor_.local_endpoint(error).port();
    WaitForConnection();
    return error;
  }

  void Close() {
    error_code ignored_error;
    acceptor_.close(ignored_error);
  }

 private:
  void WaitForConnection() {
    acceptor_.async_wait(
        tcp::acceptor::wait_read,
        loop_.DeferHandler([self = shared_from_this()](error_code) { self->AcceptConnections(); }));
  }

  void AcceptConnections() {
    for (int count = 0; count < kMaxAcceptsPerIteration && acceptor_.is_open(); ++count) {
      error_code error;
      tcp::socket accepted = acceptor_.accept(error);
      if (error == boost::asio::error::would_block) break;
      if (error == boost::asio::error::connection_aborted) continue;
      if (error) {  // Usually out of descriptors. The connection stays in the backlog.
        RecordFailure(error);
        loop_.ScheduleTimer(std::chrono::steady_clock::now() + kAcceptRetryDelay,
                            [self = shared_from_this()] { self->AcceptConnections(); });
        return;
      }
      if (IsReservedDescriptor(accepted.native_handle())) {
        RecordRefusal();
        continue;
      }
      SetCloseOnExec(accepted.native_handle());
      auto socket = std::make_shared<TcpSocket>(loop_, senders_, std::move(accepted));
      socket->HandleConnected();
      on_accept_(std::make_unique<TcpStream>(std::move(socket)));
    }
    if (acceptor_.is_open()) WaitForConnection();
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

  void RecordFailure(const error_code& error) {
    if (!std::has_single_bit(++failure_count_)) return;
    logger_.LogWarning("Failure %d to accept a connection: %s", failure_count_, error.message());
  }

  EventLoop& loop_;
  SocketSenders& senders_;
  Logger& logger_;
  Metrics& metrics_;
  tcp::acceptor acceptor_;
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
    if (const error_code error = acceptor->Listen(ip_addresses.front(), parsed)) {
      return absl::UnavailableError(
          absl::StrFormat("cannot listen on %s: %s", address, error.message()));
    }
    return std::make_unique<TcpListener>(std::move(acceptor), parsed.ToString());
  }

  std::unique_ptr<Stream> Connect(const std::string& address) override {
    auto socket = std::make_shared<TcpSocket>(loop_, senders_, tcp::socket(loop_.io_context()));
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
