#include "simulation/runtime/event_queue.h"

#include <algorithm>
#include <utility>

namespace nyala::simulation {

void EventQueue::ScheduleAt(Duration time, Task task) {
  size_t task_index = tasks_.size();
  if (free_task_indexes_.empty()) {
    tasks_.push_back(std::move(task));
  } else {
    task_index = free_task_indexes_.back();
    free_task_indexes_.pop_back();
    tasks_[task_index] = std::move(task);
  }
  events_.push({std::max(time, now_), next_sequence_number_++, task_index});
}

bool EventQueue::RunNextEvent(Duration deadline) {
  if (events_.empty() || events_.top().time > deadline) {
    now_ = std::max(now_, deadline);
    return false;
  }
  const Event event = events_.top();
  events_.pop();
  now_ = event.time;
  ++event_count_;
  AddToTrace(now_.count());
  Task task = std::exchange(tasks_[event.task_index], nullptr);
  free_task_indexes_.push_back(event.task_index);
  task();
  return true;
}

void EventQueue::DropAllEvents() {
  events_ = {};
  free_task_indexes_.clear();
  std::exchange(tasks_, {}).clear();
}

}  // namespace nyala::simulation
