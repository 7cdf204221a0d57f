#include "storage/scan/version_page.h"

#include <algorithm>
#include <optional>
#include <span>

#include "base/check.h"
#include "storage/memtable/row_transposer.h"
#include "storage/scan/version_collector.h"

namespace nyala::storage {
namespace {

using Kind = VersionReference::Kind;

// Each window visits all history segments that overlap it, so it has at least their size.
std::optional<Timestamp> ChooseSegmentWindowEnd(const SegmentSet& segments, Timestamp start,
                                                uint64_t min_bytes) {
  Timestamp end = 0;
  uint64_t history_bytes = 0;
  for (const SegmentRef& segment : segments.history) {
    if (segment->summary.max_timestamp <= start) continue;
    history_bytes += segment->GetSize();
    end = std::max(end, segment->summary.max_timestamp);
  }
  uint64_t live_bytes = 0;
  for (const SegmentRef& segment : segments.live) {
    if (segment->summary.max_timestamp <= start) continue;
    live_bytes += segment->GetSize();
    if (live_bytes >= std::max(min_bytes, history_bytes)) return segment->summary.max_timestamp;
    end = std::max(end, segment->summary.max_timestamp);
  }
  return end != 0 ? std::optional(end) : std::nullopt;
}

// A memtable is in the order of time, so a window of it is meant to fit one page.
Timestamp ChooseWindowEnd(const TabletContents& contents, const VersionPageRequest& request) {
  const Timestamp start = request.position.timestamp;
  std::optional<Timestamp> end =
      ChooseSegmentWindowEnd(*contents.segments, start, request.max_bytes);
  uint64_t byte_count = 0;
  for (const MemtablePrefix& prefix : contents.memtables) {
    if (end || prefix.last_timestamp <= start) continue;
    prefix.memtable->VisitVersionsAfter(prefix.version_count, start, [&](const Version& version) {
      byte_count += sizeof(Version) + version.key_size + version.value_size;
      if (2 * byte_count >= request.max_bytes) end = version.timestamp;
      return !end;
    });
  }
  return end && *end < contents.last_timestamp ? std::min(*end, request.complete_timestamp)
                                               : request.complete_timestamp;
}

// The cells of a page's versions, grouped by source.
class VersionCells {
 public:
  VersionCells(const schema::Schema& schema, const VersionCollector& collector)
      : schema_(schema), collector_(collector), cell_rows_(collector.versions().size()) {
    for (const schema::Column& column : schema.columns()) {
      columns_.emplace_back(IsStoredAsInteger(column.type));
    }
  }

  // Returns false if the cells of several versions exceed `max_bytes`.
  absl::StatusOr<bool> ReadCells(uint64_t max_bytes) {
    const std::vector<VersionReference>& versions = collector_.versions();
    std::vector<std::vector<uint32_t>> rows_by_source(collector_.sources().size());
    for (size_t index = 0; index < versions.size(); ++index) {
      std::vector<uint32_t>& rows = rows_by_source[versions[index].source_index];
      cell_rows_[index] = rows.size();
      rows.push_back(versions[index].row);
    }
    std::vector<uint32_t> first_rows;
    for (size_t index = 0; index < rows_by_source.size(); ++index) {
      first_rows.push_back(columns_[0].row_count);
      const std::vector<uint32_t>& rows = rows_by_source[index];
      if (rows.empty()) continue;
      const VersionSource& source = collector_.sources()[index];
      if (source.memtable != nullptr) {
        AppendMemtableRows(source, rows);
      } else {
        NYALA_RETURN_IF_ERROR(AppendBlockRows(source, rows));
      }
      uint64_t byte_count = 0;
      for (const ColumnVector& column : columns_) byte_count += column.GetByteCount();
      if (byte_count > max_bytes && versions.size() > 1) return false;
    }
    for (size_t index = 0; index < versions.size(); ++index) {
      cell_rows_[index] += first_rows[versions[index].source_index];
    }
    return true;
  }

  void GatherVersions(schema::ColumnBatchBuilder& output) {
    const std::vector<VersionReference>& versions = collector_.versions();
    const uint32_t null_row = columns_[0].row_count;
    std::vector<uint32_t> value_rows = cell_rows_;
    std::vector<uint32_t> version_rows = cell_rows_;
    bool has_deletes = false;
    for (size_t index = 0; index < versions.size(); ++index) {
      const VersionReference& version = versions[index];
      const char is_deleted = version.kind != Kind::kRow ? 1 : 0;
      has_deletes |= is_deleted != 0;
      if (is_deleted != 0) value_rows[index] = null_row;
      if (version.kind == Kind::kInferredDelete) version_rows[index] = null_row;
      output.column(columns_.size())
          .AppendBytes({reinterpret_cast<const char*>(&version.timestamp), sizeof(Timestamp)});
      output.column(columns_.size() + 1).AppendBytes({&is_deleted, 1});
    }
    for (size_t index = 0; index < columns_.size(); ++index) {
      const bool is_key = schema_.slot(index).is_key;
      if (has_deletes && !is_key) AppendDefaults({.type = schema_.column(index).type}, 1, index);
      const std::vector<uint32_t>& rows = is_key                                    ? cell_rows_
                                          : index == schema_.version_column_index() ? version_rows
                                                                                    : value_rows;
      GatherRows(columns_[index], {rows}, output.column(index));
    }
    output.AddRows(versions.size());
  }

 private:
  void AppendDefaults(const schema::Column& column, size_t row_count, size_t column_index) {
    const std::vector<uint32_t> rows(row_count, 0);
    columns_[column_index].AppendRows(ColumnVector::MakeDefault(column, 1), {rows});
  }

  void AppendMemtableRows(const VersionSource& source, std::span<const uint32_t> rows) {
    std::vector<const Version*> versions;
    versions.reserve(rows.size());
    for (const uint32_t row : rows) versions.push_back(source.versions[row]);
    const schema::Schema& stored_schema = *source.memtable->schema();
    for (size_t index = 0; index < columns_.size(); ++index) {
      if (const auto stored_index = stored_schema.FindColumnById(schema_.column(index).id)) {
        TransposeColumn(stored_schema, *stored_index, versions, columns_[index]);
      } else {
        AppendDefaults(schema_.column(index), rows.size(), index);
      }
    }
  }

  absl::Status AppendBlockRows(const VersionSource& source, std::span<const uint32_t> rows) {
    // The history rows of one key are in no order, and one row may stand for two versions.
    std::vector<uint32_t> distinct_rows(rows.begin(), rows.end());
    if (!std::ranges::is_sorted(distinct_rows)) std::ranges::sort(distinct_rows);
    distinct_rows.erase(std::unique(distinct_rows.begin(), distinct_rows.end()),
                        distinct_rows.end());
    ColumnVector cells(true);
    for (size_t index = 0; index < columns_.size(); ++index) {
      NYALA_ASSIGN_OR_RETURN(const std::optional<uint32_t> position,
                             source.reader->FindColumn(schema_.column(index)));
      if (!position) {
        AppendDefaults(schema_.column(index), rows.size(), index);
        continue;
      }
      NYALA_RETURN_IF_ERROR(
          source.reader->ReadColumnRows(*source.directory, *position, distinct_rows, cells));
      columns_[index].AppendRows(cells, {rows});
    }
    return absl::OkStatus();
  }

  const schema::Schema& schema_;
  const VersionCollector& collector_;
  std::vector<ColumnVector> columns_;
  std::vector<uint32_t> cell_rows_;  // Of each version, in `columns_`.
};

absl::StatusOr<VersionPosition> ReadWindowPage(const TabletContents& contents,
                                               const VersionPageRequest& request,
                                               schema::ColumnBatchBuilder& output) {
  VersionCollector collector(contents, request);
  NYALA_RETURN_IF_ERROR(collector.CollectVersions());
  // The collector knows only the compressed sizes of a block's rows.
  const uint64_t max_bytes =
      request.max_bytes + contents.resources->options.max_scan_page_excess_bytes;
  for (; !collector.versions().empty(); collector.TruncatePage(collector.versions().size() / 2)) {
    VersionCells cells(*contents.schema, collector);
    NYALA_ASSIGN_OR_RETURN(const bool fits, cells.ReadCells(max_bytes));
    if (!fits) continue;
    cells.GatherVersions(output);
    break;
  }
  return collector.GetNextPosition();
}

}  // namespace

absl::StatusOr<VersionPosition> ReadVersionPage(const TabletContents& contents,
                                                const VersionPageRequest& request,
                                                schema::ColumnBatchBuilder& output) {
  VersionPageRequest window_request = request;
  if (request.position.window_end <= request.position.timestamp) {
    window_request.position = {request.position.timestamp, ChooseWindowEnd(contents, request)};
  }
  absl::StatusOr<VersionPosition> position = ReadWindowPage(contents, window_request, output);
  if (absl::IsDataLoss(position.status())) {
    contents.resources->report_corruption(contents.store_id, position.status());
  }
  return position;
}

}  // namespace nyala::storage
