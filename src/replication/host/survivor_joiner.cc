#include "replication/host/survivor_joiner.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "replication/quarantine.h"
#include "replication/transport/peer_transport.h"
#include "runtime/scheduler.h"

namespace nyala::replication {
namespace {

// Whether `request.snapshot` has applied all entries of `other`. An earlier forced recovery may
// have left some out.
bool IsPrefix(const proto::Checkpoint& other, const SurvivorJoiner::Request& request) {
  const proto::Checkpoint& local = request.record;
  return other.index() <= local.index() && local.index() - other.index() < kRecoveryGap / 2 &&
         (other.index_term() == local.index_term() || other.index() <= request.commit_index);
}

struct ReadErrorState {
  const Clock& clock;
  std::shared_ptr<const ExtentRangeMap> damaged_ranges;  // Of the local replica. May be null.
  bool has_other_error = false;
};

// Records the read errors that may be transient, since a join gives DataLoss for read errors and
// checksum mismatches alike. A join reads on one thread.
class MonitoredExtent final : public storage::Extent {
 public:
  MonitoredExtent(storage::ExtentRef extent, std::shared_ptr<ReadErrorState> errors)
      : extent_(std::move(extent)), errors_(std::move(errors)) {}

  const storage::ExtentLocation& location() const override { return extent_->location(); }

  absl::Status Read(uint64_t offset, std::span<char> target, CacheMode mode) const override {
    // Only one read of a join may exhaust its retries.
    absl::Status status = ReadDamagedExtent(
        *extent_, offset, target, mode, errors_->damaged_ranges.get(), errors_->clock,
        errors_->has_other_error ? Duration::zero() : kBlockRetryTimeout);
    if (absl::IsDataLoss(status)) errors_->has_other_error = true;
    return status;
  }

 private:
  const storage::ExtentRef extent_;
  const std::shared_ptr<ReadErrorState> errors_;
};

struct RetainedCopy {
  std::string directory;
  std::string manifest;
  std::string extent_path;
};

// Blocks.
absl::Status StoreCopy(FileSystem& file_system, const RetainedCopy& copy) {
  NYALA_RETURN_IF_ERROR(file_system.CreateDirectories(copy.directory));
  NYALA_ASSIGN_OR_RETURN(const auto file,
                         file_system.OpenFile(copy.directory + "/manifest", OpenMode::kCreateNew));
  const std::string_view pieces[] = {copy.manifest};
  NYALA_RETURN_IF_ERROR(file->Write(0, pieces));
  NYALA_RETURN_IF_ERROR(file->Sync());
  NYALA_RETURN_IF_ERROR(file_system.Rename(copy.extent_path, copy.directory + "/extents"));
  return file_system.SyncDirectory(copy.directory);
}

}  // namespace

SurvivorJoiner::SurvivorJoiner(ReplicaSet& replicas, storage::ExtentStore& extent_store)
    : replicas_(replicas),
      environment_(replicas.dependencies().environment),
      extent_store_(extent_store),
      download_budget_{ByteRateLimiter(environment_.options.copy_bytes_per_second)} {}

void SurvivorJoiner::JoinSurvivors(Request request, Callback on_done) {
  const auto running = std::ranges::find_if(joins_, [&](const Join& join) {
    return join.request.record.tablet_id() == request.record.tablet_id() &&
           join.request.record.index() == request.record.index();
  });
  if (running != joins_.end()) return running->callbacks.push_back(std::move(on_done));
  joins_.emplace_back().request = std::move(request);
  joins_.back().callbacks.push_back(std::move(on_done));
  if (joins_.size() == 1) DownloadNextSurvivor();
}

void SurvivorJoiner::DownloadNextSurvivor() {
  Join& join = joins_.front();
  if (join.copies.size() == join.request.survivors.size()) return JoinSnapshots();
  const proto::ServerAddress& survivor = join.request.survivors[join.copies.size()];
  replicas_.dependencies().transport.SetAddressIfUnknown(survivor);
  proto::BeginCopyRequest request;
  proto::BeginCopyRequest::Tablet& tablet = *request.add_tablets();
  tablet.set_tablet_id(join.request.record.tablet_id());
  tablet.set_is_for_join(true);
  const auto on_done = [self = shared_from_this(), &join,
                        &survivor](absl::StatusOr<DownloadedCopy> copy) {
    if (absl::IsResourceExhausted(copy.status())) {
      return self->FinishJoin(absl::UnavailableError(absl::StrFormat(
          "%s lacks the disk space to copy another survivor: %s; free space on that server, and "
          "repeat the command",
          self->environment_.options.advertised_address, copy.status().message())));
    }
    if (!copy.ok() || copy->checkpoints.size() != 1) {
      return self->FinishJoin(absl::UnavailableError(absl::StrFormat(
          "cannot copy the survivor on %s: %s; remove the cause and repeat the command. "
          "Otherwise %s, which can discard the rows that only it has",
          survivor.address(), copy.ok() ? "it refuses" : copy.status().message(),
          FormatQuarantineAdvice("that server"))));
    }
    join.copies.push_back(*std::move(copy));
    self->DownloadNextSurvivor();
  };
  DownloadCopy(replicas_.dependencies(), extent_store_, download_budget_,
               ServerId(survivor.server_id()), request, {},
               {[](const auto& /*tablet_ids*/) {}, [](TabletId, uint32_t) {}, on_done});
}

void SurvivorJoiner::JoinSnapshots() {
  const Join& join = joins_.front();
  HostedReplica* replica = replicas_.FindReplica(TabletId(join.request.record.tablet_id()));
  if (replica == nullptr) return FinishJoin(absl::AbortedError("the replica was deleted"));
  std::vector<Snapshot> snapshots = {join.request.snapshot};
  for (const DownloadedCopy& copy : join.copies) {
    const auto& [record, extents] = copy.checkpoints[0];
    if (IsPrefix(record, join.request)) snapshots.push_back({record.state(), extents});
  }
  const auto errors = std::make_shared<ReadErrorState>(
      ReadErrorState{environment_.runtime.clock, replica->GetDamagedRanges()});
  for (Snapshot& snapshot : snapshots) {
    for (storage::ExtentRef& extent : snapshot.extents) {
      extent = std::make_shared<MonitoredExtent>(extent, errors);
    }
  }
  const auto on_done = [self = shared_from_this(), tablet_id = replica->GetTabletId(),
                        errors](absl::StatusOr<Snapshot> joined) {
    if (!absl::IsDataLoss(joined.status())) {
      return self->FinishJoin(std::move(joined), /*is_joined=*/true);
    }
    HostedReplica* local = self->replicas_.FindReplica(tablet_id);
    if (local != nullptr && errors->has_other_error) {
      local->RecordReadError();
      return self->FinishJoin(absl::UnavailableError(absl::StrFormat(
          "the join had a read error that may be transient; repeat the command. If this lasts for "
          "minutes, %s, which can discard the rows that only it has",
          FormatQuarantineAdvice("that survivor"))));
    }
    if (!self->joins_.front().request.has_intact_survivor) {
      return self->RetainCopies(joined.status());
    }
    // A damaged group would delete the intact replica.
    self->FinishJoin(absl::FailedPreconditionError(absl::StrFormat(
        "its most recent replica, on %s, is corrupt; %s, which can discard the writes that only "
        "it has. The older replicas cannot repair it: %s",
        self->environment_.options.advertised_address, FormatQuarantineAdvice("that server"),
        joined.status().message())));
  };
  ComputeOnWorker(environment_.runtime.scheduler, SchedulingGroup::kRepair,
                  replica->GetStateMachine().PrepareJoin(snapshots), on_done);
}

void SurvivorJoiner::RetainCopies(const absl::Status& cause) {
  const Runtime& runtime = environment_.runtime;
  std::vector<RetainedCopy> retained_copies;
  for (const DownloadedCopy& copy : joins_.front().copies) {
    const auto& [record, extents] = copy.checkpoints[0];
    if (extents.empty()) continue;
    proto::BeginCopyResponse manifest;
    *manifest.add_checkpoints() = record;
    for (const CommonStateRef& state : copy.common_states) manifest.add_common_states(state->bytes);
    // A download puts all of its extents, and no others, into one file.
    retained_copies.push_back(
        {absl::StrFormat("%s/damaged-replica-%d-%016x", environment_.options.data_directory,
                         record.tablet_id(), runtime.random.GenerateUint64()),
         manifest.SerializeAsString(), extent_store_.GetFilePath(*extents[0])});
    runtime.logger.LogError(
        "Cannot join the survivors of tablet %d: %s. Keeping a copy of one in %s",
        record.tablet_id(), cause.message(), retained_copies.back().directory);
  }
  ComputeOnWorker(
      runtime.scheduler, SchedulingGroup::kRepair,
      [&file_system = runtime.file_system, copies = std::move(retained_copies)]() -> absl::Status {
        for (const RetainedCopy& copy : copies) NYALA_RETURN_IF_ERROR(StoreCopy(file_system, copy));
        return absl::OkStatus();
      },
      [self = shared_from_this()](const absl::Status& status) {
        if (!status.ok()) return self->FinishJoin(status);
        self->FinishJoin(self->joins_.front().request.snapshot);
      });
}

void SurvivorJoiner::FinishJoin(absl::StatusOr<Snapshot> snapshot, bool is_joined) {
  Join& join = joins_.front();
  const absl::Status status =
      snapshot.ok() ? join.request.found_group(*std::move(snapshot)) : snapshot.status();
  for (Callback& on_done : join.callbacks) {
    on_done(status.ok() ? absl::StatusOr<bool>(is_joined) : status);
  }
  joins_.pop_front();
  if (!joins_.empty()) DownloadNextSurvivor();
}

}  // namespace nyala::replication
