// The part of a Host that quarantines data and serves forced recoveries; see docs/recovery.md.
#pragma once

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "replication/quarantine.h"
#include "replication/state_machine.h"

namespace nyala::replication {

// Used on the loop only.
class RecoveryService {
 public:
  virtual ~RecoveryService() = default;

  virtual Quarantine& GetQuarantine() = 0;
  bool HasQuarantinedData() { return !GetQuarantine().GetDirectories().empty(); }

  // Both describe a current replica, which must exist, with its entries that may never commit.
  virtual proto::QuarantinedReplica SummarizeReplica(TabletId tablet_id) const = 0;
  virtual absl::StatusOr<std::vector<CommittedCommand>> ListUnappliedCommands(
      TabletId tablet_id) const = 0;

  // Creates a group that supersedes that of `origin`, with this server as its only member, from a
  // snapshot without extents. Requires that the tablet has no replica here.
  virtual absl::Status BootstrapGroup(const proto::QuarantinedReplica& origin,
                                      std::string state) = 0;

  // Quarantines all of the server's data, and restarts the process as a new server.
  virtual void RejoinAsNewServer(const std::string& reason) = 0;

  // Every tablet has had a leader and all of its replicas for a repair delay.
  virtual void OnClusterHealthy() {}
};

}  // namespace nyala::replication
