#include "query/query_binder.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "query/final_result.h"

namespace nyala::query {
namespace {

// The condition of a bound query is a conjunction.
void AddCondition(Query& query, Expression condition) {
  if (!query.condition) query.condition = Expression{ExpressionKind::kAnd};
  query.condition->arguments.push_back(std::move(condition));
}

template <typename T>
size_t FindOrAppend(std::vector<T>& elements, const T& element) {
  const size_t index = std::ranges::find(elements, element) - elements.begin();
  if (index == elements.size()) elements.push_back(element);
  return index;
}

class Binder {
 public:
  Binder(const schema::Schema& schema, schema::ScanSpec& spec) : schema_(schema), spec_(spec) {}

  absl::StatusOr<std::string> Bind(const Query& query) {
    result_.query = {std::nullopt, query.group_by, query.aggregates, query.order_by,
                     query.rows_per_group};
    if (query.condition) NYALA_RETURN_IF_ERROR(SplitCondition(*query.condition, 0));
    if (!result_.query.condition && !query.IsReduction()) return "";

    // The inputs that reject rows come first.
    const std::vector<schema::ColumnId> output_ids = std::exchange(spec_.projection, {});
    if (result_.query.condition) NYALA_RETURN_IF_ERROR(AddInputs(*result_.query.condition));
    for (const GroupKey& key : query.group_by) NYALA_RETURN_IF_ERROR(AddInputs(key.expression));
    for (const SortKey& key : query.order_by) NYALA_RETURN_IF_ERROR(AddInputs(key.expression));
    for (const Aggregate& aggregate : query.aggregates) {
      for (const Expression& argument : aggregate.arguments)
        NYALA_RETURN_IF_ERROR(AddInputs(argument));
      if (aggregate.condition) NYALA_RETURN_IF_ERROR(AddInputs(*aggregate.condition));
    }
    if (!query.IsAggregation()) {
      for (const schema::ColumnId id : output_ids) {
        result_.output_names.push_back(schema_.column(*schema_.FindColumnById(id)).name);
        NYALA_RETURN_IF_ERROR(AddInputs(MakeColumn(result_.output_names.back())));
      }
    }
    return result_.Encode();
  }

 private:
  absl::Status SplitCondition(const Expression& condition, size_t depth) {
    if (depth > kMaxExpressionDepth) return MakeQueryLimitError();
    const std::vector<Expression>& arguments = condition.arguments;
    if (condition.kind == ExpressionKind::kAnd) {
      for (const Expression& argument : arguments)
        NYALA_RETURN_IF_ERROR(SplitCondition(argument, depth + 1));
    } else if (condition.kind == ExpressionKind::kPredicate && arguments.size() == 1 &&
               arguments[0].kind == ExpressionKind::kColumn) {
      NYALA_ASSIGN_OR_RETURN(const schema::Column* column,
                             FindColumn(schema_, arguments[0].column));
      NYALA_ASSIGN_OR_RETURN(spec_.predicates.emplace_back(),
                             schema::MakePredicate(*column, condition.predicate, condition.values));
    } else {
      AddCondition(result_.query, condition);
    }
    return absl::OkStatus();
  }

  absl::Status AddInputs(const Expression& expression, size_t depth = 0) {
    if (depth > kMaxExpressionDepth) return MakeQueryLimitError();
    for (const Expression& argument : expression.arguments)
      NYALA_RETURN_IF_ERROR(AddInputs(argument, depth + 1));
    if (expression.kind != ExpressionKind::kColumn ||
        std::ranges::count(result_.input_names, expression.column) != 0)
      return absl::OkStatus();
    NYALA_ASSIGN_OR_RETURN(const schema::Column* column, FindColumn(schema_, expression.column));
    result_.input_names.push_back(column->name);
    spec_.projection.push_back(column->id);
    return absl::OkStatus();
  }

  const schema::Schema& schema_;
  schema::ScanSpec& spec_;
  QuerySpec result_;
};

}  // namespace

absl::StatusOr<const schema::Column*> FindColumn(const schema::Schema& schema,
                                                 const std::string& name) {
  const std::optional<size_t> index = schema.FindColumnByName(name);
  if (!index) return absl::InvalidArgumentError(absl::StrCat("there is no column '", name, "'"));
  return &schema.column(*index);
}

absl::StatusOr<std::string> BindQuery(const Query& query, const schema::Schema& schema,
                                      schema::ScanSpec& spec) {
  return Binder(schema, spec).Bind(query);
}

size_t AddOutputColumn(schema::ColumnId id, schema::ScanSpec& spec, std::string& encoded_query) {
  const size_t input_index = FindOrAppend(spec.projection, id);
  if (encoded_query.empty()) return input_index;
  QuerySpec query_spec = QuerySpec::Decode(encoded_query).value();
  std::vector<std::string>& input_names = query_spec.input_names;
  // No column's name starts with this byte, since it is not UTF-8.
  if (input_index == input_names.size()) input_names.push_back(absl::StrCat("\xff", id));
  const size_t output_index = FindOrAppend(query_spec.output_names, input_names[input_index]);
  encoded_query = query_spec.Encode();
  return output_index;
}

std::string RestrictToHashRange(std::string_view encoded_query, HashRange range) {
  QuerySpec spec = QuerySpec::Decode(encoded_query).value();
  Expression hash{ExpressionKind::kHash};
  for (const GroupKey& key : spec.query.group_by) hash.arguments.push_back(key.expression);
  AddCondition(spec.query, MakePredicate({ExpressionKind::kRemainder, {hash}, {range.modulus}},
                                         schema::PredicateKind::kEqual, {range.remainder}));
  return spec.Encode();
}

absl::StatusOr<PreparedQuery> PreparedQuery::Prepare(std::string_view encoded_query,
                                                     const schema::Schema& schema,
                                                     const schema::ScanSpec& spec) {
  NYALA_ASSIGN_OR_RETURN(const QuerySpec query_spec, QuerySpec::Decode(encoded_query));
  std::vector<schema::Column> inputs;
  std::vector<schema::DataType> input_types;
  for (const schema::ColumnId id : spec.projection) {
    inputs.push_back(schema.column(*schema.FindColumnById(id)));
    input_types.push_back(inputs.back().type);
  }
  NYALA_ASSIGN_OR_RETURN(const auto compiled, CompiledQuery::Compile(query_spec, input_types));
  return PreparedQuery{compiled, DescribeResult(query_spec, *compiled, inputs, /*is_partial=*/true),
                       DescribeResult(query_spec, *compiled, inputs, /*is_partial=*/false)};
}

}  // namespace nyala::query
