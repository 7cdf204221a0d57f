// Queues the copies that this server needs, runs them in batches per source, and installs them.
// A copy creates a new replica, or replaces the state of one that is too far behind or corrupt.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "absl/container/btree_map.h"
#include "replication/copy/copy_download.h"
#include "replication/replicas/replica_set.h"

namespace nyala::replication {

class CopyReceiver {
 public:
  CopyReceiver(ReplicaSet& replicas, storage::ExtentStore& extent_store);

  // The leader repeats its order for as long as it needs the copy.
  void OnCopyRequest(const raft::ReplicaId& leader, const MessageHeader& header,
                     const raft::CopyRequest& order);

  // Replaces the state of a corrupt replica with that of any other member.
  void RequestRestoration(const HostedReplica& replica);

  // `handler` is called after each attempt at a copy that has long exceeded the free space by
  // itself. `copy_bytes` includes the extents that it would reuse.
  using SpaceHandler = absl::AnyInvocable<void(TabletId, uint64_t copy_bytes)>;
  void SetSpaceHandler(SpaceHandler handler) { space_handler_ = std::move(handler); }

  // Whether the tablet needs a copy, of which the last attempt has failed.
  bool IsWaitingForRetry(TabletId tablet_id) const;

  // See DataEraser. The second is started_download_count() if no download is running.
  uint64_t started_download_count() const { return started_download_count_; }
  uint64_t GetOldestRunningDownload() const {
    return running_downloads_.empty() ? started_download_count_ : *running_downloads_.begin();
  }

 private:
  struct Leader {
    raft::ReplicaId id;
    Term term;
  };

  struct Order {
    Leader leader;
    raft::CopyRequest details;
    MonotonicTime arrival_time;
  };

  // What interrupted downloads have left. Replicas flush at different times, so only the same
  // source has the same extents.
  struct Resumption {
    std::vector<storage::ExtentRef> extents;
    ServerId source_id;
    Duration download_duration;
    MonotonicTime deadline;  // Until then, no other source is asked.
  };

  struct Request {
    LogIndex added_index = 0;
    std::optional<Order> order;
    uint32_t attempt_count = 0;  // Rotates through the sources.
    MonotonicTime retry_time;
    std::optional<MonotonicTime> first_failure_time;
    bool is_running = false;
    bool reuses_extents = false;  // Of the local replica, in the last download.
    Resumption resumption{};
  };

  Request& GetRequest(TabletId tablet_id, LogIndex added_index);
  HostedReplica* FindReplica(TabletId tablet_id, const Request& request) const;
  std::optional<Leader> FindLeader(TabletId tablet_id, const Request& request) const;
  bool IsNeeded(TabletId tablet_id, const Request& request) const;
  std::vector<ServerId> ListSources(TabletId tablet_id, const Request& request) const;
  void ScheduleStart(MonotonicTime time);
  std::map<ServerId, std::deque<TabletId>> ListDueTabletsBySource();
  void StartDownloads();
  void StartDownload(ServerId source_id, std::vector<TabletId> tablet_ids);
  HeldExtents ListHeldExtents(TabletId tablet_id, Request& request);
  void ReportProgress(TabletId tablet_id, uint32_t byte_count);
  void ReportLackOfSpace(TabletId tablet_id, uint64_t copy_bytes);
  void KeepExtents(ServerId source_id, InterruptedDownload download);
  void OnDownloaded(ServerId source_id, const std::vector<TabletId>& tablet_ids,
                    absl::StatusOr<DownloadedCopy> copy);
  void RetryLater(TabletId tablet_id, Request& request, bool has_failed, Duration extra_delay = {});
  void NotifyLeader(TabletId tablet_id, const Request& request, const raft::Message& message);
  absl::Status Install(TabletId tablet_id, const Request& request, StoredCheckpoint checkpoint);

  HostEnvironment& environment_;
  ServerState& server_state_;
  ReplicaSet& replicas_;
  storage::ExtentStore& extent_store_;
  DownloadBudget download_budget_;
  SpaceHandler space_handler_;
  absl::btree_map<TabletId, Request> requests_;
  absl::btree_map<TabletId, ServerId> previous_source_ids_;  // Of the installed copies.
  Timer start_timer_;
  size_t running_tablet_count_ = 0;
  std::multiset<ServerId> active_source_ids_;  // One for each download in progress.
  std::set<uint64_t> running_downloads_;       // Their numbers.
  uint64_t started_download_count_ = 0;
};

}  // namespace nyala::replication
