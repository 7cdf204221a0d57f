// Fetches the checkpoints of several tablets from one source into one new extent file.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "proto/replica_storage.pb.h"
#include "replication/copy/byte_rate_limiter.h"
#include "replication/replicas/checkpointer.h"
#include "replication/replicas/replica_dependencies.h"

namespace nyala::replication {

struct DownloadedCopy {
  std::vector<StoredCheckpoint> checkpoints;  // Verified, with durable local extents.
  std::vector<TabletId> postponed_tablet_ids;
  std::string shared_state;
  std::vector<CommonStateRef> common_states;
};

// The local extents that a copy need not transfer, by tablet ID and checksum.
using HeldExtents = std::map<std::pair<uint64_t, uint64_t>, storage::ExtentRef>;

using DownloadCallback = absl::AnyInvocable<void(absl::StatusOr<DownloadedCopy>)>;

// `on_done` gets Aborted if the source has no free slot.
void DownloadCopy(const ReplicaDependencies& dependencies, storage::ExtentStore& extent_store,
                  ByteRateLimiter& rate_limiter, ServerId source_id,
                  const proto::BeginCopyRequest& request, HeldExtents held_extents,
                  DownloadCallback on_done);

}  // namespace nyala::replication
