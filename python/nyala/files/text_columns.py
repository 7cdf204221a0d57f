"""Converts columns of text to typed columns, and infers the types for a new table."""

import re
from collections.abc import Iterable

import pyarrow as pa
import pyarrow.compute as pc

from nyala.errors import InvalidArgument
from nyala.files import spellings
from nyala.files.spellings import AmbiguousText, Conventions, parse_text
from nyala.type_names import format_type
from nyala.values import ColumnCodec

SAMPLE_VALUE_COUNT = 32
MAX_QUOTED_LENGTH = 60
MAX_FLOAT64_DIGIT_COUNT = 17

# Leading zeros, a plus sign and a bare exponent (12E45) mark an identifier, which stays text.
INTEGER = "[-\u2212]?" r"(?:0|[1-9]\d{0,18})"
COMMA_GROUPS = r"[1-9]\d{0,2}(?:,\d{3})+"
POINT_GROUPS = r"[1-9]\d{0,2}(?:\.\d{3})+"
SPACE_GROUPS = rf"[1-9]\d{{0,2}}(?:[{spellings.GROUP_SPACES}]\d{{3}})+"
FLOAT = "[-\u2212]?(?:{})".format(
    "|".join(
        [
            "nan|inf|infinity",
            r"(?:0|[1-9]\d{0,14})(?:e[+-]\d{1,3})?",
            r"(?:0?|[1-9]\d*)[.,]\d+(?:e[+-]?\d{1,3})?",
            rf"{COMMA_GROUPS}(?:\.\d+)?|{POINT_GROUPS},\d+|{SPACE_GROUPS}[.,]\d+",
        ]
    )
)
DATE = "(?:{})".format(
    "|".join(
        [
            spellings.YEAR_FIRST_DATE,
            spellings.DOTTED_DATE,
            spellings.YEAR_LAST_DATE,
            spellings.DAY_MONTH_NAME_DATE,
            spellings.MONTH_NAME_DAY_DATE,
            spellings.SHORT_YEAR_DATE,
        ]
    )
)
# In order of preference.
TYPE_PATTERNS = {
    pa.bool_(): "true|false",
    pa.int64(): INTEGER,
    pa.float64(): FLOAT,
    pa.date32(): DATE,
    pa.timestamp("us"): f"{DATE}(?:{spellings.TIME_OF_DAY})?",
    pa.timestamp("us", "UTC"): f"{DATE}{spellings.TIME_OF_DAY}{spellings.ZONE}",
}

STANDARD_SPELLINGS = {
    r"-?(?:0|[1-9][0-9]{0,14})": [pa.int64(), pa.float64()],
    r"-?(?:0|[1-9][0-9]{0,17})": [pa.int64()],
    r"-?(?:0|[1-9][0-9]{0,8})(?:\.[0-9]{1,8})?": [pa.float64()],
    r"[0-9]{4}-[0-9]{2}-[0-9]{2}": [pa.date32(), pa.timestamp("us")],
}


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
            and conventions.choose(spellings.NUMBER_PATTERNS) != "."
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
    return bool(pc.any(match_texts(sample, TYPE_PATTERNS[pa.timestamp("us", "UTC")])).as_py())


def list_possible_types(texts: pa.Array) -> set[pa.DataType] | None:
    """Returns the types of TYPE_PATTERNS that can hold all `texts`, or None if all are null."""
    texts = texts.drop_null()
    if (types_of_standard_texts := _classify_standard_spelling(texts)) is not None:
        return types_of_standard_texts
    sample = _drop_null_texts(texts.slice(0, SAMPLE_VALUE_COUNT))
    types = [
        data_type
        for data_type, pattern in TYPE_PATTERNS.items()
        if all(re.fullmatch(pattern, text, re.IGNORECASE) for text in sample.to_pylist())
    ]
    if not types:
        return set()
    texts = _drop_null_texts(texts.unique())
    if len(texts) == 0:
        return None
    return {
        each for each in types if _match_all(texts, TYPE_PATTERNS[each]) and _fit_type(texts, each)
    }


def choose_type(possible_types: Iterable[set[pa.DataType] | None], is_key: bool) -> pa.DataType:
    """Returns the preferred type that every part of a column allows."""
    known_sets = [types for types in possible_types if types is not None]
    allowed_types = set.intersection(*known_sets) if known_sets else set()
    if is_key:
        allowed_types.discard(pa.float64())
    return next((each for each in TYPE_PATTERNS if each in allowed_types), pa.string())


def _classify_standard_spelling(texts: pa.Array) -> set[pa.DataType] | None:
    """The fast path of `list_possible_types`: one small pattern instead of all large ones."""
    first_text = texts[0].as_py() if len(texts) else ""
    for pattern, types in STANDARD_SPELLINGS.items():
        is_possible = re.fullmatch(pattern, first_text)
        if is_possible and pc.match_substring_regex(texts, f"^{pattern}$").false_count == 0:
            return set(types)
    return None


def _drop_null_texts(texts: pa.Array) -> pa.Array:
    texts = pc.utf8_trim_whitespace(texts)
    return texts.filter(pc.invert(pc.is_in(pc.ascii_lower(texts), pa.array(spellings.NULL_TEXTS))))


def _match_all(texts: pa.Array, pattern: str) -> bool:
    return bool(pc.all(match_texts(texts, pattern), min_count=0).as_py())


def _fit_type(texts: pa.Array, data_type: pa.DataType) -> bool:
    """Checks that no digit of a number would be lost."""
    if data_type == pa.int64():
        return not parse_column(texts, pa.field("", data_type), Conventions())[1]
    if data_type != pa.float64():
        return True
    long_texts = texts.filter(pc.greater(pc.binary_length(texts), MAX_FLOAT64_DIGIT_COUNT))
    digits = pc.utf8_trim(pc.replace_substring_regex(long_texts, r"[eE].*|\D", ""), "0")
    return (pc.max(pc.binary_length(digits)).as_py() or 0) <= MAX_FLOAT64_DIGIT_COUNT
