// Bounds the memory of the scan responses that a server is building or has yet to send.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "base/shared_buffer.h"
#include "runtime/runtime.h"

namespace nyala::tserver {

// Used on the loop. Responses stop counting once none has been sent for a while, so that a client
// which does not read delays the others only briefly. RpcServer bounds what such clients hold.
class ScanAdmission {
 public:
  ScanAdmission(const Runtime& runtime, int64_t budget_bytes)
      : runtime_(runtime), budget_bytes_(budget_bytes), timer_(runtime.executor) {}

  // Calls `start`, in order, once the budget has room. `reserved_bytes` count until FinishTask().
  void AdmitTask(int64_t reserved_bytes, Task start);

  // Counts the bytes of `pieces` until all of them have been destroyed, on any thread.
  void TrackResponse(std::vector<SharedBuffer>& pieces);

  void FinishTask(int64_t reserved_bytes);

 private:
  using Counter = std::atomic<int64_t>;

  struct WaitingTask {
    int64_t reserved_bytes = 0;
    Task start;
  };

  Duration ComputeStallTimeout();
  void StartTasks();

  const Runtime& runtime_;
  const int64_t budget_bytes_;
  std::deque<WaitingTask> waiting_tasks_;
  int64_t reserved_bytes_ = 0;
  std::shared_ptr<Counter> unsent_bytes_ = std::make_shared<Counter>();
  std::vector<std::shared_ptr<Counter>> stalled_bytes_;  // Earlier values of `unsent_bytes_`.
  int64_t last_unsent_bytes_ = 0;
  MonotonicTime last_progress_time_;
  Timer timer_;
};

}  // namespace nyala::tserver
