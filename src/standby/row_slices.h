// Rows of scans and change streams, as the input of a replicated write.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "nyala/row_batch.h"
#include "nyala/types.h"

namespace nyala::standby {

using ColumnsRef = std::shared_ptr<const std::vector<Column>>;

struct RowSlice {
  // A delete without a version erases the key, together with the version of an earlier delete.
  enum class Kind : uint8_t {
    kUpserts,
    kDeletes,
    kChanges  // The last column is true for a delete.
  };

  static RowSlice SelectAllRows(Kind kind, ColumnsRef columns, ColumnBatch batch);

  // The selected rows' share of the batch.
  uint64_t EstimateBytes() const;

  Kind kind = Kind::kUpserts;
  ColumnsRef columns;
  ColumnBatch batch;
  std::vector<uint32_t> row_indexes;
};

// The key columns, and then the version column if there is one.
std::vector<std::string> ListDeleteColumns(const schema::Schema& schema);

// For an upsert into a table with `schema`. `column_ids` has the ID in the slices of each of its
// columns. A column that a slice lacks gets its default.
RowBatch MakeReplicatedRows(const schema::Schema& schema, std::vector<schema::ColumnId> column_ids,
                            std::vector<RowSlice> slices);

}  // namespace nyala::standby
