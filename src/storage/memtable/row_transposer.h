// Reads columns out of memtable rows.
#pragma once

#include "schema/schema.h"
#include "storage/encoding/column_vector.h"
#include "storage/memtable/version.h"

namespace nyala::storage {

// Appends one column of `rows`, which were written in `schema`, to the plain vector `output`. The
// value cells of a version without a value are null.
void TransposeColumn(const schema::Schema& schema, size_t column_index, VersionSpan rows,
                     ColumnVector& output);

// Returns at least the size of the strings that TransposeColumn() would append.
size_t MeasureStringBytes(const schema::Schema& schema, size_t column_index, VersionSpan rows);

// Appends the encoded keys of `rows`.
void TransposeKeys(VersionSpan rows, ColumnVector& output);

}  // namespace nyala::storage
