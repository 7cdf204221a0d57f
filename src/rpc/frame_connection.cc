#include "rpc/frame_connection.h"

#include <algorithm>

namespace nyala::rpc {

std::unique_ptr<FrameConnection> FrameConnection::Create(const Runtime& runtime,
                                                         std::unique_ptr<Stream> stream) {
  return std::make_unique<FrameConnection>(runtime, std::move(stream));
}

FrameConnection::FrameConnection(const Runtime& runtime, std::unique_ptr<Stream> stream)
    : executor_(runtime.executor), metrics_(runtime.metrics), stream_(std::move(stream)) {}

FrameConnection::~FrameConnection() { *self_ = nullptr; }

void FrameConnection::SetCallbacks(Callbacks callbacks) {
  const bool is_first_call = callbacks_ == nullptr;
  callbacks_ = std::make_shared<Callbacks>(std::move(callbacks));
  if (is_first_call) stream_->Start(*this);
}

void FrameConnection::QueueFrame(FrameType type, std::string_view prefix,
                                 std::vector<SharedBuffer> pieces,
                                 std::optional<uint64_t> body_checksum) {
  if (stream_) encoder_.AddFrame(type, prefix, std::move(pieces), body_checksum);
}

void FrameConnection::Flush() {
  if (encoder_.GetByteCount() == 0) return;
  flushed_byte_count_ += encoder_.GetByteCount();
  stream_->Write(encoder_.TakeBuffers());
}

void FrameConnection::FlushAfterIo() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  executor_.RunAfterIo([self = self_] {
    if (FrameConnection* connection = *self) {
      connection->is_flush_scheduled_ = false;
      connection->Flush();
    }
  });
}

size_t FrameConnection::GetQueuedWriteBytes() const {
  return stream_ ? encoder_.GetByteCount() + stream_->GetQueuedWriteBytes() : 0;
}

uint64_t FrameConnection::GetSentByteCount() const {
  // A TLS stream may queue more bytes than it was given.
  const uint64_t queued_bytes = stream_ ? stream_->GetQueuedWriteBytes() : 0;
  return flushed_byte_count_ - std::min(flushed_byte_count_, queued_bytes);
}

void FrameConnection::OnBytesRead(size_t byte_count) {
  received_byte_count_ += byte_count;
  decoder_.CommitRead(byte_count);
  const std::shared_ptr<FrameConnection*> self = self_;
  while (*self != nullptr) {
    absl::StatusOr<std::optional<Frame>> frame = decoder_.TakeFrame();
    if (!frame.ok()) {
      metrics_.CountEvent("rpc_malformed_frames_total");
      OnClosed(std::move(frame).status());
      return;
    }
    const std::shared_ptr<Callbacks> callbacks = callbacks_;
    if (!frame->has_value()) {
      if (HasPartialFrame() && callbacks->on_partial_frame) callbacks->on_partial_frame();
      return;
    }
    callbacks->on_frame((*frame)->type, std::move((*frame)->body));
  }
}

void FrameConnection::OnClosed(absl::Status status) {
  if (received_byte_count_ < kFrameHeaderBytes && decoder_.HasTlsAlert()) {
    status = absl::UnauthenticatedError("the server requires a TLS certificate (--certs-dir)");
  }
  had_connected_ =
      stream_->HasConnected() && !IsConnectionRefused(status) && !absl::IsUnauthenticated(status);
  stream_.reset();
  encoder_ = {};
  decoder_ = {};
  const std::shared_ptr<Callbacks> callbacks = callbacks_;
  callbacks->on_closed(std::move(status));
}

}  // namespace nyala::rpc
