// Fetches the checkpoints of several tablets from one source into one new extent file.
#pragma once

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

using DownloadCallback = absl::AnyInvocable<void(absl::StatusOr<DownloadedCopy>)>;

// `on_done` gets Aborted if the source has no free slot.
void DownloadCopy(const ReplicaDependencies& dependencies, storage::ExtentStore& extent_store,
                  ByteRateLimiter& rate_limiter, ServerId source_id,
                  const proto::BeginCopyRequest& request, DownloadCallback on_done);

}  // namespace nyala::replication
