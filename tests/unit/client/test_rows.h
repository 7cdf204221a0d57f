// The table and the rows that the client tests share.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "nyala/row_batch.h"
#include "nyala/types.h"

namespace nyala::client {

using Pair = std::pair<int64_t, int64_t>;  // (id, amount)
using Pairs = std::vector<Pair>;

inline Column MakeColumn(std::string name, TypeKind kind = TypeKind::kInt64) {
  return {.name = std::move(name), .type = {.kind = kind}};
}

inline TableDefinition DefineHashTable(uint32_t bucket_count = 12) {
  return {.name = "events",
          .columns = {MakeColumn("id"), MakeColumn("amount")},
          .primary_key = {"id"},
          .hash_columns = {"id"},
          .hash_bucket_count = bucket_count};
}

inline Range MakeRange(int64_t lower, int64_t upper) { return {{lower}, {upper}}; }

// Has the ranges [0, 100) and [100, 200).
inline TableDefinition DefineRangeTable() {
  TableDefinition definition = DefineHashTable(2);
  definition.range_columns = {"id"};
  definition.range_bounds = MakeRange(0, 200);
  definition.range_splits = {{int64_t{100}}};
  return definition;
}

inline Pairs MakePairs(int64_t first_id, int64_t end_id, int64_t amount = 0) {
  Pairs pairs;
  for (int64_t id = first_id; id < end_id; ++id) pairs.emplace_back(id, amount);
  return pairs;
}

inline RowBatch MakeRows(const Pairs& pairs, std::string value_column = "amount") {
  RowBatchBuilder builder({"id", std::move(value_column)});
  for (const auto& [id, amount] : pairs) builder.AddRow({id, amount});
  return builder.Finish();
}

// Reads the first two columns. Null is -1.
inline void AppendPairs(const ColumnBatch& batch, Pairs& pairs) {
  const auto read_cell = [&](size_t column_index, size_t row_index) {
    const schema::Cell cell = batch.columns()[column_index].GetCell(row_index);
    return cell.is_null() ? -1 : LoadFixed<int64_t>(cell.bytes.data());
  };
  for (size_t index = 0; index < batch.row_count(); ++index) {
    pairs.emplace_back(read_cell(0, index), read_cell(1, index));
  }
}

inline const absl::Status& GetStatus(const absl::Status& status) { return status; }
inline const absl::Status& GetStatus(const WriteResult& result) { return result.status; }
template <typename T>
const absl::Status& GetStatus(const absl::StatusOr<T>& result) {
  return result.status();
}

MATCHER(IsOk, "") {
  *result_listener << GetStatus(arg);
  return GetStatus(arg).ok();
}

MATCHER_P2(HasError, code, message_part, "") {
  *result_listener << GetStatus(arg);
  return GetStatus(arg).code() == code &&
         GetStatus(arg).message().find(message_part) != std::string::npos;
}

}  // namespace nyala::client
