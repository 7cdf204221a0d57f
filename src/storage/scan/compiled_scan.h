// What the pages of a scan share in all tablets of a table.
#pragma once

#include <vector>

#include "schema/scan_spec.h"
#include "storage/scan/column_filter.h"

namespace nyala::storage {

// Immutable and thread-safe. Columns are matched by ID.
struct CompiledScan {
  // `spec` is valid in `schema`, and both outlive this object.
  CompiledScan(const schema::Schema& schema, const schema::ScanSpec& spec);

  std::vector<const schema::Column*> projection;
  std::vector<schema::TypeKind> projected_types;
  std::vector<ColumnFilter> filters;
  schema::KeyRange key_range;
  uint64_t max_page_row_count;
  Timestamp change_start;
  bool returns_start_states;
  Timestamp deletion_start;
};

}  // namespace nyala::storage
