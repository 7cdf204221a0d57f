"""A table's definition as JSON, with types and values as the command line takes them."""

import dataclasses
import re
import time
from collections.abc import Callable, Mapping, Sequence
from datetime import timedelta
from typing import Any

import pyarrow as pa

from nyala.client import Client
from nyala.description import RollingRanges, TableDescription
from nyala.errors import InvalidArgument
from nyala.files.column_names import find_matching_name
from nyala.files.formatting import format_as_text
from nyala.files.spellings import Conventions
from nyala.files.text_columns import parse_column
from nyala.table import Table
from nyala.type_names import TYPE_NAMES, TYPES_BY_NAME, format_type
from nyala.values import load_time_zone

# A loaded range that would expire sooner counts as expired.
MIN_RANGE_LIFETIME_SECONDS = 60


def parse_type(text: str) -> pa.DataType:
    text = text.strip()
    if text.lower() in TYPES_BY_NAME:
        return TYPES_BY_NAME[text.lower()]
    try:
        if match := re.fullmatch(r"decimal(?:128)?\((\d{1,2}), *(\d{1,2})\)", text.lower()):
            return pa.decimal128(int(match[1]), int(match[2]))
        if match := re.fullmatch(r"timestamp\[(.+)\]", text, re.IGNORECASE):
            load_time_zone(match[1])
            return pa.timestamp("us", match[1])
    except ValueError as error:
        raise InvalidArgument(f"{text!r} is not a valid type: {error}") from None
    raise InvalidArgument(f"{text!r} is not a type; the types are {TYPE_NAMES}")


def parse_value(text: str, field: pa.Field, round_whole_numbers: bool = False) -> pa.Scalar:
    conventions = Conventions(round_whole_numbers=round_whole_numbers)
    values, errors = parse_column(pa.array([text]), field, conventions)
    if errors:
        raise InvalidArgument(errors[0])
    return values[0]


def format_value(value: Any, field: pa.Field) -> str:
    return str(format_as_text(pa.array([value], field.type))[0].as_py())


def parse_bound(texts: Sequence[str] | None, fields: Sequence[pa.Field]) -> Any:
    if texts is None:
        return None
    if len(texts) > len(fields):
        raise InvalidArgument(
            f"the range bound {','.join(texts)} has too many values for {len(fields)} range columns"
        )
    return tuple(map(parse_value, texts, fields))


def export_definition(description: TableDescription) -> dict[str, Any]:
    range_fields = [description.schema.field(name) for name in description.range_columns]

    def format_bound(bound: Any) -> list[str] | None:
        if bound is None:
            return None
        return list(map(format_value, bound if isinstance(bound, tuple) else [bound], range_fields))

    def format_default(field: pa.Field) -> str | None:
        value = description.defaults.get(field.name)
        return None if value is None else format_value(value, field)

    # A copy of a standby is an ordinary table, so it needs the settings of a promotion.
    settings = description.standby or description
    policy = settings.rolling_ranges
    return {
        "name": description.name,
        "columns": [
            {
                "name": field.name,
                "type": format_type(field.type),
                "nullable": field.nullable,
                "default": format_default(field),
            }
            for field in description.schema
        ],
        "primary_key": description.primary_key,
        "version_column": description.version_column,
        "atomic_key_columns": description.atomic_key_columns,
        "hash_columns": description.hash_columns,
        "hash_buckets": description.hash_buckets,
        "range_columns": description.range_columns,
        "ranges": [list(map(format_bound, bounds)) for bounds in description.ranges],
        "range_hash_buckets": description.range_hash_buckets,
        "rolling_ranges": policy
        and {
            "interval_seconds": policy.interval.total_seconds(),
            "retention_seconds": policy.retention and policy.retention.total_seconds(),
            "ahead_count": policy.ahead_count,
        },
        "auto_split": description.auto_split,
        "tablet_count": description.tablet_count,
        "replication_factor": description.replication_factor,
        "history_retention_seconds": settings.history_retention.total_seconds(),
    }


def list_range_hash_buckets(definition: dict[str, Any]) -> list[int]:
    """A definition from an earlier release has one count for all ranges."""
    counts: list[int] | None = definition.get("range_hash_buckets")
    return counts or [definition["hash_buckets"]] * len(definition["ranges"])


def import_rolling_ranges(definition: dict[str, Any]) -> RollingRanges | None:
    if not (policy := definition.get("rolling_ranges")):
        return None
    retention = policy["retention_seconds"] and timedelta(seconds=policy["retention_seconds"])
    return RollingRanges(
        timedelta(seconds=policy["interval_seconds"]), retention, policy["ahead_count"]
    )


def import_columns(definition: dict[str, Any]) -> tuple[pa.Schema, dict[str, pa.Scalar]]:
    """Returns the schema and the defaults."""
    columns = definition["columns"]
    schema = pa.schema(
        pa.field(column["name"], parse_type(column["type"]), column["nullable"])
        for column in columns
    )
    # Releases up to 0.3.0 printed the float32 2147483648 as 2147483600.
    return schema, {
        field.name: parse_value(column["default"], field, round_whole_numbers=True)
        for column, field in zip(columns, schema, strict=True)
        if column["default"] is not None
    }


def override_definition(
    definition: dict[str, Any], column_types: Mapping[str, pa.DataType], hash_buckets: int | None
) -> dict[str, Any]:
    """Returns `definition` with these column types, and with `hash_buckets` in every range."""
    columns = {column["name"]: dict(column) for column in definition["columns"]}
    for name, data_type in column_types.items():
        if (column_name := find_matching_name(name, columns)) is None:
            raise InvalidArgument(
                f"the exported table has no column {name!r}; its columns are {', '.join(columns)}"
            )
        column = columns[column_name]
        is_spelled_in_definition = column["default"] or column_name in definition["range_columns"]
        if is_spelled_in_definition and (column["type"] == "binary") != (data_type == pa.binary()):
            raise InvalidArgument(
                f"column {name!r} has a default or range bounds, which cannot change from or to "
                "binary; create the table first, and import without --create"
            )
        if column["default"] is not None and column["type"] != format_type(data_type):
            parse_value(column["default"], pa.field(column_name, data_type))  # Refuses rounding.
        column["type"] = format_type(data_type)
    definition = definition | {"columns": list(columns.values())}
    if hash_buckets is None:
        return definition
    return definition | {
        "hash_columns": definition["hash_columns"]
        or definition.get("atomic_key_columns")
        or definition["primary_key"],
        "hash_buckets": hash_buckets,
        "range_hash_buckets": None,
    }


def _list_end_times(table: Table, definition: dict[str, Any]) -> list[float]:
    """Returns the upper bounds of the ranges of `definition`, in seconds since the Unix epoch."""
    field = table.schema.field(definition["range_columns"][0])
    unit_seconds = 86_400 if field.type == pa.date32() else 1e-6
    return [
        parse_value(upper[0], field).value * unit_seconds if upper else float("inf")
        for _, upper in definition["ranges"]
    ]


def suspend_expiry(
    table: Table,
    definition: dict[str, Any],
    policy: RollingRanges,
    report_notice: Callable[[str], None],
) -> RollingRanges:
    """Returns `policy`, without its retention if that would soon drop a range of `definition`."""
    if not policy.retention:
        return policy
    # The cluster's clocks decide the expiry, and may be ahead of this machine's.
    now = max(time.time(), table.get_snapshot_timestamp() / 1e9)
    first_end_time = min(_list_end_times(table, definition), default=float("inf"))
    if first_end_time + policy.retention.total_seconds() > now + MIN_RANGE_LIFETIME_SECONDS:
        return policy
    report_notice(
        f"The ranges roll without their retention of {policy.retention}, which would drop "
        "loaded rows at once. `nyala table alter --roll-retention` sets it."
    )
    return dataclasses.replace(policy, retention=None)


def resume_rolling(
    table: Table, definition: dict[str, Any], report_notice: Callable[[str], None]
) -> None:
    """Sets the rolling policy of `definition`, as far as that drops no range and fills no gap."""
    if (policy := import_rolling_ranges(definition)) is None:
        return
    now = time.time()
    if max(_list_end_times(table, definition), default=now) < now:
        report_notice(
            "The ranges do not roll, because the last one is in the past. "
            "`nyala table alter --roll-interval` resumes that, and adds every range since then."
        )
        return
    table.alter(rolling_ranges=suspend_expiry(table, definition, policy, report_notice))


def create_table_from_definition(client: Client, name: str, definition: dict[str, Any]) -> Table:
    """The inverse of `export_definition`, except that the ranges do not roll."""
    schema, defaults = import_columns(definition)
    range_fields = [schema.field(column) for column in definition["range_columns"]]
    ranges = zip(definition["ranges"], list_range_hash_buckets(definition), strict=True)
    table = client.create_table(
        name,
        schema,
        definition["primary_key"],
        version_column=definition.get("version_column"),
        atomic_key_columns=definition.get("atomic_key_columns"),
        hash_columns=definition["hash_columns"],
        hash_buckets=definition["hash_buckets"],
        range_columns=definition["range_columns"],
        ranges=[
            (parse_bound(lower, range_fields), parse_bound(upper, range_fields))
            # A range with a count of its own needs feature level 2.
            + (() if bucket_count == definition["hash_buckets"] else (bucket_count,))
            for (lower, upper), bucket_count in ranges
        ],
        auto_split=definition.get("auto_split", False),
        defaults=defaults,
        replication_factor=definition["replication_factor"],
        history_retention=timedelta(seconds=definition["history_retention_seconds"]),
    )
    if not definition["ranges"]:
        table.alter(drop_ranges=[(None, None)])
    return table
