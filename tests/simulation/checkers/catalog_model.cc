#include "simulation/checkers/catalog_model.h"

#include <algorithm>
#include <array>

#include "absl/strings/str_join.h"

namespace nyala::simulation {
namespace {

// The search is exponential in the number of unknown outcomes. This narrows them down with the
// results of the other operations, and leaves a valid history valid and an invalid one invalid.
class UnknownOutcomeReducer {
 public:
  explicit UnknownOutcomeReducer(const std::vector<CatalogOperation>& operations) {
    for (const CatalogOperation& operation : operations) {
      const OrderConstraints& order = operation.order;
      if (operation.kind == Kind::kDrop && !order.is_outcome_unknown && !operation.is_not_found) {
        last_drop_times_[operation.name] =
            std::max(last_drop_times_[operation.name], order.end_time);
      }
      for (const auto& [name, table] : operation.result.tables) {
        for (const int64_t token : table.column_tokens) {
          Duration& time = first_seen_times_.try_emplace(token, order.end_time).first->second;
          time = std::min(time, order.end_time);
        }
        Duration& time = last_read_times_[table.creation_token];
        time = std::max(time, order.start_time);
      }
    }
  }

  // Takes the operations with unknown outcomes in the order of their starts. Returns false if no
  // result can depend on `operation`.
  bool ConstrainOperation(CatalogOperation& operation) {
    OrderConstraints& order = operation.order;
    if (operation.IsReadOnly()) return false;
    if (const auto seen = first_seen_times_.find(operation.token);
        seen != first_seen_times_.end()) {
      order.is_outcome_unknown = false;
      order.end_time = seen->second;
      return true;
    }
    // Unseen, an alteration matters only through its rename, and after its table's last read.
    if (operation.kind == Kind::kAlter) {
      order.start_time = std::max(order.start_time, last_read_times_[operation.creation_token]);
      return !operation.name.empty();
    }
    // The drops of one name are interchangeable, and so are its unseen creations. Those matter
    // only as the cause of a successful drop.
    order.sequence_id =
        sequence_ids_.try_emplace({operation.kind, operation.name}, sequence_ids_.size() + 1)
            .first->second;
    order.sequence_number = ++last_sequence_number_;
    order.is_interchangeable = true;
    return operation.kind == Kind::kDrop || order.start_time <= last_drop_times_[operation.name];
  }

 private:
  using Kind = CatalogOperation::Kind;

  std::map<int64_t, Duration> first_seen_times_;     // By token.
  std::map<int64_t, Duration> last_read_times_;      // By creation token.
  std::map<std::string, Duration> last_drop_times_;  // By name.
  std::map<std::pair<Kind, std::string>, uint64_t> sequence_ids_;
  uint64_t last_sequence_number_ = 0;
};

}  // namespace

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
  if (kind == Kind::kWrite) return table->first == name || !tables.contains(name);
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

absl::Status CheckCatalogHistory(std::vector<CatalogOperation> operations) {
  std::ranges::stable_sort(
      operations, {}, [](const CatalogOperation& operation) { return operation.order.start_time; });
  UnknownOutcomeReducer reducer(operations);
  std::vector<const CatalogOperation*> relevant_operations;
  for (CatalogOperation& operation : operations) {
    if (!operation.order.is_outcome_unknown || reducer.ConstrainOperation(operation)) {
      relevant_operations.push_back(&operation);
    }
  }
  return LinearizabilityChecker<CatalogState, CatalogOperation>(std::move(relevant_operations))
      .Check({});
}

}  // namespace nyala::simulation
