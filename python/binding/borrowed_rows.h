// Keeps the client's thread from releasing Python's buffers. That needs the GIL, and an exiting
// interpreter ends a thread that waits for it, which inside a destructor aborts the process.
#pragma once

#include "nyala/row_batch.h"

namespace nyala::python {

// Returns the same rows. Once no copy of the result remains, ReleaseUnusedRows() releases `rows`.
RowBatch BorrowRows(RowBatch rows);

// Requires the GIL.
void ReleaseUnusedRows();

}  // namespace nyala::python
