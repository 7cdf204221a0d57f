#include "simulation/runtime/event_queue.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace nyala::simulation {
namespace {

constexpr int kTaskIndexBits = 24;
constexpr size_t kMaxTaskCount = size_t{1} << kTaskIndexBits;
constexpr Duration kMaxNearDelay = 1ms;

}  // namespace

void EventQueue::ScheduleAt(Duration time, Task task) {
  size_t task_index = tasks_.size();
  if (free_task_indexes_.empty()) {
    NYALA_CHECK(task_index < kMaxTaskCount, task_index, " events are pending");
    tasks_.push_back(std::move(task));
  } else {
    task_index = free_task_indexes_.back();
    free_task_indexes_.pop_back();
    tasks_[task_index] = std::move(task);
  }
  (time <= now_ + kMaxNearDelay ? near_events_ : far_events_)
      .push(static_cast<Event>(std::max(time, now_).count()) << 64 |
            next_sequence_number_++ << kTaskIndexBits | task_index);
}

bool EventQueue::RunNextEvent(Duration deadline) {
  const bool is_near =
      far_events_.empty() || (!near_events_.empty() && near_events_.top() < far_events_.top());
  Heap& events = is_near ? near_events_ : far_events_;
  if (events.empty() || Duration(events.top() >> 64) > deadline) {
    now_ = std::max(now_, deadline);
    return false;
  }
  now_ = Duration(events.top() >> 64);
  const auto task_index = static_cast<size_t>(events.top() % kMaxTaskCount);
  events.pop();
  ++event_count_;
  AddToTrace(now_.count());
  Task task = std::exchange(tasks_[task_index], nullptr);
  free_task_indexes_.push_back(task_index);
  task();
  return true;
}

void EventQueue::DropAllEvents() {
  near_events_ = far_events_ = {};
  free_task_indexes_.clear();
  std::exchange(tasks_, {}).clear();
}

}  // namespace nyala::simulation
