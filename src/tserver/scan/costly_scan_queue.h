// Keeps the queries that cannot end a page in time away from the workers of all other scans.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <mutex>

#include "runtime/runtime.h"

namespace nyala::tserver {

// A page ends only between blocks, and a query's cost for one block has no bound. A scan is
// *costly* for a while after one of its pages has computed for too long. The tasks of all
// costly scans run one at a time. Used on the loop, except where noted.
class CostlyScanQueue {
 public:
  explicit CostlyScanQueue(const Clock& clock) : clock_(clock) {}

  // Both are thread-safe.
  void MarkCostly(uint64_t scan_id);
  bool IsCostly(uint64_t scan_id) const;

  // Calls `start` once FinishTask() has been called for each earlier task.
  void AddTask(Task start);
  void FinishTask();

  bool IsFull() const;

 private:
  const Clock& clock_;
  mutable std::mutex mutex_;
  std::map<uint64_t, MonotonicTime> expiry_times_;  // By scan ID.
  std::deque<Task> waiting_tasks_;
  bool has_running_task_ = false;
};

}  // namespace nyala::tserver
