// Serves copies of local replicas: pins their checkpoints, and streams their extents.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "proto/replica_storage.pb.h"
#include "replication/copy/copy_workers.h"
#include "replication/replicas/checkpointer.h"
#include "replication/replicas/replica_set.h"
#include "runtime/byte_rate_limiter.h"

namespace nyala::replication {

struct CopiedExtent {
  storage::ExtentRef extent;
  TabletId tablet_id;
};

class CopySource {
 public:
  explicit CopySource(ReplicaSet& replicas);

 private:
  struct Copy {
    explicit Copy(Executor& executor) : expiry_timer(executor) {}

    rpc::ServerCallPtr begin_call;
    proto::BeginCopyResponse response;
    size_t awaited_checkpoint_count = 0;
    bool may_stream_states = false;
    uint64_t inline_state_bytes = 0;
    std::set<std::pair<uint64_t, uint64_t>> held_extents;  // The tablet ID and the checksum.
    std::vector<CopiedExtent> extents;                     // The stream.
    std::set<TabletId> zero_filled_tablet_ids;
    Timer expiry_timer;
  };

  void BeginCopy(const proto::BeginCopyRequest& request, rpc::ServerCallPtr call);
  void OnCheckpoint(uint64_t copy_id, const StoredCheckpoint* checkpoint);
  void StreamStateIfLarge(Copy& copy, proto::Checkpoint& record) const;
  void RespondToBegin(Copy& copy);
  void FetchCopy(const proto::FetchCopyRequest& request, rpc::ServerCallPtr call);
  void ReportReadError(TabletId tablet_id, const absl::Status& cause);
  void EndCopy(const proto::EndCopyRequest& request, rpc::ServerCallPtr call);
  void ExtendExpiry(uint64_t copy_id, MonotonicTime active_until);

  HostEnvironment& environment_;
  ServerState& server_state_;
  const Liveness& liveness_;
  ReplicaSet& replicas_;
  ByteRateLimiter rate_limiter_;
  CopyWorkers workers_{environment_.runtime};
  std::map<uint64_t, Copy> copies_;
};

}  // namespace nyala::replication
