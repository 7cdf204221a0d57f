// The state in a tablet's snapshot. See docs/formats/tablet.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "replication/state_machine.h"
#include "schema/key_encoding.h"
#include "tserver/write/attempt_records.h"
#include "tserver/write/retry_records.h"

namespace nyala::tserver {

struct TabletState {
  bool is_sealed = false;
  replication::CommonStateRef table;  // An encoded TableMetadata, or null.
  schema::KeyRange partition;
  TabletId max_dropped_tablet_id;
  std::string_view store_state;  // Points into the snapshot.
};

// The snapshot state of a new tablet. Its common state is TableMetadata::encoded().
std::string EncodeInitialTabletState(const schema::KeyRange& partition);

// Omits `state.table`, the snapshot's common state, and `state.store_state`, which the caller
// appends.
std::string EncodeTabletState(const TabletState& state, RetryRecords& retry_records,
                              const AttemptRecords& attempt_records);

// Returns nullopt if the state is malformed, or has an unknown format version.
std::optional<TabletState> DecodeTabletState(const replication::Snapshot& snapshot,
                                             RetryRecords& retry_records,
                                             AttemptRecords& attempt_records);

}  // namespace nyala::tserver
