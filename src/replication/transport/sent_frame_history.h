// Exposes a process that has resumed from an old memory image: a peer has received a frame from its
// boot that it does not remember. Such a leader would reuse the log indexes of its term.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

namespace nyala::replication {

// The frames with Raft messages that were sent to one peer. A frame is identified by its send time
// on the monotonic clock, which an image repeats only by coincidence.
class SentFrameHistory {
 public:
  // The peer has received no frame up to `start_time_nanos` that this process has not sent.
  explicit SentFrameHistory(uint64_t start_time_nanos) : verified_time_nanos_(start_time_nanos) {}

  // `end_offset` counts the session's message bytes.
  void AddFrame(uint64_t send_time_nanos, uint64_t end_offset) {
    frames_.push_back({send_time_nanos, end_offset});
  }

  // The peer has received the session's first `byte_count` message bytes.
  void AcknowledgeBytes(uint64_t byte_count) {
    for (; !frames_.empty() && frames_.front().end_offset <= byte_count; frames_.pop_front()) {
      verified_time_nanos_ = frames_.front().send_time_nanos;
    }
  }

  // True for every frame that this process has sent.
  bool MayHaveSent(uint64_t send_time_nanos) const {
    return send_time_nanos <= verified_time_nanos_ ||
           std::ranges::count(frames_, send_time_nanos, &Frame::send_time_nanos) != 0;
  }

 private:
  struct Frame {
    uint64_t send_time_nanos = 0;
    uint64_t end_offset = 0;
  };

  uint64_t verified_time_nanos_;
  std::deque<Frame> frames_;  // The later ones.
};

}  // namespace nyala::replication
