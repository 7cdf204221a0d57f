// Builds the cells of one row from Values.
#pragma once

#include <span>
#include <string>
#include <variant>
#include <vector>

#include "base/check.h"
#include "schema/row.h"

namespace nyala::schema {

// Every cell starts absent. `schema` must outlive the builder.
class RowBuilder {
 public:
  explicit RowBuilder(const Schema& schema)
      : schema_(schema), cells_(schema.column_count()), storage_(schema.column_count()) {}

  absl::Status SetValue(size_t column_index, const Value& value) {
    if (std::holds_alternative<std::monostate>(value)) {
      cells_[column_index] = Cell::MakeNull();
      return absl::OkStatus();
    }
    NYALA_ASSIGN_OR_RETURN(storage_[column_index],
                           EncodeCell(schema_.column(column_index).type, value));
    cells_[column_index] = Cell::FromBytes(storage_[column_index]);
    return absl::OkStatus();
  }

  std::span<const Cell> cells() const { return cells_; }

 private:
  const Schema& schema_;
  std::vector<Cell> cells_;
  std::vector<std::string> storage_;
};

}  // namespace nyala::schema
