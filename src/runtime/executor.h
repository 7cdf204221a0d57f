// The event loop, its timers and its worker threads.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <utility>

#include "absl/functional/any_invocable.h"
#include "absl/functional/function_ref.h"
#include "base/ids.h"
#include "base/units.h"

namespace nyala {

using Task = absl::AnyInvocable<void()>;
using TimerId = StrongInteger<struct TimerIdTag>;

// Each queue has its own threads, so work in one never waits for work in another.
enum class WorkQueue {
  kLog,         // Log writes and syncs. One thread, in submission order.
  kRead,        // Short reads that a request or a follower waits for.
  kBulkRead,    // Lookups of many keys, at a lower CPU priority than the loop.
  kScan,        // Scans, at a lower CPU priority than the loop.
  kBackground,  // Compactions and deletions, at a lower CPU priority.
  kFlush,       // Flushes, likewise.
  kCopy,        // The reads and writes of replica copies, likewise.
};

// Post() and SleepOnWorker() are thread-safe; the other methods are called on the loop.
//
// An executor is stopped before the components that use it are destroyed. Stopping waits for the
// work that is running, and no task or callback runs afterwards, so long-lived components may
// capture `this`.
class Executor {
 public:
  virtual ~Executor() = default;

  // False once the executor was told to stop, which the current task may have done.
  virtual bool IsRunning() const = 0;

  // Runs `task` on the loop, in submission order, and never inside this call.
  virtual void Post(Task task) = 0;

  // Runs `task` after the loop has polled its sockets once more and has handled what was ready.
  // This is the batching point: work is queued as it arrives, and one such task sends or syncs it.
  virtual void RunAfterIo(Task task) = 0;

  virtual TimerId ScheduleTimer(MonotonicTime deadline, Task task) = 0;

  // The task will not run after this call. Does nothing if it has already run.
  virtual void CancelTimer(TimerId timer_id) = 0;

  // Runs `work` on a thread of `queue`, then `on_done` (which may be null) on the loop. Both are
  // destroyed on the loop. `work` may block on the file system, but never on other work.
  virtual void RunOnWorker(WorkQueue queue, Task work, Task on_done) = 0;

  // Blocks the calling worker.
  virtual void SleepOnWorker(Duration duration) = 0;

  // Whether the loop has recently had almost no idle time. Only then is moving its work to other
  // threads worth their wake-ups and cache misses.
  virtual bool IsSaturated() const = 0;

  // A hint that a caller waits for the reply to a short request that this loop is sending. A mostly
  // idle loop may then poll briefly before it sleeps.
  virtual void ExpectReply() {}

  // A hint that many events will arrive before `end_time`. Until then, a loop that has run out of
  // work sleeps until `interval` after its last wake-up, so that they share the next one.
  virtual void CoalesceWakeUps(Duration interval, MonotonicTime end_time) = 0;

  // The share of about the last 200 ms for which the loop had work.
  virtual double GetBusyPercent() const = 0;

  // The total time for which the loop's thread was runnable but had no processor. Zero if unknown.
  virtual Duration ReadProcessorWaitTime() { return {}; }

  // Calls `task` once with each index below `task_count`, in any order, and returns when all calls
  // have ended. They run on the loop and on at most `max_thread_count` - 1 other threads, and must
  // not block or call the executor.
  virtual void RunInParallel(uint32_t task_count, uint32_t max_thread_count,
                             absl::FunctionRef<void(size_t)> task) = 0;

  // `hook`, which may be null, runs at each ReportProgress(), so even a long iteration of the loop
  // does not delay it. It must be cheap, and must not affect the work that it interrupts.
  void SetProgressHook(Task hook) { progress_hook_ = std::move(hook); }

  // Called between the tasks of a real loop, and between the steps of a long task.
  void ReportProgress() {
    if (progress_hook_) progress_hook_();
  }

 private:
  Task progress_hook_;
};

// Runs `work` on a worker thread, and passes its result to `on_done` on the loop. The first two
// arguments are an Executor and a WorkQueue, or a Scheduler and a SchedulingGroup.
template <typename Runner, typename Queue, typename Work, typename OnDone>
void ComputeOnWorker(Runner& runner, Queue queue, Work work, OnDone on_done) {
  auto result = std::make_unique<std::optional<decltype(work())>>();
  Task compute = [work = std::move(work), target = result.get()]() mutable {
    target->emplace(work());
  };
  runner.RunOnWorker(queue, std::move(compute),
                     [on_done = std::move(on_done), result = std::move(result)]() mutable {
                       on_done(std::move(**result));
                     });
}

// A restartable timer that is cancelled by its destructor.
class Timer {
 public:
  explicit Timer(Executor& executor) : executor_(executor) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { Cancel(); }

  // Replaces the pending task, if there is one.
  void Start(MonotonicTime deadline, Task task);
  void Cancel();

  bool is_pending() const { return static_cast<bool>(timer_id_); }
  MonotonicTime deadline() const { return deadline_; }

 private:
  Executor& executor_;
  TimerId timer_id_;
  MonotonicTime deadline_;
};

}  // namespace nyala
