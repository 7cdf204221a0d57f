// The specification of a tablet store: every version of every row, in a map.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "schema/key_encoding.h"
#include "schema/row.h"
#include "unit/storage/random_data.h"

namespace nyala::storage {

using ModelRow = std::map<schema::ColumnId, CellBytes>;
using ResultRow = std::vector<CellBytes>;

inline schema::Cell GetCell(const ModelRow& row, const schema::Column& column) {
  const auto found = row.find(column.id);
  if (found == row.end()) return column.GetDefaultCell();
  return found->second ? schema::Cell::FromBytes(*found->second) : schema::Cell::MakeNull();
}

inline std::vector<schema::Cell> GetCells(const ModelRow& row, const schema::Schema& schema) {
  std::vector<schema::Cell> cells;
  for (const schema::Column& column : schema.columns()) cells.push_back(GetCell(row, column));
  return cells;
}

inline std::string EncodeRowValue(const ModelRow& row, const schema::Schema& schema) {
  std::string value;
  schema::AppendRowValue(schema, GetCells(row, schema), value);
  return value;
}

inline CellBytes CopyCell(schema::Cell cell) {
  return cell.has_value() ? CellBytes(cell.bytes) : std::nullopt;
}

class TabletModel {
 public:
  // No `row` is a delete.
  void Write(Timestamp timestamp, const std::string& key, std::optional<ModelRow> row) {
    versions_[key][timestamp] = std::move(row);
  }

  void DiscardVersionsAfter(Timestamp timestamp) {
    for (auto& [key, versions] : versions_)
      versions.erase(versions.upper_bound(timestamp), versions.end());
  }

  void KeepKeys(const schema::KeyRange& keys) {
    std::erase_if(versions_, [&](const auto& entry) { return !keys.Contains(entry.first); });
  }

  const ModelRow* FindRow(const std::string& key, Timestamp timestamp) const {
    const auto versions = versions_.find(key);
    if (versions == versions_.end()) return nullptr;
    auto version = versions->second.upper_bound(timestamp);
    if (version == versions->second.begin() || !(--version)->second) return nullptr;
    return &*version->second;
  }

  // In (start, end].
  bool HasVersionBetween(const std::string& key, Timestamp start, Timestamp end) const {
    const auto& versions = versions_.at(key);
    return versions.upper_bound(start) != versions.upper_bound(end);
  }

  // Returns the matching rows by key.
  std::map<std::string, ResultRow> Scan(const schema::Schema& schema, const schema::ScanSpec& spec,
                                        Timestamp timestamp) const {
    const auto get_column = [&](schema::ColumnId id) -> const schema::Column& {
      return schema.column(schema.FindColumnById(id).value());
    };
    std::map<std::string, ResultRow> rows;
    for (const auto& [key, versions] : versions_) {
      const ModelRow* row = FindRow(key, timestamp);
      const auto matches = [&](const schema::Predicate& predicate) {
        const schema::Column& column = get_column(predicate.column_id);
        return schema::MatchesCell(predicate, column.type.kind, GetCell(*row, column));
      };
      if (row == nullptr || !std::ranges::all_of(spec.predicates, matches)) continue;
      ResultRow& result = rows[key];
      for (const schema::ColumnId id : spec.projection)
        result.push_back(CopyCell(GetCell(*row, get_column(id))));
    }
    return rows;
  }

  const auto& versions() const { return versions_; }

 private:
  std::map<std::string, std::map<Timestamp, std::optional<ModelRow>>> versions_;
};

}  // namespace nyala::storage
