#include "rpc/background_sender.h"

#include <algorithm>
#include <utility>

namespace nyala::rpc {

void BackgroundSender::QueueBuffers(std::vector<SharedBuffer> buffers) {
  for (SharedBuffer& buffer : buffers) {
    queued_bytes_ += buffer.size();
    queue_.push_back(std::move(buffer));
  }
}

std::vector<SharedBuffer> BackgroundSender::TakeDueBuffers() {
  const uint64_t window_bytes = window_.GetByteCount();
  const uint64_t free_bytes = window_bytes - std::min(window_bytes, sent_bytes_ - received_bytes_);
  if (queued_bytes_ <= free_bytes) return TakeAllBuffers();
  window_.RecordBlockedSend();
  // Each write costs a packet and a receipt, so it waits for a quarter of the window.
  if (free_bytes < window_bytes / 4) return {};
  return TakeBuffers(free_bytes);
}

std::vector<SharedBuffer> BackgroundSender::TakeBuffers(uint64_t byte_count) {
  std::vector<SharedBuffer> buffers;
  if (byte_count == 0) return buffers;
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
  return buffers;
}

bool BackgroundSender::RecordReceipt(uint64_t received_bytes) {
  if (received_bytes <= received_bytes_ || received_bytes > sent_bytes_) return false;
  received_bytes_ = received_bytes;
  while (writes_in_flight_.front().end_offset < received_bytes) writes_in_flight_.pop_front();
  window_.RecordRoundTrip(writes_in_flight_.front().time);
  return true;
}

}  // namespace nyala::rpc
