// The state in a tablet's snapshot. See docs/formats/tablet.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/ids.h"
#include "replication/state_machine.h"
#include "schema/key_encoding.h"
#include "tserver/write/attempt_records.h"
#include "tserver/write/retry_records.h"

namespace nyala::tserver {

inline constexpr uint8_t kEmbeddedTableFormatVersion = 1;
inline constexpr uint8_t kSnapshotFormatVersion = 2;
// Attempt records follow the retry records. A tablet has them only from kFencingFeatureLevel.
inline constexpr uint8_t kAttemptRecordsFormatVersion = 3;
// Likewise, and the highest dropped tablet ID follows the attempt records.
inline constexpr uint8_t kDropRecordFormatVersion = 4;

struct TabletState {
  bool is_sealed = false;
  replication::CommonStateRef table;  // An encoded TableMetadata, or null.
  schema::KeyRange partition;
  TabletId max_dropped_tablet_id;
  std::string_view store_state;  // Points into the snapshot.
};

// Returns nullopt if the state is malformed, or has an unknown format version.
std::optional<TabletState> DecodeTabletState(const replication::Snapshot& snapshot,
                                             RetryRecords& retry_records,
                                             AttemptRecords& attempt_records);

}  // namespace nyala::tserver
