// The Arrow PyCapsule interface.
#pragma once

#include <nanobind/nanobind.h>

#include <span>
#include <vector>

#include "nyala/arrow.h"
#include "nyala/row_batch.h"

namespace nyala::python {

namespace nb = nanobind;

// `schema` has the method __arrow_c_schema__.
std::vector<Column> ImportColumns(nb::handle schema);
nb::capsule ExportColumns(std::span<const Column> columns);

// `rows` has the method __arrow_c_stream__ or __arrow_c_array__. No buffer is copied.
RowBatch ImportRows(nb::handle rows);
nb::capsule ExportBatch(const ColumnBatch& batch);

// Calls SumRowHashes(). `batch` has the method __arrow_c_array__.
uint64_t SumBatchRowHashes(nb::handle batch);

// Returns the metadata of `schema` as (key, value) tuples of bytes. Unlike pyarrow's dict, the list
// keeps repeated keys.
nb::list ListSchemaMetadata(nb::handle schema);

}  // namespace nyala::python
