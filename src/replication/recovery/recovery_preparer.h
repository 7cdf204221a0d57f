// Prepares a server's replicas for the masters' choice of a survivor.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "proto/replication.pb.h"
#include "replication/recovery/replica_retainer.h"
#include "replication/replicas/replica_set.h"
#include "rpc/rpc_server.h"

namespace nyala::replication {

// The masters prefer an intact replica to an equally recent corrupt one, so the extents are
// verified first. They may choose another survivor only after no request to the previous one can
// take effect, since two survivors must never both bootstrap a group.
class RecoveryPreparer {
 public:
  RecoveryPreparer(ReplicaSet& replicas, ReplicaRetainer& retainer)
      : replicas_(replicas), retainer_(retainer) {}

  // Revokes the requests with a lower `catalog_index`. Fails if this one is revoked. A recovery
  // counts as running while the result exists.
  absl::StatusOr<std::shared_ptr<const void>> AdmitRequest(
      const proto::RecoverReplicasRequest& request);

  // Answers an admitted request without tablets or lost servers. A verification outlasts the call.
  void PrepareReplicas(const proto::RecoverReplicasRequest& request, rpc::ServerCallPtr call);

 private:
  // With the term of the replica's last entry, so that a result covers only one outage.
  using VerificationKey = std::pair<TabletId, Term>;

  void VerifyReplica(HostedReplica& replica, VerificationKey key);
  void RespondAfterVerification(std::vector<VerificationKey> keys, MonotonicTime deadline,
                                rpc::ServerCallPtr call);
  HostEnvironment& environment() const { return replicas_.dependencies().environment; }

  ReplicaSet& replicas_;
  ReplicaRetainer& retainer_;
  LogIndex min_catalog_index_ = 0;
  Timestamp master_epoch_ = 0;  // Of that index. A recovered catalog may have lower indexes.
  std::weak_ptr<const void> running_recoveries_;
  // The end of each verification, or nullopt while it runs.
  std::map<VerificationKey, std::optional<MonotonicTime>> verification_times_;
};

}  // namespace nyala::replication
