// Conversions between Values and the "physical" Python objects of nyala/values.py: None, bool, int,
// float, str, bytes, and for a decimal the tuple (high 64 bits, low 64 bits).
#pragma once

#include <nanobind/nanobind.h>

#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "nyala/row_batch.h"
#include "nyala/types.h"

namespace nyala::python {

namespace nb = nanobind;

Value ImportValue(nb::handle object);
std::vector<Value> ImportValues(nb::handle sequence);
nb::object ExportValue(TypeKind kind, const Value& value);

// Replaces invalid UTF-8, which a message can have if it quotes part of a value.
nb::str DecodeMessage(std::string_view message);

// Reads dicts whose keys are the names of `columns`. A value whose Python type is not the column's
// physical type is passed to that column's element of `encoders`, which returns a physical object
// or raises ValueError.
class DictReader {
 public:
  DictReader(std::vector<Column> columns, nb::list encoders);

  // Returns the batch and its number of invalid rows.
  std::pair<RowBatch, size_t> ReadRows(const nb::list& rows) const;

  // A column that is left out is null.
  std::vector<PrimaryKey> ReadKeys(const nb::list& keys) const;

 private:
  std::optional<Value> ReadCell(nb::handle row, size_t column_index) const;

  std::vector<Column> columns_;
  std::vector<nb::str> names_;
  nb::list encoders_;
};

// Returns a dict of physical objects, or None, for each row.
nb::list ExportRows(const GetResult& result);

}  // namespace nyala::python
