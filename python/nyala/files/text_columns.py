"""Converts columns of text to typed columns."""

import pyarrow as pa
import pyarrow.compute as pc

from nyala.errors import InvalidArgument
from nyala.files import spellings
from nyala.files.spellings import AmbiguousText, Conventions, parse_text
from nyala.type_names import format_type
from nyala.values import ColumnCodec

MAX_QUOTED_LENGTH = 60


def match_texts(texts: pa.Array, pattern: str) -> pa.Array:
    return pc.match_substring_regex(texts, rf"(?i)^\s*(?:{pattern})\s*$")


def is_blank(texts: pa.Array) -> pa.Array:
    return pc.or_(pc.utf8_is_space(texts), pc.equal(texts, "")).fill_null(True)


def parse_column(
    texts: pa.Array, field: pa.Field, conventions: Conventions
) -> tuple[pa.Array, dict[int, str]]:
    """Returns the values, and a message for the index of each text that has none."""
    if field.type == pa.string():
        return texts, {}
    if (values := _cast_standard_spelling(texts, field.type, conventions)) is not None:
        return values, {}
    codec = ColumnCodec(field)
    encoded_texts = texts.dictionary_encode()
    distinct_values, messages = [], []
    for text in encoded_texts.dictionary.to_pylist():
        value = message = None
        try:
            value = parse_text(text, field.type, conventions)
            physical_value = codec.encode(value)
            value = value if pa.types.is_decimal(field.type) else physical_value
        except AmbiguousText as error:
            raise AmbiguousText(f"column {field.name!r}: {error}") from None
        except InvalidArgument as error:
            value, message = None, str(error)
        except ValueError as error:
            quoted_text = repr(text[:MAX_QUOTED_LENGTH])
            column = f"column {field.name!r} ({format_type(field.type)})"
            message = f"{column} cannot hold {quoted_text}: {error}"
        distinct_values.append(value)
        messages.append(message)
    row_messages = pa.array(messages, pa.string()).take(encoded_texts.indices)
    error_indexes = pc.indices_nonzero(row_messages.is_valid()).to_pylist()
    errors = dict(zip(error_indexes, row_messages.drop_null().to_pylist(), strict=True))
    return pa.array(distinct_values, field.type).take(encoded_texts.indices), errors


def _cast_standard_spelling(
    texts: pa.Array, data_type: pa.DataType, conventions: Conventions
) -> pa.Array | None:
    """The fast path. Returns None unless pyarrow reads every text as `parse_text` would."""
    if data_type == pa.binary() or (pa.types.is_temporal(data_type) and conventions.date_format):
        return None
    is_floating = pa.types.is_floating(data_type)
    if is_floating or pa.types.is_decimal(data_type):
        if conventions.decimal_separator == ",":
            return None
        if (
            conventions.decimal_separator is None
            and conventions.may_group_with_point
            and pc.any(match_texts(texts, r"[+-]?[1-9]\d{0,2}\.\d{3}")).as_py()
            and conventions.choose(spellings.FORMATTED_NUMBER_PATTERNS) != "."
        ):
            return None
    try:
        if getattr(data_type, "tz", None) == "UTC" and not _has_zone(texts):
            return texts.cast(pa.timestamp("us")).cast(data_type)
        values = texts.cast(data_type)
    except pa.ArrowInvalid:
        return None
    may_have_overflowed = is_floating and pc.any(pc.is_inf(values)).as_py()
    return None if may_have_overflowed else values


def _has_zone(texts: pa.Array) -> bool:
    sample = texts.drop_null().slice(0, 1)
    return bool(pc.any(match_texts(sample, f".*{spellings.TIME_OF_DAY}{spellings.ZONE}")).as_py())
