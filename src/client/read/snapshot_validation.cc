#include "client/read/snapshot_validation.h"

#include <algorithm>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/str_cat.h"
#include "schema/pending_timestamp.h"

namespace nyala::client {
namespace {

// Servers refuse a snapshot whose history they have discarded. Until then, this margin lets the
// scans of one query share a timestamp, however short the retention is.
constexpr Duration kRetentionMargin = 1min;

absl::Status MakeReusedNameError(absl::string_view kind, const std::string& name,
                                 Timestamp scan_timestamp, Timestamp end_timestamp) {
  if (end_timestamp == schema::kPendingTimestamp) {
    return absl::UnavailableError(absl::StrCat("the alteration that gives the name '", name,
                                               "' to another ", kind, " has not finished"));
  }
  return absl::FailedPreconditionError(absl::StrCat(
      "the name '", name, "' has passed to another ", kind, " since timestamp ", scan_timestamp,
      "; scan at timestamp ", end_timestamp, " or later, or give the ", kind, " an unused name"));
}

absl::Status ValidateColumnNames(const ScanPlan& plan) {
  const auto& former_names = plan.table->former_column_names;
  if (former_names.empty() || former_names.back().end_timestamp <= plan.timestamp) {
    return absl::OkStatus();
  }
  const schema::Schema& schema = *plan.table->schema;
  absl::flat_hash_map<std::string, schema::ColumnId> used_columns;
  const auto add_column = [&](schema::ColumnId id) {
    if (const auto index = schema.FindColumnById(id)) used_columns[schema.column(*index).name] = id;
  };
  std::ranges::for_each(plan.spec.projection, add_column);
  std::ranges::for_each(plan.spec.predicates, add_column, &schema::Predicate::column_id);
  for (size_t index = former_names.size(); index-- > 0;) {
    const TableDescription::FormerColumnName& former = former_names[index];
    const auto used = used_columns.find(former.name);
    if (former.end_timestamp > plan.timestamp && used != used_columns.end() &&
        used->second != former.column_id) {
      return MakeReusedNameError("column", former.name, plan.timestamp, former.end_timestamp);
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status ValidateSnapshot(const ScanQuery& query, const ScanPlan& plan,
                              Timestamp current_timestamp) {
  const TableDescription& table = *plan.table;
  const Timestamp oldest_timestamp =
      plan.spec.change_start != 0 ? plan.spec.change_start : plan.timestamp;
  if (oldest_timestamp > plan.timestamp) {
    return absl::InvalidArgumentError(absl::StrCat("the start timestamp ", oldest_timestamp,
                                                   " is after the end timestamp ", plan.timestamp));
  }
  const auto max_age = static_cast<Timestamp>((table.history_retention + kRetentionMargin).count());
  if (oldest_timestamp < current_timestamp - std::min(current_timestamp, max_age)) {
    return absl::OutOfRangeError(absl::StrCat(
        "timestamp ", oldest_timestamp, " is older than the table's history retention of ",
        std::chrono::duration<double>(table.history_retention).count(),
        " s; timestamps are in nanoseconds, and the current one is ", current_timestamp));
  }
  if (oldest_timestamp < table.min_scan_timestamp) {
    return absl::OutOfRangeError(absl::StrCat(
        "timestamp ", oldest_timestamp,
        " precedes the table's creation or its oldest recorded alteration; scan at timestamp ",
        table.min_scan_timestamp, " or later"));
  }
  if (query.options.ignores_former_names) return absl::OkStatus();
  if (!query.token && oldest_timestamp < table.name_timestamp) {
    return MakeReusedNameError("table", table.name, oldest_timestamp, table.name_timestamp);
  }
  if (query.token && query.options.ignores_column_names) return absl::OkStatus();
  return ValidateColumnNames(plan);
}

}  // namespace nyala::client
