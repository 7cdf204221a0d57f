// The expected values of a conditional write. A condition is a sequence of terms, which must all
// hold for the existing row:
//   varint (2 * column index + has value) | bytes cell, unless null is expected
// A row that does not exist is null in every column. A term on a key column tests only that.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "absl/status/status.h"
#include "base/coding.h"
#include "schema/schema.h"

namespace nyala::schema {

struct ConditionTerm {
  uint64_t column_index = 0;
  Cell cell;  // Not absent.
};

inline ConditionTerm ReadConditionTerm(ByteReader& reader) {
  const uint64_t tag = reader.ReadVarint();
  return {tag / 2, tag % 2 != 0 ? Cell::FromBytes(reader.ReadLengthPrefixed()) : Cell::MakeNull()};
}

// Appends a term for each of `cells`, by column index, that is not absent. Gives InvalidArgument,
// and leaves `output` unchanged, if there is none or if one is invalid for its column's type.
absl::Status AppendCondition(const Schema& schema, std::span<const Cell> cells,
                             std::string& output);

// Checks an untrusted condition.
absl::Status ValidateCondition(const Schema& schema, std::string_view condition);

// `condition` is valid, and `value` is the existing row's. Null equals null, every NaN equals every
// NaN, and -0.0 equals 0.0.
bool MatchesCondition(const Schema& schema, std::string_view condition,
                      std::optional<std::string_view> value);

}  // namespace nyala::schema
