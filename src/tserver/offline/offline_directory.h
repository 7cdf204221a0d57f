// Reads the replicas of a directory that no server is using. Changes no file.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/ids.h"
#include "replication/log/log_salvage.h"
#include "replication/state_machine.h"
#include "runtime/file_system.h"

namespace nyala::tserver {

// Describes the entries that continue a replica's checkpoint without a gap.
struct OfflineLogEnd {
  replication::EntryId last_entry_id;
  Timestamp last_timestamp = 0;
  // Of the commands at the end whose commit this log has not recorded.
  uint64_t unconfirmed_command_count = 0;
  // The replica is known to have had this many later entries. They are damaged, or follow a gap.
  uint64_t missing_entry_count = 0;
  bool is_end_known = true;  // Otherwise even more entries may be missing.
};

struct OfflineReplica {
  replication::Snapshot snapshot;
  std::vector<replication::CommittedCommand> commands;  // From `snapshot` to `log_end`.
  // The intact ones after `log_end`, by index. A lost record may have replaced them.
  std::vector<replication::CommittedCommand> commands_after_gap;
  OfflineLogEnd log_end;
  size_t voter_count = 0;  // In its last configuration.
};

// All methods block. The file system must outlive this object and the replicas that it returns.
class OfflineDirectory {
 public:
  // Whether `path` has a log, like `current` and the quarantined and retained directories, or is a
  // `damaged-replica-` directory of release 0.4.0.
  static bool MayHaveReplicas(FileSystem& file_system, const std::string& path);

  // Reads all intact log records into memory. Refuses a master's directory.
  static absl::StatusOr<OfflineDirectory> Open(FileSystem& file_system, const std::string& path);

  ClusterId GetClusterId();  // 0 if unknown.

  // Includes the tablets whose checkpoints are lost.
  std::set<TabletId> ListTabletIds();

  // Whether damage may have removed every record of a further tablet.
  bool MayLackTablets() const { return !log_.is_damage_known || MayLackLogEnd(); }

  // Gives NotFound for an unknown tablet, and DataLoss if its checkpoint is lost.
  absl::StatusOr<OfflineReplica> ReadReplica(TabletId tablet_id);

 private:
  OfflineDirectory(FileSystem& file_system, std::string path);

  bool MayLackLogEnd() const {
    return log_.files.is_end_unreadable || log_.files.is_end_unconfirmed;
  }
  absl::Status ReadManifest(File& file);
  replication::Snapshot MakeSnapshot(const proto::Checkpoint& checkpoint);
  OfflineLogEnd DescribeLogEnd(TabletId tablet_id);

  FileSystem& file_system_;
  std::string path_;
  replication::SalvagedLog log_;
  bool has_manifest_ = false;  // `extents` is then a file that concatenates them.
};

}  // namespace nyala::tserver
