#include "runtime/posix/tls_network.h"

#include <openssl/err.h>

#include <bit>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "base/units.h"
#include "runtime/posix/tls_context.h"

namespace nyala::posix {
namespace {

constexpr size_t kReadBufferBytes = 128 * kKiB;

// A fatal handshake_failure alert (RFC 8446, sections 5.1 and 6).
constexpr std::string_view kHandshakeFailureAlert("\x15\x03\x03\x00\x02\x02\x28", 7);

// The ciphertext that OpenSSL reads and writes. Unlike a memory BIO, it retains no buffer.
struct Ciphertext {
  std::string_view input;
  std::string output;
};

using BioMethodPtr = OpenSslPtr<BIO_METHOD, BIO_meth_free>;

BioMethodPtr CreateCiphertextBioMethod() {
  BioMethodPtr method(BIO_meth_new(BIO_TYPE_SOURCE_SINK, "nyala"));
  BIO_meth_set_read_ex(method.get(), [](BIO* bio, char* target, size_t size, size_t* read_count) {
    std::string_view& input = static_cast<Ciphertext*>(BIO_get_data(bio))->input;
    *read_count = input.copy(target, size);
    input.remove_prefix(*read_count);
    BIO_clear_retry_flags(bio);
    if (*read_count == 0) BIO_set_retry_read(bio);
    return *read_count > 0 ? 1 : 0;
  });
  BIO_meth_set_write_ex(method.get(),
                        [](BIO* bio, const char* source, size_t size, size_t* written_count) {
                          static_cast<Ciphertext*>(BIO_get_data(bio))->output.append(source, size);
                          *written_count = size;
                          return 1;
                        });
  // NOLINTNEXTLINE(google-runtime-int): OpenSSL's signature.
  BIO_meth_set_ctrl(method.get(), [](BIO*, int command, long, void*) {
    return command == BIO_CTRL_FLUSH ? 1L : 0L;
  });
  return method;
}

// Whether `reason` is a received alert that a peer sends only before it has read any plain text.
bool IsCertificateAlert(int reason) {
  const int alert = reason - SSL_AD_REASON_OFFSET;
  return (alert >= SSL_AD_BAD_CERTIFICATE && alert <= SSL_AD_CERTIFICATE_UNKNOWN) ||
         alert == SSL_AD_UNKNOWN_CA || alert == SSL_AD_DECRYPT_ERROR ||
         alert == SSL_AD_CERTIFICATE_REQUIRED;
}

// What the streams of one network share.
struct TlsEnvironment {
  TlsContextPtr context;
  Logger& logger;
  Metric& failure_count;
  BioMethodPtr bio_method = CreateCiphertextBioMethod();
  std::vector<char> read_buffer = std::vector<char>(kReadBufferBytes);
};

enum class Side { kClient, kServer };

class TlsStream final : public Stream, private StreamHandler {
 public:
  TlsStream(TlsEnvironment& environment, std::unique_ptr<Stream> transport, Side side)
      : environment_(environment),
        transport_(std::move(transport)),
        side_(side),
        session_(SSL_new(environment.context.get())) {
    BIO* bio = BIO_new(environment.bio_method.get());
    NYALA_CHECK(session_ != nullptr && bio != nullptr, TakeOpenSslError());
    BIO_set_data(bio, &ciphertext_);
    BIO_set_init(bio, 1);
    SSL_set_bio(session_.get(), bio, bio);
    if (side == Side::kServer) {
      SSL_set_accept_state(session_.get());
    } else {
      SSL_connect(session_.get());  // Writes the first message. OnBytesRead() continues.
      SendCiphertext();
    }
  }

  ~TlsStream() override { *is_alive_ = false; }

  void Start(StreamHandler& handler) override {
    handler_ = &handler;
    transport_->Start(*this);
  }

  void Write(std::vector<SharedBuffer> buffers) override {
    if (!transport_) return;
    for (SharedBuffer& buffer : buffers) {
      plaintext_bytes_ += buffer.size();
      if (!buffer.empty()) plaintext_.push_back(std::move(buffer));
    }
    if (is_established_) SendPlaintext();
  }

  size_t GetQueuedWriteBytes() const override {
    return transport_ ? plaintext_bytes_ + transport_->GetQueuedWriteBytes() : 0;
  }

  bool HasConnected() const override { return is_established_; }
  PeerRole GetPeerRole() const override { return peer_role_; }

 private:
  std::span<char> GetReadBuffer() override { return environment_.read_buffer; }

  void OnBytesRead(size_t byte_count) override {
    ciphertext_.input = {environment_.read_buffer.data(), byte_count};
    ERR_clear_error();
    const std::shared_ptr<bool> is_alive = is_alive_;
    const bool had_waiting_plaintext = !plaintext_.empty();
    if (!is_established_ && !ContinueHandshake()) return;
    while (!ciphertext_.input.empty() || SSL_pending(session_.get()) > 0) {
      const std::span<char> buffer = handler_->GetReadBuffer();
      size_t read_count = 0;
      const int result = SSL_read_ex(session_.get(), buffer.data(), buffer.size(), &read_count);
      if (result != 1) {
        if (!HandleError(result)) return;
        break;
      }
      handler_->OnBytesRead(read_count);
      if (!*is_alive) return;
    }
    if (had_waiting_plaintext) OnWriteQueueEmpty();
  }

  void OnWriteQueueEmpty() override {
    if (is_established_ && GetQueuedWriteBytes() == 0) handler_->OnWriteQueueEmpty();
  }

  void OnClosed(absl::Status status) override {
    if (!is_established_ && transport_->HasConnected() && absl::IsUnavailable(status)) {
      status = absl::UnavailableError(absl::StrCat(
          status.message(), " during the TLS handshake; check that the peer uses --certs-dir"));
    }
    transport_.reset();
    plaintext_.clear();
    handler_->OnClosed(std::move(status));
  }

  // Returns whether the handshake is complete. Otherwise this stream may have been destroyed.
  bool ContinueHandshake() {
    if (const int result = SSL_do_handshake(session_.get()); result != 1) {
      HandleError(result);
      return false;
    }
    peer_role_ = GetCertificateRole(*SSL_get0_peer_certificate(session_.get()));
    if (side_ == Side::kClient && peer_role_ != PeerRole::kNode) {
      Refuse(absl::StrCat("the server's certificate has the role ", GetRoleName(peer_role_),
                          " instead of node"));
      return false;
    }
    is_established_ = true;
    SendPlaintext();
    return true;
  }

  // Returns true if OpenSSL only needs more input. Otherwise closes the stream.
  bool HandleError(int result) {
    const int error = SSL_get_error(session_.get(), result);
    if (error == SSL_ERROR_WANT_READ) {
      SendCiphertext();
      return true;
    }
    // OpenSSL sends no alert to a peer that does not speak TLS, which would hide the cause.
    if (!is_established_ && ciphertext_.output.empty()) ciphertext_.output = kHandshakeFailureAlert;
    SendCiphertext();
    // In TLS 1.3, a client learns that it was refused after its own handshake has completed.
    const bool is_refused_by_peer = IsCertificateAlert(ERR_GET_REASON(ERR_peek_error()));
    const std::string reason = TakeOpenSslError();
    if (const auto verdict = SSL_get_verify_result(session_.get()); verdict != X509_V_OK) {
      Refuse(absl::StrCat("the peer's certificate is not valid under ca.crt: ",
                          X509_verify_cert_error_string(verdict)));
    } else if (is_refused_by_peer) {
      Refuse("the peer refused tls.crt: " + reason);
    } else if (!is_established_) {
      Refuse(reason);
    } else {
      OnClosed(absl::UnavailableError(error == SSL_ERROR_ZERO_RETURN
                                          ? "connection closed by the peer"
                                          : "TLS error: " + reason));
    }
    return false;
  }

  void Refuse(const std::string& reason) {
    environment_.failure_count.Add();
    const auto failure_count = static_cast<uint64_t>(environment_.failure_count.value());
    // Peers retry, so only the failures whose number is a power of two are logged.
    if (std::has_single_bit(failure_count)) {
      environment_.logger.LogInfo("TLS handshake failure %d: %s", failure_count, reason);
    }
    OnClosed(absl::UnauthenticatedError("TLS handshake failed: " + reason));
  }

  void SendPlaintext() {
    // A record holds 16 KiB and adds 22 bytes.
    ciphertext_.output.reserve(ciphertext_.output.size() + plaintext_bytes_ +
                               plaintext_bytes_ / 512 + 32 * plaintext_.size());
    for (const SharedBuffer& buffer : plaintext_) {
      size_t written_count = 0;
      // The BIO takes everything, so this fails only in a session whose reads fail too.
      SSL_write_ex(session_.get(), buffer.data(), buffer.size(), &written_count);
    }
    plaintext_.clear();
    plaintext_bytes_ = 0;
    SendCiphertext();
  }

  void SendCiphertext() {
    if (ciphertext_.output.empty()) return;
    transport_->Write({SharedBuffer(std::exchange(ciphertext_.output, {}))});
  }

  TlsEnvironment& environment_;
  std::unique_ptr<Stream> transport_;  // Null once closed.
  const Side side_;
  Ciphertext ciphertext_;
  const OpenSslPtr<SSL, SSL_free> session_;
  const std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);
  StreamHandler* handler_ = nullptr;
  std::vector<SharedBuffer> plaintext_;  // Waits for the handshake.
  size_t plaintext_bytes_ = 0;
  PeerRole peer_role_ = PeerRole::kNone;
  bool is_established_ = false;
};

class TlsNetwork final : public Network {
 public:
  TlsNetwork(std::unique_ptr<Network> transport, TlsEnvironment environment)
      : transport_(std::move(transport)), environment_(std::move(environment)) {}

  absl::StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                                   AcceptCallback on_accept) override {
    NYALA_RETURN_IF_ERROR(ValidateNodeCertificate(*environment_.context));
    return transport_->Listen(
        address, [this, on_accept = std::move(on_accept)](std::unique_ptr<Stream> stream) mutable {
          on_accept(std::make_unique<TlsStream>(environment_, std::move(stream), Side::kServer));
        });
  }

  std::unique_ptr<Stream> Connect(const std::string& address) override {
    return std::make_unique<TlsStream>(environment_, transport_->Connect(address), Side::kClient);
  }

 private:
  const std::unique_ptr<Network> transport_;
  TlsEnvironment environment_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Network>> CreateTlsNetwork(std::unique_ptr<Network> transport,
                                                          const std::string& certificate_directory,
                                                          Logger& logger, Metrics& metrics) {
  NYALA_ASSIGN_OR_RETURN(TlsContextPtr context, LoadTlsContext(certificate_directory));
  metrics.GetMetric("tls_certificate_expiry_time_seconds")
      .Set(GetExpiryTime(*SSL_CTX_get0_certificate(context.get())));
  return std::make_unique<TlsNetwork>(
      std::move(transport),
      TlsEnvironment{std::move(context), logger, metrics.GetMetric("tls_failed_handshakes_total")});
}

}  // namespace nyala::posix
