// What a scan returns: a projection and a conjunction of predicates, by column ID.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/ids.h"
#include "schema/predicate.h"

namespace nyala::schema {

struct ScanSpec {
  std::vector<ColumnId> projection;  // In output order. Empty only counts the rows.
  std::vector<Predicate> predicates;
  // Unless it is zero, the scan returns the last state of each key that changed after it, and one
  // more bool column, which is true for a deleted row. Such a scan has no predicates and no order.
  Timestamp change_start = 0;
  bool returns_start_states = false;  // Those of the same keys at `change_start`.
  Timestamp deletion_start = 0;     // Unless it is zero, see ScanOptions::deletion_start_timestamp.
  uint64_t max_page_row_count = 0;  // Of an ordered scan. Zero is no limit.

  std::string Encode() const;
  static absl::StatusOr<ScanSpec> Decode(std::string_view bytes);
  static Timestamp DecodeChangeStart(std::string_view bytes);  // In constant time.

  // Checks that every column exists in `schema`, and that the operands fit. The methods below
  // require it.
  absl::Status Validate(const Schema& schema) const;

  std::vector<TypeKind> GetProjectedTypes(const Schema& schema) const;

  // Holds the primary key of every matching row. The predicates must still be applied.
  KeyRange DerivePrimaryKeyRange(const Schema& schema) const {
    return DeriveKeyRange(schema, schema.key_column_indexes(), predicates);
  }

  friend bool operator==(const ScanSpec&, const ScanSpec&) = default;
};

}  // namespace nyala::schema
