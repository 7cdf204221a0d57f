#include "simulation/cluster/scan_workload.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace nyala::simulation {

struct ScanWorkload::RunningScan {
  ClientSession& session;
  Duration start_time;
  bool has_chosen_timestamp;  // The client chose it, so it covers every earlier write.
  const Result* earlier_result;
  client::StatusCallback on_done;
  Result result;
  std::optional<ModelQuery> model_query;
  std::vector<Row> query_rows;           // With `model_query`, instead of `result.rows`.
  client::ScanStream* stream = nullptr;  // Owned by `session`.
  Timestamp timestamp = 0;
  std::vector<Column> columns;
  std::vector<std::string> unread_tokens;
};

void ScanWorkload::RunRandomScan(ClientSession& session, client::StatusCallback on_done) {
  SeededRandom& random = session.context().random();
  if (random.GenerateBool(30)) return RepeatRandomScan(session, std::move(on_done));
  if (random.GenerateBool(25)) return QueryRandomResult(session, std::move(on_done));
  Query query = GenerateQuery(random);
  const std::vector<Timestamp>& timestamps = table_.write_timestamps();
  if (!timestamps.empty() && random.GenerateBool()) {
    query.timestamp =
        timestamps[timestamps.size() - random.GenerateLogUniform(1, timestamps.size())];
  }
  Scan(session, query, nullptr, std::move(on_done));
}

void ScanWorkload::ScanAllRows(ClientSession& session, client::StatusCallback on_done) {
  Scan(session, {.end_key = table_.key_count()}, nullptr, std::move(on_done));
}

void ScanWorkload::RepeatRandomScan(ClientSession& session, client::StatusCallback on_done) {
  if (results_.empty()) return on_done(absl::OkStatus());
  const Result& earlier_result = SelectEarlierResult(session.context().random());
  Scan(session, earlier_result.query, &earlier_result, std::move(on_done));
}

void ScanWorkload::QueryRandomResult(ClientSession& session, client::StatusCallback on_done) {
  if (results_.empty()) return ScanAllRows(session, std::move(on_done));
  SeededRandom& random = session.context().random();
  const Result& earlier_result = SelectEarlierResult(random);
  if (earlier_result.query.projection || earlier_result.query.limit)
    return ScanAllRows(session, std::move(on_done));
  ModelQuery model_query = GenerateModelQuery(random, earlier_result.rows);
  Query query = earlier_result.query;
  query.is_ordered &= !model_query.query.IsReduction();
  Scan(session, query, &earlier_result, std::move(on_done), std::move(model_query));
}

const ScanWorkload::Result& ScanWorkload::SelectEarlierResult(SeededRandom& random) const {
  return results_[results_.size() - random.GenerateLogUniform(1, results_.size())];
}

ScanWorkload::Query ScanWorkload::GenerateQuery(SeededRandom& random) const {
  Query query{.end_key = table_.key_count(), .is_ordered = random.GenerateBool(30)};
  if (random.GenerateBool()) {
    query.start_key = random.GenerateBelow(table_.key_count());
    query.end_key = random.GenerateInRange(query.start_key + 1, table_.key_count());
  }
  if (random.GenerateBool(30)) {
    query.projection = ColumnSet(random.GenerateUint64()).reset(kExtraColumn);
  }
  if (random.GenerateBool(30)) {
    query.filter = {random.GenerateBool() ? kTagColumn : kCounterColumn,
                    static_cast<int64_t>(random.GenerateLogUniform(64, 65'536))};
  }
  if (query.is_ordered && random.GenerateBool(30)) query.limit = random.GenerateLogUniform(1, 32);
  return query;
}

ScanOptions ScanWorkload::MakeOptions(const Query& query) {
  ScanOptions options{
      .timestamp = query.timestamp, .limit = query.limit, .is_ordered = query.is_ordered};
  options.has_repeatable_order = query.end_key % 2 == 1;  // An arbitrary share of the queries.
  if (query.start_key > 0) {
    options.filters.push_back(
        {"id", PredicateKind::kGreaterOrEqual, {static_cast<int64_t>(query.start_key)}});
  }
  options.filters.push_back({"id", PredicateKind::kLess, {static_cast<int64_t>(query.end_key)}});
  if (query.filter) {
    options.filters.push_back({kValueColumnNames[query.filter->column],
                               PredicateKind::kGreaterOrEqual,
                               {query.filter->bound}});
  }
  if (query.projection) {
    std::vector<std::string>& names = options.columns.emplace(1, "id");
    for (size_t column = 0; column < kValueColumnCount; ++column) {
      if ((*query.projection)[column]) names.emplace_back(kValueColumnNames[column]);
    }
  }
  return options;
}

void ScanWorkload::Scan(ClientSession& session, const Query& query, const Result* earlier_result,
                        client::StatusCallback on_done, std::optional<ModelQuery> model_query) {
  auto scan = std::make_unique<RunningScan>(RunningScan{session,
                                                        session.context().now(),
                                                        !query.timestamp,
                                                        earlier_result,
                                                        std::move(on_done),
                                                        {query},
                                                        std::move(model_query)});
  session.GetTable(table_.name(), [this, &session, scan = std::move(scan)](
                                      absl::StatusOr<client::TableHandleRef> handle) mutable {
    if (!handle.ok()) return scan->on_done(handle.status());
    ScanOptions options = MakeOptions(scan->result.query);
    options.timeout = session.GenerateTimeout();
    // A repetition draws again, so it compares the replicas with each other.
    options.replicas = static_cast<ScanReplicas>(
        session.context().random().GenerateBelow(static_cast<uint64_t>(ScanReplicas::kAny) + 1));
    options.defers_read_ahead = session.context().random().GenerateBool();
    if (scan->model_query) {
      options.columns.emplace(1, "id");
      options.query = scan->model_query->query;
      options.has_repeatable_order &= !options.query.IsReduction();
    }
    if (options.is_ordered || options.query.IsReduction() ||
        session.context().random().GenerateBool(80)) {
      session.core().OpenScan(**handle, std::move(options), MakeOpenCallback(std::move(scan)));
      return;
    }
    session.core().CreateScanTokens(
        **handle, std::move(options),
        [this, scan = std::move(scan)](absl::StatusOr<ScanTokens> tokens) mutable {
          if (!tokens.ok()) return FinishWithError(*scan, tokens.status());
          scan->session.context().CountEvent("token_scans");
          scan->timestamp = tokens->timestamp;
          scan->columns = std::move(tokens->columns);
          scan->unread_tokens = std::move(tokens->tokens);
          ReadNextToken(std::move(scan));
        });
  });
}

client::ResultCallback<std::shared_ptr<client::ScanStream>> ScanWorkload::MakeOpenCallback(
    std::unique_ptr<RunningScan> scan) {
  return [this, scan = std::move(scan)](
             absl::StatusOr<std::shared_ptr<client::ScanStream>> stream) mutable {
    if (!stream.ok()) return FinishWithError(*scan, stream.status());
    scan->stream = stream->get();
    scan->session.AddObject(*std::move(stream));
    scan->timestamp = scan->stream->GetTimestamp();
    scan->columns = scan->stream->GetColumns();
    ReadNextBatch(std::move(scan));
  };
}

void ScanWorkload::ReadNextToken(std::unique_ptr<RunningScan> scan) {
  ClientSession& session = scan->session;
  if (scan->unread_tokens.empty()) {
    session.context().ReportFailure(RecordResult(*scan));
    return scan->on_done(absl::OkStatus());
  }
  const std::string token = std::move(scan->unread_tokens.back());
  scan->unread_tokens.pop_back();
  session.core().OpenScanToken(token, session.GenerateTimeout(), MakeOpenCallback(std::move(scan)));
}

void ScanWorkload::ReadNextBatch(std::unique_ptr<RunningScan> scan) {
  client::ScanStream& stream = *scan->stream;
  stream.ReadBatch(
      [this, scan = std::move(scan)](absl::StatusOr<std::optional<ColumnBatch>> batch) mutable {
        ClientSession& session = scan->session;
        const Duration max_delay = session.context().random().GenerateBool(97) ? 1ms : 2s;
        session.RunAfterDelay(max_delay,
                              [this, scan = std::move(scan), batch = std::move(batch)]() mutable {
                                SimulationContext& context = scan->session.context();
                                if (batch.ok() && batch->has_value()) {
                                  context.ReportFailure(AddBatch(*scan, **batch));
                                  return ReadNextBatch(std::move(scan));
                                }
                                scan->session.RemoveObject(scan->stream);
                                if (!batch.ok()) return FinishWithError(*scan, batch.status());
                                ReadNextToken(std::move(scan));
                              });
      });
}

absl::Status ScanWorkload::AddBatch(RunningScan& scan, const ColumnBatch& batch) const {
  const Query& query = scan.result.query;
  auto& rows = scan.result.rows;
  for (size_t row_index = 0; row_index < batch.row_count(); ++row_index) {
    Row values;
    for (const schema::ColumnData& column : batch.columns()) {
      values.push_back(schema::DecodeCell(column.kind, column.GetCell(row_index)));
    }
    if (scan.model_query) {
      scan.query_rows.push_back(std::move(values));
      continue;
    }
    NYALA_ASSIGN_OR_RETURN(const auto row, table_.DecodeRow(scan.columns, values));
    const auto make_error = [&](const char* problem) {
      return absl::InternalError(
          absl::StrCat("a scan of ", table_.name(), " returned key ", row.key, " ", problem));
    };
    if (row.key < query.start_key || row.key >= query.end_key) {
      return make_error("outside its bounds");
    }
    if (!rows.emplace(row.key, row).second) return make_error("twice");
    if (query.is_ordered && rows.rbegin()->first != row.key) return make_error("out of order");
    if (query.limit && rows.size() > *query.limit) return make_error("beyond its limit");
  }
  return absl::OkStatus();
}

absl::Status ScanWorkload::RecordResult(RunningScan& scan) {
  SimulationContext& context = scan.session.context();
  Result& result = scan.result;
  Query& query = result.query;
  if (query.timestamp.value_or(scan.timestamp) != scan.timestamp) {
    return absl::InternalError("a scan used another timestamp than the requested one");
  }
  query.timestamp = scan.timestamp;
  if (scan.model_query) {
    context.CountEvent("checked_queries");
    std::ranges::sort(scan.query_rows);
    if (scan.query_rows == scan.model_query->expected_rows) return absl::OkStatus();
    return absl::InternalError(absl::StrCat("a query of ", table_.name(), " at ", scan.timestamp,
                                            " contradicts the rows that a scan returned"));
  }
  result.extra_generation = WorkloadTable::GetExtraGeneration(scan.columns);
  if (!query.projection && !result.rows.empty() &&
      !table_.history().MayHaveHadGeneration(result.extra_generation, scan.start_time)) {
    return absl::InternalError(absl::StrCat("a scan of ", table_.name(),
                                            " returned the outdated column generation ",
                                            result.extra_generation));
  }
  if (scan.earlier_result != nullptr) {
    context.CountEvent("repeated_scans");
    return CompareResults(*scan.earlier_result, result);
  }

  context.CountEvent(scan.has_chosen_timestamp ? "current_scans" : "scans_at_write_timestamp");
  const OrderConstraints order{.end_time = context.now(), .snapshot_timestamp = query.timestamp};
  if (scan.has_chosen_timestamp)
    scan.session.CheckMajorityWasReachable(scan.start_time, "OpenScan");
  const size_t end_key =
      result.rows.size() == query.limit ? result.rows.rbegin()->first + 1 : query.end_key;
  for (size_t key = query.start_key; key < end_key; ++key) {
    KeyOperation operation{.order = order,
                           .kind = KeyOperation::Kind::kScan,
                           .outcome = KeyOperation::Outcome::kKeyNotFound,
                           .extra_generation = result.extra_generation,
                           .filter = query.filter};
    if (const auto row = result.rows.find(key); row != result.rows.end()) {
      operation.outcome = KeyOperation::Outcome::kSuccess;
      operation.columns = row->second.columns;
      operation.cells = row->second.cells;
    }
    table_.history().AddOperation(key, operation);
    if (scan.has_chosen_timestamp) {
      // The same result must also be current. It is a second operation because a later scan may
      // choose a lower timestamp if nothing changed in between.
      operation.order = {scan.start_time, context.now()};
      table_.history().AddOperation(key, operation);
    }
  }
  results_.push_back(std::move(result));
  return absl::OkStatus();
}

void ScanWorkload::FinishWithError(RunningScan& scan, const absl::Status& status) const {
  // The snapshot expired, or the table lost a range or a column that the scan reads.
  const bool is_refusal = absl::IsFailedPrecondition(status) || absl::IsOutOfRange(status);
  if (is_refusal && (table_.has_short_retention() || table_.has_alterations())) {
    scan.session.context().CountEvent("refused_scans");
    return scan.on_done(absl::OkStatus());
  }
  scan.session.CheckIsReadTimeout(status, "Scan");
  scan.on_done(status);
}

absl::Status ScanWorkload::CompareResults(const Result& earlier, const Result& later) const {
  const auto find_cells = [&](const Result& result, size_t key) -> std::optional<RowCells> {
    const auto row = result.rows.find(key);
    if (row == result.rows.end()) return std::nullopt;
    RowCells cells = row->second.cells;
    if (earlier.extra_generation == 0 || later.extra_generation == 0) cells[kExtraColumn].reset();
    return cells;
  };
  for (size_t key = 0; key < table_.key_count(); ++key) {
    const KeyState earlier_state{.row = find_cells(earlier, key)};
    const KeyState later_state{.row = find_cells(later, key)};
    if (earlier_state == later_state) continue;
    return absl::InternalError(absl::StrCat(
        "a scan of ", table_.name(), " at ", earlier.query.timestamp.value_or(0), " gave key ", key,
        " as ", earlier_state.Format(), ", and its repetition as ", later_state.Format()));
  }
  return absl::OkStatus();
}

}  // namespace nyala::simulation
