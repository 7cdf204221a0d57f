// Versioned, checksummed frames over a stream.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "absl/status/status.h"
#include "base/callback_guard.h"
#include "base/shared_buffer.h"
#include "rpc/frame_codec.h"
#include "runtime/runtime.h"

namespace nyala::rpc {

class BackgroundSender;

// Used on the loop only. Callbacks never run inside a call to the connection, and may destroy it or
// replace the callbacks. A malformed frame closes the connection.
class FrameConnection final : private StreamHandler {
 public:
  struct Callbacks {
    absl::AnyInvocable<void(FrameType, SharedBuffer body)> on_frame;
    absl::AnyInvocable<void(absl::Status)> on_closed;  // See StreamHandler::OnClosed().
    absl::AnyInvocable<void()> on_partial_frame;       // Optional. A read ended inside a frame.
  };

  static std::unique_ptr<FrameConnection> Create(const Runtime& runtime,
                                                 std::unique_ptr<Stream> stream);

  FrameConnection(const Runtime& runtime, std::unique_ptr<Stream> stream);
  ~FrameConnection() override;

  // The first call starts reading.
  void SetCallbacks(Callbacks callbacks);

  // Queues one frame, whose body is `prefix` followed by `pieces`, and has at most kMaxFrameBytes.
  // Nothing is sent before a flush, or after the connection has closed.
  void QueueFrame(FrameType type, std::string_view prefix, std::vector<SharedBuffer> pieces,
                  std::optional<uint64_t> body_checksum = std::nullopt);
  void QueueFrame(FrameType type, std::vector<SharedBuffer> pieces) {
    QueueFrame(type, {}, std::move(pieces));
  }

  void Flush();

  // Flushes from Executor::RunAfterIo(), so that the frames queued until then share a write.
  void FlushAfterIo();

  // Asks the other end to send only as fast as causes no queue in the network; see
  // BackgroundSender. Must precede every frame in both directions.
  void RequestBackgroundDelivery();

  // See DelayWindow. Does nothing unless the other end has asked for background delivery.
  void SetMaxTargetDelay(Duration delay);

  size_t GetQueuedWriteBytes() const;

  // Counts partial frames too, so a change is a sign of life while a large frame is in transit.
  uint64_t GetReceivedByteCount() const { return received_byte_count_; }

  // The bytes of all frames that were queued so far.
  uint64_t GetEncodedByteCount() const { return flushed_byte_count_ + encoder_.GetByteCount(); }

  // The bytes that have left the write queue.
  uint64_t GetSentByteCount() const;

  // See Stream::SetReadingPaused(): a frame may still arrive after a pause has begun.
  void SetReadingPaused(bool is_paused);
  void SetMaxReadBytes(size_t byte_count) { decoder_.SetMaxReadBytes(byte_count); }

  size_t GetPartialFrameBytes() const { return decoder_.GetPartialFrameBytes(); }
  size_t GetBufferedBytes() const { return decoder_.GetBufferedBytes(); }
  bool HasPartialFrame() const { return decoder_.HasPartialFrame(); }
  size_t GetReadBufferBytes() const { return decoder_.GetBufferCapacity(); }

  bool HasConnected() const { return stream_ ? stream_->HasConnected() : had_connected_; }
  PeerRole GetPeerRole() const { return stream_ ? stream_->GetPeerRole() : PeerRole::kNone; }

 private:
  std::span<char> GetReadBuffer() override { return decoder_.GetReadBuffer(); }
  void OnBytesRead(size_t byte_count) override;
  void OnWriteQueueEmpty() override {}
  void OnClosed(absl::Status status) override;

  void QueueReceipt();
  void SendReceiptIfDue();
  absl::Status HandleReceipt(std::string_view body);

  const Clock& clock_;
  Executor& executor_;
  Metrics& metrics_;
  std::unique_ptr<Stream> stream_;  // Null once closed.
  // Shared, so that a running callback outlives its replacement and the connection.
  std::shared_ptr<Callbacks> callbacks_;
  CallbackGuard guard_;
  FrameEncoder encoder_;
  FrameDecoder decoder_;
  uint64_t received_byte_count_ = 0;
  uint64_t flushed_byte_count_ = 0;
  std::unique_ptr<BackgroundSender> background_sender_;  // If the other end has asked for one.
  std::optional<uint64_t> reported_byte_count_;  // In the last receipt, if this end sends them.
  MonotonicTime next_receipt_time_;
  Timer receipt_timer_{executor_};
  bool is_reading_paused_ = false;
  bool is_flush_scheduled_ = false;
  bool had_connected_ = false;
};

}  // namespace nyala::rpc
