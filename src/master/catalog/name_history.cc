#include "master/catalog/name_history.h"

#include <algorithm>

#include "absl/container/flat_hash_set.h"
#include "base/check.h"
#include "schema/pending_timestamp.h"
#include "schema/schema_alteration.h"

namespace nyala::master {
namespace {

using Names = google::protobuf::RepeatedPtrField<std::string>;

constexpr int kMaxFormerColumnNameCount = 2 * schema::kMaxColumnCount;
constexpr schema::ColumnId kUnknownColumnId = UINT32_MAX;
// Retention counts by the wall clock, which an alteration's timestamp can exceed.
constexpr uint64_t kRetentionMarginMs = 60'000;

bool ContainsName(const Names& names, const std::string& name) {
  return std::find(names.begin(), names.end(), name) != names.end();
}

void RemoveName(Names& names, const std::string& name) {
  names.erase(std::remove(names.begin(), names.end(), name), names.end());
}

// Up to the result, a table may have had a name that the catalog does not list.
Timestamp ComputeNameHorizon(const Catalog& catalog) {
  Timestamp horizon =
      std::max(catalog.recovery_timestamp(), catalog.dropped_names().horizon_timestamp());
  for (const auto& [table_id, table] : catalog.tables()) {
    const bool has_unrecorded_names =
        table.IsVisible() && table.info.version() > 1 && table.info.min_scan_timestamp() == 0;
    if (has_unrecorded_names) horizon = std::max<Timestamp>(horizon, table.info.timestamp());
  }
  return horizon;
}

// A scan needs only the last use of a name by another column than the one that has it now.
void RemoveExcessColumnNames(proto::TableInfo& info) {
  auto& former_names = *info.mutable_former_column_names();
  int excess_count = former_names.size() - kMaxFormerColumnNameCount;
  if (excess_count <= 0) return;
  const schema::SchemaRef schema = *schema::Schema::Decode(info.schema());
  std::vector<bool> is_needed(former_names.size());
  absl::flat_hash_set<size_t> column_indexes;
  for (int index = former_names.size() - 1; index >= 0; --index) {
    const auto column_index = schema->FindColumnByName(former_names[index].name());
    is_needed[index] = column_index &&
                       schema->column(*column_index).id != former_names[index].column_id() &&
                       column_indexes.insert(*column_index).second;
  }
  int kept_count = 0;
  for (int index = 0; index < former_names.size(); ++index) {
    if (is_needed[index] || excess_count-- <= 0) {
      former_names.SwapElements(kept_count++, index);
    } else {
      info.set_column_name_horizon(
          std::max(info.column_name_horizon(), former_names[index].end_timestamp()));
    }
  }
  former_names.DeleteSubrange(kept_count, former_names.size() - kept_count);
}

// Up to the horizon, any name that a column takes may have been another column's.
void RecordUnknownColumnNames(const schema::Schema& old_schema, const schema::Schema& new_schema,
                              proto::TableInfo& target) {
  if (target.column_name_horizon() <= target.min_scan_timestamp()) return;
  for (const schema::Column& column : new_schema.columns()) {
    const std::optional<size_t> index = old_schema.FindColumnById(column.id);
    if (index && old_schema.column(*index).name == column.name) continue;
    proto::TableInfo::FormerColumnName& former = *target.add_former_column_names();
    former.set_name(column.name);
    former.set_column_id(kUnknownColumnId);
    former.set_end_timestamp(target.column_name_horizon());
  }
  std::ranges::stable_sort(*target.mutable_former_column_names(), {},
                           &proto::TableInfo::FormerColumnName::end_timestamp);
}

}  // namespace

void RecordFormerColumnNames(const schema::Schema& old_schema, const schema::Schema& new_schema,
                             proto::TableInfo& target) {
  RecordUnknownColumnNames(old_schema, new_schema, target);
  for (const schema::Column& column : old_schema.columns()) {
    const std::optional<size_t> index = new_schema.FindColumnById(column.id);
    if (index && new_schema.column(*index).name == column.name) continue;
    proto::TableInfo::FormerColumnName& former = *target.add_former_column_names();
    former.set_name(column.name);
    former.set_column_id(column.id);
    former.set_end_timestamp(schema::kPendingTimestamp);
  }
}

void RenameTable(const Catalog& catalog, const std::string& new_name, proto::TableInfo& target) {
  const bool is_reused =
      catalog.dropped_names().ContainsName(new_name) ||
      std::ranges::any_of(catalog.tables(), [&](const auto& entry) {
        const proto::TableInfo& other = entry.second.info;
        return other.table_id() != target.table_id() &&
               (other.name() == new_name || ContainsName(other.aliases(), new_name) ||
                ContainsName(other.reassigned_names(), new_name));
      });
  target.set_name_timestamp(is_reused ? schema::kPendingTimestamp : ComputeNameHorizon(catalog));
  RemoveName(*target.mutable_aliases(), new_name);
  RemoveName(*target.mutable_reassigned_names(), new_name);
  target.add_aliases(target.name());
  target.set_name(new_name);
}

absl::Status ReassignAlias(const Catalog& catalog, const std::string& name,
                           proto::TableInfo& target) {
  RemoveName(*target.mutable_aliases(), name);
  target.add_reassigned_names(name);
  NYALA_ASSIGN_OR_RETURN(const schema::SchemaRef schema, schema::Schema::Decode(target.schema()));
  NYALA_ASSIGN_OR_RETURN(
      const schema::SchemaRef next_schema,
      schema::SchemaAlteration().ApplyTo(*schema, catalog.GetFirstUnusedSchemaNumber()));
  target.set_schema(next_schema->encoded());
  return absl::OkStatus();
}

void CompleteNameHistory(Timestamp timestamp, FeatureLevel feature_level, proto::TableInfo& info) {
  auto& former_names = *info.mutable_former_column_names();
  // A client observes `info.timestamp`, so that no new scan of it precedes the end of a name.
  if (info.name_timestamp() == schema::kPendingTimestamp ||
      (!former_names.empty() &&
       former_names.rbegin()->end_timestamp() == schema::kPendingTimestamp)) {
    info.set_timestamp(timestamp);
  }
  if (info.name_timestamp() == schema::kPendingTimestamp) info.set_name_timestamp(timestamp);
  int expired_count = 0;
  for (proto::TableInfo::FormerColumnName& former : former_names) {
    former.set_end_timestamp(std::min<Timestamp>(former.end_timestamp(), timestamp));
    const uint64_t age_ms = (timestamp - former.end_timestamp()) / 1'000'000;
    if ((feature_level < kRelease06FeatureLevel &&
         former_names.size() - expired_count > kMaxFormerColumnNameCount) ||
        age_ms - std::min(age_ms, kRetentionMarginMs) > info.history_retention_ms()) {
      info.set_min_scan_timestamp(std::max(info.min_scan_timestamp(), former.end_timestamp()));
      ++expired_count;
    }
  }
  former_names.DeleteSubrange(0, expired_count);
  RemoveExcessColumnNames(info);
}

bool IsAliasOfOtherTable(const Catalog& catalog, const std::string& name,
                         const proto::TableInfo& info) {
  return std::ranges::any_of(catalog.tables(), [&](const auto& entry) {
    return entry.first.value() != info.table_id() &&
           ContainsName(entry.second.info.aliases(), name);
  });
}

absl::StatusOr<std::optional<proto::CatalogCommand::BeginOperation>> PlanAliasReassignment(
    const Catalog& catalog, const proto::TableInfo& target) {
  const std::string& name = target.name();
  for (const auto& [table_id, table] : catalog.tables()) {
    if (table_id.value() == target.table_id() || !table.IsVisible()) continue;
    const bool has_alias = ContainsName(table.info.aliases(), name);
    if (table.operation && (has_alias || (table.GetOldestOperation().request_id() == 0 &&
                                          ContainsName(table.info.reassigned_names(), name)))) {
      return absl::UnavailableError("the name's previous table has an operation in progress");
    }
    if (!has_alias) continue;
    proto::CatalogCommand::BeginOperation command;
    proto::TableInfo& previous = *command.mutable_target() = MakeAlterationTarget(table.info);
    NYALA_RETURN_IF_ERROR(ReassignAlias(catalog, name, previous));
    for (int index = 0; index < previous.ranges_size(); ++index) {
      command.add_source_range_indexes(index);
    }
    return command;
  }
  return std::nullopt;
}

proto::TableInfo MakeAlterationTarget(const proto::TableInfo& info) {
  proto::TableInfo target = info;
  target.clear_dropped_ranges();
  if (info.min_scan_timestamp() == 0) target.set_min_scan_timestamp(info.timestamp());
  return target;
}

}  // namespace nyala::master
