// Reads the classes of nyala/expressions.py.
#pragma once

#include <nanobind/nanobind.h>

#include "query/query.h"

namespace nyala::python {

query::Query ImportQuery(nanobind::handle source);

}  // namespace nyala::python
