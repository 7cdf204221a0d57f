#include "module.h"

#include "capsules.h"

// NOLINTNEXTLINE(readability-identifier-naming): Python fixes the name of the entry point.
NB_MODULE(_native, module) {
  namespace python = nyala::python;
  // A daemon thread can still hold objects when the interpreter exits.
  nanobind::set_leak_warnings(false);
  python::DefineTableClasses(module);
  python::DefineChangeClasses(module);
  python::DefineClientClass(module);
  module.def("list_schema_metadata", &python::ListSchemaMetadata);
  module.def("sum_row_hashes", &python::SumBatchRowHashes);
  module.def("convert_schema", [](nanobind::handle schema) {
    return python::ExportColumns(python::ImportColumns(schema));
  });
}
