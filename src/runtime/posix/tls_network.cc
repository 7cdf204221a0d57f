#include "runtime/posix/tls_network.h"

#include <map>
#include <utility>

#include "base/check.h"
#include "runtime/posix/tls_session.h"

namespace nyala::posix {
namespace {

// How long a client's handshake may be handed from one stream to the next.
constexpr Duration kHandshakeReuseTimeout = 10s;

class TlsStream : public Stream {
 public:
  explicit TlsStream(std::shared_ptr<TlsSession> session) : session_(std::move(session)) {}
  ~TlsStream() override {
    if (session_) session_->Close();
  }

  void Start(StreamHandler& handler) override { session_->Start(handler); }
  void SetReadingPaused(bool is_paused) override { session_->SetReadingPaused(is_paused); }
  void Write(std::vector<SharedBuffer> buffers) override { session_->Write(std::move(buffers)); }
  size_t GetQueuedWriteBytes() const override { return session_->GetQueuedWriteBytes(); }
  bool HasConnected() const override { return session_->is_established(); }
  const PeerIdentity& GetPeerIdentity() const override { return session_->peer_identity(); }
  std::string DescribePeer() const override { return session_->DescribePeer(); }
  bool IsResolving() const override { return session_->IsResolving(); }
  bool IsHandshaking() const override { return session_->IsHandshakeInProgress(); }

 protected:
  std::shared_ptr<TlsSession>& session() { return session_; }

 private:
  std::shared_ptr<TlsSession> session_;
};

// Callers give up on a silent server sooner than a busy one answers a handshake. If each retry
// started a new handshake, none might ever finish (journal/decisions/tls.md). So an abandoned
// handshake continues, and the next Connect() to its address takes it over.
class TlsNetwork final : public Network {
 public:
  TlsNetwork(std::unique_ptr<Network> transport, TlsContextPtr context, Executor& executor,
             Logger& logger, Metrics& metrics)
      : transport_(std::move(transport)),
        certificate_expiry_time_(GetExpiryTime(*context)),
        environment_(std::move(context), executor, logger, metrics) {
    metrics.GetMetric("tls_certificate_expiry_time_seconds").Set(certificate_expiry_time_);
  }

  int64_t GetCertificateExpiryTime() const override { return certificate_expiry_time_; }

  absl::StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                                   AcceptCallback on_accept) override {
    NYALA_RETURN_IF_ERROR(ValidateNodeCertificate(environment_.context()));
    return transport_->Listen(
        address, [this, on_accept = std::move(on_accept)](std::unique_ptr<Stream> stream) mutable {
          on_accept(std::make_unique<TlsStream>(std::make_shared<TlsSession>(
              environment_, std::move(stream), TlsSession::Side::kServer)));
        });
  }

  std::unique_ptr<Stream> Connect(const std::string& address) override {
    while (auto entry = abandoned_handshakes_.extract(address)) {
      Handshake& handshake = entry.mapped();
      if (!handshake.session->is_closed()) {
        return std::make_unique<ClientStream>(*this, address, std::move(handshake));
      }
    }
    auto session = std::make_shared<TlsSession>(environment_, transport_->Connect(address),
                                                TlsSession::Side::kClient);
    const MonotonicTime expiry_time = std::chrono::steady_clock::now() + kHandshakeReuseTimeout;
    return std::make_unique<ClientStream>(*this, address,
                                          Handshake{std::move(session), expiry_time});
  }

 private:
  struct Handshake {
    std::shared_ptr<TlsSession> session;
    MonotonicTime expiry_time;
  };

  class ClientStream final : public TlsStream {
   public:
    ClientStream(TlsNetwork& network, std::string address, Handshake handshake)
        : TlsStream(std::move(handshake.session)),
          network_(network),
          address_(std::move(address)),
          expiry_time_(handshake.expiry_time) {}

    ~ClientStream() override {
      if (session()->IsHandshakeInProgress() && std::chrono::steady_clock::now() < expiry_time_) {
        network_.KeepHandshake(address_, {std::move(session()), expiry_time_});
      }
    }

   private:
    TlsNetwork& network_;
    const std::string address_;
    const MonotonicTime expiry_time_;
  };

  void KeepHandshake(const std::string& address, Handshake handshake) {
    handshake.session->Detach();
    abandoned_handshakes_.emplace(address, std::move(handshake));
    if (!expiry_timer_.is_pending()) CloseExpiredHandshakes();
  }

  void CloseExpiredHandshakes() {
    const MonotonicTime now = std::chrono::steady_clock::now();
    std::erase_if(abandoned_handshakes_,
                  [&](const auto& entry) { return entry.second.expiry_time <= now; });
    if (abandoned_handshakes_.empty()) return;
    expiry_timer_.Start(now + kHandshakeReuseTimeout / 10, [this] { CloseExpiredHandshakes(); });
  }

  const std::unique_ptr<Network> transport_;
  const int64_t certificate_expiry_time_;
  TlsEnvironment environment_;
  std::multimap<std::string, Handshake> abandoned_handshakes_;  // By address.
  Timer expiry_timer_{environment_.executor()};
};

}  // namespace

absl::StatusOr<std::unique_ptr<Network>> CreateTlsNetwork(std::unique_ptr<Network> transport,
                                                          const std::string& certificate_directory,
                                                          Executor& executor, Logger& logger,
                                                          Metrics& metrics) {
  NYALA_ASSIGN_OR_RETURN(TlsContextPtr context, LoadTlsContext(certificate_directory));
  return std::make_unique<TlsNetwork>(std::move(transport), std::move(context), executor, logger,
                                      metrics);
}

}  // namespace nyala::posix
