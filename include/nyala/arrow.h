// Conversions to and from the Arrow C data interface. No Arrow library is needed.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "nyala/arrow_abi.h"
#include "nyala/types.h"

namespace nyala {

// Returns the columns that can store the fields of the struct `schema`, which is not released.
// Large, view and dictionary-encoded strings map to kString, and every timestamp unit to
// kTimestamp.
absl::StatusOr<std::vector<Column>> ImportArrowSchema(const ArrowSchema& schema);

// Both fill `output` with a struct, which the caller releases. The array shares the buffers of
// `batch`.
void ExportArrowSchema(std::span<const Column> columns, ArrowSchema* output);
void ExportArrowArray(const ColumnBatch& batch, ArrowArray* output);

}  // namespace nyala
