#include "standby/table_session.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "client/routing/master_client.h"
#include "client/table_description.h"

namespace nyala::standby {

void TableSession::Begin(const proto::StandbyStatus& status, proto::StandbySession session,
                         bool is_promoting, Task on_done) {
  table_id_ = TableId(status.table_id());
  session_id_ = client_.runtime.random.GenerateUint64() | 1;
  session.set_session_id(session_id_);
  proto::AlterTableRequest request;
  proto::StandbyChange& change = *request.mutable_standby_change();
  change.set_expected_session_id(status.state().session().session_id());
  *change.mutable_state()->mutable_session() = std::move(session);
  change.mutable_state()->set_is_promoting(is_promoting);
  SendAlteration(client_, table_id_, std::move(request), options_.work_timeout,
                 failures_.Then([this, on_done = std::move(on_done)](const auto& info) mutable {
                   AdoptTable(info, failures_.Then(std::move(on_done)));
                 }));
}

void TableSession::Alter(proto::AlterTableRequest request, StatusCallback on_done) {
  proto::StandbyChange& change = *request.mutable_standby_change();
  change.set_expected_session_id(session_id_);
  const bool ends_replication = !change.has_state();
  if (change.state().has_progress()) {
    change.mutable_state()->mutable_progress()->set_sequence_number(++sequence_number_);
  }
  has_unresolved_alteration_ = true;
  SendAlteration(client_, table_id_, std::move(request), options_.work_timeout,
                 [this, ends_replication, on_done = std::move(on_done)](const auto& info) mutable {
                   if (info.ok() && !ends_replication) return AdoptTable(*info, std::move(on_done));
                   has_unresolved_alteration_ = client::IsTransient(info.status());
                   on_done(info.status());
                 });
}

void TableSession::AdoptTable(const proto::TableInfo& info, StatusCallback on_done) {
  if (info.standby().session().session_id() != session_id_) {
    return on_done(absl::AbortedError(
        absl::StrCat("another session has taken over standby table '", info.name(), "'")));
  }
  absl::StatusOr<TableDescriptionRef> description = client::DecodeTableInfo(info);
  if (!description.ok()) return on_done(description.status());
  if (std::cmp_not_equal((*description)->schema->column_count(),
                         info.standby().source_column_ids_size())) {
    return on_done(absl::DataLossError(
        "the catalog does not map the standby's columns to the source's; run `nyala replication "
        "drop`, drop the table, and create its replication again"));
  }
  client_.core.OpenTable(
      table_id_, options_.work_timeout,
      [this, description = *std::move(description), state = info.standby(),
       on_done = std::move(on_done)](const auto& table) mutable {
        if (!table.ok()) return on_done(table.status());
        client_.table = *table;
        client_.core.SetTaskAttempt(TaskAttempt::MakeReplicated(description->schema->version()));
        description_ = std::move(description);
        state_ = std::move(state);
        sequence_number_ = std::max(sequence_number_, state_.progress().sequence_number());
        has_unresolved_alteration_ = false;
        on_done(absl::OkStatus());
      });
}

void TableSession::ReportProgress(proto::StandbyProgress progress) {
  SendReport(std::move(progress), /*ignores_refusal=*/false);
}

void TableSession::RenewLease() { SendReport(state_.progress(), /*ignores_refusal=*/true); }

void TableSession::SendReport(proto::StandbyProgress progress, bool ignores_refusal) {
  if (has_unresolved_alteration_ || std::exchange(is_reporting_, true)) return;
  proto::ReportStandbyProgressRequest request;
  request.set_table_id(table_id_.value());
  request.set_session_id(session_id_);
  progress.set_sequence_number(++sequence_number_);
  *request.mutable_progress() = std::move(progress);
  client_.core.GetMasterClient().Call<proto::ReportStandbyProgressResponse>(
      proto::METHOD_REPORT_STANDBY_PROGRESS, std::move(request),
      client_.runtime.clock.GetMonotonicTime() + options_.report_interval * 2,
      [this, ignores_refusal](const auto& response) {
        is_reporting_ = false;
        if (!response.ok() && !ignores_refusal && !client::IsTransient(response.status())) {
          failures_.Fail(response.status());
        }
      });
}

void TableSession::WriteRows(std::vector<RowSlice> slices, std::vector<schema::ColumnId> column_ids,
                             bool skips_missing_ranges, Task on_done) {
  // The cached description is newer once the session is superseded, and may have other types.
  if (client_.table->GetDescription()->schema->version() != description_->schema->version()) {
    return failures_.Fail(absl::AbortedError("the standby table has a new schema version"));
  }
  uint64_t byte_count = 1 * kKiB;
  for (const RowSlice& slice : slices) byte_count += slice.EstimateBytes();
  write_bytes_ += byte_count;
  RowBatch rows =
      MakeReplicatedRows(*description_->schema, std::move(column_ids), std::move(slices));
  client_.runtime.metrics.GetMetric("replicator_rows_sent_total")
      .Add(static_cast<int64_t>(rows.GetRowCount()));
  client_.core.Write(
      client::PrepareWrite(*client_.table, Operation::kUpsert, std::move(rows)),
      options_.work_timeout,
      [this, byte_count, skips_missing_ranges,
       on_done = failures_.Then(std::move(on_done))](const WriteResult& result) mutable {
        write_bytes_ -= byte_count;
        const bool lacks_only_ranges =
            result.outcome == WriteOutcome::kRowErrors &&
            std::ranges::all_of(result.row_errors, [](const RowError& error) {
              return error.code == RowError::Code::kNoRange;
            });
        on_done(lacks_only_ranges && skips_missing_ranges ? absl::OkStatus() : result.status);
      });
}

}  // namespace nyala::standby
