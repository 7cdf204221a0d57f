"""Finds the header row of a CSV file, which also determines the delimiter."""

import csv
import io
import itertools
import re
import statistics
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from nyala.files.source import normalize_name

HEADER_SEARCH_ROW_COUNT = 100


class Header(NamedTuple):
    delimiter: str
    names: list[str]
    row_number: int
    byte_count: int  # Up to the end of the header row.
    is_padded: bool  # Whether a space follows every delimiter, as in "id, name".

    def count_names(self) -> int:
        return sum(map(bool, self.names))


def find_header_by_key(text: str, delimiters: str, primary_key: Sequence[str]) -> Header | None:
    """Returns the widest row that names the primary key columns."""
    key_names = set(map(normalize_name, primary_key))
    headers = [
        header
        for delimiter in delimiters
        for header in _list_leading_rows(text, delimiter)
        if key_names <= set(map(normalize_name, header.names))
    ]
    return max(headers, key=lambda each: (each.count_names(), -each.row_number), default=None)


def find_header_by_width(text: str, delimiters: str) -> Header | None:
    """Returns the first row that is no title, if it has a letter and as many cells as most rows.

    A title fills at most half of the cells.
    """
    headers = []
    has_several_columns = False
    for delimiter in delimiters:
        rows = [row for row in _list_leading_rows(text, delimiter) if row.count_names()]
        width = statistics.mode([len(row.names) for row in rows] or [0])
        has_several_columns |= width > 1
        row = next((row for row in rows if row.count_names() > width // 2), None)
        if row and len(row.names) == width and re.search(r"[^\W\d]", "".join(row.names)):
            headers.append(row)
    return min(
        (
            each
            for each in headers
            if (len(each.names) > 1) == has_several_columns and "\0" not in "".join(each.names)
        ),
        key=lambda each: (each.row_number, -len(each.names)),
        default=None,
    )


def _list_leading_rows(text: str, delimiter: str) -> Iterator[Header]:
    lines = list(io.StringIO(text, newline=""))
    rows = csv.reader(
        (line.removeprefix("\ufeff") for line in lines),
        delimiter=delimiter,
        skipinitialspace=delimiter != " ",
    )
    try:
        for index, cells in enumerate(itertools.islice(rows, HEADER_SEARCH_ROW_COUNT)):
            byte_count = len("".join(lines[: rows.line_num]).encode())
            is_padded = 0 < len(cells) - 1 <= lines[rows.line_num - 1].count(f"{delimiter} ")
            names = [cell.strip() for cell in cells]
            yield Header(delimiter, names, index + 1, byte_count, is_padded)
    except csv.Error:  # With the wrong delimiter, a cell can exceed the csv module's limit.
        return
