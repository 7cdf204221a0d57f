#include "tserver/tablet.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "storage/pod_buffer.h"
#include "tserver/server_context.h"
#include "tserver/tablet_errors.h"
#include "tserver/tablet_state.h"
#include "tserver/write/logged_rows.h"

namespace nyala::tserver {

absl::StatusOr<std::unique_ptr<Tablet>> Tablet::Restore(ServerContext& context,
                                                        replication::Replica& replica,
                                                        replication::Snapshot snapshot) {
  std::unique_ptr<Tablet> tablet(new Tablet(context, replica));
  std::optional<TabletState> state =
      DecodeTabletState(snapshot, tablet->retry_records_, tablet->attempt_records_);
  if (!state || !state->table) {
    return absl::DataLossError(absl::StrCat("the snapshot of tablet ", tablet->id_.value(),
                                            " is malformed or has an unknown format version"));
  }
  tablet->is_sealed_ = state->is_sealed;
  tablet->partition_ = std::move(state->partition);
  tablet->max_dropped_tablet_id_ = state->max_dropped_tablet_id;
  NYALA_ASSIGN_OR_RETURN(tablet->table_, context.tables.InternTable(state->table));
  const storage::TabletStoreOptions options{
      tablet->table_->table_id(), tablet->table_->GetHistoryRetention(), /*may_lag=*/true};
  NYALA_ASSIGN_OR_RETURN(tablet->store_,
                         context.storage->OpenTabletStore(
                             tablet->table_->schema(), options, *tablet,
                             {std::string(state->store_state), std::move(snapshot.extents)}));
  tablet->store_->SetScansExpected(false);
  context.tablets.AddTablet(tablet->id_, *tablet);
  return tablet;
}

Tablet::Tablet(ServerContext& context, replication::Replica& replica)
    : context_(context),
      replica_(replica),
      id_(replica.GetTabletId()),
      retry_records_(context.writers),
      pipeline_(*this) {}

Tablet::~Tablet() {
  context_.tablets.RemoveTablet(id_, *this);
  if (!context_.is_stopping && !pipeline_.IsIdle()) pipeline_.Abort(MakeReplicaNotFoundError(id_));
}

void Tablet::Apply(const replication::CommittedCommand& command) {
  const absl::StatusOr<TabletCommand> decoded = TabletCommand::Decode(command.payload.view());
  if (!decoded.ok()) return FailEntry(command.index, decoded.status());
  if (decoded->kind == TabletCommand::Kind::kWrite) {
    if (decoded->task_attempt)
      attempt_records_.AddRecord(*decoded->task_attempt, command.timestamp);
    return FinishWrite(command.index, command.timestamp, decoded->identity, decoded->row_errors,
                       StageRows(*decoded, command.timestamp));
  }
  if (const absl::Status status = ApplyAlteration(*decoded); !status.ok()) {
    return FailEntry(command.index, status);
  }
  pipeline_.OnApplied(command.index, command.timestamp, {});
}

void Tablet::PrefetchForApply(int depth, std::string_view payload) const {
  if (depth == 0)
    return storage::PrefetchBytes(store_.get(), storage::TabletStore::kPrefetchedBytes);
  store_->PrefetchForStaging(depth - 1);
  if (depth == 1) retry_records_.PrefetchRecord(TabletCommand::PeekWriterId(payload));
}

Task Tablet::StageCommand(const replication::CommittedCommand& command) {
  const absl::StatusOr<TabletCommand> decoded = TabletCommand::Decode(command.payload.view());
  if (!decoded.ok() || decoded->kind != TabletCommand::Kind::kWrite || decoded->task_attempt)
    return nullptr;
  return [this, index = command.index, timestamp = command.timestamp, identity = decoded->identity,
          row_errors = std::string(decoded->row_errors),
          row_count = StageRows(*decoded, command.timestamp)] {
    FinishWrite(index, timestamp, identity, row_errors, row_count);
  };
}

// The entry passed its checksums, so another replica's copy of it is no different.
void Tablet::FailEntry(LogIndex index, const absl::Status& cause) {
  context_.runtime.process.Terminate(absl::DataLossError(absl::StrCat(
      "cannot apply entry ", index, " of tablet ", id_.value(), ": ", cause.message())));
}

absl::Status Tablet::ApplyAlteration(const TabletCommand& command) {
  if (command.kind == TabletCommand::Kind::kSeal) {
    is_sealed_ = true;
    return absl::OkStatus();
  }
  if (command.kind == TabletCommand::Kind::kRecordDrop) {
    max_dropped_tablet_id_ = std::max(max_dropped_tablet_id_, command.dropped_tablet_id);
    return absl::OkStatus();
  }
  NYALA_ASSIGN_OR_RETURN(
      table_, command.HasPatch()
                  ? context_.tables.ApplyPatch(*table_, command.body, command.history_retention_ms)
                  : context_.tables.ApplySchema(*table_, command.body));
  store_->SetSchema(table_->schema());
  store_->SetHistoryRetention(table_->GetHistoryRetention());
  return absl::OkStatus();
}

absl::StatusOr<int64_t> Tablet::StageRows(const TabletCommand& command, Timestamp timestamp) {
  const auto stage_row = [&](std::string_view key, std::optional<std::string_view> value) {
    store_->StageRow(timestamp, key, value);
  };
  return VisitLoggedRows(schema(), command, stage_row);
}

void Tablet::FinishWrite(LogIndex index, Timestamp timestamp, const WriteIdentity& identity,
                         std::string_view row_errors, const absl::StatusOr<int64_t>& row_count) {
  store_->AccountStagedRows();
  if (!row_count.ok()) return FailEntry(index, row_count.status());
  retry_records_.AddRecord(identity, timestamp, row_errors);
  context_.applied_write_counter.Add();
  context_.applied_row_counter.Add(*row_count);
  if (replica_.IsReadyLeader()) written_row_count_ += *row_count;
  pipeline_.OnApplied(index, timestamp, row_errors);
}

void Tablet::OnLeadershipChanged() {
  store_->SetScansExpected(replica_.IsReadyLeader());
  if (!pipeline_.IsIdle() && !replica_.IsReadyLeader()) {
    context_.runtime.metrics.CountEvent("write_pipelines_aborted_total");
    pipeline_.Abort(replica_.MakeNotLeaderError());
  }
  context_.tablets.OnLeadershipChanged(id_);
}

bool Tablet::HasRows() const {
  const storage::TabletStoreStatistics statistics = store_->GetStatistics();
  return statistics.stored_bytes + statistics.memtable_bytes > 0;
}

bool Tablet::UpdateDataBytes() {
  const storage::TabletStoreStatistics statistics = store_->GetStatistics();
  const uint64_t byte_count = statistics.stored_bytes + statistics.memtable_bytes;
  const uint64_t step_bytes = std::max(byte_count / 8, 64 * kKiB);
  if (byte_count < data_bytes_ + step_bytes && data_bytes_ < byte_count + step_bytes) return false;
  data_bytes_ = byte_count;
  return true;
}

void Tablet::CreateSnapshot(SnapshotCallback on_done) {
  std::string state = EncodeTabletState({.is_sealed = is_sealed_,
                                         .partition = partition_,
                                         .max_dropped_tablet_id = max_dropped_tablet_id_},
                                        retry_records_, attempt_records_);
  store_->CreateSnapshot([state = std::move(state), table = table_->encoded(),
                          on_done = std::move(on_done)](storage::StoreSnapshot snapshot) mutable {
    on_done({std::move(state) + snapshot.state, std::move(snapshot.extents), std::move(table)});
  });
}

Tablet::ReconstructionTask Tablet::PrepareReconstruction(
    const std::vector<replication::Snapshot>& snapshots) {
  std::vector<storage::StoreSnapshot> store_snapshots;
  for (const replication::Snapshot& snapshot : snapshots) {
    RetryRecords retry_records(context_.writers);
    AttemptRecords attempt_records;
    const auto state = DecodeTabletState(snapshot, retry_records, attempt_records);
    if (!state) return [] { return absl::DataLossError("a snapshot is malformed"); };
    store_snapshots.push_back({std::string(state->store_state), snapshot.extents});
  }
  replication::Snapshot base = snapshots[0];
  base.state.resize(base.state.size() - store_snapshots[0].state.size());
  return [base = std::move(base),
          join_stores = store_->PrepareReconstruction(
              std::move(store_snapshots))]() mutable -> absl::StatusOr<replication::Snapshot> {
    NYALA_ASSIGN_OR_RETURN(storage::StoreSnapshot joined, join_stores());
    return replication::Snapshot{base.state + joined.state, std::move(joined.extents),
                                 base.common_state};
  };
}

std::optional<proto::TabletError> Tablet::CheckAccess(schema::SchemaVersion schema_version) const {
  if (is_sealed_ || context_.tablets.IsUnknownToCatalog(id_)) {
    return MakeTabletError(proto::TabletError::TABLET_DROPPED,
                           absl::StrCat("tablet ", id_.value(), " was dropped"));
  }
  const schema::SchemaVersion current_version = schema().version();
  if (schema_version == current_version) return std::nullopt;
  return MakeTabletError(schema_version < current_version
                             ? proto::TabletError::SCHEMA_OUTDATED
                             : proto::TabletError::SCHEMA_NOT_YET_APPLIED,
                         absl::StrCat("the request has schema version ", schema_version,
                                      ", and tablet ", id_.value(), " has ", current_version));
}

}  // namespace nyala::tserver
