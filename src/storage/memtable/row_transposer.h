// Reads columns out of memtable rows.
#pragma once

#include <span>

#include "schema/schema.h"
#include "storage/encoding/column_vector.h"
#include "storage/memtable/memtable.h"

namespace nyala::storage {

// Appends one column of `rows`, which were written in `schema`, to the plain vector `output`. A
// tombstone's value cells are null.
void TransposeColumn(const schema::Schema& schema, size_t column_index,
                     std::span<const SortedVersion* const> rows, ColumnVector& output);

// Appends the encoded keys of `rows`.
void TransposeKeys(std::span<const SortedVersion* const> rows, ColumnVector& output);

}  // namespace nyala::storage
