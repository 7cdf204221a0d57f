"""Keeps Arrow's JDBC driver from truncating the value of a narrow integer parameter.

The driver converts any number to a parameter's announced type, with Java's `intValue()` for these.
So they are announced to it as doubles. A BIGINT cannot be, because a double has only 53 bits.
"""

from typing import Any

import pyarrow as pa
from pyarrow import flight

from nyala.errors import InvalidArgument

USER_AGENT_PREFIX = "JDBC Flight SQL Driver"


class JdbcDetector(flight.ServerMiddlewareFactory):
    """Gives a middleware only to the calls of the JDBC driver."""

    def start_call(
        self, info: Any, headers: dict[str, list[str]]
    ) -> flight.ServerMiddleware | None:
        is_jdbc = any(each.startswith(USER_AGENT_PREFIX) for each in headers.get("user-agent", []))
        return flight.ServerMiddleware() if is_jdbc else None


def widen_integers(parameter_schema: pa.Schema) -> tuple[pa.Schema, frozenset[int]]:
    """Replaces the integers of up to 32 bits with doubles. Also returns their indexes."""
    fields = list(parameter_schema)
    indexes = []
    for index, field in enumerate(fields):
        if pa.types.is_integer(field.type) and field.type.bit_width <= 32:
            fields[index] = field.with_type(pa.float64())
            indexes.append(index)
    return pa.schema(fields), frozenset(indexes)


def restore_integer(index: int, column: pa.Array) -> pa.Array:
    """Converts the one value of a widened parameter to an integer, if it is a whole number."""
    number = column[0].as_py() if column.type == pa.float64() else None
    if number is None or not number.is_integer() or abs(number) > 2**63:
        return column
    if abs(number) >= 2**53:
        raise InvalidArgument(
            f"the JDBC driver may have rounded parameter {index + 1} to {number:.0f}, because its "
            "type has at most 32 bits; write CAST(? AS BIGINT)"
        )
    return column.cast(pa.int64())
