#include "schema/value_text.h"

#include "schema/key_encoding.h"

#include <sstream>

#include "absl/numeric/int128.h"
#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "absl/time/civil_time.h"
#include "absl/time/time.h"

namespace nyala::schema {

std::string FormatDecimal(Int128 unscaled, int scale) {
  const absl::uint128 magnitude = unscaled < 0 ? -absl::uint128(unscaled) : absl::uint128(unscaled);
  std::string digits = (std::ostringstream() << magnitude).str();
  if (scale < 0) absl::StrAppend(&digits, "e", -scale);
  if (scale > 0) {
    if (std::ssize(digits) <= scale) digits.insert(0, scale + 1 - digits.size(), '0');
    digits.insert(digits.size() - scale, 1, '.');
  }
  return absl::StrCat(unscaled < 0 ? "-" : "", digits);
}

std::string FormatInstant(Int128 unix_nanos) {
  constexpr int64_t kNanosPerSecond = 1'000'000'000;
  const absl::Time time =
      absl::FromUnixSeconds(static_cast<int64_t>(unix_nanos / kNanosPerSecond)) +
      absl::Nanoseconds(static_cast<int64_t>(unix_nanos % kNanosPerSecond));
  return absl::FormatTime("%E4Y-%m-%dT%H:%M:%E*SZ", time, absl::UTCTimeZone());
}

std::string FormatValue(const DataType& type, const Value& value) {
  constexpr size_t kMaxShownBytes = 64;
  if (const auto* text = std::get_if<std::string>(&value)) {
    const std::string shown = text->substr(0, kMaxShownBytes);
    const bool is_text = IsValidUtf8(shown);
    return absl::StrCat("\"", is_text ? absl::Utf8SafeCHexEscape(shown) : absl::CHexEscape(shown),
                        shown.size() < text->size() ? "...\"" : "\"");
  }
  if (const auto* flag = std::get_if<bool>(&value)) return *flag ? "true" : "false";
  if (const auto* real = std::get_if<double>(&value)) return absl::StrCat(*real);
  if (const auto* unscaled = std::get_if<Int128>(&value)) {
    return FormatDecimal(*unscaled, type.scale);
  }
  const int64_t number = std::get<int64_t>(value);
  if (type.kind == TypeKind::kDate) return absl::FormatCivilTime(absl::CivilDay(1970) + number);
  if (type.kind != TypeKind::kTimestamp) return absl::StrCat(number);
  return FormatInstant(Int128{number} * 1000);
}

std::string FormatKey(const Schema& schema, std::string_view encoded_key) {
  std::string text = "(";
  std::string scratch;
  for (const uint32_t index : schema.key_column_indexes()) {
    const Column& column = schema.column(index);
    const size_t size = GetKeyPartSize(column.type.kind, encoded_key);
    if (size == 0) break;
    const auto cell =
        Cell::FromBytes(DecodeKeyPart(column.type.kind, encoded_key.substr(0, size), scratch));
    absl::StrAppend(&text, text.size() == 1 ? "" : ", ", column.name, "=",
                    FormatValue(column.type, DecodeCell(column.type.kind, cell)));
    encoded_key.remove_prefix(size);
  }
  if (text.size() == 1 || !encoded_key.empty()) return "(malformed)";
  return text + ")";
}

}  // namespace nyala::schema
