// Copies the other damaged survivors of a forced recovery, before the masters delete them.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "replication/copy/copy_download.h"
#include "replication/replicas/replica_set.h"

namespace nyala::replication {

// Their rows replace the damaged ones of the local replica. If they lack some, their files are kept
// in `damaged-replica-*` directories instead. One tablet is joined at a time.
class SurvivorJoiner : public std::enable_shared_from_this<SurvivorJoiner> {
 public:
  // Gets whether the founded group is intact.
  using Callback = absl::AnyInvocable<void(const absl::StatusOr<bool>&)>;

  struct Request {
    proto::Checkpoint record;  // Of `snapshot`.
    Snapshot snapshot;
    LogIndex commit_index = 0;  // From before the forced commit.
    std::vector<proto::ServerAddress> survivors;
    bool has_intact_survivor = false;  // A join that lacks rows then fails.
    // Called with the joined snapshot, or with `snapshot` once the survivors' files are durable.
    absl::AnyInvocable<absl::Status(Snapshot)> found_group;
  };

  SurvivorJoiner(ReplicaSet& replicas, storage::ExtentStore& extent_store);

  // A repeated request gets the result of the one that is still in progress.
  void JoinSurvivors(Request request, Callback on_done);

 private:
  struct Join {
    Request request;
    std::vector<Callback> callbacks;
    std::vector<DownloadedCopy> copies;  // Of the first survivors, with one checkpoint each.
  };

  // The steps of the first of `joins_`, in order.
  void DownloadNextSurvivor();
  void JoinSnapshots();
  void RetainCopies(const absl::Status& cause);
  void FinishJoin(absl::StatusOr<Snapshot> snapshot, bool is_joined = false);

  ReplicaSet& replicas_;
  HostEnvironment& environment_;
  storage::ExtentStore& extent_store_;
  DownloadBudget download_budget_;
  std::deque<Join> joins_;
};

}  // namespace nyala::replication
