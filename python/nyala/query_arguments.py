"""Turns the grouping, aggregate and ordering arguments of `Table.scan()` into a query."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from datetime import timedelta

import pyarrow as pa

from nyala.description import TableDescription
from nyala.errors import InvalidArgument
from nyala.expressions import Aggregate, AggregateFunction, Expression, Kind, Query, SortKey
from nyala.values import MICROSECOND

MAX_INT64 = 2**63 - 1


@dataclass(frozen=True)
class Bucket:
    """A group key: `column`, rounded down to a multiple of `width`.

    `width` is an int for an integer column. For a date or a timestamp it is a timedelta, and the
    buckets start at 1970-01-01 00:00 UTC. One that would start below the lowest finite value of the
    type starts there.
    """

    column: str
    width: timedelta | int


GroupBy = str | Bucket | Sequence[str | Bucket]
Aggregates = Mapping[str, str | Sequence[str]]
OrderBy = str | Sequence[str | tuple[str, str]]


def create_query(
    description: TableDescription,
    group_by: GroupBy,
    aggregates: Aggregates,
    order_by: OrderBy,
    rows_per_group: int | None,
    limit: int | None,
) -> Query:
    if not isinstance(aggregates, Mapping):
        raise InvalidArgument(
            f"aggregates must be a dict such as {{'total': ('sum', 'value')}}, not {aggregates!r}"
        )
    group_keys = [group_by] if isinstance(group_by, str | Bucket) else group_by
    names = [key.column if isinstance(key, Bucket) else key for key in group_keys]
    if len({*names, *aggregates}) < len(names) + len(aggregates):
        raise InvalidArgument(f"group_by and aggregates repeat a name: {[*names, *aggregates]}")
    if rows_per_group is None:
        if order_by and not group_keys and limit is None:
            raise InvalidArgument(
                "order_by needs a limit or group_by; Client.sql() sorts any number of rows"
            )
        rows_per_group = 1 if group_keys else limit or 1
    elif not order_by or not isinstance(rows_per_group, int) or rows_per_group < 1:
        raise InvalidArgument(
            f"rows_per_group needs order_by, and must be 1 or more; it is {rows_per_group!r}"
        )
    return Query(
        group_by={
            name: _create_group_key(description, key)
            for name, key in zip(names, group_keys, strict=True)
        },
        aggregates={
            name: _create_aggregate(description, each) for name, each in aggregates.items()
        },
        order_by=tuple(
            _create_sort_key(description, key)
            for key in ([order_by] if isinstance(order_by, str) else order_by)
        ),
        rows_per_group=min(rows_per_group, MAX_INT64),
    )


def _find_column(description: TableDescription, name: str) -> Expression:
    description.check_columns([name])
    return Expression.from_field(description.schema.field(name))


def _create_group_key(description: TableDescription, key: str | Bucket) -> Expression:
    if not isinstance(key, Bucket):
        return _find_column(description, key)
    column = _find_column(description, key.column)
    is_temporal = pa.types.is_temporal(column.type)
    unit = timedelta(days=1) if column.type == pa.date32() else MICROSECOND
    width = 0
    if is_temporal and isinstance(key.width, timedelta) and not key.width % unit:
        width = key.width // unit
    elif not is_temporal and isinstance(key.width, int):
        width = key.width
    if not 0 < width <= MAX_INT64:
        expected = f"timedelta that is a multiple of {unit}" if is_temporal else "int"
        raise InvalidArgument(
            f"the bucket width of {key.column!r} must be a positive {expected}, not {key.width!r}"
        )
    return Expression(Kind.BUCKET, (column,), (width,), column.type if is_temporal else pa.int64())


def _create_aggregate(description: TableDescription, definition: str | Sequence[str]) -> Aggregate:
    match [definition] if isinstance(definition, str) else definition:
        case [str(function), *names] if function.upper() in AggregateFunction.__members__:
            arguments = tuple(_find_column(description, name) for name in names)
            return Aggregate(AggregateFunction[function.upper()], arguments)
    raise InvalidArgument(
        "an aggregate is (FUNCTION, COLUMN...) with one of the functions "
        f"{', '.join(AggregateFunction.__members__).lower()}, not {definition!r}"
    )


def _create_sort_key(description: TableDescription, key: str | tuple[str, str]) -> SortKey:
    match key:
        case str(name):
            return SortKey(_find_column(description, name))
        case (name, "ascending" | "descending" as order):
            return SortKey(_find_column(description, name), order == "descending")
    raise InvalidArgument(
        f"a sort key is COLUMN or (COLUMN, 'ascending' or 'descending'), not {key!r}"
    )
