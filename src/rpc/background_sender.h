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

  // `stream` must outlive the sender.
  BackgroundSender(const Clock& clock, Executor& executor, Stream& stream)
      : clock_(clock), stream_(stream), pacing_timer_(executor) {}

  void SetMaxTargetDelay(Duration delay) { window_.SetMaxTargetDelay(delay); }

  void SendBuffers(std::vector<SharedBuffer> buffers);

  // Ignores the window, for a caller that cannot read receipts.
  void WriteQueuedBytes() { WriteBytes(queued_bytes_); }

  // Returns false if `received_bytes`, a total, is not possible.
  [[nodiscard]] bool RecordReceipt(uint64_t received_bytes);

  uint64_t queued_bytes() const { return queued_bytes_; }

 private:
  struct Write {
    uint64_t end_offset;
    MonotonicTime time;
  };

  void WriteDueBytes();
  void WriteBytes(uint64_t byte_count);

  const Clock& clock_;
  Stream& stream_;
  DelayWindow window_{clock_};
  Timer pacing_timer_;
  MonotonicTime next_write_time_;
  std::deque<SharedBuffer> queue_;
  uint64_t queued_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  uint64_t burst_end_offset_ = 0;
  std::deque<Write> writes_in_flight_;  // And the last one that has arrived.
};

}  // namespace nyala::rpc
