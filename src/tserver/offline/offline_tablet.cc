#include "tserver/offline/offline_tablet.h"

#include <atomic>
#include <optional>
#include <string>
#include <utility>

#include "base/check.h"
#include "schema/row.h"
#include "storage/segment/segment.h"
#include "tserver/tablet_command.h"
#include "tserver/tablet_state.h"
#include "tserver/write/logged_rows.h"

namespace nyala::tserver {
namespace {

absl::Status ApplyWrite(const TabletCommand& command, Timestamp timestamp, OfflineTablet& tablet) {
  const auto store_row = [&](std::string_view key, std::optional<std::string_view> value) {
    tablet.logged_rows[std::string(key)] = value;
    tablet.last_write_timestamp = timestamp;
  };
  return VisitLoggedRows(*tablet.table->schema(), command, store_row).status();
}

absl::Status ApplyCommand(const TabletCommand& command, Timestamp timestamp,
                          OfflineTablet& tablet) {
  if (command.kind == TabletCommand::Kind::kWrite) return ApplyWrite(command, timestamp, tablet);
  if (command.kind == TabletCommand::Kind::kSeal) tablet.lifecycle = TabletLifecycle::kSealed;
  if (command.kind == TabletCommand::Kind::kSplit) {
    tablet.lifecycle = TabletLifecycle::kSplit;
    tablet.split = DecodeSplit(command.body, timestamp);
  }
  if (!command.HasPatch() && command.kind != TabletCommand::Kind::kAlterSchema) {
    return absl::OkStatus();
  }
  const schema::SchemaRef earlier_schema = tablet.table->schema();
  TableRegistry tables;
  NYALA_ASSIGN_OR_RETURN(tablet.table, command.HasPatch()
                                           ? tables.ApplyPatch(*tablet.table, command.body,
                                                               command.history_retention_ms)
                                           : tables.ApplySchema(*tablet.table, command.body));
  schema::RowConverter converter(*earlier_schema, *tablet.table->schema());
  for (auto& [key, value] : tablet.logged_rows) {
    if (value) converter.AppendConverted(std::exchange(*value, {}), *value);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<OfflineTablet> RestoreOfflineTablet(const OfflineReplica& replica,
                                                   storage::StaleRows stale_rows) {
  WriterRegistry writers;
  RetryRecords retry_records(writers);
  AttemptRecords attempt_records;
  const std::optional<TabletState> state =
      DecodeTabletState(replica.snapshot, retry_records, attempt_records);
  if (!state || !state->table) {
    return absl::DataLossError("the checkpoint is malformed or has an unknown format version");
  }
  OfflineTablet tablet{.partition = state->partition,
                       .keys = state->origin ? state->origin->keys : schema::KeyRange(),
                       .lifecycle = state->lifecycle,
                       .split = state->split,
                       .snapshot = {std::string(state->store_state), replica.snapshot.extents}};
  NYALA_ASSIGN_OR_RETURN(tablet.table, TableMetadata::Decode(state->table));
  std::atomic<uint64_t> next_cache_id = 1;
  NYALA_ASSIGN_OR_RETURN(const auto store_state,
                         storage::DecodeSnapshot(tablet.snapshot, next_cache_id));
  tablet.last_write_timestamp = store_state.last_timestamp;
  for (const replication::CommittedCommand& entry : replica.commands) {
    NYALA_ASSIGN_OR_RETURN(const auto command, TabletCommand::Decode(entry.payload.view()));
    NYALA_RETURN_IF_ERROR(ApplyCommand(command, entry.timestamp, tablet));
  }
  if (stale_rows == storage::StaleRows::kSkip) return tablet;
  for (const replication::CommittedCommand& entry : replica.commands_after_gap) {
    NYALA_ASSIGN_OR_RETURN(const auto command, TabletCommand::Decode(entry.payload.view()));
    // An alteration is skipped, since it may patch a schema that is lost.
    if (command.kind == TabletCommand::Kind::kWrite &&
        command.schema_version == tablet.table->schema()->version()) {
      NYALA_RETURN_IF_ERROR(ApplyWrite(command, entry.timestamp, tablet));
      ++tablet.write_count_after_gap;
    }
  }
  return tablet;
}

}  // namespace nyala::tserver
