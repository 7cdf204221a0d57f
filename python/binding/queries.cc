#include "queries.h"

#include <nanobind/stl/string.h>

#include "capsules.h"
#include "values.h"

namespace nyala::python {
namespace {

using query::Expression;

template <typename Enum>
Enum ImportEnum(nb::handle member) {
  return static_cast<Enum>(PyLong_AsLong(member.ptr()));
}

DataType ImportType(nb::handle arrow_type) {
  nb::dict fields;
  fields["literal"] = arrow_type;
  return ImportColumns(nb::module_::import_("pyarrow").attr("schema")(fields))[0].type;
}

std::vector<Expression> ImportExpressions(nb::handle sequence);

Expression ImportExpression(nb::handle source) {
  Expression result{ImportEnum<query::ExpressionKind>(source.attr("kind")),
                    ImportExpressions(source.attr("arguments")),
                    ImportValues(source.attr("values")),
                    nb::cast<std::string>(source.attr("column")),
                    ImportEnum<PredicateKind>(source.attr("predicate"))};
  if (result.kind == query::ExpressionKind::kLiteral) result.type = ImportType(source.attr("type"));
  return result;
}

std::vector<Expression> ImportExpressions(nb::handle sequence) {
  std::vector<Expression> expressions;
  for (const nb::handle source : sequence) expressions.push_back(ImportExpression(source));
  return expressions;
}

}  // namespace

query::Query ImportQuery(nb::handle source) {
  query::Query result{.condition = MakeCall(query::ExpressionKind::kAnd,
                                            ImportExpressions(source.attr("conditions"))),
                      .rows_per_group = nb::cast<uint64_t>(source.attr("rows_per_group"))};
  for (const auto [name, key] : nb::cast<nb::dict>(source.attr("group_by"))) {
    result.group_by.push_back({nb::cast<std::string>(name), ImportExpression(key)});
  }
  for (const auto [name, aggregate] : nb::cast<nb::dict>(source.attr("aggregates"))) {
    const nb::object condition = aggregate.attr("condition");
    result.aggregates.push_back(
        {nb::str(name).c_str(), ImportEnum<query::AggregateFunction>(aggregate.attr("function")),
         ImportExpressions(aggregate.attr("arguments")),
         condition.is_none() ? std::nullopt : std::optional(ImportExpression(condition))});
  }
  for (const nb::handle key : source.attr("order_by")) {
    result.order_by.push_back({ImportExpression(key.attr("expression")),
                               nb::cast<bool>(key.attr("is_descending")),
                               nb::cast<bool>(key.attr("has_nulls_first"))});
  }
  return result;
}

}  // namespace nyala::python
