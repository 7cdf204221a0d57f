"""Decides whether a float holds the number that a text spells."""

import math
import struct
from decimal import Decimal, InvalidOperation

import pyarrow as pa
import pyarrow.compute as pc

# Every number of this many significant digits survives a conversion to the type and back.
EXACT_DIGIT_COUNTS = {pa.float32(): 6, pa.float64(): 15}


def convert_to_float(number: Decimal, data_type: pa.DataType) -> float:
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
        # Next to a power of 2, the shortest text of a float need not be the nearest one.
        shortest_text = pa.scalar(nearest, data_type).cast(pa.string()).as_py()
        if Decimal(shortest_text) != number:
            raise ValueError(f"it would be rounded to {shortest_text}")
    return nearest


def cast_to_floats(texts: pa.Array, data_type: pa.DataType) -> pa.Array | None:
    """Returns None unless pyarrow parses all `texts`, and `convert_to_float` accepts them."""
    try:
        values = texts.cast(data_type)
        may_be_rounded = pc.or_(
            pc.greater(pc.binary_length(texts), EXACT_DIGIT_COUNTS[data_type]),
            pc.match_substring(texts, "e", ignore_case=True),
        )
        texts = texts.filter(may_be_rounded)
        shortest_texts = values.filter(may_be_rounded).cast(texts.type)
        for text in texts.filter(pc.not_equal(texts, shortest_texts)).unique().to_pylist():
            convert_to_float(Decimal(text), data_type)
    except (ValueError, InvalidOperation):
        return None
    return values
