#include "rpc/frame_connection.h"

#include <algorithm>

#include "base/coding.h"
#include "rpc/background_sender.h"

namespace nyala::rpc {
namespace {

// Each receipt wakes the sender. One that covers this many bytes shows that the window is large, so
// the next one can wait for this delay.
constexpr uint64_t kLargeReceiptBytes = 128 * kKiB;
constexpr Duration kLargeReceiptInterval = DelayWindow::kMinTargetDelay / 2;

}  // namespace

std::unique_ptr<FrameConnection> FrameConnection::Create(const Runtime& runtime,
                                                         std::unique_ptr<Stream> stream) {
  return std::make_unique<FrameConnection>(runtime, std::move(stream));
}

FrameConnection::FrameConnection(const Runtime& runtime, std::unique_ptr<Stream> stream)
    : clock_(runtime.clock),
      executor_(runtime.executor),
      metrics_(runtime.metrics),
      stream_(std::move(stream)) {}

FrameConnection::~FrameConnection() { guard_.Cancel(); }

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
  if (background_sender_) {
    background_sender_->SendBuffers(encoder_.TakeBuffers());
    // No receipt can open the window while reading is paused.
    if (is_reading_paused_) background_sender_->WriteQueuedBytes();
  } else {
    stream_->Write(encoder_.TakeBuffers());
  }
}

void FrameConnection::SetReadingPaused(bool is_paused) {
  is_reading_paused_ = is_paused;
  if (stream_) stream_->SetReadingPaused(is_paused);
}

void FrameConnection::RequestBackgroundDelivery() { QueueReceipt(); }

void FrameConnection::QueueReceipt() {
  reported_byte_count_ = received_byte_count_;
  std::string body;
  AppendFixed(body, received_byte_count_);
  QueueFrame(FrameType::kReceipt, body, {});
}

void FrameConnection::SendReceiptIfDue() {
  const uint64_t byte_count = received_byte_count_ - reported_byte_count_.value_or(0);
  if (byte_count < BackgroundSender::kReceiptIntervalBytes || receipt_timer_.is_pending()) return;
  const MonotonicTime now = clock_.GetMonotonicTime();
  if (now < next_receipt_time_) {
    return receipt_timer_.Start(next_receipt_time_, [this] { SendReceiptIfDue(); });
  }
  if (byte_count >= kLargeReceiptBytes) next_receipt_time_ = now + kLargeReceiptInterval;
  QueueReceipt();
  Flush();
}

void FrameConnection::SetMaxTargetDelay(Duration delay) {
  if (background_sender_) background_sender_->SetMaxTargetDelay(delay);
}

absl::Status FrameConnection::HandleReceipt(std::string_view body) {
  ByteReader reader(body);
  const auto byte_count = reader.ReadFixed<uint64_t>();
  if (reader.ok() && byte_count == 0 && flushed_byte_count_ == 0) {
    background_sender_ = std::make_unique<BackgroundSender>(clock_, executor_, *stream_);
  } else if (!reader.ok() || !background_sender_ ||
             !background_sender_->RecordReceipt(byte_count)) {
    return absl::DataLossError("a receipt does not match the bytes that were sent");
  }
  return absl::OkStatus();
}

void FrameConnection::FlushAfterIo() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  executor_.RunAfterIo(guard_.Wrap([this] {
    is_flush_scheduled_ = false;
    Flush();
  }));
}

size_t FrameConnection::GetQueuedWriteBytes() const {
  if (!stream_) return 0;
  return encoder_.GetByteCount() + (background_sender_ ? background_sender_->queued_bytes() : 0) +
         stream_->GetQueuedWriteBytes();
}

uint64_t FrameConnection::GetSentByteCount() const {
  // A TLS stream may queue more bytes than it was given.
  const uint64_t queued_bytes = GetQueuedWriteBytes() - encoder_.GetByteCount();
  return flushed_byte_count_ - std::min(flushed_byte_count_, queued_bytes);
}

void FrameConnection::OnBytesRead(size_t byte_count) {
  received_byte_count_ += byte_count;
  decoder_.CommitRead(byte_count);
  if (reported_byte_count_) SendReceiptIfDue();
  const CancellationToken token = guard_.GetToken();
  while (!token.IsCancelled()) {
    executor_.ReportProgress();
    absl::StatusOr<std::optional<Frame>> frame = decoder_.TakeFrame();
    if (frame.ok() && frame->has_value() && (*frame)->type == FrameType::kReceipt) {
      const absl::Status status = HandleReceipt((*frame)->body.view());
      if (status.ok()) continue;
      frame = status;
    }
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
  background_sender_.reset();
  encoder_ = {};
  decoder_ = {};
  const std::shared_ptr<Callbacks> callbacks = callbacks_;
  callbacks->on_closed(std::move(status));
}

}  // namespace nyala::rpc
