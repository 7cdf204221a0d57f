"""Describes for EXPLAIN what the servers evaluate."""

from datetime import timedelta

import pyarrow as pa

from nyala.conditions import FALSE, TRUE, UNKNOWN
from nyala.expressions import Aggregate, Expression, Kind, PredicateKind, SortKey
from nyala.sql.source import Source
from nyala.sql.syntax import quote_text
from nyala.values import ColumnCodec, Physical

MAX_LISTED_VALUE_COUNT = 10
CONSTANT_NAMES = [(TRUE, "true"), (FALSE, "false"), (UNKNOWN, "NULL")]
OPERATORS = {
    Kind.ADD: "+",
    Kind.SUBTRACT: "-",
    Kind.MULTIPLY: "*",
    Kind.DIVIDE: "/",
    Kind.QUOTIENT: "//",
    Kind.REMAINDER: "%",
    Kind.AND: "AND",
    Kind.OR: "OR",
    Kind.LIKE: "LIKE",
}
# The servers' lower bounds that NaN satisfies are the > and >= of SQL.
PREDICATE_OPERATORS = dict(
    zip(
        PredicateKind,
        ["=", "!=", "<", "<=", ">", ">=", "IN", "IS NULL", "IS NOT NULL", ">=", ">"],
        strict=True,
    )
)


def explain_source(name: str, source: Source) -> str:
    """`name` is that of the source in the statement that DuckDB runs."""
    query = source.query
    clauses = {
        "filter": " AND ".join(map(_format_expression, query.conditions)),
        "group by": ", ".join(map(_format_expression, query.group_by.values())),
        "aggregates": ", ".join(map(_format_aggregate, query.aggregates.values())),
        "order by": ", ".join(map(_format_sort_key, query.order_by)),
        "rows per group" if query.group_by else "limit": query.rows_per_group
        if query.order_by
        else source.limit,
    }
    lines = [f"  {label}: {text}" for label, text in clauses.items() if text not in ("", None)]
    return "\n".join(
        [f'"{name}" is computed by the tablet servers from {source.table.name}', *lines]
    )


def _format_aggregate(aggregate: Aggregate) -> str:
    arguments = ", ".join(map(_format_expression, aggregate.arguments)) or "*"
    condition = (
        f" FILTER ({_format_expression(aggregate.condition)})" if aggregate.condition else ""
    )
    return f"{aggregate.function.name.lower()}({arguments}){condition}"


def _format_sort_key(key: SortKey) -> str:
    return (
        _format_expression(key.expression)
        + " DESC" * key.is_descending
        + " NULLS FIRST" * key.has_nulls_first
    )


def _format_expression(expression: Expression) -> str:
    for constant, name in CONSTANT_NAMES:
        if expression == constant:
            return name
    arguments = list(map(_format_expression, expression.arguments))
    value_type = (expression.arguments[0] if expression.arguments else expression).type
    if expression.kind == Kind.BUCKET and isinstance(width := expression.values[0], int):
        return f"bucket({arguments[0]}, {timedelta(microseconds=width)})"
    values = [
        _format_value(each, value_type) for each in expression.values[:MAX_LISTED_VALUE_COUNT]
    ]
    match expression.kind:
        case Kind.COLUMN:
            return expression.column
        case Kind.LITERAL:
            return values[0]
        case Kind.NOT:
            return f"NOT {arguments[0]}"
        case Kind.PREDICATE if expression.predicate == PredicateKind.IN:
            if len(expression.values) > len(values):
                values = [f"{len(expression.values)} values"]
            return f"{arguments[0]} IN ({', '.join(values)})"
        case Kind.PREDICATE | Kind.COMPARE | Kind.COMPARE_TOTAL_ORDER:
            return " ".join(
                [arguments[0], PREDICATE_OPERATORS[expression.predicate], *arguments[1:], *values]
            )
        case kind if kind in OPERATORS:
            return f"({f' {OPERATORS[kind]} '.join(arguments + values)})"
    return f"{expression.kind.name.lower()}({', '.join(arguments)})"


def _format_value(value: Physical, data_type: pa.DataType) -> str:
    if isinstance(value, bytes) and data_type == pa.string():
        value = value.decode()
    if isinstance(value, str):
        return quote_text(value)
    if pa.types.is_temporal(data_type) and isinstance(value, int):
        decoded = ColumnCodec(pa.field("", data_type)).decode(value)
        return str(value) if isinstance(decoded, pa.Scalar) else quote_text(str(decoded))
    return "NULL" if value is None else str(ColumnCodec(pa.field("", data_type)).decode(value))
