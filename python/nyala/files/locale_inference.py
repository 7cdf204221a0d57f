"""Infers a column's decimal separator, date order and currency from the files of an import."""

import threading
from collections import Counter
from collections.abc import Callable, Hashable, Iterator, Sequence
from functools import cache
from pathlib import Path
from typing import Any, Protocol, TypeVar

import pyarrow as pa
import pyarrow.compute as pc

from nyala.errors import InvalidArgument
from nyala.files.batches import map_in_parallel
from nyala.files.column_names import find_matching_name
from nyala.files.spellings import (
    DOTTED_DATE_ORDER_PATTERNS,
    FORMATTED_NUMBER_PATTERNS,
    UNIT_PATTERNS,
    AmbiguousText,
    Conventions,
)
from nyala.files.text_columns import match_texts
from nyala.files.type_inference import NUMBER_TYPES, list_possible_types

# This many values with one decimal separator decide it for the rest of their column.
CONCLUSIVE_VALUE_COUNT = 1000
# How many values such as 1,234 one value with the file's usual decimal separator can decide.
MAX_AMBIGUOUS_VALUE_RATIO = 10
NUMBER_TYPE_TESTS = (pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal)
MONTH_FIRST_ORDER = "%m.%d.%Y"

Result = TypeVar("Result")


class TextSource(Protocol):
    """The part of `Source` that the inference reads."""

    path: Path
    may_group_with_point: bool

    def list_stored_names(self) -> list[str]: ...

    def read_texts(self, name: str) -> Iterator[pa.Array]: ...

    def read_matching_texts(self, name: str) -> Iterator[pa.Array]: ...

    def read_text_columns(
        self, is_selected: Callable[[str], bool]
    ) -> Iterator[dict[str, pa.Array]]: ...


class LocaleInference:
    """Reads ahead in the files only when a text has several readings. Thread-safe."""

    def __init__(self, sources: Sequence[TextSource]) -> None:
        self._sources = sources
        self._results: dict[Hashable, Any] = {}
        self._lock = threading.RLock()

    def choose_convention(
        self, source: TextSource, name: str, schema: pa.Schema, patterns: dict[str, str]
    ) -> str | None:
        """`Conventions.choose` for the column `name` of `source`, imported into `schema`."""

        def choose_pattern() -> str | None:
            if patterns is UNIT_PATTERNS:
                return self._compute_once(("unit", name), lambda: self._choose_unit(name))
            if patterns is FORMATTED_NUMBER_PATTERNS:
                return self._choose_separator(source, name, schema)
            key = _choose_pattern(source.read_texts(name), patterns)
            if key is None and patterns is DOTTED_DATE_ORDER_PATTERNS:
                return self._compute_once(("order", name), lambda: self._find_month_first(name))
            return key

        try:
            return self._compute_once((source, name, *patterns), choose_pattern)
        except InvalidArgument as error:
            # Otherwise `parse_column` rejects one text, and repeats the read for the next.
            raise AmbiguousText(str(error)) from None

    def _compute_once(self, key: Hashable, compute: Callable[[], Result]) -> Result:
        with self._lock:
            if key not in self._results:
                self._results[key] = compute()
            result: Result = self._results[key]
            return result

    def _choose_unit(self, name: str) -> str:
        """Returns the column's most common currency or percent sign in all files."""
        counts = Counter(dict.fromkeys(UNIT_PATTERNS, 0))
        for source in self._sources:
            for texts in source.read_matching_texts(name):
                counts.update({unit: pc.match_substring(texts, unit).true_count for unit in counts})
        return counts.most_common(1)[0][0]

    def _find_month_first(self, name: str) -> str | None:
        """Returns MONTH_FIRST_ORDER if the column's dotted dates have it in any file."""
        orders = (
            _choose_pattern(source.read_matching_texts(name), DOTTED_DATE_ORDER_PATTERNS)
            for source in self._sources
        )
        return MONTH_FIRST_ORDER if MONTH_FIRST_ORDER in orders else None

    def _choose_separator(self, source: TextSource, name: str, schema: pa.Schema) -> str | None:
        usual_separator = "," if source.may_group_with_point else "."
        separator = _choose_decimal_separator(source.read_texts(name), usual_separator)
        if separator is None and any(
            match_texts(texts, r"[^\w.,]*[1-9]\d{0,2}\.\d{3}[^\w.,]*").true_count
            for texts in source.read_texts(name)
        ):
            self._check_no_decimal_comma(source, schema)
            _check_uniform_padding(source, name)
        return separator

    def _check_no_decimal_comma(self, source: TextSource, schema: pa.Schema) -> None:
        """2.500 is 2.5 by default only if no number column in any file has decimal commas."""
        columns = (
            (each, name)
            for each in dict.fromkeys([source, *self._sources])
            if (name := _find_decimal_comma_column(each, schema)) is not None
        )
        if (column := self._compute_once("comma", lambda: next(columns, None))) is None:
            return
        comma_source, comma_name = column
        if comma_source is not source:
            raise AmbiguousText(
                f"the points in {source.path} may mark decimals or thousands, since column "
                f"{comma_name!r} of {comma_source.path} has decimal commas; pass "
                "--decimal-separator, or import the files separately"
            )
        advice = f", or, if that column is text, --create --column {comma_name}:string"
        raise AmbiguousText(
            f"the points may mark decimals or thousands, since column {comma_name!r} has "
            "decimal commas; pass --decimal-separator"
            f"{advice if find_matching_name(comma_name, schema.names) else ''}"
        )


def _find_decimal_comma_column(source: TextSource, schema: pa.Schema) -> str | None:
    """Returns the name of a number column that has decimal commas anywhere in the file.

    A column that `schema` lacks is a number column if all of its texts are numbers.
    """
    stored_names = source.list_stored_names()

    @cache
    def find_target_type(name: str) -> pa.DataType | None:
        match = find_matching_name(name, schema.names)
        is_ignored = match is None or (match != name and match in stored_names)
        return None if is_ignored else schema.field(match).type

    def may_have_numbers(name: str) -> bool:
        data_type = find_target_type(name)
        return data_type is None or any(test(data_type) for test in NUMBER_TYPE_TESTS)

    decided_names = set()
    parts = source.read_text_columns(may_have_numbers)
    for separators in map_in_parallel(_find_decimal_separators, parts):
        for name, separator in separators.items():
            if name in decided_names:
                continue
            decided_names.add(name)
            if separator == "," and (
                find_target_type(name) is not None or _has_only_numbers(source.read_texts(name))
            ):
                return name
    return None


def _choose_pattern(parts: Iterator[pa.Array], patterns: dict[str, str]) -> str | None:
    """Reads a column until one of the patterns matches more of its texts than the other."""
    for texts in parts:
        counts = {key: match_texts(texts, pattern).true_count for key, pattern in patterns.items()}
        if len(set(counts.values())) > 1:
            return max(counts, key=lambda key: counts[key])
    return None


def _find_decimal_separators(texts_by_name: dict[str, pa.Array]) -> dict[str, str]:
    """Returns the decimal separator of each column whose texts show it."""
    separators = {}
    for name, texts in texts_by_name.items():
        texts = texts.filter(pc.match_substring_regex(texts, "[.,]"))
        if len(texts) and (separator := _choose_pattern(iter([texts]), FORMATTED_NUMBER_PATTERNS)):
            separators[name] = separator
    return separators


def _has_only_numbers(parts: Iterator[pa.Array]) -> bool:
    for texts in parts:
        try:
            texts.validate(full=True)
        except pa.ArrowInvalid:  # A Parquet string may not be UTF-8.
            return False
        finding = list_possible_types(texts, Conventions(decimal_separator=","))
        if finding is not None and not finding.types & NUMBER_TYPES:
            return False
    return True


def _choose_decimal_separator(parts: Iterator[pa.Array], usual_separator: str) -> str | None:
    """Returns the decimal separator of a column, or None if no value shows it.

    Raises AmbiguousText if a few values such as 1,5 would turn many such as 1.459 into thousands,
    and no value such as 1.234,5 shows that the column groups digits.
    """
    separator = None
    deciding_counts: Counter[str] = Counter()
    ambiguous_counts: Counter[str] = Counter()
    grouped_counts: Counter[str] = Counter()
    for texts in parts:
        masks = {key: match_texts(texts, each) for key, each in FORMATTED_NUMBER_PATTERNS.items()}
        for key, group_separator in (".,", ",."):
            is_deciding = pc.and_not(masks[key], masks[group_separator])
            is_grouped = pc.and_(masks[key], pc.match_substring(texts, group_separator))
            deciding_counts[key] += is_deciding.true_count
            grouped_counts[key] += pc.and_(is_grouped, is_deciding).true_count
            ambiguous_counts[key] += pc.and_not(is_grouped, is_deciding).true_count
        if separator is None and deciding_counts["."] != deciding_counts[","]:
            separator = deciding_counts.most_common(1)[0][0]
        if separator and (
            grouped_counts[separator] or deciding_counts[separator] >= CONCLUSIVE_VALUE_COUNT
        ):
            return separator
    max_ratio = MAX_AMBIGUOUS_VALUE_RATIO if separator == usual_separator else 1
    if separator and ambiguous_counts[separator] > max_ratio * deciding_counts[separator]:
        raise AmbiguousText(
            f"the separator in {ambiguous_counts[separator]} values may mark decimals or "
            f"thousands, and the decimal separator {separator!r} is in only "
            f"{deciding_counts[separator]}; pass --decimal-separator"
        )
    return separator


def _check_uniform_padding(source: TextSource, name: str) -> None:
    """A program that prints 12 as 12.000 does not print 250 without decimals."""
    if all(
        any(match_texts(texts, pattern).true_count for texts in source.read_texts(name))
        for pattern in (r"-?[1-9]\d{0,2}\.000", r"-?[1-9]\d{0,2}")
    ):
        raise AmbiguousText(
            f"the points in column {name!r} of {source.path} may mark decimals or thousands; pass "
            "--decimal-separator"
        )
