"""The ways in which people write numbers, dates and times, and a parser of one such text.

The patterns are valid for both `re` and pyarrow's RE2, and ignore case. DuckDB's and pyarrow's own
lenient conversions are not used here, because they round and guess
(journal/decisions/file-import.md).
"""

import base64
import re
from collections.abc import Callable
from dataclasses import dataclass
from datetime import UTC, date, datetime, time, timedelta, timezone
from decimal import MAX_EMAX, MAX_PREC, MIN_EMIN, Context, Decimal, InvalidOperation
from functools import partial
from typing import Any

import pyarrow as pa

from nyala.errors import InvalidArgument
from nyala.files.extreme_dates import parse_extreme_date
from nyala.files.float_texts import convert_to_float
from nyala.values import load_time_zone

NULL_TEXTS = ("", "null", "na", "n/a", "#n/a", "\\n")  # Only in columns that are not text.
BOOLEANS = {"true": True, "t": True, "yes": True, "y": True, "1": True}
BOOLEANS |= {"false": False, "f": False, "no": False, "n": False, "0": False}

NANOSECONDS_PROBLEM = "more precise than a microsecond; --truncate-nanoseconds drops the rest"

GROUP_SPACES = " '\u00a0\u202f\u2019"
EXPONENT = r"(?:e[+-]?\d+)?"

CURRENCY_SIGNS = "$€£¥₹₩₽₺₪"
UNIT_PATTERNS = {unit: f".*[{unit}].*" for unit in f"{CURRENCY_SIGNS}%"}
MINUS_SIGN = "\u2212"
SPACES = "[ \u00a0\u202f]*"
# In order, these remove what a spreadsheet's currency, accounting and percent formats add.
NUMBER_FORMAT_REPLACEMENTS = [
    (rf"^[{CURRENCY_SIGNS}]{SPACES}-$|^-{SPACES}[{CURRENCY_SIGNS}]$", "0"),
    (rf"^([-{MINUS_SIGN}(]?){SPACES}[{CURRENCY_SIGNS}]{SPACES}([^{CURRENCY_SIGNS}%]+)$", r"\1\2"),
    (rf"(\d){SPACES}[{CURRENCY_SIGNS}%](\)?)$", r"\1\2"),
    (r"^\((.+)\)$", r"-\1"),
]

MONTH_NAMES = [
    *("january", "february", "march", "april", "may", "june"),
    *("july", "august", "september", "october", "november", "december"),
]
MONTH = "(?:sept|" + "|".join(f"{name}|{name[:3]}" for name in MONTH_NAMES) + r")\.?"
YEAR_FIRST_DATE = r"(\d{4})[-/.](\d{1,2})[-/.](\d{1,2})"
DOTTED_DATE = r"(\d{1,2})\. ?(\d{1,2})\. ?(\d{4})"  # Every locale that uses dots has the day first.
YEAR_LAST_DATE = r"(\d{1,2})[-/](\d{1,2})[-/](\d{4})"
DAY_MONTH_NAME_DATE = rf"(\d{{1,2}})[- /.]+({MONTH})[- /,]+(\d{{4}})"
MONTH_NAME_DAY_DATE = rf"({MONTH})[- /]+(\d{{1,2}})[- /,]+(\d{{4}})"
SHORT_YEAR_DATE = rf"\d{{1,2}}/\d{{1,2}}/\d{{2}}|\d{{1,2}}[- ]{MONTH}[- ]\d{{2}}"
TIME_OF_DAY = r"[T ,]+(\d{1,2}):(\d{2})(?::(\d{2})(?:[.,](\d+))?)? ?([AP]M)?"
ZONE = r" ?(Z|UTC|GMT|[+-]\d{2}(?::?\d{2})?)"


def create_number_pattern(decimal_separator: str) -> str:
    group_separator = "," if decimal_separator == "." else "."
    integer = rf"\d*|[1-9]\d{{0,2}}(?:[{group_separator}{GROUP_SPACES}]\d{{3}})+"
    return rf"[+-]?(?:{integer})(?:[{decimal_separator}]\d*)?{EXPONENT}"


NUMBER_PATTERNS = {separator: create_number_pattern(separator) for separator in ".,"}
FORMATTED_NUMBER_PATTERNS = {
    separator: rf"[^\w.,]*{pattern}[^\w.,]*" for separator, pattern in NUMBER_PATTERNS.items()
}
DATE_ORDER_PATTERNS = {
    "%d/%m/%Y": r"\d{1,2}[-/](?:0?[1-9]|1[0-2])[-/]\d{4}.*",
    "%m/%d/%Y": r"(?:0?[1-9]|1[0-2])[-/]\d{1,2}[-/]\d{4}.*",
}
DOTTED_DATE_ORDER_PATTERNS = {
    order.replace("/", "."): pattern.replace("[-/]", r"\. ?")
    for order, pattern in DATE_ORDER_PATTERNS.items()
}


class AmbiguousText(InvalidArgument):
    """A text has two readings, and nothing else in its column decides between them."""


@dataclass(frozen=True)
class Conventions:
    """How one column is written. `choose` returns the key of the pattern that the column follows,
    or None if its values fit all patterns equally."""

    choose: Callable[[dict[str, str]], str | None] = lambda patterns: None
    decimal_separator: str | None = None
    date_format: str | None = None
    may_group_with_point: bool = False  # Whether 1.234 alone could be 1234.
    truncate_nanoseconds: bool = False
    round_whole_numbers: bool = False
    may_be_misrounded: bool = False  # Whether a float's last digit may be off, as in JSON numbers.


def parse_text(text: str, data_type: pa.DataType, conventions: Conventions) -> Any:
    """Returns the Python value of `text`. Raises ValueError with the reason if it has none."""
    if data_type == pa.string():
        return text
    if data_type == pa.binary():
        try:
            return base64.b64decode(text, validate=True)
        except ValueError:
            raise ValueError("it is not Base64") from None
    text = text.strip()
    if text.lower() in NULL_TEXTS:
        return None
    if data_type == pa.bool_():
        if text.lower() not in BOOLEANS:
            raise ValueError("it is neither true nor false")
        return BOOLEANS[text.lower()]
    if pa.types.is_temporal(data_type):
        time_zone = getattr(data_type, "tz", None)
        parse_datetime = partial(_parse_datetime, time_zone=time_zone, conventions=conventions)
        distant_time = parse_extreme_date(text, data_type, parse_datetime)
        return parse_datetime(text) if distant_time is None else distant_time
    number = _parse_formatted_number(text, conventions)
    if pa.types.is_floating(data_type):
        return convert_to_float(
            number, data_type, conventions.round_whole_numbers, conventions.may_be_misrounded
        )
    return number


def _match(pattern: str, text: str) -> re.Match[str] | None:
    return re.fullmatch(pattern, text, re.IGNORECASE | re.ASCII)


def _parse_formatted_number(text: str, conventions: Conventions) -> Decimal:
    """($1,200) is -1200, and 5% is 0.05."""
    if text[0].isdigit() and text[-1].isdigit():
        return _parse_number(text, conventions)
    unit = next((each for each in UNIT_PATTERNS if each in text), None)
    if unit and (column_unit := conventions.choose(UNIT_PATTERNS)) not in (None, unit):
        raise ValueError(f"other values of the column are in {column_unit}")
    for pattern, replacement in NUMBER_FORMAT_REPLACEMENTS:
        text = re.sub(pattern, replacement, text, flags=re.ASCII)
    number = _parse_number(text, conventions)
    context = Context(prec=MAX_PREC, Emin=MIN_EMIN, Emax=MAX_EMAX, traps=[])
    return number.scaleb(-2, context) if unit == "%" else number


def _parse_number(text: str, conventions: Conventions) -> Decimal:
    if _match(r"[+-]?(nan|inf|infinity)", text):
        return Decimal(text)
    text = text.replace(MINUS_SIGN, "-")
    separator = conventions.decimal_separator
    if separator is None and ("," in text or "." in text):
        separator = conventions.choose(FORMATTED_NUMBER_PATTERNS)
        valid_separators = [key for key, each in NUMBER_PATTERNS.items() if _match(each, text)]
        if separator is None and len(valid_separators) == 1:
            separator = valid_separators[0]
        elif (
            separator is None
            and valid_separators
            and ("," in text or conventions.may_group_with_point)
        ):
            raise AmbiguousText(
                f"the separator in {text!r} may mark decimals or thousands; "
                "pass --decimal-separator"
            )
    separator = separator or "."
    if not _match(NUMBER_PATTERNS[separator], text):
        detail = f" with the decimal separator {separator!r}" if _match(r"[-\d.,]+", text) else ""
        raise ValueError(f"it is not a number{detail}")
    try:
        return Decimal(re.sub(rf"[^-+\deE{separator}]", "", text).replace(",", "."))
    except InvalidOperation:
        raise ValueError("it is not a number") from None


def _parse_datetime(text: str, time_zone: str | None, conventions: Conventions) -> datetime:
    """A time without a zone is read in `time_zone`, the column's."""
    match = _match(f"(.{{1,64}}?)(?:{TIME_OF_DAY}(?:{ZONE})?)?", text)
    if match is None:
        raise ValueError("it is not a date")
    date_text, hour_text, minute, second, fraction, half_day, zone = match.groups("")
    if fraction[6:].strip("0") and not conventions.truncate_nanoseconds:
        raise ValueError(f"it is {NANOSECONDS_PROBLEM}")
    hour = int(hour_text or 0)
    if half_day and hour <= 12:
        hour = hour % 12 + (12 if half_day.upper() == "PM" else 0)
    time_of_day = time(hour, int(minute or 0), int(second or 0), int(fraction[:6].ljust(6, "0")))
    moment = datetime.combine(_parse_date(date_text, conventions), time_of_day)
    if zone:
        return moment.replace(tzinfo=_parse_zone(zone))
    if time_zone is None:
        return moment
    moment = moment.replace(tzinfo=load_time_zone(time_zone))
    if moment.utcoffset() != moment.replace(fold=1).utcoffset():
        raise ValueError(f"that time is skipped or repeated in {time_zone}; add its UTC offset")
    return moment


def _parse_zone(text: str) -> timezone:
    if text[0] not in "+-":
        return UTC
    offset = timedelta(hours=int(text[1:3]), minutes=int(text[3:].lstrip(":") or 0))
    return timezone(-offset if text[0] == "-" else offset)


def _parse_date(text: str, conventions: Conventions) -> date:
    if conventions.date_format is not None:
        try:
            return datetime.strptime(text, conventions.date_format).date()
        except ValueError:
            if not _match(YEAR_FIRST_DATE, text):
                raise ValueError(f"it does not match {conventions.date_format}") from None
    if match := _match(YEAR_FIRST_DATE, text) or _match(r"(\d{4})(\d{2})(\d{2})", text):
        year, month, day = match.groups()
    elif match := _match(DOTTED_DATE, text):
        day, month, year = match.groups()
        _check_day_first(text, int(day), int(month), conventions)
    elif match := _match(DAY_MONTH_NAME_DATE, text):
        day, month, year = match.groups()
    elif match := _match(MONTH_NAME_DAY_DATE, text):
        month, day, year = match.groups()
    elif match := _match(YEAR_LAST_DATE, text):
        day, month, year = match.groups()
        if _is_month_first(text, int(day), int(month), conventions):
            day, month = month, day
    elif _match(SHORT_YEAR_DATE, text):
        raise AmbiguousText(f"{text!r} has a two-digit year; pass --date-format, such as %m/%d/%y")
    else:
        raise ValueError("it is not a date in a known spelling; see --date-format")
    if not month.isdigit():
        month = str([name[:3] for name in MONTH_NAMES].index(month[:3].lower()) + 1)
    return date(int(year), int(month), int(day))


def _check_day_first(text: str, day: int, month: int, conventions: Conventions) -> None:
    """The month-first values of a dotted column may be typing errors, so they do not decide it."""
    is_ambiguous = day != month and max(day, month) <= 12
    if is_ambiguous and conventions.choose(DOTTED_DATE_ORDER_PATTERNS) == "%m.%d.%Y":
        raise AmbiguousText(
            f"{text!r} may have the month first, as other values of the column do; "
            f"pass --date-format {' or '.join(DOTTED_DATE_ORDER_PATTERNS)}"
        )


def _is_month_first(text: str, first: int, second: int, conventions: Conventions) -> bool:
    order = conventions.choose(DATE_ORDER_PATTERNS)
    if order is not None:
        return order.startswith("%m")
    if first != second and max(first, second) <= 12:
        separator = "/" if "/" in text else "-"
        formats = " or ".join(each.replace("/", separator) for each in DATE_ORDER_PATTERNS)
        raise AmbiguousText(
            f"{text!r} may have the day or the month first; pass --date-format {formats}"
        )
    return second > 12
