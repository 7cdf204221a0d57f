#include "client/rows/value_format.h"

#include <sstream>

#include "absl/numeric/int128.h"
#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "absl/time/civil_time.h"
#include "absl/time/time.h"
#include "schema/key_encoding.h"

namespace nyala::client {
namespace {

constexpr size_t kMaxShownBytes = 64;

std::string FormatKeyCell(const DataType& type, std::string_view bytes) {
  const Value value = schema::DecodeCell(type.kind, schema::Cell::FromBytes(bytes));
  if (const auto* text = std::get_if<std::string>(&value)) {
    const std::string shown = text->substr(0, kMaxShownBytes);
    const bool is_text = schema::IsValidUtf8(shown);
    return absl::StrCat("\"", is_text ? absl::Utf8SafeCHexEscape(shown) : absl::CHexEscape(shown),
                        shown.size() < text->size() ? "...\"" : "\"");
  }
  if (const auto* flag = std::get_if<bool>(&value)) return *flag ? "true" : "false";
  if (const auto* unscaled = std::get_if<schema::Int128>(&value)) {
    return FormatDecimal(*unscaled, type.scale);
  }
  const int64_t number = std::get<int64_t>(value);
  if (type.kind == TypeKind::kDate) return absl::FormatCivilTime(absl::CivilDay(1970) + number);
  if (type.kind != TypeKind::kTimestamp) return absl::StrCat(number);
  return FormatInstant(schema::Int128{number} * 1000);
}

}  // namespace

std::string FormatDecimal(schema::Int128 unscaled, int scale) {
  const absl::uint128 magnitude = unscaled < 0 ? -absl::uint128(unscaled) : absl::uint128(unscaled);
  std::string digits = (std::ostringstream() << magnitude).str();
  if (scale < 0) absl::StrAppend(&digits, "e", -scale);
  if (scale > 0) {
    if (std::ssize(digits) <= scale) digits.insert(0, scale + 1 - digits.size(), '0');
    digits.insert(digits.size() - scale, 1, '.');
  }
  return absl::StrCat(unscaled < 0 ? "-" : "", digits);
}

std::string FormatInstant(schema::Int128 unix_nanos) {
  constexpr int64_t kNanosPerSecond = 1'000'000'000;
  const absl::Time time =
      absl::FromUnixSeconds(static_cast<int64_t>(unix_nanos / kNanosPerSecond)) +
      absl::Nanoseconds(static_cast<int64_t>(unix_nanos % kNanosPerSecond));
  return absl::FormatTime("%E4Y-%m-%dT%H:%M:%E*SZ", time, absl::UTCTimeZone());
}

std::string FormatKey(const schema::Schema& schema, std::string_view encoded_key) {
  schema::KeyDecoder decoder(schema);
  if (!decoder.Decode(encoded_key)) return "(malformed)";
  std::string text = "(";
  for (size_t position = 0; position < schema.key_column_indexes().size(); ++position) {
    const Column& column = schema.column(schema.key_column_indexes()[position]);
    absl::StrAppend(&text, position == 0 ? "" : ", ", column.name, "=",
                    FormatKeyCell(column.type, decoder.GetCellBytes(position)));
  }
  return text + ")";
}

absl::Status AddTableName(const TableDescription& table, const absl::Status& status) {
  return {status.code(), absl::StrCat("table '", table.name, "': ", status.message())};
}

}  // namespace nyala::client
