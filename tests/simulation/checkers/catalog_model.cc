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

// The search is exponential in the number of unknown outcomes, so those that the results of other
// operations decide are settled first.
absl::Status CheckCatalogHistory(std::vector<CatalogOperation> operations) {
  std::map<int64_t, Duration> first_seen_times;       // By token.
  std::map<int64_t, Duration> last_read_start_times;  // By creation token.
  const auto note_token = [&](int64_t token, Duration time) {
    Duration& first_seen_time = first_seen_times.try_emplace(token, time).first->second;
    first_seen_time = std::min(first_seen_time, time);
  };
  for (const CatalogOperation& operation : operations) {
    for (const auto& [name, table] : operation.result.tables) {
      for (const int64_t token : table.column_tokens) note_token(token, operation.order.end_time);
      Duration& start_time = last_read_start_times[table.creation_token];
      start_time = std::max(start_time, operation.order.start_time);
    }
  }
  std::vector<const CatalogOperation*> relevant_operations;
  for (CatalogOperation& operation : operations) {
    OrderConstraints& order = operation.order;
    if (const auto seen = first_seen_times.find(operation.token);
        order.is_outcome_unknown && seen != first_seen_times.end()) {
      order.is_outcome_unknown = false;
      order.end_time = seen->second;
    } else if (order.is_outcome_unknown) {
      // Unseen, an alteration matters only through its rename, and after its table's last read.
      const bool is_alter = operation.kind == CatalogOperation::Kind::kAlter;
      if (operation.IsReadOnly() || (is_alter && operation.name.empty())) continue;
      if (is_alter) {
        order.start_time =
            std::max(order.start_time, last_read_start_times[operation.creation_token]);
      }
    }
    relevant_operations.push_back(&operation);
  }
  return LinearizabilityChecker<CatalogState, CatalogOperation>(std::move(relevant_operations))
      .Check({});
}

}  // namespace nyala::simulation
