// Replaces the damaged rows of a forced recovery's source with those of the other survivors.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "replication/copy/copy_download.h"
#include "replication/replicas/replica_set.h"

namespace nyala::replication {

// Each request is one attempt, which changes no replica. One tablet is processed at a time.
class ReplicaReconstructor {
 public:
  struct Request {
    proto::Checkpoint record;  // Of `snapshot`.
    Snapshot snapshot;
    LogIndex commit_index = 0;  // From before the forced commit.
    std::vector<proto::ServerAddress> survivors;
    // Gets an intact equivalent of `snapshot`, or Unavailable if it may exist behind read errors.
    absl::AnyInvocable<void(absl::StatusOr<Snapshot>)> on_done;
  };

  ReplicaReconstructor(ReplicaSet& replicas, storage::ExtentStore& extent_store);

  void ReconstructSnapshot(Request request);

 private:
  struct Attempt {
    Request request;  // `survivors` lists those that are still to be downloaded.
    MonotonicTime retry_deadline;
    std::vector<Snapshot> snapshots;
    std::shared_ptr<std::atomic<bool>> has_read_error;  // In the last merge, on `request.snapshot`.
    bool may_lack_blocks = false;  // A survivor's download had to accept read errors.
  };

  // The steps of the first of `attempts_`, in order.
  void DownloadNextSurvivor();
  void OnDownloaded(bool may_retry, const absl::StatusOr<DownloadedCopy>& copy);
  void MergeSnapshots();
  void OnMerged(absl::StatusOr<Snapshot> snapshot);
  void FinishAttempt(absl::StatusOr<Snapshot> snapshot);

  ReplicaSet& replicas_;
  HostEnvironment& environment_;
  storage::ExtentStore& extent_store_;
  DownloadBudget download_budget_;
  std::deque<Attempt> attempts_;
};

}  // namespace nyala::replication
