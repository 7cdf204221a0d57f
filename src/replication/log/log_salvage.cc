#include "replication/log/log_salvage.h"

#include <map>

#include "base/check.h"
#include "replication/log/log_record.h"
#include "wal/damaged_log.h"

namespace nyala::replication {
namespace {

bool IsComplete(const RecoveredReplica& replica) {
  return replica.checkpoint &&
         (replica.entries.empty() || replica.first_index == replica.checkpoint->index() + 1);
}

}  // namespace

absl::StatusOr<LogReplay> SalvageReplicas(FileSystem& file_system,
                                          const std::string& log_directory) {
  LogReplay replay;
  // The replay forgets the entries before a gap, since a later checkpoint normally covers them.
  std::map<TabletId, RecoveredReplica> replicas_before_gap;
  const auto add_record = [&](wal::RecordLocation location, std::string_view record) {
    if (ByteReader reader(record); reader.ReadFixed<RecordType>() == RecordType::kEntry) {
      const EntryRecord entry = EntryRecord::Decode(reader);
      const RecoveredReplica& replica = replay.replicas()[entry.tablet_id];
      if (IsComplete(replica) &&
          entry.index > replica.checkpoint->index() + replica.entries.size() + 1) {
        replicas_before_gap[entry.tablet_id] = replica;
      }
    }
    return replay.AddRecord(location, record);
  };
  NYALA_RETURN_IF_ERROR(wal::SalvageLog(file_system, log_directory, add_record));
  std::erase_if(replay.replicas(), [](const auto& entry) { return !IsComplete(entry.second); });
  replay.replicas().merge(replicas_before_gap);
  std::erase_if(replay.replicas(), [&](const auto& entry) {
    const uint64_t state_id = entry.second.checkpoint->common_state_id();
    return state_id != 0 && !replay.server().common_states.contains(state_id);
  });
  return replay;
}

}  // namespace nyala::replication
