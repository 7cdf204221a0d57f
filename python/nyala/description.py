"""A table's definition, and the encoding of the keys, bounds and defaults that depend on it."""

import dataclasses
from collections.abc import Iterable, Mapping, Sequence
from datetime import timedelta
from functools import cached_property
from typing import Any, Self

import pyarrow as pa

from nyala import _native
from nyala.errors import InvalidArgument
from nyala.type_names import format_type
from nyala.values import ColumnCodec, Physical, load_time_zone

# (lower, upper). A bound is a value, a tuple of values for several columns, or None for unbounded.
# A new range may have its number of hash buckets as a third element.
Range = tuple[Any, Any] | tuple[Any, Any, int]


@dataclasses.dataclass(frozen=True)
class RollingRanges:
    """Makes the cluster add and drop ranges of the first range column, a timestamp or a date.

    `ahead_count` ranges of length `interval` exist beyond the current time. A range is dropped
    `retention` after its upper bound, or never.
    """

    interval: timedelta
    retention: timedelta | None = None
    ahead_count: int = 3


@dataclasses.dataclass(frozen=True)
class StandbyDescription:
    """The settings are those of the source, and take effect at the promotion."""

    is_readable: bool  # False before the first checkpoint, and for a damaged standby.
    history_retention: timedelta
    rolling_ranges: RollingRanges | None

    @classmethod
    def from_native(cls, fields: tuple[bool, timedelta, Any]) -> Self:
        is_readable, history_retention, policy = fields
        return cls(is_readable, history_retention, policy and RollingRanges(*policy))


@dataclasses.dataclass(frozen=True)
class TableDescription:
    """One version of a table's definition."""

    name: str
    schema: pa.Schema
    defaults: dict[str, Any]
    primary_key: list[str]
    hash_columns: list[str]
    hash_buckets: int  # Of new ranges.
    range_columns: list[str]
    ranges: list[tuple[Any, Any]]
    replication_factor: int
    history_retention: timedelta
    version_column: str | None = None
    # These stay the same through renames, and are never reused.
    table_id: int = dataclasses.field(default=0, compare=False)
    column_ids: list[int] = dataclasses.field(default_factory=list, compare=False)
    range_hash_buckets: list[int] = dataclasses.field(default_factory=list)  # Of each of `ranges`.
    rolling_ranges: RollingRanges | None = None
    atomic_key_columns: list[str] = dataclasses.field(default_factory=list)
    auto_split: bool = False
    # Former names whose handles can no longer write.
    reassigned_names: list[str] = dataclasses.field(default_factory=list, compare=False, repr=False)
    standby: StandbyDescription | None = None

    @classmethod
    def from_native(cls, fields: dict[str, Any]) -> Self:
        schema = import_schema(fields["schema"])
        codecs = create_codecs(schema)
        range_codecs = [codecs[name] for name in fields["range_columns"]]
        decoded_fields = {
            "schema": schema,
            "defaults": {
                name: codec.decode(value)
                for (name, codec), value in zip(codecs.items(), fields["defaults"], strict=True)
                if value is not None
            },
            "ranges": [
                tuple(decode_bound(bound, range_codecs) for bound in bounds)
                for bounds in fields["ranges"]
            ],
            "rolling_ranges": fields["rolling_ranges"] and RollingRanges(*fields["rolling_ranges"]),
            "standby": fields["standby"] and StandbyDescription.from_native(fields["standby"]),
        }
        return cls(**fields | decoded_fields)

    @property
    def tablet_count(self) -> int:
        """Without splits, which `Table.list_tablets` shows."""
        return sum(self.range_hash_buckets)

    @cached_property
    def codecs(self) -> dict[str, ColumnCodec]:
        return create_codecs(self.schema)

    def check_columns(self, names: Iterable[str]) -> None:
        for name in names:
            if name not in self.codecs:
                raise InvalidArgument(
                    f"table {self.name!r} has no column {name!r}; "
                    f"its columns are {', '.join(self.codecs)}"
                )

    def check_column_types(self, expected_types: Iterable[tuple[str, pa.DataType]]) -> None:
        """Fails if a column was dropped and added again with another type."""
        for name, expected_type in expected_types:
            if name in self.codecs and self.codecs[name].type != expected_type:
                raise InvalidArgument(
                    f"column {name!r} of table {self.name!r} was {format_type(expected_type)}, "
                    f"and is now {format_type(self.codecs[name].type)}; scan the table again"
                )

    def find_renamed_columns(self, earlier: "TableDescription") -> dict[str, str]:
        """Maps each name of `earlier` that is no longer in use to its column's current name."""
        names_by_id = dict(zip(self.column_ids, self.codecs, strict=True))
        return {
            name: names_by_id[column_id]
            for column_id, name in zip(earlier.column_ids, earlier.codecs, strict=True)
            if name not in self.codecs and column_id in names_by_id
        }

    def check_keys(self, keys: Iterable[Mapping[str, Any]]) -> None:
        names = set(self.primary_key)
        for key in keys:
            if not hasattr(key, "keys") or key.keys() != names:
                raise InvalidArgument(
                    f"a key of table {self.name!r} is a dict of exactly the columns "
                    f"{', '.join(self.primary_key)}, not {key!r}"
                )


def import_schema(capsule: object) -> pa.Schema:
    return pa.Schema._import_from_c_capsule(capsule)


def create_codecs(schema: pa.Schema) -> dict[str, ColumnCodec]:
    return {field.name: ColumnCodec(field) for field in schema}


def list_names(names: str | Iterable[str] | None) -> list[str]:
    """Takes one name as a list of one, instead of as its characters."""
    return [names] if isinstance(names, str) else list(names or [])


def encode_columns(fields: Any, defaults: Mapping[str, Any] | None) -> dict[str, Any]:
    """Returns the "schema" (in the stored types) and "defaults" of a definition or alteration."""
    schema = import_schema(_native.convert_schema(pa.schema(fields)))
    for field in schema:
        if getattr(field.type, "tz", None):
            load_time_zone(field.type.tz)
    defaults = defaults or {}
    for name in defaults.keys() - set(schema.names):
        raise InvalidArgument(f"defaults names {name!r}, which is not one of the new columns")
    return {
        "schema": schema,
        "defaults": [ColumnCodec(field).encode(defaults.get(field.name)) for field in schema],
    }


def encode_bound(bound: Any, codecs: Sequence[ColumnCodec]) -> list[Physical]:
    if bound is None:
        return []
    values = bound if isinstance(bound, tuple | list) else [bound]
    if len(values) > len(codecs):
        raise InvalidArgument(
            f"the range bound {bound!r} has more values than the {len(codecs)} range columns"
        )
    return [codec.encode(value) for codec, value in zip(codecs, values, strict=False)]


def decode_bound(bound: list[Physical], codecs: Sequence[ColumnCodec]) -> Any:
    values = [codec.decode(each) for codec, each in zip(codecs, bound, strict=False)]
    if not values:
        return None
    return values[0] if len(codecs) == 1 else tuple(values)


def encode_range(bounds: Range, codecs: Sequence[ColumnCodec]) -> dict[str, Any]:
    if not isinstance(bounds, tuple | list) or len(bounds) not in (2, 3) or 0 in bounds[2:]:
        raise InvalidArgument(
            f"a range is a (lower, upper) pair or (lower, upper, hash_buckets), not {bounds!r}"
        )
    return {
        "lower": encode_bound(bounds[0], codecs),
        "upper": encode_bound(bounds[1], codecs),
        "hash_buckets": bounds[2] if len(bounds) == 3 else 0,
    }


def encode_rolling_ranges(policy: RollingRanges | None) -> dict[str, Any] | None:
    if policy is None:
        return None
    if not isinstance(policy, RollingRanges):
        raise InvalidArgument(f"rolling_ranges is a nyala.RollingRanges, not {policy!r}")
    return dataclasses.asdict(policy)
