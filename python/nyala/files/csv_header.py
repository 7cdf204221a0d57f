"""Finds the header row of a CSV file, which also determines the delimiter."""

import csv
import functools
import io
import itertools
import re
import statistics
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from nyala.files.column_names import normalize_name
from nyala.files.csv_quotes import mask_literal_quotes
from nyala.files.formatting import FORMULA_START
from nyala.files.source import ReadOptions
from nyala.files.spellings import NULL_TEXTS, AmbiguousText
from nyala.files.total_rows import NUMBER_WITH_WORD, QUANTITY_CELL

DELIMITERS = ",;\t|"
HEADER_SEARCH_ROW_COUNT = 100
# The first match decides.
VALUE_PATTERNS = [
    ("year", r"(?:19|20)\d\d"),
    ("date", r"\d+[-/][-/\d]+(?:[ T].*)?|\d+\.\d\d?\.\d+"),
    ("number", r"\W*\d[\W\d]*"),
    ("boolean", r"(?i:true|false)"),
    ("hash", r"(?i:[\da-f-]{16,})"),
    ("email address", r"\S+@\S+\.\S+"),
    ("URL", r"\w+://\S+"),
]
CODE_REPLACEMENTS = [(r"[^\W\dA-Z_]+", "a"), ("[A-Z]+", "A"), (r"\d+", "9")]


class Header(NamedTuple):
    delimiter: str
    names: list[str]
    row_number: int
    byte_count: int  # Up to the end of the header row.
    is_padded: bool  # Whether a space follows every delimiter, as in "id, name".
    text: str

    def count_names(self) -> int:
        return sum(map(bool, self.names))

    def quotes_every_name(self) -> bool:
        delimiter = re.escape(self.delimiter)
        return bool(re.fullmatch(rf'(?:"[^"]*"(?:{delimiter} *)?)+\s*', self.text))

    def is_aligned(self) -> bool:
        """Whether spaces surround every delimiter, as in "id | name"."""
        return self.is_padded and len(self.names) - 1 <= self.text.count(f" {self.delimiter} ")

    def count_words(self) -> int:
        return sum(bool(re.search(r"[^\W\d]", name)) for name in self.names)


def find_header_by_key(
    text: str, options: ReadOptions, primary_key: Sequence[str]
) -> Header | None:
    """Returns the first row that names the primary key columns.

    Raises AmbiguousText if that row may be a title or a data row.
    """
    key_names = set(map(normalize_name, primary_key))
    rows_by_delimiter = _list_rows_by_delimiter(text, options)
    candidates = [
        row
        for rows in rows_by_delimiter.values()
        for row in rows
        if key_names <= set(map(normalize_name, row.names))
        and options.header_row in (None, row.row_number)
    ]
    header = min(candidates, key=lambda each: (each.row_number, -each.count_names()), default=None)
    if header is None or options.header_row is not None:
        return header
    rows = rows_by_delimiter[header.delimiter]
    for row in candidates:
        is_fuller = (
            row.count_names() > header.count_names() or row.count_words() > header.count_words()
        )
        is_later = row.row_number > header.row_number
        if is_fuller and is_later and not _is_data_row(row, header, rows, key_names):
            raise AmbiguousText(
                f"rows {header.row_number} and {row.row_number} both name the primary key "
                "columns; pass --header-row with the number of the header"
            )
    if _may_be_below_header(header, rows):
        raise AmbiguousText(
            f"row {header.row_number} is the first to name the primary key columns "
            f"({', '.join(primary_key)}), but it may be data below another header; "
            f"pass --header-row {header.row_number} if it is the header"
        )
    return header


def _may_be_below_header(header: Header, rows: list[Header]) -> bool:
    """Returns whether one of the `rows` above `header` may be the header instead of a title.

    Such a row has the width of `header`, and fills more than half of its cells. It is a title only
    if it is prose, starts with a label and a colon, or has a number and precedes a blank row.
    Directly above `header`, that also needs a name of `header` above digits.
    """
    width = len(header.names)
    rows_above = [row for row in rows[: header.row_number - 1] if not row.text.startswith("sep=")]
    if width == 1:
        return _may_continue_single_column(header, rows_above, rows)

    def is_full(row: Header) -> bool:
        has_index_column = not row.names[0] and header.names[0].isdigit() if row.names else False
        return len(row.names) == width < 2 * (row.count_names() + has_index_column)

    is_title = functools.partial(_is_title, header=header, rows=rows)
    full_rows = list(filter(is_full, rows_above))
    if len(rows_above) > 1 and full_rows[-2:] == rows_above[-2:]:
        return True
    if not _has_name_above_digits(header, rows):
        return any(row is rows_above[-1] or not is_title(row) for row in full_rows)
    return not all(map(is_title, full_rows))


def _is_title(row: Header, header: Header, rows: list[Header]) -> bool:
    is_prose = row.is_padded and not header.is_padded
    has_number = row.count_words() < row.count_names()
    is_label = row.names[0].endswith(":")
    return is_prose or is_label or (has_number and _is_separated(row, header, rows))


def _is_separated(row: Header, header: Header, rows: list[Header]) -> bool:
    """Returns whether more blank rows lie between `row` and `header` than between rows of data.

    In a file with "\\r\\r\\n", a blank row follows every row.
    """

    def list_distances(selected_rows: list[Header]) -> list[int]:
        numbers = (each.row_number for each in selected_rows if each.count_names())
        return [lower - upper for upper, lower in itertools.pairwise(numbers)]

    data_distance = min(list_distances(rows[header.row_number - 1 :]), default=1)
    return max(list_distances(rows[row.row_number - 1 : header.row_number])) > data_distance


def _may_continue_single_column(
    header: Header, rows_above: list[Header], rows: list[Header]
) -> bool:
    """One row before a blank row is a title. If the name is above digits, so are several such rows,
    and one row of several words."""
    titles = [row.names[0] for row in rows_above if len(row.names) == 1 == row.count_names()]
    if not titles:
        return False
    has_name_above_digits = _has_name_above_digits(header, rows)
    if not rows_above[-1].count_names():
        return len(titles) > 1 and not has_name_above_digits
    return len(rows_above) > 1 or not has_name_above_digits or " " not in titles[0]


def _is_data_row(row: Header, header: Header, rows: list[Header], key_names: set[str]) -> bool:
    """Returns whether `row`, which also names the key columns, continues the data below `header`.

    `rows` are split at the delimiter of `header`.
    """
    width = len(header.names)
    if row.delimiter != header.delimiter:
        enclosing_row = next((each for each in rows if each.byte_count >= row.byte_count), rows[-1])
        return 1 < width == len(enclosing_row.names)
    row_above = rows[row.row_number - 2]
    if row_above is header or not width == len(row.names) == len(row_above.names):
        return False
    repeats_key = any(
        normalize_name(name) == normalize_name(cell) in key_names
        for name, cell in zip(header.names, row.names, strict=True)
    )
    return not repeats_key and any(
        re.search(r"\d", cell_above) and re.search(r"\d", cell)
        for cell_above, cell in zip(row_above.names, row.names, strict=True)
    )


def find_header_by_width(text: str, options: ReadOptions) -> Header | None:
    """Returns the first row that is no title, if it has a letter and as many cells as most rows.

    A title fills at most half of the cells. Raises AmbiguousText if another delimiter or the row
    above fits as well.
    """
    rows_by_delimiter = _list_rows_by_delimiter(text, options)
    if options.header_row is not None:
        index = options.header_row - 1
        rows = [row for each in rows_by_delimiter.values() for row in each[index : index + 1]]
        return _select_delimiter([row for row in rows if row.count_names()])
    headers = []
    has_several_columns = False
    for all_rows in rows_by_delimiter.values():
        rows = [row for row in all_rows if row.count_names()]
        width = statistics.mode([len(row.names) for row in rows] or [0])
        has_several_columns |= width > 1
        row = next((row for row in rows if row.count_names() > width // 2), None)
        if row and len(row.names) == width and re.search(r"[^\W\d]", "".join(row.names)):
            headers.append(row)
    headers = [
        each
        for each in headers
        if (len(each.names) > 1) == has_several_columns and "\0" not in "".join(each.names)
    ]
    first_row_number = min((each.row_number for each in headers), default=0)
    header = _select_delimiter([each for each in headers if each.row_number == first_row_number])
    if header is None:
        return None
    rows = rows_by_delimiter[header.delimiter]
    if (lower_header := _find_header_below_titles(header, rows)) is not None:
        return lower_header
    _check_row_above(header, rows)
    _check_value_names(header, rows)
    return header


def _find_header_below_titles(first_row: Header, rows: list[Header]) -> Header | None:
    """Returns a later row that only titles and a blank row precede, and that cannot be data.

    Raises AmbiguousText if a later row may be either the header or data.
    """
    full_rows = [
        row
        for row in rows[first_row.row_number - 1 :]
        if len(row.names) == len(first_row.names) < 2 * row.count_names()
    ]
    for index, row in enumerate(full_rows[1:], 1):
        titles = full_rows[:index]
        has_only_titles = all(_is_title(each, row, rows) for each in titles)
        if not has_only_titles and index > 1:
            break
        if not _may_be_header(row, first_row, rows):
            continue
        is_separated = _is_separated(titles[-1], row, rows)
        if has_only_titles and is_separated:
            if not rows[row.row_number - 2].count_names() and _is_only_header(row, titles, rows):
                return row
        elif has_only_titles or is_separated:
            if not (
                _has_label_and_value(first_row)
                or _is_phrase_above_single_column(first_row, row, rows)
                or _has_name_above_digits(row, rows)
                or _list_names_above_numbers(row, rows)
            ):
                continue
        elif not (
            _is_header_without_title_form(row, rows) or _may_be_title_above(first_row, row, rows)
        ):
            continue
        raise AmbiguousText(
            f"row {first_row.row_number} may be the header, or a title above the header in row "
            f"{row.row_number}; pass --header-row with the number of the header"
        )
    return None


def _may_be_header(row: Header, first_row: Header, rows: list[Header]) -> bool:
    """Returns whether `row` has distinct words or years, and no code like one below it."""
    if list(map(normalize_name, row.names)) == list(map(normalize_name, first_row.names)):
        return False
    for name, values in _list_columns(row, rows):
        name_format = _classify_format(name)
        if name_format != "year" and (_is_number(name) or not re.search(r"[^\W\d]", name)):
            return False
        like_count = list(map(_classify_format, values)).count(name_format)
        if re.search(r"\d", name) and like_count > (len(values) // 2 if name.isdigit() else 0):
            return False
    return len(set(row.names)) == len(row.names)


def _is_only_header(row: Header, titles: list[Header], rows: list[Header]) -> bool:
    """Returns whether `row` is no data with a remark, as "Lima,closed" is below "Depot,2026"."""
    for title in titles:
        has_year = "year" in map(_classify_format, title.names)
        may_name_columns = has_year or title.names[-1].endswith(":")
        if re.search(r"\d", title.names[0]) or (
            may_name_columns and not _has_label_and_value(title)
        ):
            return False
    number_names = _list_names_above_numbers(row, rows)
    if any(re.search(r"\d", name) and name not in number_names for name in row.names):
        return False
    if row.count_words() < len(row.names) or not (
        number_names or _has_name_above_digits(row, rows)
    ):
        return False
    return (
        row.names[0] in number_names
        or all(title.names[0] and not title.names[-1] for title in titles)
        or all(
            name in number_names
            or (name.islower() and not any(map(str.islower, values)))
            or (name.isalpha() and all(re.search(r"\d", value) for value in values))
            for name, values in _list_columns(row, rows)
        )
    )


def _is_header_without_title_form(row: Header, rows: list[Header]) -> bool:
    """Returns whether `row` has a name above numbers, and no cell that shows it to be data.

    Capitals are a code, as in "Shirt,XL", unless all of `row` has them and the words below do not.
    """
    columns = _list_columns(row, rows)
    number_names = _list_names_above_numbers(row, rows)
    coded_names = [name for name in row.names if re.search(r"\d", name)]
    if any(name in values for name, values in columns) or not all(
        name in number_names and re.match("[a-z]{3}", name) for name in coded_names
    ):
        return False
    has_uppercase_names = row.text.isupper() and not any(
        value.isupper() and value.isalpha() for _, values in columns for value in values
    )
    return any(has_uppercase_names or not name.isupper() or name == "ID" for name in number_names)


def _may_be_title_above(first_row: Header, row: Header, rows: list[Header]) -> bool:
    """Returns whether `row` has only words, one of them above digits, and `first_row` starts with a
    phrase, has a digit, or alone has capitals. Otherwise `row` is data, as "Toyota,Corolla" is."""
    words = row._replace(names=["" if name.isupper() else name for name in row.names])
    has_title_text = (
        re.search("[ ,]", first_row.names[0]) is not None
        or re.search(r"\d", first_row.text) is not None
        or (row.text.islower() and not first_row.text.islower())
    )
    return (
        has_title_text
        and not re.search(r"\d", row.text)
        and not any(name in values for name, values in _list_columns(row, rows))
        and _has_name_above_digits(words, rows)
    )


def _is_phrase_above_single_column(first_row: Header, row: Header, rows: list[Header]) -> bool:
    """A blank row below `first_row` is a null value if the column has others."""
    is_phrase = len(first_row.names) == 1 and re.search("[ ,]", first_row.names[0]) is not None
    is_blank = [not each.count_names() for each in rows[row.row_number :]]
    return is_phrase and is_blank == sorted(is_blank)


def _has_label_and_value(row: Header) -> bool:
    return row.names[0].endswith(":") and not row.names[-1].endswith(":")


def _list_names_above_numbers(header: Header, rows: list[Header]) -> list[str]:
    def has_numbers(values: list[str]) -> bool:
        units = {value.lstrip("0123456789.,") for value in values}
        has_one_unit = len(units) == 1 and all(map(NUMBER_WITH_WORD.fullmatch, values))
        return has_one_unit or 2 * sum(map(_is_number, values)) > len(values)

    return [
        name
        for name, values in _list_columns(header, rows)
        if name.lower() not in NULL_TEXTS and has_numbers(values)
    ]


def _is_number(text: str) -> bool:
    """Includes quantities and dates."""
    return bool(QUANTITY_CELL.fullmatch(text)) or _classify_format(text) == "date"


def _list_columns(header: Header, rows: list[Header]) -> list[tuple[str, list[str]]]:
    """Returns each name with the nonblank cells below it, except those of a repeated header."""
    data_rows = [row.names for row in rows[header.row_number :] if row.names != header.names]
    return [
        (name, [cells[index] for cells in data_rows if index < len(cells) and cells[index]])
        for index, name in enumerate(header.names)
    ]


def _select_delimiter(readings: list[Header]) -> Header | None:
    """Returns the widest reading of one row. Names and numbers have commas, so those never win."""
    widest = max(readings, key=lambda each: len(each.names), default=None)
    for other in readings:
        if widest is None or other is widest or len(other.names) == 1:
            continue
        if widest.delimiter == "," or len(other.names) == len(widest.names):
            raise AmbiguousText(
                f"both {widest.delimiter!r} and {other.delimiter!r} may separate the cells of row "
                f"{widest.row_number}; pass --delimiter"
            )
    return widest


def _check_row_above(header: Header, rows: list[Header]) -> None:
    """A row of one cell, or one with a blank first cell as pandas writes it, may be the header.

    It is a title if a column of `header` has a name without digits above values with digits.
    """
    if header.row_number == 1:
        return
    row_above = rows[header.row_number - 2]
    if not row_above.count_names() or row_above.text.startswith("sep="):
        return
    if len(row_above.names) > 1 and row_above.names[0]:
        return
    if not _has_name_above_digits(header, rows):
        raise AmbiguousText(
            f"row {row_above.row_number} may be the header, or a title above the header in row "
            f"{header.row_number}; pass --header-row with the number of the header"
        )


def _check_value_names(header: Header, rows: list[Header]) -> None:
    """Without a name above digits, a name like the values below it shows that the file may lack a
    header: it recurs there, or has the format of most.

    A year above other numbers, or a date, is the name of a column in a pivot table.
    """
    if _has_name_above_digits(header, rows):
        return
    for name, values in _list_columns(header, rows):
        name_format = _classify_format(name)
        formats = [_classify_format(value) for value in values] if name_format else []
        if name in values or 2 * formats.count(name_format) > len(values):
            raise AmbiguousText(
                f"row {header.row_number} may be data, because {name!r} resembles the values below "
                f"it; add a header to the file, or pass --header-row {header.row_number} if that "
                "row is the header"
            )


def _classify_format(text: str) -> str | None:
    """Returns None for words. A code such as SKU-17 has the format A-9."""
    for value_format, pattern in VALUE_PATTERNS:
        if re.fullmatch(pattern, text):
            return value_format
    if not re.search(r"\d", text):
        return None
    for pattern, replacement in CODE_REPLACEMENTS:
        text = re.sub(pattern, replacement, text)
    return text


def _has_name_above_digits(header: Header, rows: list[Header]) -> bool:
    data_rows = [row.names for row in rows[header.row_number :]]
    for index, name in enumerate(header.names):
        cells = [each[index] for each in data_rows if index < len(each) and each[index]]
        digit_cell_count = sum(bool(re.search(r"\d", cell)) for cell in cells)
        is_name = name.lower() not in NULL_TEXTS and not re.search(r"\d", name)
        if is_name and digit_cell_count > len(cells) // 2:
            return True
    return False


def _list_rows_by_delimiter(text: str, options: ReadOptions) -> dict[str, list[Header]]:
    lines = list(io.StringIO(text, newline=""))
    return {
        delimiter: list(_list_leading_rows(lines, delimiter, options))
        for delimiter in options.delimiter or DELIMITERS
    }


def _list_leading_rows(lines: list[str], delimiter: str, options: ReadOptions) -> Iterator[Header]:
    rows = csv.reader(
        (line.removeprefix("\ufeff") for line in lines),
        delimiter=delimiter,
        skipinitialspace=delimiter != " ",
        quoting=csv.QUOTE_NONE if options.quoting == "none" else csv.QUOTE_MINIMAL,
        escapechar="\\" if options.quoting == "backslash" else None,
    )
    byte_count = line_count = 0
    try:
        for index, cells in enumerate(itertools.islice(rows, HEADER_SEARCH_ROW_COUNT)):
            text = "".join(lines[line_count : rows.line_num])
            byte_count, line_count = byte_count + len(text.encode()), rows.line_num
            quoted_cell = rf'(^|{re.escape(delimiter)} *)(?:"[^"]*")+'
            text = text.removeprefix("\ufeff")
            masked_text = mask_literal_quotes(text.encode(), options.quoting).decode()
            unquoted_text = re.sub(quoted_cell, r"\1", masked_text)
            is_padded = 0 < len(cells) - 1 <= unquoted_text.count(f"{delimiter} ")
            row = Header(delimiter, cells, index + 1, byte_count, is_padded, text)
            is_export = options.unescape_formulas is None and row.quotes_every_name()
            if options.unescape_formulas or is_export:
                cells = [re.sub(f"^'(?={FORMULA_START})", "", cell) for cell in cells]
            yield row._replace(names=[cell.strip() for cell in cells])
    except csv.Error:  # With the wrong delimiter, a cell can exceed the csv module's limit.
        return
