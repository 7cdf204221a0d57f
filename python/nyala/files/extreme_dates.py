"""Dates and timestamps outside the years that Python and pyarrow convert.

The Gregorian calendar repeats every 400 years, so each is converted as its equivalent after 1970.
"""

import re
from collections.abc import Callable
from datetime import datetime

import pyarrow as pa

from nyala.values import EPOCH, MICROSECOND, ColumnCodec, DistantTime

CYCLE_YEAR_COUNT = 400
CYCLE_DAY_COUNT = 146_097
DAY_MICROSECONDS = 86_400_000_000
UNIT_MICROSECONDS = {"s": 1_000_000, "ms": 1000, "us": 1}


def format_extreme_date(number: int, data_type: pa.DataType) -> str:
    """`number` is the physical value. A timestamp is written in UTC if it has a time zone."""
    if abs(number) == _get_infinity(data_type):
        return "infinity" if number > 0 else "-infinity"
    cycle_count, microseconds = divmod(
        number * _get_unit_microseconds(data_type), CYCLE_DAY_COUNT * DAY_MICROSECONDS
    )
    moment = EPOCH + microseconds * MICROSECOND
    text = (moment.date() if data_type == pa.date32() else moment).isoformat()
    zone = "Z" if getattr(data_type, "tz", None) else ""
    return f"{moment.year + cycle_count * CYCLE_YEAR_COUNT}{text[4:]}{zone}"


def parse_extreme_date(
    text: str, data_type: pa.DataType, parse_datetime: Callable[[str], datetime]
) -> DistantTime | None:
    """Returns None if `text` does not start with such a year."""
    unit, time_zone = _get_unit_microseconds(data_type), getattr(data_type, "tz", None)
    if text.lower() in ("infinity", "-infinity"):
        sign = -1 if text[0] == "-" else 1
        return DistantTime(sign * _get_infinity(data_type) * unit, time_zone)
    match = re.fullmatch(r"(-\d{4,7}|\+?\d{5,7}|0000)(-\d\d-\d\d.*)", text, re.ASCII)
    if match is None:
        return None
    cycle_count, year_offset = divmod(int(match[1]) - EPOCH.year, CYCLE_YEAR_COUNT)
    moment = parse_datetime(f"{EPOCH.year + year_offset}{match[2]}")
    number = ColumnCodec(pa.field("", data_type)).encode(moment)
    assert isinstance(number, int)
    return DistantTime(number * unit + cycle_count * CYCLE_DAY_COUNT * DAY_MICROSECONDS, time_zone)


def _get_infinity(data_type: pa.DataType) -> int:
    """DuckDB gives this number, and its negation, that meaning."""
    return int((1 << data_type.bit_width - 1) - 1)


def _get_unit_microseconds(data_type: pa.DataType) -> int:
    return DAY_MICROSECONDS if data_type == pa.date32() else UNIT_MICROSECONDS[data_type.unit]
