// Renders values for error messages.
#pragma once

#include "nyala/types.h"
#include "schema/value_text.h"

namespace nyala::client {

using schema::FormatKey;

// Puts `table 'name': ` before the message of `status`.
absl::Status AddTableName(const TableDescription& table, const absl::Status& status);

}  // namespace nyala::client
