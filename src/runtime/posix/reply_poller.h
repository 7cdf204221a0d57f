// Decides when an idle loop polls for a reply instead of sleeping. See
// journal/decisions/point-reads.md.
#pragma once

#include <algorithm>
#include <cstdint>

namespace nyala::posix {

// Polling saves the wake-up of an idle core, but only a reply from a near server with a free core
// arrives in time. Each consecutive timeout therefore doubles the number of waits that do not poll.
class ReplyPoller {
 public:
  static constexpr uint32_t kMaxSkippedWaitCount = 1023;

  // Returns whether the wait for one reply should poll.
  bool StartWait() {
    if (remaining_skip_count_ == 0) return true;
    --remaining_skip_count_;
    return false;
  }

  void RecordReply() { next_skip_count_ /= 2; }

  void RecordTimeout() {
    remaining_skip_count_ = next_skip_count_;
    next_skip_count_ = std::min(2 * next_skip_count_ + 1, kMaxSkippedWaitCount);
  }

 private:
  uint32_t remaining_skip_count_ = 0;
  uint32_t next_skip_count_ = 0;
};

}  // namespace nyala::posix
