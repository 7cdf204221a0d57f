#include "runtime/posix/tls_session.h"

#include <openssl/err.h>

#include <bit>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/check.h"

namespace nyala::posix {
namespace {

constexpr size_t kReadBufferBytes = 128 * kKiB;
constexpr Duration kHandshakeTimePerIteration = 2ms;
// A step with more input than this runs at once, which bounds the memory of the queue.
constexpr size_t kMaxQueuedInputBytes = 32 * kKiB;
// One AES-GCM key may protect 2^24.5 records (RFC 8446, section 5.5), and OpenSSL does not update
// it by itself. An update is cheap, so a far lower limit lets ordinary traffic exercise it.
constexpr size_t kMaxRecordsPerKey = 2048;

// A fatal handshake_failure alert (RFC 8446, sections 5.1 and 6).
constexpr std::string_view kHandshakeFailureAlert("\x15\x03\x03\x00\x02\x02\x28", 7);

OpenSslPtr<BIO_METHOD, BIO_meth_free> CreateCiphertextBioMethod() {
  OpenSslPtr<BIO_METHOD, BIO_meth_free> method(BIO_meth_new(BIO_TYPE_SOURCE_SINK, "nyala"));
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

}  // namespace

TlsEnvironment::TlsEnvironment(TlsContextPtr context, Executor& executor, Logger& logger,
                               Metrics& metrics)
    : context_(std::move(context)),
      bio_method_(CreateCiphertextBioMethod()),
      executor_(executor),
      logger_(logger),
      failure_count_(metrics.GetMetric("tls_failed_handshakes_total")),
      key_update_count_(metrics.GetMetric("tls_key_updates_total")),
      read_buffer_(kReadBufferBytes) {}

void TlsEnvironment::QueueHandshakeStep(std::weak_ptr<TlsSession> session, bool is_first_step) {
  if (!HasQueuedSteps()) executor_.RunAfterIo([this] { RunHandshakeSteps(); });
  (is_first_step ? first_steps_ : later_steps_).push_back(std::move(session));
}

void TlsEnvironment::RunHandshakeSteps() {
  const MonotonicTime end_time = std::chrono::steady_clock::now() + kHandshakeTimePerIteration;
  do {
    auto& steps = later_steps_.empty() ? first_steps_ : later_steps_;
    if (const auto session = steps.front().lock()) session->RunHandshakeStep();
    steps.pop_front();
  } while (HasQueuedSteps() && std::chrono::steady_clock::now() < end_time);
  if (HasQueuedSteps()) executor_.RunAfterIo([this] { RunHandshakeSteps(); });
}

void TlsEnvironment::RecordHandshakeFailure(const std::string& reason) {
  failure_count_.Add();
  const auto count = static_cast<uint64_t>(failure_count_.value());
  // Peers retry, so only the failures whose number is a power of two are logged.
  if (std::has_single_bit(count)) logger_.LogInfo("TLS handshake failure %d: %s", count, reason);
}

TlsSession::TlsSession(TlsEnvironment& environment, std::unique_ptr<Stream> transport, Side side)
    : environment_(environment),
      transport_(std::move(transport)),
      side_(side),
      ssl_(SSL_new(&environment.context())) {
  BIO* bio = BIO_new(&environment.bio_method());
  NYALA_CHECK(ssl_ != nullptr && bio != nullptr, TakeOpenSslError());
  BIO_set_data(bio, &ciphertext_);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  if (side == Side::kServer) {
    SSL_set_accept_state(ssl_.get());
  } else {
    SSL_connect(ssl_.get());  // Writes the first message.
    SendCiphertext();
  }
}

void TlsSession::Start(StreamHandler& handler) {
  handler_ = &handler;
  if (is_closed()) {
    environment_.executor().Post([self = shared_from_this()] { self->Fail(self->failure_); });
  } else if (!std::exchange(is_transport_started_, true)) {
    transport_->Start(*this);
  }
}

void TlsSession::Write(std::vector<SharedBuffer> buffers) {
  if (is_closed()) return;
  for (SharedBuffer& buffer : buffers) {
    plaintext_bytes_ += buffer.size();
    if (!buffer.empty()) plaintext_.push_back(std::move(buffer));
  }
  if (is_established_) SendPlaintext();
}

size_t TlsSession::GetQueuedWriteBytes() const {
  return is_closed() ? 0 : plaintext_bytes_ + transport_->GetQueuedWriteBytes();
}

std::string TlsSession::DescribePeer() const {
  std::string address = is_closed() ? "a closed connection" : transport_->DescribePeer();
  if (!is_established_) return address;
  return absl::StrCat(address, " ", DescribeIdentity(peer_identity_));
}

void TlsSession::Detach() {
  handler_ = nullptr;
  plaintext_.clear();
  plaintext_bytes_ = 0;
}

void TlsSession::Close() {
  Detach();
  transport_.reset();
}

void TlsSession::OnBytesRead(size_t byte_count) {
  const std::shared_ptr<TlsSession> self = shared_from_this();
  const std::string_view input(environment_.read_buffer().data(), byte_count);
  if (is_established_) {
    ciphertext_.input = input;
    DeliverPlaintext();
    return;
  }
  if (handshake_input_.empty())
    environment_.QueueHandshakeStep(self, SSL_in_before(ssl_.get()) == 1);
  handshake_input_.append(input);
  if (handshake_input_.size() > kMaxQueuedInputBytes) RunHandshakeStep();
}

void TlsSession::OnWriteQueueEmpty() {
  if (handler_ != nullptr && is_established_ && GetQueuedWriteBytes() == 0) {
    handler_->OnWriteQueueEmpty();
  }
}

void TlsSession::OnClosed(absl::Status status) {
  const std::shared_ptr<TlsSession> self = shared_from_this();
  // The server's alert tells why it closed. A server spends nothing on a client that is gone.
  if (side_ == Side::kClient) RunHandshakeStep();
  if (is_closed()) return;
  if (IsHandshakeInProgress() && absl::IsUnavailable(status)) {
    status = absl::UnavailableError(absl::StrCat(
        status.message(), " during the TLS handshake; check that the peer uses --certs-dir"));
  }
  Fail(std::move(status));
}

// Here and below, the caller keeps this session alive.
void TlsSession::RunHandshakeStep() {
  const std::string input = std::exchange(handshake_input_, {});
  if (input.empty() || is_closed()) return;
  ciphertext_.input = input;
  const bool had_waiting_plaintext = !plaintext_.empty();
  if (!ContinueHandshake()) return;
  DeliverPlaintext();
  if (had_waiting_plaintext) OnWriteQueueEmpty();
}

// Returns whether the handshake is complete.
bool TlsSession::ContinueHandshake() {
  ERR_clear_error();
  if (const int result = SSL_do_handshake(ssl_.get()); result != 1) {
    HandleError(result);
    return false;
  }
  peer_identity_ = GetCertificateIdentity(*SSL_get0_peer_certificate(ssl_.get()));
  if (side_ == Side::kClient && peer_identity_.role != PeerRole::kNode) {
    Refuse(absl::StrCat("the server's certificate has the role ", GetRoleName(peer_identity_.role),
                        " instead of node"));
    return false;
  }
  is_established_ = true;
  SendPlaintext();
  return true;
}

// Consumes all of `ciphertext_.input`, unless the session closes.
void TlsSession::DeliverPlaintext() {
  ERR_clear_error();
  while (!is_closed() && (!ciphertext_.input.empty() || SSL_pending(ssl_.get()) > 0)) {
    if (handler_ == nullptr) {  // Nothing was requested, so this is an alert.
      Fail(absl::UnavailableError("the peer ended the TLS session"));
      return;
    }
    const std::span<char> buffer = handler_->GetReadBuffer();
    size_t read_count = 0;
    if (const int result = SSL_read_ex(ssl_.get(), buffer.data(), buffer.size(), &read_count);
        result != 1) {
      HandleError(result);
      return;
    }
    handler_->OnBytesRead(read_count);
  }
}

// Closes the session, unless OpenSSL only needs more input.
void TlsSession::HandleError(int result) {
  const int error = SSL_get_error(ssl_.get(), result);
  // OpenSSL sends no alert to a peer that does not speak TLS, which would hide the cause.
  if (error != SSL_ERROR_WANT_READ && !is_established_ && ciphertext_.output.empty()) {
    ciphertext_.output = kHandshakeFailureAlert;
  }
  SendCiphertext();
  if (error == SSL_ERROR_WANT_READ) return;
  // In TLS 1.3, a client learns that it was refused after its own handshake has completed.
  const bool is_refused_by_peer = IsCertificateAlert(ERR_GET_REASON(ERR_peek_error()));
  const std::string reason = TakeOpenSslError();
  if (const auto verdict = SSL_get_verify_result(ssl_.get()); verdict != X509_V_OK) {
    Refuse(absl::StrCat("the peer's certificate is not valid under ca.crt: ",
                        X509_verify_cert_error_string(verdict)));
  } else if (is_refused_by_peer) {
    Refuse("the peer refused tls.crt: " + reason);
  } else if (!is_established_) {
    Refuse(reason);
  } else {
    Fail(absl::UnavailableError(error == SSL_ERROR_ZERO_RETURN ? "connection closed by the peer"
                                                               : "TLS error: " + reason));
  }
}

void TlsSession::Refuse(const std::string& reason) {
  environment_.RecordHandshakeFailure(reason);
  Fail(absl::UnauthenticatedError("TLS handshake failed: " + reason));
}

void TlsSession::Fail(absl::Status status) {
  failure_ = status;
  StreamHandler* handler = handler_;
  Close();
  if (handler != nullptr) handler->OnClosed(std::move(status));
}

void TlsSession::SendPlaintext() {
  // A record holds 16 KiB and adds 22 bytes.
  ciphertext_.output.reserve(ciphertext_.output.size() + plaintext_bytes_ + plaintext_bytes_ / 512 +
                             32 * plaintext_.size());
  for (const SharedBuffer& buffer : plaintext_) {
    if (key_record_count_ >= kMaxRecordsPerKey &&
        SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
      key_record_count_ = 0;
      environment_.RecordKeyUpdate();
    }
    key_record_count_ += 1 + buffer.size() / SSL3_RT_MAX_PLAIN_LENGTH;
    size_t written_count = 0;
    // The BIO takes everything, but OpenSSL may fail to allocate its record buffer.
    if (SSL_write_ex(ssl_.get(), buffer.data(), buffer.size(), &written_count) != 1) {
      return FailAfterWrite(absl::UnavailableError("TLS error: " + TakeOpenSslError()));
    }
  }
  plaintext_.clear();
  plaintext_bytes_ = 0;
  SendCiphertext();
}

// Later bytes must not follow a gap. The handler is not called from within its own Write().
void TlsSession::FailAfterWrite(absl::Status status) {
  failure_ = std::move(status);
  StreamHandler* handler = handler_;
  Close();
  handler_ = handler;
  environment_.executor().Post([self = shared_from_this()] { self->Fail(self->failure_); });
}

void TlsSession::SendCiphertext() {
  if (ciphertext_.output.empty()) return;
  transport_->Write({SharedBuffer(std::exchange(ciphertext_.output, {}))});
}

}  // namespace nyala::posix
