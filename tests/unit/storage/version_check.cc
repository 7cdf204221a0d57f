#include "unit/storage/version_check.h"

#include <gtest/gtest.h>

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "schema/change_columns.h"
#include "storage/scan/version_page.h"

namespace nyala::storage {
namespace {

// By key, in the order of their arrival. A delete has no cells.
using Versions = std::map<std::string, std::vector<std::pair<Timestamp, ResultRow>>>;

// A delete of a key without a row may be returned or not.
bool IsRedundantDelete(const TabletModel& model, const std::string& key, Timestamp timestamp) {
  return model.HasVersionBetween(key, timestamp - 1, timestamp) &&
         model.FindRow(key, timestamp) == nullptr && model.FindRow(key, timestamp - 1) == nullptr;
}

Versions ListModelVersions(const TestTablet& tablet, Timestamp start, Timestamp end) {
  Versions versions;
  for (const auto& [key, rows] : tablet.model.versions()) {
    for (const auto& [timestamp, row] : rows) {
      if (timestamp <= start || timestamp > end || IsRedundantDelete(tablet.model, key, timestamp))
        continue;
      ResultRow& cells = versions[key].emplace_back(timestamp, ResultRow()).second;
      if (!row) continue;
      for (const schema::Cell cell : GetCells(*row, *tablet.store->GetSchema())) {
        cells.push_back(CopyCell(cell));
      }
    }
  }
  return versions;
}

void AddVersion(const TestTablet& tablet, ResultRow row, Versions& versions) {
  const schema::Schema& schema = *tablet.store->GetSchema();
  const bool is_deleted = row.back() == "\x01";
  const auto timestamp = LoadFixed<Timestamp>(row[schema.column_count()]->data());
  row.resize(schema.column_count());
  ModelRow key_cells;
  for (const uint32_t index : schema.key_column_indexes()) {
    key_cells[schema.column(index).id] = row[index];
  }
  const std::string key = tablet.EncodeKey(key_cells);
  if (is_deleted) {
    for (const uint32_t index : schema.value_column_indexes()) EXPECT_EQ(row[index], std::nullopt);
    if (IsRedundantDelete(tablet.model, key, timestamp)) return;
    row.clear();
  }
  versions[key].emplace_back(timestamp, std::move(row));
}

}  // namespace

absl::Status CompareVersionPages(TestTablet& tablet, Timestamp start, Timestamp end,
                                 SeededRandom& random) {
  const std::shared_ptr<const TabletContents> contents = tablet.store->CaptureContents();
  const std::vector<schema::TypeKind> types = schema::ListChangeTypes(*contents->schema);
  Versions versions;
  VersionPageRequest request{.position = {start}, .complete_timestamp = end};
  while (request.position.timestamp < end) {
    request.max_bytes = random.GenerateLogUniform(1, kMiB);
    schema::ColumnBatchBuilder builder(types);
    NYALA_ASSIGN_OR_RETURN(request.position, ReadVersionPage(*contents, request, builder));
    NYALA_ASSIGN_OR_RETURN(std::vector<ResultRow> rows, TakeRows(builder, types));
    for (ResultRow& row : rows) AddVersion(tablet, std::move(row), versions);
  }
  EXPECT_EQ(versions, ListModelVersions(tablet, start, end));
  return absl::OkStatus();
}

}  // namespace nyala::storage
