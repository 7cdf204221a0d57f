// Moves the sendmsg() calls of a busy loop to another thread.
#pragma once

#include <sys/uio.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "runtime/posix/event_loop.h"

namespace nyala::posix {

// One non-blocking sendmsg(). Returns the number of bytes sent, or the negated errno.
ssize_t SendVectors(int descriptor, std::span<iovec> vectors);

// A SendVectors() call that runs at most once. The loop keeps the descriptor open and the bytes
// alive until it has taken the result.
class SendOperation {
 public:
  SendOperation(int descriptor, std::span<const iovec> vectors)
      : descriptor_(descriptor), vectors_(vectors.begin(), vectors.end()) {}

  size_t GetByteCount() const;

  // Does nothing if the operation was cancelled.
  void Run();

  // Cancels the operation if it has not started, which gives 0. Gives nullopt while it runs.
  std::optional<ssize_t> TryTakeResult();

  // Like TryTakeResult(), but waits for a running call.
  ssize_t TakeResult();

 private:
  enum class State : uint32_t { kQueued, kRunning, kEnded };

  const int descriptor_;
  absl::InlinedVector<iovec, 4> vectors_;
  ssize_t result_ = 0;
  std::atomic<State> state_ = State::kQueued;
};

// Operations that are submitted while others run share their wake-up and their notification of the
// loop. Only the loop submits, so a hung loop sends no heartbeat.
class SocketSender {
 public:
  explicit SocketSender(EventLoop& loop) : loop_(loop) {}

  // `on_done` runs and is destroyed on the loop, after the operation has ended or was cancelled.
  void Submit(std::shared_ptr<SendOperation> operation, Task on_done);

 private:
  struct Submission {
    std::shared_ptr<SendOperation> operation;
    Task on_done;
  };

  void RunOperations();

  EventLoop& loop_;
  std::mutex mutex_;
  std::vector<Submission> submissions_;  // Guarded by `mutex_`.
  bool is_running_ = false;              // Guarded by `mutex_`.
};

// Large writes have their own sender, so that small ones do not wait behind a scan's responses.
struct SocketSenders {
  explicit SocketSenders(EventLoop& loop) : small(loop), large(loop) {}

  SocketSender small;
  SocketSender large;
};

}  // namespace nyala::posix
