"""Keeps Arrow's JDBC driver from changing values without an error.

The driver converts any number to a parameter's announced type, as Java's `longValue()` does, so
integers are announced to it as doubles. It truncates timestamps to milliseconds, and shifts them
by the offset of the JVM's time zone, which it does not send. It does send unknown connection
properties as headers.
"""

from collections.abc import Iterable, Sequence
from typing import Any

import pyarrow as pa
from pyarrow import flight

from nyala.errors import InvalidArgument
from nyala.sql.preparation import TruncatedValue, has_inferred_type, is_row_count

USER_AGENT_PREFIX = "JDBC Flight SQL Driver"
MAX_TIMESTAMP_MILLISECONDS = 2**63 // 1000 - 1


class JdbcCall(flight.ServerMiddleware):
    """A call of the JDBC driver, with the properties of its connection."""

    def __init__(self, headers: dict[str, list[str]]) -> None:
        super().__init__()
        self._is_in_utc = headers.get("jvm-time-zone", [""])[0].lower() == "utc"
        self._keeps_bigints = headers.get("bigint-parameters", [""])[0].lower() == "true"
        precision = headers.get("timestamp-precision", [""])[0].lower()
        self.truncates_timestamps = precision != "ms"

    def check_time_zone(self, kind: str, fields: Iterable[pa.Field]) -> None:
        """Refuses the fields that the driver may shift. `kind` is "column" or "parameter"."""
        for field in fields:
            if not self._is_in_utc and _contains_time(field.type):
                raise InvalidArgument(
                    f"the JDBC driver shifts the times in {kind} {field.name!r} unless the JVM's "
                    "time zone is UTC; start the JVM with -Duser.timezone=UTC, and declare that "
                    "with jvm-time-zone=UTC in the URL"
                )

    def widen_integers(self, parameter_schema: pa.Schema) -> tuple[pa.Schema, frozenset[int]]:
        """Replaces integers with doubles. Also returns their indexes.

        A 64-bit type that a cast states is kept, because a double has only 53 bits.
        """
        fields = list(parameter_schema)
        indexes = []
        for index, field in enumerate(fields):
            if pa.types.is_integer(field.type) and (
                field.type.bit_width <= 32
                or is_row_count(field)
                or (has_inferred_type(field) and not self._keeps_bigints)
            ):
                fields[index] = field.with_type(pa.float64())
                indexes.append(index)
        return pa.schema(fields), frozenset(indexes)


class JdbcDetector(flight.ServerMiddlewareFactory):
    """Gives a middleware only to the calls of the JDBC driver."""

    def start_call(self, info: Any, headers: dict[str, list[str]]) -> JdbcCall | None:
        is_jdbc = any(each.startswith(USER_AGENT_PREFIX) for each in headers.get("user-agent", []))
        return JdbcCall(headers) if is_jdbc else None


def _contains_time(data_type: pa.DataType) -> bool:
    return (
        pa.types.is_timestamp(data_type)
        or pa.types.is_time(data_type)
        or any(_contains_time(data_type.field(index).type) for index in range(data_type.num_fields))
    )


def list_truncated_timestamps(values: Sequence[pa.Scalar]) -> dict[int, TruncatedValue]:
    """A whole second, as a bound of a range usually is, is unlikely to have been truncated."""
    return {
        index: TruncatedValue(
            value,
            is_exact_in_ranges=value.value % 1000 == 0,
            message=(
                f"the JDBC driver truncates parameter {index + 1} to milliseconds, and the result "
                "can depend on its microseconds; write CAST(? AS VARCHAR)::TIMESTAMP and use "
                "setString, or add timestamp-precision=ms to the URL if no parameter has "
                "microseconds"
            ),
        )
        for index, value in enumerate(values)
        if pa.types.is_timestamp(value.type) and value.type.unit == "ms" and value.is_valid
        if value.value < MAX_TIMESTAMP_MILLISECONDS
    }


def restore_row_count(index: int, column: pa.Array) -> pa.Array:
    """`restore_integer()` for a LIMIT or an OFFSET. No result has 2^53 rows."""
    number = column[0].as_py() if column.type == pa.float64() else None
    if number is None:
        return column
    if number < 0 or not number.is_integer():
        raise InvalidArgument(
            f"parameter {index + 1} is {number}, but a LIMIT or an OFFSET must be a whole number "
            "from 0"
        )
    return pa.array([min(int(number), 2**53)], pa.int64())


def restore_integer(index: int, column: pa.Array) -> pa.Array:
    """Converts the one value of a widened parameter to an integer, if it is a whole number."""
    number = column[0].as_py() if column.type == pa.float64() else None
    if number is None or not number.is_integer() or abs(number) > 2**64:
        return column
    if abs(number) >= 2**53:
        raise InvalidArgument(
            f"the JDBC driver may have rounded parameter {index + 1} to {number:.0f}, because it "
            "is sent as a DOUBLE; write CAST(? AS BIGINT), or for a 64-bit column add "
            "bigint-parameters=true to the URL"
        )
    return column.cast(pa.int64())
