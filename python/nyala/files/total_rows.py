"""Finds the total and subtotal rows that a spreadsheet adds to its data.

A candidate is a row with numbers and a label that has a word such as "Total". It counts as a total
even if it does not add up, as in a filtered or edited sheet, unless its values are those of data.
"""

import itertools
import math
import re
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from nyala.files.batches import list_true_indexes, map_in_parallel
from nyala.files.spellings import MINUS_SIGN, NULL_TEXTS
from nyala.files.text_columns import is_blank, match_texts

TOTAL_WORDS = (
    "(?:sub|sous)?-?tota(?:l|ls|le|al|les|ux)|total g[eé]n[eé]ral|sum|suma|summa|somme|razem"
    "|(?:gesamt|zwischen)?(?:summe|ergebnis)|gesamt|insgesamt|average|итого|合計|合计|总计"
)
# Also "Total:" and "Total (3 rows)".
GENERIC_LABEL = rf"(?:(?:grand|sub|sous|overall|total|sum) )?(?:{TOTAL_WORDS})(?: ?\(.*\))? ?:?"
LEADING_TOTAL_WORDS = "(?:grand |sub|sous)?-?totals?|sum of|(?:gesamt|zwischen)?summe|итого"
SPREADSHEET_LABEL = f"(?:.* )?{GENERIC_LABEL}"
CANDIDATE_LABEL = f"(?:.*[- ])?{GENERIC_LABEL}|(?:{LEADING_TOTAL_WORDS}):? .*"
# Also the label of data, as in "Lump Sum", "General Average" or a list of words.
COMMON_LABEL = re.compile(r"(?i:.* (?:sum|average))|[a-z]+")
PLACEHOLDERS = (*NULL_TEXTS, "-", "--", "\u2013", "\u2014", "#div/0!", "#value!", "#ref!", "#num!")
# With any currency, sign and separators. A date matches too.
NUMERIC_CELL = re.compile(r"(?:[A-Z]{3}|kr)?\W*\d[\W\d]*(?:E[+-]\d+|[A-Z]{3}|kr)?")
# A unit, as in "5 kg" and "3 items", follows a space unless it is an abbreviation.
UNIT = r"(?: [a-zµ°][a-zA-Z/²³]{0,11}\.?| [A-Z][a-zA-Z]{0,2}|[a-zµ]{1,3})"
QUANTITY_CELL = re.compile(f"{NUMERIC_CELL.pattern}{UNIT}?")
# Any other word, as in "5 Pallets" and "5KG", may also be part of an address or a code.
WORD_UNIT = " ?[A-Za-z\xb0-\u052f/]{1,16}[.]?"
NUMBER_WITH_WORD = re.compile(f"{NUMERIC_CELL.pattern}(?:{UNIT}|{WORD_UNIT})?")
# A spreadsheet saves rounded numbers, but adds the exact ones.
RELATIVE_TOLERANCE = 0.01
ZERO_SUM_TOLERANCE = 1e-7  # The rounding error of floats that cancel.
MAX_SUMMED_GROUP_COUNT = 100
MAX_DECIMAL_COUNT = 6
# The serial number 3 is also the sum of the two above it.
MIN_SERIAL_NUMBER = 4

ReadBatch = Callable[[], pa.RecordBatch | None]


class ColumnSum(NamedTuple):
    total: float = 0.0
    value_count: int = 0
    decimal_count: int = 0  # The most digits that a value has after its decimal separator.


class PrefixSums(NamedTuple):
    """Of the data rows above some row. `sums` has an element for each of `_parse_numbers()`."""

    row_count: int
    sums: list[ColumnSum]


def find_candidates(batch: pa.RecordBatch, read_previous_batch: ReadBatch) -> dict[int, str]:
    """Returns the label of each candidate, by row index.

    A cell before the label is blank or repeats the row above, as the name of a group does. A cell
    after it may also be a placeholder or a number.
    """
    label_indexes = {0} if len(batch) else set()
    indexes = pc.indices_nonzero(pa.repeat(True, len(batch)))[1:].cast(pa.int64())
    for column in batch.columns:
        if len(indexes) == 0:
            break
        texts = column.take(indexes)
        label_indexes.update(indexes.filter(match_texts(texts, CANDIDATE_LABEL)).to_pylist())
        is_repeated = pc.equal(texts, column.take(pc.subtract(indexes, 1)))
        indexes = indexes.filter(pc.or_kleene(is_blank(texts), is_repeated))
    labels_by_index = {}
    for index in sorted(label_indexes):
        cells = get_cells(batch, index)
        if not (label := next(filter(_is_candidate_label, cells), None)):
            continue
        label_index = cells.index(label)
        cells_above = get_cells_above(batch, index, read_previous_batch)
        quantity_indexes = _find_quantities(cells, cells_above)
        if max(quantity_indexes, default=0) <= label_index:
            continue
        other_cells = {each: cells[each] for each in range(label_index) if cells[each]} | {
            column_index: cell
            for column_index, cell in enumerate(cells[label_index + 1 :], label_index + 1)
            if cell.lower() not in PLACEHOLDERS and column_index not in quantity_indexes
        }
        if _is_metric_name(cells, cells_above, label):
            continue
        if other_cells.items() <= set(enumerate(cells_above)):
            labels_by_index[index] = label
    return labels_by_index


def _find_quantities(cells: list[str], cells_above: list[str]) -> set[int]:
    """Returns the indexes of the numbers, with any unit. A WORD_UNIT counts if the cell above has
    it too or is a plain number, or if the row above is blank."""

    def get_unit(cell: str) -> str:
        return re.sub(r".*\d\W*", "", cell).lower().removesuffix("s").removesuffix("e")

    def is_quantity(cell: str, cell_above: str) -> bool:
        if QUANTITY_CELL.fullmatch(cell):
            return True
        if not NUMBER_WITH_WORD.fullmatch(cell) or not cells_above:
            return False
        if not any(cells_above) or NUMERIC_CELL.fullmatch(cell_above):
            return len(get_unit(cell)) > 1
        return get_unit(cell) == get_unit(cell_above)

    pairs = itertools.zip_longest(cells, cells_above, fillvalue="")
    return {index for index, pair in enumerate(pairs) if is_quantity(*pair)}


def find_unlabeled_total(
    last_batch: pa.RecordBatch,
    read_previous_batch: ReadBatch,
    all_batches: Iterable[pa.RecordBatch],
) -> int | None:
    """Returns the index of a file's last row, if its first cell is blank unlike the one above, and
    its other cells are blank or the sums of their columns. One of those must be a nonzero sum of
    at least two rows. A row number and a label such as "Total" may stand for that blank cell."""
    indexes = pc.indices_nonzero(pc.invert(is_blank(_select_first_cells(last_batch))))
    if len(indexes) == 0:
        return None
    index: int = indexes[-1].as_py()
    cells = get_cells(last_batch, index)
    if len(cells) > 2 and cells[0].isdigit() and _is_generic(cells[1]):
        cells[:2] = "", ""
    filled_columns = {each for each, cell in enumerate(cells) if cell.lower() not in PLACEHOLDERS}
    if cells[0] or not all(NUMBER_WITH_WORD.fullmatch(cells[each]) for each in filled_columns):
        return None
    cells_above = (
        get_cells(last_batch, indexes[-2].as_py())
        if len(indexes) > 1
        else get_cells(read_previous_batch(), -1)
    )
    if not cells_above or (any(cells_above) and not cells_above[0]):
        return None
    values = _get_rows_before(_parse_numbers(last_batch), index + 1, 1)[0]
    prefix = PrefixSums(0, [ColumnSum()] * len(values))
    for batch in all_batches:
        prefix = _add_rows(prefix, _parse_numbers(batch), 0, len(batch))
    summed_columns, has_several_addends = set(), False
    for number_index, (value, column) in enumerate(zip(values, prefix.sums, strict=True)):
        max_error = 0 if value else ZERO_SUM_TOLERANCE
        if value is not None and math.isclose(2 * value, column.total, abs_tol=max_error):
            summed_columns.add(number_index // 2)
            has_several_addends |= value != 0 and column.value_count > 2
    return index if has_several_addends and filled_columns <= summed_columns else None


def confirm_by_layout(
    batch: pa.RecordBatch,
    candidates: dict[int, str],
    read_previous_batch: ReadBatch,
    ends_file: bool,
) -> set[int]:
    """Returns the indexes of the candidates that have a blank cell, end the file, have a label in
    place of a number, or name the group of the row above. A filtered sheet does not add up.

    For a label with other words, a cell that is blank in the row above too does not count. Only
    the form that a spreadsheet generates is confirmed.
    """
    nonblank_indexes = pc.indices_nonzero(pc.invert(is_blank(_select_first_cells(batch))))

    def is_total(index: int, label: str) -> bool:
        cells = get_cells(batch, index)
        if not _has_spreadsheet_form(cells, label):
            return False
        label_index = cells.index(label)
        cells_above = get_cells_above(batch, index, read_previous_batch)
        group_name = label.rpartition(" ")[0]
        compared_cells = (
            cells_above if any(cells_above) and not _is_generic(label) else [label] * len(cells)
        )
        return (
            any(above and not cell for cell, above in zip(cells, compared_cells, strict=True))
            or (ends_file and index == nonblank_indexes[-1].as_py())
            or any(map(NUMERIC_CELL.fullmatch, cells_above[: label_index + 1]))
            or group_name in filter(None, cells_above)
        )

    return {index for index, label in candidates.items() if is_total(index, label)}


class CandidateClasses(NamedTuple):
    """Of one batch. A candidate may be in neither set, or in both."""

    total_indexes: set[int]  # They aggregate the rows above.
    data_indexes: set[int]  # Their values are those of data.


def classify_candidates(
    read_batches: Callable[[], Iterable[pa.RecordBatch]], key_names: Sequence[str]
) -> list[CandidateClasses]:
    """Returns an element for each batch of a file, which it reads twice."""
    classes_by_batch = _classify_by_arithmetic(read_batches())
    data_indexes = _refute_by_values(read_batches(), key_names)
    for classes, indexes in zip(classes_by_batch, data_indexes, strict=True):
        classes.data_indexes.update(indexes)
    return classes_by_batch


class _ParsedBatch(NamedTuple):
    batch: pa.RecordBatch
    previous_batch: pa.RecordBatch | None
    candidates: dict[int, str]
    columns: list[pa.Array]  # From `_parse_numbers()`.


def _parse_batches(batches: Iterable[pa.RecordBatch]) -> Iterator[_ParsedBatch]:
    def parse_batch(pair: tuple[pa.RecordBatch | None, pa.RecordBatch]) -> _ParsedBatch:
        previous_batch, batch = pair
        candidates = find_candidates(batch, lambda: previous_batch)
        return _ParsedBatch(batch, previous_batch, candidates, _parse_numbers(batch))

    return map_in_parallel(parse_batch, itertools.pairwise(itertools.chain([None], batches)))


def _refute_by_values(
    batches: Iterable[pa.RecordBatch], key_names: Sequence[str]
) -> Iterator[set[int]]:
    """Yields, for each batch, the indexes of the candidates that have their own primary key or
    serial number, or a COMMON_LABEL and numbers that no selection of the rows above can give."""
    ranges: dict[int, tuple[float, float]] = {}  # Of the rows above, by the index in `columns`.
    last_rows: list[list[float | None]] = []  # At most two, of the preceding batches.

    def extend_ranges(columns: list[pa.Array], start: int, end: int) -> None:
        for column_index, numbers in enumerate(columns):
            low, high = pc.min_max(numbers[start:end]).as_py().values()
            if low is not None:
                old_low, old_high = ranges.get(column_index, (low, high))
                ranges[column_index] = min(low, old_low), max(high, old_high)

    for parsed in _parse_batches(batches):
        indexes, start, row_count = set(), 0, len(parsed.batch)
        for index, label in parsed.candidates.items():
            extend_ranges(parsed.columns, start, index)
            start = index
            rows = [*last_rows, *_get_rows_before(parsed.columns, index + 1, 3)][-3:]
            if (
                _has_own_key(parsed, index, key_names)
                or _has_serial_number(rows)
                or (COMMON_LABEL.fullmatch(label) and _is_out_of_range(rows[-1], ranges, label))
            ):
                indexes.add(index)
        extend_ranges(parsed.columns, start, row_count)
        last_rows = [*last_rows, *_get_rows_before(parsed.columns, row_count, 2)][-2:]
        yield indexes


def _has_own_key(parsed: _ParsedBatch, index: int, key_names: Sequence[str]) -> bool:
    """A key cell must have the length of the one above, since a total may have a count there."""
    names = parsed.batch.schema.names
    cells = get_cells(parsed.batch, index)
    cells_above = get_cells_above(parsed.batch, index, lambda: parsed.previous_batch)
    pairs = [
        (cell, above)
        for name, cell, above in zip(names, cells, cells_above, strict=False)
        if name in key_names
    ]
    return any(cell != above for cell, above in pairs) and all(
        len(cell) == len(above) and NUMERIC_CELL.fullmatch(cell) for cell, above in pairs
    )


def _has_serial_number(rows: list[list[float | None]]) -> bool:
    return any(
        values[-1] is not None
        and values[-1] >= MIN_SERIAL_NUMBER
        and values == (values[-1] - 2, values[-1] - 1, values[-1])
        for values in zip(*rows, strict=True)
    )


def _is_out_of_range(
    values: list[float | None], ranges: dict[int, tuple[float, float]], label: str
) -> bool:
    """A sum of positive numbers is at least the lowest, and a mean is also at most the highest.

    A constant column, such as a year, is ignored.
    """
    is_mean = "average" in label.lower()
    results = [
        0 < value < ranges[index][0] or (is_mean and value > ranges[index][1])
        for index, value in enumerate(values)
        if value is not None and ranges.get(index, (value, value)) != (value, value)
    ]
    return bool(results) and all(results)


def _classify_by_arithmetic(batches: Iterable[pa.RecordBatch]) -> list[CandidateClasses]:
    """A total aggregates the groups of rows directly above, and a candidate within its sum is data.

    A group starts after the header, a total or a row without numbers.
    """
    classes_by_batch: list[CandidateClasses] = []
    # The candidates that are no aggregate: the count of data rows above, the batch and the index.
    other_candidates: list[tuple[int, CandidateClasses, int]] = []
    group_starts: deque[PrefixSums] = deque(maxlen=MAX_SUMMED_GROUP_COUNT)
    last_rows: list[list[float | None]] = []  # At most two, of the preceding batches.
    for _, _, candidates, columns in _parse_batches(batches):
        if not group_starts:
            prefix = PrefixSums(0, [ColumnSum()] * len(columns))
            group_starts.append(prefix)
        classes_by_batch.append(CandidateClasses(set(), set()))
        start = 0
        for index in sorted({*candidates, *list_true_indexes(pc.coalesce(*columns).is_null())}):
            prefix, start = _add_rows(prefix, columns, start, index), index
            if label := candidates.get(index):
                rows = [*last_rows, *_get_rows_before(columns, index + 1, 3)][-3:]
                values = rows[-1] if _is_generic(label) else _select_evidence(rows)
                starts = [
                    each for each in group_starts if _is_aggregate(values, each, prefix, label)
                ]
                if not starts:
                    other_candidates.append((prefix.row_count, classes_by_batch[-1], index))
                    continue
                classes_by_batch[-1].total_indexes.add(index)
                while other_candidates and other_candidates[-1][0] >= starts[-1].row_count:
                    _, classes, other_index = other_candidates.pop()
                    if "average" not in label.lower():
                        classes.data_indexes.add(other_index)
            start = index + 1
            group_starts.append(prefix)
        prefix = _add_rows(prefix, columns, start, len(columns[0]))
        last_rows = [*last_rows, *_get_rows_before(columns, len(columns[0]), 2)][-2:]
    return classes_by_batch


def _is_candidate_label(cell: str) -> bool:
    return re.fullmatch(CANDIDATE_LABEL, cell, re.IGNORECASE) is not None


def _is_metric_name(cells: list[str], cells_above: list[str], label: str) -> bool:
    """Returns whether `label` is like "total weight" below "axle weight"."""
    cell_above = cells_above[cells.index(label)] if cells_above else ""
    return (
        label.islower()
        and cell_above == cell_above.lower()
        and not re.fullmatch(f"(?:{LEADING_TOTAL_WORDS}):?", label)
        and not _has_spreadsheet_form(cells, label)
    )


def _has_spreadsheet_form(cells: list[str], label: str) -> bool:
    """Returns whether `cells` have nothing but a label that ends in a total word, and numbers."""
    first_cell, *values = filter(None, cells)
    # "Colgate Total,100ML" is a product, unless its numbers are sums.
    value_pattern = NUMBER_WITH_WORD if _is_generic(label) else QUANTITY_CELL
    return (
        first_cell == label
        and re.fullmatch(SPREADSHEET_LABEL, label, re.IGNORECASE) is not None
        and all(map(value_pattern.fullmatch, values))
    )


def _is_generic(label: str) -> bool:
    return re.fullmatch(GENERIC_LABEL, label, re.IGNORECASE) is not None


def _get_rows_before(columns: list[pa.Array], end: int, count: int) -> list[list[float | None]]:
    return [
        [numbers[index].as_py() for numbers in columns] for index in range(max(end - count, 0), end)
    ]


def _select_evidence(rows: list[list[float | None]]) -> list[float | None]:
    """Returns the last row. A year or a serial number, which matches by chance, is replaced with
    None if other values remain."""

    def is_sequence(values: tuple[float | None, ...]) -> bool:
        steps = {
            None if above is None or value is None else value - above
            for above, value in itertools.pairwise(values)
        }
        return steps in ({0}, {1})

    evidence = [None if is_sequence(values) else values[-1] for values in zip(*rows, strict=True)]
    return evidence if any(evidence) else rows[-1]


def _add_rows(prefix: PrefixSums, columns: list[pa.Array], start: int, end: int) -> PrefixSums:
    if start == end:
        return prefix
    sums = [
        _add_values(column_sum, numbers[start:end].drop_null())
        for column_sum, numbers in zip(prefix.sums, columns, strict=True)
    ]
    return PrefixSums(prefix.row_count + end - start, sums)


def _add_values(column_sum: ColumnSum, numbers: pa.Array) -> ColumnSum:
    decimal_count = column_sum.decimal_count
    while decimal_count < MAX_DECIMAL_COUNT and not pc.round(numbers, decimal_count).equals(
        numbers
    ):
        decimal_count += 1
    total = column_sum.total + pc.sum(numbers, min_count=0).as_py()
    return ColumnSum(total, column_sum.value_count + len(numbers), decimal_count)


def _is_aggregate(
    values: list[float | None], start: PrefixSums, end: PrefixSums, label: str
) -> bool:
    """One column suffices, since others may have ratios. A mean whose `label` has other words
    needs most columns, each with the mean or the sum. The total of one row must repeat it."""
    if (row_count := end.row_count - start.row_count) == 0:
        return False
    is_mean = "average" in label.lower()
    matches: dict[int, bool] = {}  # By the file's column, which has two readings in `values`.
    for index, value in enumerate(values):
        if value is None or (not value and any(values)):
            continue
        first, last = start.sums[index], end.sums[index]
        total, value_count = last.total - first.total, last.value_count - first.value_count
        value_unit = 10.0 ** -len(f"{value:f}".rstrip("0").partition(".")[2])
        unit = math.inf if _is_generic(label) else max(value_unit, 10.0**-last.decimal_count)
        # `value` and each of the rows may be off by half of `unit`.
        is_match = _is_close(value, total, unit * (value_count + 1) / 2) or (
            is_mean
            and any(
                _is_close(value, total / count, unit) for count in (value_count, row_count) if count
            )
        )
        matches[index // 2] = matches.get(index // 2, False) or is_match
    match_count = sum(matches.values())
    if row_count == 1:
        return 0 < match_count == len(matches)
    return 2 * match_count > len(matches) if is_mean and not _is_generic(label) else match_count > 0


def _is_close(value: float, expected: float, max_error: float) -> bool:
    is_within_tolerance = math.isclose(value, expected, rel_tol=RELATIVE_TOLERANCE)
    return is_within_tolerance and math.isclose(value, expected, abs_tol=max_error)


def _parse_numbers(batch: pa.RecordBatch) -> list[pa.Array]:
    """Returns each column as float64 values twice, once for each decimal separator."""
    columns = []
    for texts in batch.columns:
        texts = pc.if_else(match_texts(texts, NUMBER_WITH_WORD.pattern), texts, None)
        texts = pc.replace_substring_regex(texts, rf"(?:{UNIT}|{WORD_UNIT})\s*$", "")
        texts = pc.replace_substring_regex(texts, f"[({MINUS_SIGN}]", "-")
        for separator in ".,":
            digits = pc.replace_substring_regex(texts, rf"[^-\d{separator}]", "")
            digits = pc.replace_substring(digits, ",", ".")
            is_number = match_texts(digits, r"-?\d*\.?\d+")
            columns.append(pc.if_else(is_number, digits, None).cast(pa.float64()))
    return columns


def _select_first_cells(batch: pa.RecordBatch) -> pa.Array:
    """Returns the first cell of each row that is not blank."""
    cells = batch.column(0)
    for texts in batch.columns[1:]:
        is_cell_blank = is_blank(cells)
        if is_cell_blank.true_count == 0:
            break
        cells = pc.if_else(is_cell_blank, texts, cells)
    return cells


def get_cells_above(batch: pa.RecordBatch, index: int, read_previous_batch: ReadBatch) -> list[str]:
    return get_cells(batch if index else read_previous_batch(), index - 1)


def get_cells(batch: pa.RecordBatch | None, index: int) -> list[str]:
    """Returns an empty list if there is no such row."""
    if batch is None or not -len(batch) <= index < len(batch):
        return []
    return [(texts[index].as_py() or "").strip() for texts in batch.columns]
