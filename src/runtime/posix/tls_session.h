// One TLS connection over a transport stream.
#pragma once

#include <deque>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/logger.h"
#include "base/metrics.h"
#include "runtime/executor.h"
#include "runtime/network.h"
#include "runtime/posix/tls_context.h"

namespace nyala::posix {

class TlsSession;

// What the sessions of one loop share.
class TlsEnvironment {
 public:
  TlsEnvironment(TlsContextPtr context, Executor& executor, Logger& logger, Metrics& metrics);

  SSL_CTX& context() { return *context_; }
  const BIO_METHOD& bio_method() const { return *bio_method_; }
  std::span<char> read_buffer() { return read_buffer_; }
  Executor& executor() { return executor_; }

  // A handshake takes about a millisecond of CPU. Its steps wait in a queue that gets a bounded
  // time per loop iteration, so thousands of new clients cannot make this process look silent.
  // Later steps precede first ones: a client that has sent its last handshake message also sends
  // its request, and cannot keep the connection if that times out.
  void QueueHandshakeStep(std::weak_ptr<TlsSession> session, bool is_first_step);

  void RecordHandshakeFailure(const std::string& reason);
  void RecordKeyUpdate() { key_update_count_.Add(); }

 private:
  bool HasQueuedSteps() const { return !first_steps_.empty() || !later_steps_.empty(); }
  void RunHandshakeSteps();

  const TlsContextPtr context_;
  const OpenSslPtr<BIO_METHOD, BIO_meth_free> bio_method_;
  Executor& executor_;
  Logger& logger_;
  Metric& failure_count_;
  Metric& key_update_count_;
  std::vector<char> read_buffer_;
  std::deque<std::weak_ptr<TlsSession>> first_steps_;
  std::deque<std::weak_ptr<TlsSession>> later_steps_;
};

// The ciphertext that OpenSSL reads and writes. Unlike a memory BIO, it retains no buffer.
struct Ciphertext {
  std::string_view input;
  std::string output;
};

// Its methods are those of Stream. Without a handler, it only continues its handshake.
class TlsSession final : public std::enable_shared_from_this<TlsSession>, private StreamHandler {
 public:
  enum class Side { kClient, kServer };

  TlsSession(TlsEnvironment& environment, std::unique_ptr<Stream> transport, Side side);

  void Start(StreamHandler& handler);
  void SetReadingPaused(bool is_paused) {
    if (transport_) transport_->SetReadingPaused(is_paused);
  }
  void Write(std::vector<SharedBuffer> buffers);
  size_t GetQueuedWriteBytes() const;

  // Forgets the handler, and what it wrote during the handshake. Start() may be called again.
  void Detach();
  void Close();

  void RunHandshakeStep();

  bool IsHandshakeInProgress() const {
    return transport_ && transport_->HasConnected() && !is_established_;
  }
  bool is_closed() const { return transport_ == nullptr; }
  bool is_established() const { return is_established_; }
  const PeerIdentity& peer_identity() const { return peer_identity_; }
  bool IsResolving() const { return transport_ && transport_->IsResolving(); }
  std::string DescribePeer() const;

 private:
  std::span<char> GetReadBuffer() override { return environment_.read_buffer(); }
  void OnBytesRead(size_t byte_count) override;
  void OnWriteQueueEmpty() override;
  void OnClosed(absl::Status status) override;

  bool ContinueHandshake();
  void DeliverPlaintext();
  void HandleError(int result);
  void Refuse(const std::string& reason);
  void Fail(absl::Status status);
  void SendPlaintext();
  void FailAfterWrite(absl::Status status);
  void SendCiphertext();

  TlsEnvironment& environment_;
  std::unique_ptr<Stream> transport_;  // Null once closed.
  const Side side_;
  Ciphertext ciphertext_;
  const OpenSslPtr<SSL, SSL_free> ssl_;
  StreamHandler* handler_ = nullptr;
  std::string handshake_input_;          // Not empty while a step is queued.
  std::vector<SharedBuffer> plaintext_;  // Waits for the handshake.
  size_t plaintext_bytes_ = 0;
  size_t key_record_count_ = 0;  // The records that were sent under the current key.
  absl::Status failure_;
  PeerIdentity peer_identity_;
  bool is_transport_started_ = false;
  bool is_established_ = false;
};

}  // namespace nyala::posix
