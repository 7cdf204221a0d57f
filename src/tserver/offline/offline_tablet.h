// Applies an offline replica's commands to its snapshot, in memory.
#pragma once

#include <cstdint>
#include <memory>

#include "absl/status/statusor.h"
#include "schema/key_encoding.h"
#include "storage/scan/salvage_scan.h"
#include "tserver/offline/offline_directory.h"
#include "tserver/table_metadata.h"
#include "tserver/tablet_state.h"

namespace nyala::tserver {

// Holds the arguments of storage::SalvageRows().
struct OfflineTablet {
  std::shared_ptr<TableMetadata> table;  // With the latest schema.
  schema::KeyRange partition;
  schema::KeyRange keys;
  TabletLifecycle lifecycle = TabletLifecycle::kServing;  // kReleased only if the rows are gone.
  std::shared_ptr<const AppliedSplit> split;
  storage::StoreSnapshot snapshot;
  storage::LoggedRowMap logged_rows;
  Timestamp last_write_timestamp = 0;  // Of the last write that changed a row.
  uint64_t write_count_after_gap = 0;  // Of the writes that are in `logged_rows`.
};

// With StaleRows::kInclude, it also applies the writes in `replica.commands_after_gap` that have
// the latest schema version.
absl::StatusOr<OfflineTablet> RestoreOfflineTablet(const OfflineReplica& replica,
                                                   storage::StaleRows stale_rows);

}  // namespace nyala::tserver
