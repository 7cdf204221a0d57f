"""Reads CSV files.

A position is a row number as a spreadsheet shows it. An empty cell is null, and "" is empty text.
"""

import codecs
import csv
import io
import itertools
from collections import deque
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from nyala.errors import InvalidArgument
from nyala.files.formatting import unescape_formulas
from nyala.files.source import (
    CHUNK_BYTES,
    Chunk,
    ReadOptions,
    Rejection,
    Source,
    list_true_indexes,
    map_in_parallel,
    normalize_name,
)
from nyala.files.text_columns import list_possible_types

DELIMITERS = ",;\t|"
HEADER_SEARCH_BYTES = 512 << 10
HEADER_SEARCH_ROW_COUNT = 100


class Header(NamedTuple):
    delimiter: str
    names: list[str]
    row_number: int
    byte_count: int  # Up to the end of the header row.


class CsvSource(Source):
    """The header is the row that names the primary key columns. That fixes the delimiter and skips
    any title without a guess."""

    def __init__(self, path: Path, options: ReadOptions, primary_key: Sequence[str]) -> None:
        super().__init__(path, options)
        self._header = self._find_header(primary_key)
        self._names = [name for name in self._header.names if name]
        self.may_group_with_point = self._header.delimiter == ";"
        if len(set(self._names)) < len(self._names):
            duplicate = next(name for name in self._names if self._names.count(name) > 1)
            raise InvalidArgument(f"{path} has the column {duplicate!r} twice")

    def read_chunks(self, schema: pa.Schema, defaults: dict[str, Any]) -> Iterator[Chunk]:
        fields = self.match_columns(self._names, schema)
        # Only a row of text columns can consist of nothing but empty strings.
        needs_visible_text = any(
            not field.nullable and field.type not in (pa.string(), pa.binary())
            for field in fields.values()
        )

        def convert_chunk(chunk: Chunk) -> Chunk:
            chunk.remove_rows(_list_blank_rows(chunk.batch, needs_visible_text))
            self._check_unnamed_columns(chunk)
            chunk.batch = pa.record_batch(
                {name: self._unescape_texts(chunk.batch[name], fields[name]) for name in fields}
            )
            return self.convert_chunk(chunk, fields)

        return map_in_parallel(convert_chunk, self._read_text_chunks())

    def list_column_types(self) -> Iterator[dict[str, Any]]:
        yield dict.fromkeys(self._names)
        yield from map_in_parallel(
            lambda chunk: {name: list_possible_types(chunk.batch[name]) for name in self._names},
            self._read_text_chunks(),
        )

    def read_texts(self, name: str) -> Iterator[pa.Array]:
        return (chunk.batch[name] for chunk in self._read_text_chunks())

    def _find_header(self, primary_key: Sequence[str]) -> Header:
        with self.open_stream() as (stream, _):
            try:
                text = codecs.getincrementaldecoder("utf-8")().decode(
                    stream.read(HEADER_SEARCH_BYTES)
                )
            except UnicodeError:
                raise self.create_encoding_error() from None
        key_names = set(map(normalize_name, primary_key))
        headers = [
            header
            for delimiter in self.options.delimiter or DELIMITERS
            for header in _list_leading_rows(text, delimiter)
            if key_names <= set(map(normalize_name, header.names))
        ]
        if not headers:
            if "\0" in text[:100]:
                raise self.create_encoding_error()
            raise InvalidArgument(
                f"{self.path} has no header: none of its first {HEADER_SEARCH_ROW_COUNT} rows "
                f"names the primary key columns ({', '.join(primary_key)}); if its separator is "
                "not a comma, semicolon, tab or bar, pass --delimiter"
            )
        return max(headers, key=lambda header: (sum(map(bool, header.names)), -header.row_number))

    def _read_text_chunks(self) -> Iterator[Chunk]:
        header = self._header
        names = [name or f" {index + 1}" for index, name in enumerate(header.names)]
        malformed_rows: deque[Any] = deque()  # In file order; the parser can run ahead.

        def skip_malformed_row(row: Any) -> str:
            malformed_rows.append(row)
            return "skip"

        with self.open_stream() as (stream, get_progress):
            stream.read(header.byte_count)
            try:
                reader = pyarrow.csv.open_csv(
                    stream,
                    # Without threads, the parser knows the numbers of the malformed rows.
                    pyarrow.csv.ReadOptions(
                        use_threads=False, block_size=CHUNK_BYTES, column_names=names
                    ),
                    pyarrow.csv.ParseOptions(
                        header.delimiter,
                        newlines_in_values=True,
                        ignore_empty_lines=False,
                        invalid_row_handler=skip_malformed_row,
                    ),
                    pyarrow.csv.ConvertOptions(
                        column_types=dict.fromkeys(names, pa.string()),
                        null_values=[""],
                        strings_can_be_null=True,
                        quoted_strings_can_be_null=False,
                    ),
                )
                next_position = header.row_number + 1
                empty_batch = pa.RecordBatch.from_pylist([], reader.schema)
                for batch in itertools.chain(reader, [empty_batch]):
                    chunk = Chunk(batch, [], get_progress())
                    next_position = self._number_rows(chunk, next_position, malformed_rows)
                    yield chunk
            except (pa.ArrowInvalid, UnicodeError) as error:
                if "Empty CSV file" not in str(error):
                    raise self._explain_error(error) from None

    def _number_rows(self, chunk: Chunk, first_position: int, malformed_rows: deque[Any]) -> int:
        """Sets the positions and rejections of `chunk`, and returns the next position."""
        end_position: int = first_position + chunk.batch.num_rows
        skipped_positions = set()
        while malformed_rows and malformed_rows[0].number + self._header.row_number <= end_position:
            row = malformed_rows.popleft()
            position = row.number + self._header.row_number
            skipped_positions.add(position)
            end_position += 1
            if row.text.strip(f'{self._header.delimiter} \t"\x1a'):
                message = (
                    f"it has {row.actual_columns} cells, but the header has {row.expected_columns}"
                )
                chunk.rejections.append(Rejection(position, message))
        chunk.positions = range(first_position, end_position)
        if skipped_positions:
            chunk.positions = [each for each in chunk.positions if each not in skipped_positions]
        return end_position

    def _explain_error(self, error: Exception) -> InvalidArgument:
        if isinstance(error, UnicodeError) or "invalid UTF8" in str(error):
            return self.create_encoding_error()
        if "straddl" in str(error):
            return InvalidArgument(
                f"{self.path} has a quote that is never closed, or a row of more than "
                f"{CHUNK_BYTES >> 20} MiB; use Parquet for such rows"
            )
        return InvalidArgument(f"{self.path}: {error}")

    def _check_unnamed_columns(self, chunk: Chunk) -> None:
        if self.options.ignore_unknown_columns:
            return
        for index, name in enumerate(self._header.names):
            if not name and not pc.all(_is_blank(chunk.batch.column(index)), min_count=0).as_py():
                raise InvalidArgument(
                    f"column {index + 1} of {self.path} has values but no name; "
                    "pass --ignore-unknown-columns to leave it out"
                )

    def _unescape_texts(self, texts: pa.Array, field: pa.Field) -> pa.Array:
        is_escaped = self.options.unescape_formulas and field.type in (pa.string(), pa.binary())
        return unescape_formulas(texts) if is_escaped else texts


def _list_leading_rows(text: str, delimiter: str) -> Iterator[Header]:
    byte_count = 0

    def read_lines() -> Iterator[str]:
        nonlocal byte_count
        for line in io.StringIO(text, newline=""):
            byte_count += len(line.encode())
            yield line.removeprefix("\ufeff")

    rows = csv.reader(read_lines(), delimiter=delimiter, skipinitialspace=delimiter != " ")
    try:
        for index, cells in enumerate(itertools.islice(rows, HEADER_SEARCH_ROW_COUNT)):
            yield Header(delimiter, [cell.strip() for cell in cells], index + 1, byte_count)
    except csv.Error:  # With the wrong delimiter, a cell can exceed the csv module's limit.
        return


def _is_blank(texts: pa.Array) -> pa.Array:
    return pc.or_(pc.utf8_is_space(texts), pc.equal(texts, "")).fill_null(True)


def _list_blank_rows(batch: pa.RecordBatch, needs_visible_text: bool) -> list[int]:
    is_blank_row = pa.scalar(True)
    for texts in batch.columns:
        is_blank_row = pc.and_(
            is_blank_row, _is_blank(texts) if needs_visible_text else texts.is_null()
        )
        if is_blank_row.true_count == 0:
            break
    return list_true_indexes(is_blank_row)
