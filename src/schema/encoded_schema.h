// Reads properties of Schema::encoded() without decoding its columns.
#pragma once

#include <cstddef>
#include <string_view>

namespace nyala::schema {

// Returns an arbitrary number up to kMaxColumnCount for malformed bytes.
size_t CountEncodedColumns(std::string_view encoded_schema);

}  // namespace nyala::schema
