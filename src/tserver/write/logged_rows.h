// Reads the rows of a write in a tablet's log.
#pragma once

#include <cstdint>
#include <optional>

#include "absl/status/statusor.h"
#include "absl/strings/str_cat.h"
#include "schema/row.h"
#include "schema/write_batch.h"
#include "tserver/tablet_command.h"

namespace nyala::tserver {

// Calls `visit_row` with each key and its row value, or nullopt for a delete, and returns the row
// count. Gives DataLoss unless `command` is a well-formed write in the version of `schema`.
template <typename RowVisitor>
absl::StatusOr<int64_t> VisitLoggedRows(const schema::Schema& schema, const TabletCommand& command,
                                        RowVisitor visit_row) {
  if (command.schema_version != schema.version()) {
    return absl::DataLossError(absl::StrCat("the write has schema version ", command.schema_version,
                                            " instead of ", schema.version()));
  }
  schema::WriteBatchReader reader(schema, command.body);
  int64_t row_count = 0;
  for (schema::WriteRow row; reader.ReadRow(row); ++row_count) {
    if (row.operation == schema::Operation::kDelete) {
      visit_row(row.key, std::nullopt);
    } else if (row.operation == schema::Operation::kUpsert && row.presence.empty() &&
               schema::HasValidLayout(schema, row.value)) {
      visit_row(row.key, row.value);
    } else {
      return absl::DataLossError(absl::StrCat("row ", row_count, " of the write is malformed"));
    }
  }
  if (!reader.ok()) return absl::DataLossError("the write batch is malformed");
  return row_count;
}

}  // namespace nyala::tserver
