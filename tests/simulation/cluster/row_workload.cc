#include "simulation/cluster/row_workload.h"

#include <array>
#include <numeric>
#include <utility>

#include "base/check.h"

namespace nyala::simulation {
namespace {

using Kind = KeyOperation::Kind;
using Outcome = KeyOperation::Outcome;

struct RowWrite {
  size_t key;
  KeyOperation operation;
};

struct PendingWrite {
  ClientSession& session;
  WorkloadTable& table;
  Duration start_time;
  std::vector<TableHistory::OperationSlot*> slots;  // By row index.
  client::StatusCallback on_done;
};

std::vector<size_t> GenerateKeys(const WorkloadTable& table, SeededRandom& random) {
  std::vector<size_t> keys(random.GenerateBool() ? 1 : random.GenerateLogUniform(1, 12));
  for (size_t& key : keys) key = table.GenerateKey(random);
  return keys;
}

std::vector<size_t> ListAllKeys(const WorkloadTable& table) {
  std::vector<size_t> keys(table.key_count());
  std::iota(keys.begin(), keys.end(), 0);
  return keys;
}

// Every value is unique, so that a read identifies the writes before it.
KeyOperation GenerateRow(SimulationContext& context, Kind kind, bool may_write_extra) {
  SeededRandom& random = context.random();
  KeyOperation operation{.kind = kind};
  if (kind == Kind::kIncrement) {
    operation.columns.set(kCounterColumn);
    operation.cells[kCounterColumn] = random.GenerateInRange(1, 1'000'000);
  } else if (kind != Kind::kDelete) {
    operation.columns =
        random.GenerateBool() ? ColumnSet().set() : ColumnSet(random.GenerateUint64());
    if (!may_write_extra) operation.columns.reset(kExtraColumn);
    if (operation.columns.none()) operation.columns.set(kTagColumn);
    for (size_t column = 0; column < kValueColumnCount; ++column) {
      if (operation.columns[column] && (column == kCounterColumn || random.GenerateBool(90))) {
        operation.cells[column] = context.GenerateToken();
      }
    }
  }
  return operation;
}

RowBatch EncodeRows(const WorkloadTable& table, const std::vector<RowWrite>& rows) {
  ColumnSet used_columns;
  for (const RowWrite& row : rows) used_columns |= row.operation.columns;
  std::vector<std::string> column_names = {"id", "label"};
  for (size_t column = 0; column < kValueColumnCount; ++column) {
    if (used_columns[column]) column_names.emplace_back(kValueColumnNames[column]);
  }
  RowBatchBuilder builder(std::move(column_names));
  for (const auto& [key, operation] : rows) {
    const PrimaryKey primary_key = WorkloadTable::MakePrimaryKey(key);
    std::vector<std::optional<Value>> values(primary_key.begin(), primary_key.end());
    for (size_t column = 0; column < kValueColumnCount; ++column) {
      if (used_columns[column]) values.emplace_back();
      if (operation.columns[column]) {
        values.back() = table.EncodeCell(static_cast<ValueColumn>(column), operation.cells[column]);
      }
    }
    builder.AddRow(std::move(values));
  }
  return builder.Finish();
}

// Either all rows have a condition on the same column, or none has one.
std::optional<RowBatch> EncodeConditions(const WorkloadTable& table,
                                         const std::vector<RowWrite>& rows) {
  const std::optional<RowCondition>& first = rows.front().operation.condition;
  if (!first) return std::nullopt;
  RowBatchBuilder builder({kValueColumnNames[first->column]});
  for (const RowWrite& row : rows) {
    builder.AddRow({table.EncodeCell(first->column, row.operation.condition.value().cell)});
  }
  return builder.Finish();
}

// The only invalid write of this workload is one that names `extra` while that column is missing.
void CheckColumnMayBeMissing(PendingWrite& write, const std::string& message) {
  write.session.context().CountEvent("writes_to_missing_column");
  if (!write.table.has_alterations() ||
      !write.table.history().MayHaveHadGeneration(0, write.start_time)) {
    write.session.context().ReportFailure(
        absl::StrCat("a valid write to ", write.table.name(), " was refused: ", message));
  }
}

void RecordRowError(PendingWrite& write, const RowError& error) {
  TableHistory::OperationSlot& slot = *write.slots.at(error.index);
  NYALA_CHECK(slot.has_value(), "row ", error.index, " has two errors");
  slot->order.write_timestamp.reset();
  if (const std::optional<Outcome> outcome = ConvertRejection(error.code)) {
    slot->outcome = *outcome;
    if (outcome == Outcome::kConditionFailed)
      write.session.context().CountEvent("conditions_failed");
    // The row reached no tablet, so it has no position among the client's other writes.
    if (outcome == Outcome::kNoRange) slot->order.sequence_id = 0;
  } else {
    CheckColumnMayBeMissing(write, error.message);
    slot.reset();
  }
}

void RecordDefiniteResult(PendingWrite& write, const WriteResult& result) {
  SimulationContext& context = write.session.context();
  if (result.outcome == WriteOutcome::kNotApplied) {
    context.CountEvent("writes_not_applied");
    for (TableHistory::OperationSlot* slot : write.slots) slot->reset();
    if (absl::IsInvalidArgument(result.status)) {
      CheckColumnMayBeMissing(write, result.status.ToString());
    } else {
      write.session.CheckIsTimeout(result.status, "Write");
    }
    return;
  }
  for (TableHistory::OperationSlot* slot : write.slots) {
    OrderConstraints& order = slot->value().order;
    order.is_outcome_unknown = false;
    order.end_time = context.now();
    order.write_timestamp = result.timestamp;
  }
  for (const RowError& error : result.row_errors) RecordRowError(write, error);
  if (result.row_errors.size() < write.slots.size()) {
    context.CountEvent("writes_acknowledged");
    write.session.CheckMajorityWasReachable(write.start_time, "Write");
    write.table.write_timestamps().push_back(result.timestamp);
    if (*write.slots.front() && (*write.slots.front())->condition)
      context.CountEvent("conditional_writes_applied");
  }
}

void SendWrite(std::unique_ptr<PendingWrite> pending_write,
               std::shared_ptr<client::WriteOperation> operation, int remaining_retry_count) {
  ClientSession& session = pending_write->session;
  session.core().Write(
      std::move(operation), session.GenerateTimeout(),
      [&session, write = std::move(pending_write),
       remaining_retry_count](WriteResult result) mutable {
        session.logger().LogDebug("write to %s from %d us: timestamp %d, %s", write->table.name(),
                                  write->start_time / 1us, result.timestamp,
                                  result.status.ToString());
        session.context().CheckWriteLatency(write->table.name(), write->start_time);
        if (result.outcome != WriteOutcome::kUnknown) {
          RecordDefiniteResult(*write, result);
          write->on_done(result.outcome == WriteOutcome::kRowErrors ? absl::OkStatus()
                                                                    : result.status);
        } else if (remaining_retry_count == 0) {
          session.context().CountEvent("writes_left_unknown");
          write->on_done(result.status);
        } else {
          session.context().CountEvent("unknown_write_retries");
          session.RunAfterDelay(
              2s, [write = std::move(write), operation = std::move(result.operation),
                   remaining_retry_count]() mutable {
                SendWrite(std::move(write), std::move(operation), remaining_retry_count - 1);
              });
        }
      });
}

void WriteRows(ClientSession& session, WorkloadTable& table, std::vector<RowWrite> rows,
               int retry_count, client::StatusCallback on_done) {
  session.GetTable(table.name(), [&session, &table, rows = std::move(rows), retry_count,
                                  on_done = std::move(on_done)](
                                     absl::StatusOr<client::TableHandleRef> handle) mutable {
    if (!handle.ok()) return on_done(handle.status());
    SimulationContext& context = session.context();
    auto write = std::make_unique<PendingWrite>(
        PendingWrite{session, table, context.now(), {}, std::move(on_done)});
    for (auto& [key, operation] : rows) {
      operation.order = {.start_time = context.now(),
                         .is_outcome_unknown = true,
                         .sequence_id = session.id(),
                         .sequence_number = static_cast<uint64_t>(context.GenerateToken())};
      write->slots.push_back(&table.history().AddOperation(key, operation));
    }
    SendWrite(
        std::move(write),
        client::PrepareWrite(**handle, {ConvertKind(rows.front().operation.kind),
                                        EncodeRows(table, rows), EncodeConditions(table, rows)}),
        retry_count);
  });
}

absl::Status RecordGet(WorkloadTable& table, const std::vector<size_t>& keys,
                       const GetResult& result, const OrderConstraints& order) {
  const std::vector<Column>& columns = result.table->schema->columns();
  for (size_t index = 0; index < keys.size(); ++index) {
    KeyOperation operation{.order = order, .kind = Kind::kGet, .outcome = Outcome::kKeyNotFound};
    if (const std::optional<Row>& values = result.rows.at(index)) {
      NYALA_ASSIGN_OR_RETURN(const auto row, table.DecodeRow(columns, *values));
      if (row.key != keys[index]) {
        return absl::InternalError(absl::StrCat("a get of key ", keys[index], " gave ", row.key));
      }
      operation.outcome = Outcome::kSuccess;
      operation.columns = row.columns;
      operation.cells = row.cells;
      operation.extra_generation = WorkloadTable::GetExtraGeneration(columns);
    }
    table.history().AddOperation(keys[index], operation);
  }
  return absl::OkStatus();
}

void GetKeys(ClientSession& session, WorkloadTable& table, std::vector<size_t> keys,
             client::StatusCallback on_done) {
  session.GetTable(
      table.name(), [&session, &table, keys = std::move(keys), on_done = std::move(on_done)](
                        absl::StatusOr<client::TableHandleRef> handle) mutable {
        if (!handle.ok()) return on_done(handle.status());
        std::vector<PrimaryKey> primary_keys;
        primary_keys.reserve(keys.size());
        for (const size_t key : keys) primary_keys.push_back(WorkloadTable::MakePrimaryKey(key));
        session.core().GetRows(
            **handle, primary_keys, session.GenerateTimeout(),
            [&session, &table, keys = std::move(keys), start_time = session.context().now(),
             on_done = std::move(on_done)](const absl::StatusOr<GetResult>& result) mutable {
              SimulationContext& context = session.context();
              if (result.ok()) {
                context.CountEvent("gets");
                session.CheckMajorityWasReachable(start_time, "GetRows");
                context.ReportFailure(RecordGet(table, keys, *result, {start_time, context.now()}));
              } else {
                session.CheckIsReadTimeout(result.status(), "GetRows");
              }
              on_done(result.status());
            });
      });
}

}  // namespace

Operation ConvertKind(Kind kind) {
  static constexpr std::array kOperations = {Operation::kInsert, Operation::kUpsert,
                                             Operation::kUpdate, Operation::kDelete,
                                             Operation::kIncrement};
  return kOperations.at(static_cast<size_t>(kind));
}

std::optional<Outcome> ConvertRejection(RowError::Code code) {
  switch (code) {
    case RowError::Code::kKeyExists:
      return Outcome::kKeyExists;
    case RowError::Code::kKeyNotFound:
      return Outcome::kKeyNotFound;
    case RowError::Code::kNoRange:
      return Outcome::kNoRange;
    case RowError::Code::kConditionFailed:
      return Outcome::kConditionFailed;
    default:
      return std::nullopt;
  }
}

void RunRandomWrite(ClientSession& session, WorkloadTable& table, client::StatusCallback on_done) {
  static constexpr std::array kKinds = {Kind::kInsert,    Kind::kUpsert,   Kind::kUpsert,
                                        Kind::kUpsert,    Kind::kUpdate,   Kind::kDelete,
                                        Kind::kIncrement, Kind::kIncrement};
  SeededRandom& random = session.context().random();
  const Kind kind = random.ChooseElement(kKinds);
  const bool may_write_extra = table.has_alterations() && random.GenerateBool(30);
  std::vector<RowWrite> rows;
  for (const size_t key : GenerateKeys(table, random)) {
    rows.push_back({key, GenerateRow(session.context(), kind, may_write_extra)});
  }
  if (kind != Kind::kInsert && random.GenerateBool(25)) {
    const auto column = static_cast<ValueColumn>(
        random.GenerateBelow(may_write_extra ? kValueColumnCount : kExtraColumn));
    for (auto& [key, operation] : rows) {
      operation.condition = {column, table.history().FindRecentCell(key, column)};
    }
  }
  const int retry_count = random.GenerateBool(10) ? 0 : 10;
  WriteRows(session, table, std::move(rows), retry_count, std::move(on_done));
}

void WriteAllKeys(ClientSession& session, WorkloadTable& table, client::StatusCallback on_done) {
  std::vector<RowWrite> rows;
  for (const size_t key : ListAllKeys(table)) {
    KeyOperation operation{.kind = Kind::kUpsert};
    operation.columns.set(kTagColumn);
    operation.cells[kTagColumn] = session.context().GenerateToken();
    rows.push_back({key, operation});
  }
  WriteRows(session, table, std::move(rows), /*retry_count=*/0, std::move(on_done));
}

void RunRandomGet(ClientSession& session, WorkloadTable& table, client::StatusCallback on_done) {
  GetKeys(session, table, GenerateKeys(table, session.context().random()), std::move(on_done));
}

void GetAllKeys(ClientSession& session, WorkloadTable& table, client::StatusCallback on_done) {
  GetKeys(session, table, ListAllKeys(table), std::move(on_done));
}

}  // namespace nyala::simulation
