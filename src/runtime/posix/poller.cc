#include "runtime/posix/poller.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <span>

#include "base/check.h"
#include "runtime/posix/private_sockets.h"

namespace nyala::posix {
namespace {

constexpr uint64_t kWakeUpId = 0;
constexpr uint64_t kTimerId = 1;
constexpr uint64_t kInternalIdCount = 2;

}  // namespace

Descriptor::~Descriptor() {
  if (is_valid()) CloseDescriptor(number_);
}

// The internal descriptors are edge-triggered, so they need no read.
Poller::Poller()
    : process_id_(getpid()),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wake_up_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      timer_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)),
      next_id_(kInternalIdCount) {
  if (!epoll_.is_valid() || !wake_up_event_.is_valid() || !timer_.is_valid() ||
      !Control(EPOLL_CTL_ADD, wake_up_event_, EPOLLIN | EPOLLET, kWakeUpId) ||
      !Control(EPOLL_CTL_ADD, timer_, EPOLLIN | EPOLLET, kTimerId)) {
    status_ = absl::ErrnoToStatus(errno, "cannot create the event loop");
  }
}

bool Poller::Control(int operation, const Descriptor& descriptor, uint32_t events, uint64_t id) {
  epoll_event event{.events = events, .data = {.u64 = id}};
  return epoll_ctl(epoll_.number(), operation, descriptor.number(), &event) == 0;
}

void Poller::WakeUp() { eventfd_write(wake_up_event_.number(), 1); }

// Arming is a system call, so a wake-up time that has become too early is left as it is.
void Poller::WakeUpAt(MonotonicTime time) {
  if (time >= wake_up_time_) return;
  wake_up_time_ = time;
  const Duration duration = std::max(time.time_since_epoch(), Duration(1));  // Zero would disarm.
  const itimerspec value{.it_value = {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()}};
  NYALA_CHECK(timerfd_settime(timer_.number(), TFD_TIMER_ABSTIME, &value, nullptr) == 0, "errno ",
              errno);
}

void Poller::ReserveEvents() {
  events_.resize(std::max(events_.size(), descriptors_.size() + kInternalIdCount));
}

// A stop and continuation of the process interrupts the wait, and then nothing has been polled.
bool Poller::CollectEvents(int timeout_millis) {
  int count = 0;
  while ((count = epoll_wait(epoll_.number(), events_.data(), static_cast<int>(events_.size()),
                             timeout_millis)) < 0) {
    NYALA_CHECK(errno == EINTR, "epoll_wait: errno ", errno);
  }
  event_count_ = 0;
  for (const epoll_event& event : std::span(events_).first(count)) {
    if (event.data.u64 == kTimerId) wake_up_time_ = MonotonicTime::max();
    if (event.data.u64 >= kInternalIdCount) events_[event_count_++] = event;
  }
  return event_count_ > 0;
}

void Poller::DispatchEvents(absl::FunctionRef<bool()> before_callback) {
  for (const epoll_event& event : std::span(events_).first(std::exchange(event_count_, 0))) {
    if (!before_callback()) return;
    const auto entry = descriptors_.find(uint64_t{event.data.u64});
    if (entry == descriptors_.end()) continue;
    WatchedDescriptor& descriptor = *entry->second;
    const bool has_failed = (event.events & (EPOLLERR | EPOLLHUP)) != 0;
    const uint32_t events = has_failed ? descriptor.events_ : descriptor.events_ & event.events;
    if (events != 0) descriptor.on_ready_(events);
  }
}

Descriptor WatchedDescriptor::Exchange(Descriptor descriptor) {
  SetEvents(0);
  return std::exchange(descriptor_, std::move(descriptor));
}

// Without events the descriptor is removed, because epoll would still report a hang-up.
bool WatchedDescriptor::SetEvents(uint32_t events) {
  if (events == events_ || !is_valid()) return true;
  if (events == 0) {
    poller_.descriptors_.erase(id_);
    // A forked child shares the registrations with its parent.
    if (getpid() == poller_.process_id_) poller_.Control(EPOLL_CTL_DEL, descriptor_, 0, id_);
  } else {
    if (events_ == 0) id_ = poller_.next_id_++;
    if (!poller_.Control(events_ == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD, descriptor_, events, id_)) {
      return false;
    }
    poller_.descriptors_[id_] = this;
  }
  events_ = events;
  return true;
}

}  // namespace nyala::posix
