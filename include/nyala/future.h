// The result of an asynchronous operation.
#pragma once

#include <algorithm>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>

#include "absl/functional/any_invocable.h"
#include "base/units.h"

namespace nyala {

// A longer timeout counts as this one, so that deadlines do not overflow.
inline constexpr Duration kMaxTimeout = 24h * 365;

// Thread-safe, with one consumer: call either Get() or OnReady(), once. Every future becomes ready:
// when its operation ends, when its timeout passes, or when its client is closed. Discarding a
// future does not cancel the operation.
template <typename T>
class Future {
 public:
  using Callback = absl::AnyInvocable<void(T)>;

  // The producer's side.
  class State {
   public:
    void SetResult(T result) {
      std::unique_lock lock(mutex_);
      if (Callback callback = std::exchange(callback_, nullptr)) {
        lock.unlock();
        callback(std::move(result));
        return;
      }
      result_.emplace(std::move(result));
      lock.unlock();
      became_ready_.notify_all();
    }

   private:
    friend class Future;

    std::mutex mutex_;
    std::condition_variable became_ready_;
    std::optional<T> result_;
    Callback callback_;
  };

  explicit Future(std::shared_ptr<State> state) : state_(std::move(state)) {}

  // Returns whether the result is ready. Blocks for at most `timeout`.
  bool WaitFor(Duration timeout) const {
    std::unique_lock lock(state_->mutex_);
    return state_->became_ready_.wait_for(lock, std::min(timeout, kMaxTimeout),
                                          [this] { return state_->result_.has_value(); });
  }

  // Blocks until the result is ready. Must not be called inside a callback.
  T Get() {
    std::unique_lock lock(state_->mutex_);
    state_->became_ready_.wait(lock, [this] { return state_->result_.has_value(); });
    return *std::move(state_->result_);
  }

  // Runs `callback` on the client's event loop, where it must not block, or inside this call if the
  // result is ready.
  void OnReady(Callback callback) {
    std::unique_lock lock(state_->mutex_);
    if (!state_->result_) {
      state_->callback_ = std::move(callback);
      return;
    }
    T result = *std::move(state_->result_);
    lock.unlock();
    callback(std::move(result));
  }

 private:
  std::shared_ptr<State> state_;
};

}  // namespace nyala
