"""Decides whether a float holds the number that a text spells."""

import math
import struct
import sys
from decimal import Decimal, InvalidOperation

import pyarrow as pa
import pyarrow.compute as pc

# Every number of this many significant digits survives a conversion to the type and back.
EXACT_DIGIT_COUNTS = {pa.float32(): 6, pa.float64(): 15}
# Every float64 has a distinct text of this many significant digits.
FLOAT64_ROUND_TRIP_DIGIT_COUNT = 17
# SQLite prints 20 digits, of which the last two are inexact.
MAX_COMPARED_DIGIT_COUNT = 18
DEFAULT_PANDAS_FRACTION_DIGIT_COUNT = 10
MAX_PANDAS_FRACTION_DIGIT_COUNT = 15
# Up to half of all exact numbers of 17 digits are also the text of a float.
MIN_PRINTED_FLOAT_COUNT = 12
# SQLite misrounds under a tenth of its floats.
MAX_MISROUNDED_FRACTION = 0.25


def convert_to_float(
    number: Decimal, data_type: pa.DataType, round_whole_numbers: bool, may_be_misrounded: bool
) -> float:
    """Returns the nearest float, if printing it with the digit count of `number` gives `number`.

    So 0.1 is accepted, as is 0.10000000000000001 from `%.17g`. Raises ValueError otherwise.
    """
    nearest = float(number)
    if not number.is_finite():
        return nearest
    if data_type == pa.float32():
        nearest = struct.unpack("f", struct.pack("f", nearest))[0]
    if math.isinf(nearest):
        raise ValueError("it is out of range")
    digit_count = max(1, len(bytes(number.as_tuple().digits).rstrip(b"\0")))
    if Decimal(f"{nearest:.{digit_count}g}") != number:
        if data_type == pa.float64() and _is_printed_float64(
            number, digit_count, nearest, may_be_misrounded
        ):
            return nearest
        # Next to a power of 2, the shortest text of a float need not be the nearest one.
        shortest_text = pa.scalar(nearest, data_type).cast(pa.string()).as_py()
        if Decimal(shortest_text) != number:
            raise ValueError(f"it would be rounded to {shortest_text}")
    if not round_whole_numbers and _is_exact_whole_number(number) and Decimal(nearest) != number:
        raise ValueError(
            f"it would be rounded to {nearest:.0f}; pass --round-whole-numbers if its last zeros "
            "are not significant"
        )
    return nearest


def _is_exact_whole_number(number: Decimal) -> bool:
    """1.0000001e9 and 1000000100.0 are texts of a float, unlike 1000000100 and 1000000100.00."""
    exponent = int(number.as_tuple().exponent)
    return exponent == 0 or (exponent < -1 and number == number.to_integral_value())


def _is_printed_float64(
    number: Decimal, digit_count: int, nearest: float, may_be_misrounded: bool
) -> bool:
    """SQLite and pandas' to_json() print a float64 at full precision, and round the end wrongly.

    Such a `number` differs from `nearest` by less than one unit of its last or its 18th digit.
    """
    if digit_count <= MAX_COMPARED_DIGIT_COUNT and not may_be_misrounded:
        return False  # It may be an exact decimal.
    exponent = int(number.as_tuple().exponent)
    is_whole_number = exponent <= 0 and number == number.to_integral_value()
    has_full_precision = digit_count >= FLOAT64_ROUND_TRIP_DIGIT_COUNT or (
        digit_count > EXACT_DIGIT_COUNTS[pa.float64()]
        and exponent <= -MAX_PANDAS_FRACTION_DIGIT_COUNT
    )
    if is_whole_number or not has_full_precision or abs(nearest) < sys.float_info.min:
        return False
    has_short_fraction = -DEFAULT_PANDAS_FRACTION_DIGIT_COUNT < exponent < 0
    if digit_count == FLOAT64_ROUND_TRIP_DIGIT_COUNT and has_short_fraction:
        return False  # An exact amount, such as 123456789012345.68.
    return is_near_float64(number, min(digit_count, MAX_COMPARED_DIGIT_COUNT))


def is_near_float64(number: Decimal, digit_count: int) -> bool:
    """The tolerance is one unit of the last of `digit_count` significant digits of `number`."""
    tolerance = Decimal(1).scaleb(number.adjusted() + 1 - digit_count)
    return abs(number - Decimal(float(number))) < tolerance


def cast_to_floats(
    texts: pa.Array, data_type: pa.DataType, round_whole_numbers: bool, may_be_misrounded: bool
) -> pa.Array | None:
    """Returns None unless pyarrow parses all `texts`, and `convert_to_float` accepts them.

    Among many texts of floats with 17 digits, a few others count as misrounded. Shorter texts are
    no evidence, since most exact numbers of 16 digits are also the text of a float.
    """
    try:
        values = texts.cast(data_type)
        may_be_rounded = pc.or_(
            pc.greater(pc.binary_length(texts), EXACT_DIGIT_COUNTS[data_type]),
            pc.match_substring(texts, "e", ignore_case=True),
        )
        texts = texts.filter(may_be_rounded)
        shortest_texts = values.filter(may_be_rounded).cast(texts.type)
        needs_check = pc.or_(
            pc.not_equal(texts, shortest_texts), pc.match_substring_regex(texts, r"^-?\d+0$")
        )
        misrounded_count = 0
        for number in map(Decimal, texts.filter(needs_check).unique().to_pylist()):
            try:
                convert_to_float(number, data_type, round_whole_numbers, may_be_misrounded)
            except ValueError:
                convert_to_float(number, data_type, round_whole_numbers, may_be_misrounded=True)
                misrounded_count += 1
        if misrounded_count:
            is_long = pc.match_substring_regex(
                texts, rf"[1-9](?:\.?\d){{{FLOAT64_ROUND_TRIP_DIGIT_COUNT - 2},}}\.?[1-9]"
            )
            long_count = len(texts.filter(is_long).unique())
            if (
                long_count < MIN_PRINTED_FLOAT_COUNT
                or misrounded_count > MAX_MISROUNDED_FRACTION * long_count
            ):
                return None
    except (ValueError, InvalidOperation):
        return None
    return values
