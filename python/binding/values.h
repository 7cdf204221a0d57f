// Conversions between Values and the "physical" Python objects of nyala/values.py: None, bool, int,
// float, str, bytes, and for a decimal the tuple (high 64 bits, low 64 bits).
#pragma once

#include <nanobind/nanobind.h>

#include <string_view>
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

// `rows` is a list of dicts whose keys are the names of `columns`. A value whose Python type is not
// the column's physical type is passed to that column's element of `encoders`, which returns a
// physical object or raises ValueError. Returns the batch and its number of invalid rows.
std::pair<RowBatch, size_t> BuildRowBatch(const nb::list& rows, const std::vector<Column>& columns,
                                          const nb::list& encoders);

}  // namespace nyala::python
