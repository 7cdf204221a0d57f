"""Infers the type of a new column from its texts, one part of a file at a time."""

import re
from collections.abc import Iterable
from dataclasses import replace
from decimal import Decimal
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from nyala.files import spellings
from nyala.files.float_texts import (
    EXACT_DIGIT_COUNTS,
    MAX_COMPARED_DIGIT_COUNT,
    MAX_PANDAS_FRACTION_DIGIT_COUNT,
    MIN_PRINTED_FLOAT_COUNT,
    cast_to_floats,
    is_near_float64,
)
from nyala.files.spellings import Conventions
from nyala.files.text_columns import match_texts

SAMPLE_VALUE_COUNT = 32

# Leading zeros, a plus sign and a bare exponent (12E45) mark an identifier, which stays text.
COMMA_GROUPS = r"[1-9]\d{0,2}(?:,\d{3})+"
POINT_GROUPS = r"[1-9]\d{0,2}(?:\.\d{3})+"
SPACE_GROUPS = rf"[1-9]\d{{0,2}}(?:[{spellings.GROUP_SPACES}]\d{{3}})+"
INTEGER = (
    rf"[-{spellings.MINUS_SIGN}]?(?:0|[1-9]\d{{0,18}}|{COMMA_GROUPS}|{POINT_GROUPS}|{SPACE_GROUPS})"
)
# A column of nothing but these has telephone numbers or network addresses.
GROUPED_IDENTIFIER = r"\d{3}(?: \d{3}){2,}|\d{1,3}(?:\.\d{3}){3}"
FLOAT = "[-\u2212]?(?:{})".format(
    "|".join(
        [
            "nan|inf|infinity",
            r"(?:0|[1-9]\d{0,14})(?:e[+-]\d{1,3})?",
            r"(?:0?|[1-9]\d*)[.,]\d+(?:e[+-]?\d{1,3})?",
            rf"{COMMA_GROUPS}\.\d+|{POINT_GROUPS},\d+|{SPACE_GROUPS}[.,]\d+",
            *(
                rf"[1-9]\d{{0,2}}(?:[{each}]\d{{3}}){{1,4}}"
                for each in (",", ".", spellings.GROUP_SPACES)
            ),
        ]
    )
)
VERSION = r"\d{1,4}(?:\.(?:0|[1-9]\d?))?"
VERSION_NAME = re.compile(
    r"Version|(?i:(?<![a-z])(?:(?:version|firmware|ver)s?(?![a-z])"
    # These also qualify quantities, as in "build_cost".
    r"|(?<!cross.)(?:release|revision|rev|build|section|chapter)s?(?![a-z])"
    r"(?![^a-z]+(?:cost|fee|price|amount|total|rate|time|duration|size|length|width|area)"
    r"s?(?![a-z]))))"
)
PADDED_DAY = r"(?:0[1-9]|[12]\d|3[01])"
PADDED_MONTH = "(?:0[1-9]|1[0-2])"
# With another year, a text that is not an ISO date may be a code, as in 13-2-4711.
USUAL_YEAR = r"(?:(?:1[6-9]|2[01])\d\d|9999)"
DATE = "(?:{})".format(
    "|".join(
        [
            r"\d{4}[-/]\d\d[-/]\d\d",
            rf"{USUAL_YEAR}[-/]\d{{1,2}}[-/]\d{{1,2}}",
            # With dots, any other spelling may be a version number, as in 6.1.7601 and 2024.1.3.
            rf"\d{{4}}\.{PADDED_MONTH}\.{PADDED_DAY}",
            rf"{PADDED_DAY}\.{PADDED_MONTH}\.\d{{4}}",
            rf"(?:[1-9]|{PADDED_DAY})\.(?:[1-9]|{PADDED_MONTH})\.(?:1[89]|20)\d\d",
            r"\d{1,2}\. \d{1,2}\. ?\d{4}",
            r"\d{1,2}/\d{1,2}/\d{4}",
            rf"\d{{1,2}}[-/]\d{{1,2}}[-/]{USUAL_YEAR}",
            spellings.DAY_MONTH_NAME_DATE,
            spellings.MONTH_NAME_DAY_DATE,
            spellings.SHORT_YEAR_DATE,
        ]
    )
)
NANOSECOND_TIME = r".*:\d\d[.,]\d{6}0*[1-9].*"
# The end of "2027-01-13 08:00-12:00" may be a time of day instead of a UTC offset.
TIME_RANGE = r".*[ ,]\d{1,2}:\d\d ?-\d\d(?::\d\d)?"
# What follows the date in each temporal type.
TIME_PATTERNS = {
    pa.date32(): "",
    pa.timestamp("us"): f"(?:{spellings.TIME_OF_DAY})?",
    pa.timestamp("us", "UTC"): f"{spellings.TIME_OF_DAY}{spellings.ZONE}",
}
# In order of preference.
TYPE_PATTERNS = {
    pa.bool_(): "true|false",
    pa.int64(): INTEGER,
    pa.float64(): FLOAT,
    **{data_type: DATE + pattern for data_type, pattern in TIME_PATTERNS.items()},
}

NUMBER_TYPES = frozenset([pa.int64(), pa.float64()])

STANDARD_SPELLINGS = {
    r"-?(?:0|[1-9][0-9]{0,14})": [pa.int64(), pa.float64()],
    r"-?(?:0|[1-9][0-9]{0,17})": [pa.int64()],
    r"-?(?:0|[1-9][0-9]{0,6})(?:\.[0-9]{1,8})?": [pa.float64()],
    r"[0-9]{4}-[0-9]{2}-[0-9]{2}": [pa.date32(), pa.timestamp("us")],
}


class PossibleTypes(NamedTuple):
    """What one part of a column allows. A part that has only nulls has None instead."""

    types: frozenset[pa.DataType] = frozenset()
    units: frozenset[str] = frozenset()  # The currency and percent signs of its numbers.
    has_whole_floats: bool = False  # Whether its numbers, such as 1001.0, all equal an int64.
    # Its texts that have a form such as 1.9 or 1.10. None unless all may be version numbers.
    version_texts: frozenset[str] | None = None
    long_texts: frozenset[str] = frozenset()  # A sample of its floats with more than 15 digits.


def list_possible_types(texts: pa.Array, conventions: Conventions) -> PossibleTypes | None:
    """Returns the types of TYPE_PATTERNS that can hold all `texts`."""
    texts = texts.drop_null()
    if (standard_types := _classify_standard_spelling(texts)) is not None and not (
        _get_group_separator(conventions) == "."
        and match_texts(texts, f"-?{POINT_GROUPS}").true_count
    ):
        types = frozenset(standard_types)
        return PossibleTypes(
            types,
            has_whole_floats=_are_whole_floats(texts, types, conventions),
            version_texts=_sample_version_texts(texts, types, conventions),
        )
    sample = _drop_null_texts(texts.slice(0, SAMPLE_VALUE_COUNT))
    sample_conventions = replace(conventions, may_be_misrounded=True)  # A sample cannot show that.
    if not (types := _select_types(sample, TYPE_PATTERNS, sample_conventions)):
        return PossibleTypes()
    texts = _drop_null_texts(texts.unique())
    if len(texts) == 0:
        return None
    types = _select_types(texts, types, conventions)
    units = spellings.UNIT_PATTERNS if types & NUMBER_TYPES else {}
    return PossibleTypes(
        types,
        frozenset(unit for unit in units if pc.match_substring(texts, unit).true_count),
        _are_whole_floats(texts, types, conventions),
        _sample_version_texts(texts, types, conventions),
        _sample_long_texts(texts, types, conventions),
    )


def choose_type(parts: Iterable[PossibleTypes | None], is_key: bool) -> pa.DataType:
    """Returns the preferred type that every part of a column allows."""
    known_parts = [part for part in parts if part is not None]
    if not known_parts or len({unit for part in known_parts for unit in part.units}) > 1:
        return pa.string()
    allowed_types = frozenset.intersection(*(part.types for part in known_parts))
    if is_key:  # A key column cannot be a float.
        if all(part.has_whole_floats or pa.int64() in part.types for part in known_parts):
            return pa.int64()
        allowed_types -= {pa.float64()}
    return next((each for each in TYPE_PATTERNS if each in allowed_types), pa.string())


def check_float_column(name: str, parts: Iterable[PossibleTypes | None]) -> None:
    """Raises AmbiguousText if a column of floats may lose what its texts mean."""
    known_parts = [part for part in parts if part is not None]
    if versions := _find_ambiguous_versions(name, known_parts):
        problem = f"values such as {' and '.join(versions)}, which may be version numbers"
    elif text := _find_exact_number(known_parts):
        problem = f"the value {text}, whose last digits a float would not keep"
    else:
        return
    raise spellings.AmbiguousText(
        f"column {name!r} has {problem}; pass --column {name}:string to keep the texts, or "
        f"--column {name}:float64"
    )


def _find_ambiguous_versions(name: str, parts: list[PossibleTypes]) -> tuple[str, ...] | None:
    """Returns two texts such as 1.9 and 1.10, if all of a column's texts may be version numbers.

    A program that writes decimal numbers pads either all of them with zeros or none. If `name` is
    that of a version, 1.10 alone suffices.
    """
    samples = [part.version_texts for part in parts]
    if None in samples:
        return None
    texts = sorted(text for sample in samples for text in sample or ())
    if VERSION_NAME.search(name):
        return next(((text,) for text in texts if text[-2] != "."), None)
    short_texts = {text[:-2]: text for text in texts if text[-2] == "."}
    pairs = ((short_texts.get(text.partition(".")[0]), text) for text in texts if text[-2] != ".")
    return next(((short_text, text) for short_text, text in pairs if short_text), None)


def _find_exact_number(parts: list[PossibleTypes]) -> str | None:
    """Returns a number that a float would print with other digits, unless the column has enough
    long numbers, or one long enough, to show that a program has printed them from floats."""
    texts = sorted({text for part in parts for text in part.long_texts})
    numbers = {text: Decimal(text.replace(",", ".")) for text in texts}
    if len(texts) >= MIN_PRINTED_FLOAT_COUNT or any(
        len(bytes(number.as_tuple().digits).rstrip(b"\0")) > MAX_COMPARED_DIGIT_COUNT
        for number in numbers.values()
    ):
        return None
    for text, number in numbers.items():
        is_amount = int(number.as_tuple().exponent) > -MAX_PANDAS_FRACTION_DIGIT_COUNT
        if is_amount and Decimal(repr(float(number))) != number:
            return text
    return None


def _sample_long_texts(
    texts: pa.Array, types: frozenset[pa.DataType], conventions: Conventions
) -> frozenset[str]:
    if pa.float64() not in types or conventions.may_be_misrounded:
        return frozenset()
    texts = texts.filter(pc.greater(pc.binary_length(texts), EXACT_DIGIT_COUNTS[pa.float64()] + 1))
    texts = texts.filter(match_texts(texts, r"-?\d+[.,]\d+"))
    return frozenset(texts[:MIN_PRINTED_FLOAT_COUNT].to_pylist())


def _sample_version_texts(
    texts: pa.Array, types: frozenset[pa.DataType], conventions: Conventions
) -> frozenset[str] | None:
    if pa.float64() not in types or conventions.may_be_misrounded:  # A JSON number is no version.
        return None
    if not all(_match_all(part, VERSION) for part in (texts.slice(0, SAMPLE_VALUE_COUNT), texts)):
        return None
    texts = pc.utf8_trim_whitespace(texts.unique())
    return frozenset(texts.filter(match_texts(texts, r"\d+\.(?:\d|\d0)")).to_pylist())


def _select_types(
    texts: pa.Array, candidates: Iterable[pa.DataType], conventions: Conventions
) -> frozenset[pa.DataType]:
    types = {
        each
        for each in candidates
        if each not in NUMBER_TYPES
        and _match_all(texts, _create_type_pattern(each, conventions.date_format))
    }
    has_timestamps = any(map(pa.types.is_timestamp, types))
    if (
        has_timestamps
        and not conventions.truncate_nanoseconds
        and match_texts(texts, NANOSECOND_TIME).true_count
    ):
        return frozenset()
    if has_timestamps and match_texts(texts, TIME_RANGE).true_count:
        return frozenset()
    number_types = NUMBER_TYPES.intersection(candidates)
    if not number_types or (len(texts) and _match_all(texts, GROUPED_IDENTIFIER)):
        return frozenset(types)
    has_percentage = pc.match_substring(texts, "%").true_count > 0
    for pattern, replacement in spellings.NUMBER_FORMAT_REPLACEMENTS:
        texts = pc.replace_substring_regex(texts, pattern, replacement)
    if pa.int64() in number_types and not has_percentage and _fit_int64(texts, conventions):
        types.add(pa.int64())
    if pa.float64() in number_types and _fit_float64(texts, has_percentage, conventions):
        types.add(pa.float64())
    return frozenset(types)


def _create_type_pattern(data_type: pa.DataType, date_format: str | None) -> str:
    """A `date_format` of three separated numbers also admits the texts that match it.

    A text such as 6.1.7601, with an unpadded day or month and a distant year, is still no date.
    """
    match = re.fullmatch(r"%([dmY])([-/.])%([dmY])\2%([dmY])", date_format or "")
    if match is None or data_type not in TIME_PATTERNS:
        return TYPE_PATTERNS[data_type]
    padded_fields = {"d": PADDED_DAY, "m": PADDED_MONTH, "Y": r"\d{4}"}
    unpadded_fields = {
        "d": f"(?:[1-9]|{PADDED_DAY})",
        "m": f"(?:[1-9]|{PADDED_MONTH})",
        "Y": USUAL_YEAR,
    }
    patterns = (
        re.escape(match[2]).join(fields[code] for code in match.group(1, 3, 4))
        for fields in (padded_fields, unpadded_fields)
    )
    return f"(?:{DATE}|{'|'.join(patterns)}){TIME_PATTERNS[data_type]}"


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


def _get_group_separator(conventions: Conventions) -> str:
    """Where this is a guess that no value confirms, parsing stops and asks for the separator."""
    if conventions.decimal_separator is None:
        return "." if conventions.may_group_with_point else ","
    return "." if conventions.decimal_separator == "," else ","


def _fit_int64(texts: pa.Array, conventions: Conventions) -> bool:
    decimal_separator = "," if _get_group_separator(conventions) == "." else "."
    if not _match_all(texts, INTEGER) or pc.match_substring(texts, decimal_separator).true_count:
        return False
    texts = pc.replace_substring(texts, spellings.MINUS_SIGN, "-")
    try:
        pc.replace_substring_regex(texts, r"[^-\d]", "").cast(pa.int64())
    except pa.ArrowInvalid:
        return False
    return True


def _are_whole_floats(
    texts: pa.Array, types: frozenset[pa.DataType], conventions: Conventions
) -> bool:
    # Exactly three zeros may be a group of digits.
    zero_fraction = rf"[{conventions.decimal_separator or '.,'}](?:00?|0{{4,}})$"
    return types == {pa.float64()} and all(
        _fit_int64(pc.replace_substring_regex(part, zero_fraction, ""), conventions)
        for part in (texts.slice(0, SAMPLE_VALUE_COUNT), texts)
    )


def _fit_float64(texts: pa.Array, has_percentage: bool, conventions: Conventions) -> bool:
    """Checks that no digit would be lost."""
    if not _match_all(texts, FLOAT):
        return False
    exact_digit_count = EXACT_DIGIT_COUNTS[pa.float64()]
    texts = texts.filter(
        pc.match_substring_regex(texts, rf"(?:\d\D?){{{exact_digit_count}}}\d|[eE]")
    )
    digits = pc.utf8_trim(pc.replace_substring_regex(texts, r"[eE].*|\D", ""), "0")
    digit_counts = pc.binary_length(digits)
    if has_percentage and pc.greater(digit_counts, exact_digit_count).true_count:
        return False
    # In a number this long, or with an exponent, the last point or comma is the decimal separator.
    texts = pc.replace_substring_regex(texts, r"[.,]([^.,]*)$", r":\1")
    texts = pc.replace_substring(pc.replace_substring_regex(texts, r"[^-+:\deE]", ""), ":", ".")
    # A declared float column ignores the digits after MAX_COMPARED_DIGIT_COUNT. An inferred one
    # must not, because 1.000000000000000001 may be exact.
    long_texts = texts.filter(pc.greater(digit_counts, MAX_COMPARED_DIGIT_COUNT))
    values = cast_to_floats(
        texts,
        pa.float64(),
        round_whole_numbers=False,
        may_be_misrounded=conventions.may_be_misrounded,
    )
    return values is not None and all(
        is_near_float64(number, len(number.as_tuple().digits))
        for number in map(Decimal, long_texts.to_pylist())
    )
