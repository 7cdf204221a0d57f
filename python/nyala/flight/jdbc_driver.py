"""Keeps Arrow's JDBC driver from changing values without an error.

The driver converts any number to a parameter's announced type, as Java's `longValue()` does, so
integers are announced to it as doubles. It also shifts times and timestamps by the offset of the
JVM's time zone, which it does not send. It does send unknown connection properties as headers.
"""

from collections.abc import Iterable
from typing import Any

import pyarrow as pa
from pyarrow import flight

from nyala.errors import InvalidArgument
from nyala.sql.preparation import has_inferred_type

USER_AGENT_PREFIX = "JDBC Flight SQL Driver"


class JdbcCall(flight.ServerMiddleware):
    """A call of the JDBC driver, with the properties of its connection."""

    def __init__(self, headers: dict[str, list[str]]) -> None:
        super().__init__()
        self._is_in_utc = headers.get("jvm-time-zone", [""])[0].lower() == "utc"
        self._keeps_bigints = headers.get("bigint-parameters", [""])[0].lower() == "true"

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

        A 64-bit type that the statement states is kept, because a double has only 53 bits.
        """
        fields = list(parameter_schema)
        indexes = []
        for index, field in enumerate(fields):
            if pa.types.is_integer(field.type) and (
                field.type.bit_width <= 32 or (has_inferred_type(field) and not self._keeps_bigints)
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
