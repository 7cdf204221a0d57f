// The data of a server's former identities. A server whose log is damaged, or whose disk is rolled
// back, may have forgotten votes and acknowledgements, so its replicas never vote again. They may
// still hold the last copy of a write. See docs/recovery.md.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"
#include "proto/quarantine.pb.h"
#include "replication/state_machine.h"

namespace nyala::replication {

// A forced recovery starts its group this far ahead in index and term, so that it supersedes
// whatever the lost members did, in the catalog and in clients' caches.
inline constexpr uint64_t kRecoveryGap = uint64_t{1} << 32;

// Whether a forced recovery lies between two indexes, or two terms, of one tablet.
inline bool HasRecoveryGap(uint64_t earlier, uint64_t later) {
  return later >= earlier + kRecoveryGap / 2;
}

// Raft's order of logs, for any two messages with `last_term` and `last_index`.
bool IsMoreRecent(const auto& left, const auto& right) {
  return std::pair(left.last_term(), left.last_index()) >
         std::pair(right.last_term(), right.last_index());
}

// A replica without extents.
struct ReplicaContents {
  std::string state;
  std::vector<CommittedCommand> commands;  // After `state`. Some may never have been committed.
};

// Used on the loop only.
class Quarantine {
 public:
  virtual ~Quarantine() = default;

  // Their logs are read in the background. Until IsLoaded(), they have only their names.
  virtual const std::vector<proto::QuarantinedDirectory>& GetDirectories() const = 0;
  virtual bool IsLoaded() const = 0;

  virtual void ReadReplica(const std::string& directory_name, TabletId tablet_id,
                           absl::AnyInvocable<void(absl::StatusOr<ReplicaContents>)> on_done) = 0;

  // Likewise for all of its replicas. `keeps_command` runs on a worker.
  virtual void ReadReplicas(
      const std::string& directory_name, bool (*keeps_command)(const CommittedCommand&),
      absl::AnyInvocable<void(absl::StatusOr<std::map<TabletId, ReplicaContents>>)> on_done) = 0;

  // Requires proof that every replica in the directory is superseded.
  virtual void RemoveDirectory(const std::string& directory_name) = 0;
};

}  // namespace nyala::replication
