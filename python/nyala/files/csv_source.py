"""Reads CSV files.

A position is a row number as a spreadsheet shows it. An empty cell is null, and "" is empty text
unless the file quotes every cell.
"""

import codecs
import itertools
import threading
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from functools import cache, cached_property
from pathlib import Path
from typing import Any, TypeVar

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from nyala.errors import InvalidArgument
from nyala.files.batches import combine_batches, list_true_indexes, map_in_parallel
from nyala.files.column_names import find_matching_name
from nyala.files.csv_header import (
    HEADER_SEARCH_ROW_COUNT,
    Header,
    find_header_by_key,
    find_header_by_width,
)
from nyala.files.csv_quotes import (
    find_malformed_cell,
    find_merged_header,
    find_merged_rows,
    has_unescaped_formula,
    list_multiline_rows,
    mask_literal_quotes,
    normalize_cells,
    quotes_all_text,
    remove_trailing_padding,
)
from nyala.files.formatting import escape_formulas, is_unquoted_in_csv, unescape_formulas
from nyala.files.partitions import parse_partition_texts
from nyala.files.repeated_headers import (
    find_foreign_headers,
    find_header_rows,
    get_row_distance,
    is_number_column,
)
from nyala.files.source import GENERATED_KEY, Chunk, ReadOptions, Rejection, Source
from nyala.files.spellings import AmbiguousText
from nyala.files.text_columns import MAX_QUOTED_LENGTH, is_blank
from nyala.files.total_rows import (
    NUMERIC_CELL,
    CandidateClasses,
    ReadBatch,
    classify_candidates,
    confirm_by_layout,
    find_candidates,
    find_unlabeled_total,
)
from nyala.files.type_inference import PossibleTypes, list_possible_types

HEADER_SEARCH_BYTES = 512 << 10
MAX_QUOTED_CELL_BYTES = 32 << 20
MAX_LISTED_ROW_COUNT = 10
TEXT_TYPES = (pa.string(), pa.binary())
MULTILINE_NOTICE = (
    "a quoted cell has line breaks in {rows}; if those lines are rows, import with --quoting none "
    "(--quoting double omits this notice)"
)
SKIPPED_HEADER_NOTICE = "skipped the repetition of the header in {rows}"
SKIPPED_TOTAL_NOTICE = "skipped the total in {rows}"
STORED_LABEL_NOTICE = (
    "the label in {rows} resembles that of a total, but was read as data, since its values are "
    "not those of a total (--total-rows keep omits this notice)"
)

Block = tuple[bytes, float]  # An element of `read_blocks()`.
Result = TypeVar("Result")


class CsvSource(Source):
    """The header is the row that names the primary key columns. That fixes the delimiter and skips
    any title without a guess."""

    def __init__(self, path: Path, options: ReadOptions, primary_key: Sequence[str]) -> None:
        super().__init__(path, options)
        self._header = self._find_header(primary_key)
        self._names = [name for name in self._header.names if name]
        self.may_group_with_point = self._header.delimiter == ";"
        self.check_unique_names(self._names)
        self._prepare_block(self._header.text.encode())
        if options.quoting is None:
            header = self._header
            self._refuse_merged_rows(
                find_merged_header(header.text, header.delimiter, len(header.names))
            )
        self._key_names = list(
            filter(None, (find_matching_name(name, self._names) for name in primary_key))
        )
        self._candidate_classes: list[CandidateClasses] = []  # The cached `classify_candidates()`.
        self._candidate_classes_lock = threading.Lock()
        self._notice_row_counts: Counter[str] = Counter()  # Both by the notice's template.
        self._first_notice_positions: dict[str, list[int]] = {}

    def list_notices(self) -> list[str]:
        notices = []
        if (row_number := self._header.row_number) > 1:
            notices.append(f"row {row_number} is the header, so the rows above it were skipped")
        for template, row_count in self._notice_row_counts.items():
            positions = ", ".join(map(str, self._first_notice_positions[template]))
            if row_count > MAX_LISTED_ROW_COUNT:
                positions += f" and {row_count - MAX_LISTED_ROW_COUNT:,} more"
            notices.append(template.format(rows=f"row{'s' * (row_count > 1)} {positions}"))
        return notices

    def list_stored_names(self) -> list[str]:
        return self._names

    def read_stored_chunks(self, schema: pa.Schema, defaults: dict[str, Any]) -> Iterator[Chunk]:
        fields = self.match_columns(self._names, schema)
        # Only a row of text columns can consist of nothing but empty strings.
        needs_visible_text = any(
            not field.nullable and field.type not in TEXT_TYPES for field in fields.values()
        )
        is_empty_text_null = self._is_empty_text_null(list(fields.values()))

        def prepare_texts(texts: pa.Array, field: pa.Field) -> pa.Array:
            if is_unquoted_in_csv(field.type):
                return texts
            if is_empty_text_null and field.nullable:
                texts = pc.if_else(pc.equal(texts, ""), None, texts)
            return self._unescape_formulas(texts, field)

        def convert_chunk(chunk: Chunk) -> Chunk:
            chunk.remove_rows(_list_blank_rows(chunk.batch, needs_visible_text))
            self._check_unnamed_columns(chunk)
            chunk.batch = pa.record_batch(
                {name: prepare_texts(chunk.batch[name], fields[name]) for name in fields}
            )
            return self.convert_chunk(chunk, fields)

        return self._number_chunks(self._map_chunks(convert_chunk))

    def list_stored_types(self) -> Iterator[dict[str, Any]]:
        text_names: set[str] = set()

        def list_chunk_types(chunk: Chunk) -> dict[str, Any]:
            names = [name for name in self._names if name not in text_names]
            return {
                name: list_possible_types(chunk.batch[name], self._get_conventions(name))
                for name in names
            }

        yield dict.fromkeys(self._names)
        for types_by_name, _ in self._map_chunks(list_chunk_types):
            text_names.update(
                name for name, types in types_by_name.items() if types == PossibleTypes()
            )
            yield types_by_name

    def read_texts(self, name: str) -> Iterator[pa.Array]:
        return (texts for texts, _ in self._map_chunks(lambda chunk: chunk.batch[name]))

    def read_text_columns(
        self, is_selected: Callable[[str], bool]
    ) -> Iterator[dict[str, pa.Array]]:
        """Includes the total rows, since a sum such as 1.234.567 may alone show the separator."""

        def select_columns(block: Block) -> dict[str, pa.Array]:
            batch = self._parse_block(*block)[0].batch
            return {name: batch[name] for name in filter(is_selected, batch.schema.names)}

        return map_in_parallel(select_columns, self._read_data_blocks())

    def _find_header(self, primary_key: Sequence[str]) -> Header:
        data, _ = next(self.read_blocks(_find_header_search_end), (b"", 0))
        try:
            text = codecs.getincrementaldecoder("utf-8")().decode(data[:HEADER_SEARCH_BYTES])
        except UnicodeError:
            raise self.create_encoding_error() from None
        partition_names = parse_partition_texts(self.path)
        key_names = [
            name
            for name in (primary_key if tuple(primary_key) != GENERATED_KEY else ())
            if find_matching_name(name, partition_names) is None
        ]
        try:
            header = (
                find_header_by_key(text, self.options, key_names)
                if key_names
                else find_header_by_width(text, self.options)
            )
        except AmbiguousText as error:
            raise AmbiguousText(f"{self.path}: {error}") from None
        if header is not None:
            return header
        if "\0" in text[:100]:
            raise self.create_encoding_error()
        columns = (
            f"the primary key columns ({', '.join(key_names)})" if key_names else "every column"
        )
        problem = (
            f"none of its first {HEADER_SEARCH_ROW_COUNT} rows names"
            if self.options.header_row is None
            else f"row {self.options.header_row} does not name"
        )
        raise InvalidArgument(
            f"{self.path} has no header: {problem} {columns}; "
            "if its separator is not a comma, semicolon, tab or bar, pass --delimiter"
        )

    def _read_data_blocks(self) -> Iterator[Block]:
        return self.read_blocks(
            lambda data: _find_end(mask_literal_quotes(data, self.options.quoting)),
            self._header.byte_count,
        )

    def _prepare_block(self, data: bytes) -> bytes:
        """Returns `data` as pyarrow parses it. Raises InvalidArgument for malformed quoting."""
        header, quoting = self._header, self.options.quoting
        if header.is_aligned():
            data = remove_trailing_padding(data, header.delimiter, quoting)
        data = normalize_cells(data, header.delimiter, quoting, header.is_padded)
        if quoting != "none" and (cell := find_malformed_cell(data, header.delimiter)):
            raise InvalidArgument(
                f"{self.path} has a cell that starts with a quote and does not end with one, at "
                f'{cell!r}; a quote inside a quoted cell is written as ""; pass --quoting '
                'backslash if the file has \\" instead, or --quoting none if it quotes no cell'
            )
        return data

    def _map_chunks(self, function: Callable[[Chunk], Result]) -> Iterator[tuple[Result, int]]:
        """Parses blocks in parallel. Yields the result of `function` and the block's row count."""

        def process_block(arguments: tuple[int, Any]) -> tuple[Result, int]:
            block_index, ((previous_block, block), (_, next_block)) = arguments
            chunk, row_count = self._parse_block(*block)
            read_previous_batch = cache(
                lambda: previous_block and self._parse_batch(previous_block)
            )
            if self.options.total_rows != "keep":
                self._remove_total_rows(chunk, block_index, read_previous_batch, next_block is None)
                if next_block is None:
                    self._remove_unlabeled_total(chunk, read_previous_batch)
            if self.options.repeated_headers != "keep":
                self._remove_repeated_headers(chunk, read_previous_batch)
            return function(chunk), row_count

        blocks = itertools.chain([None], self._read_data_blocks(), [None])
        neighbors = itertools.pairwise(itertools.pairwise(blocks))
        return map_in_parallel(process_block, enumerate(neighbors))

    def _remove_repeated_headers(self, chunk: Chunk, read_previous_batch: ReadBatch) -> None:
        """Files that were concatenated, and reports of several pages, have such rows."""
        batch = chunk.batch.select(self._names)
        all_number_names, row_distance = self._first_block_layout
        foreign_indexes = find_foreign_headers(
            batch, all_number_names, read_previous_batch, row_distance
        )
        if foreign_indexes and self._has_export_layout:
            foreign_indexes = []  # Its columns of digits may be text.
        headers = dict.fromkeys(foreign_indexes, False) | find_header_rows(
            batch, self._number_names
        )
        if not headers:
            return
        indexes = sorted(headers)
        if (index := next((each for each in indexes if not headers[each]), None)) is not None:
            row = self._header.delimiter.join(texts[index].as_py() or "" for texts in batch.columns)
            raise AmbiguousText(
                f"{self.path} has the row {row!r}, which looks like a header of other columns or "
                f"of another order than row {self._header.row_number}; import each part as a file "
                "of its own, or pass --repeated-headers keep if the row is data"
            )
        # A single text column with numbers may also have its name as a value.
        is_certain = self._number_names and len(self._names) > 1
        if self.options.repeated_headers == "skip" or is_certain:
            chunk.add_notice(SKIPPED_HEADER_NOTICE, indexes)
            chunk.remove_rows(indexes)
            return
        message = (
            "it repeats the header; pass --repeated-headers skip to leave such rows out, or "
            "--repeated-headers keep if it is data"
        )
        chunk.reject_rows(dict.fromkeys(indexes, message))

    @cached_property
    def _number_names(self) -> list[str]:
        """The columns whose first block shows that their names cannot be values."""
        return [name for name in self._first_block_layout[0] if not NUMERIC_CELL.fullmatch(name)]

    @cached_property
    def _first_block_layout(self) -> tuple[list[str], int]:
        """The names of all columns of numbers, and the result of `get_row_distance()`."""
        batch = self._parse_batch(next(self._read_data_blocks()))
        chunk = Chunk(batch, range(len(batch)), progress=0)
        chunk.remove_rows(find_header_rows(batch, []))
        number_names = [name for name in self._names if is_number_column(chunk.batch[name])]
        return number_names, get_row_distance(batch)

    def _unescape_formulas(self, texts: pa.Array, field: pa.Field) -> pa.Array:
        """Without the option, an apostrophe is an escape only if an export may have written it."""
        if self.options.unescape_formulas is False:
            return texts
        unescaped_texts = unescape_formulas(texts)
        if self.options.unescape_formulas or unescaped_texts.equals(texts):
            return unescaped_texts
        if self._has_export_layout and escape_formulas(unescaped_texts).equals(texts):
            return unescaped_texts
        text = texts.filter(pc.not_equal(texts, unescaped_texts))[0].as_py()
        raise AmbiguousText(
            f"{self.path}: column {field.name!r} has the value {text[:MAX_QUOTED_LENGTH]!r}, whose "
            "apostrophe may be an escape for spreadsheets; pass --unescape-formulas to remove "
            "such apostrophes, or --no-unescape-formulas to keep them"
        )

    @cached_property
    def _has_export_layout(self) -> bool:
        delimiter = self._header.delimiter
        blocks = (self._prepare_block(data) for data, _ in self._read_data_blocks())
        return self._header.quotes_every_name() and all(
            quotes_all_text(data, delimiter) and not has_unescaped_formula(data, delimiter)
            for data in blocks
        )

    def _refuse_merged_rows(self, excerpt: str | None) -> None:
        if excerpt is not None:
            raise AmbiguousText(
                f"{self.path} has quotes around several lines that may each be a row, at "
                f"{excerpt!r}; pass --quoting none if they are rows, or --quoting double if they "
                "are one cell"
            )

    def _remove_total_rows(
        self, chunk: Chunk, block_index: int, read_previous_batch: ReadBatch, ends_file: bool
    ) -> None:
        batch = chunk.batch.select(self._names)
        if not (candidates := find_candidates(batch, read_previous_batch)):
            return
        indexes = confirm_by_layout(batch, candidates, read_previous_batch, ends_file)
        data_indexes: set[int] = set()
        if len(indexes) < len(candidates):
            with self._candidate_classes_lock:
                if not self._candidate_classes:
                    self._candidate_classes = classify_candidates(
                        lambda: map(self._parse_batch, self._read_data_blocks()), self._key_names
                    )
            indexes |= self._candidate_classes[block_index].total_indexes
            data_indexes = self._candidate_classes[block_index].data_indexes - indexes
        chunk.add_notice(STORED_LABEL_NOTICE, sorted(data_indexes))
        skipped_indexes, rejected_indexes = [], []
        for index, label in candidates.items():
            if index in data_indexes:
                continue
            may_be_data = index not in indexes
            if self.options.total_rows == "skip" and not may_be_data:
                skipped_indexes.append(index)
                continue
            advice = (
                "remove it from the file if it is one"
                if may_be_data
                else "pass --total-rows skip to leave such rows out"
            )
            message = (
                f"it looks like a total row ({label!r}); {advice}, or pass --total-rows keep if "
                "it is data"
            )
            rejected_indexes.append(index)
            chunk.rejections.append(Rejection(chunk.positions[index], message))
        chunk.add_notice(SKIPPED_TOTAL_NOTICE, skipped_indexes)
        chunk.remove_rows(skipped_indexes + rejected_indexes)

    def _remove_unlabeled_total(self, chunk: Chunk, read_previous_batch: ReadBatch) -> None:
        batches = map(self._parse_batch, self._read_data_blocks())
        index = find_unlabeled_total(chunk.batch.select(self._names), read_previous_batch, batches)
        if index is None:
            return
        if self.options.total_rows == "skip":
            chunk.add_notice(SKIPPED_TOTAL_NOTICE, [index])
            chunk.remove_rows([index])
            return
        message = (
            "it is the sum of the rows above; pass --total-rows skip to leave it out, or "
            "--total-rows keep if it is data"
        )
        chunk.reject_rows({index: message})

    def _parse_batch(self, block: Block) -> pa.RecordBatch:
        return self._parse_block(*block)[0].batch.select(self._names)

    def _parse_block(self, data: bytes, progress: float) -> tuple[Chunk, int]:
        """The positions of the chunk count from the start of `data`."""
        header = self._header
        names = [name or f" {index + 1}" for index, name in enumerate(header.names)]
        malformed_rows = {}

        def skip_malformed_row(row: Any) -> str:
            malformed_rows[row.number] = row
            return "skip"

        try:
            data.decode()
        except UnicodeError:
            raise self.create_encoding_error() from None
        data = self._prepare_block(data)
        table = pyarrow.csv.read_csv(
            pa.BufferReader(data),
            pyarrow.csv.ReadOptions(
                use_threads=False, block_size=len(data) + 1, column_names=names
            ),
            pyarrow.csv.ParseOptions(
                delimiter=header.delimiter,
                quote_char=self.options.quoting != "none" and '"',
                newlines_in_values=True,
                ignore_empty_lines=False,
                invalid_row_handler=skip_malformed_row,
            ),
            pyarrow.csv.ConvertOptions(
                check_utf8=False,
                column_types=dict.fromkeys(names, pa.string()),
                null_values=[""],
                strings_can_be_null=True,
                quoted_strings_can_be_null=False,
            ),
        )
        multiline_indexes = [] if self.options.quoting else list_multiline_rows(data, table)
        if multiline_indexes or (
            self.options.quoting is None
            and any(len(row.text.splitlines()) > 1 for row in malformed_rows.values())
        ):
            self._refuse_merged_rows(
                find_merged_rows(
                    data, header.delimiter, header.is_padded, header.quotes_every_name(), table
                )
            )
        row_count = table.num_rows + len(malformed_rows)
        positions: Sequence[int] = range(1, row_count + 1)
        if malformed_rows:
            positions = [each for each in positions if each not in malformed_rows]
        rejections = [
            Rejection(position, f"it has {row.actual_columns} cells, and the header {len(names)}")
            for position, row in malformed_rows.items()
            if row.text.strip(f'{header.delimiter} \t"\x1a')
        ]
        chunk = Chunk(combine_batches(table), positions, progress, rejections)
        chunk.add_notice(MULTILINE_NOTICE, multiline_indexes)
        return chunk, row_count

    def _number_chunks(self, results: Iterator[tuple[Chunk, int]]) -> Iterator[Chunk]:
        offset = self._header.row_number
        self._notice_row_counts, self._first_notice_positions = Counter(), {}
        for chunk, row_count in results:
            for template, positions in chunk.notice_positions.items():
                self._notice_row_counts[template] += len(positions)
                first_positions = self._first_notice_positions.setdefault(template, [])
                first_positions += [offset + each for each in positions]
                del first_positions[MAX_LISTED_ROW_COUNT:]
            if len(chunk.positions) == row_count:
                chunk.positions = range(offset + 1, offset + 1 + row_count)
            else:
                chunk.positions = [offset + position for position in chunk.positions]
            chunk.rejections = [Rejection(offset + index, text) for index, text in chunk.rejections]
            offset += row_count
            yield chunk

    def _check_unnamed_columns(self, chunk: Chunk) -> None:
        if self.options.ignore_unknown_columns:
            return
        for index, name in enumerate(self._header.names):
            if not name and not pc.all(is_blank(chunk.batch.column(index)), min_count=0).as_py():
                raise InvalidArgument(
                    f"column {index + 1} of {self.path} has values but no name; "
                    "pass --ignore-unknown-columns to leave it out"
                )

    def _is_empty_text_null(self, fields: Sequence[pa.Field]) -> bool:
        """A program that quotes every cell, even numbers, has only "" for a missing value."""
        if self.options.quoted_empty is not None:
            return self.options.quoted_empty == "null"
        has_nullable_text = any(field.nullable and field.type in TEXT_TYPES for field in fields)
        if not has_nullable_text or not any(is_unquoted_in_csv(field.type) for field in fields):
            return False
        cell = '(?:"[^"]*")+'
        delimiter = rf"\x{ord(self._header.delimiter):02x} *"
        pattern = rf"^(?:(?:{cell}(?:{delimiter}{cell})*)?(?:[\r\n]|$))*$"
        return all(
            pc.match_substring_regex(
                pa.scalar(mask_literal_quotes(data, self.options.quoting)), pattern
            ).as_py()
            for data, _ in self._read_data_blocks()
        )


def _find_header_search_end(data: bytes) -> int:
    return len(data) if len(data) >= HEADER_SEARCH_BYTES else 0


def _find_end(data: bytes) -> int:
    """Returns the offset after the last line break that follows an even number of quotes.

    A quote inside an unquoted cell (5" pipe) can leave the count odd for good, so a long search
    ends at the last line break. `_prepare_block` detects a block that ends inside a quoted cell.
    """
    line_break = b"\n" if b"\n" in data else b"\r"
    last_end = end = data.rfind(line_break, 0, len(data) - (line_break == b"\r")) + 1
    quote_count = data.count(b'"', 0, end)
    while quote_count % 2:
        previous_end = data.rfind(line_break, 0, data.rfind(b'"', 0, end)) + 1
        quote_count -= data.count(b'"', previous_end, end)
        end = previous_end
    return end or (last_end if len(data) > MAX_QUOTED_CELL_BYTES else 0)


def _list_blank_rows(batch: pa.RecordBatch, needs_visible_text: bool) -> list[int]:
    is_blank_row = pa.scalar(True)
    for texts in batch.columns:
        is_blank_row = pc.and_(
            is_blank_row, is_blank(texts) if needs_visible_text else texts.is_null()
        )
        if is_blank_row.true_count == 0:
            break
    return list_true_indexes(is_blank_row)
