// Converts a caller's value to a column's type, if that does not change the value.
#pragma once

#include <array>
#include <string_view>

#include "absl/status/statusor.h"
#include "nyala/types.h"

namespace nyala::client {

struct SourceValue {
  enum class Kind {
    kBool,         // `number` is 0 or 1.
    kExact,        // An integer or a decimal: `number` / 10^`scale`.
    kFloat,        // `floating_point`.
    kInstant,      // A date or a timestamp: `number` nanoseconds since the Unix epoch.
    kBytes,        // `bytes`.
    kWideDecimal,  // One that exceeds 128 bits, and so fits no column.
  };

  static constexpr int64_t kNanosPerMicro = 1000;
  static constexpr int64_t kNanosPerDay = 86'400'000'000'000;

  // `bytes` is a valid cell of `type`.
  static SourceValue FromCell(const DataType& type, std::string_view bytes);

  Kind kind = Kind::kExact;
  schema::Int128 number = 0;
  int scale = 0;
  double floating_point = 0;
  std::string_view bytes;
};

using CellStorage = std::array<char, sizeof(schema::Int128)>;

// Whether some values of `source` fit a column of `target`.
bool IsConvertible(SourceValue::Kind source, TypeKind target);

// In Arrow, a date or a timestamp without a zone is a wall-clock reading, and any other timestamp
// an instant. The two are the same only in UTC.
bool AreZonesCompatible(std::string_view left, std::string_view right);

// Returns the cell's bytes, which lie in `storage` or in `value.bytes`. The error names the value.
absl::StatusOr<std::string_view> ConvertValue(const SourceValue& value, const DataType& target,
                                              CellStorage& storage);

}  // namespace nyala::client
