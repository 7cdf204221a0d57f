// Simulated time and the events that are scheduled in it.
#pragma once

#include <cstdint>
#include <queue>
#include <vector>

#include "base/units.h"
#include "runtime/executor.h"

namespace nyala::simulation {

// Times are durations since the start of the simulation. Events with equal times run in the order
// in which they were scheduled.
class EventQueue {
 public:
  Duration now() const { return now_; }
  uint64_t event_count() const { return event_count_; }

  // A hash of all event times and of all bytes that were sent or written.
  uint64_t trace_hash() const { return trace_hash_; }
  void AddToTrace(uint64_t value) {
    trace_hash_ = ((trace_hash_ << 5 | trace_hash_ >> 59) ^ value) * 0x9e3779b97f4a7c15;
  }

  // A `time` in the past means now.
  void ScheduleAt(Duration time, Task task);
  void ScheduleAfter(Duration delay, Task task) { ScheduleAt(now_ + delay, std::move(task)); }

  // Runs the next event if it is due by `deadline`. Otherwise advances the time to `deadline` and
  // returns false.
  bool RunNextEvent(Duration deadline);

  void DropAllEvents();

 private:
  struct Event {
    Duration time;
    uint64_t sequence_number;
    size_t task_index;

    bool operator>(const Event& other) const {
      return time != other.time ? time > other.time : sequence_number > other.sequence_number;
    }
  };

  Duration now_{0};
  uint64_t next_sequence_number_ = 0;
  uint64_t event_count_ = 0;
  uint64_t trace_hash_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Task> tasks_;
  std::vector<size_t> free_task_indexes_;
};

}  // namespace nyala::simulation
