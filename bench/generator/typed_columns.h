// The optional columns that resemble a customer's data: rounded measurements that drift, skewed
// categories, and identifiers. Unlike the random payload, their stored size depends on the
// encodings.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "generator/row_buffer.h"
#include "generator/workload.h"

namespace nyala::bench {

struct TypedRowSeed {
  uint64_t entity_hash;  // The same for all rows of a sensor, or all versions of a shipment.
  uint64_t noise_hash;   // Different for each row and upsert.
  uint32_t event_index;  // Among the events of its writer.
};

std::vector<ColumnSpec> ListTypedColumns(TableKind kind);

// Calls `visit_cell` with the bytes of each of ListTypedColumns(kind), in order.
void DeriveTypedCells(TableKind kind, const TypedRowSeed& seed,
                      absl::FunctionRef<void(std::string_view)> visit_cell);

}  // namespace nyala::bench
