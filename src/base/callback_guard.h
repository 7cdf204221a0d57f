// Cancels the callbacks that refer to an object. Not thread-safe.
#pragma once

#include <memory>
#include <utility>

namespace nyala {

class CancellationToken {
 public:
  bool IsCancelled() const { return state_.expired(); }

 private:
  friend class CallbackGuard;

  explicit CancellationToken(std::weak_ptr<void> state) : state_(std::move(state)) {}

  std::weak_ptr<void> state_;
};

// Cancel() or the destructor cancels all of its tokens.
class CallbackGuard {
 public:
  CallbackGuard() = default;
  CallbackGuard(const CallbackGuard&) = delete;
  CallbackGuard& operator=(const CallbackGuard&) = delete;

  void Cancel() { state_.reset(); }
  CancellationToken GetToken() const { return CancellationToken(state_); }

  // Returns a callback that does nothing after the cancellation.
  template <typename Callback>
  auto Wrap(Callback callback) const {
    return [token = GetToken(), callback = std::move(callback)](const auto&... arguments) mutable {
      if (!token.IsCancelled()) callback(arguments...);
    };
  }

 private:
  std::shared_ptr<void> state_ = std::make_shared<bool>();
};

}  // namespace nyala
