#include "client/rows/value_format.h"

#include "absl/strings/str_cat.h"
#include "schema/key_encoding.h"
#include "schema/value_text.h"

namespace nyala::client {

std::string FormatKey(const schema::Schema& schema, std::string_view encoded_key) {
  schema::KeyDecoder decoder(schema);
  if (!decoder.Decode(encoded_key)) return "(malformed)";
  std::string text = "(";
  for (size_t position = 0; position < schema.key_column_indexes().size(); ++position) {
    const Column& column = schema.column(schema.key_column_indexes()[position]);
    const auto cell = schema::Cell::FromBytes(decoder.GetCellBytes(position));
    absl::StrAppend(&text, position == 0 ? "" : ", ", column.name, "=",
                    schema::FormatValue(column.type, schema::DecodeCell(column.type.kind, cell)));
  }
  return text + ")";
}

absl::Status AddTableName(const TableDescription& table, const absl::Status& status) {
  return {status.code(), absl::StrCat("table '", table.name, "': ", status.message())};
}

}  // namespace nyala::client
