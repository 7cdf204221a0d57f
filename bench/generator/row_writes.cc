#include "generator/row_writes.h"

#include <utility>
#include <vector>

namespace nyala::bench {

PreparedWrite PrepareAppend(TableState& table, uint32_t owner, uint32_t row_count) {
  const TableModel& model = table.model;
  AppendLedger& ledger = *table.ledger.appends[owner];
  const uint32_t first_index = ledger.IssueRows(row_count);
  RowBuffer rows = model.NewBatch(model.columns().size(), row_count);
  RangeDigests scan_matches;
  for (RowId id{owner, first_index}; id.index < first_index + row_count; ++id.index) {
    model.AppendRow(id, {1, 1}, rows);
    if (model.MatchesScan(id)) scan_matches[model.GetTimeRange(id)].AddRow(model.HashRow(id));
  }
  return {WriteKind::kUpsert, std::move(rows),
          [&ledger, first_index, row_count,
           scan_matches = std::move(scan_matches)](const absl::StatusOr<uint64_t>& result) {
            ledger.ResolveRows(first_index, row_count, scan_matches,
                               result.ok() ? std::optional(*result) : std::nullopt);
          }};
}

PreparedWrite PrepareOverwrite(TableState& table, uint32_t owner, WriteKind kind,
                               std::span<const uint32_t> indexes) {
  const TableModel& model = table.model;
  VersionLedger& ledger = *table.ledger.versions[owner];
  size_t column_count = model.columns().size();
  if (kind == WriteKind::kUpdate) column_count = model.update_column_count();
  if (kind == WriteKind::kDelete) column_count = model.key_column_count();
  RowBuffer rows = model.NewBatch(column_count, indexes.size());
  std::vector<std::pair<uint32_t, RowVersion>> versions;
  versions.reserve(indexes.size());
  for (const uint32_t index : indexes) {
    versions.emplace_back(index, ledger.IssueVersion(index, kind));
    model.AppendRow({owner, index}, versions.back().second, rows);
  }
  return {kind, std::move(rows),
          [&ledger, versions = std::move(versions)](const absl::StatusOr<uint64_t>& result) {
            if (!result.ok()) return;
            for (const auto& [index, version] : versions) ledger.ConfirmVersion(index, version);
          }};
}

PreparedWrite PrepareReplay(const TableState& table, uint32_t owner,
                            std::span<const uint32_t> indexes) {
  const TableModel& model = table.model;
  RowBuffer rows = model.NewBatch(model.columns().size(), indexes.size());
  for (const uint32_t index : indexes) {
    const uint32_t version = table.ledger.versions[owner]->GetConfirmedVersion(index).base - 1;
    model.AppendRow({owner, index}, {version, version}, rows);
  }
  return {WriteKind::kUpsert, std::move(rows), [](const absl::StatusOr<uint64_t>& /*result*/) {}};
}

void SendTimedWrite(RunContext& context, TableClient& client, PreparedWrite write,
                    RequestKind operation, double start_time, PendingCounter& pending) {
  pending.Increment();
  const size_t row_count = write.rows.row_count;
  client.Write(write.kind, std::move(write.rows),
               [&context, &pending, update_ledger = std::move(write.update_ledger), operation,
                start_time, row_count](const absl::StatusOr<uint64_t>& result) {
                 context.latencies.RecordRequest(operation, start_time, context.clock.GetTime(),
                                                 row_count, result.status());
                 update_ledger(result);
                 pending.Decrement();
               });
}

}  // namespace nyala::bench
