#include "tserver/activity/scan_registry.h"

#include <algorithm>

#include "absl/strings/str_format.h"

namespace nyala::tserver {
namespace {

// Without a request for this long, a scan has ended or its reader has paused.
constexpr Duration kListingTimeout = 3s;
constexpr Duration kRemovalTimeout = 30s;
// Above this count, the scans without a request in progress are removed.
constexpr size_t kMaxScanCount = 4096;
constexpr size_t kMaxCancelledCount = 256;

absl::Status MakeCancelledError(uint64_t scan_id) {
  return absl::CancelledError(absl::StrFormat("an operator has cancelled scan %016x", scan_id));
}

}  // namespace

Duration ScanRegistry::Scan::GetBusyTime(MonotonicTime now) const {
  return busy_time + std::ssize(running_calls) * (now - update_time);
}

void ScanRegistry::Scan::UpdateBusyTime(MonotonicTime now) {
  busy_time = GetBusyTime(now);
  update_time = now;
}

bool ScanRegistry::Scan::IsIdle(MonotonicTime now, Duration timeout) const {
  return running_calls.empty() && now - update_time >= timeout;
}

ScanRegistry::CancellationFlag ScanRegistry::TrackRequest(rpc::ServerCall& call,
                                                          uint32_t scan_number, TableId table_id) {
  const uint64_t scan_id = uint64_t{call.caller_id()} << 32 | scan_number;
  if (std::ranges::count(cancelled_ids_, scan_id) != 0) {
    call.RespondWithError(MakeCancelledError(scan_id));
    return nullptr;
  }
  const MonotonicTime now = clock_.GetMonotonicTime();
  std::shared_ptr<Scan>& scan = scans_[scan_id];
  if (!scan) {
    scan = std::make_shared<Scan>();
    scan->caller = call.DescribeCaller();
    scan->start_time = now;
  }
  if (table_id) scan->table_id = table_id;
  scan->UpdateBusyTime(now);
  scan->running_calls.push_back(&call);
  call.AddCompletionCallback([scan, &clock = clock_](const rpc::CallOutcome& outcome) {
    scan->UpdateBusyTime(clock.GetMonotonicTime());
    std::erase(scan->running_calls, &outcome.call);
    scan->byte_count += outcome.attachment_bytes;
  });
  return {scan, &scan->is_cancelled};
}

bool ScanRegistry::CancelScan(uint64_t scan_id) {
  if (cancelled_ids_.size() == kMaxCancelledCount) cancelled_ids_.pop_front();
  cancelled_ids_.push_back(scan_id);
  const auto scan = scans_.find(scan_id);
  if (scan == scans_.end()) return false;
  scan->second->is_cancelled = true;
  // Each answer removes its call.
  const std::vector<rpc::ServerCall*>& calls = scan->second->running_calls;
  while (!calls.empty()) calls.back()->RespondWithError(MakeCancelledError(scan_id));
  return true;
}

void ScanRegistry::ListScans(TableId table_id, proto::GetActivityResponse& response) const {
  const MonotonicTime now = clock_.GetMonotonicTime();
  for (const auto& [scan_id, scan] : scans_) {
    if (!scan->table_id || (table_id && scan->table_id != table_id) ||
        scan->IsIdle(now, scan->is_cancelled ? Duration() : kListingTimeout)) {
      continue;
    }
    proto::ScanActivity& output = *response.add_scans();
    output.set_scan_id(scan_id);
    output.set_caller(scan->caller);
    output.set_table_id(scan->table_id.value());
    output.set_age_seconds(ToSeconds(now - scan->start_time));
    output.set_busy_seconds(ToSeconds(scan->GetBusyTime(now)));
    output.set_byte_count(scan->byte_count);
    output.set_running_request_count(scan->running_calls.size());
  }
}

void ScanRegistry::RemoveIdleScans() {
  const MonotonicTime now = clock_.GetMonotonicTime();
  const Duration timeout = scans_.size() > kMaxScanCount ? Duration() : kRemovalTimeout;
  absl::erase_if(scans_, [&](const auto& entry) { return entry.second->IsIdle(now, timeout); });
}

}  // namespace nyala::tserver
