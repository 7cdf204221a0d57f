// Releases the bytes of a connection as fast as they cause no queue on their way.
#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "base/shared_buffer.h"
#include "runtime/delay_window.h"
#include "runtime/runtime.h"

namespace nyala::rpc {

// TCP alone fills the queue of the slowest link, in which writes and heartbeats then wait too. So
// the receiver reports what has arrived, and the rest stays within a DelayWindow.
class BackgroundSender {
 public:
  // The receiver sends a receipt once this many bytes have arrived since its last one.
  static constexpr uint64_t kReceiptIntervalBytes = DelayWindow::kMinBytes / 2;

  explicit BackgroundSender(const Clock& clock) : clock_(clock) {}

  void QueueBuffers(std::vector<SharedBuffer> buffers);

  // Returns the queued bytes that may be sent now.
  std::vector<SharedBuffer> TakeDueBuffers();
  std::vector<SharedBuffer> TakeAllBuffers() { return TakeBuffers(queued_bytes_); }

  // Returns false if `received_bytes`, a total, is not possible.
  [[nodiscard]] bool RecordReceipt(uint64_t received_bytes);

  uint64_t queued_bytes() const { return queued_bytes_; }

 private:
  struct Write {
    uint64_t end_offset;
    MonotonicTime time;
  };

  std::vector<SharedBuffer> TakeBuffers(uint64_t byte_count);

  const Clock& clock_;
  DelayWindow window_{clock_};
  std::deque<SharedBuffer> queue_;
  uint64_t queued_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  std::deque<Write> writes_in_flight_;
};

}  // namespace nyala::rpc
