// Rebuilds tablets that have lost their majority for good. See RecoverReplicasRequest.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "replication/recovery/quarantine_store.h"
#include "replication/recovery/recovery_preparer.h"
#include "replication/recovery/replica_reconstructor.h"
#include "replication/replicas/replica_set.h"

namespace nyala::replication {

class TabletRebuilder {
 public:
  TabletRebuilder(ReplicaSet& replicas, QuarantineStore& quarantine, ReplicaRetainer& retainer,
                  storage::ExtentStore& extent_store);

  // Serves RecoverReplicas.
  void Start();

 private:
  using TabletResult = proto::RecoverReplicasResponse::TabletResult;

  struct Call {
    rpc::ServerCallPtr server_call;
    std::shared_ptr<const void> admission;
    proto::RecoverReplicasRequest request;
    proto::RecoverReplicasResponse response;
    size_t pending_step_count = 1;
    EntryPoolMap pools;  // From the damaged logs of all reachable members.
  };
  using CallRef = std::shared_ptr<Call>;

  // From the forced commit until the new group exists. A repeated call gets the same result.
  struct Rebuild {
    TabletResult result;
    LogIndex commit_index = 0;  // From before the forced commit.
    LogIndex last_index = 0;
    std::vector<CallRef> calls;
  };

  // The steps of a call, in order.
  void HandleRequest(proto::RecoverReplicasRequest request, rpc::ServerCallPtr server_call);
  void RecoverTablets(const CallRef& call, const absl::Status& fetch_status);
  void AddImportedReplicas(const CallRef& call, const std::vector<TabletId>& tablet_ids,
                           absl::StatusOr<ImportedDirectory> imported);
  void FinishStep(const CallRef& call);

  // The steps of a rebuild, in order.
  void ForceCommit(const CallRef& call, HostedReplica& replica);
  void ReconstructSnapshot(TabletId tablet_id, const StoredCheckpoint* checkpoint);
  absl::Status BootstrapGroup(TabletId tablet_id, Timestamp timestamp, Snapshot snapshot);
  void FinishRebuild(TabletId tablet_id, const absl::Status& status);

  ReplicaSet& replicas_;
  HostEnvironment& environment_;
  QuarantineStore& quarantine_;
  RecoveryPreparer preparer_;
  ReplicaReconstructor reconstructor_;
  std::map<TabletId, Rebuild> rebuilds_;
  // Read errors have defeated their joins after every call had timed out. The next one is told.
  std::set<TabletId> unreported_read_error_ids_;
};

// See RecoveryService::BootstrapGroup().
absl::Status BootstrapGroupFromState(ReplicaSet& replicas, const proto::QuarantinedReplica& origin,
                                     std::string state);

}  // namespace nyala::replication
