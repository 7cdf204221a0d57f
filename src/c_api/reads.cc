// The functions of the C interface that read rows.
#include <cmath>

#include "absl/strings/str_cat.h"
#include "c_api/values.h"
#include "query/query_binder.h"
#include "query/query_spec.h"

struct NyalaScanner {
  nyala::Scanner scanner;
};

namespace nyala::c_api {
namespace {

using query::Expression;
using query::ExpressionKind;

static_assert(kNyalaIsNotNull == static_cast<int>(PredicateKind::kIsNotNull) &&
              kNyalaAnd == static_cast<int>(ExpressionKind::kAnd) &&
              kNyalaAverage == static_cast<int>(query::AggregateFunction::kAverage));

// The OR of an equality with each of `values`. PredicateKind::kIn is not that: it is unknown for a
// null cell even without values, and it matches null, NaN and the sign of a zero by identity.
Expression MakeInCondition(const std::string& column_name, std::vector<Value> values) {
  const auto make_predicate = [&](PredicateKind kind, std::vector<Value> operands = {}) {
    return query::MakePredicate(query::MakeColumn(column_name), kind, std::move(operands));
  };
  if (values.empty()) {
    return query::MakeCall(ExpressionKind::kAnd, {make_predicate(PredicateKind::kIsNull),
                                                  make_predicate(PredicateKind::kIsNotNull)});
  }
  const bool has_null = std::erase(values, Value()) > 0;
  std::erase_if(values, [](const Value& value) {
    return std::holds_alternative<double>(value) && std::isnan(std::get<double>(value));
  });
  if (std::erase(values, Value(0.0)) > 0) values.insert(values.end(), {0.0, -0.0});
  Expression condition = make_predicate(PredicateKind::kIn, std::move(values));
  if (!has_null) return condition;
  return query::MakeCall(ExpressionKind::kOr,
                         {std::move(condition), make_predicate(PredicateKind::kEqual, {Value()})});
}

absl::StatusOr<Expression> ImportCondition(const NyalaCondition& condition,
                                           const schema::Schema& schema, size_t depth = 0) {
  if (depth > query::kMaxExpressionDepth) {
    return absl::InvalidArgumentError(absl::StrCat("a condition is nested more than ",
                                                   query::kMaxExpressionDepth, " levels deep"));
  }
  if (condition.kind >= kNyalaAnd && condition.kind <= kNyalaNot) {
    Expression call{static_cast<ExpressionKind>(condition.kind)};
    for (const NyalaCondition* operand : ImportPointers(condition.operands)) {
      NYALA_ASSIGN_OR_RETURN(call.arguments.emplace_back(),
                             ImportCondition(*operand, schema, depth + 1));
    }
    return call;
  }
  NYALA_ASSIGN_OR_RETURN(const Column* column,
                         query::FindColumn(schema, ImportText(condition.column)));
  std::vector<Value> values;
  for (const NyalaValue& value : GetValues(condition.values)) {
    NYALA_ASSIGN_OR_RETURN(values.emplace_back(), ImportValue(value, *column));
  }
  if (condition.kind == kNyalaLike) {
    return Expression{ExpressionKind::kLike, {query::MakeColumn(column->name)}, std::move(values)};
  }
  if (condition.kind == kNyalaIn) return MakeInCondition(column->name, std::move(values));
  if (condition.kind < kNyalaEqual || condition.kind > kNyalaIsNotNull) {
    return absl::InvalidArgumentError(absl::StrCat(condition.kind, " is not a NyalaConditionKind"));
  }
  return query::MakePredicate(query::MakeColumn(column->name),
                              static_cast<PredicateKind>(condition.kind), std::move(values));
}

// A condition that does not fit the cached schema may fit the current one.
absl::StatusOr<Expression> ImportTableCondition(const Table& table, const NyalaCondition& condition,
                                                Duration timeout) {
  absl::StatusOr<Expression> result = ImportCondition(condition, *table.GetDescription()->schema);
  if (result.ok()) return result;
  NYALA_ASSIGN_OR_RETURN(const TableDescriptionRef description, table.RefreshAsync(timeout).Get());
  return ImportCondition(condition, *description->schema);
}

absl::StatusOr<ScanOptions> ImportScanOptions(const Table& table, const NyalaScanOptions* input,
                                              int64_t timeout_ms) {
  ScanOptions options{.timeout = ImportTimeout(timeout_ms)};
  if (input == nullptr) return options;
  options.is_ordered = input->is_ordered != 0;
  if (input->columns != nullptr) options.columns = ImportNames(input->columns);
  if (input->timestamp != 0) options.timestamp = input->timestamp;
  if (input->change_start_timestamp != nullptr) {
    options.change_start_timestamp = *input->change_start_timestamp;
  }
  if (input->limit != nullptr) options.limit = *input->limit;
  if (input->condition != nullptr) {
    NYALA_ASSIGN_OR_RETURN(options.query.condition,
                           ImportTableCondition(table, *input->condition, options.timeout));
  }
  for (const char* name : ImportPointers(input->group_by)) {
    options.query.group_by.push_back({name, query::MakeColumn(name)});
  }
  for (const NyalaAggregate* aggregate : ImportPointers(input->aggregates)) {
    if (aggregate->function < kNyalaCount || aggregate->function > kNyalaAverage) {
      return absl::InvalidArgumentError(
          absl::StrCat(aggregate->function, " is not a NyalaAggregateFunction"));
    }
    query::Aggregate& added = options.query.aggregates.emplace_back();
    added.name = ImportText(aggregate->name);
    added.function = static_cast<query::AggregateFunction>(aggregate->function);
    if (aggregate->column != nullptr) added.arguments = {query::MakeColumn(aggregate->column)};
  }
  return options;
}

bool HasReplacedColumn(const schema::Schema& old_schema, const schema::Schema& new_schema) {
  return std::ranges::any_of(old_schema.columns(), [&](const Column& column) {
    const std::optional<size_t> index = new_schema.FindColumnByName(column.name);
    return index && new_schema.column(*index).id != column.id;
  });
}

// Returns `plan(options)`. A condition's values are converted with the cached schema, but planning
// may fetch one in which a name means another column. They are then converted again.
template <typename Plan>
std::invoke_result_t<Plan, ScanOptions> PlanScan(const Table& table, const NyalaScanOptions* input,
                                                 int64_t timeout_ms, Plan plan) {
  constexpr int kMaxAttemptCount = 3;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const schema::SchemaRef schema = table.GetDescription()->schema;
    NYALA_ASSIGN_OR_RETURN(ScanOptions options, ImportScanOptions(table, input, timeout_ms));
    const bool has_condition = options.query.condition.has_value();
    auto result = plan(std::move(options));
    if (!has_condition || !HasReplacedColumn(*schema, *table.GetDescription()->schema))
      return result;
  }
  return absl::UnavailableError(
      "the table's columns were replaced during each attempt to open the scan");
}

absl::StatusOr<GetResult> GetRow(const Table& table, const NyalaList* key, Duration timeout) {
  std::vector<PrimaryKey> keys(1);
  NYALA_ASSIGN_OR_RETURN(keys[0], ImportPrimaryKey(key, *table.GetDescription()->schema));
  return table.GetMany(keys, timeout);
}

}  // namespace

extern "C" {

NyalaError* NyalaGetRow(const NyalaTable* table, const NyalaList* key, int64_t timeout_ms,
                        NyalaList** row) {
  absl::StatusOr<GetResult> result = GetRow(table->table, key, ImportTimeout(timeout_ms));
  if (!result.ok()) return ExportStatus(result.status());
  auto list = std::make_unique<OwnedList>();
  Row values = std::move(result->rows.front()).value_or(Row());
  for (size_t index = 0; index < values.size(); ++index) {
    const Column& column = result->table->schema->column(index);
    list->AppendText(column.name);
    list->AppendValue(column.type, std::move(values[index]));
  }
  *row = list.release();
  return nullptr;
}

NyalaError* NyalaOpenScan(const NyalaTable* table, const NyalaScanOptions* options,
                          int64_t timeout_ms, NyalaScanner** scanner) {
  const auto open_scan = [&](ScanOptions imported) {
    return table->table.OpenScan(std::move(imported));
  };
  return ExportResult(PlanScan(table->table, options, timeout_ms, open_scan), scanner);
}

NyalaError* NyalaCreateScanTokens(const NyalaTable* table, const NyalaScanOptions* options,
                                  int64_t timeout_ms, NyalaList** tokens) {
  absl::StatusOr<ScanTokens> result = PlanScan(
      table->table, options, timeout_ms,
      [&](ScanOptions imported) { return table->table.CreateScanTokens(std::move(imported)); });
  if (!result.ok()) return ExportStatus(result.status());
  auto list = std::make_unique<OwnedList>();
  for (std::string& token : result->tokens)
    list->AppendValue({TypeKind::kBinary}, std::move(token));
  *tokens = list.release();
  return nullptr;
}

NyalaError* NyalaOpenScanToken(const NyalaClient* client, const char* token, uint64_t token_size,
                               int64_t timeout_ms, NyalaScanner** scanner) {
  return ExportResult(client->client.OpenScanToken({token, token_size}, ImportTimeout(timeout_ms)),
                      scanner);
}

uint64_t NyalaGetScanTimestamp(const NyalaScanner* scanner) {
  return scanner->scanner.GetTimestamp();
}

void NyalaExportScanSchema(const NyalaScanner* scanner, ArrowSchema* schema) {
  ExportArrowSchema(scanner->scanner.GetColumns(), schema);
}

NyalaError* NyalaReadBatch(NyalaScanner* scanner, ArrowArray* batch) {
  const Scanner::ReadResult result = scanner->scanner.ReadBatch();
  if (!result.ok()) return ExportStatus(result.status());
  *batch = {};
  if (*result) ExportArrowArray(**result, batch);
  return nullptr;
}

void NyalaFreeScanner(NyalaScanner* scanner) { FreeHandle(scanner); }

}  // extern "C"
}  // namespace nyala::c_api
