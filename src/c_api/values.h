// Converts between NyalaValue and the client's values.
#pragma once

#include <deque>
#include <span>
#include <string>
#include <vector>

#include "c_api/handles.h"

namespace nyala::c_api {

inline std::span<const NyalaValue> GetValues(const NyalaList* list) {
  return list != nullptr ? std::span(list->values, list->count) : std::span<const NyalaValue>();
}

absl::StatusOr<Value> ImportValue(const NyalaValue& value, const Column& column);

// `list` has a value for each of the first `columns`.
absl::StatusOr<std::vector<Value>> ImportValues(const NyalaList* list,
                                                const std::vector<Column>& columns);
std::vector<Column> SelectColumns(const schema::Schema& schema,
                                  const std::vector<uint32_t>& indexes);

// Copies `list`, which has one value per column for each row in turn.
absl::StatusOr<RowBatch> ImportRows(std::vector<std::string> column_names, const NyalaList* list);

// A NyalaList that owns its values.
class OwnedList : public NyalaList {
 public:
  OwnedList() : NyalaList{} {}

  void AppendValue(const DataType& type, Value value);
  void AppendInteger(int64_t number) { AppendValue({TypeKind::kInt64}, number); }
  void AppendText(std::string text) { AppendValue({TypeKind::kString}, std::move(text)); }

 private:
  std::vector<NyalaValue> values_;
  std::deque<std::string> strings_;
};

inline absl::StatusOr<PrimaryKey> ImportPrimaryKey(const NyalaList* key,
                                                   const schema::Schema& schema) {
  return ImportValues(key, SelectColumns(schema, schema.key_column_indexes()));
}

}  // namespace nyala::c_api
