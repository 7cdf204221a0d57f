// Renders values for messages and pages.
#pragma once

#include <string>

#include "schema/types.h"

namespace nyala::schema {

std::string FormatDecimal(Int128 unscaled, int scale);

// In ISO 8601, in UTC.
std::string FormatInstant(Int128 unix_nanos);

// Strings are quoted, and long ones are shortened.
std::string FormatValue(const DataType& type, const Value& value);

}  // namespace nyala::schema
