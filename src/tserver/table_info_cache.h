// The descriptions of recently altered tables, for clients whose schema a tablet has refused while
// no master answers. See journal/bugs/idle-client-fails-in-master-outage.md.
#pragma once

#include <cstdint>
#include <list>
#include <optional>
#include <string>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "absl/status/status.h"
#include "base/callback_guard.h"
#include "base/units.h"
#include "proto/master.pb.h"
#include "runtime/executor.h"
#include "runtime/runtime.h"
#include "tserver/state_file.h"
#include "tserver/tablet_directory.h"

namespace nyala::tserver {

// Keeps the latest version of each table. Above its size limit it omits the schemas, which the
// tablets have too, and only then forgets tables. Both begin with the least recently altered one.
// It always omits a schema with a default value, which must not outlast a purge of its column.
// A file keeps the cache across restarts. It may be outdated or lost, which costs only
// availability: a tablet accepts a description only if it has the same schema version.
class TableInfoCache {
 public:
  // Reads the file in `directory`, which blocks. Forgets the tables that have no tablet in
  // `tablets`.
  TableInfoCache(const Runtime& runtime, std::string directory, const TabletDirectory& tablets);

  // Ignores malformed bytes, and a version that is older than the cached one.
  void AddTable(const std::string& encoded_info);

  // Unset if the table is not cached, or no tablet has its omitted schema.
  std::optional<proto::TableInfo> FindTable(uint64_t table_id) const;

 private:
  static constexpr uint64_t kMaxBytes = 16 * kMiB;

  bool InsertTable(std::string_view encoded_info);  // Returns whether the cache has changed.
  void EnforceSizeLimit();
  void RemoveTable(uint64_t table_id);
  void ScheduleCleanup();
  absl::Status ReadFile();
  void StartFileWrite();

  const Runtime runtime_;
  const StateFile file_;
  const TabletDirectory& tablets_;
  std::list<proto::TableInfo> tables_;  // Oldest first.
  absl::flat_hash_map<uint64_t, std::list<proto::TableInfo>::iterator> tables_by_id_;
  uint64_t byte_count_ = 0;
  bool is_file_outdated_ = false;
  bool is_writing_ = false;  // Until the end of the pause that follows a write.
  Timer pause_timer_;
  Timer cleanup_timer_;
  CallbackGuard guard_;
};

}  // namespace nyala::tserver
