// Reads the replicas of a log that may be damaged, and finds out which of them have lost records.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "replication/log/entry_pool.h"
#include "replication/log/log_replay.h"
#include "runtime/file_system.h"
#include "wal/damaged_log.h"

namespace nyala::replication {

enum class SalvageMode : uint8_t {
  // Each replica is a prefix of its synced log, so that it may rejoin its group.
  kProvenEntries,
  // For a forced recovery: also unsynced entries, and the pools.
  kAllEntries,
};

struct SalvagedLog {
  // Each replica has a checkpoint, and the entries up to the first one that is lost.
  LogReplay replay;
  EntryPoolMap pools;  // The other intact entries.
  wal::SalvageResult files;
  std::vector<std::string> server_records;  // Without the summaries.
  // A summary follows all gaps. So the server's state is complete, and so is every replica that its
  // `damaged_replicas` does not list.
  bool is_damage_known = false;
};

using CheckpointPredicate = std::function<bool(const proto::Checkpoint&)>;

// If `has_missing_extent` holds for a checkpoint before a gap, the gap may have a later one, which
// has released that extent. The replica then counts as damaged, and while a block is unreadable its
// checkpoint counts as lost. Blocks.
absl::StatusOr<SalvagedLog> SalvageReplicas(
    FileSystem& file_system, const std::string& log_directory, SalvageMode mode,
    const CheckpointPredicate& has_missing_extent = nullptr);

}  // namespace nyala::replication
