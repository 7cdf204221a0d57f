#include "storage/scan/change_scan.h"

#include <algorithm>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "base/check.h"
#include "storage/scan/compiled_scan.h"
#include "storage/scan/deletion_sink.h"
#include "storage/scan/scanner.h"

namespace nyala::storage {
namespace {

ColumnVector MakeFlags(bool is_deleted, size_t row_count) {
  ColumnVector flags(true);
  std::fill_n(flags.ExtendIntegers(row_count), row_count, is_deleted ? 1 : 0);
  return flags;
}

// Both bound the time of a page that returns the states at the start.
constexpr uint64_t kMaxStartStateKeyBytes = 32 * kKiB;
constexpr size_t kMaxStartStateCount = 2048;

// Appends the row or the tombstone that `key` has at `timestamp`. Returns whether it has one.
absl::StatusOr<bool> AppendState(const TabletContents& contents, Timestamp timestamp,
                                 std::string_view key,
                                 std::span<const schema::Column* const> projection,
                                 bool is_tombstone, RowSink& output) {
  VectorSink sink(projection, true);  // A scan may clear its sink.
  ScanContext context{.timestamp = timestamp,
                      .projection = projection,
                      .start_key = key,
                      .sink = sink,
                      .change_start = is_tombstone ? Timestamp{1} : 0,
                      .selects_only_tombstones = is_tombstone};
  NYALA_RETURN_IF_ERROR(
      ScanKeyRange(contents, context, std::string(key) + '\0', UINT64_MAX).status());
  if (sink.row_count() == 0) return false;
  const std::vector<uint32_t> rows = sink.SortRows();
  for (size_t index = 0; index < sink.columns().size(); ++index) {
    output.AppendCells(index, sink.columns()[index], {rows});
  }
  output.AddRows(rows.size());
  return true;
}

enum class Pass : uint8_t { kVisibleRows, kChangedKeys, kTombstones };

// Appends the version of the delete of each of `deleted_rows`, which are indexes into `keys`. It is
// null if the key was written again below feature level 3, whose history has no tombstones.
void AppendDeleteVersions(const schema::Column& version_column, const VectorSink& tombstones,
                          const ColumnVector& keys, std::span<const uint32_t> deleted_rows,
                          schema::ColumnBuilder& output) {
  absl::flat_hash_map<std::string_view, uint32_t> rows_by_key;
  for (uint32_t row = 0; row < tombstones.row_count(); ++row) {
    rows_by_key.emplace(tombstones.columns().back().GetEntry(row), row);
  }
  const ColumnVector null_version = ColumnVector::MakeDefault({.type = version_column.type}, 1);
  for (const uint32_t deleted_row : deleted_rows) {
    const auto match = rows_by_key.find(keys.GetEntry(deleted_row));
    const bool has_tombstone = match != rows_by_key.end();
    const uint32_t row = has_tombstone ? match->second : 0;
    GatherRows(has_tombstone ? tombstones.columns().front() : null_version, {{&row, 1}}, output);
  }
}

}  // namespace

// A key is deleted if it changed and has no new row.
absl::StatusOr<std::optional<std::string>> ScanChanges(const TabletContents& contents,
                                                       Timestamp timestamp,
                                                       const ScanPageRequest& request,
                                                       schema::ColumnBatchBuilder& output) {
  const CompiledScan& scan = request.scan;
  const auto is_key_column = [&](const schema::Column* column) {
    const std::optional<size_t> index = contents.schema->FindColumnById(column->id);
    return index && contents.schema->slot(*index).is_key;
  };
  std::vector<const schema::Column*> key_projection;
  std::ranges::copy_if(scan.projection, std::back_inserter(key_projection), is_key_column);
  const auto is_version_column = [&](const schema::Column* column) {
    const auto index = contents.schema->version_column_index();
    return index && contents.schema->column(*index).id == column->id;
  };
  std::vector<const schema::Column*> version_projection;
  std::ranges::copy_if(scan.projection, std::back_inserter(version_projection), is_version_column);

  // Each pass may end the page earlier.
  std::optional<std::string> resume_key;
  const uint64_t max_pass_bytes = scan.returns_start_states
                                      ? std::min(request.max_bytes, kMaxStartStateKeyBytes)
                                      : request.max_bytes;
  const auto run_pass = [&](std::span<const schema::Column* const> projection, Pass pass,
                            RowSink& sink) -> absl::Status {
    ScanContext context{.timestamp = timestamp,
                        .projection = projection,
                        .start_key = request.start_key,
                        .sink = sink,
                        .change_start = scan.change_start,
                        .selects_every_change = pass == Pass::kChangedKeys,
                        .selects_only_tombstones = pass == Pass::kTombstones};
    NYALA_ASSIGN_OR_RETURN(
        std::optional<std::string> end_key,
        ScanKeyRange(contents, context, resume_key ? *resume_key : request.end_key,
                     max_pass_bytes));
    if (end_key) resume_key = std::move(end_key);
    return absl::OkStatus();
  };
  VectorSink rows(scan.projection, true);
  if (!scan.returns_start_states) {
    NYALA_RETURN_IF_ERROR(run_pass(scan.projection, Pass::kVisibleRows, rows));
  }
  DistinctKeySink change_sink(key_projection);
  NYALA_RETURN_IF_ERROR(run_pass(key_projection, Pass::kChangedKeys, change_sink));
  const VectorSink& changes = change_sink.rows();
  DeletionSink deletion_sink(*contents.schema, version_projection);
  if (scan.returns_start_states) {
    const std::vector<uint32_t> order = changes.SortRows();
    for (size_t index = 0; index < order.size(); ++index) {
      const std::string_view key = changes.columns().back().GetEntry(order[index]);
      if (resume_key && key >= *resume_key) break;
      if (index == kMaxStartStateCount || (index > 0 && rows.GetByteCount() >= request.max_bytes)) {
        resume_key = key;
        break;
      }
      NYALA_ASSIGN_OR_RETURN(const bool has_row,
                             AppendState(contents, scan.change_start, key, scan.projection,
                                         /*is_tombstone=*/false, rows));
      if (has_row || version_projection.empty()) continue;
      NYALA_RETURN_IF_ERROR(AppendState(contents, scan.change_start, key, version_projection,
                                        /*is_tombstone=*/true, deletion_sink)
                                .status());
    }
  } else if (!version_projection.empty()) {
    NYALA_RETURN_IF_ERROR(run_pass(version_projection, Pass::kTombstones, deletion_sink));
  }
  const VectorSink& tombstones = deletion_sink.RemoveSupersededRows();

  absl::flat_hash_set<std::string_view> returned_keys;
  const auto list_new_keys = [&](const VectorSink& sink) {
    std::vector<uint32_t> selected_rows;
    for (uint32_t row = 0; row < sink.row_count(); ++row) {
      const std::string_view key = sink.columns().back().GetEntry(row);
      if ((!resume_key || key < *resume_key) && returned_keys.insert(key).second) {
        selected_rows.push_back(row);
      }
    }
    return selected_rows;
  };
  const std::vector<uint32_t> written_rows = list_new_keys(rows);
  const std::vector<uint32_t> deleted_rows = list_new_keys(changes);

  auto key_column = changes.columns().begin();
  for (size_t index = 0; index < scan.projection.size(); ++index) {
    schema::ColumnBuilder& column = output.column(index);
    GatherRows(rows.columns()[index], {written_rows}, column);
    if (is_key_column(scan.projection[index])) {
      GatherRows(*key_column++, {deleted_rows}, column);
    } else if (is_version_column(scan.projection[index])) {
      AppendDeleteVersions(*scan.projection[index], tombstones, changes.columns().back(),
                           deleted_rows, column);
    } else if (!deleted_rows.empty()) {
      const schema::Column nullable{.type = scan.projection[index]->type};
      GatherRows(ColumnVector::MakeDefault(nullable, changes.row_count()), {deleted_rows}, column);
    }
  }
  schema::ColumnBuilder& flags = output.column(scan.projection.size());
  GatherRows(MakeFlags(false, rows.row_count()), {written_rows}, flags);
  GatherRows(MakeFlags(true, changes.row_count()), {deleted_rows}, flags);
  output.AddRows(written_rows.size() + deleted_rows.size());
  return resume_key;
}

}  // namespace nyala::storage
