// A change to a table's columns, applied as one step.
#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "schema/schema.h"

namespace nyala::schema {

// Drops and renames refer to the names before the alteration, so two columns can swap names and a
// dropped name can be added again. Key columns cannot be dropped. An added column is nullable or
// has a default.
struct SchemaAlteration {
  std::vector<std::string> drop_columns;
  std::vector<std::pair<std::string, std::string>> rename_columns;  // (old name, new name)
  std::vector<Column> add_columns;

  bool empty() const {
    return drop_columns.empty() && rename_columns.empty() && add_columns.empty();
  }

  // An empty alteration is encoded as no bytes.
  std::string Encode() const;
  static absl::StatusOr<SchemaAlteration> Decode(std::string_view bytes);

  // Returns the next version of `schema`. That version and each new column ID are at least
  // `first_unused_number`.
  absl::StatusOr<SchemaRef> ApplyTo(const Schema& schema, uint32_t first_unused_number = 0) const;
};

// Makes a schema with the primary key of `schema`, from columns whose IDs are assigned.
absl::StatusOr<SchemaRef> CreateLaterVersion(const Schema& schema, SchemaVersion version,
                                             ColumnId next_column_id, std::vector<Column> columns,
                                             bool is_read_only);

}  // namespace nyala::schema
