#include "simulation/checkers/catalog_model.h"

#include <algorithm>
#include <array>

#include "absl/strings/str_join.h"

namespace nyala::simulation {

std::string CatalogState::Format() const {
  std::string text = "{";
  for (const auto& [name, table] : tables) {
    absl::StrAppend(&text, " ", name, "(columns ", absl::StrJoin(table.column_tokens, ","),
                    " ranges ", absl::StrJoin(table.range_tokens, ","), ")");
  }
  return text + " }";
}

bool CatalogOperation::Apply(CatalogState& state) const {
  auto& tables = state.tables;
  if (kind == Kind::kList) return state == result;
  if (kind == Kind::kCreate) {
    return tables.emplace(name, TableSummary{token, {token}, {token}}).second;
  }
  const auto table = kind == Kind::kDrop || kind == Kind::kOpen
                         ? tables.find(name)
                         : std::ranges::find(tables, creation_token, [](const auto& entry) {
                             return entry.second.creation_token;
                           });
  if (table == tables.end() || is_not_found) return table == tables.end() && is_not_found;
  if (kind == Kind::kOpen) return *table == *result.tables.begin();
  if (kind == Kind::kWrite) return true;
  auto entry = tables.extract(table);
  if (kind == Kind::kDrop) return true;
  entry.mapped().column_tokens.insert(token);
  entry.mapped().range_tokens.insert(token);
  if (!name.empty()) entry.key() = name;
  return tables.insert(std::move(entry)).inserted;
}

std::string CatalogOperation::Format() const {
  static constexpr std::array kKindNames = {"create", "drop", "alter", "list", "open", "write"};
  std::string text = absl::StrCat(kKindNames[static_cast<size_t>(kind)], " ", name);
  if (creation_token != 0) absl::StrAppend(&text, " table=", creation_token);
  if (token != 0) absl::StrAppend(&text, " token=", token);
  if (is_not_found) return text + " -> not found";
  if (kind == Kind::kList || kind == Kind::kOpen) absl::StrAppend(&text, " -> ", result.Format());
  return text;
}

}  // namespace nyala::simulation
