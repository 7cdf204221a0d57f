"""Finds how far a timestamp may be rounded down without changing a function's result.

The servers group by the rounded timestamp, and DuckDB applies the function to that, so calendars
and time zones are DuckDB's alone. The session's time zone is UTC.
"""

import math
import re

import pyarrow as pa

from nyala.conditions import MICROSECONDS_PER_DAY, Untranslatable
from nyala.sql.syntax import Node, get_arguments, get_function_name
from nyala.sql.translator import Translator

SECOND = 1_000_000
DATE_UNITS = (
    *("day", "week", "month", "quarter", "year", "decade", "century", "millennium", "era"),
    *("dow", "doy", "isodow", "isoyear", "weekday", "weekofyear", "yearweek"),
    *("dayofweek", "dayofmonth", "dayofyear", "dayname", "monthname", "last_day", "date"),
)
# In microseconds. Each key is a unit of date_trunc() and date_part(), a function, or both.
UNIT_WIDTHS = {"second": SECOND, "minute": 60 * SECOND, "hour": 3600 * SECOND} | dict.fromkeys(
    DATE_UNITS, MICROSECONDS_PER_DAY
)
SPECIFIER_WIDTHS = {
    specifier: UNIT_WIDTHS[unit]
    for unit, specifiers in {
        "day": "YymdjaAbB",
        "hour": "HIp",
        "minute": "M",
        "second": "S",
    }.items()
    for specifier in specifiers
}


def find_bucket(translator: Translator, node: Node) -> tuple[Node, int]:
    """Returns the reference to a timestamp column within `node`, and the width of its buckets."""
    function = get_function_name(node)
    arguments = get_arguments(node) if function else []
    if node["class"] == "CAST" and node["type_expr"].get("type_name", "").lower() == "date":
        function, arguments = "date", [node["child"]]
    match function, arguments:
        case _, [argument] if function in UNIT_WIDTHS:
            pass
        case "date_trunc" | "datetrunc" | "date_part" | "datepart" | "time_bucket", [_, argument]:
            pass
        case "strftime", [argument, _]:
            arguments.reverse()
        case _:
            raise Untranslatable
    max_width = 0
    if get_function_name(argument) == "timezone" and len(argument["arguments"]) == 2:
        argument, max_width = get_arguments(argument)[1], SECOND  # Zone offsets are whole seconds.
    column = translator.source.resolve_column(argument)
    if column is None or not pa.types.is_timestamp(column.type):
        raise Untranslatable
    return argument, math.gcd(max_width, _get_width(translator, function, arguments[0]))


def _get_width(translator: Translator, function: str, parameter: Node) -> int:
    if function == "strftime":
        specifiers = re.findall("%-?(.)", translator.constants.evaluate_text(parameter))
        return math.gcd(
            MICROSECONDS_PER_DAY, *(SPECIFIER_WIDTHS.get(each, 1) for each in specifiers)
        )
    if function == "time_bucket":
        # Buckets are counted from a midnight, and a month is 30 days here. So a width that divides
        # both a day and the interval also divides the start of every bucket.
        length = translator.session.syntax.create_expression(
            "epoch_us(CAST(a AS INTERVAL))", a=parameter
        )
        microseconds = translator.constants.evaluate_nodes([length])[0].as_py()
        return math.gcd(microseconds or 0, MICROSECONDS_PER_DAY)
    unit = (
        function
        if function in UNIT_WIDTHS
        else translator.constants.evaluate_text(parameter).lower().removesuffix("s")
    )
    if unit not in UNIT_WIDTHS:
        raise Untranslatable
    return UNIT_WIDTHS[unit]
