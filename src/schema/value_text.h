// Renders values for messages and pages.
#pragma once

#include <string>
#include <string_view>

#include "schema/schema.h"

namespace nyala::schema {

std::string FormatDecimal(Int128 unscaled, int scale);

// In ISO 8601, in UTC.
std::string FormatInstant(Int128 unix_nanos);

// Strings are quoted, and long ones are shortened.
std::string FormatValue(const DataType& type, const Value& value);

// Such as `(id=7, name="a")`. Long strings are shortened. The key may lack its last parts.
std::string FormatKey(const Schema& schema, std::string_view encoded_key);

}  // namespace nyala::schema
