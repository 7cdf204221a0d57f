// The functions of the C interface that connect, and that open and define tables.
#include <limits>

#include "absl/strings/str_cat.h"
#include "c_api/values.h"

namespace nyala::c_api {
namespace {

absl::StatusOr<uint32_t> ImportCount(const char* name, int64_t count, uint32_t default_count = 0) {
  if (count < 0 || count > std::numeric_limits<uint32_t>::max()) {
    return absl::InvalidArgumentError(absl::StrCat(count, " is not a valid ", name));
  }
  return count == 0 ? default_count : static_cast<uint32_t>(count);
}

// Unlike a timeout, a retention must not be shortened.
absl::StatusOr<Duration> ImportExactDuration(const char* name, int64_t milliseconds) {
  if (milliseconds <= Duration::max() / 1ms) return ImportDuration(milliseconds);
  return absl::InvalidArgumentError(
      absl::StrCat(name, " is ", milliseconds, ", but must be at most ", Duration::max() / 1ms));
}

absl::StatusOr<std::vector<Range>> ImportRanges(const NyalaRange* const* ranges,
                                                const std::vector<Column>& range_columns) {
  std::vector<Range> result;
  for (const NyalaRange* input : ImportPointers(ranges)) {
    Range& range = result.emplace_back();
    NYALA_ASSIGN_OR_RETURN(range.lower, ImportValues(input->lower, range_columns));
    NYALA_ASSIGN_OR_RETURN(range.upper, ImportValues(input->upper, range_columns));
    NYALA_ASSIGN_OR_RETURN(range.hash_bucket_count,
                           ImportCount("hash_bucket_count", input->hash_bucket_count));
  }
  return result;
}

absl::StatusOr<std::vector<Column>> ImportNewColumns(const NyalaTableSettings& settings) {
  std::vector<Column> columns;
  if (settings.new_columns != nullptr) {
    NYALA_ASSIGN_OR_RETURN(columns, ImportArrowSchema(*settings.new_columns));
  }
  for (const Column& column : columns) NYALA_RETURN_IF_ERROR(schema::ValidateType(column.type));
  NYALA_ASSIGN_OR_RETURN(const std::vector<Value> defaults,
                         ImportValues(settings.defaults, columns));
  for (size_t index = 0; index < defaults.size(); ++index) {
    if (std::holds_alternative<std::monostate>(defaults[index])) continue;
    NYALA_ASSIGN_OR_RETURN(columns[index].default_bytes,
                           schema::EncodeCell(columns[index].type, defaults[index]));
  }
  return columns;
}

// `Target` is TableDefinition or TableAlteration.
template <typename Target>
absl::Status ImportPolicies(const NyalaTableSettings& settings, Target& target) {
  if (settings.hash_bucket_count != 0) {
    NYALA_ASSIGN_OR_RETURN(target.hash_bucket_count,
                           ImportCount("hash_bucket_count", settings.hash_bucket_count));
  }
  if (settings.history_retention_ms != 0) {
    NYALA_ASSIGN_OR_RETURN(
        target.history_retention,
        ImportExactDuration("history_retention_ms", settings.history_retention_ms));
  }
  if (settings.auto_split != 0) target.auto_split = settings.auto_split > 0;
  if (const NyalaRollingRanges* input = settings.rolling_ranges) {
    RollingRanges& policy = target.rolling_ranges.emplace();
    if (input->interval_ms != 0) {
      NYALA_ASSIGN_OR_RETURN(policy.interval,
                             ImportExactDuration("interval_ms", input->interval_ms));
    }
    if (input->retention_ms != 0) {
      NYALA_ASSIGN_OR_RETURN(policy.retention,
                             ImportExactDuration("retention_ms", input->retention_ms));
    }
    NYALA_ASSIGN_OR_RETURN(policy.ahead_count,
                           ImportCount("ahead_count", input->ahead_count, policy.ahead_count));
  }
  return absl::OkStatus();
}

absl::StatusOr<Table> CreateTable(const Client& client, const NyalaTableDefinition& input,
                                  Duration timeout) {
  TableDefinition definition{.name = ImportText(input.settings.name),
                             .primary_key = ImportNames(input.primary_key),
                             .hash_columns = ImportNames(input.hash_columns),
                             .range_columns = ImportNames(input.range_columns),
                             .version_column = ImportText(input.version_column),
                             .atomic_key_columns = ImportNames(input.atomic_key_columns)};
  NYALA_ASSIGN_OR_RETURN(definition.columns, ImportNewColumns(input.settings));
  std::vector<Column> range_columns;
  for (const std::string& name : definition.range_columns) {
    const auto column = std::ranges::find(definition.columns, name, &Column::name);
    if (column == definition.columns.end()) {
      return absl::InvalidArgumentError(
          absl::StrCat("range column '", name, "' is not in the schema"));
    }
    range_columns.push_back(*column);
  }
  NYALA_ASSIGN_OR_RETURN(definition.ranges, ImportRanges(input.settings.new_ranges, range_columns));
  NYALA_ASSIGN_OR_RETURN(
      definition.replication_factor,
      ImportCount("replication_factor", input.replication_factor, definition.replication_factor));
  NYALA_RETURN_IF_ERROR(ImportPolicies(input.settings, definition));
  return client.CreateTable(std::move(definition), timeout);
}

absl::Status AlterTable(const Table& table, const NyalaTableAlteration& input, Duration timeout) {
  TableAlteration alteration{.new_name = ImportText(input.settings.name),
                             .columns = {.drop_columns = ImportNames(input.drop_columns)},
                             .stops_rolling = input.stops_rolling != 0};
  const std::vector<std::string> names = ImportNames(input.rename_columns);
  if (names.size() % 2 != 0) {
    return absl::InvalidArgumentError("rename_columns must hold pairs of names");
  }
  for (size_t index = 0; index < names.size(); index += 2) {
    alteration.columns.rename_columns.emplace_back(names[index], names[index + 1]);
  }
  NYALA_ASSIGN_OR_RETURN(alteration.columns.add_columns, ImportNewColumns(input.settings));
  const TableDescriptionRef description = table.GetDescription();
  const schema::Schema& schema = *description->schema;
  const std::vector<Column> range_columns =
      SelectColumns(schema, description->partition_schema.GetRangeColumnIndexes(schema));
  NYALA_ASSIGN_OR_RETURN(alteration.add_ranges,
                         ImportRanges(input.settings.new_ranges, range_columns));
  NYALA_ASSIGN_OR_RETURN(alteration.drop_ranges, ImportRanges(input.drop_ranges, range_columns));
  NYALA_RETURN_IF_ERROR(ImportPolicies(input.settings, alteration));
  return table.Alter(std::move(alteration), timeout);
}

}  // namespace

extern "C" {

NyalaError* NyalaConnect(const char* masters, const char* certificate_directory,
                         NyalaClient** client) {
  return ExportResult(
      Client::Connect(ClientOptions{.masters = ImportText(masters),
                                    .certificate_directory = ImportText(certificate_directory)}),
      client);
}

void NyalaCloseClient(const NyalaClient* client) {
  client->client.Close();
  // The loop refuses this after it has ended the earlier operations.
  client->client.ListTables().IgnoreError();
}

void NyalaFreeClient(NyalaClient* client) { FreeHandle(client); }

NyalaError* NyalaReadClusterId(const NyalaClient* client, int64_t timeout_ms,
                               uint64_t* cluster_id) {
  const auto status = client->client.GetClusterStatus(ImportTimeout(timeout_ms));
  if (!status.ok()) return ExportStatus(status.status());
  *cluster_id = status->cluster_id;
  return nullptr;
}

NyalaError* NyalaListTables(const NyalaClient* client, int64_t timeout_ms, NyalaList** names) {
  const auto tables = client->client.ListTableNames(ImportTimeout(timeout_ms));
  if (!tables.ok()) return ExportStatus(tables.status());
  auto list = std::make_unique<OwnedList>();
  for (const std::string& name : *tables) list->AppendText(name);
  *names = list.release();
  return nullptr;
}

NyalaError* NyalaDropTable(const NyalaClient* client, const char* name, int64_t timeout_ms) {
  return ExportStatus(client->client.DropTable(ImportText(name), ImportTimeout(timeout_ms)));
}

NyalaError* NyalaCreateTable(const NyalaClient* client, const NyalaTableDefinition* definition,
                             int64_t timeout_ms, NyalaTable** table) {
  return ExportResult(CreateTable(client->client, *definition, ImportTimeout(timeout_ms)), table);
}

NyalaError* NyalaOpenTable(const NyalaClient* client, const char* name, int64_t timeout_ms,
                           NyalaTable** table) {
  return ExportResult(client->client.OpenTable(ImportText(name), ImportTimeout(timeout_ms)), table);
}

NyalaError* NyalaAlterTable(const NyalaTable* table, const NyalaTableAlteration* alteration,
                            int64_t timeout_ms) {
  return ExportStatus(AlterTable(table->table, *alteration, ImportTimeout(timeout_ms)));
}

NyalaError* NyalaSplitTablet(const NyalaTable* table, const NyalaList* key, int64_t timeout_ms) {
  absl::StatusOr<PrimaryKey> values = ImportPrimaryKey(key, *table->table.GetDescription()->schema);
  if (!values.ok()) return ExportStatus(values.status());
  return ExportStatus(table->table.SplitTablet(*std::move(values), ImportTimeout(timeout_ms)));
}

uint64_t NyalaGetTableId(const NyalaTable* table) {
  return table->table.GetDescription()->id.value();
}

void NyalaFreeTable(NyalaTable* table) { FreeHandle(table); }

void NyalaExportTableSchema(const NyalaTable* table, ArrowSchema* schema) {
  ExportArrowSchema(table->table.GetDescription()->schema->columns(), schema);
}

NyalaList* NyalaGetPrimaryKey(const NyalaTable* table) {
  const schema::SchemaRef schema = table->table.GetDescription()->schema;
  auto list = std::make_unique<OwnedList>();
  for (const uint32_t index : schema->key_column_indexes()) {
    list->AppendText(schema->column(index).name);
  }
  return list.release();
}

NyalaList* NyalaGetColumnNames(const NyalaTable* table) {
  const schema::SchemaRef schema = table->table.GetDescription()->schema;
  auto list = std::make_unique<OwnedList>();
  for (const Column& column : schema->columns()) list->AppendText(column.name);
  return list.release();
}

NyalaList* NyalaGetColumnIds(const NyalaTable* table) {
  const schema::SchemaRef schema = table->table.GetDescription()->schema;
  auto list = std::make_unique<OwnedList>();
  for (const Column& column : schema->columns()) {
    list->AppendText(column.name);
    list->AppendInteger(column.id);
  }
  return list.release();
}

NyalaList* NyalaGetAtomicKeyColumns(const NyalaTable* table) {
  auto list = std::make_unique<OwnedList>();
  for (std::string& name : table->table.GetDescription()->schema->ListAtomicKeyColumnNames()) {
    list->AppendText(std::move(name));
  }
  return list.release();
}

NyalaList* NyalaGetVersionColumn(const NyalaTable* table) {
  const schema::SchemaRef schema = table->table.GetDescription()->schema;
  auto list = std::make_unique<OwnedList>();
  if (const std::optional<uint32_t> index = schema->version_column_index()) {
    list->AppendText(schema->column(*index).name);
  }
  return list.release();
}

}  // extern "C"
}  // namespace nyala::c_api
