"""What the readers of all file formats have in common."""

import re
import threading
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import pyarrow as pa
import pyarrow.compute as pc

from nyala.errors import InvalidArgument
from nyala.files.formatting import is_text_type
from nyala.files.spellings import AmbiguousText, Conventions
from nyala.files.text_columns import match_texts, parse_column

CHUNK_BYTES = 4 << 20
MAX_ROW_BYTES = 128 << 20
MAX_THREAD_COUNT = 8
COMPRESSIONS_BY_SUFFIX = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd", ".lz4": "lz4"}

Input = TypeVar("Input")
Output = TypeVar("Output")


@dataclass(frozen=True)
class ReadOptions:
    format: str | None = None
    encoding: str = "utf-8"
    delimiter: str | None = None
    decimal_separator: str | None = None
    date_format: str | None = None
    quoted_empty: str | None = None  # What the CSV cell "" means: "null" or "text".
    ignore_unknown_columns: bool = False
    unescape_formulas: bool = True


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

    def remove_rows(self, indexes: Iterable[int]) -> None:
        if removed_indexes := set(indexes):
            mask = [index not in removed_indexes for index in range(len(self.positions))]
            self.batch = self.batch.filter(pa.array(mask))
            self.positions = [each for each, keep in zip(self.positions, mask, strict=True) if keep]


class Source(ABC):
    """One file. It can be read any number of times."""

    position_name = "row"

    def __init__(self, path: Path, options: ReadOptions) -> None:
        self.path = path
        self.options = options
        self.may_group_with_point = False
        self._chosen_patterns: dict[tuple[str, ...], str | None] = {}
        self._pattern_lock = threading.Lock()

    @abstractmethod
    def read_chunks(self, schema: pa.Schema, defaults: dict[str, Any]) -> Iterator[Chunk]:
        """Yields rows whose columns have names of `schema`, and types that convert to its types."""

    @abstractmethod
    def list_column_types(self) -> Iterator[dict[str, pa.DataType | set[pa.DataType] | None]]:
        """Yields, for each part of the file, each column's type or `list_possible_types()`."""

    @abstractmethod
    def read_texts(self, name: str) -> Iterator[pa.Array]:
        """Yields the parts of the text column that the file calls `name`."""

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
                while block := stream.read(max(CHUNK_BYTES, len(data))):
                    data += block
                    if end := find_end(data):
                        yield data[:end], file.tell() / file_size
                        data = data[end:]
                    elif len(data) > MAX_ROW_BYTES:
                        raise InvalidArgument(
                            f"{self.path} has a row of more than {MAX_ROW_BYTES >> 20} MiB"
                        )
            except UnicodeError:
                raise self.create_encoding_error() from None
            if data:
                yield data, 1.0

    def create_encoding_error(self) -> InvalidArgument:
        return InvalidArgument(
            f"{self.path} is not {self.options.encoding} text; "
            "pass its --encoding, such as cp1252 or utf-16"
        )

    def match_columns(self, names: Sequence[str], schema: pa.Schema) -> dict[str, pa.Field]:
        """Maps the file's column names to the fields of `schema`."""
        fields: dict[str, pa.Field] = {}
        used_names = set()
        for name in names:
            column_name = find_matching_name(name, schema.names)
            if column_name in used_names:
                raise InvalidArgument(f"{self.path} has the column {column_name!r} twice")
            if column_name is not None:
                fields[name] = schema.field(column_name)
                used_names.add(column_name)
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
                try:
                    values, column_errors = parse_column(
                        values, target, self._get_conventions(name)
                    )
                except AmbiguousText as error:
                    raise AmbiguousText(f"{self.path}: {error}") from None
                errors = column_errors | errors
            columns[target.name] = values
        chunk.batch = pa.record_batch(columns) if columns else chunk.batch.select([])
        chunk.rejections += [Rejection(chunk.positions[index], errors[index]) for index in errors]
        chunk.remove_rows(errors)
        return chunk

    def _get_conventions(self, name: str) -> Conventions:
        def choose_pattern(patterns: dict[str, str]) -> str | None:
            key = (name, *patterns)
            with self._pattern_lock:
                if key not in self._chosen_patterns:
                    self._chosen_patterns[key] = _choose_pattern(self.read_texts(name), patterns)
                return self._chosen_patterns[key]

        options = self.options
        return Conventions(
            choose_pattern,
            options.decimal_separator,
            options.date_format,
            self.may_group_with_point,
        )


def _choose_pattern(parts: Iterator[pa.Array], patterns: dict[str, str]) -> str | None:
    """Reads a column until one of the patterns matches more of its texts than the other."""
    for texts in parts:
        counts = {key: match_texts(texts, pattern).true_count for key, pattern in patterns.items()}
        if len(set(counts.values())) > 1:
            return max(counts, key=lambda key: counts[key])
    return None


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
