// The changes of a tablet other than writes. Its leader logs them one at a time.
#pragma once

#include <cstdint>
#include <optional>
#include <variant>

#include "base/ids.h"
#include "base/shared_buffer.h"
#include "proto/common.pb.h"
#include "schema/schema.h"

namespace nyala::tserver {

class Tablet;

struct SchemaChange {
  schema::SchemaRef schema;
  uint64_t history_retention_ms = 0;  // 0 keeps the tablet's.
};
struct Seal {};
struct DropRecord {
  TabletId dropped_tablet_id;  // Another tablet of the table.
};
struct AdditionRecord {
  uint64_t extended_version = 0;  // See AlterTabletsRequest.
};
struct Split {
  proto::TabletSplit message;  // Without voters.
};
// Makes every replica flush, unless `split` would be refused.
struct SplitPreparation {
  Split split;
};
struct RowRelease {};
// Gives the log an entry at or above `timestamp`, which the leader's clock has reached. A replica
// that has applied it has all earlier writes.
struct PurgeBarrier {
  Timestamp timestamp = 0;
};
using TabletChange = std::variant<SchemaChange, Seal, DropRecord, AdditionRecord, Split,
                                  SplitPreparation, RowRelease, PurgeBarrier>;

// Has neither field if the change, or one that supersedes it, has been applied.
struct ChangePlan {
  SharedBuffer command;  // An encoded TabletCommand.
  std::optional<proto::TabletError> error;
};

// Requires that no other change of `tablet` is unapplied.
ChangePlan PlanChange(const Tablet& tablet, const TabletChange& change);

}  // namespace nyala::tserver
