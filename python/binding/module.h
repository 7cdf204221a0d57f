// The parts of the extension module nyala._native, which python/nyala/_native.pyi describes.
#pragma once

#include <nanobind/nanobind.h>

namespace nyala::python {

void DefineTableClasses(nanobind::module_& module);
void DefineChangeClasses(nanobind::module_& module);
void DefineClientClass(nanobind::module_& module);

}  // namespace nyala::python
