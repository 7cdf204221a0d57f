"""Converts the quoting of CSV text to that of RFC 4180, and finds cells that violate it."""

import functools
import re

import pyarrow as pa
import pyarrow.compute as pc

from nyala.files.batches import combine_batches, list_true_indexes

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


def list_multiline_rows(data: bytes, table: pa.Table) -> list[int]:
    """Returns the indexes of the rows of `table`, parsed from `data`, that have a line break."""
    if b'"' not in data or len(data.splitlines()) <= table.num_rows:
        return []
    masks = (pc.match_substring_regex(texts, r"[\r\n]") for texts in combine_batches(table).columns)
    return list_true_indexes(functools.reduce(pc.or_kleene, masks))


def find_merged_rows(data: bytes, delimiter: str, is_padded: bool, table: pa.Table) -> str | None:
    """Returns the start of a row of `table`, parsed from `data`, whose lines may each be a row.

    Its first and last line, or most of its lines, must have the table's number of cells, and start
    with a digit if every row does. Prose lines are exempt if more rows need their quotes than may
    be merged.
    """
    if table.num_columns == 1 or data.count(delimiter.encode()) <= (table.num_columns - 1) * (
        table.num_rows - min(column.null_count for column in table.columns)
    ):
        return None
    separator = _escape_delimiter(delimiter)
    quoted_cell = re.compile(rb"(?<![^%b])%b" % (separator, QUOTED_CELL))
    has_numbered_rows = pc.all(pc.match_substring_regex(table.column(0), r"^\d")).as_py()
    column_index, formats = _find_formatted_column(table)

    def is_complete_row(line: bytes) -> bool:
        if has_numbered_rows and not re.match(rb'[-+" ]*(?:\d|%b)' % separator, line):
            return False
        return table.num_columns - 1 in (
            line.count(delimiter.encode()),
            quoted_cell.sub(b"", line).count(delimiter.encode()),
        )

    def is_prose(line: bytes) -> bool:
        """Unlike a row, it has a space after each delimiter, and none of the `formats`."""
        cells = line.decode().split(delimiter)
        return (
            bool(formats)
            and not is_padded
            and len(cells) == table.num_columns
            and all(cell.startswith(" ") for cell in cells[1:])
            and _get_format(cells[column_index]) not in formats
        )

    def may_be_merged(are_rows: list[bool]) -> bool:
        return (are_rows[0] and are_rows[-1]) or 2 * sum(are_rows) > len(are_rows)

    merged_rows = []
    quoted_row_count = 0
    cell = rb"(?:%b *|[^%b\r\n]*)" % (QUOTED_CELL, separator)
    for row in re.findall(rb"%b(?:%b%b)*+" % (cell, separator, cell), data):
        lines = [line for line in row.splitlines() if line.strip(delimiter.encode() + b" \t")]
        if len(lines) > 1 and may_be_merged(list(map(is_complete_row, lines))):
            merged_rows.append(lines)
        elif b'"' in row and (len(lines) > 1 or row.count(delimiter.encode()) >= table.num_columns):
            quoted_row_count += 1
    for lines in merged_rows:
        if quoted_row_count <= len(merged_rows) or may_be_merged(
            [is_complete_row(line) and not is_prose(line) for line in lines]
        ):
            return str(lines[0][:MAX_EXCERPT_BYTES].decode(errors="ignore"))
    return None


def _find_formatted_column(table: pa.Table) -> tuple[int, set[str]]:
    """Returns the index and formats of the first column of single lines that all have a digit."""
    for index, texts in enumerate(table.columns):
        if pc.all(pc.match_substring_regex(texts, r"^[^\r\n]*\d[^\r\n]*$")).as_py():
            for pattern, replacement in FORMAT_REPLACEMENTS:
                texts = pc.replace_substring_regex(texts, pattern, replacement).unique()
            return index, {"", *texts.drop_null().to_pylist()}
    return 0, set()


def _get_format(text: str) -> str:
    for pattern, replacement in FORMAT_REPLACEMENTS:
        text = re.sub(pattern, replacement, text, flags=re.ASCII)
    return text


def _escape_delimiter(delimiter: str) -> bytes:
    return rb"\x%02x" % ord(delimiter)
