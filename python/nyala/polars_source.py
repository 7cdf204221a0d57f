"""A table as a Polars LazyFrame, with projections and filters pushed down.

The conditions that reach the servers only narrow the rows. Polars' own filter always runs on the
result, so an expression of an unknown shape costs time but never changes the answer.
"""

import contextlib
import json
import re
from collections.abc import Iterator
from typing import Any

import polars as pl
import pyarrow as pa
from polars.io.plugins import register_io_source

from nyala import conditions
from nyala.conditions import MIRRORED_KINDS, Untranslatable
from nyala.expressions import Expression, Kind, PredicateKind, Query
from nyala.scan import LocalSteps
from nyala.scannable_table import ScannableTable

COMPARISON_KINDS = {
    "Eq": PredicateKind.EQUAL,
    "NotEq": PredicateKind.NOT_EQUAL,
    "Lt": PredicateKind.LESS,
    "LtEq": PredicateKind.LESS_OR_EQUAL,
    "Gt": PredicateKind.GREATER,
    "GtEq": PredicateKind.GREATER_OR_EQUAL,
}
CONNECTIVE_KINDS = {"And": Kind.AND, "LogicalAnd": Kind.AND, "Or": Kind.OR, "LogicalOr": Kind.OR}
BOUND_KINDS = {
    "Both": (PredicateKind.GREATER_OR_EQUAL, PredicateKind.LESS_OR_EQUAL),
    "Left": (PredicateKind.GREATER_OR_EQUAL, PredicateKind.LESS),
    "Right": (PredicateKind.GREATER, PredicateKind.LESS_OR_EQUAL),
    "None": (PredicateKind.GREATER, PredicateKind.LESS),
}

# The JSON form of an expression, and the expression, which holds the literals without rounding.
Node = tuple[Any, pl.Expr]


def create_lazy_frame(table: ScannableTable, schema: pa.Schema, timestamp: int) -> pl.LazyFrame:
    description = table.description

    def read_frames(
        columns: list[str] | None, filter: pl.Expr | None, limit: int | None, batch_size: int | None
    ) -> Iterator[pl.DataFrame]:
        # Polars applies `limit` before `filter`, so the servers may not narrow the rows first.
        terms = [] if filter is None or limit is not None else translate_filter(filter, schema)
        query = Query(tuple(table._select_valid_conditions(terms)))
        output_columns = schema.names if columns is None else columns
        filter_columns = [] if filter is None else filter.meta.root_names()
        server_columns = list(dict.fromkeys(output_columns + filter_columns)) or schema.names[:1]
        steps = LocalSteps(limit=limit)
        # Polars may read a source several times in one query, and matches the rows by position.
        scan = table._open_scan(
            server_columns,
            query,
            timestamp,
            steps,
            repeatable_order=True,
            source_description=description,
        )
        table.description.check_column_types((each.name, each.type) for each in schema)
        for batch in scan.to_batches():
            frame = pl.DataFrame(batch)
            frame = frame if filter is None else frame.filter(filter)
            # Only drop() keeps the height of a frame without columns.
            yield frame[:, output_columns] if output_columns else frame.drop(frame.columns)

    return register_io_source(read_frames, schema=pl.DataFrame(schema.empty_table()).schema)


def translate_filter(filter: pl.Expr, schema: pa.Schema) -> list[Expression]:
    """Returns conditions that every row that `filter` keeps satisfies."""
    terms: list[Expression] = []
    with contextlib.suppress(pl.exceptions.PolarsError, RecursionError):
        for node in _split_conjunction((json.loads(filter.meta.serialize(format="json")), filter)):
            with contextlib.suppress(Untranslatable):
                terms.append(_translate_condition(node, schema))
    return conditions.list_terms(Kind.AND, terms)


def _list_inputs(node: Node) -> list[Node]:
    match node[0]:
        case {"BinaryExpr": {"left": left, "right": right}}:
            trees = [left, right]
        case {"Function": {"input": trees}}:
            pass
        case _:
            return []
    return list(zip(trees, node[1].meta.pop()[::-1], strict=True))


def _split_conjunction(node: Node) -> list[Node]:
    match node[0]:
        case {"BinaryExpr": {"op": "And" | "LogicalAnd"}}:
            return [term for each in _list_inputs(node) for term in _split_conjunction(each)]
    return [node]


def _translate_condition(node: Node, schema: pa.Schema) -> Expression:
    inputs = _list_inputs(node)
    match node[0]:
        case {"Column": _}:
            return conditions.create_truth_test(_find_column(node, schema))
        case {"BinaryExpr": {"op": operator}} if operator in CONNECTIVE_KINDS:
            terms = [_translate_condition(each, schema) for each in inputs]
            return conditions.combine_conditions(CONNECTIVE_KINDS[operator], terms)
        case {"BinaryExpr": {"op": operator}} if operator in COMPARISON_KINDS:
            return _translate_comparison(inputs[0], COMPARISON_KINDS[operator], inputs[1], schema)
        case {"Function": {"function": {"Boolean": "Not"}}}:
            return conditions.negate_condition(_translate_condition(inputs[0], schema))
        case {"Function": {"function": {"Boolean": {"IsBetween": {"closed": closed}}}}}:
            bounds = zip(BOUND_KINDS[closed], inputs[1:], strict=True)
            return conditions.combine_conditions(
                Kind.AND, [_translate_comparison(inputs[0], *bound, schema) for bound in bounds]
            )
        case {"Function": {"input": [{"Column": _}, *_], "function": function}}:
            return _translate_function(
                function, _find_column(inputs[0], schema), list(map(_evaluate_literal, inputs[1:]))
            )
    raise Untranslatable


def _translate_comparison(
    left: Node, kind: PredicateKind, right: Node, schema: pa.Schema
) -> Expression:
    if "Column" not in left[0]:
        left, kind, right = right, MIRRORED_KINDS.get(kind, kind), left
    column = _find_column(left, schema)
    if "Column" in right[0]:
        return conditions.compare_operands(
            column, kind, _find_column(right, schema), orders_nan=True
        )
    constant = _convert_literal(column, _evaluate_literal(right))
    return conditions.compare_with_constant(column, kind, constant, orders_nan=True)


def _translate_function(function: Any, column: Expression, literals: list[pl.Series]) -> Expression:
    match function, [each[0] for each in literals]:
        case {"Boolean": "IsNull"}, []:
            return conditions.create_predicate(column, PredicateKind.IS_NULL)
        case {"Boolean": "IsNotNull"}, []:
            return conditions.create_predicate(column, PredicateKind.IS_NOT_NULL)
        case {"Boolean": "IsNan"}, []:
            return conditions.create_nan_test(column)
        case {"Boolean": "IsNotNan"}, []:
            return conditions.negate_condition(conditions.create_nan_test(column))
        case {"Boolean": {"IsIn": {"nulls_equal": are_nulls_equal}}}, [pl.Series() as values]:
            constants = _convert_literal(column, values)
            if constants.type != column.type and (
                pa.types.is_temporal(column.type) or pa.types.is_floating(column.type)
            ):
                raise Untranslatable  # Polars may round the list to the column's type.
            test = conditions.create_membership_test(column, constants)
            if not are_nulls_equal:
                return test
            is_null = conditions.create_predicate(column, PredicateKind.IS_NULL)
            if values.has_nulls():
                return Expression(Kind.OR, (test, is_null))
            return Expression(Kind.AND, (test, conditions.negate_condition(is_null)))
        case {"StringExpr": "StartsWith"}, [str(text)]:
            return conditions.create_substring_test(column, "{}%", text)
        case {"StringExpr": "EndsWith"}, [str(text)]:
            return conditions.create_substring_test(column, "%{}", text)
        case {"StringExpr": {"Contains": {"literal": is_literal}}}, [str(text)]:
            if is_literal or re.fullmatch(r"[\w -]*", text):
                return conditions.create_substring_test(column, "%{}%", text)
    raise Untranslatable


def _find_column(node: Node, schema: pa.Schema) -> Expression:
    match node[0]:
        case {"Column": name}:
            return conditions.find_column(schema, name)
    raise Untranslatable


def _convert_literal(column: Expression, values: pl.Series) -> pa.Array:
    """Other types, such as an Enum with its own order, do not compare as their Arrow values do."""
    plain_types = (pl.Boolean, pl.String, pl.Binary, pl.Date, pl.Datetime, pl.Null)
    if not (values.dtype.is_numeric() or values.dtype in plain_types):
        raise Untranslatable
    constants = values.to_arrow()
    if column.type == pa.date32() and getattr(constants.type, "tz", None):
        raise Untranslatable
    conditions.check_time_zones(column.type, constants.type)
    return constants


def _evaluate_literal(node: Node) -> pl.Series:
    match node[0]:
        case {"Literal": {"Scalar": _}}:
            return pl.select(node[1]).to_series()
    raise Untranslatable
