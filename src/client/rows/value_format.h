// Renders values for error messages.
#pragma once

#include <string>
#include <string_view>

#include "nyala/types.h"

namespace nyala::client {

// Such as `(id=7, name="a")`. Long strings are shortened.
std::string FormatKey(const schema::Schema& schema, std::string_view encoded_key);

// Puts `table 'name': ` before the message of `status`.
absl::Status AddTableName(const TableDescription& table, const absl::Status& status);

}  // namespace nyala::client
