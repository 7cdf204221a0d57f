// Conversions of table definitions, alterations, descriptions and scan options. The Python side is
// a dict whose values are physical objects.
#pragma once

#include <nanobind/nanobind.h>

#include <string>

#include "nyala/types.h"

namespace nyala::python {

namespace nb = nanobind;

TableDefinition ImportDefinition(const nb::dict& definition);
TableAlteration ImportAlteration(const nb::dict& alteration);
ScanOptions ImportScanOptions(const nb::dict& options);
nb::dict ExportDescription(const TableDescription& description);
nb::list ExportBound(const TableDescription& description, const std::string& encoded_bound);

}  // namespace nyala::python
