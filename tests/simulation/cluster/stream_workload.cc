#include "simulation/cluster/stream_workload.h"

#include <algorithm>
#include <span>
#include <utility>

#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "base/check.h"

namespace nyala::simulation {

// One stream of one consumer. Its session owns it.
struct StreamWorkload::Run {
  ClientSession& session;
  size_t consumer_index = 0;
  uint64_t remaining_batch_count = 0;
  std::optional<Timestamp> end_timestamp;  // Replaces `remaining_batch_count`.
  client::StatusCallback on_done;
  std::shared_ptr<client::ChangeSource> source;
};

void StreamWorkload::SetStartTimestamp(Timestamp timestamp) {
  for (Consumer& consumer : consumers_) consumer.start_timestamp = timestamp;
}

void StreamWorkload::RunRandomConsumer(ClientSession& session, client::StatusCallback on_done) {
  SeededRandom& random = session.context().random();
  const size_t index = random.GenerateBelow(consumers_.size());
  if (!consumers_[index].run.expired()) return on_done(absl::OkStatus());
  StartRun({session, index, random.GenerateLogUniform(2, 200), std::nullopt, std::move(on_done)});
}

void StreamWorkload::DrainConsumer(ClientSession& session, size_t consumer_index,
                                   client::StatusCallback on_done) {
  const std::vector<Timestamp>& timestamps = table_.write_timestamps();
  StartRun({session, consumer_index, 0, timestamps.empty() ? 0 : std::ranges::max(timestamps),
            std::move(on_done)});
}

void StreamWorkload::StartRun(Run new_run) {
  const auto owned_run = std::make_shared<Run>(std::move(new_run));
  Run& run = *owned_run;
  Consumer& consumer = consumers_[run.consumer_index];
  consumer.run = owned_run;
  run.session.AddObject(owned_run);
  run.session.GetTable(
      table_.name(), [this, &run, &consumer](const absl::StatusOr<client::TableHandleRef>& handle) {
        if (!handle.ok()) return FinishRun(run, handle.status());
        SimulationContext& context = run.session.context();
        if (!consumer.cursor.empty()) context.CountEvent("resumed_streams");
        run.session.core().OpenChangeStream(
            **handle,
            {.start_timestamp = consumer.start_timestamp,
             .cursor = consumer.cursor,
             .consumer_index = static_cast<uint32_t>(run.consumer_index),
             .consumer_count = static_cast<uint32_t>(consumers_.size()),
             .resolved_interval = context.random().GenerateDuration(100ms, 3s),
             .timeout = run.session.GenerateTimeout()},
            [this, &run, &consumer](absl::StatusOr<std::shared_ptr<client::ChangeSource>> source) {
              if (!source.ok()) return HandleError(run, source.status());
              run.source = *std::move(source);
              consumer.start_timestamp.reset();
              consumer.cursor = run.source->GetStartCursor().Encode();
              ReadNextBatch(run);
            });
      });
}

void StreamWorkload::ReadNextBatch(Run& run) {
  if (run.end_timestamp ? history_.GetResolvedTimestamp(run.consumer_index) >= *run.end_timestamp
                        : run.remaining_batch_count-- == 0 || run.session.are_loops_stopped()) {
    return FinishRun(run, absl::OkStatus());
  }
  run.source->ReadBatch(
      run.session.GenerateTimeout(), [this, &run](const absl::StatusOr<ChangeBatch>& batch) {
        SimulationContext& context = run.session.context();
        if (batch.ok()) {
          context.ReportFailure(RecordBatch(run, *batch));
        } else if (!absl::IsUnavailable(batch.status()) || run.end_timestamp) {
          return HandleError(run, batch.status());
        }
        const bool is_slow = !run.end_timestamp && context.random().GenerateBool(5);
        run.session.RunAfterDelay(is_slow ? 4s : 1ms, [this, &run] { ReadNextBatch(run); });
      });
}

absl::Status StreamWorkload::RecordBatch(Run& run, const ChangeBatch& batch) {
  SimulationContext& context = run.session.context();
  Consumer& consumer = consumers_[run.consumer_index];
  const TableDescription& table = *batch.table;
  run.session.logger().LogDebug("consumer %d of %s: %d rows, %d drops, resolved %d",
                                run.consumer_index, table_.name(), batch.rows.row_count(),
                                batch.dropped_ranges.size(), batch.cursor.GetResolvedTimestamp());
  if (table.version < std::exchange(consumer.table_version, table.version)) {
    return absl::InternalError("a change stream returned to an earlier version of its table");
  }
  for (const TableDescription::DroppedRange& drop : batch.dropped_ranges) {
    const auto decode_bound = [&](const std::string& bound, size_t unbounded_key) {
      const auto values = table.partition_schema.DecodeRangeBound(*table.schema, bound).value();
      return values.empty() ? unbounded_key : static_cast<size_t>(std::get<int64_t>(values[0]));
    };
    context.CountEvent("streamed_drops");
    NYALA_RETURN_IF_ERROR(history_.AddDrop(run.consumer_index, decode_bound(drop.range.lower, 0),
                                           decode_bound(drop.range.upper, table_.key_count()),
                                           drop.timestamp));
  }
  for (size_t row_index = 0; row_index < batch.rows.row_count(); ++row_index) {
    NYALA_RETURN_IF_ERROR(RecordRow(run, batch, row_index));
  }
  consumer.cursor = batch.cursor.Encode();
  return history_.AddResolvedTimestamp(run.consumer_index, batch.cursor.GetResolvedTimestamp(),
                                       context.now());
}

absl::Status StreamWorkload::RecordRow(Run& run, const ChangeBatch& batch, size_t row_index) {
  SimulationContext& context = run.session.context();
  Row values;
  for (const schema::ColumnData& column : batch.rows.columns()) {
    values.push_back(schema::DecodeCell(column.kind, column.GetCell(row_index)));
  }
  const bool is_deleted = std::get<bool>(values.back());
  const auto timestamp = static_cast<Timestamp>(std::get<int64_t>(values.end()[-2]));
  values.resize(values.size() - 2);
  const std::span<const Column> columns = std::span(*batch.columns).first(values.size());
  NYALA_ASSIGN_OR_RETURN(const auto row, table_.DecodeRow(columns, values));
  KeyOperation read{.order = {.end_time = context.now(), .snapshot_timestamp = timestamp},
                    .kind = KeyOperation::Kind::kScan,
                    .outcome = KeyOperation::Outcome::kKeyNotFound};
  if (!is_deleted) {
    read.outcome = KeyOperation::Outcome::kSuccess;
    read.columns = row.columns;
    read.cells = row.cells;
    read.extra_generation = WorkloadTable::GetExtraGeneration(columns);
  } else if (std::ranges::any_of(row.cells, &std::optional<int64_t>::has_value)) {
    return absl::InternalError(absl::StrCat("the delete of key ", row.key, " has values"));
  }
  context.CountEvent(is_deleted ? "streamed_deletes" : "streamed_rows");
  return history_.AddVersion(run.consumer_index, row.key, read);
}

void StreamWorkload::HandleError(Run& run, const absl::Status& status) {
  const bool has_expired = absl::IsOutOfRange(status) && table_.has_short_retention();
  const bool was_recovered = may_be_recovered_ && absl::StrContains(status.message(), "recover");
  if (!has_expired && !was_recovered) {
    run.session.CheckIsReadTimeout(status, "a change stream");
    return FinishRun(run, status);
  }
  run.session.context().CountEvent(was_recovered ? "recovered_streams" : "expired_streams");
  history_.AddGap(run.consumer_index);
  consumers_[run.consumer_index] = {};
  FinishRun(run, absl::OkStatus());
}

void StreamWorkload::FinishRun(Run& run, const absl::Status& status) {
  client::StatusCallback on_done = std::move(run.on_done);
  run.session.RemoveObject(&run);
  on_done(status);
}

}  // namespace nyala::simulation
