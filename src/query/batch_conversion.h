// Converts between the vectors of a query and the column batches of a scan.
#pragma once

#include "query/vector.h"
#include "schema/column_batch.h"

namespace nyala::query {

// Appends the rows [begin, end) of `source`. Strings refer to its buffer.
void LoadRows(const schema::ColumnData& source, size_t begin, size_t end, Vector& output);

// The rows [begin, end) hold less than 2 GiB of strings.
schema::EncodedColumnBatch EncodeRows(const Batch& batch, size_t begin, size_t end);

// `encoded` was built by this process.
schema::ColumnBatch JoinPieces(const schema::EncodedColumnBatch& encoded,
                               std::span<const TypeKind> kinds);

// Returns the end of the rows from `begin` that take about `max_bytes`, and are at least one.
size_t FindSliceEnd(const Batch& batch, size_t begin, size_t max_bytes);

}  // namespace nyala::query
