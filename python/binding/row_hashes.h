// Computes the servers' row hash in the client, so that a backup can check its files without them.
#pragma once

#include <cstdint>

#include "absl/status/statusor.h"
#include "nyala/arrow_abi.h"

namespace nyala::python {

// Returns the sum, modulo 2^64, of ExpressionKind::kHash of all columns over the rows of `batch`.
// The fields of `schema` have the Arrow types of a scan's columns.
absl::StatusOr<uint64_t> SumRowHashes(const ArrowSchema& schema, const ArrowArray& batch);

}  // namespace nyala::python
