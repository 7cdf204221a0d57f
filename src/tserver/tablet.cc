#include "tserver/tablet.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "replication/proto_conversion.h"
#include "runtime/scheduler.h"
#include "schema/tablet_bounds.h"
#include "storage/pod_buffer.h"
#include "storage/store_split.h"
#include "tserver/server_context.h"
#include "tserver/split/child_creation.h"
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
  tablet->lifecycle_ = state->lifecycle;
  tablet->origin_ = std::move(state->origin);
  tablet->split_ = std::move(state->split);
  tablet->partition_ = std::move(state->partition);
  tablet->recovery_timestamp_ = state->recovery_timestamp;
  tablet->max_dropped_tablet_id_ = state->max_dropped_tablet_id;
  tablet->extended_version_ = state->extended_version;
  tablet->has_discarded_rows_ =
      snapshot.extents.empty() &&
      (tablet->is_sealed() || tablet->lifecycle_ == TabletLifecycle::kReleased);
  NYALA_ASSIGN_OR_RETURN(tablet->table_, context.tables.InternTable(state->table));
  tablet->bounds_checksum_ = schema::ComputeBoundsChecksum(
      tablet->table_->table_id().value(), tablet->partition_, tablet->GetKeyRange());
  NYALA_RETURN_IF_ERROR(
      tablet->OpenStore({std::string(state->store_state), std::move(snapshot.extents)}));
  context.tablets.AddTablet(tablet->id_, *tablet);
  if (tablet->is_split()) {
    tablet->ScheduleChildCreation();
  } else if (tablet->origin_) {
    tablet->MeasureInheritedSegments();
  }
  return tablet;
}

absl::Status Tablet::OpenStore(storage::StoreSnapshot snapshot) {
  const storage::TabletStoreOptions options{table_->table_id(), table_->GetHistoryRetention(),
                                            /*may_lag=*/true};
  NYALA_ASSIGN_OR_RETURN(store_, context_.storage->OpenTabletStore(table_->schema(), options, *this,
                                                                   std::move(snapshot)));
  store_->SetScansExpected(false);
  return absl::OkStatus();
}

// An error only leaves the sizes less exact, and the next read or the scrub reports it.
void Tablet::MeasureInheritedSegments() {
  UpdateDataBytes();
  context_.load_meter.CheckClippedBytes(*this);
  auto contents = store_->CaptureContents();
  if (!storage::HasUnmeasuredClips(*contents)) return;
  context_.runtime.scheduler.RunOnWorker(
      SchedulingGroup::kCompaction,
      [contents = std::move(contents)] { storage::MeasureClips(*contents).IgnoreError(); }, [] {});
}

// During a start, the host has yet to restore the children that exist.
void Tablet::ScheduleChildCreation() {
  store_->StopCompactions();
  context_.runtime.executor.Post([&tablets = context_.tablets, tablet_id = id_] {
    Tablet* tablet = tablets.FindTablet(tablet_id);
    if (tablet != nullptr && tablet->is_split()) CreateChildren(*tablet, [] {});
  });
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
                       StageRows(*decoded, command.timestamp), decoded->body.size());
  }
  if (const absl::Status status = ApplyAlteration(*decoded, command.timestamp); !status.ok()) {
    return FailEntry(command.index, status);
  }
  NotifyChangeStreams();
  pipeline_.OnApplied(command.index, command.timestamp, {});
}

void Tablet::PrefetchForApply(int depth, std::string_view payload) const {
  if (depth == 0) {
    storage::PrefetchBytes(&pipeline_, sizeof(pipeline_));
    return storage::PrefetchBytes(store_.get(), storage::TabletStore::kPrefetchedBytes);
  }
  store_->PrefetchForStaging(depth - 1);
  if (depth != 1) return;
  retry_records_.PrefetchRecord(TabletCommand::PeekWriterId(payload));
  pipeline_.PrefetchFirstProposal();
}

Task Tablet::StageCommand(const replication::CommittedCommand& command) {
  const absl::StatusOr<TabletCommand> decoded = TabletCommand::Decode(command.payload.view());
  if (!decoded.ok() || decoded->kind != TabletCommand::Kind::kWrite || decoded->task_attempt)
    return nullptr;
  return [this, index = command.index, timestamp = command.timestamp, identity = decoded->identity,
          row_errors = std::string(decoded->row_errors),
          row_count = StageRows(*decoded, command.timestamp), byte_count = decoded->body.size()] {
    FinishWrite(index, timestamp, identity, row_errors, row_count, byte_count);
  };
}

// The entry passed its checksums, so another replica's copy of it is no different.
void Tablet::FailEntry(LogIndex index, const absl::Status& cause) {
  context_.runtime.process.Terminate(absl::DataLossError(absl::StrCat(
      "cannot apply entry ", index, " of tablet ", id_.value(), ": ", cause.message())));
}

absl::Status Tablet::ApplyAlteration(const TabletCommand& command, Timestamp timestamp) {
  switch (command.kind) {
    case TabletCommand::Kind::kSeal:
      lifecycle_ = TabletLifecycle::kSealed;
      break;
    case TabletCommand::Kind::kRecordDrop:
      max_dropped_tablet_id_ = std::max(max_dropped_tablet_id_, command.dropped_tablet_id);
      break;
    case TabletCommand::Kind::kRecordAddition:
      extended_version_ = std::max(extended_version_, command.extended_version);
      break;
    case TabletCommand::Kind::kFlush:
      replica_.BroadcastCommitIndex();
      replica_.RequestCheckpoint();
      break;
    case TabletCommand::Kind::kSplit:
      split_ = DecodeSplit(command.body, timestamp);
      if (!split_) return absl::DataLossError("the split is malformed");
      lifecycle_ = TabletLifecycle::kSplit;
      context_.runtime.metrics.CountEvent("splits_applied_total");
      replica_.BroadcastCommitIndex();
      ScheduleChildCreation();
      break;
    case TabletCommand::Kind::kReleaseRows:
      ReleaseRows();
      break;
    default:
      return ApplySchemaChange(command);
  }
  return absl::OkStatus();
}

absl::Status Tablet::ApplySchemaChange(const TabletCommand& command) {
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
    load_.SampleKey(key);
  };
  return VisitLoggedRows(schema(), command, stage_row);
}

void Tablet::FinishWrite(LogIndex index, Timestamp timestamp, const WriteIdentity& identity,
                         std::string_view row_errors, const absl::StatusOr<int64_t>& row_count,
                         size_t byte_count) {
  store_->AccountStagedRows();
  if (!row_count.ok()) return FailEntry(index, row_count.status());
  retry_records_.AddRecord(identity, timestamp, row_errors);
  context_.applied_write_counter.Add();
  context_.applied_row_counter.Add(*row_count);
  context_.load_meter.RecordWrite(*this, *row_count, byte_count);
  if (replica_.IsReadyLeader()) written_row_count_ += *row_count;
  NotifyChangeStreams();
  pipeline_.OnApplied(index, timestamp, row_errors);
}

void Tablet::NotifyChangeStreams() {
  if (replica_.IsReadyLeader()) context_.watches.RecordChange(table_->table_id(), id_);
}

void Tablet::OnLeadershipChanged() {
  store_->SetScansExpected(replica_.IsReadyLeader());
  if (!pipeline_.IsIdle() && !replica_.IsReadyLeader()) {
    context_.runtime.metrics.CountEvent("write_pipelines_aborted_total");
    pipeline_.Abort(replica_.MakeNotLeaderError());
  }
  NotifyChangeStreams();
  context_.tablets.OnLeadershipChanged(id_);
}

const schema::KeyRange& Tablet::GetKeyRange() const {
  static const schema::KeyRange kUnbounded;
  return origin_ ? origin_->keys : kUnbounded;
}

uint64_t Tablet::MeasureDataBytes() const {
  const storage::TabletStoreStatistics statistics = store_->GetStatistics();
  return statistics.stored_bytes + statistics.memtable_bytes;
}

bool Tablet::UpdateDataBytes() {
  const uint64_t byte_count = MeasureDataBytes();
  const uint64_t step_bytes = std::max(byte_count / 8, context_.options.min_size_step_bytes);
  if (byte_count < data_bytes_ + step_bytes && data_bytes_ < byte_count + step_bytes) return false;
  data_bytes_ = byte_count;
  return true;
}

void Tablet::ReleaseRows() {
  if (lifecycle_ != TabletLifecycle::kSplit) return;
  lifecycle_ = TabletLifecycle::kReleased;
  replica_.RequestCheckpoint();
}

void Tablet::UpdateReleasedSchema(const schema::Schema& table_schema) {
  if (lifecycle_ != TabletLifecycle::kReleased || table_schema.version() <= schema().version())
    return;
  auto table = context_.tables.ApplySchema(*table_, table_schema.encoded());
  if (!table.ok()) return;
  table_ = *std::move(table);
  has_discarded_rows_ = false;  // Until the next snapshot, which opens a store in the new schema.
  replica_.RequestCheckpoint();
}

void Tablet::PrepareForPurge(Timestamp timestamp) {
  if (is_sealed()) {
    should_discard_rows_ = true;
    replica_.RequestCheckpoint();
  } else if (replica_.IsReadyLeader() && !pipeline_.HasAlterations()) {
    pipeline_.SubmitAlteration(PurgeBarrier{timestamp}, [](const auto& /*error*/) {});
  }
}

void Tablet::CreateSnapshot(SnapshotCallback on_done) {
  // Only now is no flush running, whose snapshot the host would wait for.
  if (lifecycle_ == TabletLifecycle::kReleased || should_discard_rows_) {
    has_discarded_rows_ = true;
    const absl::Status status = OpenStore({});
    NYALA_CHECK(status.ok(), "cannot open an empty store: ", status.message());
  }
  std::string state = EncodeTabletState({.lifecycle = lifecycle_,
                                         .partition = partition_,
                                         .max_dropped_tablet_id = max_dropped_tablet_id_,
                                         .origin = origin_,
                                         .split = split_,
                                         .recovery_timestamp = recovery_timestamp_,
                                         .extended_version = extended_version_},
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

proto::TabletError Tablet::MakeSplitError() const {
  const proto::TabletSplit& split = split_->message;
  const auto make_hint = [&](uint64_t child_id) {
    if (const Tablet* child = context_.tablets.FindTablet(TabletId(child_id));
        child != nullptr && child->replica().GetLeaderId()) {
      return child->replica().MakeNotLeaderError().hint();
    }
    proto::LocationHint hint;
    for (const uint64_t server_id : split.voter_ids()) {
      *hint.add_voters() = replication::MakeServerAddress(
          ServerId(server_id), context_.host->GetServerAddress(ServerId(server_id)));
    }
    hint.set_leader_id(split.voter_ids(0));  // It campaigns first.
    return hint;
  };
  proto::TabletError error = MakeTabletError(proto::TabletError::TABLET_SPLIT,
                                             absl::StrCat("tablet ", id_.value(), " was split"));
  *error.mutable_split() = split;
  *error.mutable_left_hint() = make_hint(split.left_tablet_id());
  *error.mutable_right_hint() = make_hint(split.right_tablet_id());
  return error;
}

std::optional<proto::TabletError> Tablet::CheckAccess(schema::SchemaVersion schema_version,
                                                      uint64_t bounds_checksum) const {
  if (bounds_checksum != 0 && bounds_checksum != bounds_checksum_) {
    return MakeTabletError(
        proto::TabletError::REPLICA_NOT_FOUND,
        absl::StrCat("tablet ", id_.value(),
                     " has another table or other bounds than the request expects"));
  }
  if (is_split()) return MakeSplitError();
  if (is_sealed() || context_.tablets.IsUnknownToCatalog(id_)) {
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
