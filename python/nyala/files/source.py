"""What the readers of all file formats have in common."""

import hashlib
import re
import threading
from abc import ABC, abstractmethod
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import pyarrow as pa
import pyarrow.compute as pc

from nyala.errors import InvalidArgument
from nyala.files.formatting import is_text_type
from nyala.files.partitions import parse_partition_texts
from nyala.files.spellings import (
    DOTTED_DATE_ORDER_PATTERNS,
    FORMATTED_NUMBER_PATTERNS,
    UNIT_PATTERNS,
    AmbiguousText,
    Conventions,
)
from nyala.files.text_columns import match_texts, parse_column
from nyala.files.type_inference import NUMBER_TYPES, list_possible_types

CHUNK_BYTES = 4 << 20
MAX_ROW_BYTES = 128 << 20
MAX_THREAD_COUNT = 8
# This many values with one decimal separator decide it for the rest of their column.
CONCLUSIVE_VALUE_COUNT = 1000
# How many values such as 1,234 one value with the file's usual decimal separator can decide.
MAX_AMBIGUOUS_VALUE_RATIO = 10
NUMBER_TYPE_TESTS = (pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal)
COMPRESSIONS_BY_SUFFIX = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd", ".lz4": "lz4"}

# The primary key of a table that was created from files without one.
GENERATED_KEY = ("_file_id", "_row_number")

Input = TypeVar("Input")
Output = TypeVar("Output")


@dataclass(frozen=True)
class ReadOptions:
    format: str | None = None
    encoding: str = "utf-8"
    delimiter: str | None = None
    header_row: int | None = None
    # How a CSV cell holds a quote: "double", "backslash" or "none". None is "double", except that
    # quotes that may join rows are refused.
    quoting: str | None = None
    decimal_separator: str | None = None
    date_format: str | None = None
    quoted_empty: str | None = None  # What the CSV cell "" means: "null" or "text".
    total_rows: str = "reject"  # What happens to a CSV file's total rows; or "skip" or "keep".
    ignore_unknown_columns: bool = False
    unescape_formulas: bool = True
    truncate_nanoseconds: bool = False
    round_whole_numbers: bool = False


class Rejection(NamedTuple):
    position: int
    message: str


@dataclass
class Chunk:
    """Consecutive rows of a file. `positions` has the row or line number of each, from 1."""

    batch: pa.RecordBatch
    positions: Sequence[int]
    progress: float  # The fraction of the file that has been read.
    rejections: list[Rejection] = field(default_factory=list)
    multiline_positions: Sequence[int] = ()  # In a CSV block: the rows that have a line break.

    def remove_rows(self, indexes: Iterable[int]) -> None:
        if removed_indexes := set(indexes):
            mask = [index not in removed_indexes for index in range(len(self.positions))]
            self.batch = self.batch.filter(pa.array(mask))
            self.positions = [each for each, keep in zip(self.positions, mask, strict=True) if keep]

    def reject_rows(self, messages_by_index: dict[int, str]) -> None:
        self.rejections += [
            Rejection(self.positions[index], text) for index, text in messages_by_index.items()
        ]
        self.remove_rows(messages_by_index)


class Source(ABC):
    """One file. It can be read any number of times."""

    position_name = "row"

    def __init__(self, path: Path, options: ReadOptions) -> None:
        self.path = path
        self.options = options
        self.may_group_with_point = False
        self.partition_names: list[str] = []  # The columns that `read_chunks` adds from the path.
        self.file_id: int | None = None  # Default: from `compute_file_id`.
        self.unit_chooser = UnitChooser([self])
        self.separator_checker = SeparatorChecker([self])
        self.date_order_finder = DateOrderFinder([self])
        self._target_schema = pa.schema([])  # The argument of the last `read_chunks()`.
        self._chosen_patterns: dict[tuple[str, ...], str | None] = {}
        self._pattern_lock = threading.Lock()

    def read_chunks(self, schema: pa.Schema, defaults: dict[str, Any]) -> Iterator[Chunk]:
        """Yields rows whose columns have names of `schema`, and types that convert to its types."""
        self._target_schema = schema
        texts = self._get_partition_texts()
        conventions = Conventions(date_format=self.options.date_format)
        partition_values = {}
        for name, target in self.match_columns(list(texts), schema).items():
            values, errors = parse_column(texts[name], target, conventions)
            if errors:
                raise InvalidArgument(f"the directory of {self.path}: {errors[0]}")
            partition_values[target.name] = values[0]
        file_id_name, row_number_name = GENERATED_KEY
        self.partition_names = list(partition_values)
        stored_key_names = set(GENERATED_KEY) <= set(schema.names) and (
            set(GENERATED_KEY).intersection(self.list_stored_names())
        )
        if stored_key_names and len(stored_key_names) < len(GENERATED_KEY):
            raise InvalidArgument(
                f"{self.path} has the column {stored_key_names.pop()!r}, which is a name of the "
                "generated primary key; rename it, or pass --create --primary-key"
            )
        generates_key = set(GENERATED_KEY) <= set(schema.names) and not stored_key_names
        if generates_key:
            if self.file_id is None:
                self.file_id = self.compute_file_id(parse_partition_texts(self.path))
            partition_values[file_id_name] = pa.scalar(self.file_id)
            schema = schema.remove(schema.get_field_index(row_number_name))
        stored_schema = pa.schema(each for each in schema if each.name not in partition_values)
        stored_defaults = {name: defaults[name] for name in defaults.keys() - partition_values}
        for chunk in self.read_stored_chunks(stored_schema, stored_defaults):
            for name, value in partition_values.items():
                chunk.batch = chunk.batch.append_column(name, pa.repeat(value, len(chunk.batch)))
            if generates_key:
                row_numbers = pa.array(chunk.positions, pa.int64())
                chunk.batch = chunk.batch.append_column(row_number_name, row_numbers)
            yield chunk

    def list_column_types(self) -> Iterator[dict[str, Any]]:
        """Yields, for each part of the file, each column's type or `list_possible_types()`."""
        yield from self.list_stored_types()
        texts = self._get_partition_texts()
        conventions = Conventions(date_format=self.options.date_format)
        yield {name: list_possible_types(texts[name], conventions) for name in texts}

    def list_notices(self) -> list[str]:
        """Describes where the last `read_chunks()` read lines of the file as other than rows."""
        return []

    @abstractmethod
    def list_stored_names(self) -> list[str]:
        """Returns the names of the columns that are in the file itself."""

    @abstractmethod
    def read_stored_chunks(self, schema: pa.Schema, defaults: dict[str, Any]) -> Iterator[Chunk]:
        """`read_chunks()` for those columns."""

    @abstractmethod
    def list_stored_types(self) -> Iterator[dict[str, Any]]:
        """`list_column_types()` for those columns."""

    @abstractmethod
    def read_texts(self, name: str) -> Iterator[pa.Array]:
        """Yields the parts of the text column that the file calls `name`."""

    @abstractmethod
    def read_text_columns(
        self, is_selected: Callable[[str], bool]
    ) -> Iterator[dict[str, pa.Array]]:
        """Yields, for each part of the file, the texts of the columns with selected names."""

    def find_decimal_comma_column(self, schema: pa.Schema) -> str | None:
        """Returns the name of a number column that has decimal commas anywhere in the file.

        A column that `schema` lacks is a number column if all of its texts are numbers.
        """
        stored_names = self.list_stored_names()

        @cache
        def find_target_type(name: str) -> pa.DataType | None:
            match = find_matching_name(name, schema.names)
            is_ignored = match is None or (match != name and match in stored_names)
            return None if is_ignored else schema.field(match).type

        def may_have_numbers(name: str) -> bool:
            data_type = find_target_type(name)
            return data_type is None or any(test(data_type) for test in NUMBER_TYPE_TESTS)

        decided_names = set()
        parts = self.read_text_columns(may_have_numbers)
        for separators in map_in_parallel(_find_decimal_separators, parts):
            for name, separator in separators.items():
                if name in decided_names:
                    continue
                decided_names.add(name)
                if separator == "," and (
                    find_target_type(name) is not None or _has_only_numbers(self.read_texts(name))
                ):
                    return name
        return None

    def read_matching_texts(self, name: str) -> Iterator[pa.Array]:
        """`read_texts()` for a column that the file may spell differently, or lack."""
        stored_name = find_matching_name(name, self.list_stored_names())
        return iter(()) if stored_name is None else self.read_texts(stored_name)

    def read_blocks(
        self, find_end: Callable[[bytes], int], start_offset: int = 0
    ) -> Iterator[tuple[bytes, float]]:
        """Yields the decompressed text in UTF-8, in blocks of whole rows, and the fraction read.

        `find_end` returns the offset after the last complete row of its argument, or 0.
        """
        with pa.OSFile(str(self.path)) as file:
            file_size = max(1, file.size())
            stream = pa.input_stream(file, COMPRESSIONS_BY_SUFFIX.get(self.path.suffix.lower()))
            stream = pa.transcoding_input_stream(stream, self.options.encoding, "utf-8")
            try:
                stream.read(start_offset)
                data = b""
                block = stream.read(CHUNK_BYTES)
                while block:
                    data += block
                    block = stream.read(max(CHUNK_BYTES, len(data) - len(block)))
                    # The last block includes an unterminated last row.
                    if block and (end := find_end(data)):
                        yield data[:end], file.tell() / file_size
                        data = data[end:]
                    elif len(data) > MAX_ROW_BYTES:
                        raise InvalidArgument(
                            f"{self.path} has a row of more than {MAX_ROW_BYTES >> 20} MiB"
                        )
            except UnicodeError:
                raise self.create_encoding_error() from None
            except (pa.ArrowException, OSError) as error:
                raise InvalidArgument(f"{self.path} cannot be read: {error}") from None
            if data:
                yield data, 1.0

    def create_encoding_error(self) -> InvalidArgument:
        return InvalidArgument(
            f"{self.path} is not {self.options.encoding} text; "
            "pass its --encoding, such as cp1252 or utf-16"
        )

    def check_unique_names(self, names: Sequence[str]) -> None:
        if len(set(names)) < len(names):
            duplicate = next(name for name in names if names.count(name) > 1)
            raise InvalidArgument(f"{self.path} has the column {duplicate!r} twice")

    def match_columns(self, names: Sequence[str], schema: pa.Schema) -> dict[str, pa.Field]:
        """Maps the file's column names to the fields of `schema`."""
        fields: dict[str, pa.Field] = {}
        names_by_column: dict[str, str] = {}
        for name in names:
            column_name = find_matching_name(name, schema.names)
            has_exact_match = column_name != name and column_name in names
            if has_exact_match and self.options.ignore_unknown_columns:
                continue
            if column_name in names_by_column:
                advice = "; --ignore-unknown-columns reads only the exact name"
                raise InvalidArgument(
                    f"{self.path} has the column {column_name!r} twice, as "
                    f"{names_by_column[column_name]!r} and {name!r}"
                    f"{advice if column_name in names else ''}"
                )
            if column_name is not None:
                fields[name] = schema.field(column_name)
                names_by_column[column_name] = name
            elif not self.options.ignore_unknown_columns:
                raise InvalidArgument(
                    f"{self.path} has the column {name!r}, but the table has only "
                    f"{', '.join(schema.names)}; pass --ignore-unknown-columns to leave it out"
                )
        return fields

    def convert_chunk(self, chunk: Chunk, fields: dict[str, pa.Field]) -> Chunk:
        """Renames the columns, parses those that are text, and rejects the rows that fail."""
        columns = {}
        errors: dict[int, str] = {}
        for name, target in fields.items():
            values = chunk.batch[name]
            if is_text_type(values.type):
                values, column_errors = self.parse_texts(name, values, target)
                errors = column_errors | errors
            columns[target.name] = values
        chunk.batch = pa.record_batch(columns) if columns else chunk.batch.select([])
        chunk.reject_rows(errors)
        return chunk

    def parse_texts(
        self, name: str, texts: pa.Array, target: pa.Field
    ) -> tuple[pa.Array, dict[int, str]]:
        """`parse_column()` with the conventions of the column that the file calls `name`."""
        try:
            return parse_column(texts, target, self._get_conventions(name))
        except AmbiguousText as error:
            raise AmbiguousText(f"{self.path}: {error}") from None

    def compute_file_id(self, partition_texts: dict[str, str | None]) -> int:
        """A repeated import of a file gives the same keys, and so adds no row twice."""
        prefix = repr((self.path.name, partition_texts)).encode()
        with self.path.open("rb") as file:
            digest = hashlib.file_digest(file, lambda: hashlib.sha256(prefix)).digest()
        return int.from_bytes(digest[:8]) >> 1

    def _get_partition_texts(self) -> dict[str, pa.Array]:
        """Returns the one value of each column that only the file's directories name."""
        texts = parse_partition_texts(self.path)
        stored_names = self.list_stored_names() if texts else []
        return {
            name: pa.array([text], pa.string())
            for name, text in texts.items()
            if find_matching_name(name, stored_names) is None
        }

    def _get_conventions(self, name: str) -> Conventions:
        def choose_separator(parts: Iterator[pa.Array]) -> str | None:
            separator = _choose_decimal_separator(parts, "," if self.may_group_with_point else ".")
            if separator is None:
                self.separator_checker.check_undecided_column(self, name, self._target_schema)
            return separator

        def choose_pattern(patterns: dict[str, str]) -> str | None:
            if patterns is UNIT_PATTERNS:
                return self.unit_chooser.choose_unit(name)
            key = (name, *patterns)
            with self._pattern_lock:
                if key not in self._chosen_patterns:
                    parts = self.read_texts(name)
                    self._chosen_patterns[key] = (
                        choose_separator(parts)
                        if patterns is FORMATTED_NUMBER_PATTERNS
                        else _choose_pattern(parts, patterns)
                    )
                return self._chosen_patterns[key]

        def choose_convention(patterns: dict[str, str]) -> str | None:
            try:
                key = choose_pattern(patterns)
                if key is None and patterns is DOTTED_DATE_ORDER_PATTERNS:
                    return self.date_order_finder.find_month_first_order(name)
                return key
            except InvalidArgument as error:
                # Otherwise `parse_column` rejects one text, and repeats the read for the next.
                raise AmbiguousText(str(error)) from None

        options = self.options
        return Conventions(
            choose_convention,
            options.decimal_separator,
            options.date_format,
            self.may_group_with_point,
            options.truncate_nanoseconds,
            options.round_whole_numbers,
        )


class UnitChooser:
    """Finds the most common currency or percent sign of a column in all files of an import."""

    def __init__(self, sources: Sequence[Source]) -> None:
        self._sources = sources
        self._units_by_name: dict[str, str] = {}
        self._lock = threading.Lock()

    def choose_unit(self, name: str) -> str:
        with self._lock:
            if name not in self._units_by_name:
                self._units_by_name[name] = self._count_units(name).most_common(1)[0][0]
            return self._units_by_name[name]

    def _count_units(self, name: str) -> Counter[str]:
        counts = Counter(dict.fromkeys(UNIT_PATTERNS, 0))
        for source in self._sources:
            for texts in source.read_matching_texts(name):
                counts.update({unit: pc.match_substring(texts, unit).true_count for unit in counts})
        return counts


class DateOrderFinder:
    """Searches a column in all files of an import for dotted dates with the month first."""

    def __init__(self, sources: Sequence[Source]) -> None:
        self._sources = sources
        self._orders_by_name: dict[str, str | None] = {}
        self._lock = threading.Lock()

    def find_month_first_order(self, name: str) -> str | None:
        with self._lock:
            if name not in self._orders_by_name:
                orders = (
                    _choose_pattern(source.read_matching_texts(name), DOTTED_DATE_ORDER_PATTERNS)
                    for source in self._sources
                )
                self._orders_by_name[name] = "%m.%d.%Y" if "%m.%d.%Y" in orders else None
            return self._orders_by_name[name]


class SeparatorChecker:
    """Keeps an import from reading 2.500 by default as 2.5, if a number column in any of its files
    has decimal commas."""

    def __init__(self, sources: Sequence[Source]) -> None:
        self._sources = sources
        self._has_searched = False
        self._comma_column: tuple[Source, str] | None = None
        self._lock = threading.Lock()

    def check_undecided_column(self, source: Source, name: str, schema: pa.Schema) -> None:
        if not any(
            match_texts(texts, r"[^\w.,]*[1-9]\d{0,2}\.\d{3}[^\w.,]*").true_count
            for texts in source.read_texts(name)
        ):
            return
        with self._lock:
            if not self._has_searched:
                self._comma_column = self._find_decimal_comma(source, schema)
                self._has_searched = True
        if self._comma_column is None:
            return
        comma_source, comma_name = self._comma_column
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

    def _find_decimal_comma(
        self, first_source: Source, schema: pa.Schema
    ) -> tuple[Source, str] | None:
        for source in dict.fromkeys([first_source, *self._sources]):
            if (name := source.find_decimal_comma_column(schema)) is not None:
                return source, name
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


def normalize_name(name: str) -> str:
    return re.sub(r"[\s_-]+", "", name.casefold())


def find_matching_name(name: str, candidates: Iterable[str]) -> str | None:
    """Returns the candidate that equals `name`, or the only one that differs in case or spacing."""
    if name in candidates:
        return name
    matches = [each for each in candidates if normalize_name(each) == normalize_name(name)]
    return matches[0] if len(matches) == 1 else None


def combine_batches(table: pa.Table) -> pa.RecordBatch:
    batches = table.combine_chunks().to_batches()
    return batches[0] if batches else pa.RecordBatch.from_pylist([], table.schema)


def list_true_indexes(mask: pa.Array) -> list[int]:
    indexes: list[int] = pc.indices_nonzero(mask).to_pylist()
    return indexes


def map_in_parallel(
    function: Callable[[Input], Output], inputs: Iterable[Input]
) -> Iterator[Output]:
    """Like `map`, with a bounded number of calls running ahead on other threads."""
    thread_count = min(pa.cpu_count(), MAX_THREAD_COUNT)
    futures: deque[Future[Output]] = deque()
    with ThreadPoolExecutor(thread_count) as executor:
        for each in inputs:
            futures.append(executor.submit(function, each))
            if len(futures) > thread_count:
                yield futures.popleft().result()
        while futures:
            yield futures.popleft().result()
