"""Parses the columns, values, ranges and conditions of the `nyala table` commands."""

import contextlib
import csv
import functools
import math
import operator
import re
from collections import Counter
from collections.abc import Iterable, Sequence
from decimal import Decimal
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from nyala.conditions import is_exact_number
from nyala.errors import InvalidArgument
from nyala.files.definitions import parse_bound, parse_type, parse_value

UNBOUNDED = "unbounded"
MAX_OPERAND_DIGIT_COUNT = 76
COMPARISONS = {
    "=": operator.eq,
    "==": operator.eq,
    "!=": operator.ne,
    "<>": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}


def find_field(schema: pa.Schema, name: str) -> pa.Field:
    if name not in schema.names:
        raise InvalidArgument(f"{name!r} is not one of the columns {', '.join(schema.names)}")
    return schema.field(name)


def parse_field(text: str) -> pa.Field:
    match = re.fullmatch(r"([^:]+):(.+?)([ :]not[ -]?null)?", text, re.IGNORECASE)
    if match is None:
        raise InvalidArgument(f"a column is NAME:TYPE or NAME:TYPE:not-null, not {text!r}")
    return pa.field(match[1].strip(), parse_type(match[2]), nullable=match[3] is None)


def parse_schema(texts: Iterable[str]) -> pa.Schema:
    schema = pa.schema(map(parse_field, texts))
    _check_unique_names(schema.names)
    return schema


def _check_unique_names(names: Iterable[str]) -> None:
    for name, count in Counter(names).items():
        if count > 1:
            raise InvalidArgument(f"the column {name!r} is named {count} times")


def split_assignment(text: str) -> tuple[str, str]:
    name, separator, value = text.partition("=")
    if not separator:
        raise InvalidArgument(f"expected COLUMN=VALUE, not {text!r}")
    return name.strip(), value


def parse_assignments(texts: Iterable[str], schema: pa.Schema) -> dict[str, pa.Scalar]:
    assignments = list(map(split_assignment, texts))
    _check_unique_names(name for name, _ in assignments)
    return {name: parse_value(value, find_field(schema, name)) for name, value in assignments}


def parse_range_bound(text: str, fields: Sequence[pa.Field]) -> Any:
    """The values of several range columns are written as one CSV row."""
    if text == UNBOUNDED:
        return None
    return parse_bound([text] if len(fields) == 1 else next(csv.reader([text])), fields)


def parse_range(texts: tuple[str, str], fields: Sequence[pa.Field]) -> tuple[Any, Any]:
    return parse_range_bound(texts[0], fields), parse_range_bound(texts[1], fields)


def parse_conditions(texts: Sequence[str], schema: pa.Schema) -> pc.Expression | None:
    conditions = [_parse_condition(text.strip(), schema) for text in texts]
    return functools.reduce(operator.and_, conditions) if conditions else None


def _parse_operand(text: str, field: pa.Field) -> pa.Scalar:
    """A number need not be a value of the column's type, as in `rate > 0.075` or `count < 1e9`."""
    try:
        return parse_value(text, field)
    except InvalidArgument:
        with contextlib.suppress(ArithmeticError, ValueError, TypeError):
            number = Decimal(text)
            is_in_range = number.is_finite() and abs(number.adjusted()) < MAX_OPERAND_DIGIT_COUNT
            if is_exact_number(field.type) and is_in_range:
                return pa.scalar(number)
        raise


def _compare_with_float(field: pa.Field, symbol: str, text: str) -> pc.Expression:
    """Compares with the number in `text`, which the float column `field` cannot hold.

    The number is rounded to the column's type, as it was for a row that was written with it. A
    whole number, and one beyond the type's range, is compared exactly.
    """
    column, compare = pc.field(field.name), COMPARISONS[symbol]
    number = Decimal(text)
    nearest = float(number)
    rounded = pa.scalar(nearest, field.type)
    is_whole_number = number == number.to_integral_value() and "e" not in text.lower()
    if not is_whole_number and 0 < abs(rounded.as_py()) < math.inf:
        return compare(column, rounded)
    if Decimal(nearest) == number:
        return compare(column, pa.scalar(nearest))
    lower, upper = sorted(
        [nearest, math.nextafter(nearest, math.inf if Decimal(nearest) < number else -math.inf)]
    )
    if symbol in ("<", ">="):
        return compare(column, pa.scalar(upper))
    if symbol in ("<=", ">"):
        return compare(column, pa.scalar(lower))
    is_equal = (column >= upper) & (column <= lower)
    return is_equal if compare is operator.eq else ~is_equal


def _unquote_operand(text: str) -> str:
    if match := re.fullmatch(r"'((?:[^']|'')*)'", text):
        return match[1].replace("''", "'")
    advice = "write a value in single quotes, and double each single quote in it"
    if re.search(r"(?i)[\s')](?:and|or)[\s(]|&&|\|\|", text):
        raise InvalidArgument(
            f"{text!r} may hold another condition; repeat --where for each, or use `nyala sql`; "
            f"otherwise {advice}"
        )
    if text.startswith(("'", '"')):
        raise InvalidArgument(f"the quotes in {text!r} are ambiguous; {advice}")
    return text


def _parse_condition(text: str, schema: pa.Schema) -> pc.Expression:
    if match := re.fullmatch(r"(.+?)\s+is\s+(not\s+)?null", text, re.IGNORECASE):
        column = pc.field(find_field(schema, match[1]).name)
        return column.is_valid() if match[2] else column.is_null()
    match = re.fullmatch(r"(.+?)\s*([=!<>]+)\s*(.*)", text, re.DOTALL)
    if match is None or match[2] not in COMPARISONS:
        raise InvalidArgument(
            f"a condition is 'COLUMN < VALUE' with one of {' '.join(COMPARISONS)}, or "
            f"'COLUMN is [not] null', not {text!r}; `nyala sql` takes any other"
        )
    field = find_field(schema, match[1])
    operand = _unquote_operand(match[3])
    try:
        value = _parse_operand(operand, field)
    except InvalidArgument:
        if pa.types.is_floating(field.type):
            with contextlib.suppress(ArithmeticError, ValueError):
                return _compare_with_float(field, match[2], operand)
        raise
    if not value.is_valid:
        raise InvalidArgument(f"{text!r} is never true; write '{field.name} is [not] null'")
    return COMPARISONS[match[2]](pc.field(field.name), value)
