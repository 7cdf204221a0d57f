#include "replication/recovery/replica_reconstructor.h"

#include <functional>
#include <utility>

#include "replication/quarantine.h"
#include "replication/transport/peer_transport.h"
#include "runtime/read_retry.h"
#include "runtime/scheduler.h"
#include "storage/zero_filling_extent.h"

namespace nyala::replication {
namespace {

constexpr Duration kRetryDelay = 1s;

// Whether `request.snapshot` has applied all entries of `other`. An earlier forced recovery may
// have left some out.
bool IsPrefix(const proto::Checkpoint& other, const ReplicaReconstructor::Request& request) {
  const proto::Checkpoint& local = request.record;
  return other.index() <= local.index() && !HasRecoveryGap(other.index(), local.index()) &&
         (other.index_term() == local.index_term() || other.index() <= request.commit_index);
}

}  // namespace

ReplicaReconstructor::ReplicaReconstructor(ReplicaSet& replicas, storage::ExtentStore& extent_store)
    : replicas_(replicas),
      environment_(replicas.dependencies().environment),
      extent_store_(extent_store),
      download_budget_(environment_) {}

void ReplicaReconstructor::ReconstructSnapshot(Request request) {
  std::vector<Snapshot> snapshots = {request.snapshot};
  attempts_.push_back(
      {std::move(request), environment_.GetTime() + kReadErrorTimeout, std::move(snapshots)});
  if (attempts_.size() == 1) DownloadNextSurvivor();
}

void ReplicaReconstructor::DownloadNextSurvivor() {
  const Attempt& attempt = attempts_.front();
  if (attempt.request.survivors.empty()) return MergeSnapshots();
  const proto::ServerAddress& survivor = attempt.request.survivors.back();
  replicas_.dependencies().transport.SetAddressIfUnknown(survivor);
  const bool may_retry = environment_.GetTime() < attempt.retry_deadline;
  proto::BeginCopyRequest request;
  proto::BeginCopyRequest::Tablet& tablet = *request.add_tablets();
  tablet.set_tablet_id(attempt.request.record.tablet_id());
  tablet.set_is_for_join(true);
  tablet.set_fails_on_read_error(may_retry);
  DownloadCopy(
      replicas_.dependencies(), extent_store_, download_budget_, ServerId(survivor.server_id()),
      request, {},
      {[](const auto& /*tablet_ids*/) {}, [](TabletId, uint32_t) {},
       [](TabletId /*tablet_id*/, uint64_t /*copy_bytes*/) {}, [](const auto& /*download*/) {},
       std::bind_front(&ReplicaReconstructor::OnDownloaded, this, may_retry)});
}

void ReplicaReconstructor::OnDownloaded(bool may_retry,
                                        const absl::StatusOr<DownloadedCopy>& copy) {
  // Aborted means that the source's copy slots are in use.
  if (absl::IsAborted(copy.status()) || (!copy.ok() && may_retry)) {
    environment_.runtime.executor.ScheduleTimer(environment_.GetTime() + kRetryDelay,
                                                [this] { DownloadNextSurvivor(); });
    return;
  }
  Attempt& attempt = attempts_.front();
  attempt.may_lack_blocks |= !may_retry;
  if (!copy.ok()) {
    environment_.runtime.logger.LogWarning(
        "Cannot copy tablet %d from the survivor %s: %s", attempt.request.record.tablet_id(),
        attempt.request.survivors.back().address(), copy.status().ToString());
  } else {
    for (const auto& [record, extents] : copy->checkpoints) {
      if (IsPrefix(record, attempt.request)) attempt.snapshots.push_back({record.state(), extents});
    }
  }
  attempt.request.survivors.pop_back();
  DownloadNextSurvivor();
}

void ReplicaReconstructor::MergeSnapshots() {
  Attempt& attempt = attempts_.front();
  HostedReplica* replica = replicas_.FindReplica(TabletId(attempt.request.record.tablet_id()));
  if (replica == nullptr) return FinishAttempt(absl::AbortedError("the replica was deleted"));
  attempt.has_read_error = std::make_shared<std::atomic<bool>>(false);
  attempt.snapshots.front().extents = attempt.request.snapshot.extents;
  for (storage::ExtentRef& extent : attempt.snapshots.front().extents) {
    extent =
        storage::MakeZeroFillingExtent(extent, environment_.runtime.clock, attempt.has_read_error);
  }
  ComputeOnWorker(environment_.runtime.scheduler, SchedulingGroup::kRepair,
                  replica->GetStateMachine().PrepareReconstruction(attempt.snapshots),
                  std::bind_front(&ReplicaReconstructor::OnMerged, this));
}

void ReplicaReconstructor::OnMerged(absl::StatusOr<Snapshot> snapshot) {
  const Attempt& attempt = attempts_.front();
  if (snapshot.ok() || (!*attempt.has_read_error && !attempt.may_lack_blocks)) {
    return FinishAttempt(std::move(snapshot));
  }
  if (environment_.GetTime() >= attempt.retry_deadline) {
    return FinishAttempt(absl::UnavailableError(snapshot.status().message()));
  }
  environment_.runtime.executor.ScheduleTimer(environment_.GetTime() + kRetryDelay,
                                              [this] { MergeSnapshots(); });
}

void ReplicaReconstructor::FinishAttempt(absl::StatusOr<Snapshot> snapshot) {
  attempts_.front().request.on_done(std::move(snapshot));
  attempts_.pop_front();
  if (!attempts_.empty()) DownloadNextSurvivor();
}

}  // namespace nyala::replication
