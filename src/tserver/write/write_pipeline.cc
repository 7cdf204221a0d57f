#include "tserver/write/write_pipeline.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "base/release.h"
#include "tserver/server_context.h"
#include "tserver/tablet.h"
#include "tserver/tablet_errors.h"

namespace nyala::tserver {
namespace {

constexpr uint8_t kMaxStallCheckCount = 4;
// The evaluation of a smaller request is never deferred.
constexpr uint64_t kMinPacedRequestBytes = 16 * kKiB;

proto::TabletError MakeStallError(const Runtime& runtime) {
  return MakeOverloadedError("the tablet cannot commit until a majority of its replicas is current",
                             runtime.random.AddJitter(100ms));
}

proto::TabletError MakeExpiredError(const WriteIdentity& identity) {
  return MakeTabletError(
      proto::TabletError::RETRY_RECORD_EXPIRED,
      absl::StrCat("write ", identity.sequence_number, " of writer ", identity.writer_id.value(),
                   " is too old to be retried; an earlier attempt may have been applied"));
}

proto::TabletError MakeEvaluationError(const Runtime& runtime, const absl::Status& cause) {
  if (!absl::IsResourceExhausted(cause)) return MakeStorageError(cause);
  runtime.metrics.CountEvent("write_evaluations_refused_total");
  return MakeOverloadedError(cause.message(), runtime.random.AddJitter(50ms));
}

absl::Status CheckWritable(const schema::Schema& schema, const TaskAttempt& attempt) {
  if (!attempt.IsReplicated()) {
    if (!schema.is_read_only()) return absl::OkStatus();
    return absl::FailedPreconditionError(
        "the table is read-only: it is a standby, or a promotion has replaced it");
  }
  if (schema.is_read_only() && attempt == TaskAttempt::MakeReplicated(schema.version())) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(absl::StrCat("the replicated write is for schema version ",
                                                    attempt.attempt_number, ", which version ",
                                                    schema.version(), " has superseded"));
}

// Whether `row` is valid, and in the form in which it is logged.
bool IsLoggedRow(const schema::Schema& schema, const schema::WriteRow& row) {
  if (!row.presence.empty() || !row.condition.empty()) return false;
  if (row.operation == schema::Operation::kDelete) return row.value.empty();
  if (row.operation != schema::Operation::kUpsert || !schema::HasValidLayout(schema, row.value)) {
    return false;
  }
  return schema::IsDeletedValue(schema, row.value) ||
         schema::ValidateRowValue(schema, row.value).ok();
}

TabletCommand MakeCommand(const WriteAttempt& write) {
  return {TabletCommand::Kind::kWrite, write.identity, write.schema_version, {}, write.rows};
}

}  // namespace

void WritePipeline::PrepareWrite(WriteAttempt& attempt) const {
  if (attempt.schema_version != tablet_.schema().version()) return;
  TableMetadata::KeyScratch scratch(tablet_.schema());
  ValidateRows(attempt, scratch);
  if (attempt.batch_status.ok() && !attempt.needs_existing_rows && !attempt.has_invalid_values) {
    attempt.payload = MakeCommand(attempt).Encode();
    attempt.prepared_command = replication::PrepareCommand(attempt.payload);
  }
}

void WritePipeline::SubmitWrite(WriteAttempt attempt) {
  if (stall_check_count_ == kMaxStallCheckCount) {
    const Runtime& runtime = tablet_.context().runtime;
    return attempt.call->AddRefusal(attempt.write_index, MakeStallError(runtime));
  }
  queue_.push_back({std::move(attempt)});
  ProcessQueue();
}

void WritePipeline::SubmitAlteration(TabletChange change, AlterationCallback on_done) {
  alterations_.push_back({std::move(change), std::move(on_done)});
  ProcessQueue();
}

void WritePipeline::ProcessQueue() {
  while (!is_evaluation_deferred_ && (!evaluation_ || !evaluation_->is_reading)) {
    if (evaluation_ && (queue_.empty() || !queue_.front().has_tracked_keys)) evaluation_.reset();
    if (!evaluation_ && !alterations_.empty()) {
      if (alterations_.front().index != 0) return;
      ProcessAlteration();
      continue;
    }
    if (queue_.empty()) return;
    Write& write = queue_.front();
    if (ResolveWithoutExecuting(write)) continue;
    const bool needs_evaluation =
        !evaluation_ && (write.needs_existing_rows || write.has_invalid_values);
    // The write that starts an evaluation has passed this check, and its values have been read.
    if (write.needs_existing_values && !write.starts_evaluation &&
        tablet_.context().merge_budget.IsExhausted()) {
      RefuseFirstWrite(
          MakeEvaluationError(tablet_.context().runtime, MergeBudget::MakeExhaustedError()));
    } else if ((needs_evaluation && !TryIndexVersions()) || !TryReserveEvaluation(write)) {
      return;
    } else if (needs_evaluation) {
      StartEvaluation();
    } else {
      ProposeFirstWrite();
    }
  }
}

Task WritePipeline::MakeResumeTask() const {
  return [&context = tablet_.context(), tablet_id = tablet_.id()] {
    Tablet* tablet = context.tablets.FindTablet(tablet_id);
    if (tablet == nullptr) return;
    tablet->pipeline().is_evaluation_deferred_ = false;
    tablet->pipeline().ProcessQueue();
  };
}

bool WritePipeline::TryIndexVersions() {
  LookupIndexer& indexer = tablet_.context().lookup_indexer;
  if (indexer.TryIndexVersions(tablet_.store())) return true;
  is_evaluation_deferred_ = true;
  indexer.DeferLookup(tablet_.id(), MakeResumeTask());
  return false;
}

bool WritePipeline::TryReserveEvaluation(const Write& write) {
  EvaluationPacer& pacer = tablet_.context().evaluation_pacer;
  if (!write.needs_existing_rows || write.call->bytes_in_flight() < kMinPacedRequestBytes ||
      pacer.TryReserveBytes(write.rows.size())) {
    return true;
  }
  tablet_.context().runtime.metrics.CountEvent("write_evaluations_deferred_total");
  is_evaluation_deferred_ = true;
  pacer.DeferTask(MakeResumeTask());
  return false;
}

void WritePipeline::ProcessAlteration() {
  Alteration& alteration = alterations_.front();
  ChangePlan plan = PlanChange(tablet_, alteration.change);
  if (!plan.command.empty()) {
    if (const auto proposal = tablet_.replica().Propose(std::move(plan.command)); proposal.ok()) {
      alteration.index = proposal->index;
      return;
    }
    plan.error = tablet_.replica().MakeNotLeaderError();
  }
  alteration.on_done(std::move(plan.error));
  alterations_.pop_front();
}

bool WritePipeline::HasProposedSplit() const {
  return !alterations_.empty() && alterations_.front().index != 0 &&
         std::holds_alternative<Split>(alterations_.front().change);
}

// The duplicate check comes first, because the errors after it promise that no attempt of the write
// was or will be applied. They can: a ready leader has applied every entry of earlier terms, and
// the schema version and the lifecycle that it checks are committed and never go back. No write
// follows a split, so any replica that has applied one knows as much.
bool WritePipeline::ResolveWithoutExecuting(Write& write) {
  ServerContext& context = tablet_.context();
  const WriteIdentity& identity = write.identity;
  bool is_superseded = false;
  const bool has_proposal =
      std::ranges::find(proposal_writer_ids_, identity.writer_id) != proposal_writer_ids_.end();
  for (auto proposal = proposals_.begin(); has_proposal && proposal != proposals_.end();
       ++proposal) {
    if (proposal->identity.writer_id != identity.writer_id) continue;
    is_superseded |= proposal->identity.sequence_number > identity.sequence_number;
    if (proposal->identity.sequence_number != identity.sequence_number) continue;
    context.runtime.metrics.CountEvent("duplicate_writes_in_log_total");
    write.index = proposal->index;
    MoveFirstWriteToProposals(std::next(proposal));
    return true;
  }
  if (const RetryRecord* record = tablet_.retry_records().FindRecord(identity.writer_id)) {
    is_superseded |= record->sequence_number > identity.sequence_number;
    if (record->sequence_number == identity.sequence_number) {
      context.runtime.metrics.CountEvent("duplicate_writes_applied_total");
      write.call->AddOutcome(write.write_index, record->timestamp, record->GetRowErrors());
      queue_.pop_front();
      return true;
    }
  }
  if (is_superseded || identity.sequence_number < identity.watermark ||
      context.writers.IsExpired(identity.writer_id, identity.sequence_number,
                                identity.issue_timestamp)) {
    context.runtime.metrics.CountEvent("expired_writes_total");
    RefuseFirstWrite(MakeExpiredError(identity));
    return true;
  }
  if (std::optional<proto::TabletError> error =
          tablet_.CheckAccess(write.schema_version, write.bounds_checksum)) {
    RefuseFirstWrite(*std::move(error));
    return true;
  }
  if (write.call->IsFromRelease03() && context.host->GetMasterEpoch() != 0) {
    RefuseFirstWrite(MakeInvalidRequestError(absl::FailedPreconditionError(
        "after `nyala master recover`, a client before release 0.4.0 may store values in the wrong "
        "columns; upgrade this client")));
    return true;
  }
  if (std::optional<proto::TabletError> error = CheckTaskAttempt(write.task_attempt)) {
    RefuseFirstWrite(*std::move(error));
    return true;
  }
  if (const absl::Status status = tablet_.replica().CheckDiskSpace(); !status.ok()) {
    context.runtime.metrics.CountEvent("writes_refused_for_disk_space_total");
    proto::TabletError error =
        MakeOverloadedError(status.message(), context.runtime.random.AddJitter(20ms));
    error.set_is_disk_full(true);
    RefuseFirstWrite(std::move(error));
    return true;
  }
  // The write's timestamp would follow the last one, which may be older than the history retention.
  if (!context.GetHybridClock().estimator().estimate()) {
    RefuseFirstWrite(MakeOverloadedError(
        "the server has not compared its clock with another machine's since its start; start the "
        "other servers",
        context.runtime.random.AddJitter(100ms)));
    return true;
  }
  if (!tablet_.replica().HasAppendQuorum()) {
    RefuseFirstWrite(MakeStallError(context.runtime));
    return true;
  }
  if (!std::exchange(write.is_admitted_by_store, true)) {
    // A write that waited here would hold the server's budget of bytes in flight.
    if (const Duration delay = tablet_.store().AdmitWrite(write.rows.size()); delay > 0s) {
      context.runtime.metrics.CountEvent("writes_paced_total");
      RefuseFirstWrite(MakeOverloadedError("the tablet's compactions are behind its writes",
                                           delay + context.runtime.random.AddJitter(10ms)));
      return true;
    }
  }
  ValidateRows(write, tablet_.loop_key_scratch());
  if (!write.batch_status.ok()) {
    RefuseFirstWrite(MakeInvalidRequestError(write.batch_status));
    return true;
  }
  // A client sends these only once the masters have the level, so the server is about to reach it.
  if (write.has_conditions_or_groups && context.host->GetFeatureLevel() < kRelease06FeatureLevel) {
    RefuseFirstWrite(MakeOverloadedError(
        absl::StrCat("the server has not reached feature level ", kRelease06FeatureLevel,
                     ", which conditional and atomic writes need"),
        context.runtime.random.AddJitter(100ms)));
    return true;
  }
  return false;
}

// A proposal may never commit, so only a record makes the refusal final.
std::optional<proto::TabletError> WritePipeline::CheckTaskAttempt(
    const TaskAttempt& attempt) const {
  if (const absl::Status status = CheckWritable(tablet_.schema(), attempt); !status.ok()) {
    return MakeInvalidRequestError(status);
  }
  if (attempt.job_id == 0 || attempt.IsReplicated()) return std::nullopt;
  const Runtime& runtime = tablet_.context().runtime;
  if (tablet_.attempt_records().IsSuperseded(attempt)) {
    runtime.metrics.CountEvent("superseded_writes_total");
    return MakeInvalidRequestError(absl::FailedPreconditionError(absl::StrCat(
        "attempt ", attempt.attempt_number, " of task ", attempt.task_index,
        " is superseded: a later attempt of its job has written to tablet ", tablet_.id().value(),
        // The connectors take this clause as support for confirmation_timestamp.
        attempt.job_id == TaskAttempt::kSharedJobId ? " since its confirmation" : "")));
  }
  const auto supersedes_attempt = [&](const Write& proposal) {
    return proposal.task_attempt.Supersedes(attempt);
  };
  if (std::ranges::none_of(proposals_, supersedes_attempt)) return std::nullopt;
  return MakeOverloadedError("a write of a later attempt of the job is being committed",
                             runtime.random.AddJitter(20ms));
}

void WritePipeline::RefuseFirstWrite(proto::TabletError error) {
  queue_.front().call->AddRefusal(queue_.front().write_index, std::move(error));
  queue_.pop_front();
}

void WritePipeline::MoveFirstWriteToProposals(std::list<Write>::iterator position) {
  proposal_writer_ids_.push_back(queue_.front().identity.writer_id);
  proposals_.splice(position, queue_, queue_.begin());
}

void WritePipeline::ValidateRows(WriteAttempt& write, TableMetadata::KeyScratch& scratch) const {
  if (std::exchange(write.is_validated, true)) return;
  if (write.rows.size() > kMaxWriteBytes) {
    write.batch_status = absl::InvalidArgumentError(
        absl::StrCat("the write has ", write.rows.size(),
                     " bytes for one tablet, more than the limit of ", kMaxWriteBytes));
    return;
  }
  const schema::Schema& schema = tablet_.schema();
  const auto inspect_row = [&](const schema::WriteRow& row) {
    write.needs_existing_rows |= NeedsExistingRow(schema, row);
    write.needs_existing_values |= NeedsExistingValue(schema, row);
    write.needs_existing_cells |= NeedsExistingCells(row);
    write.has_invalid_values |= !schema::ValidateWriteValue(schema, row).ok();
    write.has_conditions_or_groups |= !row.condition.empty();
  };
  schema::WriteBatchReader reader(schema, write.rows);
  schema::WriteRow row;
  for (size_t row_index = 0; reader.ReadRow(row); ++row_index) {
    absl::Status status = tablet_.ValidateKey(row.key, scratch);
    if (status.ok() && write.task_attempt.IsReplicated()) {
      if (IsLoggedRow(schema, row)) continue;
      status = absl::InvalidArgumentError("a replicated row must be a full upsert or a delete");
    }
    if (status.ok() && row.IsGroup()) status = ValidateGroup(row, scratch);
    if (!status.ok()) {
      write.batch_status =
          absl::InvalidArgumentError(absl::StrCat("row ", row_index, ": ", status.message()));
      return;
    }
    write.has_invalid_values |= row.value.size() > tablet_.context().options.max_row_bytes;
    if (row.IsGroup()) {
      write.needs_existing_rows = true;  // Only an evaluation removes the group's header.
      write.has_conditions_or_groups = true;
      schema::VisitWriteRows(schema, row.value, inspect_row);
    } else {
      inspect_row(row);
    }
  }
  if (!reader.ok()) write.batch_status = absl::InvalidArgumentError("malformed write batch");
}

absl::Status WritePipeline::ValidateGroup(const schema::WriteRow& group,
                                          TableMetadata::KeyScratch& scratch) const {
  absl::Status status;
  if (!schema::VisitWriteRows(tablet_.schema(), group.encoded, [&](const schema::WriteRow& row) {
        status.Update(tablet_.ValidateKey(row.key, scratch));
      })) {
    return absl::InvalidArgumentError("malformed atomic group");
  }
  return status.ok() ? schema::ValidateGroup(tablet_.schema(), group) : status;
}

// Covers as much of the queue as one iteration may, so that writes which piled up behind one read
// share the next.
void WritePipeline::StartEvaluation() {
  evaluation_ = std::make_shared<Evaluation>(tablet_.table().schema());
  IndexProposedRows();
  std::vector<const Write*> readers;
  uint64_t total_share_bytes = 0;
  uint64_t covered_bytes = 0;
  for (Write& write : queue_) {
    write.has_tracked_keys = covered_bytes < EvaluationPacer::kMaxBytesPerIteration;
    if (!write.has_tracked_keys) break;
    covered_bytes += write.rows.size();
    if (write.schema_version != tablet_.schema().version()) continue;
    ValidateRows(write, tablet_.loop_key_scratch());
    if (!write.batch_status.ok() || !write.needs_existing_rows) continue;
    readers.push_back(&write);
    evaluation_->key_owners.push_back(write.call);
    total_share_bytes += write.max_merged_bytes;
  }
  queue_.front().starts_evaluation = true;
  storage::ValueLimits limits{
      .byte_count =
          std::max(std::min(total_share_bytes, tablet_.context().options.max_merged_bytes),
                   queue_.front().max_merged_bytes)};
  // All writes of the evaluation share the rows that it reads.
  limits.reads_only_version = std::ranges::none_of(readers, &Write::needs_existing_cells);
  if (queue_.front().reads_first_group) {
    limits.byte_count = std::max<uint64_t>(limits.byte_count, schema::kMaxGroupBytes);
    evaluation_->group_bytes = tablet_.context().merge_budget.ReserveBytes(schema::kMaxGroupBytes);
  }
  // The first value that the first write needs is read whatever its size, so it makes progress.
  evaluation_->remaining_value_bytes = static_cast<int64_t>(limits.byte_count);
  for (const Write* write : readers) {
    if (write->needs_existing_values) TrackKeys(*write, /*reads_values=*/true);
  }
  limits.key_count = evaluation_->unknown_keys.size();
  for (const Write* write : readers) TrackKeys(*write, /*reads_values=*/false);
  if (evaluation_->unknown_keys.empty()) return;
  evaluation_->is_reading = true;
  tablet_.context().row_reader.LookUpRows(
      {tablet_.table().table_id(), /*is_for_writes=*/true}, tablet_.store().CreateLookupView(),
      std::move(evaluation_->unknown_keys), limits,
      [this, evaluation = std::weak_ptr(evaluation_)](const std::vector<std::string>& keys,
                                                      absl::StatusOr<RowReader::Values> values) {
        if (!evaluation.expired()) OnRowsRead(keys, std::move(values));
      },
      limits.key_count > 0 && !evaluation_->group_bytes
          ? std::optional(tablet_.context().merge_budget)
          : std::nullopt);
}

// Tracks either the rows that need existing values, or those that need only existence.
void WritePipeline::TrackKeys(const Write& write, bool reads_values) {
  schema::VisitWriteRows(tablet_.schema(), write.rows, [&](const schema::WriteRow& row) {
    if (!NeedsExistingRow(tablet_.schema(), row) ||
        NeedsExistingValue(tablet_.schema(), row) != reads_values)
      return;
    RowEvaluator::RowState* state = evaluation_->evaluator.TrackKey(row.key);
    if (state == nullptr) return;
    std::string value;
    const bool reads_value = reads_values && evaluation_->remaining_value_bytes >= 0;
    if (const auto proposed = proposed_rows_.find(row.key); proposed != proposed_rows_.end()) {
      if (!proposed->second) return;
      if (reads_value) value = *proposed->second;
    } else {
      const storage::RowPresence presence =
          tablet_.store().LookUpInMemory(row.key, reads_value ? &value : nullptr);
      if (presence == storage::RowPresence::kUnknown)
        evaluation_->unknown_keys.emplace_back(row.key);
      if (presence != storage::RowPresence::kPresent) return;
    }
    evaluation_->remaining_value_bytes -= std::ssize(value);
    *state = std::move(value);
  });
}

void WritePipeline::OnRowsRead(const std::vector<std::string>& keys,
                               absl::StatusOr<RowReader::Values> values) {
  if (values.ok()) {
    for (size_t index = 0; index < keys.size(); ++index) {
      evaluation_->evaluator.SetRowState(keys[index], std::move((*values)[index]));
    }
    evaluation_->is_reading = false;
  } else {
    const proto::TabletError error =
        MakeEvaluationError(tablet_.context().runtime, values.status());
    while (!queue_.empty()) RefuseFirstWrite(error);
    evaluation_.reset();
  }
  ProcessQueue();
}

void WritePipeline::IndexProposedRows() {
  // The indexed proposals are a prefix, apart from repeated attempts, which have no rows.
  auto write = std::find_if(proposals_.rbegin(), proposals_.rend(), [](const Write& proposal) {
                 return proposal.is_indexed;
               }).base();
  for (; write != proposals_.end(); ++write) {
    write->is_indexed = true;
    schema::WriteBatchReader reader(tablet_.schema(), write->logged_rows);
    for (schema::WriteRow row; reader.ReadRow(row);) {
      // Erasing first makes the entry's key point into the latest proposal, like its value.
      proposed_rows_.erase(row.key);
      proposed_rows_.emplace(row.key, row.operation == schema::Operation::kDelete
                                          ? std::nullopt
                                          : std::optional(row.value));
    }
  }
}

void WritePipeline::UnindexProposedRows(const Write& write) {
  schema::WriteBatchReader reader(tablet_.schema(), write.logged_rows);
  for (schema::WriteRow row; reader.ReadRow(row);) {
    const auto entry = proposed_rows_.find(row.key);
    if (entry != proposed_rows_.end() && entry->first.data() == row.key.data()) {
      proposed_rows_.erase(entry);
    }
  }
  if (proposed_rows_.empty()) proposed_rows_.rehash(0);
}

void WritePipeline::ProposeFirstWrite() {
  Write& write = queue_.front();
  TabletCommand command = MakeCommand(write);
  const FeatureLevel level = tablet_.context().host->GetFeatureLevel();
  const bool has_fencing_formats = level >= kFencingFeatureLevel;
  EvaluatedWrite evaluated;
  std::string row_errors;
  if (evaluation_) {
    evaluated = evaluation_->evaluator.EvaluateBatch(
        write.rows, {.has_invalid_values = write.has_invalid_values,
                     .max_bytes = write.rows.size() + write.max_merged_bytes,
                     .max_row_bytes = tablet_.context().options.max_row_bytes,
                     .encodes_error_runs = has_fencing_formats,
                     .reports_ignored_rows =
                         write.call->accepts_ignored_rows() && level >= kRelease06FeatureLevel,
                     .has_read_first_group = write.reads_first_group});
    // Earlier writes have used up the limit on values, so a new evaluation starts with this one.
    if (evaluated.lacks_value && !write.starts_evaluation) return evaluation_.reset();
    // Only a group needs several values to make progress.
    if (evaluated.lacks_first_value) {
      tablet_.context().runtime.metrics.CountEvent("write_evaluations_repeated_total");
      write.reads_first_group = true;
      write.starts_evaluation = false;  // It must pass the check of the budget again.
      return evaluation_.reset();
    }
    if (evaluated.has_deferred_rows) {
      tablet_.context().runtime.metrics.CountEvent("writes_with_deferred_rows_total");
    }
    if (evaluated.rows.size() > write.rows.size()) {
      const uint64_t merged_bytes = evaluated.rows.size() - write.rows.size();
      write.call->AddBytesInFlight(merged_bytes);
      write.merged_bytes = tablet_.context().merge_budget.ReserveBytes(merged_bytes);
    }
    row_errors = evaluated.row_errors.Finish();
    command.row_errors = row_errors;
    command.body = evaluated.rows;
  }
  const bool is_changed =
      evaluation_ && (!command.row_errors.empty() || command.body != write.rows);
  if (write.reads_first_group) evaluation_.reset();  // Frees its values before the rows are copied.
  if (write.task_attempt.job_id != 0 && !write.task_attempt.IsReplicated() && has_fencing_formats &&
      tablet_.attempt_records().NeedsRecord(write.task_attempt)) {
    command.task_attempt = write.task_attempt;
  }
  if (write.payload.empty() || is_changed || command.task_attempt) {
    write.payload = command.Encode();
    std::string().swap(evaluated.rows);  // Likewise. Only the size of `command.body` is used below.
    write.prepared_command = replication::PrepareCommand(write.payload);
  }
  write.logged_rows = write.payload.view().substr(write.payload.size() - command.body.size());
  const absl::StatusOr<replication::Proposal> proposal =
      tablet_.replica().ProposePrepared(std::move(write.prepared_command));
  if (proposal.ok()) {
    write.index = proposal->index;
    MoveFirstWriteToProposals(proposals_.end());
    return;
  }
  // The evaluator now holds the effects of a write that is not in the log.
  evaluation_.reset();
  const proto::TabletError error = tablet_.replica().MakeNotLeaderError();
  while (!queue_.empty()) RefuseFirstWrite(error);
}

void WritePipeline::OnApplied(LogIndex index, Timestamp timestamp, std::string_view row_errors) {
  stall_check_count_ = 0;
  while (!proposals_.empty() && proposals_.front().index == index) {
    const Write& write = proposals_.front();
    if (write.is_indexed) UnindexProposedRows(write);
    if (write.call) write.call->AddOutcome(write.write_index, timestamp, row_errors);
    proposal_writer_ids_.erase(std::ranges::find(proposal_writer_ids_, write.identity.writer_id));
    proposals_.pop_front();
  }
  if (proposals_.empty()) proposal_writer_ids_.clear();  // Frees its allocation.
  if (alterations_.empty() || alterations_.front().index != index) return;
  alterations_.front().on_done(std::nullopt);
  alterations_.pop_front();
  if (!IsIdle()) tablet_.context().runtime.executor.Post(MakeResumeTask());
}

bool WritePipeline::DetectStall() {
  if (proposals_.empty() && (alterations_.empty() || alterations_.front().index == 0)) return false;
  if (stall_check_count_ < kMaxStallCheckCount) ++stall_check_count_;
  return stall_check_count_ == kMaxStallCheckCount;
}

void WritePipeline::ReleaseStalledCalls() {
  const ServerContext& context = tablet_.context();
  const proto::TabletError error = MakeStallError(context.runtime);
  evaluation_.reset();
  while (!queue_.empty()) RefuseFirstWrite(error);
  for (Write& write : proposals_) {
    if (context.stalled_write_budget.IsExhausted()) break;
    if (!write.call) continue;
    context.runtime.metrics.CountEvent("stalled_writes_released_total");
    write.stalled_bytes =
        context.stalled_write_budget.ReserveBytes(sizeof(Write) + write.payload.size());
    write.merged_bytes.reset();
    write.rows = {};
    std::exchange(write.call, nullptr)
        ->AddError(write.write_index, error, /*was_not_logged=*/false);
  }
  if (!alterations_.empty()) ProcessQueue();
}

void WritePipeline::Abort(const proto::TabletError& error) {
  stall_check_count_ = 0;
  evaluation_.reset();
  proposed_rows_ = {};
  proposal_writer_ids_.clear();
  for (const Write& write : std::exchange(proposals_, {})) {
    if (write.call) write.call->AddError(write.write_index, error, /*was_not_logged=*/false);
  }
  while (!queue_.empty()) RefuseFirstWrite(error);
  for (Alteration& alteration : std::exchange(alterations_, {})) alteration.on_done(error);
}

}  // namespace nyala::tserver
