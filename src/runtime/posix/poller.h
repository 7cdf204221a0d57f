// Readiness of file descriptors, by epoll. See journal/decisions/process-runtime.md.
#pragma once

#include <sys/epoll.h>
#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/any_invocable.h"
#include "absl/functional/function_ref.h"
#include "absl/status/status.h"
#include "base/units.h"

namespace nyala::posix {

// Owns a file descriptor, or is invalid.
class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  bool is_valid() const { return number_ >= 0; }
  int number() const { return number_; }

 private:
  int number_;
};

class WatchedDescriptor;

// Only WakeUp() is thread-safe. While Wait() blocks, one other thread may use WatchedDescriptors.
class Poller {
 public:
  Poller();

  // An error if the constructor has failed, usually for lack of descriptors.
  const absl::Status& status() const { return status_; }

  // Ends the current or the next Wait().
  void WakeUp();

  // Makes sure that a Wait() ends at `time` or earlier.
  void WakeUpAt(MonotonicTime time);

  // Sizes the next Wait() or Poll() so that it reports every ready descriptor.
  void ReserveEvents();

  // Both replace the events of the previous call. They return whether a WatchedDescriptor is ready.
  bool Wait() { return CollectEvents(/*timeout_millis=*/-1); }
  bool Poll() { return CollectEvents(/*timeout_millis=*/0); }

  // Runs the callbacks of the collected events, for as long as `before_callback` returns true.
  void DispatchEvents(absl::FunctionRef<bool()> before_callback);

 private:
  friend class WatchedDescriptor;

  bool CollectEvents(int timeout_millis);
  bool Control(int operation, const Descriptor& descriptor, uint32_t events, uint64_t id);

  const pid_t process_id_;
  const Descriptor epoll_;
  const Descriptor wake_up_event_;
  const Descriptor timer_;
  absl::Status status_;
  MonotonicTime wake_up_time_ = MonotonicTime::max();  // The maximum if `timer_` is not armed.
  // An ID is never reused, so an event for a descriptor that was closed meanwhile is dropped.
  absl::flat_hash_map<uint64_t, WatchedDescriptor*> descriptors_;
  uint64_t next_id_;
  std::vector<epoll_event> events_;
  size_t event_count_ = 0;
};

// A descriptor whose callback runs in each iteration of the loop in which it is ready.
class WatchedDescriptor {
 public:
  // Gets some of the watched events. After an error or a hang-up it gets all of them, so that the
  // next system call reports the cause. It may destroy the descriptor as its last action.
  using Callback = absl::AnyInvocable<void(uint32_t events)>;

  WatchedDescriptor(Poller& poller, Callback on_ready)
      : poller_(poller), on_ready_(std::move(on_ready)) {}
  WatchedDescriptor(const WatchedDescriptor&) = delete;
  WatchedDescriptor& operator=(const WatchedDescriptor&) = delete;
  ~WatchedDescriptor() { Close(); }

  // Stops watching the current descriptor, and returns it.
  Descriptor Exchange(Descriptor descriptor);
  void Close() { Exchange(Descriptor()); }

  // `events` are EPOLLIN, EPOLLOUT or both. Returns false and sets `errno` if the kernel has no
  // memory for the registration. Does nothing without a descriptor.
  bool Watch(uint32_t events) { return SetEvents(events_ | events); }
  void Unwatch(uint32_t events) { SetEvents(events_ & ~events); }

  bool is_valid() const { return descriptor_.is_valid(); }
  int number() const { return descriptor_.number(); }

 private:
  friend class Poller;

  bool SetEvents(uint32_t events);

  Poller& poller_;
  Callback on_ready_;
  Descriptor descriptor_;
  uint64_t id_ = 0;
  uint32_t events_ = 0;
};

}  // namespace nyala::posix
