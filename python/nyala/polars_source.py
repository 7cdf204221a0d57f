"""A table as a Polars LazyFrame, with projections and filters pushed down.

The predicates that reach the servers only narrow the rows. Polars' own filter always runs on the
result, so an expression of an unknown shape costs time but never changes the answer.
"""

import json
import math
from collections.abc import Iterator, Mapping
from typing import TYPE_CHECKING, Any

import polars as pl
import pyarrow as pa
from polars.io.plugins import register_io_source

from nyala.description import create_codecs
from nyala.predicates import MIRRORED_KINDS, Predicate, PredicateKind, create_predicate
from nyala.scan import LocalSteps
from nyala.values import ColumnCodec

if TYPE_CHECKING:
    from nyala.table import Table

COMPARISON_KINDS = {
    "Eq": PredicateKind.EQUAL,
    "NotEq": PredicateKind.NOT_EQUAL,
    "Lt": PredicateKind.LESS,
    "LtEq": PredicateKind.LESS_OR_EQUAL,
    "Gt": PredicateKind.GREATER,
    "GtEq": PredicateKind.GREATER_OR_EQUAL,
}

# A column name, what to test, and the literal to test against.
Condition = tuple[str, PredicateKind, pl.Expr | None]


def create_lazy_frame(table: "Table", schema: pa.Schema, timestamp: int) -> pl.LazyFrame:
    codecs = create_codecs(schema)

    def read_frames(
        columns: list[str] | None, filter: pl.Expr | None, limit: int | None, batch_size: int | None
    ) -> Iterator[pl.DataFrame]:
        # Polars applies `limit` before `filter`, so the servers may not narrow the rows first.
        can_push_down = filter is not None and limit is None
        predicates = (
            translate_filter(filter, codecs) if filter is not None and can_push_down else []
        )
        output_columns = schema.names if columns is None else columns
        filter_columns = [] if filter is None else filter.meta.root_names()
        server_columns = list(dict.fromkeys(output_columns + filter_columns)) or schema.names[:1]
        steps = LocalSteps(limit=limit)
        # Polars may read a source several times in one query, and matches the rows by position.
        scan = table._open_scan(server_columns, predicates, timestamp, steps, repeatable_order=True)
        table.description.check_column_types((each.name, each.type) for each in schema)
        for batch in scan.to_batches():
            frame = pl.DataFrame(batch)
            yield (frame if filter is None else frame.filter(filter))[:, output_columns]

    return register_io_source(read_frames, schema=pl.DataFrame(schema.empty_table()).schema)


def translate_filter(filter: pl.Expr, codecs: Mapping[str, ColumnCodec]) -> list[Predicate]:
    """Returns predicates that every row that `filter` keeps satisfies."""
    try:
        tree = json.loads(filter.meta.serialize(format="json"))
    except (pl.exceptions.PolarsError, RecursionError):
        return []
    predicates = []
    for name, kind, literal in _list_conditions(tree, filter):
        operands = None
        if literal is not None:
            series = pl.select(literal).to_series()
            if series.dtype == pl.List:
                series = series[0]
            if series is None:
                continue
            operands = series.to_arrow()
        predicate = create_predicate(codecs, name, kind, operands)
        if predicate is not None and _has_same_nan_semantics(predicate):
            predicates.append(predicate)
    return predicates


def _list_conditions(tree: Any, expression: pl.Expr) -> Iterator[Condition]:
    """`tree` is the JSON form of `expression`, which holds the literals without rounding."""
    inputs = expression.meta.pop()[::-1]
    match tree:
        case {"BinaryExpr": {"left": left, "op": "And" | "LogicalAnd", "right": right}}:
            yield from _list_conditions(left, inputs[0])
            yield from _list_conditions(right, inputs[1])
        case {"BinaryExpr": {"left": left, "op": operator, "right": right}}:
            kind = COMPARISON_KINDS.get(operator)
            if kind is not None and "Column" in left and _is_scalar(right):
                yield left["Column"], kind, inputs[1]
            elif kind is not None and "Column" in right and _is_scalar(left):
                yield right["Column"], MIRRORED_KINDS.get(kind, kind), inputs[0]
        case {"Function": {"input": [{"Column": name}, *arguments], "function": {"Boolean": test}}}:
            if all(map(_is_scalar, arguments)):
                yield from _list_function_conditions(name, test, inputs[1:])


def _list_function_conditions(name: str, test: Any, literals: list[pl.Expr]) -> Iterator[Condition]:
    match test:
        case "IsNull":
            yield name, PredicateKind.IS_NULL, None
        case "IsNotNull":
            yield name, PredicateKind.IS_NOT_NULL, None
        case {"IsIn": _}:
            yield name, PredicateKind.IN, literals[0]
        case {"IsBetween": _}:
            yield name, PredicateKind.GREATER_OR_EQUAL, literals[0]
            yield name, PredicateKind.LESS_OR_EQUAL, literals[1]


def _is_scalar(tree: Any) -> bool:
    return "Literal" in tree and "Scalar" in tree["Literal"]


def _has_same_nan_semantics(predicate: Predicate) -> bool:
    """In Polars, NaN equals itself and is above every number. The servers follow IEEE 754."""
    numbers = [value for value in predicate.values if isinstance(value, float)]
    is_lower_bound = predicate.kind in (PredicateKind.GREATER, PredicateKind.GREATER_OR_EQUAL)
    return not numbers or not (is_lower_bound or any(map(math.isnan, numbers)))
