"""What the readers of all file formats have in common."""

import hashlib
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import pyarrow as pa

from nyala.errors import InvalidArgument
from nyala.files.column_names import find_matching_name
from nyala.files.formatting import is_text_type
from nyala.files.locale_inference import LocaleInference
from nyala.files.partitions import parse_partition_texts
from nyala.files.spellings import (
    AmbiguousText,
    Conventions,
)
from nyala.files.text_columns import parse_column
from nyala.files.type_inference import list_possible_types

CHUNK_BYTES = 4 << 20
MAX_ROW_BYTES = 128 << 20
COMPRESSIONS_BY_SUFFIX = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd", ".lz4": "lz4"}

# The primary key of a table that was created from files without one.
GENERATED_KEY = ("_file_id", "_row_number")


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
    # Likewise for a row that repeats its header. None skips it if that cannot be data.
    repeated_headers: str | None = None
    tombstone_mode: str | None = None  # One of TOMBSTONE_MODES, if the user has chosen one.
    ignore_unknown_columns: bool = False
    # None does so in a file that may be an export, and refuses any other that has such an escape.
    unescape_formulas: bool | None = None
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
    # In a CSV block: the rows that each notice lists, by the template of that notice.
    notice_positions: dict[str, list[int]] = field(default_factory=dict)

    def add_notice(self, template: str, indexes: Iterable[int]) -> None:
        if positions := [self.positions[index] for index in indexes]:
            self.notice_positions[template] = positions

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
        self.locale_inference = LocaleInference([self])
        self._target_schema = pa.schema([])  # The argument of the last `read_chunks()`.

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
        options = self.options
        return Conventions(
            partial(self.locale_inference.choose_convention, self, name, self._target_schema),
            options.decimal_separator,
            options.date_format,
            self.may_group_with_point,
            options.truncate_nanoseconds,
            options.round_whole_numbers,
        )
