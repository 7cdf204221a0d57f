// The state in a tablet's snapshot. See docs/formats/tablet.md.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "proto/common.pb.h"
#include "replication/state_machine.h"
#include "schema/key_encoding.h"
#include "tserver/write/attempt_records.h"
#include "tserver/write/retry_records.h"

namespace nyala::tserver {

// A serving tablet ends either sealed, or split and then released. The values are stored.
enum class TabletLifecycle : uint8_t {
  kServing = 0,
  kSealed = 1,    // Its range or table was dropped.
  kSplit = 2,     // It keeps its rows, from which its replicas create the children.
  kReleased = 3,  // It keeps only its retry records.
};

// Of a tablet that a split has created. See proto::TabletLineage.
struct TabletOrigin {
  TabletId root_tablet_id;
  schema::KeyRange keys;
  Timestamp timestamp = 0;  // Of the split's entry.
};

struct AppliedSplit {
  proto::TabletSplit message;
  Timestamp timestamp = 0;  // Of its entry.
};

// Returns null if `message` is malformed.
std::shared_ptr<const AppliedSplit> DecodeSplit(std::string_view message, Timestamp timestamp);

inline std::array<TabletId, 2> ListChildIds(const proto::TabletSplit& split) {
  return {TabletId(split.left_tablet_id()), TabletId(split.right_tablet_id())};
}

struct TabletState {
  TabletLifecycle lifecycle = TabletLifecycle::kServing;
  replication::CommonStateRef table;  // An encoded TableMetadata, or null.
  schema::KeyRange partition;
  TabletId max_dropped_tablet_id;
  std::shared_ptr<const TabletOrigin> origin;  // Null for a root.
  std::shared_ptr<const AppliedSplit> split;   // Null before kSplit.
  Timestamp recovery_timestamp = 0;            // Of its or an ancestor's last forced recovery.
  uint64_t extended_version = 0;               // See AlterTabletsRequest.
  std::string_view store_state;                // Points into the snapshot.
};

// The snapshot state of a new tablet. Its common state is TableMetadata::encoded().
std::string EncodeInitialTabletState(const schema::KeyRange& partition,
                                     std::shared_ptr<const TabletOrigin> origin);

// Omits `state.table`, the snapshot's common state, and `state.store_state`, which the caller
// appends.
std::string EncodeTabletState(const TabletState& state, RetryRecords& retry_records,
                              const AttemptRecords& attempt_records);

// Replaces that of the encoded state `encoded`. Requires kRelease06FeatureLevel.
void SetRecoveryTimestamp(Timestamp timestamp, std::string& encoded);

// Returns nullopt if the state is malformed, or has an unknown format version.
std::optional<TabletState> DecodeTabletState(const replication::Snapshot& snapshot,
                                             RetryRecords& retry_records,
                                             AttemptRecords& attempt_records);

}  // namespace nyala::tserver
