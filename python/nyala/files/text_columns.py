"""Converts columns of text to typed columns."""

import pyarrow as pa
import pyarrow.compute as pc

from nyala.errors import InvalidArgument
from nyala.files import spellings
from nyala.files.float_texts import cast_to_floats
from nyala.files.spellings import AmbiguousText, Conventions, parse_text
from nyala.type_names import format_type
from nyala.values import ColumnCodec

MAX_QUOTED_LENGTH = 60
MAX_DECIMAL_DIGIT_COUNT = 38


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
    try:
        if (values := _cast_standard_spelling(texts, field.type, conventions)) is not None:
            return values, {}
    except AmbiguousText as error:
        raise AmbiguousText(f"column {field.name!r}: {error}") from None
    codec, is_decimal = ColumnCodec(field), pa.types.is_decimal(field.type)
    encoded_texts = texts.dictionary_encode()
    distinct_values, messages = [], []
    for text in encoded_texts.dictionary.to_pylist():
        value = message = None
        try:
            value = parse_text(text, field.type, conventions)
            physical_value = codec.encode(value)
            value = codec.decode(physical_value) if is_decimal else physical_value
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
            and pc.any(
                match_texts(texts, rf"[+-]?[1-9]\d{{0,2}}\.\d{{3}}{spellings.EXPONENT}")
            ).as_py()
        ):
            separator = conventions.choose(spellings.FORMATTED_NUMBER_PATTERNS)
            if separator == "," or (separator is None and conventions.may_group_with_point):
                return None
    if is_floating:
        return cast_to_floats(
            texts, data_type, conventions.round_whole_numbers, conventions.may_be_misrounded
        )
    if _may_wrap(texts, data_type):
        return None
    if (
        pa.types.is_integer(data_type)
        and conventions.decimal_separator != ","
        and pc.ends_with(texts, ".0").false_count == 0
    ):
        texts = pc.utf8_slice_codeunits(texts, 0, -2)
    try:
        if getattr(data_type, "tz", None) == "UTC" and not _has_zone(texts):
            return texts.cast(pa.timestamp("us")).cast(data_type)
        return texts.cast(data_type)
    except pa.ArrowInvalid:
        return None


def _may_wrap(texts: pa.Array, data_type: pa.DataType) -> bool:
    """pyarrow reads 0xFF as the int8 -1, and a decimal modulo 2^128. A long exponent crashes."""
    if pa.types.is_integer(data_type):
        return any(pc.starts_with(texts, prefix).true_count for prefix in ("0x", "0X"))
    if not pa.types.is_decimal(data_type):
        return False
    integer_digit_count = data_type.precision - data_type.scale
    fraction_digit_count = MAX_DECIMAL_DIGIT_COUNT - integer_digit_count
    pattern = rf"^[+-]?0?\d{{0,{integer_digit_count}}}(?:\.\d{{0,{fraction_digit_count}}})?$"
    return bool(pc.match_substring_regex(texts, pattern).false_count)


def _has_zone(texts: pa.Array) -> bool:
    sample = texts.drop_null().slice(0, 1)
    return bool(pc.any(match_texts(sample, f".*{spellings.TIME_OF_DAY}{spellings.ZONE}")).as_py())
