#include "tserver/scan/scan_admission.h"

namespace nyala::tserver {
namespace {

// Socket writes may end on other threads, which do not wake the loop.
constexpr Duration kPollInterval = 1ms;
constexpr Duration kMinStallTimeout = 100ms;
constexpr int64_t kMaxStallTimeoutDoublings = 4;

}  // namespace

void ScanAdmission::AdmitTask(int64_t reserved_bytes, Task start) {
  waiting_tasks_.push_back({reserved_bytes, std::move(start)});
  StartTasks();
}

void ScanAdmission::TrackResponse(std::vector<SharedBuffer>& pieces) {
  int64_t byte_count = 0;
  for (const SharedBuffer& piece : pieces) byte_count += std::ssize(piece);
  if (byte_count == 0) return;
  *unsent_bytes_ += byte_count;
  const std::shared_ptr<const void> owner(nullptr, [counter = unsent_bytes_, byte_count, pieces](
                                                       const void*) { *counter -= byte_count; });
  for (SharedBuffer& piece : pieces) piece = {owner, piece.view()};
}

void ScanAdmission::FinishTask(int64_t reserved_bytes) {
  reserved_bytes_ -= reserved_bytes;
  StartTasks();
}

// Doubles for each half of the budget that stalled responses still hold.
Duration ScanAdmission::ComputeStallTimeout() {
  std::erase_if(stalled_bytes_, [](const auto& counter) { return *counter == 0; });
  int64_t byte_count = 0;
  for (const auto& counter : stalled_bytes_) byte_count += *counter;
  return kMinStallTimeout *
         (1 << std::min(2 * byte_count / (budget_bytes_ + 1), kMaxStallTimeoutDoublings));
}

void ScanAdmission::StartTasks() {
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  const int64_t unsent_bytes = *unsent_bytes_;
  if (std::exchange(last_unsent_bytes_, unsent_bytes) != unsent_bytes || unsent_bytes == 0) {
    last_progress_time_ = now;
  } else if (now - last_progress_time_ >= ComputeStallTimeout()) {
    runtime_.metrics.CountEvent("scan_response_stalls_total");
    stalled_bytes_.push_back(std::exchange(unsent_bytes_, std::make_shared<Counter>()));
  }
  while (!waiting_tasks_.empty() && reserved_bytes_ + *unsent_bytes_ <= budget_bytes_) {
    WaitingTask task = std::move(waiting_tasks_.front());
    waiting_tasks_.pop_front();
    reserved_bytes_ += task.reserved_bytes;
    task.start();
  }
  if (!waiting_tasks_.empty() && !timer_.is_pending())
    timer_.Start(now + kPollInterval, [this] { StartTasks(); });
}

}  // namespace nyala::tserver
