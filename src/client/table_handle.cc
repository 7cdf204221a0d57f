#include "client/table_handle.h"

#include <algorithm>

#include "absl/strings/str_cat.h"

namespace nyala::client {

absl::Status TableHandle::CheckName(const TableDescription& table) const {
  if (table.reassigned_names.empty()) return absl::OkStatus();
  const std::string name = GetName();
  if (std::ranges::count(table.reassigned_names, name) == 0) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat(
      "the table that was opened as '", name, "' is now called '", table.name,
      "', and another table has taken the name '", name, "'; open the intended table again"));
}

}  // namespace nyala::client
