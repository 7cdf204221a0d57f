// The scans that a tablet server has recently served, and those that an operator has cancelled.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "proto/activity.pb.h"
#include "rpc/rpc_server.h"

namespace nyala::tserver {

// Used on the loop only. A server keeps no scanner, so a scan is known only by its requests.
class ScanRegistry {
 public:
  using CancellationFlag = std::shared_ptr<const std::atomic<bool>>;

  explicit ScanRegistry(const Clock& clock) : clock_(clock) {}

  // Counts `call` as a request of the caller's scan with `scan_number`. If that scan is cancelled,
  // answers `call` and returns null. The flag may be read on any thread.
  CancellationFlag TrackRequest(rpc::ServerCall& call, uint32_t scan_number, TableId table_id);

  // Answers its requests in progress. Returns whether this server has served the scan.
  bool CancelScan(uint64_t scan_id);

  // A zero `table_id` selects all tables.
  void ListScans(TableId table_id, proto::GetActivityResponse& response) const;

  void RemoveIdleScans();

 private:
  struct Scan {
    Duration GetBusyTime(MonotonicTime now) const;
    void UpdateBusyTime(MonotonicTime now);  // Precedes each change of `running_calls`.
    bool IsIdle(MonotonicTime now, Duration timeout) const;

    std::string caller;
    TableId table_id;
    MonotonicTime start_time;
    MonotonicTime update_time;
    Duration busy_time{};  // Up to `update_time`.
    uint64_t byte_count = 0;
    std::vector<rpc::ServerCall*> running_calls;
    std::atomic<bool> is_cancelled = false;
  };

  const Clock& clock_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<Scan>> scans_;
  std::deque<uint64_t> cancelled_ids_;  // Oldest first.
};

}  // namespace nyala::tserver
