// Fetches the checkpoints of several tablets from one source into new extent files.
#pragma once

#include <cstdint>
#include <vector>

#include "absl/status/statusor.h"
#include "proto/replica_storage.pb.h"
#include "replication/copy/copy_assembler.h"
#include "replication/copy/copy_workers.h"
#include "replication/replicas/replica_dependencies.h"
#include "runtime/byte_rate_limiter.h"

namespace nyala::replication {

struct InterruptedDownload {
  ExtentsByTablet extents;  // A later download may list them as held.
  MonotonicTime start_time;
  MonotonicTime last_chunk_time;
};

struct DownloadCallbacks {
  // The source has left these tablets out of the copy, because it is large enough without them.
  absl::AnyInvocable<void(const std::vector<TabletId>&)> on_postponed;
  // A chunk has arrived of a copy in which this tablet alone exceeds `max_bytes_per_copy`.
  absl::AnyInvocable<void(TabletId, uint32_t byte_count)> on_large_tablet_progress;
  // The copy has only this tablet, and would not fit even without the other downloads. `copy_bytes`
  // includes the held extents. `on_done` follows.
  absl::AnyInvocable<void(TabletId, uint64_t copy_bytes)> on_oversized;
  // The transfer has failed with a resumable error. `on_done` follows.
  absl::AnyInvocable<void(InterruptedDownload)> on_interrupted;
  // Gets Aborted if the source has no free slot, and ResourceExhausted if the copy does not fit.
  absl::AnyInvocable<void(absl::StatusOr<DownloadedCopy>)> on_done;
};

// What the downloads of one server share.
struct DownloadBudget {
  explicit DownloadBudget(const HostEnvironment& environment)
      : rate_limiter(environment.options.copy_bytes_per_second), workers(environment.runtime) {}

  ByteRateLimiter rate_limiter;
  CopyWorkers workers;
  uint64_t unwritten_bytes = 0;  // The disk space that the running downloads still need.
};

// False if the same source would fail again, or if the extents would take scarce disk space.
bool IsResumable(const absl::Status& status);

void DownloadCopy(const ReplicaDependencies& dependencies, storage::ExtentStore& extent_store,
                  DownloadBudget& budget, ServerId source_id,
                  const proto::BeginCopyRequest& request, HeldExtents held_extents,
                  DownloadCallbacks callbacks);

}  // namespace nyala::replication
