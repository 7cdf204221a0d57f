#include "rpc/background_sender.h"

#include <algorithm>
#include <utility>

namespace nyala::rpc {
namespace {

// A write that is due sooner does not justify a timer.
constexpr Duration kMinPacingDelay = 500us;
constexpr uint64_t kPreferredWriteBytes = 32 * kKiB;
// A response of up to this size after an idle period is no bulk transfer, and ignores the window.
constexpr uint64_t kMaxBurstBytes = 256 * kKiB;
constexpr Duration kMinIdleDuration = 100ms;

}  // namespace

void BackgroundSender::SendBuffers(std::vector<SharedBuffer> buffers) {
  for (SharedBuffer& buffer : buffers) {
    queued_bytes_ += buffer.size();
    queue_.push_back(std::move(buffer));
  }
  if (writes_in_flight_.empty() ||
      (sent_bytes_ - received_bytes_ < kReceiptIntervalBytes &&
       clock_.GetMonotonicTime() - writes_in_flight_.back().time >= kMinIdleDuration)) {
    burst_end_offset_ = sent_bytes_ + kMaxBurstBytes;
  }
  if (sent_bytes_ + queued_bytes_ <= burst_end_offset_) WriteQueuedBytes();
  WriteDueBytes();
}

// A window that is sent as one burst is also acknowledged as one, which leaves the link idle for
// the rest of the round trip. Each write costs a packet and a receipt, so a window has two to
// eight.
void BackgroundSender::WriteDueBytes() {
  window_.StartProbeIfDue();
  const uint64_t window_bytes = window_.GetByteCount();
  const uint64_t max_write_bytes =
      std::clamp(kPreferredWriteBytes, window_bytes / 8, window_bytes / 2);
  const MonotonicTime now = clock_.GetMonotonicTime();
  while (queued_bytes_ > 0) {
    const uint64_t used_bytes = std::min(window_bytes, sent_bytes_ - received_bytes_);
    const uint64_t byte_count =
        std::min({queued_bytes_, window_bytes - used_bytes, max_write_bytes});
    if (byte_count < std::min(queued_bytes_, max_write_bytes * 2 / 3)) {
      return window_.RecordBlockedSend();
    }
    if (next_write_time_ > now + kMinPacingDelay) {
      window_.RecordBlockedSend();
      if (!pacing_timer_.is_pending()) {
        pacing_timer_.Start(next_write_time_, [this] { WriteDueBytes(); });
      }
      return;
    }
    next_write_time_ = std::max(next_write_time_, now) + window_.GetPacingInterval(byte_count);
    WriteBytes(byte_count);
  }
}

void BackgroundSender::WriteBytes(uint64_t byte_count) {
  if (byte_count == 0) return;
  std::vector<SharedBuffer> buffers;
  queued_bytes_ -= byte_count;
  sent_bytes_ += byte_count;
  writes_in_flight_.push_back({sent_bytes_, clock_.GetMonotonicTime()});
  for (; !queue_.empty() && queue_.front().size() <= byte_count; queue_.pop_front()) {
    byte_count -= buffers.emplace_back(std::move(queue_.front())).size();
  }
  if (byte_count > 0) {
    SharedBuffer& buffer = queue_.front();
    buffers.push_back(buffer.Slice(buffer.view().substr(0, byte_count)));
    buffer = buffer.Slice(buffer.view().substr(byte_count));
  }
  stream_.Write(std::move(buffers));
}

bool BackgroundSender::RecordReceipt(uint64_t received_bytes) {
  if (received_bytes <= received_bytes_ || received_bytes > sent_bytes_) return false;
  received_bytes_ = received_bytes;
  while (writes_in_flight_.front().end_offset < received_bytes) writes_in_flight_.pop_front();
  window_.RecordRoundTrip(writes_in_flight_.front().time);
  WriteDueBytes();
  return true;
}

}  // namespace nyala::rpc
