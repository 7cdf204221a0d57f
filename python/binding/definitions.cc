#include "definitions.h"

#include <nanobind/stl/optional.h>
#include <nanobind/stl/pair.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include "absl/strings/str_cat.h"
#include "blocking.h"
#include "capsules.h"
#include "queries.h"
#include "values.h"

namespace nyala::python {
namespace {

template <typename T>
void ImportField(const nb::dict& source, const char* key, T& target) {
  if (nb::try_cast(source[key], target)) return;
  RaiseIfError(absl::InvalidArgumentError(
      absl::StrCat(nb::repr(source[key]).c_str(), " is not a valid value of ", key)));
}

std::vector<Column> ImportColumnsWithDefaults(const nb::dict& source) {
  std::vector<Column> columns = ImportColumns(source["schema"]);
  const auto defaults = nb::cast<nb::list>(source["defaults"]);
  for (size_t index = 0; index < columns.size(); ++index) {
    if (defaults[index].is_none()) continue;
    columns[index].default_bytes =
        GetValueOrRaise(schema::EncodeCell(columns[index].type, ImportValue(defaults[index])));
  }
  return columns;
}

Range ImportRange(nb::handle bounds) {
  const auto fields = nb::cast<nb::dict>(bounds);
  Range range{ImportValues(fields["lower"]), ImportValues(fields["upper"])};
  ImportField(fields, "hash_buckets", range.hash_bucket_count);
  return range;
}

std::vector<Range> ImportRanges(nb::handle sequence) {
  std::vector<Range> ranges;
  for (const nb::handle bounds : sequence) ranges.push_back(ImportRange(bounds));
  return ranges;
}

std::optional<Duration> ImportDuration(nb::handle duration) {
  if (duration.is_none()) return std::nullopt;
  if (!nb::hasattr(duration, "total_seconds")) {
    RaiseIfError(absl::InvalidArgumentError(
        absl::StrCat(nb::repr(duration).c_str(), " is not a timedelta")));
  }
  // Unlike a timeout, a retention must not be shortened.
  const std::chrono::duration<double> seconds(nb::cast<double>(duration.attr("total_seconds")()));
  constexpr auto kMaxDuration = std::chrono::floor<std::chrono::milliseconds>(Duration::max());
  if (!(seconds >= 0s && seconds <= kMaxDuration)) {
    RaiseIfError(absl::InvalidArgumentError(absl::StrCat(
        "a duration must be 0 or more, and at most ", kMaxDuration / 24h, " days, not ",
        nb::repr(duration).c_str(), "; a rolling retention of None (`never`) keeps all ranges")));
  }
  return std::chrono::round<std::chrono::microseconds>(seconds);
}

std::optional<RollingRanges> ImportRollingRanges(nb::handle policy) {
  if (policy.is_none()) return std::nullopt;
  const auto fields = nb::cast<nb::dict>(policy);
  RollingRanges result{ImportDuration(fields["interval"]).value_or(0s),
                       ImportDuration(fields["retention"])};
  ImportField(fields, "ahead_count", result.ahead_count);
  return result;
}

nb::object ExportDuration(std::optional<Duration> duration) {
  if (!duration) return nb::none();
  return nb::module_::import_("datetime").attr("timedelta")(0, 0, *duration / 1us);
}

nb::list ExportColumnNames(const schema::Schema& schema, const std::vector<uint32_t>& indexes) {
  nb::list names;
  for (const uint32_t index : indexes) names.append(schema.column(index).name);
  return names;
}

}  // namespace

TableDefinition ImportDefinition(const nb::dict& definition) {
  TableDefinition result;
  ImportField(definition, "name", result.name);
  result.columns = ImportColumnsWithDefaults(definition);
  ImportField(definition, "primary_key", result.primary_key);
  ImportField(definition, "version_column", result.version_column);
  ImportField(definition, "atomic_key_columns", result.atomic_key_columns);
  ImportField(definition, "hash_columns", result.hash_columns);
  ImportField(definition, "hash_buckets", result.hash_bucket_count);
  ImportField(definition, "range_columns", result.range_columns);
  result.range_bounds = ImportRange(definition["range_bounds"]);
  for (const nb::handle split : definition["range_splits"]) {
    result.range_splits.push_back(ImportValues(split));
  }
  ImportField(definition, "replication_factor", result.replication_factor);
  result.history_retention = ImportDuration(definition["history_retention"]).value_or(0s);
  result.ranges = ImportRanges(definition["ranges"]);
  result.rolling_ranges = ImportRollingRanges(definition["rolling_ranges"]);
  ImportField(definition, "auto_split", result.auto_split);
  return result;
}

TableAlteration ImportAlteration(const nb::dict& alteration) {
  TableAlteration result;
  ImportField(alteration, "new_name", result.new_name);
  result.columns.add_columns = ImportColumnsWithDefaults(alteration);
  ImportField(alteration, "drop_columns", result.columns.drop_columns);
  ImportField(alteration, "rename_columns", result.columns.rename_columns);
  result.drop_ranges = ImportRanges(alteration["drop_ranges"]);
  result.add_ranges = ImportRanges(alteration["add_ranges"]);
  ImportField(alteration, "hash_buckets", result.hash_bucket_count);
  result.history_retention = ImportDuration(alteration["history_retention"]);
  result.rolling_ranges = ImportRollingRanges(alteration["rolling_ranges"]);
  ImportField(alteration, "stop_rolling", result.stops_rolling);
  ImportField(alteration, "expected_name", result.expected_name);
  ImportField(alteration, "auto_split", result.auto_split);
  return result;
}

ScanOptions ImportScanOptions(const nb::dict& options) {
  ScanOptions result;
  ImportField(options, "columns", result.columns);
  result.query = ImportQuery(options["query"]);
  result.returns_partial_results = nb::cast<bool>(options["query"].attr("returns_partial_results"));
  ImportField(options, "defers_read_ahead", result.defers_read_ahead);
  ImportField(options, "timestamp", result.timestamp);
  ImportField(options, "change_start_timestamp", result.change_start_timestamp);
  ImportField(options, "skips_dropped_ranges", result.skips_dropped_ranges);
  ImportField(options, "skips_all_dropped_ranges", result.skips_all_dropped_ranges);
  ImportField(options, "deletion_start_timestamp", result.deletion_start_timestamp);
  ImportField(options, "ignores_column_names", result.ignores_column_names);
  ImportField(options, "limit", result.limit);
  ImportField(options, "ordered", result.is_ordered);
  ImportField(options, "repeatable_order", result.has_repeatable_order);
  result.replicas = static_cast<ScanReplicas>(nb::cast<uint8_t>(options["replicas"]));
  result.timeout = ConvertSeconds(nb::cast<double>(options["timeout"]));
  return result;
}

nb::list ExportBound(const TableDescription& description, const std::string& encoded_bound) {
  const schema::Schema& schema = *description.schema;
  const auto column_indexes = description.partition_schema.GetRangeColumnIndexes(schema);
  const auto values =
      GetValueOrRaise(description.partition_schema.DecodeRangeBound(schema, encoded_bound));
  nb::list bound;
  for (size_t index = 0; index < values.size(); ++index) {
    bound.append(ExportValue(schema.column(column_indexes[index]).type.kind, values[index]));
  }
  return bound;
}

nb::dict ExportDescription(const TableDescription& description) {
  const schema::Schema& schema = *description.schema;
  const schema::PartitionSchema& partitioning = description.partition_schema;
  nb::list defaults;
  nb::list column_ids;
  for (const Column& column : schema.columns()) {
    const TypeKind kind = column.type.kind;
    column_ids.append(column.id);
    defaults.append(column.default_bytes
                        ? ExportValue(kind, schema::DecodeCell(kind, column.GetDefaultCell()))
                        : nb::none());
  }
  nb::list range_hash_buckets;
  nb::list ranges;
  for (const schema::KeyRange& range : description.ranges) {
    range_hash_buckets.append(description.bucket_layout.GetBucketCount(range.lower));
    ranges.append(nb::make_tuple(ExportBound(description, range.lower),
                                 ExportBound(description, range.upper)));
  }
  nb::dict result;
  result["name"] = description.name;
  result["schema"] = ExportColumns(schema.columns());
  result["table_id"] = description.id.value();
  result["column_ids"] = column_ids;
  result["defaults"] = defaults;
  result["primary_key"] = ExportColumnNames(schema, schema.key_column_indexes());
  result["atomic_key_columns"] = schema.ListAtomicKeyColumnNames();
  result["version_column"] = nb::none();
  if (const auto index = schema.version_column_index())
    result["version_column"] = schema.column(*index).name;
  result["hash_columns"] = ExportColumnNames(schema, partitioning.GetHashColumnIndexes(schema));
  // Releases up to 0.4.0 accepted a default count for a table that can get no new range.
  const bool has_fixed_buckets =
      partitioning.GetRangeColumnIndexes(schema).empty() && !description.ranges.empty();
  result["hash_buckets"] = has_fixed_buckets ? description.bucket_layout.GetBucketCount("")
                                             : partitioning.bucket_count();
  result["range_columns"] = ExportColumnNames(schema, partitioning.GetRangeColumnIndexes(schema));
  result["ranges"] = ranges;
  result["replication_factor"] = description.replication_factor;
  result["history_retention"] = ExportDuration(description.history_retention);
  result["auto_split"] = description.auto_split;
  result["range_hash_buckets"] = range_hash_buckets;
  result["reassigned_names"] = description.reassigned_names;
  const auto export_policy = [](const std::optional<RollingRanges>& policy) -> nb::object {
    if (!policy) return nb::none();
    return nb::make_tuple(ExportDuration(policy->interval), ExportDuration(policy->retention),
                          policy->ahead_count);
  };
  result["rolling_ranges"] = export_policy(description.rolling_ranges);
  result["standby"] = nb::none();
  if (const std::optional<TableDescription::Standby>& standby = description.standby) {
    result["standby"] = nb::make_tuple(
        standby->state == TableDescription::Standby::State::kFollowing,
        ExportDuration(standby->history_retention), export_policy(standby->rolling_ranges));
  }
  return result;
}

}  // namespace nyala::python
