#include "tserver/scan/costly_scan_queue.h"

#include <utility>

namespace nyala::tserver {
namespace {

// Afterwards the scan uses all workers again, since only a few of its rows may be costly. This
// exceeds the longest timeout of a client's request, which may all be spent in the queue.
constexpr Duration kMarkLifetime = 100s;
constexpr size_t kMaxWaitingTaskCount = 256;

}  // namespace

void CostlyScanQueue::MarkCostly(uint64_t scan_id) {
  const MonotonicTime now = clock_.GetMonotonicTime();
  const std::lock_guard lock(mutex_);
  std::erase_if(expiry_times_, [&](const auto& entry) { return entry.second <= now; });
  expiry_times_[scan_id] = now + kMarkLifetime;
}

bool CostlyScanQueue::IsCostly(uint64_t scan_id) const {
  const std::lock_guard lock(mutex_);
  const auto entry = expiry_times_.find(scan_id);
  return entry != expiry_times_.end() && clock_.GetMonotonicTime() < entry->second;
}

void CostlyScanQueue::AddTask(Task start) {
  if (std::exchange(has_running_task_, true)) return waiting_tasks_.push_back(std::move(start));
  start();
}

void CostlyScanQueue::FinishTask() {
  has_running_task_ = !waiting_tasks_.empty();
  if (!has_running_task_) return;
  Task start = std::move(waiting_tasks_.front());
  waiting_tasks_.pop_front();
  start();
}

bool CostlyScanQueue::IsFull() const { return waiting_tasks_.size() >= kMaxWaitingTaskCount; }

}  // namespace nyala::tserver
