#include "client/rows/value_format.h"

#include "absl/strings/str_cat.h"

namespace nyala::client {

absl::Status AddTableName(const TableDescription& table, const absl::Status& status) {
  return {status.code(), absl::StrCat("table '", table.name, "': ", status.message())};
}

}  // namespace nyala::client
