#include "client/read/scan_plan.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "base/checksum.h"
#include "base/coding.h"

namespace nyala::client {
namespace {

// Version 2 adds `replicas`, version 3 `encoded_query`, and version 4 implies
// `ignores_column_names`. Version 5 stores that flag, and adds the bounds of primary keys. A token
// has the lowest version that can express it.
constexpr uint64_t kReplicasFormatVersion = 2;
constexpr uint64_t kQueryFormatVersion = 3;
constexpr uint64_t kPositionalFormatVersion = 4;
constexpr uint64_t kKeyBoundsFormatVersion = 5;
constexpr char kIsDeletedColumnName[] = "_is_deleted";

// Rows that tie would otherwise be chosen by their order of arrival.
query::Query AddTieBreakers(query::Query query, const schema::Schema& schema) {
  for (const uint32_t index : schema.key_column_indexes()) {
    const std::string& name = schema.column(index).name;
    if (std::ranges::none_of(query.order_by, [&](const query::SortKey& key) {
          return key.expression.kind == query::ExpressionKind::kColumn &&
                 key.expression.column == name;
        })) {
      query.order_by.push_back({query::MakeColumn(name)});
    }
  }
  return query;
}

bool HasUnit(const DataType& type) {
  return type.kind == TypeKind::kDecimal128 || type.kind == TypeKind::kDate ||
         type.kind == TypeKind::kTimestamp;
}

// Appends the columns of `expression` that are combined with a value without a type of its own.
void ListColumnsWithValues(const query::Expression& expression, bool has_values,
                           std::vector<std::string>& names) {
  if (has_values && expression.kind == query::ExpressionKind::kColumn) {
    names.push_back(expression.column);
  }
  for (const query::Expression& argument : expression.arguments) {
    ListColumnsWithValues(argument, has_values || !expression.values.empty(), names);
  }
}

std::vector<std::string> ListColumnsWithValues(const ScanOptions& options) {
  std::vector<std::string> names;
  for (const Filter& filter : options.filters) {
    if (!filter.values.empty()) names.push_back(filter.column);
  }
  const auto add_columns = [&](const query::Expression& expression) {
    ListColumnsWithValues(expression, /*has_values=*/false, names);
  };
  if (options.query.condition) add_columns(*options.query.condition);
  std::ranges::for_each(options.query.group_by, add_columns, &query::GroupKey::expression);
  std::ranges::for_each(options.query.order_by, add_columns, &query::SortKey::expression);
  for (const query::Aggregate& aggregate : options.query.aggregates) {
    std::ranges::for_each(aggregate.arguments, add_columns);
    if (aggregate.condition) add_columns(*aggregate.condition);
  }
  return names;
}

absl::Status CheckValueUnits(const ScanOptions& options, const schema::Schema& schema) {
  const schema::SchemaRef& value_schema = options.value_schema;
  if (!value_schema || value_schema->version() == schema.version()) return absl::OkStatus();
  for (const std::string& name : ListColumnsWithValues(options)) {
    const std::optional<size_t> former_index = value_schema->FindColumnByName(name);
    const std::optional<size_t> index = schema.FindColumnByName(name);
    if (!former_index || !index) continue;
    const DataType& former_type = value_schema->column(*former_index).type;
    const DataType& type = schema.column(*index).type;
    if ((HasUnit(former_type) || HasUnit(type)) &&
        (former_type.kind != type.kind || former_type.scale != type.scale)) {
      return schema::MakeColumnError(
          schema.column(*index),
          absl::StrCat("its type is now ", schema::FormatType(type),
                       ", but the scan has values of its former type ",
                       schema::FormatType(former_type), "; convert them, and scan again"));
    }
  }
  return absl::OkStatus();
}

absl::Status BindOptions(const ScanOptions& options, ScanPlan& plan) {
  const schema::Schema& schema = *plan.table->schema;
  schema::ScanSpec& spec = plan.spec;
  NYALA_RETURN_IF_ERROR(CheckValueUnits(options, schema));
  if (options.query.IsReduction() && options.IsOrderedWithinTablets()) {
    return absl::InvalidArgumentError(
        "a scan with groups, aggregates or sort keys cannot be in primary key order");
  }
  if (options.columns) {
    for (const std::string& name : *options.columns) {
      NYALA_ASSIGN_OR_RETURN(const Column* column, query::FindColumn(schema, name));
      spec.projection.push_back(column->id);
    }
  } else {
    for (const Column& column : schema.columns()) spec.projection.push_back(column.id);
  }
  for (const Filter& filter : options.filters) {
    NYALA_ASSIGN_OR_RETURN(const Column* column, query::FindColumn(schema, filter.column));
    NYALA_ASSIGN_OR_RETURN(spec.predicates.emplace_back(),
                           schema::MakePredicate(*column, filter.kind, filter.values));
  }
  const bool breaks_ties = !options.query.order_by.empty() && !options.returns_partial_results;
  NYALA_ASSIGN_OR_RETURN(plan.encoded_query,
                         breaks_ties
                             ? query::BindQuery(AddTieBreakers(options.query, schema), schema, spec)
                             : query::BindQuery(options.query, schema, spec));
  if (options.change_start_timestamp) {
    if (options.IsOrderedWithinTablets() || !plan.encoded_query.empty()) {
      return absl::InvalidArgumentError(
          "a scan of changes cannot have an order, a limit or a query");
    }
    if (schema.FindColumnByName(kIsDeletedColumnName)) {
      return absl::InvalidArgumentError(absl::StrCat("a scan of changes adds the column '",
                                                     kIsDeletedColumnName,
                                                     "'; rename the table's column of that name"));
    }
    spec.change_start = std::max<Timestamp>(*options.change_start_timestamp, 1);
    spec.returns_start_states = options.returns_start_states;
  }
  if (options.deletion_start_timestamp) {
    spec.deletion_start = std::max<Timestamp>(*options.deletion_start_timestamp, 1);
  }
  return spec.Validate(schema);
}

// Sets `query` and `page_types`.
absl::Status PreparePages(ScanPlan& plan) {
  const schema::Schema& schema = *plan.table->schema;
  if (plan.encoded_query.empty()) {
    plan.page_types = plan.spec.GetProjectedTypes(schema);
    return absl::OkStatus();
  }
  NYALA_ASSIGN_OR_RETURN(plan.query,
                         query::PreparedQuery::Prepare(plan.encoded_query, schema, plan.spec));
  plan.page_types = plan.query.compiled->partial_kinds;
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckDeleteVersions(const ScanPlan& plan, const ColumnBatch& batch) {
  if (plan.spec.change_start == 0 || plan.spec.returns_start_states) return absl::OkStatus();
  const schema::Schema& schema = *plan.table->schema;
  const std::optional<size_t> version_index = schema.version_column_index();
  if (!version_index) return absl::OkStatus();
  const Column& version_column = schema.column(*version_index);
  for (size_t index = 0; index < plan.spec.projection.size(); ++index) {
    if (plan.spec.projection[index] != version_column.id ||
        batch.columns()[index].null_count == 0) {
      continue;
    }
    return absl::FailedPreconditionError(absl::StrCat(
        "a delete in table '", plan.table->name, "' has no value of the version column '",
        version_column.name,
        "'. Upgrade any tablet server that runs a release before 0.5.0. Otherwise the delete "
        "precedes "
        "feature level 3, or is a promotion's rollback; copy the table again, or leave that column "
        "out of the scan"));
  }
  return absl::OkStatus();
}

std::string ScanToken::Encode() const {
  std::string bytes;
  uint64_t version = replicas != ScanReplicas::kLeader ? kReplicasFormatVersion : 1;
  if (!encoded_query.empty()) version = kQueryFormatVersion;
  if (ignores_column_names) version = kPositionalFormatVersion;
  if (bounds.primary_keys != schema::KeyRange()) version = kKeyBoundsFormatVersion;
  AppendVarint(bytes, version, cluster_id.value(), table_id.value(), timestamp, schema_version,
               is_ordered, limit.has_value(), limit.value_or(0));
  AppendLengthPrefixed(bytes, spec.Encode());
  AppendLengthPrefixed(bytes, bounds.partition.lower);
  AppendLengthPrefixed(bytes, bounds.partition.upper);
  if (version >= kReplicasFormatVersion) AppendVarint(bytes, static_cast<uint8_t>(replicas));
  if (version >= kQueryFormatVersion) AppendLengthPrefixed(bytes, encoded_query);
  if (version >= kKeyBoundsFormatVersion) {
    AppendVarint(bytes, ignores_column_names);
    AppendLengthPrefixed(bytes, bounds.primary_keys.lower);
    AppendLengthPrefixed(bytes, bounds.primary_keys.upper);
  }
  AppendFixed(bytes, ComputeChecksum(bytes));
  return bytes;
}

absl::StatusOr<ScanToken> ScanToken::Decode(std::string_view bytes) {
  ByteReader reader(bytes);
  const uint64_t version = reader.ReadVarint();
  const bool is_known_version = version >= 1 && version <= kKeyBoundsFormatVersion;
  ScanToken token;
  token.ignores_column_names = version == kPositionalFormatVersion;
  token.cluster_id = ClusterId(reader.ReadVarint());
  token.table_id = TableId(reader.ReadVarint());
  token.timestamp = reader.ReadVarint();
  token.schema_version = static_cast<schema::SchemaVersion>(reader.ReadVarint());
  token.is_ordered = reader.ReadVarint() != 0;
  const bool has_limit = reader.ReadVarint() != 0;
  if (const uint64_t limit = reader.ReadVarint(); has_limit) token.limit = limit;
  const std::string_view encoded_spec = reader.ReadLengthPrefixed();
  token.bounds.partition.lower = reader.ReadLengthPrefixed();
  token.bounds.partition.upper = reader.ReadLengthPrefixed();
  if (version >= kReplicasFormatVersion)
    token.replicas = static_cast<ScanReplicas>(reader.ReadVarint());
  if (version >= kQueryFormatVersion) token.encoded_query = reader.ReadLengthPrefixed();
  if (version >= kKeyBoundsFormatVersion) {
    token.ignores_column_names = reader.ReadVarint() != 0;
    token.bounds.primary_keys.lower = reader.ReadLengthPrefixed();
    token.bounds.primary_keys.upper = reader.ReadLengthPrefixed();
  }
  const uint64_t checksum =
      ComputeChecksum(bytes.substr(0, bytes.size() - reader.remaining().size()));
  if (!is_known_version || reader.ReadFixed<uint64_t>() != checksum || !reader.ok() ||
      !reader.empty()) {
    return absl::InvalidArgumentError(
        "the scan token is damaged, or has an unknown format version");
  }
  NYALA_ASSIGN_OR_RETURN(token.spec, schema::ScanSpec::Decode(encoded_spec));
  return token;
}

ScanOptions MakeLimitRepeatable(ScanOptions options) {
  options.has_repeatable_order |= options.limit > 0U && !options.query.IsReduction();
  return options;
}

absl::Status BindScanQuery(const ScanQuery& query, ScanPlan& plan) {
  const schema::Schema& schema = *plan.table->schema;
  if (!query.token) {
    NYALA_RETURN_IF_ERROR(BindOptions(query.options, plan));
  } else if (schema.version() >= query.token->schema_version &&
             query.token->spec.Validate(schema).ok()) {
    plan.spec = query.token->spec;
    plan.encoded_query = query.token->encoded_query;
  } else {
    return absl::FailedPreconditionError("a column that the scan token needs was dropped");
  }
  NYALA_RETURN_IF_ERROR(PreparePages(plan));
  plan.columns = plan.query.partial_columns;
  if (plan.encoded_query.empty()) {
    for (const schema::ColumnId id : plan.spec.projection) {
      plan.columns.push_back(schema.column(*schema.FindColumnById(id)));
    }
  }
  if (plan.spec.change_start != 0) {
    for (Column& column : plan.columns) {
      column.is_nullable = !schema.slot(*schema.FindColumnById(column.id)).is_key;
    }
    plan.columns.push_back({kIsDeletedColumnName, {TypeKind::kBool}, false});
  }
  return absl::OkStatus();
}

absl::Status AddKeyColumns(ScanPlan& plan) {
  const schema::Schema& schema = *plan.table->schema;
  for (const uint32_t column_index : schema.key_column_indexes()) {
    plan.key_positions.push_back(
        query::AddOutputColumn(schema.column(column_index).id, plan.spec, plan.encoded_query));
  }
  return PreparePages(plan);
}

}  // namespace nyala::client
