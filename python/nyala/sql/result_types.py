"""Converts the result columns that DuckDB's Arrow export would corrupt, or crash on."""

import duckdb
from duckdb.sqltypes import DuckDBPyType

from nyala.errors import InvalidArgument
from nyala.sql.syntax import quote_identifier

# The export gives the internal bytes of the first three, and drops the offset of the last.
TEXT_TYPE_IDS = ("bit", "bignum", "variant", "time with time zone")
# Arrow holds the time part of an interval as nanoseconds in an int64. From this many hours on,
# the whole days of the time part move to the day part, which gives an equal interval.
MAX_INTERVAL_HOURS = 2**63 // (3600 * 10**9)
INTERVAL_TEMPLATE = (
    f"CASE WHEN abs(hour({{0}})) >= {MAX_INTERVAL_HOURS} "
    "THEN {0} - to_hours(hour({0}) // 24 * 24) + to_days((hour({0}) // 24)::INTEGER) ELSE {0} END"
)


def convert_result(relation: duckdb.DuckDBPyRelation) -> duckdb.DuckDBPyRelation:
    """Returns a relation whose Arrow form has the values of `relation`."""
    references = [f"#{number}" for number in range(1, len(relation.types) + 1)]
    expressions = list(map(_convert_value, references, relation.types))
    if expressions == references:
        return relation
    return relation.project(
        ", ".join(
            f"{expression} AS {quote_identifier(name)}"
            for expression, name in zip(expressions, relation.columns, strict=True)
        )
    )


def _convert_value(value: str, sql_type: DuckDBPyType) -> str:
    """Returns the SQL expression `value` itself if its type needs no conversion."""
    if sql_type.id in TEXT_TYPE_IDS:
        return f"CAST({value} AS VARCHAR)"
    if sql_type.id == "uhugeint":  # The export's type. The cast fails instead of changing the sign.
        return f"CAST({value} AS DECIMAL(38, 0))"
    if sql_type.id == "interval":
        return INTERVAL_TEMPLATE.format(value)
    if not _needs_conversion(sql_type):
        return value
    children = _list_child_types(sql_type)
    match sql_type.id:
        case "list" | "array":
            return _convert_list(value, children[0])
        case "map":
            keys = _convert_list(f"map_keys({value})", children[0])
            return f"map({keys}, {_convert_list(f'map_values({value})', children[1])})"
        case "struct" | "tuple":
            fields = ", ".join(
                (f"{quote_identifier(name)} := " if name else "")
                + _convert_value(f"struct_extract_at({value}, {number})", children[number - 1])
                for number, (name, _) in enumerate(sql_type.children, 1)
            )
            function = "struct_pack" if sql_type.children[0][0] else "row"
            return f"CASE WHEN {value} IS NOT NULL THEN {function}({fields}) END"
    raise InvalidArgument(f"a result cannot have the type {sql_type}; cast the column to VARCHAR")


def _convert_list(value: str, element_type: DuckDBPyType) -> str:
    return f"list_transform({value}, lambda element: {_convert_value('element', element_type)})"


def _needs_conversion(sql_type: DuckDBPyType) -> bool:
    return sql_type.id in (*TEXT_TYPE_IDS, "uhugeint", "interval") or any(
        map(_needs_conversion, _list_child_types(sql_type))
    )


def _list_child_types(sql_type: DuckDBPyType) -> list[DuckDBPyType]:
    if sql_type.id not in ("list", "array", "map", "struct", "tuple", "union"):
        return []
    return [child for _, child in sql_type.children if isinstance(child, DuckDBPyType)]
