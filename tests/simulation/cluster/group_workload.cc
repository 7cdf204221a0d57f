#include "simulation/cluster/group_workload.h"

#include <algorithm>
#include <memory>
#include <string>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "simulation/cluster/row_workload.h"
#include "simulation/cluster/split_workload.h"

namespace nyala::simulation {
namespace {

using Kind = KeyOperation::Kind;
using Outcome = KeyOperation::Outcome;
using Step = GroupOperation::Step;

Value EncodeCell(std::optional<int64_t> cell) { return cell ? Value(*cell) : Value(); }

PrimaryKey MakePrimaryKey(size_t group, size_t item) {
  return {static_cast<int64_t>(group), static_cast<int64_t>(item)};
}

RowOperation EncodeStep(size_t group, const Step& step) {
  const PrimaryKey key = MakePrimaryKey(group, step.item);
  std::vector<std::optional<Value>> values(key.begin(), key.end());
  for (const ValueColumn column : {kTagColumn, kCounterColumn}) {
    values.emplace_back();
    if (step.operation.columns[column]) values.back() = EncodeCell(step.operation.cells[column]);
  }
  RowOperation result{
      ConvertKind(step.operation.kind),
      RowBatchBuilder({"group", "item", "tag", "counter"}).AddRow(std::move(values)).Finish()};
  if (const std::optional<RowCondition>& condition = step.operation.condition) {
    result.expected = RowBatchBuilder({"tag"}).AddRow({EncodeCell(condition->cell)}).Finish();
  }
  return result;
}

// `row` has all columns of the table.
KeyOperation DecodeRead(Kind kind, const std::optional<Row>& row) {
  KeyOperation read{.kind = kind, .outcome = row ? Outcome::kSuccess : Outcome::kKeyNotFound};
  if (!row) return read;
  for (const ValueColumn column : {kTagColumn, kCounterColumn}) {
    read.columns.set(column);
    if (const auto* cell = std::get_if<int64_t>(&row->at(2 + column))) read.cells[column] = *cell;
  }
  return read;
}

}  // namespace

struct GroupWorkload::PendingWrite {
  ClientSession& session;
  size_t group;
  std::optional<GroupOperation>& slot;
  int remaining_retry_count;
  client::StatusCallback on_done;
};

struct GroupWorkload::PendingScan {
  ClientSession& session;
  client::StatusCallback on_done;
  std::optional<Duration> start_time = std::nullopt;  // Unless the timestamp was requested.
  Timestamp timestamp = 0;
  client::ScanStream* stream = nullptr;  // Owned by `session`.
  std::array<std::array<std::optional<Row>, kGroupItemCount>, kGroupCount> rows = {};
};

GroupWorkload::GroupWorkload(uint32_t replication_factor, SeededRandom& random)
    : definition_{.name = "groups",
                  .columns = {{.name = "group"},
                              {.name = "item"},
                              {.name = "tag"},
                              {.name = "counter", .default_bytes = std::string(8, '\0')}},
                  .primary_key = {"group", "item"},
                  .replication_factor = replication_factor,
                  .atomic_key_columns = {"group"}} {
  if (random.GenerateBool()) {
    definition_.hash_columns = {"group"};
    definition_.hash_bucket_count = 2;
  }
}

Step GroupWorkload::GenerateStep(SimulationContext& context, size_t group) {
  static constexpr std::array kKinds = {Kind::kUpsert, Kind::kUpsert, Kind::kUpsert,
                                        Kind::kUpsert, Kind::kUpdate, Kind::kIncrement,
                                        Kind::kDelete};
  SeededRandom& random = context.random();
  Step step{random.GenerateBelow(kGroupItemCount), {.kind = random.ChooseElement(kKinds)}};
  KeyOperation& operation = step.operation;
  const std::optional<int64_t> recent_tag = recent_tags_[group][step.item];
  if (!recent_tag && operation.kind != Kind::kUpsert && random.GenerateBool(80)) {
    operation.kind = Kind::kInsert;
  }
  if (operation.kind != Kind::kDelete) {
    operation.columns[kTagColumn] = operation.kind != Kind::kIncrement;
    operation.columns[kCounterColumn] = operation.kind == Kind::kIncrement || random.GenerateBool();
  }
  for (const ValueColumn column : {kTagColumn, kCounterColumn}) {
    if (operation.columns[column]) operation.cells[column] = context.GenerateToken();
  }
  if (operation.kind != Kind::kInsert && random.GenerateBool(30)) {
    operation.condition = {kTagColumn, random.GenerateBool(90) ? recent_tag : std::nullopt};
  }
  return step;
}

void GroupWorkload::RunRandomWrite(ClientSession& session, client::StatusCallback on_done) {
  session.GetTable(definition_.name, [this, &session, on_done = std::move(on_done)](
                                         absl::StatusOr<client::TableHandleRef> handle) mutable {
    if (!handle.ok()) return on_done(handle.status());
    SimulationContext& context = session.context();
    SeededRandom& random = context.random();
    const size_t group = random.GenerateBelow(kGroupCount);
    const bool is_atomic = random.GenerateBool(80);
    GroupOperation operation{
        .order = {.start_time = context.now(),
                  .is_outcome_unknown = true,
                  .sequence_id = session.id(),
                  .sequence_number = static_cast<uint64_t>(context.GenerateToken())}};
    std::vector<RowOperation> rows;
    for (uint64_t count = is_atomic ? random.GenerateInRange(1, 5) : 1; count > 0; --count) {
      rows.push_back(EncodeStep(group, operation.steps.emplace_back(GenerateStep(context, group))));
    }
    SendWrite(std::make_shared<PendingWrite>(
                  PendingWrite{session, group, histories_[group].emplace_back(std::move(operation)),
                               random.GenerateBool(10) ? 0 : 10, std::move(on_done)}),
              is_atomic ? client::PrepareAtomicWrite(**handle, std::move(rows))
                        : client::PrepareWrite(**handle, std::move(rows.front())));
  });
}

void GroupWorkload::SendWrite(std::shared_ptr<PendingWrite> write,
                              std::shared_ptr<client::WriteOperation> operation) {
  ClientSession& session = write->session;
  session.core().Write(
      std::move(operation), session.GenerateTimeout(),
      [this, write = std::move(write)](const WriteResult& result) {
        if (result.outcome != WriteOutcome::kUnknown) {
          RecordWriteResult(*write, result);
        } else if (write->remaining_retry_count-- > 0) {
          write->session.context().CountEvent("unknown_group_write_retries");
          return write->session.RunAfterDelay(
              2s, [this, write, operation = result.operation] { SendWrite(write, operation); });
        }
        write->on_done(result.status);
      });
}

void GroupWorkload::RecordWriteResult(PendingWrite& write, const WriteResult& result) {
  SimulationContext& context = write.session.context();
  if (result.outcome == WriteOutcome::kNotApplied) {
    write.slot.reset();
    return write.session.CheckIsTimeout(result.status, "an atomic write");
  }
  auto& [order, steps] = write.slot.value();
  order.is_outcome_unknown = false;
  order.end_time = context.now();
  write.session.CheckMajorityWasReachable(order.start_time, "an atomic write");
  if (result.outcome == WriteOutcome::kApplied) {
    context.CountEvent("group_writes_applied");
    order.write_timestamp = write_timestamps_.emplace_back(result.timestamp);
    for (const auto& [item, step] : steps) {
      if (step.kind != Kind::kIncrement) recent_tags_[write.group][item] = step.cells[kTagColumn];
    }
    return;
  }
  context.CountEvent("group_writes_rejected");
  std::vector<RowError> causes = result.row_errors;
  std::erase_if(causes,
                [](const RowError& error) { return error.code == RowError::Code::kNotWritten; });
  const std::optional<Outcome> outcome =
      causes.size() == 1 ? ConvertRejection(causes.front().code) : std::nullopt;
  if (result.row_errors.size() != steps.size() || !outcome) {
    return context.ReportFailure(
        absl::StrCat("an atomic write has unexpected row errors: ", result.status.message()));
  }
  steps.resize(causes.front().index + 1);
  steps.back().operation.outcome = *outcome;
}

void GroupWorkload::RunRandomGet(ClientSession& session, client::StatusCallback on_done) {
  session.GetTable(definition_.name, [this, &session, on_done = std::move(on_done)](
                                         absl::StatusOr<client::TableHandleRef> handle) mutable {
    if (!handle.ok()) return on_done(handle.status());
    SimulationContext& context = session.context();
    const size_t group = context.random().GenerateBelow(kGroupCount);
    const size_t item = context.random().GenerateBelow(kGroupItemCount);
    session.core().GetRows(
        **handle, {MakePrimaryKey(group, item)}, session.GenerateTimeout(),
        [this, &session, group, item, start_time = context.now(),
         on_done = std::move(on_done)](const absl::StatusOr<GetResult>& result) mutable {
          if (result.ok()) {
            const KeyOperation read = DecodeRead(Kind::kGet, result->rows.at(0));
            recent_tags_[group][item] = read.cells[kTagColumn];
            histories_[group].emplace_back(
                GroupOperation{{start_time, session.context().now()}, {{item, read}}});
          } else {
            session.CheckIsReadTimeout(result.status(), "GetRows");
          }
          on_done(result.status());
        });
  });
}

void GroupWorkload::RunScan(ClientSession& session, bool may_be_historical,
                            client::StatusCallback on_done) {
  const auto scan = std::make_shared<PendingScan>(PendingScan{session, std::move(on_done)});
  session.GetTable(definition_.name, [this, scan, may_be_historical](const auto& handle) {
    if (!handle.ok()) return scan->on_done(handle.status());
    SeededRandom& random = scan->session.context().random();
    ScanOptions options{.timeout = scan->session.GenerateTimeout(), .replicas = ScanReplicas::kAny};
    if (may_be_historical && !write_timestamps_.empty() && random.GenerateBool(40)) {
      const size_t age = random.GenerateLogUniform(1, write_timestamps_.size());
      options.timestamp = write_timestamps_[write_timestamps_.size() - age];
    } else {
      scan->start_time = scan->session.context().now();
    }
    scan->session.core().OpenScan(**handle, std::move(options), [this, scan](const auto& stream) {
      if (!stream.ok()) {
        scan->session.CheckIsReadTimeout(stream.status(), "Scan");
        return scan->on_done(stream.status());
      }
      scan->stream = stream->get();
      scan->session.AddObject(*stream);
      scan->timestamp = scan->stream->GetTimestamp();
      ReadNextBatch(scan);
    });
  });
}

void GroupWorkload::ReadNextBatch(const std::shared_ptr<PendingScan>& scan) {
  scan->stream->ReadBatch([this, scan](absl::StatusOr<std::optional<ColumnBatch>> batch) {
    scan->session.RunAfterDelay(1ms, [this, scan, batch = std::move(batch)] {
      if (!batch.ok() || !batch->has_value()) {
        scan->session.RemoveObject(scan->stream);
        batch.ok() ? RecordScan(*scan) : scan->session.CheckIsReadTimeout(batch.status(), "Scan");
        return scan->on_done(batch.status());
      }
      for (size_t row_index = 0; row_index < (*batch)->row_count(); ++row_index) {
        Row row;
        for (const schema::ColumnData& column : (*batch)->columns()) {
          row.push_back(schema::DecodeCell(column.kind, column.GetCell(row_index)));
        }
        auto& slot = scan->rows.at(std::get<int64_t>(row[0])).at(std::get<int64_t>(row[1]));
        NYALA_CHECK(!slot, "a scan of the groups returned a key twice");
        slot = std::move(row);
      }
      ReadNextBatch(scan);
    });
  });
}

void GroupWorkload::RecordScan(const PendingScan& scan) {
  scan.session.context().CountEvent("group_scans");
  for (size_t group = 0; group < kGroupCount; ++group) {
    const Duration end_time = scan.session.context().now();
    GroupOperation read{{.end_time = end_time, .snapshot_timestamp = scan.timestamp}};
    for (size_t item = 0; item < kGroupItemCount; ++item) {
      read.steps.push_back({item, DecodeRead(Kind::kScan, scan.rows[group][item])});
    }
    histories_[group].emplace_back(read);
    if (!scan.start_time) continue;
    // A later scan may choose a lower timestamp, so being current is a second operation.
    read.order = {*scan.start_time, end_time};
    histories_[group].emplace_back(std::move(read));
  }
}

void GroupWorkload::RunRandomSplit(ClientSession& session, client::StatusCallback on_done) {
  session.GetTable(definition_.name, [&session, on_done = std::move(on_done)](
                                         absl::StatusOr<client::TableHandleRef> handle) mutable {
    if (!handle.ok()) return on_done(handle.status());
    SeededRandom& random = session.context().random();
    const size_t group = random.GenerateBelow(kGroupCount);
    SplitTablets(session, **handle, {MakePrimaryKey(group, random.GenerateBelow(kGroupItemCount))},
                 /*may_lack_range=*/false, std::move(on_done));
  });
}

absl::Status GroupWorkload::Check() const {
  for (size_t group = 0; group < kGroupCount; ++group) {
    const absl::Status status = CheckGroupHistory(histories_[group]);
    if (status.ok()) continue;
    return absl::InternalError(absl::StrCat("group ", group, ": ", status.message()));
  }
  return absl::OkStatus();
}

}  // namespace nyala::simulation
