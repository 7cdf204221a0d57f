"""Converts the quoting of CSV text to that of RFC 4180, and finds cells that violate it."""

import functools
import re

import pyarrow as pa
import pyarrow.compute as pc

from nyala.files.batches import combine_batches, list_true_indexes
from nyala.files.spellings import NULL_TEXTS

QUOTING_STYLES = ["double", "backslash", "none"]
QUOTED_CELL = rb'"[^"]*(?:""[^"]*)*"'
BACKSLASH_QUOTED_CELL = rb'"[^"\\]*(?:(?:\\[\s\S]|"")[^"\\]*)*"'
BACKSLASH_ESCAPE = re.compile(rb'\\(["\\])')
# A number, date, time, boolean or null, which a program that quotes all text leaves unquoted.
NON_TEXT_CELL = rb"(?i:(?:[-+]?\d[-+\d.,:/ etz]*)?|true|false|nan?|-?inf(?:inity)?|null|\\N)"
MAX_EXCERPT_BYTES = 60
# In order, these reduce a cell to its format: "a-0" for SKU-17, and "0" for -1.5.
FORMAT_REPLACEMENTS = [(r'^[-+" ]+|[" ]+$', ""), (r"\d[\d.,]*", "0"), (r"[^ -@]+", "a")]


def normalize_cells(data: bytes, delimiter: str, quoting: str | None, is_padded: bool) -> bytes:
    """Removes the padding after each delimiter, and replaces backslash escapes in quoted cells."""
    separator = _escape_delimiter(delimiter)
    if quoting == "none":
        return re.sub(rb"(%b) +" % separator, rb"\1", data) if is_padded else data
    cell_start = rb"(?:(%b)%b|(?<![^\r\n]))" % (separator, b" *" if is_padded else b"")
    if quoting != "backslash":
        return (
            re.sub(rb"%b(%b)?" % (cell_start, QUOTED_CELL), rb"\1\2", data) if is_padded else data
        )

    def unescape_cell(match: re.Match[bytes]) -> bytes:
        prefix, cell = match.groups(b"")
        return prefix + BACKSLASH_ESCAPE.sub(lambda each: each[1].replace(b'"', b'""'), cell)

    return re.sub(rb"%b(%b)?" % (cell_start, BACKSLASH_QUOTED_CELL), unescape_cell, data)


def remove_trailing_padding(data: bytes, delimiter: str, quoting: str | None) -> bytes:
    """Removes the spaces before each delimiter and line break, except in quoted cells."""
    quoted_cell = {"none": b"(?!)", "backslash": BACKSLASH_QUOTED_CELL}.get(
        quoting or "", QUOTED_CELL
    )
    separator = _escape_delimiter(delimiter)
    quoted_cell = rb"(?:%b|(?<![^\r\n])) *%b" % (separator, quoted_cell)
    pattern = rb"(%b)|(?<! ) +(?=%b|[\r\n]|\Z)" % (quoted_cell, separator)
    return re.sub(pattern, rb"\1", data)


def mask_literal_quotes(data: bytes, quoting: str | None) -> bytes:
    """Replaces the quotes that `quoting` makes plain text with `_`, and keeps all offsets."""
    if quoting == "none":
        return data.replace(b'"', b"_")
    return BACKSLASH_ESCAPE.sub(b"__", data) if quoting == "backslash" else data


def find_malformed_cell(data: bytes, delimiter: str) -> str | None:
    """Returns the start of the first cell that opens with a quote and does not end with one.

    pyarrow's parser accepts such a cell, drops its quotes, and may join many rows in it.
    """
    if b'"' not in data:
        return None
    ends = rb"%b\r\n" % _escape_delimiter(delimiter)
    cell = rb'(?:%b *|[^"%b][^%b]*|)' % (QUOTED_CELL, ends, ends)
    pattern = rb"^(?:%b[%b])*%b$" % (cell, ends, cell)
    if pc.match_substring_regex(pa.scalar(data, pa.binary()), pattern.decode()).as_py():
        return None
    valid_cells = re.match(rb"(?:%b[%b])*+" % (cell, ends), data)
    assert valid_cells is not None
    start = valid_cells.end()
    return data[start : start + MAX_EXCERPT_BYTES].splitlines()[0].decode(errors="ignore")


def quotes_all_text(data: bytes, delimiter: str) -> bool:
    """The program that writes such `data`, as an export does, leaves no stray quote."""
    cell = rb"(?:%b *|%b)" % (QUOTED_CELL, NON_TEXT_CELL)
    pattern = rb"^(?:%b[%b\r\n])*%b$" % (cell, _escape_delimiter(delimiter), cell)
    return bool(pc.match_substring_regex(pa.scalar(data, pa.binary()), pattern.decode()).as_py())


def has_unescaped_formula(data: bytes, delimiter: str) -> bool:
    """Returns whether `data`, which quotes all text, has a cell that an export would escape."""
    ends = rb"%b\r\n" % _escape_delimiter(delimiter)
    plain_start = rb'(?:[^-=+@\t\r"]|"")'
    cell = rb'(?:"(?:%b(?:[^"]|"")*|[+-]\d+(?:\.\d+)?)?" *|[^"%b]*)' % (plain_start, ends)
    pattern = rb"^(?:%b[%b])*%b$" % (cell, ends, cell)
    return not pc.match_substring_regex(pa.scalar(data, pa.binary()), pattern.decode()).as_py()


def list_multiline_rows(data: bytes, table: pa.Table) -> list[int]:
    """Returns the indexes of the rows of `table`, parsed from `data`, that have a line break."""
    if b'"' not in data or len(data.splitlines()) <= table.num_rows:
        return []
    masks = (pc.match_substring_regex(texts, r"[\r\n]") for texts in combine_batches(table).columns)
    return list_true_indexes(functools.reduce(pc.or_kleene, masks))


def find_merged_header(text: str, delimiter: str, name_count: int) -> str | None:
    """Returns the first line of the header `text`, if it and a later line may each be a row."""
    first_line, *lines = text.splitlines()
    is_merged = first_line.count(delimiter) == name_count - 1 > 0 and any(
        line.count(delimiter) == name_count - 1 and f"{delimiter} " not in line for line in lines
    )
    return first_line[:MAX_EXCERPT_BYTES] if is_merged else None


def find_merged_rows(
    data: bytes, delimiter: str, is_padded: bool, quotes_every_name: bool, table: pa.Table
) -> str | None:
    """Returns the start of a row of `data` whose lines may each be a row. `table` is its parse.

    A program that quotes all names and text leaves no stray quote, but a user may add ditto marks.
    """
    rows = _MultilineRowClassifier(delimiter, is_padded, table)
    nonblank_row_count = table.num_rows - min(column.null_count for column in table.columns)
    has_quoted_delimiter = (
        data.count(delimiter.encode()) > (table.num_columns - 1) * nonblank_row_count
    )
    may_have_rows = has_quoted_delimiter or table.num_columns == 1 or not nonblank_row_count
    if not may_have_rows and not rows.has_cell_ending_in_key(table):
        return None
    merged_rows = []
    quoted_row_count = 0
    has_quoted_line = False
    separator = _escape_delimiter(delimiter)
    cell = rb"(?:%b *|[^%b\r\n]*)" % (QUOTED_CELL, separator)
    for row in re.findall(rb"%b(?:%b%b)*+" % (cell, separator, cell), data):
        if b'"' not in row:
            continue
        lines = [line for line in row.splitlines() if line.strip(delimiter.encode() + b" \t")]
        if len(lines) > 1 and (rows.has_complete_rows(lines) or rows.has_irregular_rows(lines)):
            merged_rows.append(lines)
            has_quoted_line |= row.count(b'"') > 2
        else:
            has_quoted_line = True
            quoted_row_count += len(lines) > 1 or row.count(delimiter.encode()) >= table.num_columns
    if merged_rows and has_quoted_line and quotes_every_name and quotes_all_text(data, delimiter):
        merged_rows = list(filter(rows.has_ditto_marks, merged_rows))
    ignores_prose = rows.has_number_column or quoted_row_count > len(merged_rows)
    for lines in merged_rows:
        if rows.has_complete_rows(lines, ignores_prose) or rows.has_irregular_rows(lines):
            return str(lines[0][:MAX_EXCERPT_BYTES].decode(errors="ignore"))
    return None


class _MultilineRowClassifier:
    """Compares the lines of a row that has line breaks in quotes with the rows of `table`."""

    def __init__(self, delimiter: str, is_padded: bool, table: pa.Table) -> None:
        self._delimiter = delimiter.encode()
        self._is_padded = is_padded
        self._column_count = table.num_columns
        separator = _escape_delimiter(delimiter)
        self._quoted_cell = re.compile(rb"(?<![^%b])%b" % (separator, QUOTED_CELL))
        has_numbered_rows = pc.all(pc.match_substring_regex(table.column(0), r"^\d")).as_py()
        self._row_start = re.compile(rb'[-+" ]*(?:\d|%b)' % separator if has_numbered_rows else b"")
        self._formatted_index, self._formats = _find_formatted_column(table)
        self.has_number_column = self._formats == {"", "0"}

    def has_complete_rows(self, lines: list[bytes], ignores_prose: bool = False) -> bool:
        """Returns whether the first and the last of `lines`, or most, have the cell count of a row.

        They must start with a digit if every row does.
        """
        are_rows = [
            self._has_all_cells(line)
            and self._row_start.match(line) is not None
            and not (ignores_prose and self._is_prose(line))
            for line in lines
        ]
        return (are_rows[0] and are_rows[-1]) or 2 * sum(are_rows) > len(are_rows)

    def has_irregular_rows(self, lines: list[bytes]) -> bool:
        """Detects merged rows of which some lack cells, or have a first cell of another format."""
        first_line, *inner_lines, last_line = lines
        if self._has_all_cells(first_line) or self._starts_like_row(last_line):
            inner_lines.append(last_line)
        key_lengths = [len(line.partition(self._delimiter)[0].strip(b'"')) for line in lines]
        has_similar_keys = max(key_lengths) - min(key_lengths) <= 1  # Unlike a postcode's line.
        return (has_similar_keys and all(map(self._starts_like_row, lines[1:]))) or any(
            self._has_all_cells(line)
            and not self._has_spaced_delimiter(line)
            and (self._starts_like_row(line) or not line.endswith(self._delimiter))
            for line in inner_lines
        )

    def has_cell_ending_in_key(self, table: pa.Table) -> bool:
        """Returns whether the last of a cell's several lines has the format of the first column."""
        if self._formatted_index != 0 or not self._formats:
            return False
        for texts in table.columns:
            texts = texts.filter(pc.match_substring_regex(texts, r"[\r\n].*\d"))
            last_lines = pc.replace_substring_regex(texts, r"(?s)^.*[\r\n]", "")
            if self._formats.intersection(_list_formats(last_lines)):
                return True
        return False

    def has_ditto_marks(self, lines: list[bytes]) -> bool:
        return all(b'"' in line.split(self._delimiter) for line in (lines[0], lines[-1]))

    def _has_all_cells(self, line: bytes) -> bool:
        return self._column_count - 1 in (
            line.count(self._delimiter),
            self._quoted_cell.sub(b"", line).count(self._delimiter),
        )

    def _has_spaced_delimiter(self, line: bytes) -> bool:
        return not self._is_padded and self._delimiter + b" " in line

    def _starts_like_row(self, line: bytes) -> bool:
        first_cell = line.partition(self._delimiter)[0].decode()
        return (
            self._formatted_index == 0
            and _get_format(first_cell) in self._formats - {""}
            and not self._has_spaced_delimiter(line)
        )

    def _is_prose(self, line: bytes) -> bool:
        """Unlike a row, it has a space after each delimiter, and none of the column's formats."""
        cells = line.decode().split(self._delimiter.decode())
        return (
            bool(self._formats)
            and not self._is_padded
            and len(cells) == self._column_count
            and all(cell.startswith(" ") for cell in cells[1:])
            and _get_format(cells[self._formatted_index]) not in self._formats
            and cells[self._formatted_index].strip().lower() not in NULL_TEXTS
        )


def _find_formatted_column(table: pa.Table) -> tuple[int, set[str]]:
    """Returns the index and formats of the first column of single lines that all have a digit."""
    for index, texts in enumerate(table.columns):
        if pc.all(pc.match_substring_regex(texts, r"^[^\r\n]*\d[^\r\n]*$")).as_py():
            return index, {"", *_list_formats(texts)}
    return 0, set()


def _list_formats(texts: pa.Array) -> list[str]:
    for pattern, replacement in FORMAT_REPLACEMENTS:
        texts = pc.replace_substring_regex(texts, pattern, replacement).unique()
    formats: list[str] = texts.drop_null().to_pylist()
    return formats


def _get_format(text: str) -> str:
    for pattern, replacement in FORMAT_REPLACEMENTS:
        text = re.sub(pattern, replacement, text, flags=re.ASCII)
    return text


def _escape_delimiter(delimiter: str) -> bytes:
    return rb"\x%02x" % ord(delimiter)
